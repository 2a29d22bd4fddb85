package crdt

import "slices"

// WithEdition adds one to the entries of a plain edit that removes a field. It is for a writer that
// checks conditions by itself, as a home does, and so leaves no claims to say which fields are held.
func (c *Change) WithEdition(key string, s *State, made []Entry, by Author) []Entry {
	removes := func(e Entry) bool { return (e.Kind == Removal || e.Kind == Reset) && s.shown(e.Path) != nil }
	if !s.Exists() || s.isBeforeFormat10() || !slices.ContainsFunc(made, removes) {
		return made
	}
	ed := c.editor(key, s, by)
	at := by.Time
	if last := s.editionOf(s.incarnation(ed.into)); last != nil {
		at = ed.outranking(last)
	}
	ed.emit(Entry{Incarnation: ed.into, Path: noField, Kind: Spelling, Time: at})
	return Join(nil, made, ed.out)
}
