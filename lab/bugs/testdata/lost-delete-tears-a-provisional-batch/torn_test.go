package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A cut-off depot deletes a booking and then claims its key. Damage takes the delete. Meanwhile a batch claims a crane and edits that booking.
func TestABatchStaysWholeBesideADeleteThatDamageTook(t *testing.T) {
	s := newSwarm(t, "a", "b", "c")
	a, c := s[0], s[2]
	send := func(d *depot, edits ...api.Edit) {
		_, err := d.Front().Write(t.Context(), edits, "")
		must(t, err)
	}
	a.sendEdit(api.Put, "booking", `{"old":true}`)
	a.compactNow()
	awaitCurrent(s...)
	c.world.Run(10 * time.Second) // for the checkpoint that follows an epoch
	c.world.Isolate(c.node)
	c.sendEdit(api.Put, "first", `{}`)
	send(c, api.Edit{Op: api.Delete, Key: "booking"}, api.Edit{Op: api.Put, Key: "filler", Doc: []byte(bulky("QZXJKVWY"))})
	send(c, api.Edit{Op: api.Put, Key: "booking", Doc: []byte(`{"new":true}`), IfAbsent: true})
	c.sendEdit(api.Put, "last", `{}`)
	c.world.Run(time.Second)
	send(a, api.Edit{Op: api.Put, Key: "crane", Doc: []byte(`{}`), IfAbsent: true}, api.Edit{Op: api.Patch, Key: "booking", Doc: []byte(`{"crane":7}`)})
	c.crashAndSpoil("QZXJKVWY")
	c.world.Heal()
	c.start()
	a.await("the sound writes land", func() bool { return a.shows("last") })
	if booking, _ := a.get("booking"); a.shows("crane") != strings.Contains(booking, "crane") {
		t.Errorf("BUG: the batch shows in part: the booking is %s, and the quarantine has %s", booking, a.spellQuarantine())
	}
}
