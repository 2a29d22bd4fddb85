package overlay

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// pile joins the lists of entries that several layers have for one key. It joins them
// in pairs, and then those in pairs. Adding each to the sum of the others would copy a
// crowded key's entries once for each layer, and a node that is catching up has dozens.
type pile struct {
	lists   [][]crdt.Entry
	buffers [2][]crdt.Entry
}

func (p *pile) reset() { p.lists = p.lists[:0] }

// add borrows a list until the next reset.
func (p *pile) add(entries []crdt.Entry) {
	if len(entries) > 0 {
		p.lists = append(p.lists, entries)
	}
}

// join returns a result that is valid until the next reset. It may be the only list itself.
func (p *pile) join() []crdt.Entry {
	total := 0
	for _, list := range p.lists {
		total += len(list)
	}
	if len(p.lists) > 2 && total > crdt.BulkyEntries { // pairs would need two buffers of that size
		joined := crdt.Squash(slices.Concat(p.lists...))
		p.lists = [][]crdt.Entry{joined}
	}
	for len(p.lists) > 1 {
		out, pairs := slices.Grow(p.buffers[0][:0], total), 0
		for pair := range slices.Chunk(p.lists, 2) {
			var second []crdt.Entry
			if len(pair) == 2 {
				second = pair[1]
			}
			start := len(out)
			out = crdt.Join(out, pair[0], second)
			p.lists[pairs], pairs = out[start:], pairs+1
		}
		p.lists = p.lists[:pairs]
		p.buffers[0], p.buffers[1] = p.buffers[1], out
	}
	if len(p.lists) == 0 {
		return nil
	}
	return p.lists[0]
}
