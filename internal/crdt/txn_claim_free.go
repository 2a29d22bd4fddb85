package crdt

import "slices"

// A lock may be taken and released a million times between two epochs. If each claim fell with the release
// before it, one late rival of the first would fell them all. So a claim on a key that has been released asks
// for no verdict on what came before. It only has its turn afterwards, and passes no holder but a release.
//
// It is then judged as the claim of a depot that had never heard of the key. If the release falls and the
// document comes back, so does the claim that made it, and the replay finds the key held.

// needsOnlyAFreeKey reports whether the edit is such a claim. Claims is those that stand, newest first.
func (ed *editor) needsOnlyAFreeKey(claims []int) bool {
	d := ed.draft
	isFree := d.is(foundEmpty) && len(ed.roots)+len(d.incarnations)+len(d.lapses) == 0
	return isFree && ed.follows(claimsOutlastReleases) && len(claims) > 0 &&
		ed.isReleaseByDelete(&ed.entries[claims[0]]) && !ed.hasPlainCreation()
}

// isReleaseByDelete reports whether a Claim gave its key up, and not by finding the document expired.
func (s *State) isReleaseByDelete(claim *Entry) bool {
	h := holderOf(claim)
	l := s.incarnation(h.incarnation)
	return h.released && (l == nil || !l.cleared)
}

// hasPlainCreation reports whether the key has a document that no claim made. No replay would see that one come back.
func (s *State) hasPlainCreation() bool {
	return slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.created != nil && !l.isExclusive() })
}

// comeAfter gives the edit its turn after a claim and the end of its document, whatever becomes of those.
func (ed *editor) comeAfter(claim *Entry) {
	d, h := ed.draft, holderOf(claim)
	if l := ed.incarnation(h.incarnation); l != nil && l.provisional {
		for end := range ed.ends(l) {
			ed.change.dependOn(ed.State, end, anyVerdict)
		}
	}
	ed.change.dependOn(ed.State, claim, anyVerdict)
	if h.released && !slices.Contains(d.follows, h.dot) {
		d.follows = append(d.follows, h.dot)
	}
}
