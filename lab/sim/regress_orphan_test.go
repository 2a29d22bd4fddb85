package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// orphan has b build on a's write while both are cut off, and only b's reach c.
func (s *swarm) orphan(first, second api.Edit) (a, b, c *depot) {
	s.found(7)
	s.form()
	s.depots[0].mustSend(&request{edits: []api.Edit{{Op: api.Put, Key: contested + "old", Doc: []byte(`{"a":"v1"}`)}}})
	s.await("the swarm did not converge", s.converged)
	a, b, c = s.depots[0], s.depots[1], s.depots[2]
	s.partitionFor(forGood, a)
	s.partitionFor(forGood, b)
	a.mustSend(&request{edits: []api.Edit{first}})
	b.feedFrom(a)
	b.mustSend(&request{edits: []api.Edit{second}})
	c.feedFrom(b)
	s.world.Run(longWait + 10*time.Second)
	s.mustCompact(c) // a write is listed as an orphan only once an epoch holds it
	return a, b, c
}

func (d *depot) mustListOrphan(doc string) api.QuarantineEntry {
	d.observe()
	entries, _ := d.quarantine()
	if len(entries) != 1 || entries[0].Reason != api.ReasonOrphaned || string(entries[0].Doc) != doc || entries[0].Final {
		d.s.failf("%s lists %s, and should list the orphan %s", d.Name, spellEntries(entries), doc)
	}
	return entries[0]
}

func TestAWriteThatOutlivesWhatItBuiltOnIsQuarantined(t *testing.T) {
	t.Parallel()
	const old, fresh = contested + "old", contested + "new"
	creation, claim := api.Edit{Op: api.Put, Key: fresh, Doc: []byte(`{}`)}, api.Edit{Op: api.Put, Key: old, Doc: []byte(`{}`), IfMatch: "*"}
	for name, edits := range map[string][2]api.Edit{
		"an edit of a lost creation":        {creation, {Op: api.Patch, Key: fresh, Doc: []byte(`{"a":"v2"}`)}},
		"a claim on a lost claim":           {claim, {Op: api.Patch, Key: old, Doc: []byte(`{"a":"v2"}`), IfMatch: "*"}},
		"a re-creation after a lost delete": {{Op: api.Delete, Key: old}, {Op: api.Put, Key: old, Doc: []byte(`{"a":"v2"}`)}},
		"an empty re-creation":              {{Op: api.Delete, Key: old}, {Op: api.Put, Key: old, Doc: []byte(`{}`)}},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *swarm) {
				a, b, c := s.orphan(edits[0], edits[1])
				s.destroy(a)
				s.destroy(b)
				c.mustListOrphan(string(edits[1].Doc))
				s.mustCompact(c)
				entry := c.mustListOrphan(string(edits[1].Doc))
				c.mustSend(&request{edits: []api.Edit{{Op: opRetry, Key: entry.Key}}, entry: entry.ID})
				s.awaitFor(longWait/2, "the retry waited for what is lost", s.converged)
				c.observe()
				if state := c.outlook().state(entry.Key); len(state.Quarantine()) > 0 || !strings.Contains(string(state.JSON()), strings.Trim(string(entry.Doc), "{}")) {
					s.failf("the retry left %s", everything(entry.Key, state))
				}
			})
		})
	}
}

// The account holds the counter to its two increments once a and b are back.
func TestAnOrphanCountsOnceWhenItsBirthTurnsUp(t *testing.T) {
	t.Parallel()
	for name, retried := range map[string]bool{"left alone": false, "retried": true} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *swarm) {
				_, _, c := s.orphan(increment("n").edits[0], increment("n").edits[0])
				if entry := c.mustListOrphan(`{"n":1}`); retried {
					c.mustSend(&request{edits: []api.Edit{{Op: opRetry, Key: entry.Key}}, entry: entry.ID})
				}
				s.mustCompact(c)
			})
		})
	}
}

// The system is right in this story, and the model must know it.
func TestADroppedEntryTakesAValueThatALostChangeHadReplaced(t *testing.T) {
	t.Parallel()
	for _, drop := range []api.Op{opDiscard, opRetry} {
		t.Run(string(drop), func(t *testing.T) {
			script(t, func(s *swarm) {
				a, b, c := s.three()
				const key = contested + "berth"
				write := func(d *depot, op api.Op, doc string) {
					d.mustSend(&request{edits: []api.Edit{{Op: op, Key: key, Doc: []byte(doc)}}})
					s.world.Run(time.Second)
				}
				write(a, api.Put, `{}`)
				// An edit races a delete. Only b knows that it removed one of the edit's values.
				s.partitionFor(forGood, b, c)
				write(a, api.Delete, ``)
				write(c, api.Patch, `{"a":"v1","b":"v2"}`)
				b.feedFrom(c) // its source may have been a
				s.partitionFor(forGood, b)
				write(b, api.Patch, `{"a":null}`)
				// Under a new writer it drops the entry, and only that change outlives it.
				b.restart(false)
				b.feedFrom(a)
				b.observe()
				entry := b.outlook().quarantine(key)[0]
				b.mustSend(&request{edits: []api.Edit{{Op: drop, Key: key}}, entry: entry.ID})
				a.feedFrom(b)
				s.destroy(b)
			})
		})
	}
}
