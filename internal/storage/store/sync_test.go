package store_test

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// syncSpy tells of each fsync before it begins.
type syncSpy struct {
	vfs.FS
	before *atomic.Pointer[func(name string)]
}

type spiedFile struct {
	vfs.File
	name string
	spy  syncSpy
}

func (s syncSpy) Create(name string) (vfs.File, error) {
	f, err := s.FS.Create(name)
	if err != nil {
		return nil, err
	}
	return spiedFile{f, name, s}, nil
}

func (f spiedFile) Sync() error {
	if before := f.spy.before.Load(); before != nil {
		(*before)(f.name)
	}
	return f.File.Sync()
}

// syncIsParked reports whether some call of Sync is waiting for a lock.
func syncIsParked() bool {
	stacks := make([]byte, 4<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		if strings.Contains(stack, "[sync.Mutex.Lock") && strings.Contains(stack, "TestSyncWaitsFor") && strings.Contains(stack, "(*Store).Sync(") {
			return true
		}
	}
	return false
}

// A depot reports a copy once Sync has returned. Here the change arrives just before a checkpoint changes segments.
func TestSyncWaitsForTheSegmentThatACheckpointIsClosing(t *testing.T) {
	var before atomic.Pointer[func(string)]
	d := newDepot(t, 1, func(c *store.Config) { c.FS = syncSpy{c.FS, &before} })
	noError(t, d.hear(1))
	var oldMain string
	for _, name := range d.disk.Files() {
		if strings.HasPrefix(name, "log/") {
			oldMain = name
		}
	}
	var arrived, asked atomic.Bool
	synced := make(chan error, 1)
	before.Store(new(func(name string) {
		switch {
		case strings.HasSuffix(name, strings.TrimPrefix(oldMain, "log")+".mirror") && arrived.CompareAndSwap(false, true):
			noError(t, d.hear(2))
		case name == oldMain && arrived.Load() && asked.CompareAndSwap(false, true):
			go func() { synced <- d.Sync() }()
			for len(synced) == 0 && !syncIsParked() {
				runtime.Gosched()
			}
			if len(synced) > 0 {
				t.Error("Sync returned before the fsync of the change had begun")
			}
		}
	}))
	noError(t, d.Checkpoint(t.Context()))
	if !asked.Load() {
		t.Fatal("the checkpoint did not sync the old segment after the change came")
	}
	noError(t, <-synced)
}
