package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A key may read as absent only for now: a delete may yet fall, and a clearing prove void. The old document then merges with
// the one that an edit has created in its place. From format 10 on, that edit says what it would have done to the old one.

// writeToHidden is for an edit that has created a document.
func (ed *editor) writeToHidden(edit Edit) {
	old := *ed
	old.State, old.out = ed.found, nil
	var asked askedFields
	asked.add("", edit.fields)
	asked.sort()
	var named []clock.WriterID // whoever made a writer's last creation did as much for its earlier ones
	for k := range slices.Backward(old.incarnations) {
		l := &old.incarnations[k]
		if !l.isPlain() || slices.Contains(named, l.id.Writer) {
			continue
		}
		named = append(named, l.id.Writer)
		if l.fate == standing {
			old.keepTaken(l)
		} else if l.provisional && !l.cleared {
			old.replaceDeleted(l, func(p Path) bool { return edit.op == Put || withinAny(p, asked.replaced) })
			for e := range old.expiriesIn([]*incarnation{l}) {
				ed.hidesADeadline = ed.hidesADeadline || e.Deadline() != 0
			}
		}
	}
	ed.out = append(ed.out, old.out...)
}

// keepTaken keeps the increments that sets had taken, in an incarnation that seems to have expired, from adding to the sets of the next.
func (ed *editor) keepTaken(l *incarnation) {
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		hi, p := fieldEnd(ed.entries, lo), ed.entries[lo].Path
		if set := ed.latestSet(p); set != nil && ed.isCounter(hi) && !ed.mayFall(set) {
			seen := ed.unite(lo, hi, func(i int) bool { return ed.entries[i].Kind == Reset && ed.entries[i].Dot() == set.Dot() })
			if !seen.isEmpty() {
				ed.emit(Entry{Incarnation: l.id, Path: p, Kind: Taken, Tag: uint64(ed.by.Seq), Time: ed.by.Time, Value: seen.encode()})
			}
		}
	}
}

// replaceDeleted takes for good, in some fields, what provisional deletes have taken from an incarnation.
func (ed *editor) replaceDeleted(l *incarnation, replaces func(Path) bool) {
	for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
		hi, p := fieldEnd(ed.entries, lo), ed.entries[lo].Path
		if !p.isField() || !replaces(p) {
			continue
		}
		// What is live there raced the delete, and stays listed.
		ed.removeThose(lo, hi, ed.isCounter(hi), func(i int) bool { return ed.entries[i].Kind == Reset || !ed.isLive(i) })
		if ed.isCounter(hi) {
			ed.resetAgain(lo, hi)
		}
	}
}
