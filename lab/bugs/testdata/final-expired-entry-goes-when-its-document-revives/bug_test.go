package replica

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

func TestBugAFinalEntryStaysListed(t *testing.T) {
	s := newSwarmOf(t, 5)
	a, b, c := s[0], s[1], s[2]
	patch := func(d *depot, doc string, ttl api.TTL) {
		_, err := d.Front().Write(t.Context(), []api.Edit{{Op: api.Patch, Key: "pass", Doc: []byte(doc), TTL: ttl}}, "")
		must(t, err)
	}
	listed := func() []api.QuarantineEntry {
		page, err := a.Front().Quarantine(t.Context(), api.Query{Limit: 10})
		must(t, err)
		return page.Entries
	}
	c.world.Isolate(c.node)
	a.world.Isolate(a.node)
	a.restartOn(a.disk) // so that nobody has checked its clock
	a.world.Run(10 * time.Second)
	patch(c, `{"c":1}`, "")
	patch(b, `{"b":1}`, "")
	a.world.Run(time.Millisecond)
	patch(a, `{"a":1}`, "2s")
	a.world.Run(4 * time.Second)
	patch(c, `{"c":2}`, api.Persist)
	a.world.Heal()
	c.world.Isolate(c.node)
	awaitCurrent(a, b, s[3], s[4])
	patch(b, `{"afresh":1}`, "")
	b.compactNow()
	awaitCurrent(a, b)
	before := listed()
	if len(before) != 1 {
		t.Fatalf("the race was not staged: %+v", before)
	}
	c.world.Heal()
	a.world.Run(time.Minute)
	if before[0].Final && len(listed()) == 0 {
		t.Errorf("a final entry went by itself: %s", before[0].Doc)
	}
}
