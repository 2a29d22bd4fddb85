package overlay

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// sorter is [crdt.Squash] for what many runs have of one key. Hundreds of writers may have edited a few
// of its fields. So it sorts only the writers, and deals their entries out among the fields.
type sorter struct {
	stretches []stretch
	fields    []sortedField // in slot order
	fieldOf   []uint8       // by entry
	sorted    []crdt.Entry
}

// stretch is some entries of one writer, in slot order.
type stretch struct {
	writer   clock.WriterID
	from, to int32
}

// sortedField is the slots that differ only in their writers and tags.
type sortedField struct {
	like   crdt.Entry
	number uint8
}

const maxSortedFields = 64

// sort returns a result that is valid until the next call, or until entries is changed.
func (s *sorter) sort(entries []crdt.Entry) []crdt.Entry {
	s.stretches = s.stretches[:0]
	for i := range entries {
		if e := &entries[i]; i == 0 || e.Writer != entries[i-1].Writer || crdt.CompareSlot(&entries[i-1], e) >= 0 {
			s.stretches = append(s.stretches, stretch{e.Writer, int32(i), 0})
		}
		s.stretches[len(s.stretches)-1].to = int32(i + 1)
	}
	if len(s.stretches) < 2 {
		return entries
	}
	slices.SortFunc(s.stretches, func(a, b stretch) int { return cmp.Compare(a.writer, b.writer) })
	s.fields, s.fieldOf = s.fields[:0], slices.Grow(s.fieldOf[:0], len(entries))[:len(entries)]
	var counts [maxSortedFields]int32
	for n, st := range s.stretches {
		if n > 0 && st.writer == s.stretches[n-1].writer {
			return crdt.Squash(entries)
		}
		for i, at := st.from, 0; i < st.to; i++ {
			if at = s.find(at, &entries[i]); len(s.fields) > maxSortedFields {
				return crdt.Squash(entries)
			}
			s.fieldOf[i] = s.fields[at].number
			counts[s.fieldOf[i]]++
		}
	}
	next := int32(0)
	for i := range s.fields {
		count := &counts[s.fields[i].number]
		*count, next = next, next+*count
	}
	s.sorted = slices.Grow(s.sorted[:0], len(entries))[:len(entries)]
	for _, st := range s.stretches {
		for i := st.from; i < st.to; i++ {
			s.sorted[counts[s.fieldOf[i]]] = entries[i]
			counts[s.fieldOf[i]]++
		}
	}
	return s.sorted
}

// find returns the position of an entry's field, which is not before a given one. It adds the field if need be.
func (s *sorter) find(at int, e *crdt.Entry) int {
	for ; at < len(s.fields); at++ {
		like := &s.fields[at].like
		like.Writer, like.Tag = e.Writer, e.Tag
		if order := crdt.CompareSlot(like, e); order == 0 {
			return at
		} else if order > 0 {
			break
		}
	}
	s.fields = slices.Insert(s.fields, at, sortedField{*e, uint8(len(s.fields))})
	return at
}
