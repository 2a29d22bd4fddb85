package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// With no epoch, a key may change hands for hours. While it is quiet, no claim looks back past the last release. So what
// came before that is put away, in a list that only grows at its end. That can go to disk and stay there, while the keys stay in memory.

// leastPast is how many claims are worth putting away.
const leastPast = 3

// putPastAway is for a quiet key on which a claim has just come to stand, having found it empty.
func (r *Replay) putPastAway(at turn, key string) {
	line := r.lineOf(key)
	release, its, _ := r.items.Before(line, string(at))
	for i, earlier := 0, release; i < leastPast; i++ {
		if earlier, _, _ = r.items.Before(line, earlier); earlier == "" {
			return
		}
	}
	if !r.beside.ofOnePart(turn(release), its).parts[0].is(leavesEmpty) {
		return
	}
	before, _ := r.items.Get(lastPastList, keyItem(key))
	past := wire.AppendString(make([]byte, 0, 1024), before)
	take := func(list, rest, value string) {
		past = wire.AppendString(wire.AppendString(append(past, list[0]), rest), value)
		r.items.Delete(list, rest)
	}
	ends := quietEndList + keyItem(key)
	for first, value, found := r.items.After(line, ""); found && first < release; first, value, found = r.items.After(line, first) {
		take(line, first, value)
		incarnation := dotKey(r.beside.ofOnePart(turn(first), value).parts[0].incarnation)
		if by, end, found := r.items.After(ends+incarnation, ""); found {
			take(ends, incarnation+by, end)
		}
	}
	r.items.SetIn(pastList+string(at), key, string(past))
	r.items.SetIn(lastPastList, keyItem(key), string(at))
}

// needsThePast reports whether a turn on a quiet key would look at what has been put away.
func (r *Replay) needsThePast(at turn, key string) bool {
	_, _, hasEarlier := r.items.Before(r.lineOf(key), string(at))
	return !hasEarlier && r.has(lastPastList, keyItem(key))
}

// bringPastBack is for a key that is being roused.
func (r *Replay) bringPastBack(key string) {
	line, ends := r.lineOf(key), quietEndList+keyItem(key)
	for at, _ := r.items.Get(lastPastList, keyItem(key)); at != ""; {
		value, _ := r.items.Get(pastList, at, key)
		r.items.Delete(pastList, at, key)
		past := wire.NewReader(value)
		for at = past.Text(); past.Len() > 0; {
			list := line
			if past.Byte() == ends[0] {
				list = ends
			}
			r.items.SetIn(list, past.Text(), past.Text())
		}
	}
	r.items.Delete(lastPastList, keyItem(key))
}
