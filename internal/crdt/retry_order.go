package crdt

import "slices"

// Each retry replaces what the one before it wrote, and no order of whole entries leaves every
// field with its latest value: one entry may have the later x, and another the later y. So a retry
// notes the time of each of its values: a rival may be listed now, or be at a depot that is still away.
// A retry in bulk goes by those notes. They outlast pages, crashes and epochs, so the order does not matter.
//
// The aim is what the same writes would have given with no delete. So a value that its successor had seen
// outdates nothing, whatever the clocks said, and a copy replaces only the increments that its original had seen.

// extent is what a leaf or a copy writes over. An object does so to a plain value in its place, but not to members.
func extent(p Path, f form) Path {
	if f == formObject {
		return p + noField
	}
	return p
}

// takesIncrements reports whether increments add to a leaf. They compete with any other.
func (l *leaf) takesIncrements() bool {
	_, isInteger := WholeNumber(l.text)
	return isInteger || l.form == formCount || l.form == formAbsent
}

// innermost returns the leaves that an entry shows, without the objects that have members.
func (h *Held) innermost() (leaves []leaf) {
	for _, l := range h.leaves {
		if n := len(leaves); !l.beaten && n > 0 && l.path.within(leaves[n-1].path) {
			leaves[n-1] = l
		} else if !l.beaten {
			leaves = append(leaves, l)
		}
	}
	return leaves
}

// pathSet finds those of some paths that overlap another.
type pathSet struct {
	sorted []Path
	has    map[Path]bool
}

func newPathSet(paths []Path) pathSet {
	set := pathSet{has: map[Path]bool{}}
	for _, p := range paths {
		set.has[p] = true
	}
	set.sorted = slices.Sorted(slices.Values(paths))
	return set
}

// overlaps reports whether p is one of the paths, or lies beneath or above one.
func (s pathSet) overlaps(p Path) bool {
	i, _ := slices.BinarySearch(s.sorted, p)
	return p.withinAny(s.has) || i < len(s.sorted) && s.sorted[i].within(p)
}

// noteTimes returns what gives each of an entry's leaves its [note.time].
func (ed *editor) noteTimes(h *Held) func(*leaf) int64 {
	var others []Path
	for _, other := range ed.Quarantine() {
		for i := 0; i < len(other.leaves) && compareHeld(&other, h) != 0; i++ {
			others = append(others, extent(other.leaves[i].path, other.leaves[i].form))
		}
	}
	contested := newPathSet(others)
	return func(l *leaf) int64 {
		if contested.overlaps(extent(l.path, l.form)) {
			return l.from.Time
		}
		return min(l.from.Time, ed.by.Time) // a clock that ran fast must not outdate what has yet to be written
	}
}

// wasOverwritten reports whether a writer that saw a copy's original has replaced that, where it lay.
func (s *State) wasOverwritten(n *note) bool {
	if n.time != 0 && n.form == formCount && s.follows(lostClaimsOrderRetries) {
		return len(n.increments) > 0 && !slices.ContainsFunc(n.increments, func(pc parcel) bool { return !s.wasResetByALostClaim(pc, n.path) })
	}
	if n.time == 0 || n.form == formCount || n.form == formAbsent && (!n.lost || !s.follows(lostClaimsOrderRetries)) {
		return false
	}
	lo, hi := s.field(n.lay, n.path)
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if n.form == formAbsent && (e.Kind != Removal || e.Writer == n.origin.Writer) { // see [editor.mustBeSeenToFollow]
			continue
		}
		// Of a lost claim, only another can have seen the value. What stands may name a later change of the same writer's.
		if s.inForce(i) == n.lost || s.copies.of(e) != nil || !overwrites(e, n.origin) {
			continue
		}
		if e.Kind == Removal || !s.removedByItsWriter(i) { // a fold and some replicas lack such a value: see [Prune]
			return true
		}
	}
	// Or an epoch that lacked every retry of it has dropped it.
	isFolded := func(c *copied) bool { return c.by.stands && s.outlook.Committed(c.by.dot) }
	return !n.lost && s.outlook.Committed(n.origin) && s.findOriginal(n) < 0 && !slices.ContainsFunc(s.copies.twins[originOf(n)], isFolded)
}

// wasResetByALostClaim reports whether another lost claim had seen all of a total, and set or removed its counter.
func (s *State) wasResetByALostClaim(pc parcel, p Path) bool {
	if !pc.isOfATotal() {
		return false
	}
	r, like := pc.upto.open[0], &Entry{Incarnation: pc.lay, Path: p, Kind: Reset}
	shard := Entry{Writer: r.Writer, Seq: r.Seq, Tag: r.tag, Value: string(r.append(nil))}
	first, _ := s.slot(like)
	for k := range entriesLike(s.entries, like) {
		if e := &s.entries[first+k]; s.status[first+k].verdict == Falls && s.copies.of(e) == nil {
			if seen := sightingOf(e); seen.of(&shard).count >= r.count {
				return true
			}
		}
	}
	return false
}

// earlierRetries is the notes of the retries that wrote to the present document, by extent.
type earlierRetries struct {
	*State
	at, beneath map[Path][]*copied // the newest first
	// resets has, by path, those of lost claims that had seen increments.
	resets map[Path][]*copied
}

func (s *State) earlierRetries() earlierRetries {
	all := earlierRetries{s, map[Path][]*copied{}, map[Path][]*copied{}, map[Path][]*copied{}}
	for _, c := range slices.Backward(s.copies.list) {
		if !c.by.stands || !s.isInDocument(c) {
			continue
		}
		if c.lost && !c.seen.isEmpty() {
			all.resets[c.path] = append(all.resets[c.path], c)
		}
		if c.time == 0 {
			continue
		}
		p := extent(c.path, c.form)
		all.at[p] = append(all.at[p], c)
		for above := range p.parents() {
			all.beneath[above] = append(all.beneath[above], c)
		}
	}
	return all
}

// latestOver returns the time of the latest value that has been retried in a leaf's place, and that passes a test, or else a floor.
func (all earlierRetries) latestOver(l *leaf, floor int64, counts func(*copied) bool) int64 {
	p := extent(l.path, l.form)
	raiseTo := func(rivals []*copied, addsUp bool) {
		for _, c := range rivals {
			if c.time > floor && (c.form != formCount || !addsUp) && counts(c) && !all.wasOverwritten(&c.note) {
				floor = c.time
			}
		}
	}
	for above := range p.parents() {
		raiseTo(all.at[above], false)
	}
	raiseTo(all.beneath[p], false)
	raiseTo(all.at[p], l.takesIncrements())
	return floor
}

// outdate reports whether a later value has been retried in a leaf's place, and that has not been emptied since.
func (all earlierRetries) outdate(l *leaf) bool {
	isInPlace := func(c *copied) bool { return c.form == formAbsent || all.shown(c.path) != nil || !all.mayAddAt(c.path) }
	time, from := l.from.Time, all.entryBehind(l.from)
	for i, hi := all.field(from.Incarnation, from.Path); i < hi; i++ {
		if all.follows(lostClaimsOrderRetries) && all.wasRetriedOver(i, from) {
			time = 0
		}
	}
	if l.form == formCount && all.follows(lostClaimsOrderRetries) && all.tookInPlace(from) {
		time = 0
	}
	return all.latestOver(l, time, isInPlace) > time
}

// tookInPlace reports whether a lost claim that has been retried had seen all of a total, and wrote over its field or an object around it.
func (all earlierRetries) tookInPlace(shard *Entry) bool {
	return slices.ContainsFunc(all.resets[shard.Path], func(c *copied) bool { return c.lay == shard.Incarnation && c.seen.leaves(shard).count == 0 })
}

// entryBehind is the document's own entry for a cell's. That of a lost removal says neither where it lies nor whose it is.
func (s *State) entryBehind(e *Entry) *Entry {
	if e.Kind == Removal {
		for i, hi := s.field(s.placeOfRemoval(e), e.Path); i < hi; i++ {
			if s.entries[i].Dot() == e.Dot() {
				return &s.entries[i]
			}
		}
	}
	return e
}

// wasRetriedOver reports whether entry i is the Removal by which a lost claim, since retried, replaced the value or removal of another.
// A write leaves one for each of those that is not older than itself, so it tells the order where the clocks do not.
func (s *State) wasRetriedOver(i int, value *Entry) bool {
	e := &s.entries[i]
	if e.Kind != Removal || s.status[i].verdict != Falls || !value.Guarded || value.Kind.class() != Value && value.Kind != Removal || value.txn() == e.txn() {
		return false
	}
	isItsRetry := func(by *retried) bool {
		return by.stands && by.is(retries) && by.upto.Writer == e.Writer && s.entries[by.at].Incarnation == txnGroup(e.txn())
	}
	return value.Time >= e.Time && overwrites(e, value.Dot()) && !spares(e, value) && slices.ContainsFunc(s.copies.settles, isItsRetry)
}

// ordersARetry reports whether a fold must keep entry i for that, as the value is still listed.
func (f *folder) ordersARetry(i int) bool {
	if f.entries[i].Kind != Removal || len(f.copies.retries) == 0 || !f.at.keepsBy(lostClaimsOrderRetries) {
		return false
	}
	for k, hi := fieldAround(f.entries, i); k < hi; k++ {
		if st := f.status[k]; st.verdict == Falls && st.wear == live && !f.guards.list[st.guard].settling && f.wasRetriedOver(i, &f.entries[k]) {
			return true
		}
	}
	return false
}

// outdatedCopies returns those that a retry in bulk would have left out, had it heard of all other retries.
// They have been written, so they stay, but they lose to any rival.
func (s *State) outdatedCopies() map[copyPlace]bool {
	if len(s.copies.settles) < 2 || !slices.ContainsFunc(s.copies.settles, func(by *retried) bool { return by.is(inBulk) }) {
		return nil
	}
	outdated, others, overCounters := map[copyPlace]bool{}, s.earlierRetries(), map[Path]int64{}
	for _, c := range s.copies.list {
		if !c.by.is(inBulk) || c.at < 0 || c.path == "" || !s.isLive(c.at) {
			continue
		}
		l := leaf{path: c.path, form: c.form, text: s.entries[c.at].Value}
		latest, known := overCounters[c.path] // a counter may have thousands of copies
		if c.form != formCount {
			latest = others.latestOver(&l, 0, func(other *copied) bool { return other.origin != c.origin })
		} else if !known {
			latest = others.latestOver(&l, 0, func(*copied) bool { return true })
			overCounters[c.path] = latest
		}
		if latest > c.time || latest > 0 && s.wasOverwritten(&c.note) {
			outdated[copyPlace{c.by.dot, c.path, c.form == formCount}] = true
		}
	}
	return outdated
}

// ranked returns an entry as it competes for its field: if it is an outdated copy, or its Reset, then with no time.
func (s *State) ranked(e *Entry) *Entry {
	if len(s.copies.outdated) == 0 || !s.copies.outdated[copyPlace{e.Dot(), e.Path, e.Kind == Shard}] {
		return e
	}
	timeless := *e
	timeless.Time = 0
	return &timeless
}

// retryInBulk returns those of an entry's leaves that no later value has been retried over. Increments
// are never outdated, but where they cannot be added to such a value, it beats them.
func (s *State) retryInBulk(h *Held) (written, beaten []leaf) {
	earlier := s.earlierRetries()
	for _, l := range h.innermost() {
		if !earlier.outdate(&l) {
			written = append(written, l)
			continue
		}
		switch l.form, l.text = formCount, l.added.String(); {
		case l.added.count == 0:
			written = append(written, earlier.removalsWithin(h, &l)...)
		case s.mayAddAt(l.path) && !s.wasRemovedWithItsObject(l.path):
			written = append(written, l)
		default:
			beaten = append(beaten, l)
		}
	}
	return written, beaten
}

// removalsWithin is what is left of a lost claim's outdated leaf, if that had taken the place of an object
// which a later retry has written into. It still removes the members that it had seen, and that nothing later has outdated.
func (all earlierRetries) removalsWithin(h *Held, outer *leaf) (removals []leaf) {
	if _, isLost := h.txn(); !isLost || h.Reason == Orphaned || !all.follows(lostClaimsOrderRetries) {
		return nil
	}
	var seen []Path // some may be listed, and have yet to be retried
	for _, root := range all.roots {
		for i, hi := all.subtree(root, outer.path); i < hi; i++ {
			if e := &all.entries[i]; e.Dot() == outer.from.Dot() && e.Path != outer.path {
				seen = append(seen, e.Path)
			}
		}
	}
	slices.Sort(seen)
	for _, p := range seen {
		isNoObject := func(above Path) bool { l := all.shown(above); return l == nil || l.form != formObject }
		if n := len(removals); n > 0 && p.within(removals[n-1].path) || slices.ContainsFunc(slices.Collect(p.parents()), isNoObject) {
			continue
		}
		l := leaf{path: p, form: formAbsent, from: &Entry{Path: p, Kind: Removal, Writer: outer.from.Writer, Seq: outer.from.Seq, Time: outer.from.Time}}
		if !all.outdate(&l) {
			removals = append(removals, l)
		}
	}
	return removals
}

// wasRemovedWithItsObject reports whether a retry has removed a counter with the object around it, and that has not
// come back. Increments that the removal had seen must not make it again. Any others show it by themselves.
func (s *State) wasRemovedWithItsObject(p Path) bool {
	set := s.latestSet(p)
	if set == nil || s.copies.of(set) == nil || !s.follows(lostClaimsOrderRetries) {
		return false
	}
	return slices.ContainsFunc(slices.Collect(p.parents()), func(above Path) bool { return s.shown(above) == nil })
}

// addBeaten copies a leaf's increments with a time at which they lose to whatever shows in their place.
func (ed *editor) addBeaten(l *leaf) {
	time := l.from.Time
	for _, p := range append(slices.Collect(l.path.parents()), l.path) {
		if shown := ed.shown(p); shown != nil {
			time = min(time, shown.from.Time)
		}
	}
	ed.add(l.path, l.added)
	ed.out[len(ed.out)-1].Time = time
}

// spareCopies takes out of a retry's sighting, of the field from lo to hi, the copied
// increments that count there now, and that no write in its entry had seen.
func (ed *editor) spareCopies(v sighting, lo, hi int) sighting {
	field := &ed.entries[lo]
	taken := ed.unite(lo, hi, func(i int) bool {
		e := &ed.entries[i]
		inEntry := e.Writer == ed.inBulk.Writer && ed.inBulk.oldest <= e.Seq && e.Seq <= ed.inBulk.Seq && !ed.inForce(i)
		return e.Kind != Due && (ed.inForce(i) || inEntry)
	})
	for _, c := range ed.copies.counters[field.Path] {
		if c.at < lo || c.at >= hi || taken.leaves(&ed.entries[c.at]).count == 0 {
			continue
		}
		if i, found := slices.BinarySearchFunc(v.open, readingOf(&ed.entries[c.at]), compareTotals); found {
			v.open[i].Seq, v.open[i].amount = 0, amount{}
		}
	}
	return v
}

// mayAddAt reports whether an increment at p would replace nothing.
func (s *State) mayAddAt(p Path) bool {
	for above := range p.parents() {
		if l := s.shown(above); l != nil && l.form != formObject {
			return false
		}
	}
	l := s.shown(p)
	if l == nil {
		return true
	}
	_, isInteger := WholeNumber(l.text)
	return isInteger
}
