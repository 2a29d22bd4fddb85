package store_test

import (
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

func TestOnlyClientsEditsWaitForAnAwaitedWrite(t *testing.T) {
	d := newSpender(t, 1).away
	d.Await([]store.Awaited{{Change: clock.Dot{Writer: d.Writer() + 1, Seq: 1000}, Keys: map[string]bool{"hold": true}}})
	if _, err := d.Write([]api.Edit{{Op: api.Delete, Key: "hold"}}, ""); !errors.Is(err, store.ErrAwaited) {
		t.Errorf("a client's delete got %v", err)
	}
	mend := func(*crdt.Change, *crdt.State, crdt.Author) ([]crdt.Entry, error) { return nil, nil }
	_, err := d.Perform(t.Context(), store.Script{Acts: []store.Act{{Key: "hold", Make: mend}}})
	noError(t, err)
}
