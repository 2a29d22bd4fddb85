package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// b adds 1 before it has heard of the deadline, and 10 after. Only the first has raced it.
func TestBugAnIncrementThatKnewTheDeadlineIsNotListed(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	a, b := s[0], s[1]
	write := func(d *depot, op api.Op, doc string, ttl api.TTL) {
		_, err := d.Front().Write(t.Context(), []api.Edit{{Op: op, Key: "crane", Doc: []byte(doc), TTL: ttl}}, "")
		must(t, err)
	}
	write(a, api.Put, `{}`, "")
	a.world.Run(10 * time.Second)
	write(a, api.Patch, `{"by":"Ada"}`, "1m")
	write(b, api.Increment, `{"n":1}`, "")
	awaitCurrent(s...)
	write(b, api.Increment, `{"n":10}`, "")
	a.world.Run(2 * time.Minute)
	a.compactNow()

	entries := a.quarantine()
	if len(entries) != 1 {
		t.Fatalf("the quarantine has %s", a.spellQuarantine())
	}
	if got := string(entries[0].Doc); got == `{"n":11}` {
		t.Errorf("the increment that raced nothing is listed too: %s", got)
	} else if got != `{"n":1}` {
		t.Fatalf("the entry has %s", got)
	}
}
