package overlay

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// ToFold is [View.UptoFrom], but leaves in [crdt.Doc.Encoded] the entries of tables that lie wholly within the cut.
// All of a document, even its key, lasts only until the next.
func (v *View) ToFold(ctx context.Context, cut clock.Vector, from string) (iter.Seq2[crdt.Doc, error], error) {
	excerpts, sifts, err := v.upto(cut)
	return scanEncoded(ctx, excerpts, sifts, keyRange{from: from}), err
}

// Roughly returns a [View.ToFold] for the keys from one up to another, which needs no exact cut. It has no change
// beyond the cut, but it lacks those that have yet to arrive, and the entries that a later change has been joined over.
func (v *View) Roughly(cut clock.Vector) func(ctx context.Context, from, end string) iter.Seq2[crdt.Doc, error] {
	wanted := extent{}
	for w, seq := range cut {
		if from := v.clock.cut[w]; from < seq {
			wanted[w] = interval{from, seq}
		}
	}
	excerpts, _ := v.nearly(wanted)
	return func(ctx context.Context, from, end string) iter.Seq2[crdt.Doc, error] {
		return scanEncoded(ctx, excerpts, nil, keyRange{from, end})
	}
}

// scanEncoded is the scan of [View.ToFold], and of a merge. With sifts it reads on to the last key.
func scanEncoded(ctx context.Context, excerpts []excerpt, sifts crdt.Sifts, keys keyRange) iter.Seq2[crdt.Doc, error] {
	if len(sifts) > 0 {
		return scan(ctx, excerpts, sifts, keys.from)
	}
	return func(yield func(crdt.Doc, error) bool) {
		lists, excerpts := new(encodedLists), slices.Clone(excerpts)
		for i := range excerpts {
			if s := &excerpts[i]; s.table != nil && s.table.extent.within(s.window.wanted) {
				s.lists = lists
			}
		}
		for doc, err := range scanKeys(ctx, excerpts, nil, keys) {
			if len(lists.lists) > 0 {
				doc.Encoded = lists
			}
			if (err != nil || len(doc.Entries)+len(lists.lists) > 0) && !yield(doc, err) {
				return
			}
			lists.reset()
		}
	}
}

func (x extent) within(other extent) bool {
	for w, i := range x {
		if o := other[w]; i.from < o.from || i.to > o.to {
			return false
		}
	}
	return true
}

// encodedLists is a [crdt.Encoded].
type encodedLists struct {
	lists   []string
	cursors []*tableCursor // that are at those
	joined  pile
	isBulky bool
}

func (e *encodedLists) reset() {
	if e.isBulky {
		*e = encodedLists{}
	}
	e.lists, e.cursors = e.lists[:0], e.cursors[:0]
}

func (e *encodedLists) Lists() []string { return e.lists }

func (e *encodedLists) JoinWith(more []crdt.Entry) ([]crdt.Entry, error) {
	e.joined.reset()
	for _, c := range e.cursors {
		entries, _, err := c.entries()
		if err != nil {
			return nil, err
		}
		e.joined.add(entries)
	}
	e.joined.add(more)
	joined := e.joined.join()
	if e.isBulky = crdt.Bulky(joined); e.isBulky {
		e.joined = pile{}
		for _, c := range e.cursors { // each has its part of the document still
			c.room.sorted = nil
		}
	}
	return joined, nil
}

// listCursor is a [cursor] that hands over a table's lists as they are, and has no entries.
type listCursor struct {
	*tableCursor
	lists  *encodedLists
	ahead  []byte  // the stored blocks from the next on
	stored *[]byte // the room for those
	raw    []byte
}

// aheadBytes makes the cost of a system call small beside that of the copy.
const aheadBytes = 128 << 10

func (c *listCursor) advance() (key string, ok bool, err error) {
	for c.block.Len() > 0 || c.needs(c.next) {
		if c.block.Len() == 0 {
			if err := c.load(); err != nil {
				return "", false, err
			}
		}
		if key, c.list = c.block.Text(), c.block.Text(); c.block.Err() != nil {
			return "", false, c.damage()
		}
		if key >= c.keys.from {
			return key, !c.keys.endsBy(key), nil
		}
	}
	return "", false, nil
}

func (c *listCursor) needs(block int) bool {
	return block < len(c.table.blocks) && !c.keys.endsBy(c.table.firstKey(block))
}

func (c *listCursor) load() error {
	blocks := c.table.blocks[c.next:]
	if len(c.ahead) == 0 {
		bytes := int(blocks[0].length)
		for i := 1; c.needs(c.next+i) && bytes+int(blocks[i].length) <= aheadBytes; i++ {
			bytes += int(blocks[i].length)
		}
		*c.stored = slices.Grow((*c.stored)[:0], bytes)[:bytes]
		if err := c.table.readAt(*c.stored, blocks[0].offset); err != nil {
			return err
		}
		c.ahead = *c.stored
	}
	block, raw, err := c.table.unpack(c.raw[:0], c.ahead[:blocks[0].length], c.next)
	if c.block, c.raw, c.ahead = *wire.NewReader(block), raw, c.ahead[blocks[0].length:]; len(*c.stored) > crdt.BulkyBytes {
		*c.stored, c.ahead = nil, nil
	}
	c.next++
	return err
}

func (c *listCursor) entries() (_ []crdt.Entry, work int, _ error) {
	c.lists.lists, c.lists.cursors = append(c.lists.lists, c.list), append(c.lists.cursors, c.tableCursor)
	return nil, len(c.list) / typicalEntryBytes, nil
}
