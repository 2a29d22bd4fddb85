package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Fold returns what the next snapshot must keep of a document, given all its
// entries up to the cut and the parent epoch's eras. It drops replaced values,
// marks whose targets are inside the cut, and ended lives with nothing left to
// hold. It makes the outcome of claims final. An empty result forgets the key.
//
// The result depends only on which changes the cut covers, and not on whether
// they came one by one or as runs: a run's entry may repeat marks from before
// the parent's cut, but those are either dropped here or kept there already.
func Fold(entries []Entry, cut Known, eras Eras) []Entry {
	return new(State).Fold(nil, entries, cut, eras)
}

// Fold is the function of that name, for a caller with many documents. It
// overwrites dst with the result, and s with its working.
func (s *State) Fold(dst, entries []Entry, cut Known, eras Eras) []Entry {
	s.weigh(entries, cut)
	f := folder{s, eras, slices.Grow(dst[:0], len(entries))}
	for i := range f.lives {
		f.life(&f.lives[i])
	}
	f.retries()
	if !slices.IsSortedFunc(f.out, func(a, b Entry) int { return CompareSlot(&a, &b) }) {
		f.out = Squash(f.out)
	}
	return f.out
}

type folder struct {
	*State
	eras Eras
	out  []Entry
}

func (f *folder) life(l *life) {
	start := len(f.out)
	if l.born != nil {
		f.out = append(f.out, *l.born)
	}
	pending := f.pendingMarks(l)
	if l.fate == lost {
		f.out = append(f.out, Entry{Life: l.id, Kind: Lost, Marks: pending})
	} else if l.ended || len(pending) > 0 {
		f.out = append(f.out, Entry{Life: l.id, Kind: End, Marks: pending})
	}
	bare := len(f.out)
	for i := l.lo; i < l.hi; i++ {
		if f.status[i] == undecided {
			f.out = append(f.out, f.entries[i])
		}
	}
	for i := l.lo; i < l.hi; i++ {
		if kind := f.entries[i].Kind; kind >= Tally {
			i = f.counter(l, i) - 1
		} else if kind >= Value {
			f.value(i)
		}
	}
	// Forgetting an early birth, even of a life that has ended, would put into force
	// the entries that it guards.
	needed := len(f.out) > bare || len(pending) > 0 || !f.known.Covers(l.id) || l.early ||
		l.fate == orphaned || l.fate == standing && !l.isPatch() || f.birthIsHeld(l)
	if !needed {
		f.out = f.out[:start]
		if l.fate == lost && !l.isPatch() { // so that a late edit is listed for the right reason
			f.out = append(f.out, Entry{Life: l.id, Kind: Lost})
		}
	} else if l.born != nil && l.fate != orphaned {
		b := l.birth
		b.final = b.final || l.fate == standing
		if b != decodeBirth(l.born.Value) {
			f.out[start].Value = b.encode()
		}
		f.out[start].Marks = unknown(l.born.Marks, f.known)
	}
}

// pendingMarks unites the marks of the life's Ends and Losts whose targets have
// yet to arrive.
func (f *folder) pendingMarks(l *life) []clock.Dot {
	var marks []clock.Dot
	for i := l.lo; i < l.hi && f.entries[i].Kind <= Lost; i++ {
		if f.entries[i].Kind != Birth && f.status[i] == live {
			marks = joinMarks(marks, unknown(f.entries[i].Marks, f.known))
		}
	}
	return marks
}

func (f *folder) value(i int) {
	if f.status[i] > replaced {
		return
	}
	e := f.entries[i]
	e.Marks = unknown(e.Marks, f.known)
	if f.status[i] == replaced {
		e.Kind, e.Value, e.Far = Removal, "", 0
	}
	if e.Kind != Removal || len(e.Marks) > 0 {
		f.out = append(f.out, e)
	}
}

// counter folds the tallies and takes of the field that has entry i, and
// returns the end of that field.
//
// A standing life keeps its pool for good, even when all of it is taken: a late
// Take will read it from the beginning. A life that has ended pools no more, so that
// what remains keeps its writer's name in quarantine. While its pool is held it drops no
// spent tally either, which a late Take would look for there. What a [retry] has copied
// is never pooled.
func (f *folder) counter(l *life, i int) int {
	lo, hi := f.field(i)
	taken := f.taken(lo, hi)
	ended := l.fate == deleted || l.fate == lost
	poolHeld := f.entries[i].Kind == Tally && f.entries[i].Writer == 0 && f.status[i] == live
	gathers := l.fate == standing && f.poolSavesRoom(lo, hi)
	pool := Entry{Life: l.id, Path: f.entries[i].Path, Kind: Tally}
	var pooled, poolTaken amount
	poolAt := len(f.out)
	keep := slices.DeleteFunc(slices.Clone(taken), func(r reading) bool { return r.Writer == 0 })
	for ; i < hi && f.entries[i].Kind == Tally; i++ {
		if f.status[i] > replaced {
			continue
		}
		e := &f.entries[i]
		spent := ended && f.status[i] == replaced && (e.Guarded || !poolHeld)
		if e.Writer == 0 || gathers && f.poolable(e) {
			pooled, poolTaken, pool.Time = pooled.plus(total(e)), poolTaken.plus(taken.of(e)), max(pool.Time, e.Time)
		} else if !spent || !f.finished(e) {
			f.out = append(f.out, *e)
			continue
		}
		keep = slices.DeleteFunc(keep, func(r reading) bool { return r.Writer == e.Writer && r.era == e.Tag })
	}
	if pooled.count > poolTaken.count || pooled.count > 0 && l.fate == standing {
		pool.Value = string(pooled.append(nil))
		f.out = slices.Insert(f.out, poolAt, pool)
		keep = keep.raised(reading{amount: poolTaken})
	}
	if len(keep) > 0 {
		f.out = append(f.out, Entry{Life: l.id, Path: pool.Path, Kind: Take, Value: keep.encode()})
	}
	if len(taken) > 0 && (poolHeld || !ended) {
		f.shares(lo, hi, taken, ended)
	}
	return hi
}

// finished reports whether a tally can grow no more.
func (f *folder) finished(tally *Entry) bool {
	return tally.Guarded || tally.Tag < f.eras[tally.Writer]
}

// poolable reports whether a writer's tally may go into a pool.
func (f *folder) poolable(tally *Entry) bool {
	return !tally.Guarded && f.finished(tally) && !f.copied(tally)
}

// poolSavesRoom reports whether a field's pool would stand for two of its entries
// or more. Pooling forgets whose increments they were, which matters if a delete
// lies beyond the cut, so it is never done for nothing.
func (f *folder) poolSavesRoom(lo, hi int) bool {
	n := 0
	for i := lo; i < hi && n < 2; i++ {
		e := &f.entries[i]
		if e.Kind == Tally && f.status[i] <= replaced && (e.Writer == 0 || f.poolable(e)) {
			n++
		}
	}
	return n == 2
}

// Contests reports whether a fold that leaves these entries out could change
// what they make of their document: they include a birth, verdict, retry or
// take, whose effect depends on what is final, or a removal, which may have let
// go of the claim that another will now have lost to.
func Contests(entries []Entry) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind < Value || e.Kind == Take || e.Kind == Removal })
}
