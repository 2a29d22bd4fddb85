package crdt

import (
	"math"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A deadline speaks of the whole document, but needs few of the fields in an annex: see [editor.setExpiry].
// It names only each writer's last value that is not due already. A writer makes all of its earlier values due at
// once, but for those that it lists. So that value is either its very last, or a listed one.

// isOpenToDeadlines reports whether any deadline, or any write in sight of one, may have to speak of entry i.
func (m *mover) isOpenToDeadlines(i int) bool {
	e := &m.entries[i]
	if !m.inForce(i) || e.Kind != Shard {
		return !m.inForce(i)
	}
	lo, _ := m.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path})
	taken := m.takenForGood(lo, fieldEnd(m.entries, lo))
	return taken.of(e).count < total(e).count
}

// lingeringKey is where an annex notes a value that has not been removed for good.
func lingeringKey(e *Entry) string {
	return lingeringIn(e.Incarnation) + dotKey(e.Dot()) + string(e.Path)
}

func lingeringIn(incarnation clock.Dot) string { return lingeringList + dotKey(incarnation) }

// lingering takes back the fields with those of an incarnation's values that a deadline might name.
func (r *recall) lingering(s *State, l *incarnation) {
	list := lingeringIn(l.id)
	for rest, _, found := r.items.After(list, ""); found; {
		end := dotKey(clock.Dot{Writer: dotOfKey(rest).Writer, Seq: math.MaxInt64})
		if last, _, found := r.items.Before(list, end); found { // as it is, unless the annex has been lost
			r.field(Path(last[dotKeyBytes:]))
		}
		rest, _, found = r.items.After(list, end)
	}
	for change := range s.sparedIn(l) {
		if path, _, found := r.items.After(list+dotKey(change), ""); found {
			r.field(Path(path))
		}
	}
}
