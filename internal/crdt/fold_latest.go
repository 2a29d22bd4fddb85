package crdt

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// LatestValues picks each field's latest value from a document's changes. That is usually the one that a fold keeps, but
// it weighs no causal context, incarnation or verdict, so the caller must be able to check. Its zero value is ready for use.
type LatestValues struct {
	found []Latest
	last  int // the one that was found last
}

// Latest is one field's.
type Latest struct {
	clock.Dot
	Path  Path
	Time  int64
	Value string
}

// maxLatestFields bounds the search for each value's field. Any more of a document's fields are left out.
const maxLatestFields = 256

// Of returns them in no order. They last as long as the document, and until the next call.
func (l *LatestValues) Of(doc Doc) []Latest {
	l.found, l.last = l.found[:0], 0
	for i := range doc.Entries {
		if e := &doc.Entries[i]; e.Kind == Value {
			l.note(Latest{e.Dot(), e.Path, e.Time, e.Value})
		}
	}
	if doc.Encoded != nil {
		for _, list := range doc.Encoded.Lists() {
			l.noteList(list)
		}
	}
	return l.found
}

// noteList stops at anything that is malformed.
func (l *LatestValues) noteList(list string) {
	for r := wire.NewReader(list); r.Len() > 0; {
		head, dot, path := readUpToPath(r)
		v := Latest{dot, path, r.Varint(), r.Text()}
		if skipAfterValue(r, head); Kind(head&kindMask) == Value && r.Err() == nil {
			l.note(v)
		}
	}
}

// note breaks a tie as [later] does. Entries come in order of path, so the search goes on from the last field.
func (l *LatestValues) note(v Latest) {
	for range l.found {
		if old := &l.found[l.last]; old.Path == v.Path {
			if v.Time > old.Time || v.Time == old.Time && v.Compare(old.Dot) > 0 {
				*old = v
			}
			return
		}
		if l.last++; l.last == len(l.found) {
			l.last = 0
		}
	}
	if len(l.found) < maxLatestFields {
		l.last, l.found = len(l.found), append(l.found, v)
	}
}
