package watch

import "slices"

// index finds the watchers of a key with one lookup per distinct length of
// prefix, however many watchers there are.
type index struct {
	levels []level // by rising length
	count  int
}

type level struct {
	length   int
	byPrefix map[string][]*Watcher
}

func (x *index) find(prefix string) (int, bool) {
	return slices.BinarySearchFunc(x.levels, len(prefix), func(l level, n int) int { return l.length - n })
}

func (x *index) add(w *Watcher) {
	i, found := x.find(w.prefix)
	if !found {
		x.levels = slices.Insert(x.levels, i, level{len(w.prefix), map[string][]*Watcher{}})
	}
	byPrefix := x.levels[i].byPrefix
	byPrefix[w.prefix] = append(byPrefix[w.prefix], w)
	x.count++
}

func (x *index) remove(w *Watcher) {
	i, _ := x.find(w.prefix)
	byPrefix := x.levels[i].byPrefix
	byPrefix[w.prefix] = slices.DeleteFunc(byPrefix[w.prefix], func(other *Watcher) bool { return other == w })
	if len(byPrefix[w.prefix]) == 0 {
		delete(byPrefix, w.prefix)
	}
	if len(byPrefix) == 0 {
		x.levels = slices.Delete(x.levels, i, i+1)
	}
	x.count--
}

func (x *index) matching(key string, visit func(*Watcher)) {
	for _, l := range x.levels {
		if l.length > len(key) {
			return
		}
		for _, w := range l.byPrefix[key[:l.length]] {
			visit(w)
		}
	}
}

func (x *index) each(visit func(*Watcher)) {
	for _, l := range x.levels {
		for _, watchers := range l.byPrefix {
			for _, w := range watchers {
				visit(w)
			}
		}
	}
}
