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
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const version, checksumBytes = 1, 8

// ID names a bundle. Its clock alone would not: two depots may seal the same changes, or one may for
// two sets of shards, and a slice of one such bundle cannot stand in for the other's.
type ID struct {
	Upto clock.Vector
	Sum  uint32 // of all its slices
}

// Equal reports whether both name the same.
func (id ID) Equal(other ID) bool { return id.Sum == other.Sum && maps.Equal(id.Upto, other.Upto) }

// Append encodes it.
func (id ID) Append(b []byte) []byte { return wire.AppendUvarint(id.Upto.Append(b), uint64(id.Sum)) }

// ReadID is the inverse.
func ReadID(r *wire.Reader) ID { return ID{clock.ReadVector(r), uint32(r.Uvarint())} }

// Bundle is the changes of some writers after one clock, and up to another.
type Bundle struct {
	ID
	After    clock.Vector
	Rows     int
	Slices   []string // one for each shard, encoded
	Releases []bool   // says which of those have a delete with a condition
}

// Slice is what one shard needs of a bundle.
type Slice struct {
	Keys  Keys
	After clock.Vector
	ID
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
	b = wire.AppendBool(s.ID.Append(s.After.Append(b)), s.divided)
	writers := slices.Sorted(maps.Keys(s.Upto))
	for _, p := range s.pieces {
		place, _ := slices.BinarySearch(writers, p.writer)
		b = wire.AppendString(wire.AppendString(wire.AppendUvarint(b, uint64(place)), p.rows), p.common)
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
	s := Slice{Keys: Keys{r.Text(), r.Text()}, After: clock.ReadVector(r), ID: ReadID(r), divided: r.Bool()}
	writers := slices.Sorted(maps.Keys(s.Upto))
	for r.Len() > 0 {
		place := r.Uvarint()
		if place >= uint64(len(writers)) || s.Upto[writers[place]] <= s.After[writers[place]] {
			r.Fail()
			break
		}
		s.pieces = append(s.pieces, piece{writers[place], r.Text(), r.Text()})
	}
	if err := r.Err(); err != nil {
		return Slice{}, fmt.Errorf("read a slice: %w", err)
	}
	return s, nil
}
