package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Each retry replaces what the one before it wrote, and no order of whole entries leaves every
// field with its latest value: one entry may have the later x, and another the later y. So a retry
// notes, in its Settle, the time of each of its values: a rival may be listed now, or be at a depot that
// is still away. A retry in bulk goes by those notes. They outlast pages, crashes and epochs, so the order does not matter.

// restored is one such note.
type restored struct {
	path Path // see [leaf.extent]
	time int64
	// onlyAdds says that the field had increments, and no value.
	onlyAdds bool
	added    amount
	// unseen says that no quarantined value can have replaced those increments, or they would not be listed.
	unseen bool
}

func (r restored) append(b []byte) []byte {
	b = wire.AppendVarint(wire.AppendString(b, string(r.path)), r.time)
	return wire.AppendBool(r.added.append(wire.AppendBool(b, r.onlyAdds)), r.unseen)
}

func readRestored(r *wire.Reader) restored {
	return restored{path: Path(r.Text()), time: r.Varint(), onlyAdds: r.Bool(), added: readAmount(r), unseen: r.Bool()}
}

// extent is what a leaf writes over. An object does so to a plain value in its place, but not to members.
func (l *leaf) extent() Path {
	if l.form == formObject {
		return l.path + noField
	}
	return l.path
}

// takesIncrements reports whether increments add to a leaf. They compete with any other.
func (l *leaf) takesIncrements() bool {
	_, isInteger := integer(l.text)
	return isInteger || l.form == formCount || l.form == formAbsent
}

// innermost returns the leaves that an entry shows, without the objects that have members.
func (h *Held) innermost() (leaves []leaf) {
	for _, l := range h.leaves {
		if n := len(leaves); !l.beaten && n > 0 && l.path.within(leaves[n-1].path) {
			leaves[n-1] = l
		} else if !l.beaten {
			leaves = append(leaves, l)
		}
	}
	return leaves
}

// pathSet finds those of some paths that overlap another.
type pathSet struct {
	sorted []Path
	has    map[Path]bool
}

func newPathSet(paths []Path) pathSet {
	set := pathSet{has: map[Path]bool{}}
	for _, p := range paths {
		set.has[p] = true
	}
	set.sorted = slices.Sorted(slices.Values(paths))
	return set
}

// overlaps reports whether p is one of the paths, or lies beneath or above one.
func (s pathSet) overlaps(p Path) bool {
	i, _ := slices.BinarySearch(s.sorted, p)
	return p.withinAny(s.has) || i < len(s.sorted) && s.sorted[i].within(p)
}

// noteRestored returns the notes for a retry of some of an entry's leaves.
func (ed *editor) noteRestored(h *Held, leaves []leaf) (notes []restored) {
	var others []Path
	for _, other := range ed.Quarantine() {
		for i := 0; i < len(other.leaves) && compareHeld(&other, h) != 0; i++ {
			others = append(others, other.leaves[i].extent())
		}
	}
	contested := newPathSet(others)
	_, isTxn := h.txn()
	for i := range leaves {
		l := &leaves[i]
		note := restored{path: l.extent(), time: l.from.Time, onlyAdds: l.form == formCount, added: l.added}
		if contested.overlaps(note.path) {
			note.unseen = !isTxn
		} else { // a clock that ran fast must not outdate what has yet to be written
			note.time = min(note.time, ed.by.Time)
		}
		notes = append(notes, note)
	}
	return notes
}

// earlierRetries is the notes of a document's retries, by path.
type earlierRetries struct {
	at      map[Path][]retriedNote
	beneath map[Path]int64 // the latest time of any note within a path
}

type retriedNote struct {
	restored
	retriedAt int64
}

func (s *State) earlierRetries() earlierRetries {
	all := earlierRetries{map[Path][]retriedNote{}, map[Path]int64{}}
	for i := range s.entries {
		e := &s.entries[i]
		if e.Kind != Settle || !s.inForce(i) {
			continue
		}
		for _, note := range restoredBy(e) {
			all.at[note.path] = append(all.at[note.path], retriedNote{note, e.Time})
			for above := range note.path.parents() {
				all.beneath[above] = max(all.beneath[above], note.time)
			}
		}
	}
	return all
}

// outdate reports whether a later value has been retried in a leaf's place.
func (all earlierRetries) outdate(l *leaf) bool {
	p := l.extent()
	isLater := func(n retriedNote) bool { return n.time > l.from.Time }
	for above := range p.parents() {
		if slices.ContainsFunc(all.at[above], isLater) {
			return true
		}
	}
	replaces := func(n retriedNote) bool { return isLater(n) && !(n.onlyAdds && l.takesIncrements()) }
	return all.beneath[p] > l.from.Time || slices.ContainsFunc(all.at[p], replaces)
}

// added is the retried increments that belong on top of a leaf's value.
func (all earlierRetries) added(l *leaf) (sum amount) {
	for _, n := range all.at[l.path] {
		if l.from.Time <= n.retriedAt && (n.unseen || n.time > l.from.Time) {
			sum = sum.plus(n.added)
		}
	}
	return sum
}

// retryInBulk returns those of an entry's leaves that no later value has been retried over, as the entry
// has them and as they are to be written.
func (s *State) retryInBulk(h *Held) (kept, written []leaf) {
	earlier := s.earlierRetries()
	_, isTxn := h.txn()
	for _, l := range h.innermost() {
		if earlier.outdate(&l) {
			if isTxn || l.added.count == 0 || !s.mayAddAt(l.path) {
				continue
			}
			l.form, l.text = formCount, l.added.String() // the later value had not seen these increments
		}
		kept = append(kept, l)
		if added := earlier.added(&l); added.count > 0 && l.form != formCount && l.takesIncrements() {
			n, _ := integer(l.text)
			l.form, l.text = formValue, oneIncrement(n).plus(added).String()
		}
		written = append(written, l)
	}
	return kept, written
}

// mayAddAt reports whether an increment at p would replace nothing.
func (s *State) mayAddAt(p Path) bool {
	for above := range p.parents() {
		if l := s.shown(above); l != nil && l.form != formObject {
			return false
		}
	}
	l := s.shown(p)
	if l == nil {
		return true
	}
	_, isInteger := integer(l.text)
	return isInteger
}
