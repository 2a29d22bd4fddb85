package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// ListJoiner is [Join] and [Prune] for lists of encoded entries in slot order. It copies each entry's bytes, where
// those would build it, move it once for each doubling of the lists, and encode it again. It keeps its buffers.
type ListJoiner struct {
	heads []listHead
	// order has the heads that have an entry, by slot and then by change, the last first.
	order []*listHead
}

// listHead is at the first entry that is left of a list.
type listHead struct {
	Entry
	encoded  string
	rest     wire.Reader
	contexts Contexts
}

// Append adds the join of some lists to b, and shows visit each entry of it with its size. It gives up, and reports false,
// if a list is malformed or if pruning might take anything out.
func (j *ListJoiner) Append(b []byte, lists []string, visit func(e *Entry, bytes int)) (_ []byte, ok bool) {
	j.heads, j.order = slices.Grow(j.heads[:0], len(lists))[:len(lists)], j.order[:0]
	for i, list := range lists {
		if j.heads[i].rest = *wire.NewReader(list); !j.advance(&j.heads[i]) {
			return b, false
		}
	}
	for len(j.order) > 0 {
		h := j.order[len(j.order)-1]
		j.order = j.order[:len(j.order)-1]
		if n := len(j.order); n > 0 && CompareSlot(&h.Entry, &j.order[n-1].Entry) == 0 {
			j.order[n-1].supersede(h)
		} else {
			start := len(b)
			b = h.append(b)
			visit(&h.Entry, len(b)-start)
		}
		if !j.advance(h) {
			return b, false
		}
	}
	return b, true
}

// advance reads a list's next entry, if it has one, and puts it in order.
func (j *ListJoiner) advance(h *listHead) (ok bool) {
	rest := h.rest.Rest()
	if rest == "" {
		return true
	}
	h.contexts.Reuse()
	h.contexts.ReadEntry(&h.rest, &h.Entry)
	h.encoded = rest[:len(rest)-h.rest.Len()]

	i := len(j.order)
	for j.order = append(j.order, h); i > 0 && j.order[i-1].precedes(h); i-- {
		j.order[i] = j.order[i-1]
	}
	j.order[i] = h
	mayPrune := (h.Kind == End || h.Kind == Removal) && dotIn(h.CausalContext, h.Writer).Seq > 0
	return h.rest.Err() == nil && !mayPrune
}

func (h *listHead) precedes(other *listHead) bool {
	order := CompareSlot(&h.Entry, &other.Entry)
	return order < 0 || order == 0 && h.Seq <= other.Seq
}

// supersede joins an earlier entry of the same slot.
func (h *listHead) supersede(earlier *listHead) {
	if h.Kind == Removal {
		h.Entry, h.encoded = join(&earlier.Entry, &h.Entry), ""
		h.CausalContext = slices.Clone(h.CausalContext) // it may be the other's, which is about to be reused
	}
}

func (h *listHead) append(b []byte) []byte {
	if h.encoded == "" {
		return AppendEntry(b, &h.Entry)
	}
	return append(b, h.encoded...)
}
