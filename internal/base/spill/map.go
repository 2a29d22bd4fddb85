// Package spill has an ordered map for working data that may outgrow memory.
//
// A [Map] is a B+ tree whose leaves move to scratch files when its [Pool] is over budget.
// About a twentieth of its size stays in memory. A copy takes constant time, since the two
// share each node until one of them changes it. Nothing outlives the process.
package spill

import (
	"slices"
	"sort"
	"strings"
)

const maxChildren = 16

// Map is not safe for concurrent use, but it and its copies may each have a goroutine.
//
// If a leaf cannot be read back, the map is empty from then on, and [Map.Err] says why.
type Map struct {
	pool *Pool
	root *node // nil if it is empty
	err  error
	// hurried is set by [Map.Hurry].
	hurried bool
}

// node is a branch if it has children, and else a leaf. Its pool's lock guards it.
type node struct {
	// refs counts the maps and branches that point here. Only a sole owner may change it.
	refs     int32
	children []*node
	// bounds[i] is more than all keys of children[i], and no more than any of the next.
	bounds []string
	page   *page // nil while a leaf is only on disk
	place  place
}

func (n *node) isLeaf() bool { return n.children == nil }

// childFor is the position of the child in which a key belongs.
func (n *node) childFor(key string) int {
	i := sort.SearchStrings(n.bounds, key)
	if i < len(n.bounds) && n.bounds[i] == key {
		i++
	}
	return i
}

// NewMap returns an empty map, which the caller should close.
func (p *Pool) NewMap() *Map { return &Map{pool: p} }

// Copy returns a map with the same items, which the caller should close.
func (m *Map) Copy() *Map {
	m.pool.mu.Lock()
	defer m.pool.mu.Unlock()
	if m.root != nil {
		m.root.refs++
	}
	return &Map{pool: m.pool, root: m.root, err: m.err}
}

// Hurry is for a map that is used while others wait. It then leaves all writing of files to the pool's
// other maps, unless the pool is over its budget by half. Its copies are in no hurry.
func (m *Map) Hurry() { m.hurried = true }

// Close gives back the memory and the disk that no copy shares.
func (m *Map) Close() {
	m.lock()
	defer m.unlock()
	m.pool.release(m.root)
	m.root = nil
}

// Err is why the map has lost its items, if it has.
func (m *Map) Err() error { return m.err }

func (m *Map) lock() { m.pool.mu.Lock() }

// unlock ends an operation. Only now may leaves go to disk, since it has finished with them.
func (m *Map) unlock() {
	p := m.pool
	defer p.mu.Unlock()
	if m.err != nil {
		p.release(m.root)
		m.root = nil
	}
	if !m.hurried || p.resident > max(p.budget, p.retryAt)+p.budget/2 {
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

// Get returns a key's value.
func (m *Map) Get(key string) (value string, found bool) {
	m.lock()
	defer m.unlock()
	n := m.root
	if n == nil {
		return "", false
	}
	for !n.isLeaf() {
		n = n.children[n.childFor(key)]
	}
	pg := m.pageOf(n)
	i, found := pg.search(key)
	if !found {
		return "", false
	}
	_, held := pg.item(i)
	return string(held), true
}

// After returns the first item whose key is the prefix and then something more than
// the bound. It gives the key without the prefix.
func (m *Map) After(prefix, bound string) (rest, value string, found bool) {
	return m.nearest(prefix, prefix+bound+"\x00", 1)
}

// Before is like [Map.After], for the last item whose key goes on with something less than the bound.
func (m *Map) Before(prefix, bound string) (rest, value string, found bool) {
	return m.nearest(prefix, prefix+bound, -1)
}

func (m *Map) nearest(prefix, from string, step int) (rest, value string, found bool) {
	m.lock()
	defer m.unlock()
	if m.root == nil {
		return "", "", false
	}
	pg, i := m.seek(m.root, from, step)
	if pg == nil || m.err != nil {
		return "", "", false
	}
	key, held := pg.item(i)
	if !strings.HasPrefix(string(key), prefix) {
		return "", "", false
	}
	return string(key[len(prefix):]), string(held), true
}

// seek finds the first item from a key on, or with a step of -1 the last before it.
func (m *Map) seek(n *node, from string, step int) (*page, int) {
	if n.isLeaf() {
		pg := m.pageOf(n)
		i, _ := pg.search(from)
		if i += min(step, 0); i < 0 || i == len(pg.starts) {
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
func (m *Map) Set(key, value string) {
	m.lock()
	defer m.unlock()
	if m.root == nil {
		m.root = m.pool.newLeaf()
	}
	if right, bound := m.set(&m.root, key, value); right != nil {
		m.root = &node{refs: 1, children: []*node{m.root, right}, bounds: []string{bound}}
	}
}

// set returns the node's new neighbour, if it had to be split.
func (m *Map) set(at **node, key, value string) (right *node, bound string) {
	n := m.own(at)
	if m.err != nil {
		return nil, ""
	}
	if n.isLeaf() {
		defer m.pool.weigh(n.page)
		keep := n.page.splitPoint(n.page.set(key, value), m.pool.leafBytes())
		if keep == 0 {
			return nil, ""
		}
		right = m.pool.newLeaf()
		n.page.moveTo(right.page, keep)
		m.pool.weigh(right.page)
		first, _ := right.page.item(0)
		return right, string(first)
	}
	c := n.childFor(key)
	if right, bound = m.set(&n.children[c], key, value); right != nil {
		n.children, n.bounds = slices.Insert(n.children, c+1, right), slices.Insert(n.bounds, c, bound)
	}
	if len(n.children) <= maxChildren {
		return nil, ""
	}
	const half = maxChildren / 2
	right = &node{refs: 1, children: slices.Clone(n.children[half:]), bounds: slices.Clone(n.bounds[half:])}
	bound = n.bounds[half-1]
	n.children, n.bounds = slices.Clone(n.children[:half]), slices.Clone(n.bounds[:half-1])
	return right, bound
}

// Delete takes a key out, if it is there.
func (m *Map) Delete(key string) {
	m.lock()
	defer m.unlock()
	if m.root != nil && m.remove(&m.root, key) {
		m.pool.release(m.root)
		m.root = nil
	}
}

// remove reports whether it has left the node empty. Nodes that are merely thin are not merged.
func (m *Map) remove(at **node, key string) (emptied bool) {
	n := m.own(at)
	if m.err != nil {
		return false
	}
	if n.isLeaf() {
		if i, found := n.page.search(key); found {
			n.page.remove(i)
		}
		return len(n.page.starts) == 0
	}
	c := n.childFor(key)
	if !m.remove(&n.children[c], key) {
		return false
	}
	if len(n.children) == 1 {
		return true
	}
	m.pool.release(n.children[c])
	bound := max(c-1, 0)
	n.children, n.bounds = slices.Delete(n.children, c, c+1), slices.Delete(n.bounds, bound, bound+1)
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
		*at = &node{refs: 1, children: slices.Clone(n.children), bounds: slices.Clone(n.bounds)}
		for _, child := range n.children {
			child.refs++
		}
	}
	n.refs--
	return *at
}
