package bundle

import (
	"container/heap"
	"fmt"
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Docs is documents in key order. Each is valid until the next, and an error comes last.
type Docs = iter.Seq2[crdt.Doc, error]

// Changes is what some slices of one shard have between two cuts.
type Changes struct {
	// Rest is the later cut, without the writers whose changes these are.
	Rest clock.Vector

	keys   Keys
	parent clock.Vector
	pieces []piece
	// divided has the writers whose slices are.
	divided clock.Vector
}

// Docs joins the changes to the shard's keys with some others, which must start at its first key.
func (c *Changes) Docs(others Docs) Docs {
	if c.keys.hasRecords() {
		return c.join(others, c.keys, piece.own, piece.shared)
	}
	return c.join(others, c.keys, piece.own)
}

// Notices joins at least the rows that bear on the shard's verdicts with some other changes, from a key on.
func (c *Changes) Notices(others Docs, from string) Docs {
	own := func(p piece) string { // to unpack these is a third of a fold
		if c.divided[p.writer] == 0 && c.keys != (Keys{}) {
			return ""
		}
		return p.rows
	}
	return c.join(others, Keys{From: from}, own, piece.shared)
}

// Common joins the rows that every shard has with some other changes, from a key on.
func (c *Changes) Common(others Docs, from string) Docs {
	return c.join(others, Keys{From: from}, piece.shared)
}

// System yields the common rows of the swarm's own keys.
func (c *Changes) System() Docs {
	return c.Common(func(func(crdt.Doc, error) bool) {}, crdt.SystemPrefix)
}

func (p piece) own() string    { return p.rows }
func (p piece) shared() string { return p.common }

func (c *Changes) join(others Docs, keys Keys, runs ...func(piece) string) Docs {
	if len(c.pieces) == 0 && keys.To == "" {
		return others
	}
	return func(yield func(crdt.Doc, error) bool) {
		m := merger{parent: c.parent, keys: keys}
		for _, p := range c.pieces {
			for _, runOf := range runs {
				m.add(runOf(p))
			}
		}
		// The slices' documents before a limit go first. The empty limit is the very end.
		yieldBefore := func(limit string) bool {
			for m.err == nil && m.Len() > 0 && (limit == "" || m.runs[0].key < limit) {
				if doc := m.next(); m.err == nil && !yield(doc, nil) {
					return false
				}
			}
			return true
		}
		var joined []crdt.Entry
		for doc, err := range others {
			if m.fail(err); m.err != nil || keys.endBefore(doc.Key) {
				break
			}
			if !yieldBefore(doc.Key) {
				return
			}
			if m.Len() > 0 && m.runs[0].key == doc.Key {
				joined = crdt.Join(joined[:0], doc.Entries, m.next().Entries)
				doc.Entries = joined
			}
			if m.err == nil && !yield(doc, nil) {
				return
			}
		}
		if yieldBefore("") && m.err != nil {
			yield(crdt.Doc{}, m.err)
		}
	}
}

// merger reads many runs as one. It is a heap, by each run's next key.
type merger struct {
	parent   clock.Vector // the rows that it covers are left out
	keys     Keys         // and so are those outside these
	runs     []*cursor
	entries  []crdt.Entry
	contexts crdt.Contexts
	err      error
}

// cursor is at one row of a run.
type cursor struct {
	key   string
	entry crdt.Entry
	rows  wire.Reader
	more  func() (rows string, err error)
}

func (m *merger) Len() int           { return len(m.runs) }
func (m *merger) Less(i, j int) bool { return m.runs[i].key < m.runs[j].key }
func (m *merger) Swap(i, j int)      { m.runs[i], m.runs[j] = m.runs[j], m.runs[i] }
func (m *merger) Push(c any)         { m.runs = append(m.runs, c.(*cursor)) }

func (m *merger) Pop() any {
	m.runs = m.runs[:len(m.runs)-1]
	return nil
}

func (m *merger) fail(err error) {
	if m.err == nil {
		m.err = err
	}
}

func (m *merger) add(packed string) {
	if packed == "" {
		return
	}
	_, more, err := codec.UnpackBlocks(packed)
	m.fail(err)
	if c := (&cursor{more: more}); m.advance(c) {
		heap.Push(m, c)
	}
}

// advance moves to a run's next row, if it has one.
func (m *merger) advance(c *cursor) bool {
	for m.err == nil {
		if c.rows.Len() == 0 {
			rows, err := c.more()
			if m.fail(err); rows == "" {
				break
			}
			c.rows = *wire.NewReader(rows)
		}
		key := c.rows.Text()
		if m.contexts.ReadEntry(&c.rows, &c.entry); key == "" || key < c.key {
			m.fail(fmt.Errorf("a slice has the key %q out of place: %w", key, wire.ErrMalformed))
		}
		if m.keys.endBefore(key) {
			break
		}
		if c.key = key; key >= m.keys.From && !m.parent.Covers(c.entry.Dot()) {
			return true
		}
	}
	return false
}

// next takes all the rows of the least key.
func (m *merger) next() crdt.Doc {
	key := m.runs[0].key
	m.entries = m.entries[:0]
	for m.Len() > 0 && m.runs[0].key == key {
		c := m.runs[0]
		if m.entries = append(m.entries, c.entry); !m.advance(c) {
			heap.Pop(m)
		} else if c.key != key {
			heap.Fix(m, 0)
		}
	}
	return crdt.Doc{Key: key, Entries: crdt.Squash(m.entries)}
}
