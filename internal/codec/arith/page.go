package arith

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/fse"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// pageSymbols is how many symbols share a table. It bounds what a few bytes can
// make a decoder allocate.
const pageSymbols = 8192

// lane is the symbols that share one set of odds, in pages that are full but for the last.
// All lanes' pages lie in the order of their first symbols, so a lane that runs out takes the next.
type lane struct {
	page *[]byte // an encoder's, while it has room
	// A decoder's page, and how much of it has been read.
	symbols []byte
	at      int
}

// How a page is stored.
const (
	pagePlain = iota
	pageRepeat
	pageFSE
)

func (c *Coder) put(l *lane, symbol byte) {
	if l.page == nil {
		l.page = new([]byte)
		c.pages = append(c.pages, l.page)
	}
	*l.page = append(*l.page, symbol)
	if len(*l.page) == pageSymbols {
		l.page = nil
	}
}

func (c *Coder) take(l *lane) byte {
	if l.at == len(l.symbols) {
		c.turn(l)
	}
	c.unread--
	l.at++
	return l.symbols[l.at-1]
}

var (
	pageWriters = sync.Pool{New: func() any { return &fse.Scratch{TableLog: 10} }}
	pageReaders = sync.Pool{New: func() any { return &fse.Scratch{DecompressLimit: pageSymbols + 1} }}
)

func appendPage(b, page []byte) []byte {
	head := uint64(len(page)-1) << 2
	if bytes.Count(page, page[:1]) == len(page) {
		return append(wire.AppendUvarint(b, head+pageRepeat), page[0])
	}
	s := pageWriters.Get().(*fse.Scratch)
	defer pageWriters.Put(s)
	if packed, err := fse.Compress(page, s); err == nil { // or else it would be no shorter
		return wire.AppendString(wire.AppendUvarint(b, head+pageFSE), packed)
	}
	return append(wire.AppendUvarint(b, head+pagePlain), page...)
}

// turn gives a lane the next page. If there is none it gives a zero, and fails c.paged.
func (c *Coder) turn(l *lane) {
	in := &c.paged
	if n := len(l.symbols); 0 < n && n < pageSymbols { // or every few symbols could cost a table
		in.Fail()
	}
	head := in.Uvarint()
	size, page := int(min(head>>2, pageSymbols))+1, l.symbols[:0]
	switch head & 3 {
	case pagePlain:
		page = append(page, in.Fixed(size)...)
	case pageRepeat:
		page = bytes.Repeat([]byte{in.Byte()}, size)
	case pageFSE:
		s := pageReaders.Get().(*fse.Scratch)
		defer pageReaders.Put(s)
		if out, err := fse.Decompress([]byte(in.Text()), s); err == nil {
			page = append(page, out...)
		}
	}
	if len(page) != size || size > pageSymbols || in.Err() != nil {
		in.Fail()
		page = append(page[:0], 0)
	}
	l.symbols, l.at = page, 0
	c.unread += len(page)
}
