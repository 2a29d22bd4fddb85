package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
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
	relies   []clock.Dot // for each writer, the last of the transactions that must go on standing
	since    fallMark
	// Annex has more of what was left out. Whoever is given the abridgement must close it.
	Annex *Annex
}

// IsWhole reports whether nothing has been left out.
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
	return namesLeftOut(entries, t.spared, e.Dot()) || slices.ContainsFunc(t.heads, isSummed) || slices.ContainsFunc(t.incarnations, isLeftOut)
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
	return slices.Clone(kept), Abridgement{true, a.relies, verdicts.falls.mark(), was.Annex}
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
// of one sort. Those that may fall are a sort apart. It leaves out the last, which always stays as it is.
func (a *abridger) eachSort(lo, hi int, f func(sort []int)) {
	for lo < hi {
		var mayFall, landed []int
		for first := &a.entries[lo]; lo < hi && sameSort(first, &a.entries[lo]); lo++ {
			if !a.entries[lo].Guarded || !a.inForce(lo) {
				continue
			}
			if a.status[lo].mayFall {
				mayFall = append(mayFall, lo)
			} else {
				landed = append(landed, lo)
			}
		}
		for _, sort := range [...][]int{mayFall, landed} {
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
}

// thinField thins one sort in the field that starts at lo. The sorts before it must have been thinned.
func (a *abridger) thinField(lo int, sort []int, passedOn []clock.Seq, spared map[int]bool) {
	hidden := a.firstHidden(lo, &a.entries[sort[0]])
	var kept *Entry // the last that has stayed
	a.thinSort(sort, func(i, next int) bool {
		e, by := &a.entries[i], &a.entries[next]
		comesBetween := func(seq clock.Seq) bool { return e.Seq <= seq && seq < by.Seq }
		isNamedAlike := !comesBetween(hidden) && !slices.ContainsFunc(passedOn, comesBetween)
		// Whether a claim rests on a Removal depends on the very next: see [State.hasSuccessor].
		isRestedOnAlike := kept == nil || e.Kind != Removal || removesAsMuch(e, kept) == removesAsMuch(by, kept)
		if isNamedAlike && isRestedOnAlike && !spared[i] && a.isOverwritten(i, next) {
			return true
		}
		kept = e
		return false
	})
}

// namesPassedOn has what is named by each writer's last values in the field from lo to hi. Its next must go on naming those: see [editor.nameRivals].
func (s *State) namesPassedOn(lo, hi int) (names map[clock.WriterID][]clock.Seq) {
	var writer clock.WriterID
	for i, later := hi-1, 0; i >= lo; i-- {
		e := &s.entries[i]
		if e.Kind.class() != Value || !s.inForce(i) {
			continue
		}
		if later++; e.Writer != writer {
			writer, later = e.Writer, 0
		}
		for k := 0; k < len(e.CausalContext) && (later < 2 || !e.Guarded); k++ { // the last may fall
			if names == nil {
				names = map[clock.WriterID][]clock.Seq{}
			}
			d := e.CausalContext[k]
			names[d.Writer] = append(names[d.Writer], d.Seq)
		}
	}
	return names
}

// firstHidden is the first value of an entry's writer, in the field that starts at lo, that does not show and yet may. A write
// names that writer's later values and Resets in another way than its earlier ones: see [sparing.takes] and [editor.namesTooMuch].
func (s *State) firstHidden(lo int, e *Entry) clock.Seq {
	for i := lo; i < len(s.entries) && CompareField(&s.entries[i], e) == 0 && s.entries[i].Kind.class() <= Value; i++ {
		v := &s.entries[i]
		counts := e.Kind == Reset && v.Kind == Value || e.Kind.class() == Value && v.Kind.class() == Value
		if counts && v.Writer == e.Writer && s.isHidden(i) {
			return v.Seq
		}
	}
	return 0
}

// isOverwritten reports whether the next entry of a field says all that entry i does.
func (a *abridger) isOverwritten(i, next int) bool {
	e, by := &a.entries[i], &a.entries[next]
	switch e.Kind.class() {
	case Value:
		// After a clock has gone back, a write may have to name the earlier value for good: see [editor.nameRivals].
		namesAsMuch := coversAll(by.CausalContext, e.CausalContext)
		isAsWorn := a.status[i].wear == removed || a.status[next].wear != removed // a Removal may spare it
		return !a.isLive(i) && namesAsMuch && isAsWorn && e.Time <= by.Time && (a.removedByItsWriter(i) || !a.removedByItsWriter(next))
	case Spelling:
		return true
	case Removal:
		// Only its own transaction's Removal takes a value away for good: see [State.removedByItsWriter].
		own, found := a.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Value, Writer: e.Writer, Tag: e.Tag})
		return removesAsMuch(by, e) && (!found || a.gone[own] || !a.removedByItsWriter(own))
	case Reset, Due:
		earlier, last := sightingOf(e), sightingOf(by)
		readsMore := func(r reading) bool {
			at, found := slices.BinarySearchFunc(last.open, r, compareTotals)
			return (!found || r.count > last.open[at].count) && !last.hasInAPrefix(r)
		}
		if both := last.with(sighting{prefixes: earlier.prefixes}, nil); both.encode() != last.encode() {
			return false
		}
		isOutranked := e.Kind == Due || e.Time <= by.Time // see [editor.outrankResets]
		return isOutranked && earlier.sum == last.sum && earlier.deadline >= last.deadline && !slices.ContainsFunc(earlier.open, readsMore)
	}
	return false
}

// sumShards adds up each writer's series in the field from lo to hi, as far as nothing tells them apart.
func (a *abridger) sumShards(l *incarnation, lo, hi int) {
	if !a.isCounter(hi) {
		return
	}
	var seers []int
	var sightings []sighting
	for i := lo; i < hi; i++ {
		if a.entries[i].Kind >= Reset && !a.gone[i] {
			seers, sightings = append(seers, i), append(sightings, sightingOf(&a.entries[i]))
		}
	}
	if slices.ContainsFunc(sightings, func(v sighting) bool { return v.start != nil }) {
		return
	}
	spared := a.sparedIn(l)
	summed := false
	a.eachSort(lo, hi, func(sort []int) {
		last := map[string]int{} // by what is known of it
		var traits []byte
		for _, i := range sort {
			e := &a.entries[i]
			if !inSeries(e) || !a.isLive(i) || spared[e.Dot()] || a.outlook.Committed(e.txn()) {
				continue
			}
			traits = wire.AppendUvarint(traits[:0], uint64(seriesOf(e).number))
			traits = append(traits, trait(a.claimedByItsTxn(e)), trait(a.hasBeside(e, Touch)), trait(a.hasBeside(e, Expiry)))
			whole := true
			for k := range sightings {
				seen := sightings[k].of(e)
				traits, whole = append(traits, trait(seen.count > 0)), whole && (seen.count == 0 || seen == total(e))
			}
			if earlier, found := last[string(traits)]; whole && found && later(e, &a.entries[earlier]) {
				a.restate(i).Value, summed = string(total(e).plus(total(a.out(earlier))).append(nil)), true
				a.leaveOut(earlier, i)
			}
			if whole {
				last[string(traits)] = i
			}
		}
	})
	for k := 0; k < len(seers) && summed; k++ {
		a.restate(seers[k]).Value = a.afterSumming(sightings[k], lo, hi).encode()
	}
}

// hasBeside reports whether a guarded entry's transaction also wrote one of this kind, about the whole incarnation.
func (s *State) hasBeside(e *Entry, kind Kind) bool {
	_, found := s.slot(&Entry{Incarnation: e.Incarnation, Kind: kind, Writer: e.Writer, Tag: e.Tag})
	return found
}

func trait(has bool) byte {
	if has {
		return 1
	}
	return 0
}

// afterSumming restates a sighting of the field from lo to hi in terms of the totals that are left.
func (a *abridger) afterSumming(v sighting, lo, hi int) sighting {
	field, open := &a.entries[lo], v.open[:0]
	for _, r := range v.open {
		i, found := findSlot(a.entries[lo:hi], &Entry{Incarnation: field.Incarnation, Path: field.Path, Kind: Shard, Writer: r.Writer, Tag: r.tag})
		if i += lo; found && a.gone[i] {
			continue
		}
		if found && r.amount == total(&a.entries[i]) {
			r.amount = total(a.out(i))
		}
		open = append(open, r)
	}
	v.open = open
	return v
}

// sparedIn has the changes that some lifetime in an incarnation makes an exception of.
func (s *State) sparedIn(l *incarnation) map[clock.Dot]bool {
	spared := map[clock.Dot]bool{}
	for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
		for _, d := range lifetimeOf(&s.entries[i]).spared {
			spared[d] = true
		}
		for _, h := range lifetimeOf(&s.entries[i]).heads {
			if at, found := s.slot(h.total(&s.entries[i])); found {
				spared[s.entries[at].Dot()] = true
			}
		}
	}
	return spared
}

// thinLifetimes thins an incarnation's Touch and Expiry entries, which lie before head. The fields must have been thinned.
func (a *abridger) thinLifetimes(l *incarnation, head int) {
	spared, shows := a.sparedIn(l), map[int32]bool{}
	for i := head; i < l.hi; i++ {
		if a.entries[i].Guarded && !a.gone[i] && a.isLive(i) {
			shows[a.status[i].guard] = true
		}
	}
	unshown := map[clock.Dot]bool{} // a delete may leave these in quarantine, and take the next
	for i := l.lo; i < head; i++ {
		if a.entries[i].Kind == End {
			for _, d := range endingOf(&a.entries[i]).unshown {
				unshown[d] = true
			}
		}
	}
	a.eachSort(l.lo, head, func(sort []int) {
		a.thinSort(sort, func(i, next int) bool {
			e, by := &a.entries[i], &a.entries[next]
			t, u := lifetimeOf(e), lifetimeOf(by)
			isAsEarly := func(deadline int64) bool { return deadline == 0 || u.earliest != 0 && u.earliest <= deadline }
			renewed := e.Kind == Expiry && later(by, e) && isAsEarly(t.deadline) && isAsEarly(t.earliest)
			touchedAgain := e.Kind == Touch && e.hasLifetime() == by.hasLifetime() && (a.isOfARetry(e) || !a.isOfARetry(by)) // see [folder.placeTouch]
			return (renewed || touchedAgain) && !unshown[e.Dot()] && !shows[a.status[i].guard] && t.namesAs(u) && spared[e.Dot()] == spared[by.Dot()]
		})
	})
	// What is left stays due by the earliest deadline that its writer has accepted for it.
	var writes []int
	for i := l.lo; i < l.hi && head-l.lo > 3; i++ {
		if e := &a.entries[i]; !a.gone[i] || e.hasLifetime() {
			writes = append(writes, i)
		}
	}
	slices.SortFunc(writes, func(i, j int) int {
		return cmp.Or(a.entries[j].Dot().Compare(a.entries[i].Dot()), cmp.Compare(i, j))
	})
	for _, kind := range [...]Kind{Touch, Expiry} {
		earliest, deadline := -1, int64(0)
		for _, i := range writes {
			e := &a.entries[i]
			if earliest >= 0 && a.entries[earliest].Writer != e.Writer {
				earliest = -1
			}
			if t := lifetimeOf(e); e.Kind == kind && t.deadline != 0 && t.isOutright() && a.inForce(i) && (earliest < 0 || t.deadline < deadline) {
				earliest, deadline = i, t.deadline
			}
			if earliest >= 0 && !a.gone[i] && (e.Kind == kind || !e.hasLifetime()) {
				a.gone[earliest] = false
			}
		}
	}
}

func (t lifetime) isOutright() bool { return len(t.spared)+len(t.heads) == 0 }

// namesAs reports whether a later lifetime has the same lists, so far as an earlier one's could still matter.
func (t lifetime) namesAs(u lifetime) bool {
	return slices.Equal(t.spared, u.spared) && slices.Equal(t.dueLater, u.dueLater) && slices.Equal(t.heads, u.heads) && (t.isOutright() || t.deadline == u.deadline) &&
		slices.Equal(t.cleared, u.cleared) && slices.Equal(t.denies, u.denies) && (len(t.incarnations) < 2 || slices.Equal(t.incarnations, u.incarnations))
}

// thinClaims returns the incarnations that the remaining claims are on. The incarnations must have been thinned.
func (a *abridger) thinClaims() (claimed map[clock.Dot]bool) {
	if a.entries[0].Incarnation != (clock.Dot{}) {
		return nil
	}
	shows := make([]bool, len(a.guards.list)) // such a transaction's claims tell what rests on it: see [editor.restOn]
	for _, l := range a.incarnations {
		for i := l.lo; i < l.hi && (l.fate == standing || l.mayStandAgain()); i++ {
			if a.entries[i].Guarded && !a.gone[i] && a.isLive(i) {
				shows[a.status[i].guard] = true
			}
		}
	}
	claims := incarnationEnd(a.entries, 0)
	a.eachSort(0, claims, func(sort []int) {
		a.thinSort(sort, func(i, next int) bool {
			e, by := &a.entries[i], &a.entries[next]
			if e.Kind != Claim || shows[a.status[i].guard] || !later(by, e) {
				return false
			}
			if a.outlook.Delayed(e.txn()) && !a.outlook.Delayed(by.txn()) { // see [editor.mayHaveALaterTurn]
				return false
			}
			l := a.incarnation(holderOf(e).incarnation)
			if l != nil && l.fate == deleted {
				a.relyOnEnds(l) // if it came back, what this claim's transaction wrote there would show
				return holdOf(e) == holdOf(by) || !a.isOnlyTrace(e, l)
			}
			return holdOf(e) == holdOf(by) || l == nil
		})
	})
	claimed = map[clock.Dot]bool{}
	for i := range claims {
		if e := &a.entries[i]; e.Kind == Claim && !a.gone[i] {
			claimed[holderOf(e).incarnation] = true
		}
	}
	return claimed
}

// isOnlyTrace reports whether a later End of a dead incarnation would need a claim on its fields, to say that
// it saw that transaction: see [State.witnessOf]. A batch may claim fields and write none, only to have its condition checked.
func (s *State) isOnlyTrace(claim *Entry, l *incarnation) bool {
	if claim.Path == "" || !l.provisional && !l.mayStandAgain() && !s.isRetried(l) {
		return false
	}
	for i := l.lo; i < l.hi; i++ {
		if e := &s.entries[i]; e.Writer == claim.Writer && e.Tag >= claim.Tag && s.status[i].mayFall && s.inForce(i) {
			return false
		}
	}
	return true
}

// manner is what writes may tell the creations and the deletes of dead incarnations apart by.
type manner struct {
	writer                        clock.WriterID
	guarded, mayFall, conditional bool
}

func (s *State) mannerOf(i int) manner {
	e := &s.entries[i]
	return manner{e.Writer, e.Guarded, s.status[i].mayFall, e.Kind == Create && e.Value == exclusive || e.Kind == End && endingOf(e).claimed}
}

// dropIncarnations leaves out the older of the dead incarnations that list nothing, unless they are wanted.
func (a *abridger) dropIncarnations(wanted map[clock.Dot]bool) {
	if wanted == nil {
		wanted = map[clock.Dot]bool{}
	}
	for _, h := range a.gather(false).held {
		wanted[h.Incarnation] = true
	}
	lastEnds := map[manner]*Entry{}
	for i := range a.entries {
		if e := &a.entries[i]; e.Kind == End && a.inForce(i) {
			if last := lastEnds[a.mannerOf(i)]; last == nil || last.Seq < e.Seq {
				lastEnds[a.mannerOf(i)] = e
			}
		}
	}
	for _, end := range lastEnds {
		wanted[end.Incarnation] = true
	}
	for _, e := range a.lastTraces() {
		wanted[e.Incarnation] = true
	}
	type sort struct {
		created                                       manner
		provisional, endedPlainly, cleared, takenOver bool
		ends                                          uint8 // a bit for each manner, whoever the writer
	}
	sorts := map[sort][]*incarnation{}
	for k := range a.incarnations {
		l := &a.incarnations[k]
		if wanted[l.id] || !a.isSpentIncarnation(l) {
			continue
		}
		its := sort{created: a.mannerOf(l.lo), provisional: l.provisional, endedPlainly: a.endedPlainly(l), cleared: l.cleared, takenOver: l.takenOver}
		for i := l.lo + 1; i < l.hi && a.entries[i].Kind == End; i++ {
			m := a.mannerOf(i)
			its.ends |= 1 << (trait(m.guarded) + trait(m.mayFall) + 3*trait(m.conditional))
		}
		sorts[its] = append(sorts[its], l)
	}
	for _, all := range sorts {
		newer := len(all) - keptIncarnations
		if newer < 2 {
			continue
		}
		for _, l := range all[1:newer] {
			for i := l.lo; i < l.hi; i++ {
				a.gone[i] = true
				a.relyOn(i)
			}
		}
		// A write may go through the earliest few, or the latest.
		for _, l := range [...]*incarnation{all[0], all[newer]} {
			for i := l.lo; i < l.hi && a.entries[i].Kind <= End; i++ {
				a.restate(i).StandsIn = true
				a.relyOn(i)
			}
		}
	}
}

// isSpentIncarnation reports whether one is dead, and nothing in it waits, has fallen or says anything of another.
func (s *State) isSpentIncarnation(l *incarnation) bool {
	if l.fate != deleted || l.created == nil || s.outlook.Committed(l.id) || s.isRetried(l) || s.hasAnnexed(l) {
		return false
	}
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		if !s.inForce(i) || e.Kind == Lost || e.Kind == Settle || len(lifetimeOf(e).incarnations) > 1 || e.Kind == End && len(endingOf(e).took) > 0 {
			return false
		}
	}
	return true
}

// isRetried reports whether a retry wrote to an incarnation, or took from it. Twins that come later go by what became of that.
func (s *State) isRetried(l *incarnation) bool {
	return slices.ContainsFunc(s.copies.settles, func(by *retried) bool {
		return len(by.notes) > 0 && (by.into == l.id || s.entries[by.at].Incarnation == l.id)
	})
}
