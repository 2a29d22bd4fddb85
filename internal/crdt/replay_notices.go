package crdt

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// A replay wants the deletes and deadlines on just the keys that it watches. This file brings them: as they arrive, or
// from the changes and the snapshot when it starts to watch a key.

// watch has the replay take the notices on a key from now on, and read the earlier ones.
func (r *Replay) watch(key docket.Ref, name string) {
	if r.docket.Traits(key)&isWatched != 0 {
		return
	}
	r.docket.AddTraits(key, isWatched)
	if r.toWatch = append(r.toWatch, strings.Clone(name)); len(r.toWatch) >= maxSetKeys/4 {
		r.watchKeys()
	}
}

// WatchesAny reports whether a replay that has yet to judge anything wants any notices.
func (r *Replay) WatchesAny() bool {
	_, _, found := r.items.After(unfoldedList, "")
	return found || len(r.toWatch) > 0
}

// watchKeys tells the ledger of those. It is quickest in order.
func (r *Replay) watchKeys() {
	slices.Sort(r.toWatch)
	for _, key := range r.toWatch {
		if r.missed.mayHave(key) {
			r.items.SetIn(unfetchedList, key, "")
		}
		r.items.SetIn(unfoldedList, key, "")
	}
	r.toWatch = nil
}

// keyFilter is some keys, and others that are mistaken for them. Nil is every key. A replay shares its own with its forks.
type keyFilter [2048]atomic.Uint64

func (f *keyFilter) placeOf(key string) (word *atomic.Uint64, bit uint64) {
	hash := xxh3.HashString(key)
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

func (f *keyFilter) add(key string) {
	if f != nil {
		word, bit := f.placeOf(key)
		word.Or(bit)
	}
}

func (f *keyFilter) mayHave(key string) bool {
	if f == nil {
		return true
	}
	word, bit := f.placeOf(key)
	return word.Load()&bit != 0
}

// Changes yields, in key order, the entries beyond a snapshot of at least the keys asked for, which are in order too.
type Changes func(keys iter.Seq[string]) iter.Seq2[Doc, error]

// ChangesByKey looks each key up.
func ChangesByKey(get func(key string) ([]Entry, error)) Changes {
	return func(keys iter.Seq[string]) iter.Seq2[Doc, error] {
		return func(yield func(Doc, error) bool) {
			for key := range keys {
				if entries, err := get(key); !yield(Doc{Key: key, Entries: entries}, err) {
					return
				}
			}
		}
	}
}

// Fetch reads the deletes and deadlines that came before the batches that have just been taken. It must be
// called between [Replay.Take] and [Replay.Judge], unless the replay has just taken all the [Notices] that there are.
func (r *Replay) Fetch(changes Changes) error {
	r.watchKeys()
	next, _, more := r.items.After(unfetchedList, "")
	if !more {
		return nil
	}
	for doc, err := range changes(r.members(unfetchedList)) {
		if err != nil && (doc.Key == "" || !r.guesses.excuses(doc.Key, err)) {
			return err
		}
		for ; more && next <= doc.Key; next, _, more = r.items.After(unfetchedList, next) {
			if next == doc.Key {
				r.hearOf(doc, r.cut)
			}
		}
		if !more {
			break
		}
	}
	r.items.Clear(unfetchedList)
	return nil
}

// Hear is [Replay.Fetch] for a new replay, and reads all the changes. It then knows on which keys it has passed
// notices by, and will fetch no others. After an error, Fetch may still be called.
func (r *Replay) Hear(changes iter.Seq2[Doc, error]) error {
	r.missed = new(keyFilter)
	if err := r.HearBeyond(r.cut, changes); err != nil {
		r.missed = nil
		return err
	}
	r.items.Clear(unfetchedList)
	return nil
}

// HearBeyond takes the notices of deletes and deadlines among some changes, but for those that it has had.
func (r *Replay) HearBeyond(had Known, changes iter.Seq2[Doc, error]) error {
	for doc, err := range changes {
		if err != nil {
			return err
		}
		r.hearOf(doc, had)
	}
	return nil
}

// KeepUnwatched is for while the replay takes notices that a later [Replay.Fetch] could not read. It then
// keeps those on keys that no batch edits, in case one does. It is not to be forked meanwhile.
func (r *Replay) KeepUnwatched(keeps bool) {
	if r.unwatched = nil; keeps {
		r.unwatched = map[string][]*Entry{}
	}
}

// wants also keeps a claim's own deadline on a key that is not watched yet. Its release will watch the key, and can then fetch nothing.
func (r *Replay) wants(key docket.Ref, notice *Entry) bool {
	return r.docket.Traits(key)&isWatched != 0 || key != 0 && notice.Guarded && r.missed != nil
}

func (r *Replay) hearOf(doc Doc, had Known) {
	var key docket.Ref
	for i := range doc.Entries {
		if e := &doc.Entries[i]; e.BearsOnBatches() && !had.Covers(e.Dot()) {
			if key == 0 {
				key = r.docket.FindKey(doc.Key)
			}
			if r.wants(key, e) {
				r.noteEnding(key, noticeAt(doc.Key, e))
			} else {
				r.missed.add(doc.Key)
			}
		}
	}
}

// noticeAt is what a replay takes for an entry that bears on batches. The key goes in the path, which is free.
func noticeAt(key string, e *Entry) *Entry {
	notice := *e
	notice.Path, notice.CausalContext = Path(key), nil
	if e.Kind == End && e.Value != "" && e.Value[0]&borrowedBit != 0 {
		endingOf(e).asExpiry(&notice)
	}
	return &notice
}

// readEndings takes in what the snapshot says of newly watched keys.
func (r *Replay) readEndings(folded func(key string) ([]Entry, error)) error {
	r.watchKeys()
	for key := range r.members(unfoldedList) {
		entries, err := folded(key)
		if err != nil {
			return err
		}
		r.noteFolded(key, entries)
		for _, e := range r.unwatched[key] {
			r.noteEnding(r.docket.FindKey(key), e)
		}
	}
	r.items.Clear(unfoldedList)
	slices.SortFunc(r.arrived, func(a, b arrival) int { return cmp.Compare(a.time, b.time) })
	return nil
}

// arrival is a notice that has yet to be heard.
type arrival struct {
	time int64
	*Entry
}

// hearUpTo takes the notices that have arrived, as far as some time and a few more. So each is taken while its transaction is at hand.
func (r *Replay) hearUpTo(time int64) {
	for len(r.arrived) > 0 && r.arrived[0].time <= time {
		some, keys := r.arrived[:min(len(r.arrived), 2*docket.Foreseen)], r.foreseenKeys[:0]
		for _, e := range some {
			keys = append(keys, keyOf(e.Entry))
		}
		r.docket.ForeseeKeys(nil, keys)
		for _, e := range some {
			r.hear(e.Entry)
		}
		clear(keys)
		if r.arrived, r.foreseenKeys = r.arrived[len(some):], keys; len(r.arrived) == 0 {
			r.arrived = nil
		}
	}
}

func (r *Replay) hear(e *Entry) {
	r.docket.Pause()
	switch key := r.docket.FindKey(keyOf(e)); {
	case r.cut.Covers(e.Dot()):
	case r.wants(key, e):
		r.noteEnding(key, e)
	default:
		if r.missed.add(keyOf(e)); r.unwatched != nil {
			r.unwatched[keyOf(e)] = append(r.unwatched[keyOf(e)], new(*e))
		}
	}
}
