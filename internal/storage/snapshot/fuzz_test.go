package snapshot

import (
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

func FuzzManifest(f *testing.F) {
	_, snaps := history(f, 1, 20, 2)
	f.Add(snaps[1].Manifest().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		id := epoch.ID{Number: 2, Hash: sha256.Sum256(data)}
		if m, err := DecodeManifest(data, id); err == nil && m.ID() != id {
			t.Fatalf("decoded as %s, want %s", m.ID(), id)
		}
		snaps[0].Manifest().Complete(data)
		id.Hash[0]++
		if _, err := DecodeManifest(data, id); !errors.Is(err, ErrMismatch) {
			t.Fatalf("a wrong hash gave %v", err)
		}
	})
}

func FuzzHotPart(f *testing.F) {
	_, snaps := history(f, 1, 20, 3)
	for _, b := range snaps[2].blocks {
		f.Add(must(snaps[2].bulkReader(f.Context()).raw(&b.hot.part, nil)))
	}
	f.Fuzz(func(t *testing.T, hot string) {
		var rec record
		var d document
		var b blanker
		b.blank([]byte(hot), hot, snaps[2].manifest.Paths)
		for r := wire.NewReader(hot); r.Len() > 0; {
			if rec.read(r); d.decode(&rec, snaps[2].manifest.Paths) != nil {
				continue
			}
			b.slots.read(rec.body)
			if !slices.EqualFunc(d.entries, b.slots, func(e crdt.Entry, s slot) bool { return e.Value == rec.body[s.value.start:s.value.end] }) {
				t.Fatalf("the entries are %v, and their slots %v", d.entries, b.slots)
			}
			for _, e := range d.entries {
				if e.ValuePointer != 0 && d.longValue(e.ValuePointer).from+d.longValue(e.ValuePointer).size > rec.long.size {
					t.Fatalf("%v reaches outside its document", e)
				}
			}
		}
	})
}

// FuzzIndex frames its input, which would otherwise never get past the checksum.
func FuzzIndex(f *testing.F) {
	_, snaps := history(f, 1, 20, 1)
	good := appendRangeFrame(nil, snaps[0].rangeBlocks(0))
	f.Add([]byte(frameMark), good[frameHeadBytes+2:])
	f.Fuzz(func(t *testing.T, junk, content []byte) {
		data := appendFrame(nil, rangeFrame, func(b []byte) []byte { return append(b, content...) })
		data = appendFrame(data, formerFrame, func(b []byte) []byte { return append(b, content...) })
		c, err := parseCatalog(string(data)+string(junk)+string(good), snaps[0].ID(), nil)
		if err == nil && c.ranges[snaps[0].Manifest().Ranges[0]] == nil {
			t.Fatal("an intact frame was lost")
		}
	})
}

func FuzzDifference(f *testing.F) {
	_, snaps := history(f, 1, 12, 3)
	target := snaps[2]
	for rng := range target.Manifest().Ranges {
		f.Add(uint8(rng), false, must(target.Difference(f.Context(), rng, 0)))
		f.Add(uint8(rng), true, uncompressed(must(target.Difference(f.Context(), rng, 1)), target.primer.phrases))
	}
	f.Fuzz(func(t *testing.T, rng uint8, delta bool, difference []byte) {
		_, base := diskWith(t, 1, snaps[0])
		b := must(base.shelf.Build(t.Context(), target.Manifest(), base))
		defer b.Close()
		if err := b.Apply(t.Context(), int(rng), flagIf(delta, 1), difference); err == nil {
			expectRange(t, b, int(rng))
		} else if !errors.Is(err, ErrMismatch) {
			t.Fatal(err)
		}
	})
}

// uncompressed spells a delta's columns out, so that mutations reach their content.
func uncompressed(delta []byte, phrases *column.Phrases) []byte {
	out, in := delta[:2:2], wire.NewReader(string(delta[2:]))
	for in.Len() > 0 { // the cells, the records, and any values of the tail
		var read column.Readers
		read.Read(in, maxSize, phrases)
		cols := make([]column.Writer, len(read.Cols))
		for i := range cols {
			cols[i].Bytes = []byte(read.Cols[i].Rest())
		}
		out = column.AppendAll(out, cols, func(int) column.Method { return column.Plain }, nil)
	}
	return out
}

func FuzzCells(f *testing.F) {
	_, snaps := history(f, 1, 20, 3)
	m := snaps[2].manifest
	for c := snaps[2].Cursor(); c.Next(); {
		f.Add(c.scan.rec.raw, c.scan.currentCells())
	}
	f.Fuzz(func(t *testing.T, raw, cells string) {
		var rec record
		var d document
		rec.read(wire.NewReader(raw))
		if d.decode(&rec, m.Paths) == nil && d.applyCells(cells, m) == nil && len(d.ages) != len(d.entries) {
			t.Fatalf("%d entries have %d ages", len(d.entries), len(d.ages))
		}
		if merged := string(mergeCells(nil, raw, cells)); len(merged) > len(raw)+len(cells) {
			t.Fatalf("merging gave %q", merged)
		}
	})
}
