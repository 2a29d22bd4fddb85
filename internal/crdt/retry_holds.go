package crdt

import (
	"fmt"
	"slices"
)

// A retry has no condition, so nothing stops it from writing over the claim that its entry lost to. An operator who
// names the entry means that. One who selects thousands by a filter does not, so a retry in bulk leaves such entries listed.

// ErrHeld refuses a retry in bulk that would write over a claim.
var ErrHeld = fmt.Errorf("%w, since it would take a hold from its winner", ErrNotInBulk)

// holds returns the paths that standing claims have in the document that shows, leaving out claims from before a time.
func (s *State) holds(since int64) pathSet {
	var paths []Path
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation.Writer == 0 && s.Exists(); i++ {
		if e := &s.entries[i]; e.Kind == Claim && s.inForce(i) && e.Time >= since && s.isRoot(holderOf(e).incarnation) {
			paths = append(paths, subtreeOf(e.Path))
		}
	}
	return newPathSet(paths)
}

// checkHolds refuses an entry whose retry would change what a claim holds, or the creation that beat its own claim on the key.
func (s *State) checkHolds(h *Held) error {
	if !s.Exists() {
		return nil
	}
	held := s.holds(0)
	isHeld := func(l leaf) bool { return held.overlaps(extent(l.path, l.form)) }
	if held.has[""] || slices.ContainsFunc(h.innermost(), isHeld) {
		return ErrHeld
	}
	isNoRetry := func(l *incarnation) bool { return !s.copies.retries[l.id] }
	if s.claimedTheKey(h) && slices.ContainsFunc(s.roots, isNoRetry) {
		return ErrHeld
	}
	return nil
}

// claimedTheKey reports whether an entry is a claim on the whole key.
func (s *State) claimedTheKey(h *Held) bool {
	txn, isTxn := h.txn()
	_, found := s.slot(&Entry{Kind: Claim, Writer: txn.Writer, Tag: uint64(txn.Seq)})
	return isTxn && found
}
