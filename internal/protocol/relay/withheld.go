package relay

import "github.com/tidewater-freight/tideline/internal/base/clock"

// This file is what package causal needs of the relay: a store may hold back
// changes that it has taken, and neighbours are told how many.

// withholding is a subscription's part in that.
type withholding struct {
	withheld     clock.Seq // how many of its last changes the neighbour does not show
	lastShown    clock.Seq // in its latest whole clock
	toldWithheld clock.Seq
}

// flagWithheld, among an item's verbs, says that a count follows its seq.
const flagWithheld = 1 << 3

// shown is the last change that the neighbour shows.
func (s *subscription) shown() clock.Seq { return s.has - min(s.has, s.withheld) }

// withheld counts the writer's last changes that the store has taken, and does not show.
func (c *shared) withheld(w *writerState) clock.Seq {
	if shown, ok := c.store.Withheld(w.id); ok {
		return w.have - min(w.have, shown)
	}
	return 0
}

// NoteShown says that the store withholds less than it did.
func (r *Relay) NoteShown() { r.advances++ }

// Shown is a writer's last change that a neighbour on this epoch is known to show. It goes
// by whole clocks alone, so all that the neighbour held by then is [Relay.Offered] too.
func (r *Relay) Shown(id clock.WriterID) (seq clock.Seq) {
	if w := r.byWriter[id]; w != nil {
		for _, s := range w.subscriptions {
			if r.inStep(s.peer) {
				seq = max(seq, s.lastShown)
			}
		}
	}
	return seq
}

// Confine stops asking for all writers but the given ones, until it is called with nil.
func (r *Relay) Confine(only map[clock.WriterID]bool) {
	r.in.only = only
	for _, w := range r.writers {
		if r.in.excludes(w) && w.state != unpacking {
			w.becomeIdle()
		}
	}
}

func (in *receiver) excludes(w *writerState) bool { return in.only != nil && !in.only[w.id] }
