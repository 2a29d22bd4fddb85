package e2e

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestOldEpochsLeaveTheDisk(t *testing.T) {
	const docs, docBytes, rewrites = 100, 64 << 10, 6
	f := newFleet(t, 3)
	all := f.Nodes()
	noise := rand.NewChaCha8([32]byte{})
	for range rewrites {
		for i := range docs {
			scan := make([]byte, docBytes)
			noise.Read(scan) // so that no compression can hide a copy
			_, err := all[i%len(all)].Client.Put(f.ctx, fmt.Sprint("scan/", i), map[string][]byte{"image": scan})
			f.must(err)
		}
		f.must(swarm.Converge(f.ctx, all))
		f.compact(all...)
	}

	// One copy, in base64 at worst, and not enough room for a second.
	const limit = docs * docBytes * 18 / 10
	f.must(swarm.Until(f.ctx, all, func(context.Context) error {
		for _, n := range all {
			if files, total, err := filesOf(n); err != nil || total > limit {
				return fmt.Errorf("%s keeps %d bytes for %d of documents: %v (%v)", n.Name, total, docs*docBytes, files, err)
			}
		}
		return nil
	}))
}

func filesOf(n *swarm.Node) (sizes map[string]int64, total int64, err error) {
	sizes = map[string]int64{}
	err = filepath.Walk(n.DataDir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			sizes[path[len(n.DataDir):]] = info.Size()
			total += info.Size()
		}
		return err
	})
	return sizes, total, err
}
