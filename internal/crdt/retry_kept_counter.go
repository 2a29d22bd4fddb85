package crdt

import (
	"bytes"
	"errors"
)

// Until an epoch takes a lapsed value, a late renewal can bring its document back, to merge with the one that a retry has made.
// The retry sets each counter to its total. So, like any set, it resets the increments that it has seen, where they lie.

// ErrMayComeBack refuses such a retry if it cannot do that: the counter was never set, or this node sees other increments in it.
var ErrMayComeBack = errors.New("its document may yet come back, and its increments would then count twice; retry it once it is final")

// resetHidden reports whether it could.
func (ed *editor) resetHidden(k *Kept) bool {
	for i := 0; i < len(ed.incarnations) && len(k.Counters) == 0; i++ {
		l := &ed.incarnations[i]
		if l.over == nil {
			continue
		}
		for _, share := range ed.sharesOf(l, Lapsed{Incarnation: l.id}) {
			if share.Change != k.Change || !bytes.Equal(render(ed.baseReader().layout(nil, share.cells)), k.Doc) {
				continue
			}
			for _, c := range share.cells {
				if c.Kind == Shard && l.isPlain() { // no other merges
					lo, hi := ed.field(l.id, c.Path)
					seen := ed.sight(lo, hi)
					ed.emit(Entry{Incarnation: l.id, Path: c.Path, Kind: Reset, Time: ed.by.Time, Value: seen.encode()})
				}
			}
			return true
		}
	}
	return false
}

// resetsHidden reports whether an entry is such a Reset. It counts only beside its set, so the old document lapses as if it were not there.
func (s *State) resetsHidden(e *Entry) bool {
	if e.Kind != Reset || !s.copies.retries[e.Dot()] {
		return false
	}
	for _, c := range s.copies.list {
		if c.by.dot == e.Dot() && c.path == e.Path {
			over := s.incarnation(e.Incarnation).over
			return over != nil && c.lay == (&Kept{Deadline: over.deadline}).lay()
		}
	}
	return false
}
