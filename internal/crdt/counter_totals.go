package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A claim on a counter rests on every batch that has added to it and may yet fall. After an hour's
// outage those are many thousands, and each claim would name them all again.
//
// But a claim falls with the one that it follows. So each says, by a [witness] at the end of its value,
// which of those batches it rests on. The next names only the others,
// and those in a series by its bounds: see counter_series_claim.go.

// restedOn is the witness of a claim on one path. It speaks only of the totals in that claim's incarnation.
type restedOn struct {
	incarnation clock.Dot
	witness
}

// restedOnBy reads the witnesses of a Claim: of the totals on its path, and of the version that it named.
func restedOnBy(claim *Entry) (totals witness, version authors) {
	r := wire.NewReader(claim.Value[len(holdOf(claim)):])
	if totals = readWitness(r); r.Len() > 0 {
		version.witness, version.counters = readWitness(r), r.Uvarint()
	}
	return totals, version
}

// holdOf is a Claim's value without its witness, which is of no use once the claim is decided.
func holdOf(claim *Entry) string {
	r := wire.NewReader(claim.Value)
	clock.ReadDot(r)
	if r.Bool(); r.Err() != nil {
		return claim.Value
	}
	return claim.Value[:len(claim.Value)-r.Len()]
}

// mayLeaveTheTotal reports whether entry i is the increments of a batch that stands for now, and did not claim their field.
func (s *State) mayLeaveTheTotal(i int) bool {
	e := &s.entries[i]
	return e.Kind == Shard && s.status[i].mayFall && s.isLive(i) && !s.claimedByItsTxn(e)
}

// holderOfField is the latest standing claim that includes an entry's field, if that is undecided and on the same incarnation.
func (s *State) holderOfField(e *Entry) (latest *Entry) {
	for _, p := range append(slices.Collect(e.Path.parents()), e.Path, everyField) {
		lo, _ := s.slot(&Entry{Path: p})
		for i := lo; i < len(s.entries) && s.entries[i].Kind == Claim && s.entries[i].Path == p; i++ {
			if s.inForce(i) && later(&s.entries[i], latest) {
				latest = &s.entries[i]
			}
		}
	}
	if latest == nil || !latest.Guarded || holderOf(latest).incarnation != e.Incarnation {
		return nil
	}
	return latest
}

// restOnTotals is the part of [editor.restOn] that is about such batches. The claim must have followed its rivals.
func (ed *editor) restOnTotals(paths []Path) {
	for k := 0; k < len(ed.roots) && ed.guarded; k++ {
		l := ed.roots[k]
		for _, p := range paths {
			var all tallied
			for lo, end := ed.subtree(l, subtreeOf(p)); lo < end; {
				hi := fieldEnd(ed.entries, lo)
				if ed.isCounter(hi) {
					ed.restOnTotal(&all, ed.restedOnBefore(lo), lo, hi)
				}
				lo = hi
			}
			all.missed = slices.DeleteFunc(all.missed, func(txn clock.Dot) bool { return !covers(all.saw, txn) })
			slices.SortFunc(all.missed, clock.Dot.Compare)
			if all.missed = slices.Compact(all.missed); l.id == ed.into && p != "" && uint64(len(all.missed)) < all.increments {
				if ed.draft.rested == nil {
					ed.draft.rested = map[Path]restedOn{}
				}
				ed.draft.rested[p] = restedOn{l.id, all.witness}
			}
		}
	}
}

// tallied is a witness in the making. It is worth having only if it has fewer exceptions than it speaks for increments.
type tallied struct {
	witness
	increments uint64
}

// restedOnBefore is the witness of the claim that the edit follows, on the field that starts at lo.
func (ed *editor) restedOnBefore(lo int) witness {
	totals, _ := ed.witnessesOfHolder(&ed.entries[lo])
	return totals
}

// witnessesOfHolder are those of the claim that holds an entry's field, if the edit falls with that.
func (ed *editor) witnessesOfHolder(e *Entry) (totals witness, version authors) {
	if held := ed.holderOfField(e); held != nil && ed.change.fallsWith(held) {
		return restedOnBy(held)
	}
	return totals, version
}

// restOnTotal names the batches that have added to the field from lo to hi, unless the edit already falls with them by a witness.
func (ed *editor) restOnTotal(all *tallied, before witness, lo, hi int) {
	var risen []clock.WriterID // what a cache has added up for these may include a batch that the witness missed
	for _, txn := range before.missed {
		if !slices.Contains(risen, txn.Writer) && ed.outlook.Verdict(txn) == Stands && !ed.outlook.Committed(txn) {
			risen = append(risen, txn.Writer)
		}
	}
	var last []*Entry
	bounded := ed.restOnSeries(before, lo, hi)
	for i := lo; i < hi; i++ {
		switch e := &ed.entries[i]; {
		case e.Kind != Shard || !ed.status[i].mayFall || ed.change.rec.owns(e.Dot()):
		case ed.mayLeaveTheTotal(i):
			if !before.sawStanding(e.txn()) && !bounded.has(e) || e.StandsIn && slices.Contains(risen, e.Writer) {
				ed.change.dependOn(ed.State, e, mustStand)
			}
			last, all.saw, all.increments = keepLatest(last, e), raise(all.saw, e.txn()), all.increments+total(e).count
		case ed.status[i].verdict == Waits || ed.mayYetStand(i) || ed.inForce(i) && !ed.isLive(i):
			all.missed = append(all.missed, e.txn())
		}
	}
	for _, e := range last { // for the receipt: see [Change.Follows]
		ed.change.dependOn(ed.State, &Entry{Kind: Shard, Writer: e.Writer, Tag: e.Tag, Seq: e.Seq, Guarded: true}, mustStand)
	}
}

// withWitness returns the value of one of the draft's claims. Only the first has the witness of the version.
func (d *draft) withWitness(claim *Entry) string {
	totals, found := d.rested[claim.Path]
	if !found || totals.incarnation != d.incarnation {
		totals, found = restedOn{}, false
	}
	switch {
	case d.authors.counters != 0 && d.authors.incarnation == d.incarnation && claim.Path == d.paths[0] && claim.Path != "":
		return string(wire.AppendUvarint(d.authors.append(totals.append([]byte(claim.Value))), d.authors.counters))
	case found:
		return string(totals.append([]byte(claim.Value)))
	}
	return claim.Value
}
