package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/derived"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/daemon/oldlist"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/replica"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/fleet"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/replica/revoked"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/blob"
	"github.com/tidewater-freight/tideline/internal/storage/extract"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// derivedDir has the node's local database, inside the data folder.
const derivedDir = "derived"

// Restore fills an empty data folder from a backup.
func Restore(ctx context.Context, dataDir string, in io.Reader) (backup.Summary, error) {
	disk, unlock, err := vfs.OS(dataDir)
	if err != nil {
		return backup.Summary{}, err
	}
	defer unlock.Close()
	files, err := blob.Open(disk)
	if err != nil {
		return backup.Summary{}, err
	}
	summary, err := backup.RestoreWithFiles(ctx, storeConfig(disk, "", nil), in, lists.Restorer(disk), files)
	if err == nil { // a node may have marked the folder while it was empty
		err = saveOrigin(disk, catchup.Copied)
	}
	return summary, err
}

// Verify reads all of a stopped node's data folder, and changes nothing.
func Verify(ctx context.Context, dataDir string, progress func(store.Finding)) (epoch.ID, error) {
	disk, unlock, err := openExisting(dataDir)
	if err != nil {
		return epoch.ID{}, err
	}
	defer unlock.Close()
	id, err := store.Inspect(ctx, disk, progress)
	if err != nil {
		return id, err
	}
	progress(store.Finding{Part: "superseded", Err: errors.Join(segment.Inspect(disk), aside.Inspect(ctx, disk), oldlist.Inspect(ctx, dataDir))})
	progress(store.Finding{Part: "spares", Err: segment.InspectShelf(disk)})
	progress(store.Finding{Part: lapsed.Dir, Err: lapsed.Inspect(disk)})
	progress(store.Finding{Part: blob.Dir, Err: blob.Inspect(ctx, disk)})
	progress(store.Finding{Part: "records", Err: record.Inspect(disk)})
	progress(store.Finding{Part: "permit", Err: home.Inspect(disk)})
	progress(store.Finding{Part: "extract", Err: errors.Join(extract.Inspect(ctx, disk), proxy.Inspect(disk))})
	progress(store.Finding{Part: "fleet", Err: fleet.Inspect(disk)})
	progress(store.Finding{Part: "revoked", Err: revoked.Inspect(disk)})
	progress(store.Finding{Part: derivedDir, Err: derived.Inspect(ctx, filepath.Join(dataDir, derivedDir))})
	progress(store.Finding{Part: walltime.File, Err: errors.Join(walltime.Inspect(disk), vfs.Inspect(disk, keysFromFile, keysFromVersion))})
	return id, errors.Join(verifyLane(ctx, dataDir, progress), ctx.Err())
}

// Refound makes a stopped node the founder of a new swarm, with all that it holds.
func Refound(ctx context.Context, dataDir, credentialFile string, beyond uint64, log *slog.Logger) (replica.Ticket, error) {
	cred, err := credential.Load(credentialFile)
	if err != nil {
		return replica.Ticket{}, err
	}
	if cred.Identity().Leaf { // in neither case could the new swarm's only depot start
		return replica.Ticket{}, errOnlyALeaf
	} else if HasLane(dataDir) {
		return replica.Ticket{}, errLaneCannotFound
	}
	disk, unlock, err := openExisting(dataDir)
	if err != nil {
		return replica.Ticket{}, err
	}
	defer unlock.Close()
	origin := loadOrigin(disk).Origin
	if origin != catchup.Original { // a survivor may have grants that it lacks
		if err := home.DropPermit(disk); err != nil {
			return replica.Ticket{}, err
		}
	}
	ticket, err := replica.Refound(ctx, storeConfig(disk, cred.Name(), log), origin, beyond)
	if err != nil {
		return replica.Ticket{}, err
	}
	return ticket, saveOrigin(disk, catchup.Original) // of the new swarm, whatever it was of the old
}

func openExisting(dataDir string) (vfs.FS, io.Closer, error) {
	if _, err := os.Stat(dataDir); err != nil {
		return nil, nil, fmt.Errorf("open data folder: %w", err)
	}
	return vfs.OS(dataDir)
}
