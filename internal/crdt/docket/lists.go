package docket

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/spill"
)

// Lists is an ordered map of strings, for whatever else the caller must keep with a docket.
// A key begins with a letter, which names its list. Each list is a B+ tree, with a page for each node.
//
// Any of its methods may [Docket.Pause].
type Lists Docket

// listNode has items end to end, in order: the sizes of a key and of a value, and then those two. In a branch
// the value is a child, and the key is no more than any beneath it. The first child also takes all lesser ones.
type listNode struct {
	size     uint16
	isBranch bool
	items    [spill.PageBytes - 4]byte
}

const (
	// A longer key is a [Text], and so is a value that would make its item longer. So a node has room for three.
	longestKey, longestItem = 100, 160
	isAText, refBytes       = 255, 4
)

func refOfBytes(b []byte) Ref { return Ref(binary.LittleEndian.Uint32(b)) }

func appendRef(b []byte, at Ref) []byte { return binary.LittleEndian.AppendUint32(b, uint32(at)) }

func storedSize(size byte) int {
	if size == isAText {
		return refBytes
	}
	return int(size)
}

// A listItem starts with one item, and may go on with others.
type listItem []byte

func (it listItem) keyEnd() int { return 2 + storedSize(it[0]) }
func (it listItem) size() int   { return it.keyEnd() + storedSize(it[1]) }
func (it listItem) child() Ref  { return refOfBytes(it[it.keyEnd():]) }

func (l *Lists) docket() *Docket { return (*Docket)(l) }

// stringAt may share a page's memory.
func (l *Lists) stringAt(b []byte, size byte) string {
	if size == isAText {
		return l.docket().Text(Text(refOfBytes(b)))
	}
	return unsafe.String(unsafe.SliceData(b), size)
}

func (l *Lists) keyOf(it listItem) string   { return l.stringAt(it[2:], it[0]) }
func (l *Lists) valueOf(it listItem) string { return l.stringAt(it[it.keyEnd():], it[1]) }

// root is where the list of a key starts.
func (l *Lists) root(key string) *Ref { return &l.lists[int(key[0])%len(l.lists)] }

// spell joins the parts of a key, in memory that is good until the next call.
func (l *Lists) spell(parts ...string) string {
	l.docket().Pause()
	key := l.key[:0]
	for _, part := range parts {
		key = append(key, part...)
	}
	l.key = key
	return unsafe.String(unsafe.SliceData(key), len(key))
}

// search returns where a node's last item before a key starts, or else -1, and where the next does. A branch counts one that is at the key as before it.
func (l *Lists) search(n *listNode, key string) (before, next int, isAt bool) {
	for before = -1; next < int(n.size); before, next = next, next+listItem(n.items[next:]).size() {
		order := strings.Compare(l.keyOf(n.items[next:]), key)
		if n.isBranch && next > 0 && order > 0 || !n.isBranch && order >= 0 {
			return before, next, order == 0
		}
	}
	return before, next, false
}

// Get returns the value of a key, which may be given in parts.
func (l *Lists) Get(parts ...string) (value string, found bool) {
	if *l.root(parts[0]) == 0 {
		return "", false
	}
	key := l.spell(parts...)
	if it := l.nearest(*l.root(key), key, false); it != nil && l.keyOf(it) == key {
		return strings.Clone(l.valueOf(it)), true
	}
	return "", false
}

// After returns the first item whose key is the prefix, which must not be empty, and then something more than
// the bound. It gives the key without the prefix.
func (l *Lists) After(prefix, bound string) (rest, value string, found bool) {
	if *l.root(prefix) == 0 {
		return "", "", false
	}
	return l.within(prefix, l.nearest(*l.root(prefix), l.spell(prefix, bound, "\x00"), false))
}

// Before is like [Lists.After], for the last item whose key goes on with something less than the bound.
func (l *Lists) Before(prefix, bound string) (rest, value string, found bool) {
	if *l.root(prefix) == 0 {
		return "", "", false
	}
	return l.within(prefix, l.nearest(*l.root(prefix), l.spell(prefix, bound), true))
}

func (l *Lists) within(prefix string, it listItem) (rest, value string, found bool) {
	if it != nil {
		rest, found = strings.CutPrefix(l.keyOf(it), prefix)
	}
	if !found {
		return "", "", false
	}
	value = l.valueOf(it)
	b := append(append(make([]byte, 0, len(rest)+len(value)), rest...), value...)
	both := unsafe.String(unsafe.SliceData(b), len(b))
	return both[:len(rest)], both[len(rest):], l.docket().Err() == nil
}

// nearest returns the first item from a key on, or else the last before it. It returns nil if there is none.
func (l *Lists) nearest(at Ref, key string, isBackward bool) listItem {
	n := read[listNode](l.docket(), at)
	before, next, _ := l.search(n, key)
	if n.isBranch {
		if it := l.nearest(listItem(n.items[before:]).child(), key, isBackward); it != nil {
			return it
		}
		before = n.previous(before)
	}
	if isBackward {
		next = before
	}
	switch {
	case next < 0 || next == int(n.size):
		return nil
	case n.isBranch: // no node is empty
		return l.nearest(listItem(n.items[next:]).child(), key, isBackward)
	}
	return n.items[next:]
}

func (n *listNode) previous(item int) (before int) {
	before = -1
	for at := 0; at < item; at += listItem(n.items[at:]).size() {
		before = at
	}
	return before
}

// Set gives a key a value.
func (l *Lists) Set(key, value string) { l.SetIn(key, "", value) }

// SetIn is [Lists.Set] for a key in two parts.
func (l *Lists) SetIn(prefix, rest, value string) {
	key := l.spell(prefix, rest)
	root := l.root(key)
	if *root == 0 {
		*root = l.newNode(false, nil)
	}
	if neighbour := l.set(*root, key, value); neighbour != nil {
		*root = l.newNode(true, append(appendRef([]byte{0, refBytes}, *root), neighbour...))
	}
}

// set returns the item for the node's new neighbour, if it had to be split.
func (l *Lists) set(at Ref, key, value string) (neighbour listItem) {
	n := read[listNode](l.docket(), at)
	before, next, isAt := l.search(n, key)
	if n.isBranch {
		if it := l.set(listItem(n.items[before:]).child(), key, value); it != nil {
			return l.splice(at, n, next, next, it)
		}
		return nil
	}
	it, end, room := make(listItem, 2, 2+longestItem), next, Text(0)
	if old := listItem(n.items[next:]); isAt {
		if l.valueOf(old) == value {
			return nil
		}
		if it, end = append(it[:0], old[:old.keyEnd()]...), next+old.size(); old[1] == isAText {
			room = Text(old.child())
		}
	} else {
		it = l.appendString(it, 0, key, longestKey, 0)
	}
	return l.splice(at, n, next, end, l.appendString(it, 1, value, longestItem-len(it), room))
}

// appendString adds an item's key or its value, and notes its size in one of the first two bytes.
func (l *Lists) appendString(it listItem, which int, s string, longest int, room Text) listItem {
	if len(s) > longest {
		it[which] = isAText
		return appendRef(it, Ref(l.docket().write(&l.history, room, s)))
	}
	it[which] = byte(len(s))
	return append(it, s...)
}

// splice replaces some of a node's bytes, and splits it if they do not fit.
func (l *Lists) splice(at Ref, n *listNode, from, to int, with []byte) (neighbour listItem) {
	var room [2 * len(n.items)]byte
	all := append(append(append(room[:0], n.items[:from]...), with...), n.items[to:n.size]...)
	if isBranch := n.isBranch; len(all) > len(n.items) {
		last, split := 0, 0 // keys mostly come in rising runs, so a node that is split at its newest stays full
		for split < max(from, len(all)/3) {
			last, split = split, split+listItem(all[split:]).size()
		}
		first := listItem(all[split:])
		neighbour = append(neighbour, first[:first.keyEnd()]...)
		if !isBranch && first[0] != isAText && all[last] != isAText { // only so much is needed to tell the two apart
			neighbour[0] = byte(spill.SharedBytes(all[last+2:][:all[last]], l.keyOf(first)) + 1)
		}
		neighbour[1] = refBytes
		neighbour, all = appendRef(neighbour[:neighbour.keyEnd()], l.newNode(isBranch, first)), all[:split]
	}
	own := edit[listNode](l.docket(), at)
	own.size = uint16(copy(own.items[:], all))
	return neighbour
}

func (l *Lists) newNode(isBranch bool, items []byte) (at Ref) {
	if at = l.freeNodes; at != 0 {
		l.freeNodes = *read[Ref](l.docket(), at+1)
	} else {
		at = l.docket().newPages(1)
	}
	n := edit[listNode](l.docket(), at)
	n.size, n.isBranch = uint16(copy(n.items[:], items)), isBranch
	return at
}

// Delete takes a key out, if it is there. It may be given in parts.
func (l *Lists) Delete(parts ...string) {
	if root := l.root(parts[0]); *root != 0 && l.remove(*root, l.spell(parts...)) {
		*root = 0
	}
}

// Clear empties a list.
func (l *Lists) Clear(list string) {
	if root := l.root(list); *root != 0 {
		l.freeAll(*root)
		*root = 0
	}
}

func (l *Lists) freeAll(at Ref) {
	l.docket().Pause()
	n := read[listNode](l.docket(), at)
	for i := 0; n.isBranch && i < int(n.size); i += listItem(n.items[i:]).size() {
		l.freeAll(listItem(n.items[i:]).child())
	}
	l.free(at)
}

// free leaves a node for [Lists.newNode]. Its second word names the one that was freed before.
func (l *Lists) free(at Ref) {
	if at != 0 {
		*edit[Ref](l.docket(), at+1), l.freeNodes = l.freeNodes, at
	}
}

// remove reports whether it has left the node empty, and so freed it. Nodes that are merely thin are not merged.
func (l *Lists) remove(at Ref, key string) (isFreed bool) {
	n := read[listNode](l.docket(), at)
	from, to, isAt := l.search(n, key)
	switch {
	case n.isBranch && l.remove(listItem(n.items[from:]).child(), key):
	case !n.isBranch && isAt:
		from, to = to, to+listItem(n.items[to:]).size()
	default:
		return false
	}
	if to-from < int(n.size) {
		l.splice(at, n, from, to, nil)
		return false
	}
	l.free(at)
	return true
}
