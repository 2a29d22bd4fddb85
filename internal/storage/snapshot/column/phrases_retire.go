package column

import "slices"

// A phrase that has been retired leaves its position empty, so that the others keep theirs.

// List returns the phrases in a list of the caller's own.
func (p *Phrases) List() []string {
	list := make([]string, p.count())
	for i := range list {
		list[i] = p.at(i)
	}
	return list
}

func (p *Phrases) count() int {
	if p == nil {
		return 0
	}
	return len(p.starts) - 1
}

func (p *Phrases) at(i int) string { return StringOf(p.text[p.starts[i]:p.starts[i+1]]) }

// Includes reports whether p can read all that was stored with other. Either may be nil.
func (p *Phrases) Includes(other *Phrases) bool {
	return other == nil || p == other || !slices.Contains(other.lackedBy(p), true)
}

// comparison says which positions of one list mean something else in another.
type comparison struct {
	with   *Phrases
	lacked []bool
}

// lackedBy remembers its last answer, which every part of a pack needs.
func (p *Phrases) lackedBy(other *Phrases) []bool {
	if c := p.compared.Load(); c != nil && c.with == other {
		return c.lacked
	}
	lacked := make([]bool, p.count())
	for i := range lacked {
		lacked[i] = p.at(i) != "" && (i >= other.count() || other.at(i) != p.at(i))
	}
	p.compared.Store(&comparison{other, lacked})
	return lacked
}

// Within returns the list with every phrase retired that is in none of some texts, but for single bytes. It is nil if only those are left.
func (p *Phrases) Within(texts []string) []string {
	if p == nil {
		return nil
	}
	list, found := p.List(), make([]bool, p.count())
	all := p.matcher()
	for _, text := range texts {
		for text != "" {
			phrase, size := all.match(text)
			found[phrase], text = true, text[size:]
		}
	}
	// That finds nearly all. The rest may be inside longer phrases, or across them.
	rest, unfound := slices.Clone(list), false
	for i := range rest {
		if found[i] = found[i] || len(rest[i]) <= 1; found[i] {
			rest[i] = ""
		}
		unfound = unfound || !found[i]
	}
	if unfound {
		newTrie(rest, len(rest)).findAnywhere(texts, found)
	}
	for i := range list {
		if !found[i] {
			list[i] = ""
		}
	}
	if !slices.ContainsFunc(list, func(phrase string) bool { return len(phrase) > 1 }) {
		return nil
	}
	return list
}

// findAnywhere marks the phrases that start at any byte of the texts. No phrase is a single byte.
func (t *trie) findAnywhere(texts []string, found []bool) {
	var starts [1 << 16]bool
	for _, phrase := range t.phrases {
		if phrase != "" {
			starts[int(phrase[0])<<8|int(phrase[1])] = true
		}
	}
	for _, text := range texts {
		for at := range len(text) - 1 {
			if !starts[int(text[at])<<8|int(text[at+1])] {
				continue
			}
			for node, i := uint32(0), at; i < len(text); i++ {
				if node = t.child(node, text[i]); node == 0 {
					break
				}
				if phrase := t.nodes[node].phrase; phrase != noPhrase {
					found[phrase] = true
				}
			}
		}
	}
}
