package snapshot

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// An index file says where a snapshot's blocks are, and a progress file says
// the same of an unfinished one. Both are a manifest and then ranges, each in a
// frame of its own, so that damage or a torn tail costs only the frames it hits.
const (
	frameMark      = "\xf7TLS" // where to pick up again after a bad frame
	frameHeadBytes = len(frameMark) + 8

	manifestFrame = 0
	rangeFrame    = 1
	// formerFrame is a manifest frame that starts with former [dictionaries]. No part can be read without them, so they must not be lost alone.
	formerFrame = 2

	// An index file has all its frames twice, end to end. Without them the documents cannot
	// be found, however sound they are, and a depot that is cut off has nobody to ask.
	indexCopies = 2
)

// The flags of a part, in a range's frame.
const (
	partIsPatch = 1 << iota
	partIsUnblanked
)

func appendFrame(b []byte, kind byte, fill func([]byte) []byte) []byte {
	b = append(append(b, frameMark...), make([]byte, 8)...)
	start := len(b)
	b = fill(append(b, version, kind))
	binary.LittleEndian.PutUint32(b[start-8:], uint32(len(b)-start))
	binary.LittleEndian.PutUint32(b[start-4:], vfs.Checksum(b[start:]))
	return b
}

func appendManifestFrame(b []byte, m *Manifest, d dictionaries) []byte {
	if len(d.former) > 0 {
		return appendFrame(b, formerFrame, func(b []byte) []byte { return append(d.appendFormer(b), m.Encode()...) })
	}
	return appendFrame(b, manifestFrame, func(b []byte) []byte { return append(b, m.Encode()...) })
}

func appendRangeFrame(b []byte, blocks []block) []byte {
	return appendFrame(b, rangeFrame, func(b []byte) []byte {
		b = wire.AppendUvarint(b, uint64(len(blocks)))
		for i := range blocks {
			b = blocks[i].appendSummary(b)
			for _, p := range blocks[i].patchables() {
				flags := flagIf(p.isPatch(), partIsPatch) | flagIf(p == &blocks[i].hot && blocks[i].unblanked, partIsUnblanked)
				if b = append(p.place.append(b), byte(flags)); p.isPatch() {
					b = p.base.append(b)
				}
			}
			b = wire.AppendUvarint(b, uint64(len(blocks[i].cold)))
			for _, x := range blocks[i].cold {
				b = appendThree(x.place.append(b), uint64(x.rawBytes), uint64(x.from), uint64(x.size))
			}
		}
		return b
	})
}

func readRangeFrame(r *wire.Reader) []block {
	const extentBytes = 7 // at least
	blocks := make([]block, r.Count(2*len(epoch.Hash{})))
	for i := range blocks {
		b := &blocks[i]
		*b = readSummary(r)
		b.last = strings.Clone(b.last) // or it would keep the whole file in memory
		for _, p := range b.patchables() {
			p.place = readPlace(r)
			flags := r.Byte()
			if flags&partIsPatch != 0 {
				p.base = readPlace(r)
			}
			b.unblanked = b.unblanked || flags&partIsUnblanked != 0
		}
		b.cold = make([]extent, r.Count(extentBytes))
		for k := range b.cold {
			x := &b.cold[k]
			x.place, x.rawBytes = readPlace(r), uint32(readSize(r))
			x.from, x.size = uint32(readSize(r)), uint32(readSize(r))
			if x.isFresh() || x.size == 0 || x.from+x.size > x.rawBytes {
				r.Fail()
			}
		}
	}
	return blocks
}

func (p place) append(b []byte) []byte {
	return appendThree(wire.AppendUvarint(b, uint64(p.pack)), uint64(p.offset), uint64(p.bytes), uint64(p.crc))
}

func readPlace(r *wire.Reader) place {
	return place{serial(r.Uvarint()), uint32(r.Uvarint()), uint32(readSize(r)), uint32(r.Uvarint())}
}

// nextFrame returns the content of the first intact frame, and what follows it.
// The content is empty if there is none.
func nextFrame(data string) (content, rest string) {
	for {
		at := strings.Index(data, frameMark)
		if at < 0 || len(data)-at < frameHeadBytes {
			return "", ""
		}
		head, body := column.BytesOf(data[at+len(frameMark):]), data[at+frameHeadBytes:]
		size, crc := int64(binary.LittleEndian.Uint32(head)), binary.LittleEndian.Uint32(head[4:])
		if size >= 2 && size <= int64(len(body)) && vfs.Checksum(column.BytesOf(body[:size])) == crc {
			return body[:size], body[size:]
		}
		data = data[at+1:]
	}
}

// catalog is what could be read of an index or progress file. Ranges are known
// by their hashes, computed afresh, so a catalog can be incomplete but not wrong.
type catalog struct {
	id       epoch.ID
	manifest *Manifest // nil if it was damaged
	former   map[serial]*column.Phrases
	ranges   map[Range][]block
	frames   int // that were intact
}

func parseCatalog(data string, id epoch.ID, pace *pacer) (*catalog, error) {
	c := &catalog{id: id, ranges: map[Range][]block{}}
	seen := map[string]bool{}
	for frame, rest := nextFrame(data); frame != ""; frame, rest = nextFrame(rest) {
		if frame[0] != version {
			return nil, fmt.Errorf("%w %d", vfs.ErrVersion, frame[0])
		}
		if c.frames++; seen[frame] {
			continue
		}
		seen[frame] = true
		switch r := wire.NewReader(frame[2:]); frame[1] {
		case manifestFrame, formerFrame:
			r = wire.NewReader(strings.Clone(frame[2:])) // its phrases pass from epoch to epoch, and would keep the whole file in memory
			var former map[serial]*column.Phrases
			if frame[1] == formerFrame {
				former = readFormer(r)
			}
			if m, err := DecodeManifest(column.BytesOf(r.Rest()), id); err == nil {
				c.manifest, c.former = m, former
			}
		case rangeFrame:
			if blocks := readRangeFrame(r); r.Done() == nil {
				c.ranges[summarise(blocks)] = blocks
			}
		}
		if err := pace.spend(len(frame)); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// span returns the blocks of ranges first to last, if it has them all.
func (c *catalog) span(first, last int) ([]block, bool) {
	count := 0
	for _, r := range c.manifest.Ranges[first : last+1] {
		if c.ranges[r] == nil {
			return nil, false
		}
		count += len(c.ranges[r])
	}
	blocks := make([]block, 0, count)
	for _, r := range c.manifest.Ranges[first : last+1] {
		blocks = append(blocks, c.ranges[r]...)
	}
	return blocks, true
}

// packs is the set of packs that the catalog refers to.
func (c *catalog) packs() map[serial]bool {
	packs := map[serial]bool{}
	for _, blocks := range c.ranges {
		maps.Copy(packs, packsOf(blocks))
	}
	return packs
}

// complete reports whether the catalog has a manifest and all of its ranges.
func (c *catalog) complete() bool {
	return c.manifest != nil && !slices.ContainsFunc(c.manifest.Ranges, func(r Range) bool { return c.ranges[r] == nil })
}

// worn reports that a complete index has lost some of its spare frames.
func (c *catalog) worn() bool { return c.frames < indexCopies*(1+len(c.manifest.Ranges)) }
