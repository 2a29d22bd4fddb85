package snapshot

import "github.com/tidewater-freight/tideline/internal/base/wire"

// New documents are often most of a delta, but one range has too few of them for
// a compressor to learn much. So the manifest lists phrases, commonest first, and
// a delta may spell its new values as their positions. Nothing stored depends on
// the phrases, so each fold learns its own: see [learnPhrases].
const (
	maxPhrases     = 1 << 15
	maxPhraseBytes = 64
)

// phrasebook is a trie, which finds the longest phrase that a text starts with.
// Most nodes lie right after their parents, so that following a phrase reads
// memory in order. A hash table of all edges missed the cache at each byte.
type phrasebook struct {
	phrases []string
	nodes   []trieNode // the root first
	// branches is a hash table, by edge, of the nodes that lie elsewhere. Each
	// phrase adds at most one, so it is at most half full.
	branches [1 << 16]uint32
}

type trieNode struct {
	edge   edge
	phrase int32 // the one that ends here, or noPhrase
}

// edge is a node's parent, and in the lowest byte the text that leads on from it.
type edge uint32

const noPhrase = -1

func newPhrasebook(phrases []string) *phrasebook {
	b := &phrasebook{nodes: []trieNode{{}}}
	for _, phrase := range phrases {
		b.add(phrase)
	}
	return b
}

// branch returns the place in the table that has an edge, or is free for it.
func (b *phrasebook) branch(e edge) *uint32 {
	i := uint16(e * 0x9e3779b1 >> 16)
	for b.branches[i] != 0 && b.nodes[b.branches[i]].edge != e {
		i++
	}
	return &b.branches[i]
}

// child is 0 if there is none.
func (b *phrasebook) child(node uint32, c byte) uint32 {
	e := edge(node<<8 | uint32(c))
	if next := node + 1; int(next) < len(b.nodes) && b.nodes[next].edge == e {
		return next
	}
	return *b.branch(e)
}

// add lists a phrase, which must not be empty, and returns its position.
func (b *phrasebook) add(phrase string) int32 {
	var node uint32
	for i := range len(phrase) {
		next := b.child(node, phrase[i])
		if next == 0 {
			e := edge(node<<8 | uint32(phrase[i]))
			next, b.nodes = uint32(len(b.nodes)), append(b.nodes, trieNode{e, noPhrase})
			if next != node+1 {
				*b.branch(e) = next
			}
		}
		node = next
	}
	b.nodes[node].phrase, b.phrases = int32(len(b.phrases)), append(b.phrases, phrase)
	return b.nodes[node].phrase
}

// match returns the longest phrase that text starts with, or noPhrase.
func (b *phrasebook) match(text string) (phrase int32, size int) {
	phrase = noPhrase
	for i, node := 0, uint32(0); i < len(text); i++ {
		if node = b.child(node, text[i]); node == 0 {
			break
		}
		if p := b.nodes[node].phrase; p != noPhrase {
			phrase, size = p, i+1
		}
	}
	return phrase, size
}

// compress appends text in stored form, if the book has the phrases for it.
func (b *phrasebook) compress(dst []byte, text string) (_ []byte, ok bool) {
	widths, bits := make([]byte, 0, len(text)/4), bitWriter{out: make([]byte, 0, len(text)/4)}
	for text != "" {
		phrase, size := b.match(text)
		if phrase == noPhrase {
			return dst, false
		}
		widths, text = append(widths, bits.putUnsigned(uint64(phrase))), text[size:]
	}
	dst = wire.AppendString(append(dst, byte(phrased)), bits.finish())
	return compress(wire.AppendUvarint(dst, uint64(len(widths))), widths, entropy), true
}
