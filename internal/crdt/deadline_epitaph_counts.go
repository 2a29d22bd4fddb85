package crdt

// EpitaphCounts is how many epitaphs of each age a fold has kept so far. It is all that one
// document's fold owes to those before it, so a fold that is cut into shares passes it on.
type EpitaphCounts [epitaphAges]int

// Epitaphs returns the counts, which may be set before the first document.
func (f *Folding) Epitaphs() *EpitaphCounts { return (*EpitaphCounts)(&f.epitaphs) }

// Advance returns c after some documents that took other counts from start to end.
func (c EpitaphCounts) Advance(start, end EpitaphCounts) EpitaphCounts {
	for age := range c {
		c[age] = min(c[age]+end[age]-start[age], epitaphsPerAge)
	}
	return c
}

// KeepsTheSame reports whether those documents would have kept the same epitaphs from c on.
func (c EpitaphCounts) KeepsTheSame(start, end EpitaphCounts) bool {
	for age := range c {
		hadRoom := end[age] < epitaphsPerAge && c[age]+end[age]-start[age] <= epitaphsPerAge
		if c[age] != start[age] && !hadRoom {
			return false
		}
	}
	return true
}
