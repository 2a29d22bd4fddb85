package crdt

// Renews reports whether an entry puts off, or takes away, a deadline that a fold without it might find passed at some time.
func (e *Entry) Renews(at int64) bool {
	if e.Kind != Expiry {
		return false
	}
	earliest := lifetimeOf(e).earliest
	return earliest != 0 && earliest <= at && outlasts(e, earliest)
}
