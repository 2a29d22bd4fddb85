package crdt

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Increments have no names of their own, so a note says which it copied by two sightings. This file is
// the arithmetic of those. Say one retry had A's total from 0 to 5, and another had it from 3 to 8.
// They share 3 to 5. If the other instead had a sum that A's total has joined, they share 0 to 5.

// parcel is the increments of one field that one sighting accounts for, and another does not.
// It is part of one running total, or else part of a sum.
type parcel struct {
	lay        clock.Dot // the incarnation
	from, upto sighting
}

func parcelOfTotal(lay clock.Dot, r reading, from amount) parcel {
	start := r
	start.amount = from
	return parcel{lay, sighting{open: []reading{start}}, sighting{open: []reading{r}}}
}

func (pc *parcel) isOfATotal() bool {
	return pc.upto.sum.count == 0 && len(pc.upto.open) == 1 && len(pc.from.open) == 1
}

func appendSighting(b []byte, v sighting) []byte {
	if v.deadline, v.start = 0, nil; v.isEmpty() {
		return wire.AppendString(b, "")
	}
	return wire.AppendString(b, v.encode())
}

func readSighting(r *wire.Reader) sighting {
	if text := r.Text(); text != "" {
		return sightingOf(&Entry{Value: text})
	}
	return sighting{}
}

func appendParcels(b []byte, all []parcel) []byte {
	b = wire.AppendUvarint(b, uint64(len(all)))
	for _, pc := range all {
		b = appendSighting(appendSighting(pc.lay.Append(b), pc.from), pc.upto)
	}
	return b
}

func readParcels(r *wire.Reader) (all []parcel) {
	for range r.Count(3) {
		all = append(all, parcel{clock.ReadDot(r), readSighting(r), readSighting(r)})
	}
	return all
}

// totalID names a running total. With writer zero it is the rest of a sum: what no total on the [scale] accounts for.
// With one of the highest tags, it is likewise the rest of one of that writer's series.
type totalID struct {
	lay    clock.Dot
	writer clock.WriterID
	tag    uint64
}

// scale has the highest reading of each total that some parcels tell of, by incarnation.
// A sum that a total has joined holds all of that reading, so the scale lets them be compared.
type scale struct {
	highest map[clock.Dot]*sighting
	cuts    *Cuts
}

func (sc scale) add(all []parcel) {
	for _, pc := range all {
		if sc.highest[pc.lay] == nil {
			sc.highest[pc.lay] = new(sighting)
		}
		for _, r := range slices.Concat(pc.from.open, pc.upto.open) {
			if r.count > 0 {
				sc.highest[pc.lay].raise(r)
			}
		}
		for _, p := range slices.Concat(pc.from.prefixes, pc.upto.prefixes) {
			for _, r := range p.missed {
				if r.joined {
					sc.highest[pc.lay].raise(r)
				}
			}
		}
	}
}

// reach is how much of a total a sighting accounts for, given the highest reading of it.
func (v *sighting) reach(highest reading, cuts *Cuts) (a amount, inSum bool) {
	if v.hasInAPrefix(highest) {
		return highest.amount, false
	}
	if i, found := slices.BinarySearchFunc(v.open, highest, compareTotals); found {
		return v.open[i].amount, false
	}
	if v.reaches(highest.Dot, cuts) {
		return highest.amount, true
	}
	return amount{}, false
}

// piece is some consecutive increments of one total.
type piece struct{ from, upto amount }

// increments is a set of them. Invariant: each total's pieces are in order, and do not touch.
type increments map[totalID][]piece

// set returns the increments of some parcels, which must be on the scale.
func (sc scale) set(all []parcel) increments {
	set := increments{}
	for _, pc := range all {
		if pc.isOfATotal() {
			r := pc.upto.open[0]
			set.addPiece(totalID{pc.lay, r.Writer, r.tag}, piece{pc.from.open[0].amount, r.amount})
			continue
		}
		rest := piece{pc.from.withoutSeries(), pc.upto.withoutSeries()}
		sc.addSeries(set, &pc)
		for _, highest := range sc.highest[pc.lay].open {
			from, wasSummed := pc.from.reach(highest, sc.cuts)
			upto, isSummed := pc.upto.reach(highest, sc.cuts)
			if wasSummed && highest.series == 0 {
				rest.from = rest.from.beyond(from)
			}
			if isSummed && highest.series == 0 {
				rest.upto = rest.upto.beyond(upto)
			}
			set.addPiece(totalID{pc.lay, highest.Writer, highest.tag}, piece{from, upto})
		}
		set.addPiece(totalID{lay: pc.lay}, rest)
	}
	return set
}

// withoutSeries is the sighting's own sum, less its portions.
func (v *sighting) withoutSeries() amount {
	sum := v.sum
	for _, p := range v.portions {
		sum = sum.beyond(p.amount)
	}
	return sum
}

// summedOf is how far the sighting reaches in a sum's portion of one series, but for its exceptions.
func (v *sighting) summedOf(id seriesID) portion {
	if i, found := findPrefix(v.prefixes, id); found && v.prefixes[i].summed.last > v.portions.of(id).last {
		return v.prefixes[i].summed
	}
	return v.portions.of(id)
}

// addSeries adds what a parcel of a sum has of each series. That is like one running total, once those on the scale are taken out.
func (sc scale) addSeries(set increments, pc *parcel) {
	var all []seriesID
	for _, p := range pc.upto.portions {
		all = append(all, p.seriesID)
	}
	for _, p := range pc.upto.prefixes {
		all = append(all, p.seriesID)
	}
	slices.SortFunc(all, seriesID.compare)
	for _, id := range slices.Compact(all) {
		from, upto := pc.from.summedOf(id), pc.upto.summedOf(id)
		for _, highest := range sc.highest[pc.lay].open {
			at, isOpen := slices.BinarySearchFunc(pc.upto.open, highest, compareTotals)
			if fell := isOpen && pc.upto.open[at].count == 0; fell || highest.seriesID() != id {
				continue
			}
			for _, end := range [...]*portion{&from, &upto} {
				if highest.Seq <= end.last {
					end.amount = end.beyond(highest.amount)
				}
			}
		}
		set.addPiece(totalID{pc.lay, id.writer, math.MaxUint64 - uint64(id.number)}, piece{from.amount, upto.amount})
	}
}

func (set increments) addPiece(id totalID, p piece) {
	if p.upto.count <= p.from.count {
		return
	}
	var pieces []piece
	for _, other := range set[id] {
		if other.upto.count < p.from.count || p.upto.count < other.from.count {
			pieces = append(pieces, other)
			continue
		}
		if other.from.count < p.from.count {
			p.from = other.from
		}
		if other.upto.count > p.upto.count {
			p.upto = other.upto
		}
	}
	at, _ := slices.BinarySearchFunc(pieces, p, func(a, b piece) int { return cmp.Compare(a.from.count, b.from.count) })
	set[id] = slices.Insert(pieces, at, p)
}

func (set increments) add(other increments) {
	for id, pieces := range other {
		for _, p := range pieces {
			set.addPiece(id, p)
		}
	}
}

func (set increments) without(other increments) increments {
	left := increments{}
	for id, pieces := range set {
		for _, p := range pieces {
			for _, hole := range other[id] {
				if hole.upto.count > p.from.count && hole.from.count < p.upto.count {
					left.addPiece(id, piece{p.from, hole.from})
					p.from = hole.upto
				}
			}
			left.addPiece(id, p)
		}
	}
	return left
}

func (set increments) meets(other increments) bool {
	return set.without(other).amount().count < set.amount().count
}

func (set increments) amount() (sum amount) {
	for _, pieces := range set {
		for _, p := range pieces {
			sum = sum.plus(p.upto.beyond(p.from))
		}
	}
	return sum
}

// within cuts some parcels down to a set. One of a sum cannot be cut, and stays whole if it meets the set.
func (sc scale) within(all []parcel, set increments) (kept []parcel) {
	for _, pc := range all {
		own := sc.set([]parcel{pc})
		if !pc.isOfATotal() {
			if own.meets(set) {
				kept = append(kept, pc)
			}
			continue
		}
		r := pc.upto.open[0]
		for _, p := range own.without(own.without(set))[totalID{pc.lay, r.Writer, r.tag}] {
			r.amount = p.upto
			kept = append(kept, parcelOfTotal(pc.lay, r, p.from))
		}
	}
	return kept
}

func scaleOf(cuts *Cuts, lists ...[]parcel) scale {
	sc := scale{map[clock.Dot]*sighting{}, cuts}
	for _, list := range lists {
		sc.add(list)
	}
	return sc
}

// overlap reports whether two lists of parcels share an increment.
func overlap(a, b []parcel, cuts *Cuts) bool {
	sc := scaleOf(cuts, a, b)
	return sc.set(a).meets(sc.set(b))
}
