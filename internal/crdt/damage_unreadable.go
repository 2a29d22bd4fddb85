package crdt

import (
	"maps"
	"slices"
	"strings"
	"sync"
)

// Damage may keep a replay from reading a document that a transaction is about. It can then guess that
// there is none, and go on. The verdicts on that key are worthless, and so are those on any key that
// transactions tie to it. All others are right, since a transaction meets only those that share a key with it.

// unreadable has the keys that have been guessed at. A replay shares it with its forks, as it does its baselines.
type unreadable struct {
	isDamage func(error) bool

	mu   sync.Mutex
	keys map[string]bool
}

// guesses is what one replay has made of that.
type guesses struct {
	*unreadable
	spoilt []string // in order; replaced, and never changed
	from   int      // how many unreadable keys that was worked out from
	// stirred says that a transaction on those has been judged again, and spreads that it has other keys too.
	stirred, spreads bool
}

// Despite has the replay go on after some errors. Its user must then heed [Verdicts.Spoilt].
func (r *Replay) Despite(isDamage func(error) bool) *Replay {
	r.guesses.unreadable = &unreadable{isDamage: isDamage, keys: map[string]bool{}}
	return r
}

// excuses reports whether the replay will do without a key that it could not read.
func (u *unreadable) excuses(key string, err error) bool {
	if u == nil || !u.isDamage(err) {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.keys[strings.Clone(key)] = true
	return true
}

func (u *unreadable) orNothing(read func(key string) ([]Entry, error)) func(key string) ([]Entry, error) {
	return func(key string) ([]Entry, error) {
		entries, err := read(key)
		if err != nil && u.excuses(key, err) {
			return nil, nil
		}
		return entries, err
	}
}

// beyond returns all the keys, if there are more than so many.
func (u *unreadable) beyond(known int) []string {
	if u == nil {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.keys) <= known {
		return nil
	}
	return slices.Collect(maps.Keys(u.keys))
}

// noteJudged hears of each transaction that is given a verdict.
func (g *guesses) noteJudged(rec *record) {
	inside := 0
	for i := 0; i < len(rec.parts) && len(g.spoilt) > 0; i++ {
		if _, found := slices.BinarySearch(g.spoilt, rec.parts[i].key); found {
			inside++
		}
	}
	g.stirred = g.stirred || inside > 0
	g.spreads = g.spreads || inside > 0 && inside < len(rec.parts)
}

// followGuesses ends a judgement. Any key that is spoilt may have changed, if one has.
func (r *Replay) followGuesses() {
	g := &r.guesses
	if g.spreads {
		g.from = 0
	}
	if keys := g.beyond(g.from); keys != nil {
		g.spoilt, g.from, g.stirred = r.tiedTo(keys), len(keys), true
	}
	if g.stirred {
		for _, key := range g.spoilt {
			r.changed.add(key)
		}
	}
	g.stirred, g.spreads = false, false
}

// tiedTo returns, in order, some keys and all that a chain of transactions leads to from them.
func (r *Replay) tiedTo(keys []string) []string {
	next := map[string][]string{}
	var decoder recordDecoder
	for t := range r.docket.All() {
		parts := r.record(t, &decoder).parts
		for i := 0; i < len(parts) && len(parts) > 1; i++ { // a ring joins them all
			key := strings.Clone(parts[i].key)
			next[key] = append(next[key], strings.Clone(parts[(i+1)%len(parts)].key))
		}
	}
	for i := 0; i < len(keys); i++ {
		keys = append(keys, next[keys[i]]...)
		delete(next, keys[i])
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}
