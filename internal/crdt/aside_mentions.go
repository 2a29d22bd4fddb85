package crdt

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Mentions decodes only those of a document's changes that bear on [Backlogs.Unreplaced] for a few writers.
// Among hundreds of writers that is a few in a thousand. It does not know whom the epoch's own entries name,
// so the result must be checked against a [Tally].
type Mentions struct {
	writers  []clock.WriterID
	spelt    []string // each writer, as entries name it
	entries  []Entry
	contexts Contexts
	// namers has those whose values have named one of the writers. A later value takes that one's slot, and need not: see [editor.nameRivals].
	namers map[namer]bool
}

type namer struct {
	writer clock.WriterID
	path   Path
}

// NewMentions is for some writers.
func NewMentions(writers []clock.WriterID) *Mentions {
	m := &Mentions{writers: writers, namers: map[namer]bool{}}
	for _, w := range writers {
		m.spelt = append(m.spelt, string(wire.AppendUint64(nil, uint64(w))))
	}
	return m
}

// In reports whether some encoded entries may be by one of the writers, or name one.
func (m *Mentions) In(encoded string) bool {
	return slices.ContainsFunc(m.spelt, func(w string) bool { return strings.Contains(encoded, w) })
}

// Of returns a document with those of its encoded entries, their successors and all tombstones decoded. It lasts until the next call.
func (m *Mentions) Of(doc Doc) Doc {
	if doc.Encoded == nil {
		return doc
	}
	clear(m.namers)
	for i := range doc.Entries {
		m.noteNamer(&doc.Entries[i])
	}
	if len(m.namers) == 0 && !slices.ContainsFunc(doc.Encoded.Lists(), m.In) {
		return Doc{Key: doc.Key, Entries: doc.Entries}
	}
	m.entries = append(m.entries[:0], doc.Entries...)
	m.contexts.Reuse()
	for _, list := range doc.Encoded.Lists() {
		for r := wire.NewReader(list); r.Len() > 0; {
			rest := r.Rest()
			head, dot, path := readUpToPath(r)
			skipAfterPath(r, head)
			entry, kind := rest[:len(rest)-r.Len()], Kind(head&kindMask)
			if r.Err() == nil && (kind == Removal || kind == End || m.In(entry) || kind.class() == Value && m.namers[namer{dot.Writer, path}]) {
				m.entries = append(m.entries, Entry{})
				e := &m.entries[len(m.entries)-1]
				m.contexts.ReadEntry(wire.NewReader(entry), e)
				m.noteNamer(e)
			}
		}
	}
	return Doc{Key: doc.Key, Entries: Squash(m.entries)}
}

func (m *Mentions) noteNamer(e *Entry) {
	if e.Kind.class() == Value && slices.ContainsFunc(e.CausalContext, func(d clock.Dot) bool { return slices.Contains(m.writers, d.Writer) }) {
		m.namers[namer{e.Writer, e.Path}] = true
	}
}
