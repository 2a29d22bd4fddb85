package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// EachWriter visits every writer about which the merge may ask an [Outlook] on this entry's account, and says whether it may ask [Cuts].
//
// It does not parse the details, of which each kind has its own. A writer is always eight bytes there, so it visits
// every eight, and the caller passes over those that are no writer's. That stays right when a kind gains a detail.
func (e *Entry) EachWriter(visit func(w clock.WriterID, inACounter bool)) {
	counts := e.Kind >= Shard
	visit(e.Writer, counts)
	visit(e.Incarnation.Writer, false)
	for _, d := range e.CausalContext {
		visit(d.Writer, counts)
	}
	if e.Kind == Value {
		return
	}
	counts = counts || e.Kind == Settle || e.Kind == Removal // a retry's notes, and a farewell
	for at := 0; at+8 <= len(e.Value); at++ {
		visit(clock.WriterID(wire.WordAt(e.Value, at)), counts)
	}
}
