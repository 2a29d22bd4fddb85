package crdt

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// fadingDisk serves so many reads, and fails all the rest.
type fadingDisk struct {
	vfs.FS
	readsLeft int
}

type fadingFile struct {
	vfs.File
	disk *fadingDisk
}

func (d *fadingDisk) Create(name string) (vfs.File, error) {
	f, err := d.FS.Create(name)
	return fadingFile{f, d}, err
}

func (f fadingFile) ReadAt(b []byte, at int64) (int, error) {
	if f.disk.readsLeft--; f.disk.readsLeft < 0 {
		return 0, errors.New("the sector is bad")
	}
	return f.File.ReadAt(b, at)
}

// The docket's records turn to zeros in the middle of whatever step was reading them.
func TestAReplayEndsWithAnErrorWhicheverReadOfItsFilesFails(t *testing.T) {
	losses := 0
	seeds(t, 2, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 3)
		s.keys = []string{"k", "l", "m", "n"}
		m, r := s.anyMood(), s.replicas[0]
		for range 120 {
			s.actAtRandom(s.anyone(), m)
			s.sync(s.anyone(), s.anyone())
		}
		s.heal()
		records := r.overlay.records()
		changed := func(key string) ([]Entry, error) { return r.overlay[key], nil }
		for reads, hasFailed := 0, true; hasFailed; reads += 1 + reads/50 {
			disk := &fadingDisk{memfs.New(seed), reads}
			replay := NewReplayIn(spill.NewPool(disk, "scratch", 8<<10), r.epoch.cut).In(r.epoch.Format(), r.epoch.cuts)
			_, err := replay.Advance(records, r.clock, r.epoch.get, changed)
			if hasFailed = disk.readsLeft < 0; errors.Is(err, spill.ErrLost) {
				losses++
			} else if err != nil {
				t.Fatalf("after %d reads: %v", reads, err)
			} else {
				s.compareWithTheLongWay(r, replay.Verdicts())
			}
			replay.Close()
		}
	})
	if losses == 0 {
		t.Error("no replay lost a file")
	}
}
