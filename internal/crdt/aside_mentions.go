package crdt

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Mentions decodes only those of a document's changes that bear on [Backlogs.Unreplaced] for a few writers.
// Among hundreds of writers that is a few in a thousand. It may leave out an entry that would have taken
// another's slot, so the result must be checked against a [Tally].
type Mentions struct {
	spelt    []string // each writer, as entries name it
	entries  []Entry
	contexts Contexts
}

// NewMentions is for some writers.
func NewMentions(writers []clock.WriterID) *Mentions {
	m := new(Mentions)
	for _, w := range writers {
		m.spelt = append(m.spelt, string(wire.AppendUint64(nil, uint64(w))))
	}
	return m
}

// In reports whether some encoded entries may be by one of the writers, or name one.
func (m *Mentions) In(encoded string) bool {
	return slices.ContainsFunc(m.spelt, func(w string) bool { return strings.Contains(encoded, w) })
}

// Of returns a document with those of its encoded entries, and their tombstones, decoded. It lasts until the next call.
func (m *Mentions) Of(doc Doc) Doc {
	if doc.Encoded == nil || !slices.ContainsFunc(doc.Encoded.Lists(), m.In) {
		return Doc{Key: doc.Key, Entries: doc.Entries}
	}
	m.entries = append(m.entries[:0], doc.Entries...)
	m.contexts.Reuse()
	for _, list := range doc.Encoded.Lists() {
		for r := wire.NewReader(list); r.Len() > 0; {
			rest := r.Rest()
			SkipEntry(r)
			entry, kind := rest[:len(rest)-r.Len()], Kind(rest[0]&kindMask)
			if r.Err() == nil && (kind == Removal || kind == End || m.In(entry)) {
				m.entries = append(m.entries, Entry{})
				m.contexts.ReadEntry(wire.NewReader(entry), &m.entries[len(m.entries)-1])
			}
		}
	}
	return Doc{Key: doc.Key, Entries: Squash(m.entries)}
}
