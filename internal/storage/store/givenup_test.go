package store_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

// holdsText reports whether any file of the logs has a note's text.
func (d *depot) holdsText(note int) bool {
	return slices.ContainsFunc(d.disk.Files(), func(name string) bool { return isLog(name) && d.cutBefore(name, note) >= 0 })
}

func TestWritesThatAreReadOnlyAfterTheyWereGivenUpAreNotDeleted(t *testing.T) {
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
			noError(t, errors.Join(d.Resume(), d.Release(d.onlyLoss(), true), d.compact(), d.Checkpoint(t.Context())))

			d.disk.HealSectors()
			for range 2 {
				_, err := d.Reread(t.Context())
				noError(t, errors.Join(err, d.Checkpoint(t.Context())))
			}
			told := slices.ContainsFunc(d.Health().Alarms, func(alarm string) bool { return strings.Contains(alarm, ".given-up") })
			noError(t, d.Forget(d.onlyLoss()))
			d.crash()
			if _, err := d.Reread(t.Context()); err != nil || !told || !d.holdsText(lost) || d.HasUnread() {
				t.Errorf("the files are %v (%v), and the operator was told: %v", d.disk.Files(), err, told)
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
