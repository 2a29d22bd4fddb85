package record

import (
	"errors"
	"io"
	"iter"

	"github.com/syndtr/goleveldb/leveldb/comparer"
	"github.com/syndtr/goleveldb/leveldb/iterator"
	"github.com/syndtr/goleveldb/leveldb/opt"
	"github.com/syndtr/goleveldb/leveldb/storage"
	"github.com/syndtr/goleveldb/leveldb/table"
)

// A segment is a table of LevelDB's. A search reads all of its index, so its blocks are large.
var tableOptions = &opt.Options{BlockSize: 64 << 10, Strict: opt.StrictAll}

// WriteSegment takes entries in order, and leaves out repeats.
func WriteSegment(to io.Writer, entries iter.Seq2[Entry, error]) error {
	w := table.NewWriter(to, tableOptions, nil, 0)
	var last string
	var room []byte
	for e, err := range entries {
		if err == nil && e.Position != last {
			room = append(append(room[:0], e.Position...), e.Body...)
			last, err = e.Position, w.Append(room[:len(e.Position)], room[len(e.Position):])
		}
		if err != nil {
			return err
		}
	}
	return w.Close()
}

// Cursor reads some segments as one.
type Cursor struct {
	iterator.Iterator
	hasBegun bool
}

// Segment is the bytes of one.
type Segment interface {
	io.ReaderAt
	Size() int64
}

// NewCursor stands before the first entry. It needs no closing, and closes nothing.
func NewCursor(segments ...Segment) (*Cursor, error) {
	var all []iterator.Iterator
	for _, s := range segments {
		r, err := table.NewReader(s, s.Size(), storage.FileDesc{}, nil, nil, tableOptions)
		if err != nil {
			return nil, err
		}
		all = append(all, r.NewIterator(nil, nil))
	}
	if len(all) == 1 {
		return &Cursor{Iterator: all[0]}, nil
	}
	return &Cursor{Iterator: iterator.NewMergedIterator(all, comparer.DefaultComparer, true)}, nil
}

// From yields the entries from a position on, and any error last. Each call must be for a position after those that the last has passed.
func (c *Cursor) From(position string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		ok := c.Valid()
		if !c.hasBegun || ok && string(c.Key()) < position {
			c.hasBegun, ok = true, c.Seek([]byte(position))
		}
		for ; ok; ok = c.Next() {
			if !yield(Entry{string(c.Key()), string(c.Value())}, nil) {
				return
			}
		}
		if err := c.Error(); err != nil {
			yield(Entry{}, errors.Join(errors.New("read a segment of history"), err))
		}
	}
}
