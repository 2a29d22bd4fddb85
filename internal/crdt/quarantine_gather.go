package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

type heldID struct {
	incarnation clock.Dot
	writer      clock.WriterID
}

// listing is a quarantine being gathered. A State keeps one for its memory.
type listing struct {
	held  []Held
	order []int32 // those of them that are listed
	// ofGuard has each transaction's entry, if any, counted from 1.
	ofGuard []int32
	cells   []heldCell
	left    []cell // of the incarnation in hand
}

// heldCell is a value of a quarantine entry.
type heldCell struct {
	cell
	held int32
}

func (l *listing) compare(i, j int32) int { return compareHeld(&l.held[i], &l.held[j]) }

func compareHeld(a, b *Held) int {
	if a.Incarnation != b.Incarnation {
		return a.Incarnation.Compare(b.Incarnation)
	}
	return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.Apart, b.Apart))
}

type quarantine struct {
	*State
	*listing
	withValues bool
	stranded   map[int]unstood
}

// gather finds the quarantine entries, in no order. They are valid until the next call.
func (s *State) gather(withValues bool) *listing {
	l := &s.listing
	*l = listing{l.held[:0], l.order[:0], l.ofGuard[:0], l.cells[:0], l.left[:0]}
	if !s.guarded && len(s.roots) == len(s.incarnations) && !s.expired {
		return l
	}
	l.ofGuard = append(l.ofGuard, make([]int32, len(s.guards.list))...)
	q := quarantine{s, l, withValues, s.strandedCopies()}
	for i := range s.incarnations {
		if l := &s.incarnations[i]; l.fate != standing || s.expired {
			q.addIncarnation(l)
		}
	}
	for i := 0; i < len(s.entries) && s.guarded; i++ {
		if !s.inForce(i) && s.status[i].wear == live {
			q.addFromTxn(i)
		}
	}
	q.explain()
	for i := range l.held {
		h := &l.held[i]
		if h.Deletes {
			h.TTL = 0
		}
		// A change that waits is merely on its way, until an epoch holds it and it still waits.
		if h.Reason != Orphaned || s.outlook.Committed(clock.Dot{Writer: h.Writer, Seq: h.oldest}) {
			l.order = append(l.order, int32(i))
		}
	}
	q.layOut()
	return l
}

// open starts a quarantine entry.
func (l *listing) open(group clock.Dot, e *Entry, reason Reason) int32 {
	l.held = append(l.held, Held{Incarnation: group, Writer: e.Writer, Reason: reason, oldest: e.Seq})
	return int32(len(l.held) - 1)
}

// add counts an entry toward a quarantine entry, which it returns.
func (q *quarantine) add(at int32, e *Entry, added amount) *Held {
	h := &q.held[at]
	h.oldest, h.Seq = min(h.oldest, e.Seq), max(h.Seq, e.Seq)
	if e.Kind != Claim { // its Time is only an order
		h.Time, h.edited = max(h.Time, e.Time), max(h.edited, e.Seq)
	}
	h.knewDeadline = h.knewDeadline || lifetimeOf(e).deadline != 0
	if e.Kind == Expiry && e.Seq >= h.renewed {
		if h.TTL, h.renewed = lifetimeOf(e).ttl, e.Seq; e.Deadline() == 0 {
			h.TTL = -1
		}
	}
	if (e.Kind == Touch || e.Kind == Expiry) && e.Seq >= h.lastLifetime {
		h.late, h.lastLifetime = q.cameTooLate(e), e.Seq
	}
	if q.withValues && (e.Kind.class() == Value || e.Kind == Shard) {
		q.listing.cells = append(q.listing.cells, heldCell{cell{e, added}, at})
	}
	return h
}

// addIncarnation adds what is left in an incarnation that does not stand, or has expired.
func (q *quarantine) addIncarnation(l *incarnation) {
	reason := [...]Reason{orphaned: Orphaned, standing: Expired, deleted: Deleted, lost: LostClaim}[l.fate]
	if reason == LostClaim && q.wasSweptAway(l) {
		reason = Deleted
	}
	if reason == Deleted && q.ranOut(l) {
		reason = Expired
	}
	first := len(q.held)
	q.left = q.leftIn(q.left[:0], l)
	clashes := clashesAmong(q.left, q.baseReader())
	for _, c := range q.left {
		apart := clashes.apart(c.Entry)
		at := first + slices.IndexFunc(q.held[first:], func(h Held) bool { return h.Writer == c.Writer && h.Apart == apart })
		if at < first {
			at = int(q.open(l.id, c.Entry, reason))
			q.held[at].Apart, q.held[at].Unended = apart, l.cleared
		}
		h := q.add(int32(at), c.Entry, c.added)
		if c.Kind != Shard || reason != Orphaned {
			continue
		}
		if mark, found := q.slot(new(orphanMark(c.Entry))); found {
			h.oldest = min(h.oldest, q.entries[mark].Seq)
		}
	}
	for i := first; i < len(q.held); i++ {
		if q.held[i].late && q.isForgotten(l) {
			q.held[i].Reason = Expired
		}
	}
}

// leftIn adds to dst the content and increments of such an incarnation that nothing has taken.
func (s *State) leftIn(dst []cell, l *incarnation) []cell {
	if !slices.ContainsFunc(s.status[l.lo:l.hi], func(st status) bool { return st.verdict == Stands && st.wear == live }) {
		return dst
	}
	for lo := l.lo; lo < l.hi; {
		hi := fieldEnd(s.entries, lo)
		var seen sighting
		if s.isCounter(hi) {
			seen = s.notLeft(l, lo, hi)
		}
		var copies map[*copied]increments
		if len(s.copies.counters[s.entries[lo].Path]) > 1 {
			_, copies = s.leftOfCopies(s.entries[lo].Path)
		}
		for i := lo; i < hi; i++ {
			e := &s.entries[i]
			if !s.isLive(i) || s.status[i].repeats || isBacking(e) || l.over != nil && e.Kind != Shard && !s.outlives(l, e) {
				continue
			}
			if e.Kind.isContent() {
				dst = append(dst, cell{Entry: e})
			} else if c := s.copies.of(e); e.Kind == Shard && c != nil && copies != nil {
				if added := copies[c].amount(); added.count > 0 {
					dst = append(dst, cell{e, added})
				}
			} else if e.Kind == Shard && seen.leaves(e).count > 0 {
				dst = append(dst, cell{e, seen.leaves(e)})
			}
		}
		lo = hi
	}
	return dst
}

// notLeft is the increments, in such an incarnation's field from lo to hi, that something has taken or that were due.
func (s *State) notLeft(l *incarnation, lo, hi int) sighting {
	seen := s.accountedFor(lo, hi)
	if l.over != nil {
		seen = s.dueIncrements(seen, lo, hi, l.over.takesUpTo())
	}
	return seen
}

// ranOut reports whether an incarnation was ended because it had expired.
func (s *State) ranOut(l *incarnation) bool {
	for end := range s.ends(l) {
		if endingOf(end).expired {
			return true
		}
	}
	return l.hasEpitaph
}

// isForgotten reports whether an epoch has dropped an incarnation, and nothing says how it ended.
func (s *State) isForgotten(l *incarnation) bool {
	for range s.ends(l) {
		return false
	}
	return l.fate == deleted && l.created == nil
}

// wasForgotten is [State.isForgotten], but for the End by which a fold has taken late writes. That is not why any transaction fell.
func (s *State) wasForgotten(l *incarnation) bool {
	for end := range s.ends(l) {
		if end.Writer != 0 {
			return false
		}
	}
	return l.fate == deleted && l.created == nil
}

// addFromTxn adds entry i, whose transaction does not stand.
func (q *quarantine) addFromTxn(i int) {
	e, guard := &q.entries[i], q.status[i].guard
	settling := q.guards.list[guard].settling
	if settling && !q.stranded[i].stranded || e.Kind == Lost || e.Kind == Reset || e.Kind == Due || isFarewell(e) || isEdition(e) || isBacking(e) {
		return
	}
	added := q.stranded[i].added
	if e.Kind == Shard && !settling {
		if added = q.leftByItsTxn(e); added.count == 0 {
			return
		}
	}
	reason := LostClaim
	if q.status[i].verdict == Waits {
		reason = Orphaned
	}
	if q.ofGuard[guard] == 0 {
		q.ofGuard[guard] = q.open(txnGroup(e.txn()), e, reason) + 1
	}
	at := q.ofGuard[guard] - 1
	h := q.add(at, e, added)
	switch {
	case e.Kind == Claim && e.Path == "":
		h.Deletes = holderOf(e).released
	case e.Kind == Claim && e.Path == everyField:
	case e.Kind == Removal && e.Incarnation != e.Dot() && q.incarnation(e.Dot()) != nil && !settling && !q.isBeforeFormat10(): // see write_hidden.go
	case e.Kind == End && e.Seq == h.edited && endingOf(e).isPlainDelete():
		h.Deletes = true
	case q.withValues && (e.Kind == Claim && e.Path != noField || e.Kind == Removal):
		removal := &Entry{Path: e.Path, Kind: Removal, Writer: e.Writer, Seq: e.Seq, Time: e.Time}
		if e.Kind == Removal && !settling && q.follows(countersStartAfresh) {
			removal.Value = afresh
		}
		q.listing.cells = append(q.listing.cells, heldCell{cell{Entry: removal}, at})
	}
}

// leftByItsTxn is those of a guarded shard's increments that its own transaction did not go on to set, remove or delete.
func (s *State) leftByItsTxn(shard *Entry) amount {
	if s.endedByItsTxn(shard) {
		return amount{}
	}
	if recoveredFrom(shard) != nil {
		return amountOf(s.leftOfRecovered(shard))
	}
	i, found := s.slot(&Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Reset, Writer: shard.Writer, Tag: shard.Tag})
	if !found {
		return total(shard)
	}
	seen := sightingOf(&s.entries[i])
	return total(shard).beyond(seen.of(shard))
}

// endedByItsTxn reports whether a guarded entry's transaction went on to end its incarnation.
func (s *State) endedByItsTxn(e *Entry) bool {
	i, found := s.slot(&Entry{Incarnation: e.Incarnation, Kind: End, Writer: e.Writer, Tag: e.Tag})
	return found && s.entries[i].Guarded && s.entries[i].Seq > e.Seq
}

// ofTxn returns the quarantine entry of entry i's transaction, or nil.
func (q *quarantine) ofTxn(i int) *Held {
	if q.inForce(i) || q.ofGuard[q.status[i].guard] == 0 {
		return nil
	}
	return &q.held[q.ofGuard[q.status[i].guard]-1]
}

// explain gives each transaction's entry the most telling reason.
func (q *quarantine) explain() {
	for k := 0; k < len(q.incarnations) && q.guarded && len(q.held) > 0; k++ {
		l := &q.incarnations[k]
		var creator *Held
		var first int
		if l.first != nil {
			first, _ = q.slot(l.first)
			creator = q.ofTxn(first)
		}
		if creator != nil {
			creator.Deletes = creator.Deletes && q.status[first].wear == removed // else it created the document again
			if l.created.Value == recovered {
				creator.Reason = Recovered
			}
		}
		forgotten := q.wasForgotten(l)
		for i := l.lo; i < l.hi && l.fate == deleted && !l.justExpired; i++ {
			switch e, h := &q.entries[i], q.ofTxn(i); {
			case h == nil || h == creator || h.Reason == Orphaned || q.status[i].wear != live:
			case q.hadLostAlready(l, e):
			case h.late && forgotten, !forgotten && q.ranOut(l) && e.Kind != Reset && e.Kind != Lost && !(e.Kind == End && endingOf(e).expired) && !q.foundItExpired(e):
				h.Reason = Expired
			case h.Reason == LostClaim && (e.Kind.isContent() || e.Kind == Shard && !q.endedByItsTxn(e)) && q.racedPlainDelete(l, e):
				h.Reason = Deleted
			}
		}
	}
	// A fold may forget what the reason was worked out from, so it writes the reason down.
	for guard, at := range q.ofGuard {
		if lost := q.guards.list[guard].lost; at != 0 && lost != 0 && q.entries[lost-1].Value != "" {
			q.held[at-1].Reason = min(Reason(q.entries[lost-1].Value[0]), Recovered)
		}
	}
}

// foundItExpired reports whether an entry's transaction had itself cleared its incarnation away by then. Such an entry raced no deadline.
func (s *State) foundItExpired(e *Entry) bool {
	i, found := s.slot(&Entry{Incarnation: e.Incarnation, Kind: End, Writer: e.Writer, Tag: e.Tag})
	return found && s.entries[i].Guarded && s.entries[i].Seq <= e.Seq && isClearing(&s.entries[i]) && s.follows(clearersKeepTheirReason)
}

// hadLostAlready reports whether an entry's transaction did not fall because its incarnation ran out. Only a takeover fells any, and not those that it saw lose.
func (s *State) hadLostAlready(l *incarnation, e *Entry) bool {
	if s.isBeforeFormat10() {
		return false
	}
	for at := range s.clearings(l) {
		if covers(endingOf(&s.entries[at]).unshown, e.txn()) {
			return true
		}
	}
	return l.mayStandAgain() || l.ranOutAlone
}

// layOut gives the entries their values. All their cells share one allocation, and their leaves another.
func (q *quarantine) layOut() {
	l, base := q.listing, q.baseReader()
	if len(l.cells) == 0 {
		return
	}
	counts := make([]int32, len(l.held))
	for _, c := range l.cells {
		counts[c.held]++
	}
	room := make([]cell, len(l.cells))
	for at, n := range counts {
		l.held[at].cells, room = room[:0:n], room[n:]
	}
	for _, c := range l.cells {
		l.held[c.held].cells = append(l.held[c.held].cells, c.cell)
	}
	leaves := make([]leaf, 0, len(l.cells))
	for at := range l.held {
		h := &l.held[at]
		if h.Deletes {
			h.cells = nil
			continue
		}
		sortCells(h.cells)
		if h.counts() {
			h.totals = slices.DeleteFunc(slices.Clone(h.cells), func(c cell) bool { return c.Kind != Shard })
		}
		h.cells = q.mergeCells(h.cells)
		leaves = base.layout(leaves[len(leaves):], h.cells)
		h.leaves = slices.Clip(leaves)
	}
}

// racedPlainDelete reports whether an unconditional delete ended an incarnation without
// having seen an entry in it. Of a forgotten incarnation that can only be supposed.
func (s *State) racedPlainDelete(l *incarnation, e *Entry) bool {
	raced := l.created == nil
	for end := range s.ends(l) {
		if end.Writer == 0 && l.created == nil { // see [State.wasForgotten]
			continue
		}
		if endingOf(end).claimed || end.Writer == e.Writer || covers(end.CausalContext, e.Dot()) || s.resetWith(end, e) {
			return false
		}
		raced = true
	}
	return raced && (l.created == nil || s.inForce(l.lo))
}

// resetWith reports whether an entry is a running total that a delete had seen all of.
func (s *State) resetWith(end, e *Entry) bool {
	i, found := s.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Reset, Writer: end.Writer, Tag: end.Tag})
	if !found { // a fold keeps a transaction's Reset as a Taken: see [folder.endedCounter]
		i, found = s.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Taken, Writer: end.Writer, Tag: end.Tag})
	}
	if e.Kind != Shard || !found {
		return false
	}
	seen := sightingOf(&s.entries[i])
	return seen.of(e).count >= total(e).count
}

// afresh is the value that a listed removal stands for, if its transaction went on to increment
// that field. The two are listed and retried as a set and its increments. It marks the removal's cell.
const afresh = "0"

// mergeCells adds up a writer's totals in each field, and keeps a removal only where
// the writer put nothing in its place. The cells must be in path order.
func (s *State) mergeCells(cells []cell) []cell {
	if !slices.ContainsFunc(cells, func(c cell) bool { return c.Kind == Shard || c.Kind == Removal }) {
		return cells
	}
	filled := map[Path]bool{} // nothing beneath these was removed in its own right
	for _, c := range cells {
		if c.Kind != Removal && c.Kind != Object {
			filled[c.Path] = true
		}
	}
	var out []cell
	for len(cells) > 0 {
		p, n := cells[0].Path, 1
		for n < len(cells) && cells[n].Path == p {
			n++
		}
		var count, removal cell
		before := len(out)
		for _, c := range cells[:n] {
			if c.Kind == Shard {
				count = cell{c.Entry, count.added.plus(c.added)}
			} else if c.Kind != Removal {
				out = append(out, c)
			} else if c.Value == afresh {
				removal = c
			}
		}
		if count.Entry != nil && removal.Entry != nil && len(out) == before {
			set := *s.entryBehind(removal.Entry)
			set.Kind, set.Value, set.CausalContext = Value, afresh, nil
			out = append(out, cell{Entry: &set})
		}
		if count.Entry != nil {
			out = append(out, count)
		}
		if len(out) == before && !p.withinAny(filled) {
			out, filled[p] = append(out, cells[0]), true
		}
		cells = cells[n:]
	}
	return out
}
