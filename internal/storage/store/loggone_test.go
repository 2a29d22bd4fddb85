package store_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestNoWriteIsAcknowledgedIntoALogThatIsKnownToHaveGone(t *testing.T) {
	d := newDepot(t, 1)
	d.putNotes(0, 3)
	for _, name := range d.disk.Files() {
		if strings.HasPrefix(name, "log/") || strings.HasPrefix(name, "ledger/") {
			d.disk.Lose(name)
		}
	}
	_ = d.Repairs.Verify(t.Context())
	if err := d.putNote(3); !errors.Is(err, store.ErrDisk) {
		t.Errorf("a write gives %v", err)
	}
	noError(t, d.Checkpoint(t.Context()))
	noError(t, d.putNote(4))
	d.crash()
	v, err := d.View()
	noError(t, err)
	defer v.Close()
	for _, note := range []int{0, 2, 4} {
		if doc, err := v.Get(noteKey(note)); doc.Doc == nil {
			t.Errorf("note %d has gone: %v", note, err)
		}
	}
}
