package crdt

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A version names what a document shows, and a removal shows nothing. So a field that is claimed and released would leave the
// document with its old version, on which a second claim could be granted. From format 10 on, a removal
// leaves an edition, if its write has a condition or any field has been claimed: a batch may claim one and write another. The version includes the latest.
//
// A claim on a version relies on all that wrote that version, whichever fields it goes on to write. So it falls with any
// of those that may yet fall. If they are many, it leaves an edition with a [witness] of them, and the next claim names only the others.
// A claim may leave no edition, or a plain removal may leave a later one. So if the document has counters, its Claim has the witness too.

// An edition is a [Spelling] of no field. So it shows nothing, and a fold keeps only the latest.
func isEdition(e *Entry) bool { return e.Kind == Spelling && e.Path == noField }

// fewAuthors is how many transactions a claim names without leaving a witness.
const fewAuthors = 8

// authors is the witness of a claim on a version.
type authors struct {
	restedOn
	// counters is [State.shownCounters]. The exceptions have no batch that had fallen from a counter which did not show.
	counters uint64
}

// shownCounters identifies the fields that show increments. It is zero if none does.
func (s *State) shownCounters() (sum uint64) {
	for i := range s.leaves {
		if l := &s.leaves[i]; !l.beaten && l.added.count > 0 {
			sum += xxh3.HashString(string(l.path))
		}
	}
	return sum
}

// editionOf returns an incarnation's latest that is in force, or nil.
func (s *State) editionOf(l *incarnation) (latest *Entry) {
	if !s.hasEditions {
		return nil
	}
	if lo, hi := s.subtree(l, noField); lo < hi {
		for _, e := range s.notesIn(lo) {
			if later(e, latest) {
				latest = e
			}
		}
	}
	return latest
}

// leaveEdition is for an edit of a document that exists.
func (ed *editor) leaveEdition() {
	needsOne := func(e Entry) bool {
		if e.Kind == Removal || e.Kind == Reset {
			isSetAgain := e.Kind == Reset && ed.change.claims // or else it has a Removal too
			return !isSetAgain && ed.isRoot(e.Incarnation) && ed.shown(e.Path) != nil
		}
		return len(ed.draft.authors.saw) > 0 && (e.Kind == Value || e.Kind == Shard)
	}
	if !ed.change.claims && !ed.hasAHeldField() || !slices.ContainsFunc(ed.out, needsOne) {
		return
	}
	e := Entry{Incarnation: ed.into, Path: noField, Kind: Spelling, Time: ed.by.Time}
	if last := ed.editionOf(ed.incarnation(ed.into)); last != nil {
		e.Time = ed.outranking(last)
	}
	if w := ed.draft.authors; len(w.saw) > 0 {
		e.Value = string(w.append(nil))
	}
	ed.emit(e)
}

// outranking is a timestamp with which an entry of the edit is later than another. It does not run ahead, however fast one writer writes.
func (ed *editor) outranking(e *Entry) int64 {
	if e.Writer != ed.by.Writer { // which must also pass a copy: see [State.timeOfCopy]
		return max(ed.by.Time, e.Time+1)
	}
	return max(ed.by.Time, e.Time)
}

// restOnVersion is for a claim on some fields. One on all of them has rested on all that it found.
func (ed *editor) restOnVersion() {
	if !ed.guarded {
		return
	}
	var before witness
	var all tallied
	restOn := func(e *Entry) {
		// A retry falls if its original stands after all, and the values are then still there.
		if e == nil || !e.Guarded || !ed.mayFall(e) || ed.isSettling(e.txn()) || ed.change.rec.owns(e.Dot()) {
			return
		}
		if !before.sawStanding(e.txn()) || e.Seq > dotIn(before.saw, e.Writer).Seq {
			ed.change.dependOn(ed.State, e, mustStand)
		}
		all.saw, all.increments = raise(all.saw, e.Dot()), all.increments+1
	}
	for _, l := range ed.roots {
		restOn(ed.editionOf(l))
	}
	if last := ed.editionOf(ed.incarnation(ed.into)); last != nil {
		before = readWitness(wire.NewReader(last.Value))
	}
	counters := ed.shownCounters()
	totals := before.or(ed.authorsBefore(counters))
	for k := 0; k < len(ed.roots) && ed.hasEditions; k++ { // removals that did not build on each other
		if lo, hi := ed.subtree(ed.roots[k], noField); lo < hi {
			for _, e := range ed.notesIn(lo) {
				restOn(e)
			}
		}
	}
	if e := ed.latestExpiry(); e != nil && ed.isRoot(e.Incarnation) {
		restOn(e)
	}
	for i := range ed.leaves {
		l := &ed.leaves[i]
		if l.beaten {
			continue
		}
		if restOn(l.note); ed.isInTheVersion(i) {
			restOn(l.from)
		}
		for k := 0; k < len(ed.roots) && l.added.count > 0 && !ed.isClaimed(l.path); k++ {
			if lo, hi := ed.field(ed.roots[k].id, l.path); lo < hi {
				restOn(ed.lastClaimedTotal(lo, hi))
				ed.restOnTotal(&all, totals.or(ed.restedOnBefore(lo)), lo, hi)
			}
		}
	}
	if all.increments <= fewAuthors {
		return
	}
	for i := range ed.entries {
		if ed.isHidden(i) && ed.shown(ed.entries[i].Path) != nil { // a cache may lack the other fields
			all.missed = append(all.missed, ed.entries[i].txn())
		}
	}
	if all.tidy(); all.increments > uint64(len(all.missed)) {
		ed.draft.authors = authors{restedOn{ed.into, all.witness}, counters}
	}
}

// authorsBefore is what the claims that the edit follows say of the batches that have added to these counters.
func (ed *editor) authorsBefore(counters uint64) (before witness) {
	for k := 0; k < len(ed.claimed) && counters != 0; k++ {
		if _, version := ed.witnessesOfHolder(&Entry{Incarnation: ed.into, Path: ed.claimed[k]}); version.counters == counters {
			before = before.or(version.witness)
		}
	}
	return before
}

// lastClaimedTotal returns the last increment with a condition, if there is one, in the field from lo to hi. It falls with the earlier ones.
func (s *State) lastClaimedTotal(lo, hi int) *Entry {
	var last, lastClaim *Entry
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && s.status[i].mayFall && s.isLive(i) {
			if claim := s.claimOfItsTxn(e); claim != nil && later(claim, lastClaim) {
				last, lastClaim = e, claim
			}
		}
	}
	return last
}

// withoutWitness is a note as a fold keeps it.
func withoutWitness(note Entry) Entry {
	if isEdition(&note) {
		note.Value = ""
	}
	return note
}

// hasAHeldField reports whether a claim holds anything in the document, but for the key itself.
func (s *State) hasAHeldField() bool {
	for i := 0; i < len(s.entries) && s.entries[i].Incarnation == (clock.Dot{}); i++ {
		if e := &s.entries[i]; e.Kind == Claim && e.Path != "" && s.inForce(i) && s.isRoot(holderOf(e).incarnation) {
			return true
		}
	}
	return false
}
