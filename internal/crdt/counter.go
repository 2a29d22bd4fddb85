package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A counter is a field with tallies. Each is one writer's running total during
// one era, the time that the writer spent on one epoch, so applying it twice is
// harmless. Marks cannot replace part of a running total, so a write that sets
// or removes a counter leaves a Take: its readings of the totals. What shows is
// each total beyond its highest reading.
//
// Tallies would pile up for ever, so once two are finished a fold adds them into
// the pool, a tally of writer zero. A reading that arrives after its tally was
// pooled counts toward its Take's reading of the pool: see [share].

// retryEra is set in the era of a tally that a retry wrote. Such a tally is
// never pooled, as a missing one might have been void rather than pooled.
const retryEra = 1 << 62

// Eras holds, for each writer, the latest era in which a snapshot has seen it
// increment. Its tallies of earlier eras are finished.
type Eras map[clock.WriterID]uint64

// Note raises the eras by a document's entries.
func (eras Eras) Note(entries []Entry) {
	for i := range entries {
		if e := &entries[i]; e.Kind == Tally && !e.Guarded && e.Tag > eras[e.Writer] {
			eras[e.Writer] = e.Tag
		}
	}
}

// reading is how far a tally had come.
type reading struct {
	clock.Dot // the last increment seen
	era       uint64
	amount
}

func compareTally(a, b reading) int {
	return cmp.Or(cmp.Compare(a.Writer, b.Writer), cmp.Compare(a.era, b.era))
}

func readingOf(e *Entry) reading { return reading{e.Dot(), e.Tag, total(e)} }

// readings is a Take's detail. Invariant: in tally order, one for each tally.
type readings []reading

func (rs readings) encode() string {
	var b []byte
	for _, r := range rs {
		b = r.amount.append(wire.AppendUvarint(r.Dot.Append(b), r.era))
	}
	return string(b)
}

func decodeReadings(s string) readings {
	var rs readings
	for r := wire.NewReader(s); r.Len() > 0; {
		rs = append(rs, reading{clock.ReadDot(r), r.Uvarint(), readAmount(r)})
	}
	return rs
}

// raised returns rs with r, unless it has a higher reading of that tally.
func (rs readings) raised(r reading) readings {
	i, ok := slices.BinarySearchFunc(rs, r, compareTally)
	switch {
	case !ok && r.count > 0:
		return slices.Insert(rs, i, r)
	case ok && larger(rs[i].amount, r.amount) == r.amount:
		rs[i] = r
	}
	return rs
}

// united returns rs raised by each of others.
func (rs readings) united(others readings) readings {
	for _, r := range others {
		rs = rs.raised(r)
	}
	return rs
}

// of is the reading of one tally, or zero.
func (rs readings) of(tally *Entry) amount { return rs.at(reading{Dot: tally.Dot(), era: tally.Tag}) }

// pool is the reading of the pool, or zero.
func (rs readings) pool() amount { return rs.at(reading{}) }

// at is the reading of the tally that r reads, or zero.
func (rs readings) at(r reading) amount {
	if i, ok := slices.BinarySearchFunc(rs, r, compareTally); ok {
		return rs[i].amount
	}
	return amount{}
}

// taken unites the Takes in force among a field's entries.
func (s *State) taken(lo, hi int) readings {
	return s.takenBy(lo, hi, func(*Entry) bool { return true })
}

func (s *State) takenBy(lo, hi int, counts func(take *Entry) bool) readings {
	if s.entries[hi-1].Kind != Take {
		return nil
	}
	present := s.totals(lo, hi)
	var all readings
	var pooled shares
	for i := lo; i < hi; i++ {
		if s.entries[i].Kind != Take || s.status[i] != live || !counts(&s.entries[i]) {
			continue
		}
		// A discard marks the one writer whose tallies it takes. It repeats other
		// readings only for the pool's sake: whatever took those may yet be void.
		only, sh := s.entries[i].Marks, shareOf(&s.entries[i])
		named := sh.beside
		sh.beside = named[:0]
		for _, r := range named {
			switch {
			case s.isGone(r, present):
				if r.era < retryEra {
					sh.beside = append(sh.beside, r)
				}
			case len(only) == 0 || covers(only, r.Dot):
				all = all.raised(r)
			}
		}
		pooled = pooled.with(sh)
	}
	return all.raised(reading{amount: pooled.taken()})
}

// totals reads every tally among a field's entries, taken or not.
func (s *State) totals(lo, hi int) readings {
	var rs readings
	for i := lo; i < hi; i++ {
		if s.entries[i].Kind == Tally && s.status[i] != void {
			rs = append(rs, readingOf(&s.entries[i]))
		}
	}
	return rs
}

// applyTakes marks as replaced the tallies in entry i's field that have nothing
// left. It returns the end of the field.
func (s *State) applyTakes(i int) int {
	lo, hi := s.field(i)
	taken := s.taken(lo, hi)
	for j := lo; j < hi; j++ {
		if e := &s.entries[j]; e.Kind == Tally && total(e).count <= taken.of(e).count {
			s.replace(j)
		}
	}
	return hi
}

// remainder sums what is left of the tallies among cells, which share a path.
func (s *State) remainder(cells []int) (sum amount) {
	var taken readings
	lo, hi := 0, 0
	for _, i := range cells {
		if e := &s.entries[i]; e.Kind == Tally {
			if i < lo || i >= hi {
				lo, hi = s.field(i)
				taken = s.taken(lo, hi)
			}
			sum = sum.plus(total(e).beyond(taken.of(e)))
		}
	}
	return sum
}
