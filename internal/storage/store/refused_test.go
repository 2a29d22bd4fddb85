package store_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/memfs"
)

// hearCopy starts a node on a copy of the folder, and applies all that it would send.
func (d *depot) hearCopy(disk *memfs.FS) {
	d.t.Helper()
	copied := &depot{t: d.t, disk: disk, cfg: d.cfg}
	copied.cfg.FS, copied.cfg.Writer = disk, 500
	copied.open()
	var after []clock.Dot
	for _, last := range copied.Clock().Beyond(d.Clock()).Dots() {
		after = append(after, clock.Dot{Writer: last.Writer, Seq: d.Seq(last.Writer)})
	}
	runs, err := copied.Runs(d.t.Context(), after)
	noError(d.t, err)
	noError(d.t, d.Apply(runs))
}

func TestARepeatOfARefusedWriteCountsOnceWhateverACopyBrings(t *testing.T) {
	// The write fails at one step. The checkpoint that follows fails at another, or at none.
	for write := 1; write <= 8; write++ {
		for recovery, reached := 1, true; reached; recovery++ {
			for _, powerCut := range []bool{false, true} {
				t.Run(fmt.Sprint(write, recovery, powerCut), func(t *testing.T) {
					d := newDepot(t, uint64(write<<8|recovery))
					d.mustMove("first")
					d.disk.FailAt(write)
					_, _ = d.move("second")
					copied := d.disk.Clone()
					d.disk.FailAt(recovery)
					_ = d.Checkpoint(t.Context())
					reached = d.disk.Failed()
					if d.disk.Heal(); powerCut {
						d.crash()
					}
					noError(t, d.Checkpoint(t.Context()))
					d.mustMove("second")
					d.hearCopy(copied)
					d.wantMoves(2)
					d.crash()
					d.mustMove("second")
				})
			}
		}
	}
}

func TestARepeatIsAcknowledgedThoughItsGroupIsRefused(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		d := newDepot(t, 1)
		first, err := d.move("stored")
		noError(t, err)
		queued := make(chan struct{})
		var clients sync.WaitGroup
		clients.Go(func() { // it holds the lead until the others have formed one group
			d.Transact([]*store.Transaction{{Steps: []store.Step{{Key: "a", See: func([]byte) (bool, error) { <-queued; return false, nil }}}}})
		})
		for _, id := range []string{"stored", "new", "new", "stored"} {
			synctest.Wait()
			clients.Go(func() {
				got, err := d.move(id)
				if id == "new" && !errors.Is(err, store.ErrDisk) || id == "stored" && (err != nil || got.Change != first.Change) {
					t.Errorf("the %s write got %v and %v", id, got.Change, err)
				}
			})
		}
		synctest.Wait()
		d.disk.FailFrom(1)
		close(queued)
		clients.Wait()
		d.disk.Heal()
		d.crash()
		d.wantMoves(1)
	})
}

func TestACopyKeepsAnAcknowledgedWriteThatItsMirrorLacks(t *testing.T) {
	for seed := range uint64(8) {
		d := newDepot(t, seed)
		d.mustMove("first")
		mirror := d.lastFile(".mirror")
		before := d.disk.Written(mirror)
		d.mustMove("second")
		d.disk.Crash() // which may take the main file's last sync marker
		noError(t, d.disk.Zero(mirror, before, d.disk.Written(mirror)))
		d.disk = d.disk.Clone()
		d.cfg.FS = d.disk
		d.open()
		d.wantMoves(2)
	}
}

func TestARepeatOfAWriteInDoubtIsNotToldThatItsConditionHasFailed(t *testing.T) {
	tookEffect := 0
	for step := 1; step <= 8; step++ {
		now := time.UnixMilli(1e12)
		d := newDepot(t, 1, func(cfg *store.Config) { cfg.Wall = func() time.Time { return now } })
		_, err := d.Write([]api.Edit{{Op: api.Put, Key: "hold", Doc: []byte(`{}`), TTL: "1s"}}, "")
		noError(t, err)
		edits := []api.Edit{{Op: api.Patch, Key: "hold", Doc: []byte(`{}`), IfMatch: "*", CheckOnly: true}, {Op: api.Put, Key: "job", Doc: []byte(`{"done":true}`)}}
		d.disk.FailAt(step)
		if _, err := d.Write(edits, "once"); err == nil {
			continue
		}
		now = now.Add(time.Minute)
		_, repeat := d.Write(edits, "once")
		d.disk.Heal()
		noError(t, d.Checkpoint(t.Context()))
		if _, err := d.Write(edits, "once"); err == nil {
			if tookEffect++; !errors.Is(repeat, store.ErrDisk) {
				t.Errorf("step %d: the write took effect, after a repeat was told: %v", step, repeat)
			}
		}
	}
	if tookEffect == 0 {
		t.Error("no refused write took effect")
	}
}
