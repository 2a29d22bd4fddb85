package store_test

import (
	"errors"
	"path"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// refusedNotes lists those of the first so many that damage keeps from being read.
func (d *depot) refusedNotes(count int) (refused []int) {
	d.t.Helper()
	v, err := d.View()
	noError(d.t, err)
	defer v.Close()
	for i := range count {
		if _, err := v.Get(noteKey(i)); errors.Is(err, vfs.ErrDamaged) {
			refused = append(refused, i)
		} else {
			noError(d.t, err)
		}
	}
	return refused
}

func (d *depot) claimNotes(notes ...int) error {
	var edits []api.Edit
	for _, i := range notes {
		edits = append(edits, api.Edit{Op: api.Patch, Key: noteKey(i), Doc: []byte(`{"held":true}`), IfMatch: "*"})
	}
	_, err := d.Write(edits, "")
	return err
}

func smallBlocks(cfg *store.Config) {
	cfg.Snapshot.Layout = snapshot.Layout{ColdBytes: 1024, BlockDocs: 4, BlockBytes: 2048, RangeBlocks: 4, RangeBytes: 4096, SampleBytes: 256}
}

func TestDamageUnderAClaimWithholdsOnlyTheKeysThatAreTiedToIt(t *testing.T) {
	const notes = 100
	d := newDepot(t, 1, smallBlocks)
	d.putNotes(0, notes)
	noError(t, d.compact())
	pack := d.lastFile(".pack")
	flip := func() { noError(t, d.disk.FlipBit(pack, uint64(4*d.disk.Written(pack)))) }
	flip()
	d.crash()
	damaged := d.refusedNotes(notes)
	if len(damaged) == 0 || damaged[0] < 10 {
		t.Fatalf("the damage took %v", damaged)
	}
	flip()
	d.crash()
	noError(t, errors.Join(d.claimNotes(damaged[0], 1), d.claimNotes(1, 2), d.claimNotes(3, 4)))
	flip()
	d.crash()

	if refused := d.refusedNotes(notes); len(refused) != len(damaged)+2 || refused[0] != 1 || refused[1] != 2 {
		t.Errorf("the damage took %v, and %v are refused", damaged, refused)
	}
	if err := d.claimNotes(2, 5); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("a claim on a key that cannot be judged got %v", err)
	}
	noError(t, errors.Join(d.claimNotes(4, 5), d.putNote(notes)))
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	if _, err := v.Outcome(t.Context(), api.OutcomeQuery{Prefix: noteKey(2), Outcome: api.OutcomeKept, Limit: 1}); !errors.Is(err, vfs.ErrDamaged) {
		t.Errorf("a list that covers such a key got %v", err)
	}

	flip()
	_ = d.Repairs.Verify(t.Context())
	if refused := d.refusedNotes(notes); len(refused) > 0 {
		t.Errorf("once the disk reads well, %v are refused", refused)
	}
}

func TestNoOneBlockOfASnapshotStopsEveryRead(t *testing.T) {
	const notes, everyBytes = 40, 16
	d := newDepot(t, 1, smallBlocks)
	d.putNotes(0, notes)
	noError(t, d.compact())
	for _, name := range d.disk.Files() {
		for at := 0; path.Ext(name) == ".pack" && at < d.disk.Written(name); at += everyBytes {
			noError(t, d.disk.FlipBit(name, uint64(8*at)))
			if d.crash(); len(d.refusedNotes(notes)) > notes/2 {
				t.Fatalf("with byte %d of %s damaged, %v are refused", at, name, d.refusedNotes(notes))
			}
			noError(t, d.disk.FlipBit(name, uint64(8*at)))
		}
	}
}

func TestAKeyIsJudgedAgainOnceAnEpochHasMadeItsDamagedTableNeedless(t *testing.T) {
	for name, readsMeanwhile := range map[string]bool{"read after the swap": true, "not read till the merge": false} {
		t.Run(name, func(t *testing.T) {
			const notes = 200
			d := newDepot(t, 1, func(cfg *store.Config) { cfg.Overlay.BlockBytes = 512 })
			d.putNotes(0, notes)
			noError(t, d.Checkpoint(t.Context()))
			d.crash() // so that the table is read from the disk
			table := d.lastFile(".table")
			parent, m := d.Epoch()
			id, err := d.Fold(t.Context(), parent, epoch.Plan{Cut: d.Clock(), Voters: m.Voters})
			noError(t, err)
			snap, err := d.Shelf().Open(id)
			noError(t, err)
			// The judge reads a key's changes only if it has passed a delete or a deadline by.
			_, err = d.Write([]api.Edit{{Op: api.Patch, Key: noteKey(0), Doc: []byte(`{}`), TTL: "8760h"}}, "")
			noError(t, errors.Join(err, d.Adopt(snap), d.claimNotes(0, 1), d.disk.SpoilSector(table, 0)))
			d.AwaitApplying(snap) // which judges that claim on the new epoch
			d.Swap(snap)
			if readsMeanwhile {
				d.refusedNotes(notes)
			}
			if _, damaged := d.Repairs.Damage(); !damaged {
				t.Fatal("the judge did not meet the damage")
			}
			noError(t, d.Merge(t.Context()))
			if _, damaged := d.Repairs.Damage(); damaged {
				t.Fatal("the merge kept the table")
			}
			if refused := d.refusedNotes(notes); len(refused) > 0 {
				t.Errorf("nothing is damaged any more, yet %v are refused", refused)
			}
		})
	}
}
