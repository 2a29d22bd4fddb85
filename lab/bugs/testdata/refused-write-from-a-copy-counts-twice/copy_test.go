package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A folder is copied while its disk refuses writes. The disk recovers, the client repeats its write
// under the same idempotency key, and only then is another depot started from the copy.
func TestARepeatOfARefusedWriteCountsOnceWhateverACopyBrings(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	failing, other := s[1], s[2]
	send := func() error {
		_, err := failing.Front().Write(t.Context(), []api.Edit{{Op: api.Increment, Key: "k", Doc: []byte(`{"n":1}`)}}, "once")
		return err
	}
	failing.world.Run(10 * time.Second)
	failing.disk.FailSyncs()
	if send() == nil {
		t.Fatal("the write was not refused")
	}
	copied := failing.disk.Clone()
	failing.disk.Heal()
	failing.await("it takes the repeat", func() bool { return send() == nil })
	other.restartOn(copied)
	failing.world.Run(time.Minute)
	awaitCurrent(s...)
	if doc, _ := failing.get("k"); doc != `{"n":1}` {
		t.Errorf("BUG: one increment under one idempotency key came to %s", doc)
	}
}
