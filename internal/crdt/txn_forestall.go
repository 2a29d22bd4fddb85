package crdt

import "slices"

// IsHeldByABatch reports whether the document was created by a claim that has other edits too, and that no epoch has decided.
func (s *State) IsHeldByABatch() bool {
	if len(s.roots) != 1 || s.roots[0].created.Value != exclusive || !s.status[s.roots[0].createdAt].mayFall {
		return false
	}
	txn := s.roots[0].created.txn()
	return slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Kind == Claim && e.Guarded && e.txn() == txn && e.Seq > txn.Seq })
}

// Forestall fells that batch. It claims the key for an empty document, as a writer would have that came just before it.
func (c *Change) Forestall(key string, s *State, by Author) ([]Entry, error) {
	by.Time = s.roots[0].created.Time - 1
	return c.Edit(key, Resolve(nil, s.outlook), Edit{op: Put, Claim: true}, by)
}
