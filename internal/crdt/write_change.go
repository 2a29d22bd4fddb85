package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Author is who makes a change, and when.
type Author struct {
	clock.Dot
	Closed clock.Seq // the writer's last [Close], or zero
	Time   int64     // wall clock, Unix milliseconds
	Unsure bool      // nothing bears that clock out, or the machine's own is ahead of it, so it may be slow
	// Outvoted is how far the machine's own is ahead of it, if slower clocks have outvoted that.
	Outvoted int64
	// Checked says that other depots have borne it out, so no rebuttal fells its takeovers.
	Checked bool
	// Passed is a time that has surely passed: Time, or the epoch's if nothing bears the clock out.
	Passed int64
	// Partial says that a partial leaf writes for its client: see write_trace.go.
	Partial bool
	// Leaf says that any leaf does, whose upstream may yet be revoked.
	Leaf bool
	// SeriesAtOnce starts a series at the first increment, so that short tests reach counter_series.go. It is off because
	// a few increments need none; the cost has not been measured. Turn it on only in tests. See
	// journal/bugs/setting-a-busy-total-names-every-batch.md.
	SeriesAtOnce bool
	// Holds returns the last change of a writer that the author's documents reflect. It may be nil.
	Holds func(clock.WriterID) clock.Seq
}

// CloseTotals returns the change that ends all of a writer's running totals.
func CloseTotals(by Author) Doc {
	e := Entry{Incarnation: clock.Dot{Writer: by.Writer}, Kind: Close, Writer: by.Writer, Seq: by.Seq}
	return Doc{Key: TxnKey(e.Incarnation), Entries: []Entry{e}}
}

// Change turns one write, which is one edit or a batch, into entries. The caller must:
//
//  1. give each edit to [Change.Edit], with the document as the earlier edits left it;
//  2. call [Change.Revise], and if it says so throw the entries away and repeat step 1;
//  3. add the entries of [Change.Finish], and store them all as one span.
type Change struct {
	txn   bool // its entries are guarded
	rec   record
	parts map[string]*draft
	// afterAt finds a transaction in the record's dependencies, of which there may be a great many.
	afterAt map[clock.Dot]int
	// claims says that some edit has a condition.
	claims bool
	// waits says that a plain write would mislead without its dependencies.
	waits      bool
	increments bool
	opened     Opened
	renews     bool // it edits a document that has a deadline
	// borrowsADeadline says that it must be made again if it has several keys, and spansKeys that it has: see [editor.holdOnToTheDeadline].
	borrowsADeadline, spansKeys bool
	// needsWhole says that it has named an entry that stands in for others.
	needsWhole bool
	// repeatsNames says that it has gone by all that a plain Removal names: see [Abridgement.LacksNamesFor].
	repeatsNames bool
	// extended is the record that this change continues, if any.
	extended *record
	// barring is the part that bars takeovers, if any: see deadline_yield.go.
	barring   *draft
	displaced []Displaced
}

// draft is a part, with what finishing it needs.
type draft struct {
	part
	at     int64  // the Time for its claims
	newest *Entry // the document's latest claim, whatever its verdict
	order  int
	edits  int // how many of the write's edits it has had
	// startsAfresh says that it claims what was free: an absent key, or a field that has no value.
	startsAfresh bool
	// editsATwin says that a retry created one of the incarnations that it edits.
	editsATwin bool
	// restsOn is what its lifespan needs. A write on one key has no use for either.
	restsOn []dependency
	rested  map[Path]restedOn // by the paths that it claims
	authors authors           // of the version that it claims, if they are many: see txn_version.go
}

// NewChange starts a write. Claims says whether any of its edits has a condition, or
// settles a quarantine entry.
func NewChange(claims bool) *Change {
	return &Change{txn: claims, claims: claims, parts: map[string]*draft{}}
}

// Increments reports whether the write has added to a counter.
func (c *Change) Increments() bool { return c.increments }

// Falls reports whether a finished write has lost, by verdicts that take it into account.
// One that is meant to does not count.
func (c *Change) Falls(v Verdicts) bool {
	return c.txn && v.Verdict(c.rec.id) == Falls && !c.rec.recovers()
}

// NeedsWhole reports whether an edit of an abridged document would have named some of what was left out.
// The write must then be started afresh, with that document whole.
func (c *Change) NeedsWhole() bool { return c.needsWhole }

// editor starts on the next of the write's edits.
func (c *Change) editor(key string, s *State, by Author) *editor {
	if c.rec.id == (clock.Dot{}) {
		c.rec.id, c.rec.time = by.Dot, by.Time
	}
	c.rec.last = by.Seq
	d := c.parts[key]
	if d == nil {
		d = &draft{part: part{key: key}, order: len(c.parts)}
		c.parts[key] = d
	}
	ed := &editor{State: s, found: s, change: c, draft: d, by: by}
	if s.Exists() {
		ed.into = s.lastingRoot().id
	}
	return ed
}

// dependOn makes the write wait for an entry's change, unless every replica that can
// get the write is sure to show that change already.
func (c *Change) dependOn(s *State, e *Entry, needs need) {
	if d, needed := c.dependencyOn(s, e, needs); needed {
		c.addDependency(d)
	}
}

func (c *Change) dependencyOn(s *State, e *Entry, needs need) (d dependency, needed bool) {
	c.needsWhole = c.needsWhole || e.StandsIn
	ownAndPlain := e.Writer == c.rec.id.Writer && !e.Guarded
	if c.rec.owns(e.Dot()) || ownAndPlain || !e.Guarded && s.outlook.Committed(e.Dot()) {
		return d, false
	}
	d.Dot = e.Dot()
	if e.Guarded {
		d.first = clock.Seq(e.Tag)
		if c.claims {
			d.needs = needs
		}
	}
	return d, true
}

func (c *Change) addDependency(d dependency) {
	if i, found := c.afterAt[d.txn()]; found {
		known := &c.rec.after[i]
		known.Seq, known.needs = max(known.Seq, d.Seq), max(known.needs, d.needs)
		return
	}
	if c.afterAt == nil {
		c.afterAt = map[clock.Dot]int{}
	}
	c.afterAt[d.txn()] = len(c.rec.after)
	c.rec.after = append(c.rec.after, d)
}

// Revise reports whether the edits must be made again, because it has turned out that
// they belong in a transaction, or in an earlier one. Read returns a key's entries.
//
// A depot may renew one claim thousands of times between two epochs. So a claim
// that follows only its own writer's last one, on the same paths, extends that
// transaction and writes over its slots. The extended transaction stands or falls as
// one, except that an epoch decides the part that lies within its cut.
// A release ends it: the next claim has a transaction of its own, and so its own time.
func (c *Change) Revise(outlook Outlook, read func(key string) ([]Entry, error)) (again bool, err error) {
	if !c.txn {
		if len(c.rec.after) == 0 || !c.waits && len(c.parts) == 1 {
			return false, nil
		}
		*c = Change{txn: true, parts: map[string]*draft{}}
		return true, nil
	}
	if c.borrowsADeadline && !c.spansKeys && len(c.parts) > 1 {
		*c = Change{txn: true, claims: true, spansKeys: true, parts: map[string]*draft{}}
		return true, nil
	}
	// A total that grew after an epoch had added it to the sum would count twice. And a
	// renewal needs a turn of its own, since it falls if a rival found the document expired.
	if !c.claims || c.extended != nil || c.increments || c.renews || c.rec.id.Seq != c.rec.last {
		return false, nil
	}
	d := c.drafts()[0]
	last := d.newest
	if last == nil || !last.Guarded || last.Writer != c.rec.id.Writer || outlook.Committed(last.txn()) {
		return false, nil
	}
	entries, err := read(TxnKey(last.txn()))
	if err != nil || len(entries) != 1 {
		return false, err
	}
	earlier, err := recordOf(&entries[0])
	if err != nil || d.startsAfresh && !outlook.Format().Before(epoch.Format10) || !earlier.absorbs(c.rec.after, &d.part) {
		return false, err
	}
	*c = Change{txn: true, claims: true, parts: map[string]*draft{}, extended: &earlier}
	c.rec.id, c.rec.time = earlier.id, earlier.time
	return true, nil
}

// absorbs reports whether a claim needs nothing that the transaction did not.
func (r *record) absorbs(after []dependency, p *part) bool {
	if len(r.parts) != 1 {
		return false
	}
	own := &r.parts[0]
	newDependency := func(d dependency) bool { return d.txn() != r.id && !slices.Contains(r.after, d) }
	newIncarnation := func(incarnation clock.Dot) bool {
		return !r.owns(incarnation) && !slices.Contains(own.incarnations, incarnation)
	}
	newlyDead := func(incarnation clock.Dot) bool { return !covers(own.dead, incarnation) }
	newlyLost := func(incarnation clock.Dot) bool { return !slices.Contains(own.doubtful, incarnation) }
	deletedSince := p.is(foundEmpty) && !own.is(leavesEmpty) || slices.ContainsFunc(p.dead, newlyDead)
	return slices.Equal(p.paths, own.paths) && !deletedSince && slices.Equal(p.follows, []clock.Dot{r.dot()}) &&
		!own.is(createsPlain|settles) && len(p.lapses)+len(p.sections) == 0 && !slices.ContainsFunc(p.doubtful, newlyLost) &&
		!slices.ContainsFunc(after, newDependency) && !slices.ContainsFunc(p.incarnations, newIncarnation)
}

func (c *Change) drafts() []*draft {
	drafts := make([]*draft, len(c.parts))
	for _, d := range c.parts {
		drafts[d.order] = d
	}
	return drafts
}

// Finish returns what a transaction adds to its edits: its claims, and its record.
// A plain write has a record only if it bars takeovers. That waits for nothing, and guards nothing.
func (c *Change) Finish() []Doc {
	if d := c.barring; d != nil && !c.txn {
		rec := record{id: c.rec.id, last: c.rec.last, time: c.rec.time, parts: []part{{key: d.key, flags: bars, barred: d.barred}}}
		return []Doc{{Key: TxnKey(rec.id), Entries: []Entry{rec.entry()}}}
	}
	if !c.txn {
		return nil
	}
	var docs []Doc
	for _, d := range c.drafts() {
		d.paths = outermost(d.paths)
		if c.claims && len(c.parts) > 1 {
			c.keepWhole(d)
		}
		c.rec.parts = append(c.rec.parts, d.part)
		if len(d.paths) == 0 {
			continue
		}
		doc := Doc{Key: d.key}
		for _, path := range d.paths {
			e := claimEntry(holder{incarnation: d.incarnation, path: path, released: d.is(leavesEmpty)})
			e.Writer, e.Seq = c.rec.id.Writer, c.rec.last
			e.Guarded, e.Tag = true, uint64(c.rec.id.Seq)
			e.Time, e.Value = d.at, d.withWitness(&e)
			doc.Entries = append(doc.Entries, e)
		}
		docs = append(docs, doc)
	}
	if c.extended != nil {
		now, p := &c.rec.parts[0], &c.extended.parts[0]
		if p.is(leavesEmpty) {
			p.flags |= everReleased
			p.retaken = c.rec.last
		}
		if !p.is(cutsShort) {
			p.sealed = now.sealed
		}
		p.incarnation, p.flags = now.incarnation, p.flags&^(leavesEmpty|keepsDeadline)|now.flags&(leavesEmpty|cutsShort)
		c.extended.last = c.rec.last
		c.rec = *c.extended
	}
	return append(docs, Doc{Key: TxnKey(c.rec.id), Entries: []Entry{c.rec.entry()}})
}

// keepWhole has the record say what a replay needs to keep one part of a batch with the others.
func (c *Change) keepWhole(d *draft) {
	if len(d.edited) > 0 {
		d.flags |= listsEdited
	}
	if d.editsATwin {
		d.flags |= listsHarmless
	}
	if len(d.lifespan.incarnations) == 0 || len(d.edited) == 0 && !slices.ContainsFunc(d.lifespan.incarnations, c.rec.owns) {
		return // it leaves no document, or has not written to it
	}
	d.flags |= hasLifespan
	for _, needed := range d.restsOn {
		c.addDependency(needed)
	}
}

// outermost sorts paths, and drops those that lie within another.
func outermost(paths []Path) []Path {
	if slices.Contains(paths, everyField) && !slices.Contains(paths, "") {
		return []Path{everyField}
	}
	slices.SortFunc(paths, cmp.Compare)
	out := paths[:0]
	for _, p := range paths {
		if len(out) == 0 || !p.within(out[len(out)-1]) {
			out = append(out, p)
		}
	}
	return out
}
