package crdt

import (
	"cmp"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A pool no longer says whose increments it holds, so two Takes' readings of it can be
// added only where they are certainly disjoint. One thing is certain: a pool only grows,
// so a tally that stood beside a pool of some size is no part of any pool up to that size.
//
// That unites exactly the Takes that saw one pool, until a fold sums them into one
// reading. Folds do that to sets, which are many: of two concurrent ones, a few increments
// that only the lesser saw may then stay counted, once. To do better takes a bit for every
// writer that the counter has ever had. Discards are rare, and folds keep their shares.

// share is what some Takes, which all saw one pool, took of that and of the tallies beside it.
type share struct {
	size   uint64 // how many increments the pool had
	within amount
	beside readings
}

// isSummary reports whether a Take is a fold's sum of all those before it.
func isSummary(take *Entry) bool { return take.Writer == 0 && take.Tag == 0 }

// shareOf reads a Take. The sequence number of its pool reading is the pool's size,
// unless it took the whole.
func shareOf(take *Entry) share {
	sh := share{beside: decodeReadings(take.Value)}
	if len(sh.beside) > 0 && sh.beside[0].Writer == 0 {
		pool := sh.beside[0]
		sh = share{max(uint64(pool.Seq), pool.count), pool.amount, sh.beside[1:]}
	}
	if isSummary(take) {
		sh.size = math.MaxUint64 // it may have taken any part
	}
	return sh
}

// encode is the inverse of [shareOf].
func (sh share) encode() string {
	if sh.size == 0 {
		return sh.beside.encode()
	}
	return readings{{Dot: clock.Dot{Seq: clock.Seq(sh.size)}, amount: sh.within}}.encode() + sh.beside.encode()
}

// shares has one for each size of pool, the largest first.
type shares []share

func (ss shares) with(sh share) shares {
	i, ok := slices.BinarySearchFunc(ss, sh, func(a, b share) int { return cmp.Compare(b.size, a.size) })
	switch {
	case ok:
		ss[i].within, ss[i].beside = larger(ss[i].within, sh.within), ss[i].beside.united(sh.beside)
	case sh.within.count > 0 || len(sh.beside) > 0:
		return slices.Insert(ss, i, sh)
	}
	return ss
}

// taken is the most of today's pool that the shares can be shown to have taken.
// All their readings must be of tallies that have since been pooled.
func (ss shares) taken() (most amount) {
	var outside readings
	for _, sh := range ss {
		outside = outside.united(sh.beside)
		sum := sh.within
		for _, r := range outside {
			sum = sum.plus(r.amount)
		}
		most = larger(most, sum)
	}
	return most
}

// isGone reports whether a fold has done away with a reading's tally, given those that are
// present. If there is a pool, that is where it went, unless a retry wrote it.
func (s *State) isGone(r reading, present readings) bool {
	_, here := slices.BinarySearchFunc(present, r, compareTally)
	return !here && s.known.Covers(r.Dot)
}

// shares keeps the shares of a field's discards, so that a late discard finds the
// same whichever folds came between. Once the life has ended it keeps those of
// all Takes, as few more can come.
func (f *folder) shares(lo, hi int, taken readings, ended bool) {
	var kept shares
	for i := lo; i < hi; i++ {
		e := &f.entries[i]
		if e.Kind != Take || f.status[i] != live || isSummary(e) {
			continue
		}
		if keptBefore, discards := e.Writer == 0, len(e.Marks) > 0 && !f.isRetry(e); !ended && !keptBefore && !discards {
			continue
		}
		sh, present := shareOf(e), f.totals(lo, hi)
		sh.beside = slices.DeleteFunc(sh.beside, func(r reading) bool {
			// A reading that is only repeated must not come into force by being pooled.
			mayBePooled := !ended && r.count <= taken.at(r).count
			return r.era >= retryEra || !mayBePooled && !f.isGone(r, present)
		})
		kept = kept.with(sh)
	}
	for i, sh := range kept {
		f.out = append(f.out, Entry{Life: f.entries[lo].Life, Path: f.entries[lo].Path, Kind: Take, Tag: uint64(i + 1), Value: sh.encode()})
	}
}
