package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func FuzzManifest(f *testing.F) {
	_, snaps := history(f, 1, 20, 2)
	f.Add(snaps[1].Manifest().Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		id := epoch.ID{Number: 2, Hash: sha256.Sum256(data)}
		if m, err := DecodeManifest(data, id); err == nil && m.ID() != id {
			t.Fatalf("decoded as %s, want %s", m.ID(), id)
		}
		id.Hash[0]++
		if _, err := DecodeManifest(data, id); !errors.Is(err, ErrMismatch) {
			t.Fatalf("a wrong hash gave %v", err)
		}
	})
}

func FuzzHotPart(f *testing.F) {
	_, snaps := history(f, 1, 20, 3)
	for _, b := range snaps[2].blocks {
		f.Add(must(snaps[2].bulkReader(f.Context()).raw(&b.hot, nil)))
	}
	f.Fuzz(func(t *testing.T, hot string) {
		var rec record
		var d document
		for r := wire.NewReader(hot); r.Len() > 0; {
			if rec.read(r); d.decode(&rec, snaps[2].manifest.Paths) != nil {
				continue
			}
			for _, e := range d.entries {
				if e.Far != 0 && d.farValue(e.Far).from+d.farValue(e.Far).size > rec.far.size {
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
		f.Add(uint8(rng), true, uncompressed(must(target.Difference(f.Context(), rng, 1)), target.manifest.Phrases))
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

func FuzzDecompress(f *testing.F) {
	text := bytes.Repeat([]byte("some text, and some more"), 10)
	methods := []method{plain, fast, dense, entropy, denser}
	for _, how := range methods {
		f.Add(compress(nil, text, how), uint16(len(text)))
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		if raw, err := decompress(nil, data, int(size)); err == nil && len(raw) != int(size) {
			t.Fatalf("got %d bytes, want %d", len(raw), size)
		}
		// The coders are shared, so they must be none the worse for that.
		how := methods[int(size)%len(methods)]
		if raw, err := decompress(nil, compress(nil, data, how), len(data)); err != nil || raw != string(data) {
			t.Fatalf("method %d gave back %q, %v", how, raw, err)
		}
	})
}

func FuzzShape(f *testing.F) {
	for _, value := range []string{"", "0", "007", "120", "-5", "1.05", "1e09", `"B0042"`, `"held"`, "12345678901234567890", "[1,20]"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if s, number := shapeOf(value); string(s.append(nil, number)) != value || s.digits == 0 && s.after != value {
			t.Fatalf("%q is not %+v with %d", value, s, number)
		}
	})
}

// uncompressed spells a delta's columns out, so that mutations reach their content.
func uncompressed(delta []byte, phrases []string) []byte {
	var cols columnReader
	cols.read(wire.NewReader(string(delta[2:])), maxSize, newPhraseTable(phrases))
	out := delta[:10:10]
	for _, col := range cols.cols {
		if col.Len() > 0 {
			out = wire.AppendString(wire.AppendUvarint(out, uint64(col.Len())), string([]byte{byte(plain)})+col.Rest())
		}
	}
	return out
}
