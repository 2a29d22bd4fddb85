package overlay

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
)

// A deleted key stays in the overlay until an epoch has folded its delete, and
// with no quorum that can take days. A queue's consumer would then pass over
// every job that was ever finished in order to find the next one.
//
// So a scan that has passed many dead keys in a row reports them as a dead
// range, and later scans jump over it. A dead range is like an LSM tree's range
// tombstone, except that it is only a note in memory, and decides nothing: a new
// row inside it splits it, and a swap or a restart forgets it.

// maxDeadRanges bounds the notes' memory, and the cost of splitting one.
const maxDeadRanges = 8192

// deadRange says that no key in [from, to) has a document.
type deadRange struct {
	from, to string
	// applies is the rank of the oldest view of which that is known.
	applies uint64
	// keys is roughly how many dead keys the range spares a scan.
	keys int
}

// deadRanges is shared by an overlay's memtables, from one swap to the next.
type deadRanges struct {
	mu     sync.Mutex
	ranges []deadRange // Invariant: in order, none empty, and none touching another
}

// find returns the index of the range that holds key. It needs mu.
func (d *deadRanges) find(key string) (i int, found bool) {
	i = sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].to > key })
	return i, i < len(d.ranges) && d.ranges[i].from <= key
}

// revive takes the rows' keys out of the ranges. It must be called after the
// memtable has the rows, and before any view shows them.
func (d *deadRanges) revive(rows []row) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := 0; i < len(rows) && len(d.ranges) > 0; i++ {
		d.split(rows[i].key)
	}
}

// split takes one key out of the ranges. It needs mu.
func (d *deadRanges) split(key string) {
	i, found := d.find(key)
	if !found {
		return
	}
	old := d.ranges[i]
	next := key + "\x00" // also a copy, which keeps no span alive
	halves := []deadRange{
		{from: old.from, to: next[:len(key)], applies: old.applies, keys: old.keys / 2},
		{from: next, to: old.to, applies: old.applies, keys: old.keys / 2},
	}
	halves = slices.DeleteFunc(halves, func(r deadRange) bool { return r.from >= r.to })
	d.ranges = slices.Replace(d.ranges, i, i+1, halves...)
	d.trim()
}

// add unites a range with those that it touches. It needs mu.
func (d *deadRanges) add(r deadRange) {
	first := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].to >= r.from })
	end := sort.Search(len(d.ranges), func(i int) bool { return d.ranges[i].from > r.to })
	for _, old := range d.ranges[first:end] {
		r.from = min(r.from, old.from)
		r.to = max(r.to, old.to)
		r.applies = max(r.applies, old.applies)
		r.keys += old.keys
	}
	d.ranges = slices.Replace(d.ranges, first, end, r)
	d.trim()
}

// trim forgets the less useful half of the ranges, if there are too many. It needs mu.
func (d *deadRanges) trim() {
	if len(d.ranges) <= maxDeadRanges {
		return
	}
	slices.SortStableFunc(d.ranges, func(a, b deadRange) int { return cmp.Compare(b.keys, a.keys) })
	d.ranges = slices.Delete(d.ranges, maxDeadRanges/2, len(d.ranges))
	slices.SortFunc(d.ranges, func(a, b deadRange) int { return strings.Compare(a.from, b.from) })
}

// DeadUntil returns the end of the dead range that holds key, if one is known.
func (v *View) DeadUntil(key string) (end string, known bool) {
	d := v.dead
	d.mu.Lock()
	defer d.mu.Unlock()
	i, found := d.find(key)
	if !found || d.ranges[i].applies > v.rank.applies {
		return "", false
	}
	return d.ranges[i].to, true
}

// NoteDead records that in this view, with its snapshot, no key in [from, to) has
// a document, and that only a new row for that key could give it one. The caller
// passed so many keys there. Writers wait while this looks at each of them, so
// report a few thousand at most.
func (v *View) NoteDead(from, to string, keys int) {
	o := v.overlay
	o.mu.Lock()
	defer o.mu.Unlock()
	if from >= to || o.active != v.active || o.dead != v.dead || v.beside != nil {
		return // it is no longer cheap to tell what has changed since this view
	}
	mem := v.active
	mem.mu.RLock()
	defer mem.mu.RUnlock()
	v.dead.mu.Lock()
	defer v.dead.mu.Unlock()
	v.dead.add(deadRange{from: strings.Clone(from), to: strings.Clone(to), applies: v.rank.applies, keys: keys})

	// Rows that came after the view was taken found no range to split.
	if mem.arena.end() == v.settled {
		return
	}
	for walk := mem.keys.walk(keyRange{from: from}); !walk.done(); {
		listed := walk.next()
		key := walk.text.at(listed.key)
		if key >= to {
			break
		}
		if mem.keys.chain(listed.chain).head >= v.settled {
			v.dead.split(key)
		}
	}
}
