package crdt

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A document expires in two steps. Once a node's own clock passes the deadline, that node
// reads the document as absent, and may put another in its place: see deadline_clearing.go. Only when an
// epoch's agreed time passes the deadline does a fold take anything, and it hands that out to be kept: see deadline_lapsed.go.
//
// Like a delete, expiry takes only the writes that it did not race. A write is due, and
// goes with its document, in two cases:
//
//   - The write that set the deadline had seen it. The Expiry's causal context says so,
//     and for increments a Due entry does.
//   - Its own writer knew that the document would expire no later than it does. That writer's
//     Expiry or Touch says so. Its next one may take the same slot, and so speaks for earlier writes too.
//
// Any other write is quarantined. Say A gives a document a minute to live, while B, which
// has not heard of that, patches it. When the minute is over, B's patch is listed as expired.
//
// If B's write gave the document longer to live, or made it permanent, then all of the
// document was meant to outlive A's deadline. That deadline is contested, and takes nothing.

// lifetime is the detail of an Expiry, or of a Touch on a document that has a deadline.
type lifetime struct {
	deadline int64 // in Unix milliseconds, as the write left it; zero for none
	ttl      int64 // that the write asked for. A retry needs it, and the entry's Time may be raised.
	// earliest is the first deadline that the write may have had to beat, or zero: see [State.earliestDeadline].
	earliest int64
	// unsureUntil is not zero in an Expiry whose writer could not check its clock: see deadline_postpone.go.
	unsureUntil int64
	// putOff is how much later the deadline is than its machine's clock made it: see [Change.Postpone]. From format 9 on it may be negative.
	putOff int64
	// absolute says that the client named the deadline as a time of day. It is then never made earlier than that.
	absolute bool
	// incarnations is those that made up the document which an Expiry's writer saw. Its deadline
	// and its causal context apply to them. It is empty if that would say nothing.
	incarnations []clock.Dot
	// spared lists changes that the entry would seem to make due, and does not. For an Expiry, its writer
	// held them but was not shown them. For a Touch, they are its writer's own, and raced the deadline.
	spared []clock.Dot
	// dueLater has, for a Touch, those of the spared whose writer had accepted a later deadline for them. They stay due by that.
	dueLater []acceptance
	// denies lists the clearings that an Expiry's writer saw to be void. A fast clock's would otherwise hold for any deadline.
	denies []clock.Dot
	// cleared has, for each writer, the last incarnation that an Expiry's writer saw cleared away beside the document. It revives none of those.
	cleared []clock.Dot
	// heads has, for a Touch, the start of each of its writer's totals that it does not make due.
	heads []head
	// In an Expiry, exclusive says that a claim made its incarnation. The witness is for batches: see deadline_lifespan.go.
	exclusive bool
	witness
	// inherited says that a fold copied the Expiry from another incarnation. Its writer did not write it here, so it is never listed here.
	inherited bool
	// felled lists the batches that its writer saw fallen to a deadline. To put that off must not bring them back.
	felled []clock.Dot
	// displaced has, for an Expiry, the earlier ones in its slot that a cleared incarnation still goes by: see deadline_displaced.go.
	displaced []Entry
}

// head is the increments that a running total had when its writer first heard of a deadline. The
// total is due only if something else makes those so, such as a claim that has seen them and stands.
type head struct {
	path       Path
	tag, count uint64
	dueBy      int64 // the later deadline that its writer had accepted for it, or zero
}

// acceptance is the deadline by which a change is due.
type acceptance struct {
	change   clock.Dot
	deadline int64
}

// dueLaterBy is the deadline that an earlier Touch had accepted for an entry which this one excepts, or zero.
func (t *lifetime) dueLaterBy(e *Entry) int64 {
	if e.Kind == Shard {
		return t.headOf(e).dueBy
	}
	if i := slices.IndexFunc(t.dueLater, func(a acceptance) bool { return a.change == e.Dot() }); i >= 0 {
		return t.dueLater[i].deadline
	}
	return 0
}

// headOf is empty for a total that has none.
func (t *lifetime) headOf(shard *Entry) head {
	for _, h := range t.heads {
		if h.tag == shard.Tag && h.path == shard.Path {
			return h
		}
	}
	return head{}
}

func (t lifetime) encode() string {
	b := wire.AppendVarint(wire.AppendVarint(wire.AppendVarint(nil, t.deadline), t.ttl), t.earliest)
	b = wire.AppendVarint(b, t.unsureUntil)
	hasLists := len(t.incarnations)+len(t.spared)+len(t.denies)+len(t.cleared)+len(t.saw)+len(t.felled)+len(t.heads)+len(t.displaced) > 0 || t.putOff != 0
	if hasLists || t.exclusive || t.inherited || t.absolute {
		b = append(b, trait(t.exclusive)|trait(t.inherited)<<1|trait(t.absolute)<<2)
	}
	if hasLists {
		b = clock.AppendDots(clock.AppendDots(clock.AppendDots(b, t.incarnations), t.spared), t.denies)
		b = clock.AppendDots(b, t.cleared)
		b = clock.AppendDots(clock.AppendDots(clock.AppendDots(b, t.saw), t.missed), t.felled)
		b = wire.AppendUvarint(wire.AppendVarint(b, t.putOff), uint64(len(t.dueLater)))
	}
	for _, a := range t.dueLater { // they are among the spared, so it has lists
		b = wire.AppendVarint(a.change.Append(b), a.deadline)
	}
	for _, h := range t.heads {
		b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendString(b, string(h.path)), h.tag), h.count)
		b = wire.AppendVarint(b, h.dueBy)
	}
	for i := range t.displaced {
		b = appendDisplaced(b, &t.displaced[i])
	}
	return string(b)
}

func lifetimeOf(e *Entry) lifetime {
	if !e.hasLifetime() {
		return lifetime{}
	}
	r := wire.NewReader(e.Value)
	t := lifetime{deadline: r.Varint(), ttl: r.Varint(), earliest: r.Varint(), unsureUntil: r.Varint()}
	if r.Len() > 0 {
		flags := r.Byte()
		if t.exclusive, t.inherited, t.absolute = flags&1 != 0, flags&2 != 0, flags&4 != 0; flags > 7 {
			r.Fail()
		}
	}
	if r.Len() > 0 {
		t.incarnations = clock.ReadDots(r)
		t.spared = clock.ReadDots(r)
		t.denies = clock.ReadDots(r)
		t.cleared = clock.ReadDots(r)
		t.saw, t.missed, t.felled = clock.ReadDots(r), clock.ReadDots(r), clock.ReadDots(r)
		t.putOff = r.Varint()
		for range r.Count(1) {
			t.dueLater = append(t.dueLater, acceptance{clock.ReadDot(r), r.Varint()})
		}
	}
	for e.Kind == Expiry && r.Len() > 0 && r.Err() == nil {
		t.displaced = append(t.displaced, readDisplaced(r))
	}
	for r.Len() > 0 && r.Err() == nil {
		t.heads = append(t.heads, head{Path(r.Text()), r.Uvarint(), r.Uvarint(), r.Varint()})
	}
	return t
}

func (e *Entry) hasLifetime() bool { return e.Kind == Expiry || e.Kind == Touch && e.Value != "" }

// Deadline is the time in an [Expiry] entry. It is zero for any other entry, and for one that takes a deadline away.
func (e *Entry) Deadline() int64 {
	if e.Kind != Expiry {
		return 0
	}
	return wire.NewReader(e.Value).Varint()
}

// expiriesIn yields the Expiry entries that are in force in some incarnations.
func (s *State) expiriesIn(document []*incarnation) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, l := range document {
			for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
				if s.entries[i].Kind == Expiry && s.inForce(i) && !yield(&s.entries[i]) {
					return
				}
			}
		}
	}
}

// latestExpiry is the entry that sets the document's deadline, or nil.
func (s *State) latestExpiry() (latest *Entry) {
	for e := range s.expiriesIn(s.roots) {
		if later(e, latest) {
			latest = e
		}
	}
	for _, l := range s.roots {
		if l.expiry != nil && later(l.expiry, latest) {
			latest = l.expiry
		}
	}
	return latest
}

// Expires is the document's deadline in Unix milliseconds, or zero if it has none.
func (s *State) Expires() int64 {
	if e := s.latestExpiry(); e != nil {
		return e.Deadline()
	}
	return 0
}

// At makes the state what a reader sees at some time. It hides the document if its deadline
// is not after now. A write to it then clears the expired incarnation away, and starts another.
func (s *State) At(now int64) *State {
	if s.dependsOnTheTime(now) {
		s.resolveAt(s.entries, s.outlook, present{now, now})
	}
	s.hideIfExpired(now)
	return s
}

// dependsOnTheTime reports whether some clearing may be void for a reader, since it comes from that reader's future.
func (s *State) dependsOnTheTime(now int64) bool {
	return s.clears && slices.ContainsFunc(s.incarnations, func(l incarnation) bool { return l.mayStandAgain() && l.over.deadline > now })
}

func (s *State) hideIfExpired(now int64) {
	if deadline := s.Expires(); deadline == 0 || deadline > now {
		return
	}
	s.expired, s.leaves = true, s.leaves[:0]
	over := s.termAmong(s.latestExpiry(), s.roots, s.sharedExpiries())
	over.contested = over.contested || s.isContestedByTheCleared(over)
	for _, l := range s.roots {
		l.over = over
	}
	s.weighCopies() // a twin may be listed in the place of a copy that was due
}

// term is the Expiry that sets a document's deadline, decoded.
type term struct {
	setBy *Entry // nil if there is none
	lifetime
	// contested says that it raced a write which gave the document longer to live.
	contested bool
	// overruled says that a claim took the document over, by an earlier deadline than this.
	overruled bool
}

func termOf(e *Entry) term {
	if e == nil {
		return term{}
	}
	return term{setBy: e, lifetime: lifetimeOf(e)}
}

// termAmong is [termOf], for a document whose time is over. Shared is [State.sharedExpiries].
func (s *State) termAmong(setBy *Entry, document []*incarnation, shared []*Entry) *term {
	t := termOf(setBy)
	for rival := range s.expiriesIn(document) {
		t.contested = t.contested || s.contests(rival, &t)
	}
	for _, rival := range shared {
		applies := func(l *incarnation) bool { return slices.Contains(lifetimeOf(rival).incarnations, l.id) }
		t.contested = t.contested || slices.ContainsFunc(document, applies) && s.contests(rival, &t)
	}
	return &t
}

// contests reports whether an Expiry raced a term, and gave the document longer to live.
func (s *State) contests(rival *Entry, t *term) bool {
	return outlasts(rival, t.deadline) && !s.isDue(rival, t)
}

// outlasts reports whether an Expiry lets its document live beyond a deadline.
func outlasts(e *Entry, deadline int64) bool { return endOfLife(e) > deadline }

// endOfLife is an Expiry's deadline, or the end of time if it has none or is nil.
func endOfLife(e *Entry) int64 {
	if e == nil {
		return math.MaxInt64
	}
	return cmp.Or(e.Deadline(), math.MaxInt64)
}

// sharedExpiries returns those that were meant for several merged creations. One of those may since have been ended alone.
func (s *State) sharedExpiries() (shared []*Entry) {
	for _, l := range s.incarnations {
		for i := l.lo; i < l.hi && s.entries[i].Kind <= Expiry; i++ {
			if e := &s.entries[i]; e.Kind == Expiry && s.isLive(i) && len(lifetimeOf(e).incarnations) > 1 {
				shared = append(shared, e)
			}
		}
	}
	return shared
}

// takesUpTo is the latest deadline by which writes go with the document, or zero if none go.
func (t *term) takesUpTo() int64 {
	if t.contested || t.overruled {
		return 0
	}
	return t.deadline
}

// outlives reports whether an entry of an expired incarnation is to be quarantined.
// It is not for increments, of which only some may be: see [State.dueIncrements].
func (s *State) outlives(l *incarnation, e *Entry) bool {
	return l.over != nil && e.Kind.isContent() && !s.isSpentTouch(e) && !isInherited(e) && (l.over.takesUpTo() == 0 || !s.isDue(e, l.over))
}

func isInherited(e *Entry) bool { return e.Kind == Expiry && lifetimeOf(e).inherited }

// inheritedBy is a fold's copy, for an incarnation, of the Expiry that it goes by and that lies in another.
// It is not marked as a copy if it takes the place of one that its writer did set there.
func (s *State) inheritedBy(l *incarnation, expiry *Entry, at *Folding) Entry {
	e, t := *expiry, lifetimeOf(expiry)
	e.Incarnation = l.id
	if own := s.lastWord(&e, Expiry); at.NewFormat != epoch.Format8 {
		t.inherited = own == nil || isInherited(own)
		e.Value = t.encode()
	}
	return e
}

// isSpentTouch reports whether an entry only accepted a deadline, and its writer has a later word on that. A fold need keep only the last.
func (s *State) isSpentTouch(e *Entry) bool {
	if e.Kind != Touch || !e.hasLifetime() {
		return false
	}
	last := s.lastWord(e, Touch)
	return last != nil && last.Seq > e.Seq
}

// isDue reports whether an entry goes with its document when a term is over.
func (s *State) isDue(e *Entry, t *term) bool {
	seen := slices.Contains(t.incarnations, e.Incarnation) && covers(t.setBy.CausalContext, e.Dot()) && !slices.Contains(t.spared, e.Dot())
	return seen || s.deadlineKnownTo(e, t.deadline, 0) != 0
}

// acceptances yields the Touch and Expiry entries by which an entry's writer has accepted a deadline for it, no later than the limit.
func (s *State) acceptances(e *Entry, limit int64) iter.Seq2[*Entry, lifetime] {
	return func(yield func(*Entry, lifetime) bool) {
		for _, kind := range [...]Kind{Touch, Expiry} {
			own := s.lastWord(e, kind)
			if own == nil || own.Seq < e.Seq {
				continue
			}
			t := lifetimeOf(own)
			if t.deadline != 0 && t.deadline <= limit && !slices.Contains(t.spared, e.Dot()) && !yield(own, t) {
				return
			}
			if deadline := t.dueLaterBy(e); deadline != 0 && deadline <= limit && !yield(own, lifetime{deadline: deadline}) {
				return
			}
		}
	}
}

// lastWord is the latest Touch or Expiry in force by an entry's writer, in its incarnation, or nil.
// A transaction's has a slot of its own until a fold. Only the latest counts meanwhile, as it alone will be kept.
func (s *State) lastWord(e *Entry, kind Kind) (last *Entry) {
	slot := Entry{Incarnation: e.Incarnation, Kind: kind, Writer: e.Writer}
	first, found := s.slot(&slot)
	if found {
		last = &s.entries[first]
	}
	slot.Tag = math.MaxUint64
	end, _ := s.slot(&slot)
	for i := end - 1; i >= first && (last == nil || s.entries[i].Seq > last.Seq); i-- {
		if s.inForce(i) {
			return &s.entries[i]
		}
	}
	return last
}

// deadlineKnownTo returns the first of those deadlines, or zero if there is none. For a
// running total, due is how many of its increments are due for other reasons: see [head].
func (s *State) deadlineKnownTo(e *Entry, limit int64, due uint64) int64 {
	for _, t := range s.acceptances(e, limit) {
		if e.Kind != Shard || t.headOf(e).count <= due {
			return t.deadline
		}
	}
	return 0
}

// dueIncrements adds to a sighting the increments, in the field from lo to hi, that are due by a deadline.
func (s *State) dueIncrements(v sighting, lo, hi int, deadline int64) sighting {
	if deadline == 0 { // see [term.takesUpTo]
		return v
	}
	v.include(s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) }), s.outlook.Cuts())
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Shard && s.inForce(i) && s.deadlineKnownTo(e, deadline, v.of(e).count) != 0 {
			v.raise(readingOf(e))
		}
	}
	return v
}

// isDueBy reports whether entry i is a Due that holds for a deadline.
func (s *State) isDueBy(i int, deadline int64) bool {
	e := &s.entries[i]
	return e.Kind == Due && s.inForce(i) && wire.NewReader(e.Value).Varint() <= deadline
}

// setExpiry gives the document a deadline, or with zero takes it away. It names what the
// writer saw, but only where that is not due already, so a renewal usually names nothing.
func (ed *editor) setExpiry(deadline int64, absolute bool) {
	e := Entry{Incarnation: ed.into, Kind: Expiry, Time: ed.by.Time}
	t := lifetime{deadline: deadline, earliest: ed.found.earliestDeadline(), denies: ed.voidClearings(), cleared: ed.clearedBeside()}
	if t.exclusive, t.felled = ed.isExclusive(), ed.found.shortenedBatches(); deadline != 0 {
		t.ttl, t.witness = max(deadline-ed.by.Time, 0), ed.witnessOfDeadline(deadline, t.exclusive)
	}
	t.absolute = absolute && ed.outlook.Format() != epoch.Format8
	if t.displaced = ed.displacedExpiries(); deadline != 0 && ed.by.Unsure {
		t.unsureUntil = untilFolded
		if ed.outlook.Format() != epoch.Format8 && !absolute {
			t.putOff = -ed.by.Outvoted
		}
	}
	present := ed.latestExpiry()
	if present != nil {
		e.Time = max(e.Time, present.Time+1)
	}
	// What is due by a shorter deadline may not stay so: its writer, or an epoch, may go on to the present one.
	shortens := deadline < endOfLife(present)
	for k := 0; k < len(ed.roots) && deadline != 0; k++ {
		l := ed.roots[k]
		var named []clock.Dot
		for i := l.hi - 1; i >= l.lo; i-- {
			seen := &ed.entries[i]
			if !seen.Kind.isContent() || !ed.inForce(i) || ed.status[i].wear == removed && seen.Kind != Expiry || covers(named, seen.Dot()) {
				continue
			}
			ownEarlier := seen.Writer == ed.by.Writer && l.id == ed.into // the new Expiry speaks for those
			if !ownEarlier && (shortens || ed.deadlineKnownTo(seen, deadline, 0) == 0) {
				named = raise(named, seen.Dot())
			}
		}
		e.CausalContext = joinContexts(e.CausalContext, named)
		for lo := l.lo; lo < l.hi; lo = fieldEnd(ed.entries, lo) {
			ed.makeDue(lo, fieldEnd(ed.entries, lo), deadline, shortens)
		}
	}
	for k := 0; k < len(ed.roots) && (len(ed.roots) > 1 || len(e.CausalContext) > 0); k++ {
		t.incarnations = append(t.incarnations, ed.roots[k].id)
	}
	for i := 0; i < len(ed.entries) && ed.guarded && len(e.CausalContext) > 0; i++ {
		held := &ed.entries[i]
		seemsSeen := slices.Contains(t.incarnations, held.Incarnation) && covers(e.CausalContext, held.Dot())
		if !ed.inForce(i) && held.Kind.isContent() && seemsSeen && !slices.Contains(t.spared, held.Dot()) {
			t.spared = append(t.spared, held.Dot())
		}
	}
	e.Value = t.encode()
	ed.emit(e)
}

// makeDue writes a Due for the field from lo to hi, if it has increments that would outlive the deadline.
func (ed *editor) makeDue(lo, hi int, deadline int64, shortens bool) {
	if !ed.isCounter(hi) {
		return
	}
	due := ed.takenForGood(lo, hi)
	if !shortens && (ed.change.txn || !ed.isDueOnlyProvisionally(lo, hi, deadline)) {
		due = ed.dueIncrements(due, lo, hi, deadline)
	}
	for i := lo; i < hi; i++ {
		if e := &ed.entries[i]; e.Kind == Shard && ed.inForce(i) && total(e).count > due.of(e).count {
			v := ed.sight(lo, hi)
			v.deadline = deadline
			ed.emit(Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Due, Time: ed.by.Time, Value: v.encode()})
			return
		}
	}
}

// isDueOnlyProvisionally reports whether some increments, in the field from lo to hi, would not be due if every undecided claim fell.
// A plain write outlasts those, and so may not leave it to them.
func (s *State) isDueOnlyProvisionally(lo, hi int, deadline int64) bool {
	now := s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) })
	forGood := s.unite(lo, hi, func(i int) bool { return s.isDueBy(i, deadline) && !s.status[i].mayFall })
	return slices.ContainsFunc(s.entries[lo:hi], func(e Entry) bool { return e.Kind == Shard && now.of(&e).count > forGood.of(&e).count })
}

// acceptDeadline notes that the edit's values were written in sight of the document's deadline, if it has one.
// It also does so while an epoch may yet go by a deadline that has been taken away.
func (ed *editor) acceptDeadline() {
	if !slices.ContainsFunc(ed.out, writes) {
		return
	}
	if ed.earliestDeadline() != 0 {
		ed.acceptDeadlineIn(ed.incarnation(ed.into))
	}
	ed.holdOnToTheDeadline()
}

// writes reports whether an entry is something that a deadline could take.
func writes(e Entry) bool { return e.Kind.isContent() || e.Kind == Shard }

// acceptDeadlineIn writes the Touch for one of the document's incarnations.
func (ed *editor) acceptDeadlineIn(l *incarnation) {
	present := termOf(ed.latestExpiry())
	t := lifetime{deadline: present.deadline, earliest: ed.earliestDeadline()}
	for lo := l.lo; lo < l.hi && t.deadline != 0; lo = fieldEnd(ed.entries, lo) {
		hi := fieldEnd(ed.entries, lo)
		for i := lo; i < hi; i++ {
			e := &ed.entries[i]
			switch {
			case e.Writer != ed.by.Writer || !writes(*e):
			case !ed.isLive(i):
				if ed.mayComeBackUnaware(i, hi) {
					t.except(e)
				}
			case e.Kind == Shard:
				if count := ed.unaccepted(e, lo, hi, t.deadline); count > 0 {
					t.heads = append(t.heads, head{e.Path, e.Tag, count, ed.acceptedByATouch(e)})
				}
			case (!ed.isDue(e, &present) || ed.isDueOnlyByAClaim(e, &present)) && !slices.Contains(t.spared, e.Dot()):
				t.spared = append(t.spared, e.Dot())
				if deadline := ed.acceptedByATouch(e); deadline != 0 {
					t.dueLater = append(t.dueLater, acceptance{e.Dot(), deadline})
				}
			}
		}
	}
	ed.emit(Entry{Incarnation: l.id, Kind: Touch, Time: ed.by.Time, Value: t.encode()})
}

// mayComeBackUnaware reports whether entry i, in a field that ends at hi, is part of a claim that had heard of no deadline, and that has lost only for now.
// It says so only of a writer's last in each field that shows, or a Touch would grow with every claim that was lost. Any other that comes back will lapse.
func (s *State) mayComeBackUnaware(i, hi int) bool {
	e := &s.entries[i]
	isLast := i+1 == hi || s.entries[i+1].Writer != e.Writer || s.entries[i+1].Kind.class() != e.Kind.class()
	return e.Kind >= Value && isLast && s.mayYetStand(i) && s.shown(e.Path) != nil && s.acceptedBy(e, e.Incarnation) == 0
}

// except keeps a Touch from making one of its writer's values or totals due.
func (t *lifetime) except(e *Entry) {
	if e.Kind == Shard {
		t.heads = append(t.heads, head{path: e.Path, tag: e.Tag, count: total(e).count})
	} else if !slices.Contains(t.spared, e.Dot()) {
		t.spared = append(t.spared, e.Dot())
	}
}

// acceptedByATouch is the deadline by which the writer's last Touch makes all of an entry due, or zero. The next must say so too, as it takes that one's place.
func (ed *editor) acceptedByATouch(e *Entry) int64 {
	for own, t := range ed.acceptances(e, math.MaxInt64) {
		if own.Kind == Touch && (e.Kind != Shard || t.headOf(e).count == 0) {
			return t.deadline
		}
	}
	return 0
}

// unaccepted is the size of the [head] of one of the writer's totals, in the field from lo to hi. It is zero if those increments are due for good.
func (ed *editor) unaccepted(e *Entry, lo, hi int, deadline int64) uint64 {
	count := total(e).count
	for own, t := range ed.acceptances(e, deadline) {
		if own.Kind == Touch || !ed.mayFall(own) || together(e, own) {
			if count = min(count, t.headOf(e).count); count == 0 {
				return 0
			}
		}
	}
	forGood := ed.takenForGood(lo, hi)
	forGood.include(ed.unite(lo, hi, func(i int) bool { return ed.isDueBy(i, deadline) && !ed.status[i].mayFall }), ed.outlook.Cuts())
	if forGood.of(e).count >= count {
		return 0
	}
	return count
}

// isDueOnlyByAClaim reports whether a term comes from a claim that may yet fall, and one of the writer's own
// entries would not be due without it. It is then due for as long as that stands, and must be no longer.
func (ed *editor) isDueOnlyByAClaim(e *Entry, t *term) bool {
	goesOn := slices.ContainsFunc(ed.out, func(next Entry) bool { return CompareSlot(&next, e) == 0 })
	if goesOn || !ed.mayFall(t.setBy) || together(e, t.setBy) {
		return false
	}
	for own := range ed.acceptances(e, t.deadline) {
		return own.Kind != Touch
	}
	return true
}

// mayFall reports whether one of the document's entries belongs to a claim that no epoch has decided.
func (s *State) mayFall(e *Entry) bool {
	i, _ := s.slot(e)
	return s.status[i].mayFall
}

// earliestDeadline is the first time at which an epoch could expire the document, if it lacked the writes that
// the writer's own epoch lacks. Those may have put a deadline off, or taken it away. It is zero if there is no such time.
func (s *State) earliestDeadline() int64 {
	if s.expired {
		return 0
	}
	earliest := s.Expires()
	lower := func(deadline int64) {
		if deadline != 0 && (earliest == 0 || deadline < earliest) {
			earliest = deadline
		}
	}
	var folded *Entry // what the epoch goes by, which the other writers may not have seen
	for e := range s.expiriesIn(s.roots) {
		if !s.outlook.Committed(e.Dot()) {
			t := lifetimeOf(e)
			lower(t.deadline)
			lower(t.earliest)
		} else if later(e, folded) {
			folded = e
		}
	}
	if folded != nil {
		lower(lifetimeOf(folded).deadline)
	}
	return earliest
}

// cameTooLate reports whether an entry of a forgotten incarnation arrived after a deadline that its writer
// knew of. That is all the evidence that there is, as a snapshot keeps no tombstones: before the
// deadline only a delete can have ended the document. The fold makes the answer last, by [withoutEarliest].
func (s *State) cameTooLate(e *Entry) bool {
	earliest := lifetimeOf(e).earliest
	decided := !e.Guarded && s.outlook.Committed(e.Dot()) // a fold only carries a waiting transaction over
	return earliest != 0 && (decided || earliest <= s.outlook.EpochTime())
}

func withoutEarliest(e Entry) Entry {
	if t := lifetimeOf(&e); t.earliest != 0 {
		t.earliest = 0
		e.Value = t.encode()
	}
	return e
}

// keepLifetimes keeps those of an unended incarnation's Touch and Expiry entries that still matter.
// They lie before head.
func (f *folder) keepLifetimes(l *incarnation, head int) {
	var put, latest *Entry // the last put since the parent epoch that changed no value, and the last Expiry
	hasLifetimes := false
	for i := l.lo; i < head; i++ {
		switch e := &f.entries[i]; {
		case e.Kind == Expiry && f.inForce(i) && later(e, latest):
			latest = e
		case f.isEmptyPut(i) && !f.at.Committed(e.Dot()) && later(e, put):
			put = e
		}
		hasLifetimes = hasLifetimes || f.entries[i].hasLifetime()
	}
	// As with values, a later put replaces one that an epoch has held, and no other.
	var writers []clock.Dot
	for i := l.lo; i < head; i++ {
		if e := &f.entries[i]; f.isEmptyPut(i) && (put == nil || !f.at.Committed(e.Dot()) || later(e, put)) {
			f.keep(*e)
			writers = raise(writers, e.Dot())
		}
	}
	if !hasLifetimes {
		return
	}
	// A writer's lifetime says whether its values are due. If they are ever
	// quarantined, it also gives a retry the time to live that their writer asked for.
	var waiting []*Entry // totals that hold up their series: see [folder.standingCounter]
	for i := l.lo; i < l.hi; i++ {
		e := &f.entries[i]
		isHeldUp := inSeries(e) && slices.ContainsFunc(waiting, func(w *Entry) bool { return w.Path == e.Path && seriesOf(w) == seriesOf(e) })
		if inSeries(e) && !isHeldUp && f.status[i].verdict == Waits {
			waiting = append(waiting, e)
		}
		if f.isLive(i) && (e.Kind == Create || e.Kind.class() == Value || e.Kind == Shard && !f.at.isClosed(e) || isHeldUp || f.staysApart(l, i)) {
			writers = raise(writers, e.Dot())
		}
	}
	for i := l.lo; i < head; i++ {
		e := f.withoutSpentWitness(f.entries[i])
		_, hasValues := findDot(writers, e.Writer)
		switch {
		case &f.entries[i] == latest:
			f.keep(e)
		case !e.hasLifetime() || !f.inForce(i):
		case l.cleared && f.isLive(i): // it may be listed
			f.keep(e)
		case latest != nil && e.Kind == Expiry && e.Writer == latest.Writer:
		case f.clears && f.governsACleared(&f.entries[i]):
			f.keep(e)
		// One that raced the deadline may contest it, even if its own entry has been discarded.
		case hasValues && f.isLive(i) || e.Kind == Expiry && f.term.deadline != 0 && !f.isDue(&e, &f.term):
			t := lifetimeOf(&e)
			t.incarnations = nil // it can never set the deadline again
			e.Value, e.CausalContext = t.encode(), nil
			f.keep(e)
		}
	}
}

// isEmptyPut reports whether entry i is all that is left of a put that changed no value.
func (s *State) isEmptyPut(i int) bool {
	return s.entries[i].Kind == Touch && !s.entries[i].hasLifetime() && s.isLive(i)
}

// staysApart reports whether entry i is a total that the deadline keeps out of the sum. The sum does not say
// who made its increments, nor what each of them knew. So a total that raced the deadline waits for a renewal
// that has seen it, and none joins once the time is over, since they may then be listed by writer.
// Nor does one join while its counter is a conflict: see counter_beaten.go.
func (f *folder) staysApart(l *incarnation, i int) bool {
	e := &f.entries[i]
	switch {
	case e.Kind != Shard || e.Writer == 0:
		return false
	case l.cleared || f.isBeaten(e.Path):
		return true
	case f.term.deadline == 0:
		return false
	case f.term.deadline <= f.at.Time:
		return true
	}
	if i < f.due.lo || i >= f.due.hi {
		lo, hi := fieldAround(f.entries, i)
		f.due = dueInField{lo, hi, f.dueIncrements(f.accountedFor(lo, hi), lo, hi, f.term.deadline)}
	}
	return f.due.leaves(e).count > 0
}

// dueInField is the increments, in the field from lo to hi, that are due or have been taken.
type dueInField struct {
	lo, hi int
	sighting
}

// dueAfterFold is one sighting of all that is known to be due in the field from lo to hi. It includes the
// totals that are joining the sum, since nothing else will say who made those, or what they knew.
func (f *folder) dueAfterFold(lo, hi int, summed sighting) (v sighting) {
	deadline := cmp.Or(f.term.deadline, math.MaxInt64) // the cut may lack one that the writers saw, or will
	// What sets have taken is included, as two amounts of one sum cannot be united later.
	v = f.unite(lo, hi, func(i int) bool { return f.isDueBy(i, deadline) || f.inForce(i) && f.entries[i].Kind != Due })
	for i := lo; i < hi; i++ {
		e := &f.entries[i]
		if f.isDueBy(i, deadline) {
			v.deadline = max(v.deadline, sightingOf(e).deadline)
		}
		// A retry's shard never joins, nor a beaten one, and a series may be held up. But their writer's next Expiry may now take the place of their own.
		mayStayOut := e.Kind == Shard && e.Guarded && f.isLive(i) && (f.copies.of(e) != nil || inSeries(e) || f.isBeaten(e.Path)) && v.of(e).count == 0
		if !mayStayOut && (e.Kind != Shard || summed.of(e).count <= v.of(e).count) {
			continue
		}
		if known := f.deadlineKnownTo(e, deadline, v.of(e).count); known != 0 {
			v.raise(readingOf(e))
			v.deadline = max(v.deadline, known)
		}
	}
	return v
}
