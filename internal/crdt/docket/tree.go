package docket

import (
	"cmp"
	"math"
	"slices"
)

// tree is an ordered set of records. Nearly all that happens to one happens at its end, so its last few items
// lie in the tree itself. The earlier ones are in a B+ tree, which can stay on disk. Nothing is ever taken out.
type tree struct {
	earlier Ref // of a node
	count   int32
	last    [6]item
}

// keptAtHand is how many of its last items stay when a tree moves the others out.
const keptAtHand = 2

type node struct {
	count    int32
	isBranch bool
	_        [8]byte
	items    [15]item
}

const nodeBytes = 256

// item is a record and its place. In a branch it is the first beneath a child, with the lanes of all beneath that.
type item struct {
	order  int64
	record Ref
	// link has its lanes in the low bits, which are zero in the Ref of any node.
	link uint32
}

// lanes says which subsets an item is in. A search skips all others, in logarithmic time.
type lanes uint32

const anyLane lanes = nodeBytes/wordBytes - 1

func (it *item) lanes() lanes { return lanes(it.link) & anyLane }
func (it *item) child() Ref   { return Ref(it.link) &^ Ref(anyLane) }

// place is what a search looks for. Tie compares a record of the same order with it, and is nil if there can be no other.
type place struct {
	order int64
	tie   func(record Ref) int
}

var afterAll = place{math.MaxInt64, func(Ref) int { return -1 }}

// orderOf keeps the order of unsigned numbers.
func orderOf[N ~uint64](n N) int64 { return int64(n ^ 1<<63) }

// search counts the items that come before the place, and says whether the next is at it.
func (p place) search(items []item) (before int, found bool) {
	for i := len(items) - 1; i >= 0; i-- {
		order := cmp.Compare(items[i].order, p.order)
		if order == 0 && p.tie != nil {
			order = p.tie(items[i].record)
		}
		if order < 0 {
			return i + 1, false
		} else if order == 0 {
			return i, true
		}
	}
	return 0, false
}

// find returns the record at a place, or zero.
func (d *Docket) find(in Ref, p place) Ref {
	t := read[tree](d, in)
	if i, found := p.search(t.last[:t.count]); found {
		return t.last[i].record
	} else if i > 0 {
		return 0
	}
	for at := t.earlier; at != 0; {
		n := read[node](d, at)
		i, found := p.search(n.items[:n.count])
		if found && !n.isBranch {
			return n.items[i].record
		}
		if found {
			i++
		}
		if i == 0 || !n.isBranch {
			break
		}
		at = n.items[i-1].child()
	}
	return 0
}

// before returns the last item in some lanes that comes before a place, or nil.
func (d *Docket) before(in Ref, p place, among lanes) *item {
	t := read[tree](d, in)
	if it := d.lastOf(t.last[:t.count], false, p, among); it != nil || t.earlier == 0 {
		return it
	}
	n := read[node](d, t.earlier)
	return d.lastOf(n.items[:n.count], n.isBranch, p, among)
}

func (d *Docket) lastOf(items []item, isBranch bool, p place, among lanes) *item {
	end, _ := p.search(items)
	for i := end - 1; i >= 0; i-- {
		if items[i].lanes()&among == 0 {
			continue
		}
		if !isBranch {
			return &items[i]
		}
		n := read[node](d, items[i].child())
		if it := d.lastOf(n.items[:n.count], n.isBranch, p, among); it != nil {
			return it
		}
	}
	return nil
}

// after is [Docket.before] the other way.
func (d *Docket) after(in Ref, p place, among lanes) *item {
	t := read[tree](d, in)
	if i, found := p.search(t.last[:t.count]); i == 0 && !found && t.earlier != 0 {
		n := read[node](d, t.earlier)
		if it := d.firstOf(n.items[:n.count], n.isBranch, p, among); it != nil {
			return it
		}
	}
	return d.firstOf(t.last[:t.count], false, p, among)
}

func (d *Docket) firstOf(items []item, isBranch bool, p place, among lanes) *item {
	start, found := p.search(items)
	if found {
		start++
	}
	if isBranch {
		start = max(start-1, 0)
	}
	for i := start; i < len(items); i++ {
		if items[i].lanes()&among == 0 {
			continue
		}
		if !isBranch {
			return &items[i]
		}
		n := read[node](d, items[i].child())
		if it := d.firstOf(n.items[:n.count], n.isBranch, p, among); it != nil {
			return it
		}
	}
	return nil
}

// put adds a record at a place, or replaces the one that is there.
func (d *Docket) put(in Ref, p place, record Ref, its lanes) {
	it, t := item{p.order, record, uint32(its)}, *read[tree](d, in)
	i, found := p.search(t.last[:t.count])
	if !found && int(t.count) == len(t.last) && (i > 0 || t.earlier == 0) {
		moved := len(t.last) - keptAtHand
		for _, old := range t.last[:moved] {
			t.earlier = d.putBeneath(t.earlier, afterAll, old)
		}
		t.count, i = int32(copy(t.last[:], t.last[moved:])), max(i-moved, 0)
	}
	switch {
	case found:
		t.last[i] = it
	case i == 0 && t.earlier != 0:
		root := t.earlier
		if t.earlier = d.putBeneath(root, p, it); t.earlier == root && t.count == read[tree](d, in).count {
			return
		}
	default:
		t.count = int32(len(slices.Insert(t.last[:t.count], i, it)))
	}
	*edit[tree](d, in) = t
}

// putBeneath is put for a B+ tree, and returns its root.
func (d *Docket) putBeneath(root Ref, p place, it item) Ref {
	if root == 0 {
		root = add(d, &d.nodes, node{})
	}
	if right := d.putIn(root, p, it); right != 0 {
		return add(d, &d.nodes, node{count: 2, isBranch: true, items: [15]item{d.summary(root), d.summary(right)}})
	}
	return root
}

// putIn returns the node's new neighbour, if it had to be split.
func (d *Docket) putIn(at Ref, p place, it item) (right Ref) {
	n := read[node](d, at)
	i, found := p.search(n.items[:n.count])
	if !n.isBranch {
		if !found {
			return d.insert(at, i, it)
		}
		edit[node](d, at).items[i] = it
		return 0
	}
	if !found {
		i = max(i-1, 0)
	}
	child := n.items[i].child()
	right = d.putIn(child, p, it)
	if now := d.summary(child); now != n.items[i] {
		edit[node](d, at).items[i] = now
	}
	if right == 0 {
		return 0
	}
	return d.insert(at, i+1, d.summary(right))
}

// insert splits a node that is full. Items mostly come in order, so one that is split at its end stays full.
func (d *Docket) insert(at Ref, i int, it item) (right Ref) {
	n := edit[node](d, at)
	if i > int(n.count) { // it has been lost since it was searched
		return 0
	}
	if int(n.count) < len(n.items) {
		n.count = int32(len(slices.Insert(n.items[:n.count], i, it)))
		return 0
	}
	var room [len(n.items) + 1]item
	all, keep := slices.Insert(append(room[:0], n.items[:]...), i, it), len(room)/2
	if i == len(n.items) {
		keep = i
	}
	rest := node{isBranch: n.isBranch}
	n.count, rest.count = int32(copy(n.items[:], all[:keep])), int32(copy(rest.items[:], all[keep:]))
	return add(d, &d.nodes, rest)
}

// summary is a node's item in its branch.
func (d *Docket) summary(at Ref) item {
	n := read[node](d, at)
	var all lanes
	for i := range n.items[:n.count] {
		all |= n.items[i].lanes()
	}
	return item{n.items[0].order, n.items[0].record, uint32(at) | uint32(all)}
}
