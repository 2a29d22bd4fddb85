package overlay

import (
	"runtime"
	"slices"
	"sort"
	"strings"
)

// A memtable's keys are ordered in stages: the newest few not at all, and the
// rest in sorted lists that merge as they accumulate. A tree takes several
// cache misses for each new key, while keys that arrived together lie together,
// and sort within the cache.
const (
	unsortedKeys = 512      // what a scan may have to sort for itself
	maxListKeys  = 32 << 10 // bounds the merging in one Apply to a few milliseconds
)

// listedKey is a key, and where its chain is.
type listedKey struct {
	key   textRef
	chain uint32
}

// sortNewest lists those of some keys that are in no list yet.
func (k *keyIndex) sortNewest(keys keyRange) (list []listedKey) {
	if keys == (keyRange{}) {
		list = make([]listedKey, 0, k.count-k.listed)
	}
	for i := uint32(k.listed); i < uint32(k.count); i++ {
		ref := k.chain(i).key
		if key := k.text.at(ref); key >= keys.from && !keys.endsBy(key) {
			list = append(list, listedKey{ref, i})
		}
	}
	slices.SortFunc(list, func(a, b listedKey) int { return strings.Compare(k.text.at(a.key), k.text.at(b.key)) })
	return list
}

// order puts the newest keys into a list, once there are enough of them.
func (k *keyIndex) order() {
	if k.count-k.listed < unsortedKeys {
		return
	}
	list := k.sortNewest(keyRange{})
	for n := len(k.lists); n > 0 && len(k.lists[n-1]) == len(list) && len(list) < maxListKeys; n-- {
		list, k.lists = k.text.merge(k.lists[n-1], list), k.lists[:n-1]
	}
	k.lists, k.listed = append(k.lists, list), k.count
}

func (t *keyText) merge(a, b []listedKey) []listedKey {
	out := make([]listedKey, 0, len(a)+len(b))
	if t.at(a[len(a)-1].key) < t.at(b[0].key) { // as a run's keys are
		return append(append(out, a...), b...)
	}
	for len(a) > 0 && len(b) > 0 {
		if t.at(a[0].key) < t.at(b[0].key) {
			out, a = append(out, a[0]), a[1:]
		} else {
			out, b = append(out, b[0]), b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// keyWalk gives in order the keys that an index had when the walk began. Lists
// and text never change, so it needs no lock.
type keyWalk struct {
	text  keyText
	lists [][]listedKey // what is left of each; none empty, and ordered by first key
}

func (k *keyIndex) walk(keys keyRange) keyWalk {
	w := keyWalk{text: k.text}
	for _, list := range append(slices.Clip(k.lists), k.sortNewest(keys)) {
		i := sort.Search(len(list), func(i int) bool { return w.text.at(list[i].key) >= keys.from })
		list = list[i:]
		if len(list) > 0 && keys.endsBy(w.text.at(list[0].key)) {
			continue
		}
		n := sort.Search(len(list), func(i int) bool { return keys.endsBy(w.text.at(list[i].key)) })
		w.lists = slices.Insert(w.lists, 0, list[:n])
		w.sink()
	}
	return w
}

func (w *keyWalk) done() bool { return len(w.lists) == 0 }

func (w *keyWalk) next() listedKey {
	key := w.lists[0][0]
	w.lists[0] = w.lists[0][1:]
	if rest := w.lists[0]; len(rest)%warmKeys == 0 {
		w.text.warm(rest[:min(len(rest), warmKeys)])
	}
	w.sink()
	return key
}

// warm brings keys into the cache side by side. They lie in order of arrival, so a walk
// would otherwise wait for each in turn.
func (t *keyText) warm(keys []listedKey) {
	var sum byte
	for _, k := range keys {
		if text := t.at(k.key); text != "" {
			sum += text[0] + text[len(text)-1]
		}
	}
	runtime.KeepAlive(sum)
}

// sink moves the first list to its place among the others.
func (w *keyWalk) sink() {
	list, others := w.lists[0], w.lists[1:]
	if len(list) == 0 {
		w.lists = others
		return
	}
	key := w.text.at(list[0].key)
	i := sort.Search(len(others), func(i int) bool { return w.text.at(others[i][0].key) > key })
	copy(w.lists, others[:i])
	w.lists[i] = list
}
