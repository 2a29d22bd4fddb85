package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Changes that turn up after they were given up are merged with their document on trial, and whatever
// they would add to it or take from it is listed. Several depots may list the same increments, and a later total of
// their writer's may bring them too. So each listed Shard names its originals, and its copies count as theirs would.

// recovered is the Value of a Create that [Change.Recover] made.
const recovered = "r"

// hadTheyLanded is an outlook in which the transactions of some changes that were given up stand.
type hadTheyLanded struct {
	Outlook
	givenUp map[clock.Dot]bool // those changes, and their transactions
}

func (o hadTheyLanded) Committed(d clock.Dot) bool { return !o.givenUp[d] && o.Outlook.Committed(d) }

func (o hadTheyLanded) Verdict(txn clock.Dot) Verdict {
	if o.givenUp[txn] {
		return Stands
	}
	return o.Outlook.Verdict(txn)
}

// Recoverable returns the net effect of some changes of one writer that were given up, less whatever
// this document has made moot since. They must be in slot order. The result is for [Change.Recover].
func (s *State) Recoverable(givenUp []Entry) (left []Entry) {
	if givenUp = withoutRetries(givenUp); len(givenUp) == 0 {
		return nil
	}
	trial, at := hadTheyLanded{s.outlook, map[clock.Dot]bool{}}, int64(0)
	for i := range givenUp {
		e := &givenUp[i]
		if trial.givenUp[e.Dot()], at = true, max(at, e.Time); e.Guarded {
			trial.givenUp[e.txn()] = true
		}
	}
	merged, sets, adds := Resolve(Join(nil, s.entries, givenUp), trial), map[Path]bool{}, map[Path]bool{}
	for i, e := range merged.entries {
		if !trial.givenUp[e.Dot()] || !merged.isLive(i) && !merged.mayShowAgain(i, trial) || s.overwritten(&e) {
			continue
		}
		switch {
		case e.Kind == Shard:
			if parcels := s.uncounted(merged, &e); len(parcels) > 0 {
				e.Value = shardOf(parcels)
				left, adds[e.Path] = append(left, e), true
			}
		case e.Kind.class() == Value:
			left, sets[e.Path] = append(left, e), true
		case e.Kind == Expiry, e.Kind == Create && !s.Exists():
			left = append(left, e)
		}
	}
	if len(left) == 0 && s.Exists() && !merged.Exists() {
		return []Entry{{Kind: End, Time: at}}
	}
	unseen := s.unseenBy(merged, trial)
	for _, l := range s.leaves {
		switch then := merged.shown(l.path); {
		case l.beaten || sets[l.path] || unseen[l.path]:
		case adds[l.path] && (then == nil || then.form == formCount && merged.hasReset(l.path, trial)):
			left = append(left, Entry{Path: l.path, Kind: Value, Time: at, Value: "0"}) // the counter began afresh
		case then == nil || !adds[l.path] && then.text != l.text && merged.hasRemoved(&l, trial):
			left = append(left, Entry{Path: l.path, Kind: Removal, Time: at})
		}
	}
	return left
}

// mayShowAgain reports whether entry i is a value that a transaction has replaced, where one may yet fall.
func (s *State) mayShowAgain(i int, trial hadTheyLanded) bool {
	e := &s.entries[i]
	if e.Kind.class() != Value || !s.inForce(i) || s.status[i].wear != shadowed {
		return false
	}
	l := s.incarnation(e.Incarnation)
	for k := l.lo; k < l.hi; k++ {
		by := &s.entries[k]
		replaces := (by.Kind == End || by.Path == e.Path) && covers(by.CausalContext, e.Dot()) || sameSort(by, e) && by.Seq > e.Seq
		if replaces && s.inForce(k) && s.status[k].mayFall && !trial.givenUp[by.Dot()] {
			return true
		}
	}
	return false
}

// unseenBy has the fields that the changes on trial would only send to the quarantine, and the objects that
// hold those. Their writer had not seen them, so to list their removal would have a retry erase them.
func (s *State) unseenBy(merged *State, trial hadTheyLanded) map[Path]bool {
	unseen := map[Path]bool{}
	for _, l := range s.leaves {
		if l.beaten || l.form == formObject || merged.isRoot(l.from.Incarnation) {
			continue
		}
		if i, found := merged.slot(l.from); found && merged.isLive(i) && !merged.hasResetIn(l.from, trial) {
			unseen[l.path] = true
			for above := range l.path.parents() {
				unseen[above] = true
			}
		}
	}
	return unseen
}

// hasRemoved reports whether the changes on trial took what a leaf shows, though others have left something in its field.
func (s *State) hasRemoved(l *leaf, trial hadTheyLanded) bool {
	resets := func(e Entry) bool { return e.Kind == Reset && e.Path == l.path && trial.givenUp[e.Dot()] }
	if l.added.count > 0 && slices.ContainsFunc(s.entries, resets) {
		return true
	}
	i, found := s.slot(l.from)
	return found && l.form == formValue && s.status[i].wear == removed
}

// hasResetIn reports whether one of the changes on trial set aside the increments in an entry's field.
func (s *State) hasResetIn(field *Entry, trial hadTheyLanded) bool {
	lo, hi := s.field(field.Incarnation, field.Path)
	return slices.ContainsFunc(s.entries[lo:hi], func(e Entry) bool { return e.Kind == Reset && trial.givenUp[e.Dot()] })
}

// withoutRetries leaves out retries and discards, since their entries are still listed.
func withoutRetries(entries []Entry) []Entry {
	settles := map[clock.Seq]bool{}
	for i := range entries {
		settles[entries[i].Seq] = settles[entries[i].Seq] || entries[i].Kind == Settle
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return settles[e.Seq] })
}

// overwritten reports whether an entry's own writer went on to set or remove its field, or to delete
// its incarnation. A fold drops the causal contexts that would say so.
func (s *State) overwritten(e *Entry) bool {
	for _, later := range []Entry{{Kind: End}, {Kind: Value, Path: e.Path}, {Kind: Removal, Path: e.Path}} {
		later.Incarnation, later.Writer = e.Incarnation, e.Writer
		if i, found := s.slot(&later); found && s.entries[i].Seq > e.Seq && !isClearing(&s.entries[i]) {
			return true
		}
	}
	return false
}

// uncounted is the part of a running total that the document does not have, and that nothing had set aside in the merged one.
func (s *State) uncounted(merged *State, shard *Entry) []parcel {
	if parcels := recoveredFrom(shard); parcels != nil { // it was a listing that damage took in its turn
		return parcels
	}
	seen := merged.accountedFor(merged.field(shard.Incarnation, shard.Path))
	if i, found := s.slot(shard); found {
		seen.raise(readingOf(&s.entries[i]))
	}
	return merged.parcelsLeft(shard, seen)
}

// hasReset reports whether one of the changes on trial took away what a counter had.
func (s *State) hasReset(p Path, trial hadTheyLanded) bool {
	return slices.ContainsFunc(s.entries, func(e Entry) bool {
		return trial.givenUp[e.Dot()] && (e.Kind == End || e.Path == p && (e.Kind == Reset || e.Kind == Removal))
	})
}

// shardOf is the Value of a Shard that lists some increments: their amount, and then which they are.
func shardOf(parcels []parcel) string {
	return string(appendParcels(amountOf(parcels).append(nil), parcels))
}

// amountOf adds up some parcels, of which none is of a sum.
func amountOf(parcels []parcel) amount { return scaleOf(nil, parcels).set(parcels).amount() }

// recoveredFrom is the increments that such a Shard stands for, and nil for any other.
func recoveredFrom(shard *Entry) []parcel {
	r := wire.NewReader(shard.Value)
	if readAmount(r); r.Len() == 0 || shard.Writer == 0 {
		return nil
	}
	return readParcels(r)
}

// hasRecoveredIncrements reports whether an entry has such a Shard, or a copy of one.
func (s *State) hasRecoveredIncrements(h *Held) bool {
	return slices.ContainsFunc(h.totals, func(t cell) bool {
		c := s.copies.of(t.Entry)
		return recoveredFrom(t.Entry) != nil || c != nil && c.by.is(copiesRecovered)
	})
}

// leftOfRecovered is those of such a Shard's increments that do not count already, and that no other listing
// has before it. One that follows a set keeps them all, since its retry would start the counter afresh.
func (s *State) leftOfRecovered(shard *Entry) []parcel {
	own := recoveredFrom(shard)
	if _, sets := s.slot(&Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Value, Writer: shard.Writer, Tag: shard.Tag}); sets {
		return own
	}
	elsewhere := s.inTheirTotals(nil, own, shard.Path)
	for _, c := range s.copies.counters[shard.Path] {
		if c.by.stands && c.by.is(copiesRecovered) {
			elsewhere = append(elsewhere, c.increments...)
		}
	}
	for i := 0; i < len(s.entries) && CompareSlot(&s.entries[i], shard) < 0; i++ {
		if e := &s.entries[i]; e.Kind == Shard && e.Path == shard.Path && s.status[i].wear == live {
			elsewhere = append(elsewhere, recoveredFrom(e)...)
		}
	}
	sc := scaleOf(s.outlook.Cuts(), own, elsewhere)
	return sc.within(own, sc.set(own).without(sc.set(elsewhere)))
}

// inTheirTotals adds to dst what the document has of the running totals that some recovered increments are part of.
func (s *State) inTheirTotals(dst, parcels []parcel, p Path) []parcel {
	for _, pc := range parcels {
		for _, r := range pc.upto.open {
			if i, found := s.slot(&Entry{Incarnation: pc.lay, Path: p, Kind: Shard, Writer: r.Writer, Tag: r.tag}); found && !s.entries[i].Guarded {
				dst = append(dst, parcelOfTotal(pc.lay, readingOf(&s.entries[i]), amount{}))
			}
		}
	}
	return dst
}

// carriedAnyway is [State.inTheirTotals] for the recovered ones among some copies.
func (s *State) carriedAnyway(family []*copied) (carried []parcel) {
	for _, c := range family {
		if c.by.is(copiesRecovered) {
			carried = s.inTheirTotals(carried, c.increments, c.path)
		}
	}
	return carried
}

// Recover returns the entries that list what [State.Recoverable] gave. They are a transaction that
// creates a document and always falls, so the quarantine lists, retries and discards them as it does any other.
func (c *Change) Recover(key string, s *State, left []Entry, by Author) []Entry {
	ed := c.editor(key, s, by)
	ed.draft.flags = recovers
	var at int64
	latest, added := map[Path]*Entry{}, map[Path][]parcel{}
	for i := range left {
		e := &left[i]
		at = max(at, e.Time)
		if known := latest[e.Path]; e.Kind == Shard {
			added[e.Path] = append(added[e.Path], recoveredFrom(e)...)
		} else if e.Kind != Create && (known == nil || e.Seq > known.Seq) {
			latest[e.Path] = e
		}
	}
	ed.emit(Entry{Incarnation: by.Dot, Kind: Create, Time: at, Value: recovered})
	for path, e := range latest {
		copied := Entry{Incarnation: by.Dot, Path: path, Kind: e.Kind, Time: e.Time}
		switch e.Kind {
		case End:
			copied.CausalContext = []clock.Dot{by.Dot}
		case Expiry:
			t := lifetimeOf(e)
			copied.Value = lifetime{deadline: t.deadline, ttl: t.ttl}.encode()
		case Value:
			copied.Value = e.Value
		}
		ed.emit(copied)
	}
	for path, parcels := range added {
		ed.emit(Entry{Incarnation: by.Dot, Path: path, Kind: Shard, Time: at, Value: shardOf(parcels)})
	}
	return Squash(ed.out)
}

// recovers reports whether the transaction is one that [Change.Recover] made.
func (r *record) recovers() bool { return len(r.parts) > 0 && r.parts[0].is(recovers) }
