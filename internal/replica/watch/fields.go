package watch

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Fields is a set of a document's top-level fields, as a Bloom filter with one bit
// for each. It lets an index pass over the many changes that leave its fields alone.
// Two fields may share a bit, which only makes a watcher hear more than it needs.
type Fields uint32

// AllFields is for a change that may affect the whole document, and a watcher that wants all of it.
const AllFields = ^Fields(0)

// Field returns the set that has one field.
func Field(name string) Fields { return fieldAt(crdt.Path("").Member(name)) }

func fieldAt(path crdt.Path) Fields {
	top, _, _ := strings.Cut(string(path[1:]), "\x00")
	return 1 << (xxh3.HashString(top) % 32)
}

// FieldsOf returns the fields whose values an entry can change. It narrows only for
// an unconditional write to a field, so a new kind of entry is safe by default.
func FieldsOf(e *crdt.Entry) Fields {
	switch e.Kind {
	case crdt.Value, crdt.Object, crdt.Removal, crdt.Shard:
		if !e.Guarded && e.Path != "" {
			return fieldAt(e.Path)
		}
	}
	return AllFields
}

// FieldsOfAll is [FieldsOf] for several entries.
func FieldsOfAll(entries []crdt.Entry) (fields Fields) {
	for i := range entries {
		fields |= FieldsOf(&entries[i])
	}
	return fields
}
