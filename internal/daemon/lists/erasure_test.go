package lists_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// backedUp returns the keys of all the values whose bytes a new backup has, listed or not.
func (s swarm) backedUp(at *nodetest.Depot) (keys []string) {
	s.Helper()
	var saved bytes.Buffer
	dir := filepath.Join(s.TempDir(), "data")
	s.must(nil, at.Node.Backup(s.Context(), &saved))
	s.must(node.Restore(s.Context(), dir, &saved))
	disk, unlock, err := vfs.OS(dir)
	s.must(nil, err)
	defer unlock.Close()
	folder, err := segment.Open(disk, "viewer")
	s.must(nil, err)
	ids, _ := folder.List()
	for _, id := range ids {
		values, err := folder.Get(id).All()
		s.must(nil, err)
		for _, v := range values {
			keys = append(keys, v.Key)
		}
	}
	return keys
}

func TestDiscardedAndAgedValuesLeaveNewBackupsWithinTwentyHours(t *testing.T) {
	s := newSwarm(t)
	const day = 24 * time.Hour
	awaitGone := func(key string) {
		nodetest.Eventually(t, key+" is in no new backup", func() bool {
			keys := s.backedUp(s.alpha)
			return !slices.Contains(keys, key) && slices.Contains(keys, "new/0")
		})
	}
	s.list("old/", 5000) // too many to be written again at once
	s.awaitCopied()
	s.age(s.gamma, 10*day)
	s.list("new/", 1)
	s.must(s.alpha.Node.Discard(t.Context(), s.awaitListed(s.alpha, 5001)[1].ID, ""))
	s.awaitListed(s.gamma, 5000)
	s.age(s.gamma, 20*time.Hour)
	awaitGone("old/0")
	s.awaitListed(s.alpha, 5000)
	s.age(s.gamma, 20*day)
	awaitGone("old/1")
}
