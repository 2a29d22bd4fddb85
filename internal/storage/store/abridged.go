package store

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A write starts from the cache's form of each document, which may be abridged. The few writes
// that must name what was left out find that out as they are made, and start again.

// errNeedsWhole ends an attempt that must be made again. No client sees it.
var errNeedsWhole = errors.New("the write needs a document whole")

// stored returns what the view holds of a step's document, to which the group has added some entries.
// The caller must close the abridgement's annex. A write that must read a long history is put off, so that no other waits for that.
func (st *stage) stored(w *write, s *step, staged []crdt.Entry, room *scratch) ([]crdt.Entry, crdt.Abridgement, error) {
	if whole, known := st.whole[s.key]; known {
		return whole, crdt.Abridgement{}, nil
	}
	hurries := !w.slow && !w.system && st.store.recent.IsSlowToRead(st.view, s.key)
	settles := s.make != nil && s.edit == nil && !s.consults // it copies what the quarantine holds
	if settles && st.store.recent.Abridges(s.key) {          // so it would be abridged again for nothing
		return st.readWhole(s.key, hurries)
	}
	entries, abridgement, err := st.cached(s.key, hurries)
	if err != nil {
		return nil, abridgement, err
	}
	if abridgement.IsWhole() && !s.needsWhole && !(settles && abridgement.IsThinned()) {
		if abridgement.Tables() > 0 && len(staged) == 0 && w.onlyEdits(s) {
			return abridgement.ForEdit(&room.stored, entries, st, &s.edit.Edit, st.author()), abridgement, nil
		}
		return abridgement.All(entries), abridgement, nil
	}
	if !s.needsWhole && !settles && abridgement.Holds(s.key, st.verdicts) {
		if entries = abridgement.Annex.Meet(entries, staged, st.view, st); !abridgement.Disturbs(entries, staged, st.view) {
			return entries, abridgement, nil
		}
	}
	abridgement.Annex.Close()
	return st.readWhole(s.key, hurries)
}

// onlyEdits reports whether a write does no more with a step's document than make that one edit, with no condition.
func (w *write) onlyEdits(s *step) bool {
	looks := s.see != nil || s.then != nil || s.isNeeded != nil || s.consults || w.script != nil || w.marksAmong != nil
	if s.edit == nil || s.edit.watched || s.edit.refills || looks || w.claims {
		return false
	}
	edits := 0
	for i := range w.steps {
		if w.steps[i].key == s.key {
			edits++
		}
	}
	return edits == 1
}

func (st *stage) readWhole(key string, hurries bool) ([]crdt.Entry, crdt.Abridgement, error) {
	if hurries {
		return nil, crdt.Abridgement{}, errSlow
	}
	entries, err := st.view.Entries(key)
	if err != nil {
		return nil, crdt.Abridgement{}, err
	}
	if kept := crdt.Resolve(entries, st.view).Compact(); kept != nil {
		entries = kept
	}
	clear(st.whole) // each may take a gigabyte
	st.whole[key] = entries
	return entries, crdt.Abridgement{}, nil
}

func (st *stage) cached(key string, hurries bool) ([]crdt.Entry, crdt.Abridgement, error) {
	if !hurries {
		return st.store.recent.Entries(st.view, key)
	}
	entries, abridgement, found, err := st.store.recent.Recalled(st.view, key)
	if err == nil && !found {
		err = errSlow
	}
	return entries, abridgement, err
}

// needWhole marks the steps on one step's key. If the write has started again before, it marks
// all of them, or a batch might do so for each of its edits.
func needWhole(steps []step, at int) error {
	again := false
	for i := range steps {
		again = again || steps[i].needsWhole
	}
	for i := range steps {
		steps[i].needsWhole = again || steps[i].key == steps[at].key
	}
	return errNeedsWhole
}
