package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Each transaction has slots of its own, so a busy document gains entries with every one until an epoch
// comes. A depot that is cut off for a day would have to resolve millions for each read and write.
//
// But while a writer's later transactions stand, its earlier ones show nothing, except through their
// increments. So a cache may keep the document abridged: the last few entries of each sort, with the
// earlier increments added up. It reads as the whole one does, and gives the same writes, unless:
//
//   - A transaction that it relies on falls, or stands again: see [Abridgement.Holds].
//   - An entry arrives, or is made, that bears on what was left out: see [Abridgement.Disturbs].
//   - A write must name what was left out. The oldest entry of each sort is marked as standing in
//     for those. A write that goes through them all comes to that one: see [Change.NeedsWhole].
//
// The cache must then read the whole document again. See cache_annex.go for what cannot be left out in this way.

// keptIncarnations is how many of the latest dead ones of each sort are kept, besides the first.
const keptIncarnations = 4

// Abridgement is what an abridged document takes for granted. Its zero value is that of a whole one.
type Abridgement struct {
	abridged bool
	thinned  bool        // see cache_thin.go
	relies   []clock.Dot // for each writer, the last of the transactions that must go on standing
	since    fallMark
	// Annex has more of what was left out. Whoever is given the abridgement must close it.
	Annex *Annex
	// crowd has the fields that are kept as tables, and not among the entries: see cache_crowd.go. An abridged document has none.
	crowd *crowd
}

// IsWhole reports whether no entry has been left out.
func (a Abridgement) IsWhole() bool { return !a.abridged }

// Holds reports whether a key's abridgement is good under verdicts that came later, and if so brings it up to them.
func (a *Abridgement) Holds(key string, now Verdicts) bool {
	if len(a.relies) > 0 && now.falls.mayHave(a.since, key, a.relies) {
		return false
	}
	a.since = now.falls.mark()
	return true
}

// Disturbs reports whether some new entries bear on what was left out of others, which reflect the known changes.
func (a Abridgement) Disturbs(entries, news []Entry, known Known) bool {
	return a.abridged && slices.ContainsFunc(news, func(e Entry) bool { return disturbs(entries, &e, known) })
}

func disturbs(entries []Entry, e *Entry, known Known) bool {
	isLeftOut := func(incarnation clock.Dot) bool {
		lo, _ := findSlot(entries, &Entry{Incarnation: incarnation})
		if lo == len(entries) || entries[lo].Incarnation != incarnation {
			return incarnation.Writer != 0 && known.Covers(incarnation)
		}
		return entries[lo].Kind == Create && entries[lo].StandsIn
	}
	switch {
	case e.Kind == Settle || isFarewell(e) || isLeftOut(e.Incarnation):
		return true
	case e.Kind == Claim:
		return isLeftOut(holderOf(e).incarnation)
	case e.Kind >= Reset:
		lo, _ := findSlot(entries, &Entry{Incarnation: e.Incarnation, Path: e.Path})
		return lo < len(entries) && CompareField(&entries[lo], e) == 0 && splitsASum(entries[lo:fieldEnd(entries, lo)], e)
	case isSparing(e):
		return slices.ContainsFunc(exemptionOf(e).spared, func(d clock.Dot) bool { return mayBeLeftOut(entries, e, d) })
	case e.Kind == End:
		return namesLeftOut(entries, endingOf(e).unshown, e.Dot())
	}
	t := lifetimeOf(e)
	isSummed := func(h head) bool {
		i, found := findSlot(entries, h.total(e))
		return !found && h.tag != e.Tag || found && entries[i].StandsIn
	}
	claims, _ := findSlot(entries, &Entry{Incarnation: clock.Dot{Seq: 1}}) // which no deadline takes
	return namesLeftOut(entries[claims:], t.spared, e.Dot()) || slices.ContainsFunc(t.heads, isSummed) || slices.ContainsFunc(t.incarnations, isLeftOut)
}

// splitsASum reports whether a sighting may tell apart some totals that have been added up, among its field's entries.
func splitsASum(field []Entry, seer *Entry) bool {
	v := sightingOf(seer)
	return slices.ContainsFunc(field, func(sum Entry) bool {
		if sum.Kind != Shard || !sum.StandsIn {
			return false
		}
		mayBeInIt := func(r reading) bool {
			i, found := findSlot(field, totalOf(seer, r))
			return r.seriesID() == seriesOf(&sum) && r.tag <= sum.Tag && (!found || field[i].StandsIn)
		}
		if i, found := findPrefix(v.prefixes, seriesOf(&sum)); found && (v.prefixes[i].last < sum.Seq || slices.ContainsFunc(v.prefixes[i].missed, mayBeInIt)) {
			return true
		}
		return v.start != nil || slices.ContainsFunc(v.open, mayBeInIt)
	})
}

// mayBeLeftOut reports whether an entry's field lacks a change's value, and has a later one that stands in for others.
func mayBeLeftOut(entries []Entry, in *Entry, change clock.Dot) bool {
	value := Entry{Incarnation: in.Incarnation, Path: in.Path, Kind: Value, Writer: change.Writer, Tag: uint64(change.Seq) + 1}
	i, _ := findSlot(entries, &value)
	if i > 0 && sameSort(&value, &entries[i-1]) && entries[i-1].Seq >= change.Seq {
		return entries[i-1].StandsIn
	}
	for ; i < len(entries) && sameSort(&value, &entries[i]); i++ {
		if entries[i].StandsIn {
			return true
		}
	}
	return false
}

// total returns the slot of the running total that is meant by one of a Touch's heads.
func (h head) total(touch *Entry) *Entry {
	return &Entry{Incarnation: touch.Incarnation, Path: h.path, Kind: Shard, Writer: touch.Writer, Tag: h.tag}
}

// namesLeftOut reports whether a change's list of exceptions has one that the entries lack, or that stands in for others.
func namesLeftOut(entries []Entry, exceptions []clock.Dot, by clock.Dot) bool {
	if len(exceptions) == 0 {
		return false
	}
	standsIn := map[clock.Dot]bool{by: false}
	for i := range entries {
		standsIn[entries[i].Dot()] = standsIn[entries[i].Dot()] || entries[i].StandsIn
	}
	return slices.ContainsFunc(exceptions, func(d clock.Dot) bool {
		stands, held := standsIn[d]
		return stands || !held
	})
}

// NeedsWhole reports whether an incarnation that stands in for others has come back to life, as they may have too.
func (s *State) NeedsWhole() bool {
	return slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.fate != deleted && l.created != nil && l.created.StandsIn })
}

// Abridge returns fewer entries, or nil if it can leave none out. The state may be of an abridged document, and
// the verdicts must be its outlook's. The result is for a cache, as that of [State.Compact] is.
func (s *State) Abridge(was Abridgement, verdicts Verdicts) ([]Entry, Abridgement) {
	if !s.guarded && len(s.incarnations)-len(s.roots) <= keptIncarnations || s.copies.ended {
		return nil, was
	}
	a := abridger{State: s, restated: map[int]*Entry{}, gone: make([]bool, len(s.entries)), relies: slices.Clone(was.relies)}
	for i := range s.incarnations {
		if l := &s.incarnations[i]; s.guarded && (l.fate == standing || l.fate == deleted) {
			a.thin(l)
		}
	}
	a.dropIncarnations(a.thinClaims())
	for i := range s.entries {
		if e := &s.entries[i]; (e.Kind == Settle || isFarewell(e)) && s.inForce(i) { // it may be why something is not listed
			a.relyOn(i)
		}
	}
	if !slices.Contains(a.gone, true) {
		return nil, was
	}
	var kept []Entry
	for i := range s.entries {
		if !a.gone[i] {
			kept = append(kept, *a.out(i))
		}
	}
	return slices.Clone(kept), Abridgement{true, was.thinned, a.relies, verdicts.falls.mark(), was.Annex, nil}
}

type abridger struct {
	*State
	restated map[int]*Entry // by the positions of the state's entries, of which there may be millions
	gone     []bool
	relies   []clock.Dot
}

// out is entry i as the abridged document has it.
func (a *abridger) out(i int) *Entry { return cmp.Or(a.restated[i], &a.entries[i]) }

// restate is the same, for a caller that will change it.
func (a *abridger) restate(i int) *Entry {
	if a.restated[i] == nil {
		a.restated[i] = new(a.entries[i])
	}
	return a.restated[i]
}

func (a *abridger) relyOn(i int) {
	if a.status[i].mayFall {
		a.relies = raise(a.relies, a.entries[i].txn())
	}
}

func (a *abridger) relyOnEnds(l *incarnation) {
	for i := l.lo; i < l.hi && a.entries[i].Kind <= End; i++ {
		if a.entries[i].Kind == End && a.inForce(i) {
			a.relyOn(i)
		}
	}
}

// leaveOut drops entry i, for which another stands in.
func (a *abridger) leaveOut(i, standIn int) {
	a.gone[i], a.restate(standIn).StandsIn = true, true
	if !a.entries[i].hasLifetime() { // which may yet be put back: see [abridger.thinLifetimes]
		delete(a.restated, i)
	}
	a.relyOn(i)
	a.relyOn(standIn)
}

// sameSort reports whether two entries would share a slot, if they were plain.
func sameSort(a, b *Entry) bool {
	return a.Writer == b.Writer && a.Kind.class() == b.Kind.class() && CompareField(a, b) == 0
}

// eachSort calls f with the positions of the guarded entries, from lo to hi, that are in force and
// of one sort. Those that may fall are a sort apart, as are puts that changed nothing. It leaves out the last, which always stays as it is.
func (a *abridger) eachSort(lo, hi int, f func(sort []int)) {
	for lo < hi {
		var sorts [4][]int
		for first := &a.entries[lo]; lo < hi && sameSort(first, &a.entries[lo]); lo++ {
			if !a.entries[lo].Guarded || !a.inForce(lo) {
				continue
			}
			e := &a.entries[lo]
			its := trait(!a.status[lo].mayFall) + 2*trait(e.Kind == Touch && !e.hasLifetime())
			sorts[its] = append(sorts[its], lo)
		}
		for _, sort := range sorts {
			if len(sort) > 2 {
				f(sort[:len(sort)-1])
			}
		}
	}
}

// thinSort leaves out each entry that the next one makes needless.
func (a *abridger) thinSort(sort []int, needless func(i, next int) bool) {
	for k, i := range sort[:len(sort)-1] {
		if next := sort[k+1]; a.entries[i].Seq < a.entries[next].Seq && needless(i, next) {
			a.leaveOut(i, next)
		}
	}
}

func (a *abridger) thin(l *incarnation) {
	head := fieldEnd(a.entries, l.lo)
	if a.entries[l.lo].Path != "" {
		head = l.lo
	}
	for lo := head; lo < l.hi; {
		hi := fieldEnd(a.entries, lo)
		passedOn, spared := a.namesPassedOn(lo, hi), a.sparedButStanding(lo, hi)
		a.eachSort(lo, hi, func(sort []int) { a.thinField(lo, sort, passedOn[a.entries[sort[0]].Writer], spared) })
		a.sumShards(l, lo, hi)
		a.thinRemovals(lo, hi)
		lo = hi
	}
	a.thinLifetimes(l, head)
	a.thinBackers(l, head)
	a.dropLostEditions(l)
}
