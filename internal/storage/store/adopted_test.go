package store_test

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func (d *depot) spoilSuperblocks(lose bool) {
	for _, name := range []string{"superblock", "superblock.copy"} {
		if lose {
			d.disk.Lose(name)
		} else {
			noError(d.t, d.disk.Zero(name, 0, 8))
		}
	}
}

func TestADiskOutlivesBothSuperblocks(t *testing.T) {
	for _, lose := range []bool{false, true} {
		for n, reached := 1, true; reached; n++ { // with a power cut at each step of that start
			d := newDepot(t, uint64(n))
			sent, _ := d.shift()
			adopted, m := d.Epoch()
			_, err := d.Fold(t.Context(), adopted, epoch.Plan{Cut: d.Clock(), Voters: m.Voters}) // a candidate, on which nobody has agreed
			noError(t, err)
			d.spoilSuperblocks(lose)
			d.disk.Crash()
			d.disk.FailFrom(n)
			d.cfg.Writer++
			_, _ = store.Open(t.Context(), d.cfg)
			reached = d.disk.Failed()
			if d.crash(); n == 1 && len(d.Health().Alarms) == 0 {
				t.Error("there is no alarm")
			}
			if id, _ := d.Epoch(); id != adopted || len(d.Repairs.Losses()) > 0 {
				t.Fatalf("after step %d it is on %s and not %s, with the losses %+v", n, id, adopted, d.Repairs.Losses())
			}
			for id := range sent + 1 {
				d.mustMove(id)
			}
			d.wantMoves(sent + 1)
		}
	}
}

func TestAnOldDiskIsStillOldWithoutItsSuperblocks(t *testing.T) {
	d := newDepot(t, 1)
	d.JoinAgain()
	noError(t, d.Checkpoint(t.Context()))
	d.spoilSuperblocks(false)
	d.crash()
	if _, behind := d.Behind(); !errors.Is(behind, store.ErrJoining) {
		t.Errorf("it is behind: %v", behind)
	}
}
