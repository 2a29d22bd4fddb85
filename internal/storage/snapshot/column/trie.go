package column

import "math/bits"

// trie finds the longest phrase that a text starts with.
//
// Most nodes lie right after their parents, so that following a phrase reads
// memory in order. A hash table of all edges missed the cache at each byte.
type trie struct {
	phrases []string
	nodes   []trieNode // the root first
	// branches is a hash table of the nodes that lie elsewhere. Each phrase adds
	// at most one, and it is kept at most half full.
	branches []branch
}

type branch struct {
	edge edge
	node uint32 // 0 if the place is free
}

type trieNode struct {
	edge   edge
	phrase int32 // the one that ends here, or noPhrase
}

// edge is a node's parent, and in the lowest byte the text that leads on from it.
type edge uint32

const noPhrase = -1

// newTrie lists the phrases, and has room for so many in all.
func newTrie(phrases []string, room int) *trie {
	t := &trie{nodes: []trieNode{{}}, branches: make([]branch, 2<<bits.Len(uint(room-1)))}
	for _, phrase := range phrases {
		t.add(phrase)
	}
	return t
}

// branch returns the place in the table that has an edge, or is free for it.
func (t *trie) branch(e edge) *branch {
	mask := uint32(len(t.branches) - 1)
	i := uint32(e) * 0x9e3779b1 >> 16 & mask
	for t.branches[i].edge != e && t.branches[i].node != 0 {
		i = (i + 1) & mask
	}
	return &t.branches[i]
}

// child is 0 if there is none.
func (t *trie) child(node uint32, c byte) uint32 {
	e := edge(node<<8 | uint32(c))
	if next := node + 1; int(next) < len(t.nodes) && t.nodes[next].edge == e {
		return next
	}
	return t.branch(e).node
}

// add lists a phrase, and returns its position. An empty one ends at the root, where nothing looks for it.
func (t *trie) add(phrase string) int32 {
	var node uint32
	for i := range len(phrase) {
		next := t.child(node, phrase[i])
		if next == 0 {
			e := edge(node<<8 | uint32(phrase[i]))
			next = uint32(len(t.nodes))
			t.nodes = append(t.nodes, trieNode{e, noPhrase})
			if next != node+1 {
				*t.branch(e) = branch{e, next}
			}
		}
		node = next
	}
	t.nodes[node].phrase = int32(len(t.phrases))
	t.phrases = append(t.phrases, phrase)
	return t.nodes[node].phrase
}

// match returns the longest phrase that text starts with. Every single byte must be a phrase.
func (t *trie) match(text string) (phrase int32, size int) {
	var node uint32
	for i := range len(text) {
		node = t.child(node, text[i])
		if node == 0 {
			break
		}
		if p := t.nodes[node].phrase; p != noPhrase {
			phrase, size = p, i+1
		}
	}
	return phrase, size
}
