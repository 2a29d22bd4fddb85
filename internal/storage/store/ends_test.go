package store_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

func (d *depot) logFiles() []string { return []string{d.lastFile("log/"), d.lastFile(".mirror")} }

// cutBefore returns where a note's text begins in a file.
func (d *depot) cutBefore(name string, note int) int {
	return bytes.Index(d.contents(name), []byte(noteText(note)))
}

func TestZerosAtBothEndsOfTheLogAreNoTear(t *testing.T) {
	const writes = 100
	// The first note that each file has lost. One more in the mirror is also what a crash leaves.
	for _, from := range [][2]int{{60, 60}, {61, 60}, {writes - 2, writes - 2}} {
		d := newDepot(t, 1)
		d.putNotes(0, writes)
		for i, name := range d.logFiles() {
			noError(t, d.disk.Zero(name, d.cutBefore(name, from[i]), len(d.contents(name))))
		}
		if _, err := inspect(t, d.disk); !errors.Is(err, vfs.ErrDamaged) {
			t.Errorf("with zeros from %v, inspecting found %v", from, err)
		}
		for range 2 {
			if d.open(); !d.onlyLoss().MaybeMore {
				t.Errorf("with zeros from %v, the loss is %+v", from, d.onlyLoss())
			}
		}
		if err := d.putNote(writes - 1); api.CodeOf(err) != api.CodeKeysLost {
			t.Errorf("with zeros from %v, a repeat of a lost write got %v", from, err)
		}
	}
}

func TestALogThatIsCutShortInBothFilesIsCounted(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 100)
	if !d.EndUnrecorded() {
		t.Fatal("the store does not ask for the end to be recorded")
	}
	noError(t, d.RecordEnd())
	if d.EndUnrecorded() {
		t.Error("the store asks again, with nothing new")
	}
	for _, name := range d.logFiles() {
		noError(t, d.disk.Truncate(name, d.cutBefore(name, 60)))
	}
	if d.open(); d.onlyLoss().Lost != 40 {
		t.Errorf("the loss is %+v", d.onlyLoss())
	}
}
