package snapshot

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Cursor reads a snapshot in key order, for one goroutine, for as long as the
// snapshot is open. Its moves report whether it is on a document; when they
// say no, check [Cursor.Err].
type Cursor struct {
	blocks []block
	reader reader
	scan   scanner
	sought string   // the scanner is on the first document at or after this key
	doc    document // only for its long values
}

// Cursor returns a cursor that is on no document yet.
func (s *Snapshot) Cursor() *Cursor {
	c := &Cursor{blocks: s.blocks, reader: reader{shelf: s.shelf, damaged: &s.damaged, cache: &s.shelf.cache}}
	c.scan = scanner{reader: &c.reader, paths: s.manifest.Paths, blocks: s.blocks}
	return c
}

// Seek moves to the first document at or after key. It is cheapest when keys rise.
func (c *Cursor) Seek(key string) bool {
	c.aim(key)
	return c.scan.seek(key)
}

// aim goes back to the start if the scanner may have passed key.
func (c *Cursor) aim(key string) {
	if key < c.sought && c.scan.err == nil {
		c.scan = scanner{reader: &c.reader, paths: c.scan.paths, blocks: c.blocks}
	}
	c.sought = key
}

// Next moves to the following document.
func (c *Cursor) Next() bool {
	if c.scan.peeked {
		c.sought = c.scan.rec.key + "\x00"
		c.scan.pass()
	}
	return c.scan.peek()
}

// NextUnsettled moves to the first document at or after key that has conflicts
// or quarantine. It reads only the blocks that have one.
func (c *Cursor) NextUnsettled(key string) bool {
	c.aim(key)
	s := &c.scan
	for len(s.blocks) > 0 {
		if b := &s.blocks[0]; !b.unsettled || b.last < key {
			s.skipBlocks(1)
		} else if s.seek(key) && s.rec.unsettled {
			c.sought = s.rec.key
			return true
		} else if s.peeked {
			s.pass()
		}
	}
	if len(c.blocks) > 0 {
		c.sought = c.blocks[len(c.blocks)-1].last + "\x00"
	}
	return false
}

// Key is the current document's key.
func (c *Cursor) Key() string { return c.scan.rec.key }

// Stamp returns the number of the last epoch that changed the current document,
// and whether the document has conflicts or quarantine. It decodes nothing.
func (c *Cursor) Stamp() (stamp uint64, unsettled bool) {
	return c.scan.rec.stamp, c.scan.rec.unsettled
}

// documents holds room for decoding, so that a point read allocates its result
// once instead of growing it.
var documents = sync.Pool{New: func() any { return new(document) }}

// Entries decodes the current document, leaving its long values on disk. The
// slice is the caller's. It is nil after an error.
func (c *Cursor) Entries() []crdt.Entry {
	d := documents.Get().(*document)
	defer documents.Put(d)
	if !c.scan.peeked || !c.scan.decode(d) {
		return nil
	}
	c.doc.far, c.doc.farEnds = d.far, append(c.doc.farEnds[:0], d.farEnds...)
	return slices.Clone(d.entries)
}

// Load returns a long value of the document that Entries returned last.
func (c *Cursor) Load(far uint32) (string, error) {
	if far == 0 || int(far) > len(c.doc.farEnds) {
		return "", fmt.Errorf("document %q has no long value %d", c.Key(), far)
	}
	return c.reader.value(c.doc.farValue(far))
}

// Err is the error that stopped the cursor, if any.
func (c *Cursor) Err() error { return c.scan.err }
