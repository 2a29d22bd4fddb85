package snapshot

import (
	"context"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// BulkCursor is for a walk over much of the snapshot. It spares the cache, so the strings that it gives last only until its next move.
func (s *Snapshot) BulkCursor(ctx context.Context) *Cursor {
	c := s.Cursor()
	c.reader = *s.bulkReader(ctx)
	return c
}

// Finder returns a move to the first document, from the cursor's own on, that may have an entry by one of some writers, or that names one. It decodes none.
func (c *Cursor) Finder(writers []clock.WriterID) func() bool {
	mentions, sought := crdt.NewMentions(writers), []bool{false} // by position
	for _, w := range c.scan.manifest.Writers {
		sought = append(sought, slices.Contains(writers, w))
	}
	return func() bool {
		for found := c.scan.peek(); found; found = c.scan.peek() {
			if mentions.In(c.scan.rec.body) {
				return true
			}
			cells := c.scan.currentCells()
			if mentions.In(cells) { // a causal context spells out its writers, even there
				return true
			}
			for one, rest := splitCell(cells); one != ""; one, rest = splitCell(rest) {
				if one.hasWriter(sought) {
					return true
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
