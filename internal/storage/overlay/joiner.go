package overlay

import (
	"slices"
	"sort"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// window chooses the entries that a read wants. The zero window has them all,
// but none of a memtable's records.
type window struct {
	cut    clock.Vector // entries that it covers are left out
	held   *frontier    // and so are those that this does, if it is not nil
	wanted extent       // if not nil, the only changes to keep

	seeks rarities // if any, a table's blocks that have none of them may be left out

	// The rest applies to memtables.
	floor, limit position // records outside [floor, limit) are left out
	raw          bool     // joined records are too, as they may hide wanted rows
	rowsAreNew   bool     // held covers no record but joined ones
	// If shown is set, records from unsettled on may belong to an Apply that has
	// not finished. Only the raw rows that shown covers count there.
	unsettled position
	shown     *frontier
}

func (w *window) keeps(entry string) bool {
	if w.cut == nil && w.held == nil && w.wanted == nil {
		return true
	}
	d := crdt.PeekDot(entry)
	if w.wanted != nil {
		return w.wanted.contains(d)
	}
	return !w.cut.Covers(d) && (w.held == nil || w.held.seq(d.Writer) < d.Seq)
}

// decode appends to dst the entries of an encoded list that the window keeps.
func (w *window) decode(dst []crdt.Entry, list string, contexts *crdt.Contexts) ([]crdt.Entry, error) {
	if len(list) > countedBytes {
		dst = withRoom(dst, w.count(list))
	}
	r := wire.NewReader(list)
	for r.Len() > 0 {
		if !w.keeps(r.Rest()) {
			crdt.SkipEntry(r)
			continue
		}
		dst = slices.Grow(dst, 1)[:len(dst)+1]
		contexts.ReadEntry(r, &dst[len(dst)-1])
	}
	return dst, r.Err()
}

// countedBytes is the size of a list whose entries are counted first. Room that grew to hold them by steps would be a quarter too large.
const countedBytes = 256 << 10

func (w *window) count(list string) (n int) {
	for r := wire.NewReader(list); r.Len() > 0 && r.Err() == nil; crdt.SkipEntry(r) {
		if w.keeps(r.Rest()) {
			n++
		}
	}
	return n
}

// withRoom is [slices.Grow], but adds no more than is asked.
func withRoom(entries []crdt.Entry, more int) []crdt.Entry {
	if more <= cap(entries)-len(entries) {
		return entries
	}
	return append(make([]crdt.Entry, 0, len(entries)+more), entries...)
}

// shows reports whether a record is a raw row of a change that f covers.
func (f *frontier) shows(r record) bool {
	d := crdt.PeekDot(r.entries)
	return !r.joined && d.Seq <= f.seq(d.Writer)
}

// insertEntries is the longest list that takes new slots by insertion.
const insertEntries = 32

// joiner turns a memtable's chain into a document. It keeps its buffers from
// one call to the next.
//
// A long chain nearly always writes a few slots over and over. So the joiner
// looks each row up in the sorted result, and sorts only rows of new slots.
type joiner struct {
	sorted, unsorted, spare []crdt.Entry
	records                 []record
	bytes                   []byte
	// contexts, if set, holds the result's. A reader that may keep a few of the entries for long has none.
	contexts *crdt.Contexts
}

// collect lists the records that a window shows, from head back.
func (j *joiner) collect(a *arena, head position, w *window) {
	j.records = j.records[:0]
	for at := head; at != 0 && at >= w.floor; {
		r := a.read(at)
		published := at < w.limit && (w.shown == nil || at < w.unsettled || w.shown.shows(r))
		mayHideRows := r.joined && w.raw
		if published && !mayHideRows {
			j.records = append(j.records, r)
			if r.joined {
				break
			}
		}
		at = r.prev
	}
}

// chain returns the join of those. The result is valid until the next call.
func (j *joiner) chain(a *arena, head position, w window) []crdt.Entry {
	j.collect(a, head, &w)
	j.sorted, j.unsorted = j.sorted[:0], j.unsorted[:0]
	var e crdt.Entry
	for _, r := range slices.Backward(j.records) {
		if r.joined {
			j.sorted, _ = w.decode(j.sorted, r.entries, j.contexts) // Apply has checked all rows
		} else if w.keeps(r.entries) {
			j.contexts.ReadEntry(wire.NewReader(r.entries), &e)
			j.add(&e)
		}
	}
	j.settle()
	return j.sorted
}

func (j *joiner) add(e *crdt.Entry) {
	i, found := sort.Find(len(j.sorted), func(i int) int { return crdt.CompareSlot(e, &j.sorted[i]) })
	switch {
	case found && e.Kind != crdt.Removal && j.sorted[i].Seq < e.Seq:
		j.sorted[i] = *e
	case found:
		var room [2]crdt.Entry
		j.sorted[i] = crdt.Join(room[:0], j.sorted[i:i+1], []crdt.Entry{*e})[0]
	case len(j.unsorted) == 0 && (i == len(j.sorted) || len(j.sorted) < insertEntries):
		j.sorted = slices.Insert(j.sorted, i, *e)
	default:
		j.unsorted = append(j.unsorted, *e)
		if len(j.unsorted) > len(j.sorted) {
			j.settle()
		}
	}
}

func (j *joiner) settle() {
	if len(j.unsorted) > 0 {
		joined := crdt.Join(j.spare[:0], j.sorted, crdt.Squash(j.unsorted))
		j.sorted, j.spare = joined, j.sorted
		j.unsorted = j.unsorted[:0]
	}
}
