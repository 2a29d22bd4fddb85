package crdt

// A stock that a claim has set may be sold from before that claim loses. Those increments stay in the document, and must go on
// counting when the set is retried. So from format 10 on, its copy takes only what the original had seen, and what counts no longer.

func (ed *editor) noteLostSets(h *Held, notes []note) {
	ed.lostSets = map[Path]*note{}
	for i := range notes {
		if n := &notes[i]; n.lost && h.Reason != Orphaned && n.form == formValue && ed.isRoot(n.lay) && !ed.isBeforeFormat10() {
			ed.lostSets[n.path] = n
		}
	}
}

// resetAsAtFirst writes the Reset of such a copy, in the field from lo to hi. It reports whether f is one.
func (ed *editor) resetAsAtFirst(lo, hi int, f *field) bool {
	in := &ed.entries[lo]
	n := ed.lostSets[in.Path]
	if n == nil {
		return false
	}
	if _, isInteger := WholeNumber(f.text); !isInteger {
		return false
	}
	v := ed.takenForGood(lo, hi)
	v.include(ed.seenBySet(lo, hi, ed.latestSet(in.Path)), ed.outlook.Cuts())
	v.include(ed.seenBy(n.origin, in.Incarnation, in.Path), ed.outlook.Cuts())
	if in.Incarnation == n.lay { // the original may have gone, if this is a copy of a copy
		v.include(n.seen, ed.outlook.Cuts())
	}
	seen := []parcel{{lay: n.lay, upto: n.seen}}
	for _, c := range ed.copies.counters[in.Path] { // but in bulk the order must not matter: see [State.sparedBy]
		if ed.inBulk == nil && lo <= c.at && c.at < hi && c.by.stands && overlap(c.increments, seen, ed.outlook.Cuts()) {
			v.raise(readingOf(&ed.entries[c.at]))
		}
	}
	ed.emit(Entry{Incarnation: in.Incarnation, Path: in.Path, Kind: Reset, Time: ed.by.Time, Value: v.encode()})
	return true
}
