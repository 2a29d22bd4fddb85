package crdt

import (
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A renewal takes the slot of its writer's last Expiry, which may have been meant for a merged creation that has since been
// cleared away. That would go by its own deadline again. As a rule this has passed too, but not if a fast clock did the clearing,
// and then the renewal would bring the creation back. An epoch may also hold the Expiry that was displaced, and fell every
// claim that goes by the older one. So the renewal carries what it displaces, and clearings are judged by both.

// displacedExpiries is [lifetime.displaced], for an Expiry that the edit writes.
func (ed *editor) displacedExpiries() (displaced []Entry) {
	s, slot := ed.found, &Entry{Incarnation: ed.into, Kind: Expiry, Writer: ed.by.Writer}
	for i := 0; i < len(s.incarnations) && s.clears; i++ {
		l := &s.incarnations[i]
		if !l.mayStandAgain() || l.expiry == nil || CompareSlot(l.expiry, slot) != 0 || endOfLife(l.expiry) > ed.by.Time {
			continue
		}
		carries := s.outlook.Format() != epoch.Format8 // which does so only for a clearing from a clock that is ahead
		for at := range s.clearings(l) {
			carries = carries || s.entries[at].Time > ed.by.Time
		}
		if l.over.setBy == l.expiry && ed.borrows(l) && !ed.change.claims && !s.hasANoticeOf(l) {
			ed.clear(l, ending{})
		}
		if carries && !slices.ContainsFunc(displaced, func(e Entry) bool { return e.Dot() == l.expiry.Dot() }) {
			e, t := *l.expiry, lifetimeOf(l.expiry)
			t.displaced = nil
			e.Value = t.encode()
			displaced = append(displaced, e)
		}
	}
	return displaced
}

// withDisplaced yields some Expiry entries, and those that they carry.
func withDisplaced(expiries iter.Seq[*Entry]) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for e := range expiries {
			if !yield(e) {
				return
			}
			displaced := lifetimeOf(e).displaced
			for i := range displaced {
				if displaced[i].Incarnation = e.Incarnation; !yield(&displaced[i]) {
					return
				}
			}
		}
	}
}

func appendDisplaced(b []byte, e *Entry) []byte {
	return wire.AppendString(clock.AppendDots(wire.AppendVarint(e.Dot().Append(b), e.Time), e.CausalContext), e.Value)
}

func readDisplaced(r *wire.Reader) Entry {
	by := clock.ReadDot(r)
	return Entry{Kind: Expiry, Writer: by.Writer, Seq: by.Seq, Time: r.Varint(), CausalContext: clock.ReadDots(r), Value: r.Text()}
}
