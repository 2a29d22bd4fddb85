// Package bundle carries a returning depot's changes straight into a fold, so that they need enter no other overlay.
//
// The keys are divided into *shards*. A *bundle* is the net effect of one depot's changes beyond an epoch's cut,
// and has one *slice* for each shard. A node that has the epoch, and one shard's slices, can fold that shard.
// The result is what the same changes would have given as runs.
//
// A bundle is only a copy: its depot keeps the changes until an epoch holds them. The format is in docs/formats/bundles.md.
package bundle

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const version, checksumBytes = 1, 8

// Bundle is the changes of some writers after one clock, and up to another.
type Bundle struct {
	After, Upto clock.Vector
	Rows        int
	Slices      []string // one for each shard, encoded
	Releases    []bool   // says which of those have a delete with a condition
}

// Slice is what one shard needs of a bundle.
type Slice struct {
	Keys        Keys
	After, Upto clock.Vector
	// divided says that the bundle has transactions, deletes or deadlines that are not among its common rows.
	divided bool
	pieces  []piece
}

// piece is some consecutive changes of one writer, as two packed runs. A run that would have no rows is empty.
type piece struct {
	writer clock.WriterID
	rows   string // of the slice's keys, and the records of their transactions that are not common
	common string // the rows that every shard needs, whatever their keys
}

func (s *Slice) encode() string {
	b := wire.AppendString(wire.AppendString([]byte{version}, s.Keys.From), s.Keys.To)
	b = wire.AppendBool(s.Upto.Append(s.After.Append(b)), s.divided)
	for _, p := range s.pieces {
		b = wire.AppendString(wire.AppendString(wire.AppendUint64(b, uint64(p.writer)), p.rows), p.common)
	}
	return string(binary.BigEndian.AppendUint64(b, xxh3.Hash(b)))
}

// Read checks an encoded slice against its checksum. It unpacks no rows, and the result shares its memory.
func Read(encoded string) (Slice, error) {
	end := len(encoded) - checksumBytes
	if end < 1 || encoded[0] != version || xxh3.HashString(encoded[:end]) != binary.BigEndian.Uint64([]byte(encoded[end:])) {
		return Slice{}, fmt.Errorf("read a slice: %w", wire.ErrMalformed)
	}
	r := wire.NewReader(encoded[1:end])
	s := Slice{Keys: Keys{r.Text(), r.Text()}, After: clock.ReadVector(r), Upto: clock.ReadVector(r), divided: r.Bool()}
	for r.Len() > 0 {
		p := piece{clock.WriterID(r.Uint64()), r.Text(), r.Text()}
		if s.pieces = append(s.pieces, p); s.Upto[p.writer] <= s.After[p.writer] {
			r.Fail()
		}
	}
	if err := r.Err(); err != nil {
		return Slice{}, fmt.Errorf("read a slice: %w", err)
	}
	return s, nil
}
