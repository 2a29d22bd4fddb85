package sim

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The system is right in this story, and the account must know it.
func TestADroppedEntryTakesAValueThatALostChangeHadReplaced(t *testing.T) {
	for _, drop := range []api.Op{opDiscard, opRetry} {
		t.Run(string(drop), func(t *testing.T) {
			script(t, func(s *swarm) {
				s.ungated = true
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
				s.partitionFor(forGood, b)
				write(b, api.Patch, `{"a":null}`)
				// Under a new writer it drops the entry, and only that change outlives it.
				b.restart(false)
				b.feedFrom(a)
				b.observe()
				entry := expectedEntries(key, b.outlook().state(key))[0]
				b.mustSend(&request{edits: []api.Edit{{Op: drop, Key: key}}, entry: entry.ID})
				a.feedFrom(b)
				s.destroy(b)
			})
		})
	}
}
