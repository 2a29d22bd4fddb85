// Package spill has an ordered map, and numbered [Pages], for working data that may outgrow memory.
//
// A [Map] is a B+ tree for each first byte of its keys, whose leaves move to scratch files when its [Pool] is over budget.
// About a thirtieth of its size stays in memory. A copy takes constant time, since the two
// share each node until one of them changes it. Nothing outlives the process but pages that are [Saved].
package spill

import (
	"slices"
	"strings"
	"unsafe"
)

const maxChildren = 32

// Map is not safe for concurrent use, but it and its copies may each have a goroutine.
//
// If a leaf cannot be read back, the map is empty from then on, and [Map.Err] says why.
type Map struct {
	pool *Pool
	// trees[at[b]-1] has the keys that begin with b, if there have been any. No key is empty.
	at    [256]uint8
	trees []tree
	// key is the one in hand.
	key []byte
	err error
	// hurried is set by [Map.Hurry].
	hurried bool
}

type tree struct {
	root *node // nil if it is empty
	// Most keys lie near the last. So it remembers that one's leaf, unless that is nil, and the bounds of the leaf's keys.
	leaf     *node
	from, to string // the second is empty for the last leaf
	isOwned  bool   // no copy shares the leaf, or a branch above it
}

func (t *tree) isNear(key []byte) bool {
	return t.leaf != nil && t.from <= string(key) && (t.to == "" || string(key) < t.to)
}

// enter narrows the bounds to those of the child in which a key belongs, and returns its position.
func (t *tree) enter(n *node, key []byte) int {
	c := n.childFor(key)
	if c > 0 {
		t.from = n.bounds[c-1]
	}
	if c < len(n.bounds) {
		t.to = n.bounds[c]
	}
	return c
}

func (t *tree) forget() { *t = tree{root: t.root} }

func (t *tree) leafFor(key []byte) *node {
	if !t.isNear(key) {
		t.forget()
		n := t.root
		for t.isOwned = n.refs == 1; !n.isLeaf(); t.isOwned = t.isOwned && n.refs == 1 {
			n = n.children[t.enter(n, key)]
		}
		t.leaf = n
	}
	return t.leaf
}

// node is a branch or a leaf. Its pool's lock guards it. It is small, since every leaf's stays in memory.
type node struct {
	// refs counts the maps and branches that point here. Only a sole owner may change it.
	refs int32
	*branch
	page  *page // nil while a leaf is only on disk
	place place
}

type branch struct {
	children []*node
	// bounds[i] is more than all keys of children[i], and no more than any of the next.
	bounds []string
	// heads are those of the bounds, past the skip bytes that they share. It is replaced whole, and so may be shared.
	heads []head
	skip  int
	start start
}

// newBranch keeps the two side by side in memory.
func newBranch(b branch) *node {
	both := &struct {
		node   node
		branch branch
	}{node{refs: 1}, b}
	both.node.branch = &both.branch
	return &both.node
}

func (n *node) isLeaf() bool { return n.branch == nil }

// childFor is the position of the child in which a key belongs.
func (n *node) childFor(key []byte) int {
	lo, hi := 0, len(n.heads)
	if hi == 0 {
		return 0
	}
	if prefix := n.prefix(); len(key) < n.skip || string(key[:n.skip]) != prefix {
		if string(key) < prefix {
			return 0
		}
		return hi
	}
	for head := headOf(key, n.skip); lo < hi; {
		if mid := int(uint(lo+hi) / 2); n.heads[mid].less(head) || n.heads[mid] == head && n.bounds[mid] <= string(key) {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

func (n *node) prefix() string {
	if n.skip <= len(n.start) {
		return stringOf(n.start[:n.skip])
	}
	return n.bounds[0][:n.skip]
}

func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// indexed brings a branch's heads up to date with its bounds.
func (n *node) indexed() *node {
	if n.heads = make([]head, len(n.bounds)); len(n.bounds) > 0 {
		n.skip = SharedBytes(n.bounds[0], n.bounds[len(n.bounds)-1])
		copy(n.start[:], n.bounds[0])
	}
	for i, bound := range n.bounds {
		n.heads[i] = headOf(bound, n.skip)
	}
	return n
}

// NewMap returns an empty map, which the caller should close.
func (p *Pool) NewMap() *Map { return &Map{pool: p} }

// Copy returns a map with the same items, which the caller should close.
func (m *Map) Copy() *Map {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	other := &Map{pool: m.pool, at: m.at, trees: make([]tree, len(m.trees)), err: m.err}
	for i := range m.trees {
		t := &m.trees[i]
		if t.isOwned, other.trees[i].root = false, t.root; t.root != nil {
			t.root.refs++
		}
	}
	return other
}

// Hurry is for a map that is used while others wait. It then leaves all writing of files to the pool's
// other maps, unless the pool is over its budget by half. Its copies are in no hurry.
func (m *Map) Hurry() { m.hurried = true }

// Close gives back the memory and the disk that no copy shares.
func (m *Map) Close() {
	m.lock()
	defer m.unlock()
	m.empty()
}

func (m *Map) empty() {
	for i := range m.trees {
		m.pool.release(m.trees[i].root)
	}
	clear(m.trees)
}

// Err is why the map has lost its items, if it has.
func (m *Map) Err() error { return m.err }

func (m *Map) lock() { m.pool.mu.Lock() }

// unlock ends an operation. Only now may leaves go to disk, since it has finished with them.
func (m *Map) unlock() {
	p := m.pool
	if m.err == nil && p.isTidy() {
		p.mu.Unlock()
		return
	}
	defer p.mu.Unlock()
	if m.err != nil {
		m.empty()
	}
	if !m.hurried || p.resident > max(p.budget, p.retryAt)+p.whole/2 {
		p.tidy()
	}
}

// pageOf returns a leaf's items. If they cannot be read, it returns none.
// They are good until it is next called, since it may let go of the lock.
func (m *Map) pageOf(leaf *node) *page {
	pg, err := m.pool.load(leaf)
	if err != nil {
		m.err = err
		return new(page)
	}
	return pg
}

// treeOf returns the tree for the keys that begin like one, unless that is empty.
func (m *Map) treeOf(key string) *tree {
	if i := m.at[key[0]]; i > 0 && m.trees[i-1].root != nil {
		return &m.trees[i-1]
	}
	return nil
}

// spell joins the parts of a key, in memory that is good until the next call.
func (m *Map) spell(parts ...string) []byte {
	key := m.key[:0]
	for _, part := range parts {
		key = append(key, part...)
	}
	if cap(key) > cap(m.key) {
		m.key = key
	}
	return key
}

// Get returns the value of a key, which may be given in parts.
func (m *Map) Get(parts ...string) (value string, found bool) {
	if m.treeOf(parts[0]) != nil {
		m.look(stringOf(m.spell(parts...)), func(b []byte) { value, found = string(b), true })
	}
	return value, found
}

// look shows a key's value, if it has one, to a function that must not keep it.
func (m *Map) look(whole string, at func(value []byte)) {
	t := m.treeOf(whole)
	if t == nil {
		return
	}
	m.lock()
	defer m.unlock()
	key := m.spell(whole)
	pg := m.pageOf(t.leafFor(key))
	if i, found := pg.search(key); found {
		at(pg.value(i))
	}
}

// After returns the first item whose key is the prefix, which must not be empty, and then something more than
// the bound. It gives the key without the prefix.
func (m *Map) After(prefix, bound string) (rest, value string, found bool) {
	return m.nearest(prefix, bound, "\x00", 1)
}

// Before is like [Map.After], for the last item whose key goes on with something less than the bound.
func (m *Map) Before(prefix, bound string) (rest, value string, found bool) {
	return m.nearest(prefix, bound, "", -1)
}

func (m *Map) nearest(prefix, bound, suffix string, step int) (rest, value string, found bool) {
	t := m.treeOf(prefix)
	if t == nil {
		return "", "", false
	}
	m.lock()
	defer m.unlock()
	from := m.spell(prefix, bound, suffix)
	pg, i := m.seek(t.leafFor(from), from, step)
	if edge := [...]string{t.from, t.to}[max(step, 0)]; pg == nil && m.err == nil && strings.HasPrefix(edge, prefix) {
		pg, i = m.seek(t.root, from, step)
	}
	if pg == nil || m.err != nil {
		return "", "", false
	}
	key := pg.key(i)
	if len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
		return "", "", false
	}
	both := string(key[len(prefix) : len(key)+len(pg.value(i))]) // the value follows the key
	return both[:len(key)-len(prefix)], both[len(key)-len(prefix):], true
}

// seek finds the first item from a key on, or with a step of -1 the last before it.
func (m *Map) seek(n *node, from []byte, step int) (*page, int) {
	if n.isLeaf() {
		pg := m.pageOf(n)
		i, _ := pg.search(from)
		if i += min(step, 0); i < 0 || i == len(pg.slots) {
			return nil, 0
		}
		return pg, i
	}
	for c := n.childFor(from); 0 <= c && c < len(n.children); c += step {
		if pg, i := m.seek(n.children[c], from, step); pg != nil {
			return pg, i
		}
	}
	return nil, 0
}

// Set gives a key a value.
func (m *Map) Set(key, value string) { m.SetIn(key, "", value) }

// SetIn is [Map.Set] for a key in two parts.
func (m *Map) SetIn(prefix, rest, value string) {
	m.lock()
	defer m.unlock()
	key := m.spell(prefix, rest)
	if m.at[key[0]] == 0 {
		m.trees = append(m.trees, tree{})
		m.at[key[0]] = uint8(len(m.trees))
	}
	t := &m.trees[m.at[key[0]]-1]
	if pg := m.ownedNear(t, key); pg != nil && len(pg.data)+lengthsBytes+len(key)+len(value) <= m.pool.leafBytes() {
		pg.set(key, value)
		m.pool.weigh(pg)
		return
	}
	if t.forget(); t.root == nil {
		t.root = m.pool.newLeaf()
	}
	if right, bound := m.set(t, &t.root, key, value); right != nil {
		t.root = newBranch(branch{children: []*node{t.root, right}, bounds: []string{bound}}).indexed()
	}
}

// ownedNear returns the page in which a key belongs, if that can be changed without a search from the root.
func (m *Map) ownedNear(t *tree, key []byte) *page {
	if !t.isOwned || !t.isNear(key) || t.leaf.page == nil {
		return nil
	}
	m.pool.vacate(t.leaf)
	return m.pageOf(t.leaf)
}

// set returns the node's new neighbour, if it had to be split.
func (m *Map) set(t *tree, at **node, key []byte, value string) (right *node, bound string) {
	n := m.own(at)
	if m.err != nil {
		return nil, ""
	}
	if n.isLeaf() {
		if right = m.pool.fit(n.page, n.page.set(key, value)); right != nil {
			return right, string(right.page.key(0))
		}
		t.leaf, t.isOwned = n, true
		return nil, ""
	}
	c := t.enter(n, key)
	if right, bound = m.set(t, &n.children[c], key, value); right == nil {
		return nil, ""
	}
	n.children, n.bounds = slices.Insert(n.children, c+1, right), slices.Insert(n.bounds, c, bound)
	defer n.indexed()
	if len(n.children) <= maxChildren {
		return nil, ""
	}
	const half = maxChildren / 2
	right = newBranch(branch{children: slices.Clone(n.children[half:]), bounds: slices.Clone(n.bounds[half:])})
	bound = n.bounds[half-1]
	n.children, n.bounds = slices.Clone(n.children[:half]), slices.Clone(n.bounds[:half-1])
	return right.indexed(), bound
}

// Delete takes a key out, if it is there. It may be given in parts.
func (m *Map) Delete(parts ...string) {
	t := m.treeOf(parts[0])
	if t == nil {
		return
	}
	m.lock()
	defer m.unlock()
	key := m.spell(parts...)
	if pg := m.ownedNear(t, key); pg != nil && len(pg.slots) > 1 {
		pg.delete(key)
	} else if t.forget(); m.remove(t, &t.root, key) {
		m.pool.release(t.root)
		t.root = nil
	}
}

// remove reports whether it has left the node empty. Nodes that are merely thin are not merged.
func (m *Map) remove(t *tree, at **node, key []byte) (emptied bool) {
	n := m.own(at)
	if m.err != nil {
		return false
	}
	if n.isLeaf() {
		if n.page.delete(key); len(n.page.slots) > 0 {
			t.leaf, t.isOwned = n, true
		}
		return t.leaf == nil
	}
	c := t.enter(n, key)
	if !m.remove(t, &n.children[c], key) {
		return false
	}
	if len(n.children) == 1 {
		return true
	}
	m.pool.release(n.children[c])
	bound := max(c-1, 0)
	n.children, n.bounds = slices.Delete(n.children, c, c+1), slices.Delete(n.bounds, bound, bound+1)
	n.indexed()
	return false
}

// own makes a node ready to be changed, by putting a copy in its place if it is shared.
func (m *Map) own(at **node) *node {
	n := *at
	switch {
	case n.isLeaf():
		pg := m.pageOf(n)
		if n.refs == 1 {
			m.pool.vacate(n)
			return n
		}
		*at = m.pool.newLeaf()
		pg.copyTo((*at).page)
		m.pool.weigh((*at).page)
	case n.refs == 1:
		return n
	default:
		*at = newBranch(branch{slices.Clone(n.children), slices.Clone(n.bounds), n.heads, n.skip, n.start})
		for _, child := range n.children {
			child.refs++
		}
	}
	n.refs--
	return *at
}
