package snapshot

import (
	"fmt"
	"strings"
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
func (s *Snapshot) Cursor() *Cursor { return new(Cursor).on(s) }

// on puts the cursor before a snapshot's first document. It keeps its buffers.
func (c *Cursor) on(s *Snapshot) *Cursor {
	c.blocks, c.sought = s.blocks, ""
	c.reader = reader{
		shelf: s.shelf, damaged: &s.damaged, cache: &s.shelf.cache, dictionaries: s.dictionaries,
		buf: c.reader.buf, coldRoom: c.reader.coldRoom, patch: c.reader.patch, baseRoom: c.reader.baseRoom,
	}
	c.scan = scanner{reader: &c.reader, manifest: s.manifest, blocks: s.blocks}
	return c
}

// spareCursors saves a point read the buffers for reading and decompressing.
var spareCursors = sync.Pool{New: func() any { return new(Cursor) }}

// release makes the cursor a spare, which keeps nothing alive but its buffers.
func (c *Cursor) release() {
	c.blocks, c.scan = nil, scanner{}
	c.reader = reader{buf: c.reader.buf, coldRoom: c.reader.coldRoom, patch: emptied(c.reader.patch), baseRoom: emptied(c.reader.baseRoom)}
	spareCursors.Put(c)
}

// Seek moves to the first document at or after key. It is cheapest when keys rise.
func (c *Cursor) Seek(key string) bool {
	c.aim(key)
	return c.scan.seek(key)
}

// aim goes back to the start if the scanner may have passed key.
func (c *Cursor) aim(key string) {
	if key < c.sought && c.scan.err == nil {
		c.scan = scanner{reader: &c.reader, manifest: c.scan.manifest, blocks: c.blocks}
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
// and whether the document has conflicts or quarantine. It decodes nothing, but may
// have to read: an error stops the cursor, and its next move says so.
func (c *Cursor) Stamp() (stamp uint64, unsettled bool) {
	if !c.scan.peeked {
		return 0, false
	}
	return max(c.scan.rec.stamp, newestStamp(c.scan.currentCells())), c.scan.rec.unsettled
}

// documents holds room for decoding, so that a point read allocates its result
// once instead of growing it.
var documents = sync.Pool{New: func() any { return new(document) }}

// Entries decodes the current document, leaving its long values on disk. The
// slice is the caller's. It is nil after an error.
func (c *Cursor) Entries() []crdt.Entry { return c.EntriesInto(nil) }

// EntriesInto is [Cursor.Entries], but overwrites a buffer, and may grow it.
func (c *Cursor) EntriesInto(buffer []crdt.Entry) []crdt.Entry {
	d := documents.Get().(*document)
	if !c.scan.peeked || !c.scan.decode(d) {
		return nil
	}
	c.doc.long, c.doc.longEnds = d.long, append(c.doc.longEnds[:0], d.longEnds...)
	if crdt.Bulky(d.entries) {
		return d.entries
	}
	defer documents.Put(d)
	return append(buffer[:0], d.entries...)
}

// Load follows a value pointer of the document that Entries returned last.
func (c *Cursor) Load(pointer uint32) (string, error) {
	value, err := c.Borrow(pointer)
	if err != nil || c.doc.longValue(pointer).rawBytes > crdt.BulkyBytes {
		return value, err
	}
	return strings.Clone(value), nil
}

// Borrow is Load, but the value lasts only until one of another document is read.
func (c *Cursor) Borrow(pointer uint32) (string, error) {
	if pointer == 0 || int(pointer) > len(c.doc.longEnds) {
		return "", fmt.Errorf("document %q has no long value %d", c.Key(), pointer)
	}
	x := c.doc.longValue(pointer)
	value, err := c.reader.value(x)
	if x.rawBytes > crdt.BulkyBytes {
		c.reader.coldRoom = nil // the values keep it, which spares them a copy
	}
	return value, err
}

// Err is the error that stopped the cursor, if any.
func (c *Cursor) Err() error { return c.scan.err }
