package snapshot

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// The index of 30 million documents has 280 MB, and to read it as a [catalog] takes four times that. So a long one is
// first read as a stream, which holds one range at a time, and gives up at the first thing that is not as it was written.

// streamIndex reports whether a listing is long, and so many of its copies are sound. It shows visit the ranges of the first, and returns a catalog without them.
// The caller holds s.disk.
func (s *Shelf) streamIndex(ctx context.Context, l *listing, copies int, visit func([]block)) (*catalog, bool) {
	if l.progress != 0 || l.bytes < int64(s.opts.PackBytes) {
		return nil, false
	}
	file, err := s.fs.Open(s.path(l.name()))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	in := frameReader{from: bufio.NewReaderSize(io.NewSectionReader(file, 0, l.bytes), min(spillBytes, int(l.bytes))), mostBytes: l.bytes}
	var c *catalog
	packs := map[serial]bool{}
	for pass := range copies {
		if c, err = parseCatalog(in.next(), l.id, nil); err != nil || c.manifest == nil {
			return nil, false
		}
		for _, want := range c.manifest.Ranges {
			frame, _ := nextFrame(in.next())
			r := wire.NewReader(frame)
			if r.Byte() != version || r.Byte() != rangeFrame || ctx.Err() != nil {
				return nil, false
			}
			if blocks := readRangeFrame(r); r.Done() != nil || summarise(blocks) != want {
				return nil, false
			} else if pass == 0 {
				maps.Copy(packs, packsOf(blocks))
				visit(blocks)
			}
		}
	}
	if l.packs == nil {
		l.packs = packs
	}
	return c, true
}

// streamBlocks reads a long and sound index twice: to measure its blocks, and to gather them.
func (s *Shelf) streamBlocks(l *listing) (_ *catalog, _ []block, ok bool) {
	var size arenaSize
	if _, ok := s.streamIndex(context.Background(), l, indexCopies, size.add); !ok {
		return nil, nil, false
	}
	all, fits := newArena(size), true
	c, ok := s.streamIndex(context.Background(), l, 1, func(blocks []block) { fits = fits && all.add(blocks) })
	return c, all.blocks, ok && fits
}

type frameReader struct {
	from      io.Reader
	mostBytes int64
	room      []byte
}

// next returns what should be a frame, with its head, or else nothing. It lasts until the next call.
func (r *frameReader) next() string {
	r.room = slices.Grow(r.room[:0], frameHeadBytes)[:frameHeadBytes]
	if _, err := io.ReadFull(r.from, r.room); err != nil {
		return ""
	}
	size := int64(binary.LittleEndian.Uint32(r.room[len(frameMark):]))
	if size > r.mostBytes {
		return ""
	}
	r.room = slices.Grow(r.room, int(size))[:frameHeadBytes+int(size)]
	if _, err := io.ReadFull(r.from, r.room[frameHeadBytes:]); err != nil {
		return ""
	}
	return column.StringOf(r.room)
}
