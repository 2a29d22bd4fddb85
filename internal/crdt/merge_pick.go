package crdt

import "slices"

// Pick is the top-level fields that a reader wants of each document. The nil one is all of them.
type Pick struct{ fields []Path }

// maxPicked is as many fields as are quicker to look for than to show.
const maxPicked = 32

// PickFields may pick more than is asked for.
func PickFields(names []string) *Pick {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > maxPicked {
		return nil
	}
	p := new(Pick)
	for _, name := range names {
		p.fields = append(p.fields, Path("").Member(name))
	}
	return p
}

// Has reports whether a path is one of the fields, or lies beneath one.
func (p *Pick) Has(path Path) bool {
	if p == nil {
		return true
	}
	for _, field := range p.fields {
		n := len(field)
		if (len(path) == n || len(path) > n && path[n] == 0) && path[:n] == field { // most paths fail the cheap tests
			return true
		}
	}
	return false
}

// Narrow returns entries that resolve as the given ones do, as far as the document's existence and the picked fields go.
// It may overwrite the buffer, and grow it.
//
// It leaves some out only if the document has one creation and plain writes, since each field is then decided by itself.
func (p *Pick) Narrow(buffer *[]Entry, entries []Entry) []Entry {
	if p == nil || len(entries) == 0 || entries[0].Kind != Create || entries[0].Guarded {
		return entries
	}
	kept := append((*buffer)[:0], entries[0])
	for i := 1; i < len(entries); i++ {
		e := &entries[i]
		if e.Kind < Value || e.Kind > Shard || e.Guarded || e.Incarnation != entries[0].Incarnation {
			return entries
		}
		if p.Has(e.Path) {
			kept = append(kept, *e)
		}
	}
	*buffer = kept
	return kept
}

// AppendJSON adds the document with only the picked fields, whose long values must be loaded.
func (s *State) AppendJSON(b []byte, p *Pick) []byte {
	if p == nil {
		b = slices.Grow(b, measure(s.leaves, nil).JSON)
	}
	return appendLeaves(b, s.leaves, p)
}
