package crdt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A retry or discard is a transaction that leaves a Settle, which takes an entry's values out of
// quarantine. A retry also writes copies of them. Those of two retries are one: see retry_copies.go.
//
// A retry may arrive many epochs after its entry has gone. It must then fall if the entry's write has landed
// after all, and stand if the entry was only retried or discarded. A snapshot cannot tell those apart
// by what it lacks, so it keeps the Settles that do: see [folder.settles] and [baseline.allowsSettling].

// settleFlags say what a retry or discard knew of its entry.
type settleFlags uint16

const (
	retries settleFlags = 1 << iota
	// hadIncrements says that the entry had some, so that to write it twice would count them twice.
	hadIncrements
	// mayLand says that the entry's write may yet take effect by itself: it waited, or had lost to a claim that was not final.
	mayLand
	// mayHaveSeemedToLand says that some depot may have listed the entry as one that [mayLand].
	mayHaveSeemedToLand
	// leavesValues says that the entry was increments that are listed apart, which are Taken.
	leavesValues
	// inBulk says that no operator had singled the entry out.
	inBulk
	// adoptsAnOrphan says that the retry created a document for a write that waited.
	adoptsAnOrphan
	// A fold sets these in a retry's Settle, to say what became of the document that it wrote to.
	documentDeleted
	documentExpired
	// takenByADelete says that it was deleted there, and not only ended with a twin's: see retry_twins.go.
	takenByADelete
	// copiesRecovered says that the entry's increments had been given up, and so are Taken from no total: see damage_recovered.go.
	copiesRecovered
	// mayFollowAny says that the retry may have come after copies that it does not name: see retry_rings.go.
	mayFollowAny
	// followsATwinsDelete says that the document had an End that was worked out from copies, which this may hand over: see retry_twins.go.
	followsATwinsDelete
	// namesClaims is only in the encoding, and says that [settling.claims] follows.
	namesClaims
)

// settling is the detail of a Settle entry.
type settling struct {
	upto  clock.Dot // the last change that it takes out of quarantine
	flags settleFlags
	// unshown lists earlier changes that it leaves, as the entry did not have them: see [State.notInEntry].
	unshown []clock.Dot
	// claims is the transactions that it takes even if they fall: see retry_settled_claims.go.
	claims settledClaims
	// into is the incarnation that a retry wrote to.
	into      clock.Dot
	handovers []handover
	// overwrote is the earlier retries' copies that it wrote over: see retry_rings.go.
	overwrote []copyPlace
	notes     []note
}

func (d settling) is(f settleFlags) bool { return d.flags&f != 0 }

func (d settling) encode() string {
	if d.claims != "" {
		d.flags |= namesClaims
	}
	b := clock.AppendDots(wire.AppendUvarint(d.upto.Append(nil), uint64(d.flags)), d.unshown)
	if d.claims != "" {
		b = wire.AppendString(b, string(d.claims))
	}
	if len(d.handovers) == 0 && len(d.notes) == 0 {
		return string(b)
	}
	b = wire.AppendUvarint(d.into.Append(b), uint64(len(d.handovers)))
	for i := range d.handovers {
		b = d.handovers[i].append(b)
	}
	b = wire.AppendUvarint(b, uint64(len(d.overwrote)))
	for _, place := range d.overwrote {
		b = wire.AppendString(place.retry.Append(b), string(place.path))
	}
	for i := range d.notes {
		b = d.notes[i].append(b)
	}
	return string(b)
}

// settlingOf leaves out what is about copies.
func settlingOf(e *Entry) settling { return readSettling(wire.NewReader(e.Value)) }

func readSettling(r *wire.Reader) settling {
	d := settling{upto: clock.ReadDot(r), flags: settleFlags(r.Uvarint()), unshown: clock.ReadDots(r)}
	if d.is(namesClaims) {
		d.flags, d.claims = d.flags&^namesClaims, settledClaims(r.Text())
	}
	return d
}

func wholeSettlingOf(e *Entry) settling {
	r := wire.NewReader(e.Value)
	d := readSettling(r)
	if r.Len() == 0 {
		return d
	}
	d.into = clock.ReadDot(r)
	for range r.Count(4) {
		d.handovers = append(d.handovers, readHandover(r))
	}
	for range r.Count(3) {
		d.overwrote = append(d.overwrote, copyPlace{retry: clock.ReadDot(r), path: Path(r.Text())})
	}
	for r.Len() > 0 {
		d.notes = append(d.notes, readNote(r))
	}
	return d
}

// isLasting reports whether an entry is a Settle that a late retry may need to find.
func isLasting(e *Entry) bool {
	if e.Kind != Settle {
		return false
	}
	r := wire.NewReader(e.Value)
	return readSettling(r).is(retries|mayHaveSeemedToLand) || r.Len() > 0
}

// applySettles takes away what retries and discards have dealt with.
func (s *State) applySettles() {
	var settles map[heldID][]int
	var all []int
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind != Settle {
			continue
		}
		if all = append(all, i); settles == nil {
			settles = map[heldID][]int{}
		}
		if s.inForce(i) {
			id := heldID{e.Incarnation, settlingOf(e).upto.Writer}
			settles[id] = append(settles[id], i)
		}
	}
	if all == nil {
		return
	}
	take := func(i int, group clock.Dot) {
		e := &s.entries[i]
		for _, k := range settles[heldID{group, e.Writer}] {
			by := settlingOf(&s.entries[k])
			switch {
			case by.is(leavesValues) || e.Seq > by.upto.Seq || slices.Contains(by.unshown, e.Dot()):
			case s.entries[k].Guarded:
				s.wearDown(i, shadowed)
			default:
				s.wearDown(i, removed)
			}
		}
	}
	var renewals []*Entry
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind.isContent() && s.inForce(i) {
			wasLive := s.isLive(i)
			if take(i, e.Incarnation); e.Kind == Expiry && wasLive && !s.isLive(i) {
				renewals = append(renewals, e)
			}
		}
		// An increment that counts is Taken instead. And what a retry has taken stays taken.
		if e.Guarded && (e.Kind != Shard && e.Kind != Taken || !s.inForce(i)) {
			take(i, txnGroup(e.txn()))
		}
	}
	s.applySettledClaims(all)
	for _, e := range renewals {
		s.takeOvertakenRenewals(e)
	}
	s.readCopies(all)
}

// takeOvertakenRenewals lets a writer's earlier Expiry entries go with its last, which has been settled. They did not stand where that
// was done, and a fold may write the last over them. They stay if that writer has values left, whose retry needs their time to live.
func (s *State) takeOvertakenRenewals(last *Entry) {
	l := s.incarnation(last.Incarnation)
	if l == nil || s.lastWord(last, Expiry) != last {
		return
	}
	var earlier []int
	i, _ := s.slot(&Entry{Incarnation: l.id, Kind: Expiry, Writer: last.Writer})
	for ; i < l.hi && s.entries[i].Kind == Expiry && s.entries[i].Writer == last.Writer; i++ {
		if s.isLive(i) {
			earlier = append(earlier, i)
		}
	}
	for i = l.lo; i < l.hi && earlier != nil; i++ {
		if e := &s.entries[i]; e.Writer == last.Writer && s.isLive(i) && (e.Kind == Create || e.Kind.class() == Value || e.Kind == Shard) {
			return
		}
	}
	for _, i := range earlier {
		s.wearDown(i, shadowed)
	}
}

// Discard returns the entries that drop a quarantine entry of this state.
func (c *Change) Discard(key string, s *State, h *Held, by Author) []Entry {
	ed := c.editor(key, s, by)
	ed.settle(h, nil)
	return ed.finish()
}

// Retry returns the entries that write a quarantine entry afresh, as a patch and
// increments or as a delete, and drop it. Long values must be loaded.
func (c *Change) Retry(key string, s *State, h *Held, by Author) []Entry {
	return c.editor(key, s, by).retry(h, h.innermost(), nil)
}

// ErrNotInBulk refuses a retry that could do harm, unless an operator has singled its entry out.
var ErrNotInBulk = errors.New("the entry is retried only by itself")

// RetryInBulk is [Change.Retry] for an entry that an operator has not singled out. It deletes no document, takes no
// hold from its winner, lets no entry's ttl take another's values, and leaves alone each field that has had a later value retried.
func (c *Change) RetryInBulk(key string, s *State, h *Held, by Author) ([]Entry, error) {
	if h.Deletes {
		return nil, fmt.Errorf("%w, since it is a delete", ErrNotInBulk)
	}
	if err := s.checkHolds(h); err != nil {
		return nil, err
	}
	if !h.knewDeadline && s.expiresByARetry() {
		return nil, fmt.Errorf("%w, since its values were written for good, and would expire by another entry's ttl", ErrNotInBulk)
	}
	ed := c.editor(key, s, by)
	ed.inBulk = h
	written, beaten := s.retryInBulk(h)
	return ed.retry(h, written, beaten), nil
}

// expiresByARetry reports whether the document has a deadline that a retry gave it.
func (s *State) expiresByARetry() bool {
	set := s.latestExpiry()
	return s.Exists() && s.Expires() != 0 && slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Kind == Settle && e.Dot() == set.Dot() })
}

// retry writes some of an entry's leaves, and adds the increments of others where they will not show.
func (ed *editor) retry(h *Held, written, beaten []leaf) []Entry {
	ed.retrying = true
	notes := ed.notesOn(h, written)
	if len(beaten) > 0 {
		listed := ed.listedIncrements(h)
		for _, l := range beaten {
			notes = append(notes, note{path: l.path, form: formCount, increments: listed[l.path]})
		}
	}
	ed.settle(h, notes)
	if h.Deletes || ed.expired {
		ed.endAll(false, h.Deletes)
	}
	if h.Deletes {
		return ed.finish()
	}
	if !ed.found.Exists() {
		ed.create()
	}
	body, _ := fieldsOf("", written)
	if err := ed.patch("", body); err != nil {
		panic("crdt: a retry replaces what it cannot add to, yet: " + err.Error())
	}
	for i := range beaten {
		ed.addBeaten(&beaten[i])
	}
	ed.retryLifetime(h.TTL)
	return ed.finish()
}

// retryLifetime gives an entry's time to live to a document that the retry creates, or puts off
// a deadline by it, or takes that away. It never brings one nearer, as that would take values that others wrote.
func (ed *editor) retryLifetime(ttl int64) {
	deadline, present := ed.by.Time+ttl, ed.found.Expires()
	switch {
	case ttl > 0 && (!ed.found.Exists() || present != 0 && present < deadline):
		ed.setExpiry(deadline, false)
	case ttl < 0:
		ed.setExpiry(0, false)
	default:
		ed.acceptDeadline()
	}
}

// fieldsOf turns the leading leaves that lie beneath p back into an edit's fields. See [Held.innermost].
func fieldsOf(p Path, leaves []leaf) (fields []field, rest []leaf) {
	for len(leaves) > 0 && leaves[0].path.within(p) {
		l := &leaves[0]
		member := p.toward(l.path)
		f := field{name: member.name(), form: formObject}
		if member == l.path {
			f.form, f.text, f.added, leaves = l.form, l.text, l.added, leaves[1:]
			if l.form == formValue && l.added.count > 0 { // each is a copy of its own
				f.text = l.from.Value
			}
		} else {
			f.members, leaves = fieldsOf(member, leaves)
		}
		fields = append(fields, f)
	}
	return fields, leaves
}

// settleFlagsFor describes an entry that is being retried or discarded.
func (ed *editor) settleFlagsFor(h *Held) (flags settleFlags) {
	if ed.retrying {
		flags |= retries
	}
	if ed.inBulk != nil {
		flags |= inBulk
	}
	if ed.retrying && h.Reason == Orphaned && !h.Deletes && !ed.Exists() {
		flags |= adoptsAnOrphan
	}
	if ed.copies.ended {
		flags |= followsATwinsDelete
	}
	if h.Apart != 0 {
		flags |= leavesValues
	}
	if h.counts() {
		flags |= hadIncrements
	}
	txn, isTxn := h.txn()
	landsAsATwin := isTxn && ed.retrying && ed.isSettling(txn)
	if !landsAsATwin && (h.Reason == Orphaned || isTxn && !ed.outlook.Committed(clock.Dot{Writer: h.Writer, Seq: h.Seq})) {
		flags |= mayLand
	}
	copiesSuchAnEntry := func(c *copied) bool { return ed.retrying && h.reaches(c) && c.by.is(mayHaveSeemedToLand) }
	// A discard cannot tell how other depots have listed its entry, and must be found by their retries.
	if !ed.retrying || isTxn || h.Reason == Orphaned || h.Reason == LostClaim || slices.ContainsFunc(ed.copies.list, copiesSuchAnEntry) {
		flags |= mayHaveSeemedToLand
	}
	if ed.retrying && ed.hasRecoveredIncrements(h) {
		flags |= copiesRecovered
	}
	return flags
}

// settle takes a quarantine entry's values away. That rests on whatever put them in
// quarantine: if it is undone, so is the retry or discard.
func (ed *editor) settle(h *Held, notes []note) {
	d, c := ed.draft, ed.change
	d.flags, d.at = settles, ed.by.Time
	d.group, d.oldest = h.Incarnation, clock.Dot{Writer: h.Writer, Seq: h.oldest}
	d.settling = ed.settleFlagsFor(h)
	claims := ed.restOnEntry(h)
	upto := clock.Dot{Writer: h.Writer, Seq: h.Seq}
	detail := settling{upto: upto, flags: d.settling, unshown: ed.notInEntry(h), claims: claims, into: ed.by.Dot, handovers: ed.handovers(h, notes), notes: notes}
	var unsure bool
	if detail.overwrote, unsure = ed.overwrittenBy(notes); unsure {
		detail.flags |= mayFollowAny
	}
	if ed.Exists() {
		detail.into = ed.into
	}
	if d.copied = provenanceOf(notes); !d.copied.isEmpty() {
		d.flags |= hasCopied
	}
	ed.emit(Entry{Incarnation: h.Incarnation, Kind: Settle, Time: d.at, Value: detail.encode()})

	if txn, isTxn := h.txn(); isTxn {
		if h.Reason != Orphaned && !ed.outlook.Committed(upto) {
			c.dependOn(ed.State, &Entry{Writer: h.Writer, Seq: h.Seq, Guarded: true, Tag: uint64(txn.Seq)}, mustFall)
		}
		ed.takeFromTxn(h, txn, notes)
		return
	}
	l := ed.incarnation(h.Incarnation)
	if l.fate != orphaned {
		d.incarnations = []clock.Dot{l.id}
	}
	for _, end := range ed.firmestEnds(l) {
		c.dependOn(ed.State, end, mustStand)
	}
	if ed.lostToRoot(l) {
		ed.keepDown(l)
		for _, winner := range ed.roots {
			c.dependOn(ed.State, winner.created, mustStand)
		}
	} else if l.fate == lost && l.created != nil && ed.mayYetStand(l.lo) {
		c.dependOn(ed.State, l.created, mustFall)
	}
	for _, held := range h.cells {
		if held.Kind == Shard {
			lo, _ := ed.slot(&Entry{Incarnation: l.id, Path: held.Path})
			ed.take(lo, fieldEnd(ed.entries, lo), h)
		}
	}
}

// restOnEntry makes a Settle fall with whatever makes its entry just what it is. That is the
// transactions whose values are in it, and the retries that have copied the rest of what it takes.
// It returns those of the transactions that it need only wait for.
func (ed *editor) restOnEntry(h *Held) settledClaims {
	groups, claims := []clock.Dot{h.Incarnation}, ed.claimsIn(h)
	if l := ed.incarnation(h.Incarnation); l != nil {
		for i := l.lo; i < l.hi; i++ {
			if e := &ed.entries[i]; e.Guarded && e.Writer == h.Writer && ed.isLive(i) && (e.Kind.isContent() || e.Kind == Shard) {
				if claims[e.txn().Seq] == nil {
					ed.change.dependOn(ed.State, e, mustStand)
				}
				groups = append(groups, txnGroup(e.txn()))
			}
		}
	}
	for _, by := range ed.copies.settles {
		e := &ed.entries[by.at]
		sharesAWriter := by.upto.Writer == h.Writer || by.upto.Writer == 0 || h.Writer == 0
		if by.stands && by.is(retries) && sharesAWriter && slices.Contains(groups, e.Incarnation) {
			ed.change.dependOn(ed.State, e, mustStand)
		}
	}
	return ed.awaitClaims(claims)
}

// takeFromTxn accounts for the increments of a transaction that waits. To retry
// a stranded retry is also to retry its entry, whose increments may yet turn up.
func (ed *editor) takeFromTxn(h *Held, txn clock.Dot, notes []note) {
	taken := takings{}
	for i := 0; i < len(ed.entries) && h.Reason == Orphaned; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && e.Guarded && e.txn() == txn {
			taken.add(fieldID{e.Incarnation, e.Path}, sighting{}, sighting{open: []reading{readingOf(e)}}, ed.outlook.Cuts())
		}
	}
	for i := 0; i < len(notes) && ed.isSettling(txn); i++ {
		for _, pc := range notes[i].increments {
			taken.add(fieldID{pc.lay, notes[i].path}, pc.from, pc.upto, ed.outlook.Cuts())
		}
	}
	ed.emitTaken(taken)
}

// takings is the increments that a write takes, by the field that they lie in.
type takings map[fieldID]*sighting

func (t takings) add(at fieldID, from, upto sighting, cuts *Cuts) {
	if t[at] == nil {
		t[at] = &sighting{start: new(sighting)}
	}
	t[at].include(upto, cuts)
	t[at].start.include(from, cuts)
}

// dropEmptyStart is for one of some [takings]. It reports whether that is left without a start.
func (v *sighting) dropEmptyStart() bool {
	if v.start == nil {
		return true
	}
	if v.start.open = slices.DeleteFunc(v.start.open, func(r reading) bool { return r.count == 0 }); v.start.isEmpty() {
		v.start = nil
	}
	return v.start == nil
}

// emitTaken writes them in no order, since each has a slot of its own.
func (ed *editor) emitTaken(taken takings) {
	for at, v := range taken {
		v.dropEmptyStart()
		ed.emit(Entry{Incarnation: at.incarnation, Path: at.path, Kind: Taken, Tag: uint64(ed.by.Seq), Time: ed.by.Time, Value: v.encode()})
	}
}

// notInEntry lists the earlier changes of an entry's writer, in its incarnation, that are no part of it. Their
// transactions did not stand, or they were due by a deadline. They show again if the document turns out to have been renewed.
func (s *State) notInEntry(h *Held) (changes []clock.Dot) {
	l := s.incarnation(h.Incarnation)
	for i := range s.entries {
		e := &s.entries[i]
		if e.Incarnation != h.Incarnation || e.Writer != h.Writer || e.Seq >= h.Seq || isFarewell(e) || slices.Contains(changes, e.Dot()) {
			continue
		}
		wasDue := l != nil && l.over != nil && e.Kind.isContent() && s.status[i].wear != removed && !s.outlives(l, e) && !s.isSpentTouch(e)
		if wasDue || !s.inForce(i) {
			changes = append(changes, e.Dot())
		}
	}
	return changes
}

// take accounts for the increments of an entry's writer in the field from lo to hi.
// It leaves the copies that are not handed over, since to take one would replace its twins.
func (ed *editor) take(lo, hi int, h *Held) {
	var v sighting
	if h.Writer == 0 {
		v = ed.wholeSum(lo, hi)
	}
	for i := lo; i < hi && h.Writer != 0; i++ {
		e := &ed.entries[i]
		if c := ed.copies.of(e); e.Kind == Shard && e.Writer == h.Writer && ed.inForce(i) && (c == nil || h.reaches(c)) {
			v.raise(readingOf(e))
		}
	}
	v.start = ed.startOfStretch(lo, hi, h.Writer)
	ed.emit(Entry{Incarnation: ed.entries[lo].Incarnation, Path: ed.entries[lo].Path, Kind: Taken, Time: ed.by.Time, Value: v.encode()})
}

// settles keeps a retry or discard for as long as a repeat of it could find anything.
//
// A depot may be away for any time, so those that [isLasting] stay for good. But of one writer's
// discarded entries, of which a contested key may have thousands, the last speaks for the rest.
// Only increments need more than that: see [baseline.wasSettled].
func (f *folder) settles() {
	if len(f.copies.settles) == 0 {
		return
	}
	var lastDiscarded []clock.Dot
	for _, by := range f.copies.settles {
		if by.stands && !by.is(retries) && by.is(mayHaveSeemedToLand) {
			lastDiscarded = raise(lastDiscarded, by.upto)
		}
	}
	kept := map[heldID]bool{}
	for k := range f.out {
		if o := &f.out[k]; o.Guarded {
			kept[heldID{txnGroup(o.txn()), o.Writer}] = true
		} else {
			kept[heldID{incarnation: o.Incarnation}] = true
		}
	}
	for _, by := range f.copies.settles {
		e := &f.entries[by.at]
		isLast := slices.Contains(lastDiscarded, by.upto)
		lasts := by.is(retries) || len(by.handovers) > 0 || by.is(mayHaveSeemedToLand) && (by.is(hadIncrements) || isLast) || f.strandsIncrements(by)
		inIncarnation := e.Incarnation.Writer != 0 && kept[heldID{incarnation: e.Incarnation}]
		if by.stands && (lasts || inIncarnation || kept[heldID{e.Incarnation, by.upto.Writer}] || !f.at.Covers(by.upto)) {
			f.keep(f.withOutcome(by))
		}
	}
}
