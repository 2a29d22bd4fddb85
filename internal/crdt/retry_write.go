package crdt

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// This is how a retry or a discard is made. retry.go says what it means.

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
	ed.noteLostSets(h, notes)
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
	} else if !ed.isBeforeFormat10() {
		flags |= keepsClaimsDown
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
	if isTxn && h.Reason != Orphaned && !ed.isBeforeFormat10() {
		flags |= ofALostClaim
	}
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
	} else if l.fate == lost && l.created != nil && ed.mayYetStand(l.createdAt) {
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
