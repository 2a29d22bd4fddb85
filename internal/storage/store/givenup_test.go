package store_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

func TestWritesThatAreReadOnlyAfterTheyWereGivenUpAreListed(t *testing.T) {
	const writes, lost = 200, 100
	for _, where := range []string{"the log", "the own-writes log"} {
		t.Run(where, func(t *testing.T) {
			d := newDepot(t, 1)
			d.putNotes(0, writes)
			if where != "the log" {
				noError(t, d.Checkpoint(t.Context()))
				d.disk.Lose(d.lastFile(".table"))
			}
			for _, name := range d.disk.Files() {
				if at := d.cutBefore(name, lost); at >= 0 {
					noError(t, d.disk.SpoilSector(name, at))
				}
			}
			d.crash()
			noError(t, errors.Join(d.Resume(), d.Repairs.Release(d.onlyLoss(), true), d.compact(), d.Checkpoint(t.Context())))

			d.disk.HealSectors()
			for range 2 {
				_, err := d.Repairs.Reread(t.Context())
				noError(t, errors.Join(err, d.Checkpoint(t.Context())))
			}
			noError(t, d.Repairs.Forget(d.onlyLoss()))
			d.crash()
			if d.Repairs.Unlisted() == 0 {
				t.Error("the writes that only this disk has are not counted")
			}
			noError(t, errors.Join(d.Repairs.ListGivenUp(), d.Repairs.ListGivenUp()))
			v, err := d.View()
			noError(t, err)
			defer v.Close()
			page, err := v.Quarantine(t.Context(), "", view.QuarantineID{}, writes)
			noError(t, err)
			for note := range writes {
				doc, _ := v.Get(noteKey(note))
				listed := slices.ContainsFunc(page.Entries, func(e api.QuarantineEntry) bool { return e.Key == noteKey(note) })
				if listed == (doc.Doc != nil) || note == lost && !listed {
					t.Errorf("note %d shows as %.20s, and is listed: %t", note, doc.Doc, listed)
				}
			}
			if d.Repairs.HasUnread() || d.Repairs.MayHaveGivenUp() || d.Repairs.Unlisted() > 0 {
				t.Errorf("the files are %v", d.disk.Files())
			}
		})
	}
}

func TestNoDocumentIsWithheldOnceItsStrandedWritesAreBack(t *testing.T) {
	const writes = 200
	d := newDepot(t, 1)
	d.putNotes(0, writes)
	sent := d.TakeOwn()
	for _, name := range d.logFiles() {
		noError(t, d.disk.SpoilSector(name, d.cutBefore(name, writes/2)))
	}
	d.crash()
	noError(t, errors.Join(d.Resume(), d.Apply(sent))) // from a peer
	d.wantAllNotes(writes)
}

func TestAnUnreadableSectorAmongGivenUpWritesIsAnAlarmAndCostsOnlyItsOwn(t *testing.T) {
	const writes = 200
	d := newDepot(t, 1)
	d.putNotes(0, writes)
	for _, name := range d.logFiles() {
		var places []int
		for note := 40; note < 160; note++ {
			places = append(places, d.cutBefore(name, note))
		}
		for _, at := range places {
			noError(t, d.disk.SpoilSector(name, at))
		}
	}
	d.crash()
	noError(t, errors.Join(d.Resume(), d.Repairs.Release(d.onlyLoss(), true), d.compact(), d.Checkpoint(t.Context())))
	d.disk.HealSectors()
	_, err := d.Repairs.Reread(t.Context())
	noError(t, err)
	file := d.lastFile(".given-up")
	noError(t, d.disk.SpoilSector(file, len(d.contents(file))/2))

	listed := func() int {
		noError(t, d.Repairs.ListGivenUp())
		v, err := d.View()
		noError(t, err)
		defer v.Close()
		page, err := v.Quarantine(t.Context(), "", view.QuarantineID{}, writes)
		noError(t, err)
		return len(page.Entries)
	}
	some := listed()
	if alarms := fmt.Sprint(d.Health().Alarms); some == 0 || listed() != some || !strings.Contains(alarms, file) {
		t.Errorf("%d are listed, and the alarms are %q", some, alarms)
	}
	d.disk.HealSectors()
	if all := listed(); all <= some || d.Repairs.MayHaveGivenUp() {
		t.Errorf("%d were listed, and then %d; the files are %v", some, all, d.disk.Files())
	}
}

// While its snapshot is damaged a store cannot tell what has been given up, so it makes such a file of whatever it reads at last.
func TestLostWritesAreTakenBackFromAFileOfGivenUpOnes(t *testing.T) {
	const writes = 20
	d := newDepot(t, 1)
	d.putNotes(0, writes)
	noError(t, d.Checkpoint(t.Context()))
	const own = "ledger/0000000000000001"
	noError(t, errors.Join(d.disk.Rename(own+".a", own+".given-up"), d.disk.SyncDir("ledger")))
	d.disk.Lose(own + ".b")
	d.disk.Lose(d.lastFile(".table"))
	d.crash()
	noError(t, d.Resume())
	if loss := d.onlyLoss(); loss.Lost != writes {
		t.Fatalf("at first the loss is %+v", loss)
	}
	noError(t, d.Repairs.ListGivenUp())
	d.crash()
	noError(t, errors.Join(d.Resume(), d.Repairs.ListGivenUp()))
	if d.wantAllNotes(writes); d.Repairs.MayHaveGivenUp() {
		t.Errorf("the files are %v", d.disk.Files())
	}
}
