package node

import (
	"context"
	"crypto/rand"
	"io"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
)

// InitConfig describes the start of a swarm.
type InitConfig struct {
	DataDir, CredentialFile string
	// Import has documents in that form, in any order. It may be nil.
	Import io.Reader
	Form   importer.Form
}

// Init writes a swarm's first epoch to an empty data folder.
func Init(ctx context.Context, cfg InitConfig) (epoch.ID, error) {
	cred, err := credential.Load(cfg.CredentialFile)
	if err != nil {
		return epoch.ID{}, err
	}
	if cred.Identity().Leaf {
		return epoch.ID{}, errOnlyALeaf
	}
	disk, unlock, err := vfs.OS(cfg.DataDir)
	if err != nil {
		return epoch.ID{}, err
	}
	defer unlock.Close()
	if cfg.Import == nil {
		cfg.Import = strings.NewReader("")
	}
	var genesis epoch.Hash
	rand.Read(genesis[:])
	first, err := replica.Found(ctx, storeConfig(disk, cred.Name(), nil), genesis, cfg.Form.Sorted(ctx, disk, cfg.Import))
	if err != nil {
		return epoch.ID{}, err
	}
	return first, saveOrigin(disk, catchup.Original)
}
