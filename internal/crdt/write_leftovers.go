package crdt

// A field that was a counter, or was claimed, leaves a mark in every epoch after it is removed. A depot
// that is away may yet increment or claim it, and could not be judged without that. Only deleting the
// document ends them, so a document whose names come and go has a limit on them. They are counted in bytes.
const (
	// ManyLeftovers raises an alarm, at about 170,000 short names.
	ManyLeftovers = 12 << 20
	// MaxLeftovers refuses the edits that could leave more.
	MaxLeftovers = 64 << 20
	// markBytes is what a mark counts for, besides its path.
	markBytes = 64
)

// marks counts the document's counters, shown or not, and measures the marks of fields that do not show.
func (s *State) marks() (counters, leftovers int) {
	note := func(p Path) {
		if s.shown(p) == nil {
			leftovers += markBytes + len(p)
		}
	}
	var last Path
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0; i++ {
		if e := &s.entries[i]; e.Kind == Claim && e.Path != last && s.inForce(i) && s.isRoot(holderOf(e).incarnation) {
			last = e.Path
			note(e.Path)
		}
	}
	for _, l := range s.roots {
		annexed := s.annex().shares[l.id]
		last, counters, leftovers = "", counters+annexed.counters, leftovers+annexed.leftovers
		for i := l.lo; i < l.hi; i++ {
			if e := &s.entries[i]; (e.Kind == Shard || e.Kind == Reset) && e.Path != last {
				last = e.Path
				counters++
				note(e.Path)
			}
		}
	}
	return counters, leftovers
}

// MayLitter reports whether an edit may leave marks on more fields, given the sizes before and after it.
func (e Edit) MayLitter(before, after Size) bool {
	return after.Counters > before.Counters || e.Claim && (e.op == Patch || e.op == Increment)
}
