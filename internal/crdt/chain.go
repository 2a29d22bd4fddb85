package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// retry is the detail of a Retry entry. The retries of one quarantine entry form
// a chain, and of several that follow the same link only the first takes effect.
// Everything that a retry writes is guarded, its discard too, so a void one leaves
// no trace, and values that only it had seen stay where they were.
//
// A retry copies increments and takes the originals. Only a tally of their own lets
// them be taken exactly, so a retry and the pool never meet: no fold pools what a
// retry has copied, and a retry that comes after the pooling is void.
type retry struct {
	holder  clock.WriterID // whose values
	follows clock.Dot      // the last retry of them that the writer knew of
	final   bool
	era     uint64 // the latest of the holder's that the chain has copied from
}

func (r retry) encode() string {
	b := r.follows.Append(wire.AppendUint64(nil, uint64(r.holder)))
	return string(wire.AppendUvarint(wire.AppendBool(b, r.final), r.era))
}

func decodeRetry(s string) retry {
	r := wire.NewReader(s)
	return retry{clock.WriterID(r.Uint64()), clock.ReadDot(r), r.Bool(), r.Uvarint()}
}

// chain names a quarantine entry.
type chain struct {
	life   clock.Dot
	holder clock.WriterID
}

// link is a retry that took effect.
type link struct {
	*Entry
	retry
}

// judgeRetries plays the retries in order, and notes the end of each chain. It
// returns whether each took effect.
func (s *State) judgeRetries() (effective map[clock.Dot]bool) {
	var all []link
	for i := range s.entries {
		if e := &s.entries[i]; e.Kind == Retry {
			all = append(all, link{e, decodeRetry(e.Value)})
		}
	}
	if len(all) == 0 {
		return nil
	}
	slices.SortFunc(all, func(a, b link) int {
		return cmp.Or(compareTrueFirst(a.final, b.final), cmp.Compare(a.Time, b.Time), a.Dot().Compare(b.Dot()))
	})
	s.lastLinks, effective = map[chain]link{}, map[clock.Dot]bool{}
	for _, r := range all {
		effective[r.Dot()] = false
	}
	for _, r := range all {
		var end clock.Dot
		if last, ok := s.lastLinks[chain{r.Life, r.holder}]; ok {
			end = last.Dot()
		}
		if r.follows == end && (r.final || s.canTake(r, effective)) {
			s.lastLinks[chain{r.Life, r.holder}], effective[r.Dot()] = r, true
		}
	}
	return effective
}

// canTake reports whether the increments that a retry copied are still where it
// found them. If not, they count somewhere else, and the copy must not.
func (s *State) canTake(r link, effective map[clock.Dot]bool) bool {
	l, tookForLoser := s.life(r.Life), false
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		if e.Dot() != r.Dot() {
			continue
		}
		tookForLoser = tookForLoser || e.Kind == Lost
		if e.Kind != Take {
			continue
		}
		if tookForLoser && l.final {
			return false
		}
		present := s.totals(s.field(i))
		for _, copied := range decodeReadings(e.Value) {
			at, here := slices.BinarySearchFunc(present, copied, compareTally)
			switch {
			case copied.Writer == 0: // the pool, which must not have grown
				here = here && present[at].count == copied.count
			case copied.era >= retryEra: // itself a copy, which may be void or lost
				took, listed := effective[copied.Dot]
				here = here && (took || !listed)
			default:
				here = here || !s.known.Covers(copied.Dot)
			}
			if !here {
				return false
			}
		}
	}
	return true
}

// copied reports whether a retry may have copied from a writer's tally.
func (s *State) copied(tally *Entry) bool {
	last, ok := s.lastLinks[chain{tally.Life, tally.Writer}]
	return ok && tally.Tag <= last.era
}

// retries keeps the end of each chain for ever, in some fifty bytes: a depot
// that retried the same entry may come back after any length of time.
func (f *folder) retries() {
	for _, last := range f.lastLinks { // Fold sorts them
		kept := *last.Entry
		kept.Value = retry{holder: last.holder, final: true, era: last.era}.encode()
		f.out = append(f.out, kept)
	}
}
