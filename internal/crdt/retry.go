package crdt

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A retry or discard is a transaction that leaves a Settle, which takes an entry's values out of
// quarantine. A retry also writes them afresh, and claims the entry so that it takes effect once.
//
// A retry may arrive many epochs after its entry has gone. It must then fall if it is a repeat, and
// stand if the entry was only discarded. A snapshot cannot tell those apart by what it lacks, so
// it keeps the Settles that do: see [folder.settles] and [baseline.allowsSettling].

// settlePath is what a retry or discard claims. No field has such a path.
func settlePath(group clock.Dot, writer clock.WriterID) Path {
	return groupPath(group) + "\x00" + Path(strconv.FormatUint(uint64(writer), 36))
}

// groupPath contains the [settlePath] of every writer in a group.
func groupPath(group clock.Dot) Path { return "\x01" + Path(group.String()) }

// sumIsFinal is the level of a sum that can gain nothing of interest.
const sumIsFinal = math.MaxUint64

// sumLevel is how many increments an incarnation's sum had when an entry was retried.
// The sum is the entry of writer zero: what folds summed before the delete reached them.
// A retry of the sum and one of a writer's increments can copy the same increments only
// if the sum grew between the two.
func (s *State) sumLevel(h *Held) (level uint64) {
	l := s.incarnation(h.Incarnation)
	if l == nil || !h.counts() {
		return sumIsFinal
	}
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		if (e.Kind == End || e.Kind == Lost) && !e.Guarded && s.outlook.Committed(e.Dot()) {
			return sumIsFinal
		}
		if e.Kind == Shard && e.Writer == 0 {
			level += total(e).count
		}
	}
	return level
}

// sharesIncrements reports whether a retry may have copied some of what an earlier one,
// of another entry, did. See [State.sumLevel].
func (p *part) sharesIncrements(earlier holder) bool {
	if earlier.path == settlePath(p.group, 0) {
		return p.level < earlier.level
	}
	return p.oldest.Writer == 0 && earlier.path.within(groupPath(p.group)) && earlier.level < p.level
}

// settleFlags say what a retry or discard knew of its entry.
type settleFlags uint8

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
)

// settling is the detail of a Settle entry.
type settling struct {
	upto  clock.Dot // the last change that it takes out of quarantine
	flags settleFlags
	// unshown lists earlier changes that it leaves, as the entry did not have them: see [State.notInEntry].
	unshown  []clock.Dot
	level    uint64 // see [State.sumLevel]
	restored []restored
}

func (d settling) is(f settleFlags) bool { return d.flags&f != 0 }

func (d settling) encode() string {
	b := append(d.upto.Append(nil), byte(d.flags))
	b = wire.AppendUvarint(clock.AppendDots(b, d.unshown), d.level)
	for _, note := range d.restored {
		b = note.append(b)
	}
	return string(b)
}

// settlingOf leaves out the notes, which only [restoredBy] reads.
func settlingOf(e *Entry) settling { return readSettling(wire.NewReader(e.Value)) }

func readSettling(r *wire.Reader) settling {
	return settling{upto: clock.ReadDot(r), flags: settleFlags(r.Byte()), unshown: clock.ReadDots(r), level: r.Uvarint()}
}

func restoredBy(e *Entry) (notes []restored) {
	r := wire.NewReader(e.Value)
	for readSettling(r); r.Len() > 0; {
		notes = append(notes, readRestored(r))
	}
	return notes
}

// holdsNothing reports whether an entry is a discard.
func holdsNothing(e *Entry) bool { return e.Kind == Settle && !settlingOf(e).is(retries) }

// isLasting reports whether an entry is a Settle that a late retry may need to find.
func isLasting(e *Entry) bool {
	return e.Kind == Settle && settlingOf(e).is(retries|mayHaveSeemedToLand)
}

// applySettles takes away what retries and discards have dealt with.
func (s *State) applySettles() {
	var settles map[heldID][]int
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Settle && s.inForce(i) {
			if settles == nil {
				settles = map[heldID][]int{}
			}
			id := heldID{e.Incarnation, settlingOf(e).upto.Writer}
			settles[id] = append(settles[id], i)
		}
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
	for i := 0; i < len(s.entries) && settles != nil; i++ {
		e := &s.entries[i]
		if e.Kind.isContent() && s.inForce(i) {
			take(i, e.Incarnation)
		}
		if e.Guarded && (e.Kind != Shard || !s.inForce(i)) { // an increment that counts is Taken instead
			take(i, txnGroup(e.txn()))
		}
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
	leaves := h.innermost()
	return c.editor(key, s, by).retry(h, leaves, leaves)
}

// ErrNotInBulk refuses a retry that could do harm, unless an operator has singled its entry out.
var ErrNotInBulk = errors.New("the entry is retried only by itself")

// RetryInBulk is [Change.Retry] for an entry that an operator has not singled out. It deletes no
// document, lets no entry's ttl take another's values, and leaves alone each field that has had a later value retried.
func (c *Change) RetryInBulk(key string, s *State, h *Held, by Author) ([]Entry, error) {
	if h.Deletes {
		return nil, fmt.Errorf("%w, since it is a delete", ErrNotInBulk)
	}
	if !h.knewDeadline && s.expiresByARetry() {
		return nil, fmt.Errorf("%w, since its values were written for good, and would expire by another entry's ttl", ErrNotInBulk)
	}
	kept, written := s.retryInBulk(h)
	return c.editor(key, s, by).retry(h, kept, written), nil
}

// expiresByARetry reports whether the document has a deadline that a retry gave it.
func (s *State) expiresByARetry() bool {
	set := s.latestExpiry()
	return s.Exists() && s.Expires() != 0 && slices.ContainsFunc(s.entries, func(e Entry) bool { return e.Kind == Settle && e.Dot() == set.Dot() })
}

// retry writes some leaves in place of those of an entry's that it keeps.
func (ed *editor) retry(h *Held, kept, written []leaf) []Entry {
	ed.retrying = true
	ed.settle(h, ed.noteRestored(h, kept))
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
	ed.retryLifetime(h.TTL)
	return ed.finish()
}

// retryLifetime gives an entry's time to live to a document that the retry creates, or puts off
// a deadline by it. It never brings one nearer, as that would take values that others wrote.
func (ed *editor) retryLifetime(ttl int64) {
	deadline, present := ed.by.Time+ttl, ed.found.Expires()
	if ttl > 0 && (!ed.found.Exists() || present != 0 && present < deadline) {
		ed.setExpiry(deadline)
	} else {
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
	if h.Apart != 0 {
		flags |= leavesValues
	}
	if h.counts() {
		flags |= hadIncrements
	}
	_, isTxn := h.txn()
	if h.Reason == Orphaned || isTxn && !ed.outlook.Committed(clock.Dot{Writer: h.Writer, Seq: h.Seq}) {
		flags |= mayLand
	}
	if isTxn || h.Reason == Orphaned || h.Reason == LostClaim {
		flags |= mayHaveSeemedToLand
	}
	return flags
}

// settle takes a quarantine entry's values away. That rests on whatever put them in
// quarantine: if it is undone, so is the retry or discard.
//
// A retry also claims the entry, so that it takes effect once. A discard claims nothing:
// discarding twice does no harm, and it must not keep a retry from standing.
func (ed *editor) settle(h *Held, notes []restored) {
	d, c := ed.draft, ed.change
	d.flags, d.at = settles, ed.by.Time
	d.group, d.oldest = h.Incarnation, clock.Dot{Writer: h.Writer, Seq: h.oldest}
	d.level = ed.sumLevel(h)
	paths := []Path{settlePath(h.Incarnation, h.Writer)}
	if l := ed.incarnation(h.Incarnation); l != nil {
		// Another replica may list a transaction's values by themselves: if it falls, or waits there.
		for i := l.lo; i < l.hi; i++ {
			if e := &ed.entries[i]; e.Guarded && e.Writer == h.Writer && ed.isLive(i) && (e.Kind.isContent() || e.Kind == Shard) {
				c.dependOn(ed.State, e, mustStand)
				paths = append(paths, settlePath(txnGroup(e.txn()), e.Writer))
			}
		}
	}
	d.settling = ed.settleFlagsFor(h)
	if ed.retrying {
		d.paths = paths
	}
	if newest := ed.newestClaim(); newest != nil {
		d.at = max(d.at, newest.Time+1)
	}
	for _, i := range ed.claims(ed.inForce) {
		e := &ed.entries[i]
		other := holderOf(e)
		if e.Kind == Settle && !holdsNothing(e) && (d.sharesIncrements(other) || slices.Contains(paths, other.path)) {
			c.dependOn(ed.State, e, mustStand)
			d.follows = append(d.follows, e.Dot())
		}
	}
	upto := clock.Dot{Writer: h.Writer, Seq: h.Seq}
	detail := settling{upto: upto, flags: d.settling, unshown: ed.notInEntry(h), level: d.level, restored: notes}
	ed.emit(Entry{Incarnation: h.Incarnation, Kind: Settle, Time: d.at, Value: detail.encode()})

	if txn, isTxn := h.txn(); isTxn {
		if h.Reason != Orphaned && !ed.outlook.Committed(upto) {
			c.dependOn(ed.State, &Entry{Writer: h.Writer, Seq: h.Seq, Guarded: true, Tag: uint64(txn.Seq)}, mustFall)
		}
		for i := 0; i < len(ed.entries) && h.Reason == Orphaned; i++ {
			if e := &ed.entries[i]; e.Kind == Shard && e.Guarded && e.txn() == txn {
				v := sighting{open: []reading{readingOf(e)}}
				ed.emit(Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Taken, Time: ed.by.Time, Value: v.encode()})
			}
		}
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
			ed.take(lo, fieldEnd(ed.entries, lo), h.Writer)
		}
	}
}

// notInEntry lists the earlier changes of an entry's writer, in its incarnation, that are no part of it. Their
// transactions did not stand, or they were due by a deadline. They show again if the document turns out to have been renewed.
func (s *State) notInEntry(h *Held) (changes []clock.Dot) {
	l := s.incarnation(h.Incarnation)
	for i := range s.entries {
		e := &s.entries[i]
		if e.Incarnation != h.Incarnation || e.Writer != h.Writer || e.Seq >= h.Seq || slices.Contains(changes, e.Dot()) {
			continue
		}
		wasDue := l != nil && l.over != nil && e.Kind.isContent() && s.status[i].wear != removed && !s.outlives(l, e)
		if wasDue || !s.inForce(i) {
			changes = append(changes, e.Dot())
		}
	}
	return changes
}

// take accounts for one writer's increments in the field from lo to hi.
func (ed *editor) take(lo, hi int, writer clock.WriterID) {
	var v sighting
	if writer == 0 {
		v = ed.wholeSum(lo, hi)
	}
	for i := lo; i < hi && writer != 0; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && e.Writer == writer && ed.inForce(i) {
			v.raise(readingOf(e))
		}
	}
	v.start = ed.startOfStretch(lo, hi, writer)
	ed.emit(Entry{Incarnation: ed.entries[lo].Incarnation, Path: ed.entries[lo].Path, Kind: Taken, Time: ed.by.Time, Value: v.encode()})
}

// settles keeps a retry or discard for as long as a repeat of it could find anything.
//
// A depot may be away for any time, so those that [isLasting] stay for good. But of one writer's
// discarded entries, of which a contested key may have thousands, the last speaks for the rest.
// Only increments need more than that: see [baseline.wasDiscarded].
func (f *folder) settles() {
	var kept map[heldID]bool
	var lastDiscarded []clock.Dot
	for i := range f.entries {
		if e := &f.entries[i]; f.inForce(i) && holdsNothing(e) && isLasting(e) {
			lastDiscarded = raise(lastDiscarded, settlingOf(e).upto)
		}
	}
	for i := range f.entries {
		e := &f.entries[i]
		if e.Kind != Settle || !f.inForce(i) {
			continue
		}
		if kept == nil {
			kept = map[heldID]bool{}
			for k := range f.out {
				if o := &f.out[k]; o.Guarded {
					kept[heldID{txnGroup(o.txn()), o.Writer}] = true
				} else {
					kept[heldID{incarnation: o.Incarnation}] = true
				}
			}
		}
		d := settlingOf(e)
		lasts := isLasting(e) && (d.is(retries|hadIncrements) || slices.Contains(lastDiscarded, d.upto))
		inIncarnation := e.Incarnation.Writer != 0 && kept[heldID{incarnation: e.Incarnation}]
		if lasts || inIncarnation || kept[heldID{e.Incarnation, d.upto.Writer}] || !f.at.Covers(d.upto) {
			f.keep(*e)
		}
	}
}
