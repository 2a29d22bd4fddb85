package column

// matcher is a [trie] that will not change, laid out as a double array (Aoe, 1989): a node's
// child for a byte lies at its base plus that byte. So each byte of text takes one read, and no hashing.
type matcher []matcherNode

type matcherNode struct {
	base   uint32 // no two nodes with children share one, so a label tells whose child a node is
	label  uint16 // one more than the byte that leads to it; 0 if the place is free
	phrase int16  // the one that ends here, or noPhrase
}

// The first places are left free, for the nodes with no children. The root's follow.
const rootBase = 256

func newMatcher(t *trie) matcher {
	// Each node's children are chained, the last first.
	last, before := make([]uint32, len(t.nodes)), make([]uint32, len(t.nodes))
	for n := uint32(1); int(n) < len(t.nodes); n++ {
		parent := t.nodes[n].edge >> 8
		before[n], last[parent] = last[parent], n
	}
	m, isBase := make(matcher, 0, len(t.nodes)+4*rootBase), []bool(nil)
	places, free := make([]int, len(t.nodes)), rootBase // no place before that one is worth trying
	fits := func(node uint32, base int) bool {
		for len(m) < base+2*rootBase {
			m, isBase = append(m, matcherNode{}), append(isBase, false)
		}
		child := last[node]
		for child != 0 && m[base+int(byte(t.nodes[child].edge))].label == 0 {
			child = before[child]
		}
		return child == 0 && !isBase[base]
	}
	for node := range uint32(len(t.nodes)) { // each comes after its parent
		if last[node] == 0 {
			continue
		}
		base := max(rootBase, free-int(byte(t.nodes[last[node]].edge)))
		for tries := 1; !fits(node, base); base, tries = base+1, tries+1 {
			if tries%8 == 0 && before[last[node]] == 0 {
				free++
			}
		}
		isBase[base], m[places[node]].base = true, uint32(base)
		for child := last[node]; child != 0; child = before[child] {
			c := byte(t.nodes[child].edge)
			places[child] = base + int(c)
			m[places[child]] = matcherNode{label: uint16(c) + 1, phrase: int16(t.nodes[child].phrase)}
		}
		for m[free].label != 0 {
			free++
		}
	}
	return m
}

// match is [trie.match].
func (m matcher) match(text string) (phrase int32, size int) {
	base := uint32(rootBase)
	for i := range len(text) {
		node := &m[base+uint32(text[i])]
		if node.label != uint16(text[i])+1 {
			break
		}
		ends, p := i+1, int32(node.phrase)
		if p >= 0 {
			size = ends
		}
		if p >= 0 { // two tests, so that neither takes a jump
			phrase = p
		}
		base = node.base
	}
	return phrase, size
}
