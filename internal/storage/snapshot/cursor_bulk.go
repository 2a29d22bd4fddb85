package snapshot

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// BulkCursor is for a walk over much of the snapshot. It spares the cache, so the strings that it gives last only until its next move.
func (s *Snapshot) BulkCursor(ctx context.Context) *Cursor {
	c := s.Cursor()
	c.reader = *s.bulkReader(ctx)
	return c
}

// Finder returns a move to the first document, from the cursor's own on, that may have an entry by one of some writers. It decodes none.
func (c *Cursor) Finder(writers []clock.WriterID) func() bool {
	var spelt []string
	for _, w := range writers {
		spelt = append(spelt, string(wire.AppendUint64(nil, uint64(w))))
	}
	var e crdt.Entry
	return func() bool {
		for found := c.scan.peek(); found; found = c.scan.peek() {
			if slices.ContainsFunc(spelt, func(w string) bool { return strings.Contains(c.scan.rec.body, w) }) {
				return true
			}
			for one, rest := splitCell(c.scan.currentCells()); one != ""; one, rest = splitCell(rest) {
				for r := one.entries(); r.Len() > 0; {
					e = crdt.Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Path: "\x00"} // any field will do
					if readCellEntry(&r, &e, c.scan.manifest.Writers); r.Err() != nil || slices.Contains(writers, e.Writer) {
						return true
					}
				}
			}
			if c.scan.err == nil {
				c.scan.pass()
			}
		}
		return false
	}
}

// Cursor is like [Snapshot.BulkCursor], but has no documents until [Cursor.Enter].
func (b *Builder) Cursor(ctx context.Context) *Cursor { return &Cursor{reader: *b.newReader(ctx)} }

// Enter confines a builder's cursor to one of its ranges, and reports whether that has been verified.
func (c *Cursor) Enter(b *Builder, rng int) bool {
	c.blocks, c.sought = b.verified(rng), ""
	c.scan = scanner{reader: &c.reader, manifest: b.manifest, blocks: c.blocks}
	return c.blocks != nil
}
