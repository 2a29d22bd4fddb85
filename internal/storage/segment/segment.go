// Package segment stores the values that are kept aside from the documents, such as those that lost to a later write.
//
// A segment is some values in the order of their keys, and tombstones for others that have been settled.
// It never changes, and is named by its hash. So any copy is as good as any other, a copy is
// checked by its name alone, and nothing that happens to a value has to chase its copies.
// Package aside decides which segments make up a list, and where they are kept.
// docs/formats/superseded.md gives the bytes.
package segment

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	version = 1
	// blockBytes is about how much a read of one key decompresses.
	blockBytes = 4 << 10
	// FullBytes is the [Value.Size] at which a segment is ended. Each is built, sent and checked in memory.
	FullBytes = 8 << 20
	// MaxBytes bounds a segment, and any block of one: a rewrite may join a few full ones.
	MaxBytes = 64 << 20
)

// ID is the first half of a segment's SHA-256.
type ID [16]byte

// IDOf names a segment's bytes.
func IDOf(blob []byte) ID {
	sum := sha256.Sum256(blob)
	return ID(sum[:16])
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID is the inverse of [ID.String].
func ParseID(text string) (id ID, ok bool) {
	b, err := hex.DecodeString(text)
	return id, err == nil && len(b) == len(id) && copy(id[:], b) > 0
}

// Compare orders ids.
func (id ID) Compare(other ID) int { return slices.Compare(id[:], other[:]) }

// Content is what a segment says.
type Content struct {
	// Owner is the depot whose list it is part of.
	Owner string
	// Salt keeps a segment from having the name of an earlier one, which the swarm may be letting go.
	Salt       uint64
	Values     []Value
	Tombstones []Tombstone
}

var (
	compressor = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(1<<17), zstd.WithAllLitEntropyCompression(true)) // the options are valid
		return e
	})
	decompressor = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxBytes)) // likewise
		return d
	})
)

// Encode sorts the content, and returns the segment.
func (c Content) Encode() []byte {
	if byKey := func(a, b Value) int { return strings.Compare(a.Key, b.Key) }; !slices.IsSortedFunc(c.Values, byKey) {
		slices.SortStableFunc(c.Values, byKey)
	}
	slices.SortStableFunc(c.Tombstones, func(a, b Tombstone) int { return cmp.Compare(a.Serial, b.Serial) })
	size := 0
	for i := range c.Values {
		size += c.Values[i].Size()
	}
	b := wire.AppendString(wire.AppendUint64([]byte{version}, c.Salt), c.Owner)
	b = wire.AppendUvarint(wire.AppendUvarint(b, uint64(size)), uint64(len(c.Tombstones)))
	for _, t := range c.Tombstones {
		b = wire.AppendVarint(wire.AppendUint64(b, uint64(t.Serial)), Hours(t.Keep))
	}
	var packed []byte
	for values := range Split(c.Values, blockBytes) {
		packed = compressor().EncodeAll(encodeBlock(values), packed[:0])
		b = wire.AppendString(wire.AppendString(b, values[len(values)-1].Key), packed)
	}
	return b
}

// Split yields stretches of values, each of which ends with the one that takes it to so many bytes.
func Split(values []Value, bytes int) func(yield func([]Value) bool) {
	return func(yield func([]Value) bool) {
		for from, size, i := 0, 0, 0; i < len(values); i++ {
			if size += values[i].Size(); size < bytes && i < len(values)-1 {
				continue
			}
			if !yield(values[from : i+1]) {
				return
			}
			from, size = i+1, 0
		}
	}
}

// encodeBlock puts like with like, which takes a third off what they compress to.
func encodeBlock(values []Value) []byte {
	var keys, labels, texts, numbers []byte
	var last Value
	for i := range values {
		v, shared := &values[i], 0
		for shared < min(len(last.Key), len(v.Key)) && last.Key[shared] == v.Key[shared] {
			shared++
		}
		keys = wire.AppendString(wire.AppendUvarint(keys, uint64(shared)), v.Key[shared:])
		labels = wire.AppendVarint(wire.AppendUvarint(wire.AppendString(labels, v.Field), uint64(v.Change.Writer^last.Change.Writer)), Hours(v.Keep))
		labels = wire.AppendString(wire.AppendString(wire.AppendString(labels, v.Node), v.Details), v.By)
		texts = wire.AppendString(texts, v.Value)
		numbers = wire.AppendVarint(wire.AppendUvarint(numbers, uint64(v.Change.Seq)), v.Time-last.Time)
		last = *v
	}
	b := wire.AppendUvarint(make([]byte, 0, 32+len(keys)+len(labels)+len(texts)+len(numbers)), uint64(len(values)))
	return wire.AppendString(wire.AppendString(wire.AppendString(wire.AppendString(b, keys), labels), texts), numbers)
}

var errMalformed = fmt.Errorf("a segment is malformed, so it is %w", vfs.ErrDamaged)

// decodeBlock returns the values whose keys are wanted.
func decodeBlock(packed []byte, wanted func(key []byte) bool) (values []Value, err error) {
	text, err := decompressor().DecodeAll(packed, nil)
	if err != nil {
		return nil, errMalformed
	}
	r := wire.NewReader(string(text))
	count := r.Count(1)
	keys, labels, texts, numbers := wire.NewReader(r.Text()), wire.NewReader(r.Text()), wire.NewReader(r.Text()), wire.NewReader(r.Text())
	var key []byte
	var v Value
	for i := 0; i < count && keys.Err() == nil; i++ {
		key = append(key[:min(keys.Uvarint(), uint64(len(key)))], keys.Text()...)
		v.Field = labels.Text()
		v.Change.Writer ^= clock.WriterID(labels.Uvarint())
		v.Keep = time.Duration(labels.Varint()) * time.Hour
		v.Node, v.Details, v.By = labels.Text(), labels.Text(), labels.Text()
		v.Value = texts.Text()
		v.Change.Seq = clock.Seq(numbers.Uvarint())
		v.Time += numbers.Varint()
		if wanted == nil || wanted(key) {
			v.Key = string(key)
			values = append(values, v)
		}
	}
	if cmp.Or(r.Done(), keys.Done(), labels.Done(), texts.Done(), numbers.Done()) != nil {
		return nil, errMalformed
	}
	return values, nil
}

// Segment is one whose bytes have been checked. It is safe for concurrent use.
type Segment struct {
	ID         ID
	Owner      string
	Bytes      int         // as stored
	Size       int         // the sum of [Value.Size]
	Tombstones []Tombstone // in order
	blocks     []block
	// keys has a hash of each key, in order, if the segment is indexed. That spares most reads the disk.
	keys []uint32
	// read returns the bytes of a block.
	read func(block) ([]byte, error)
}

type block struct {
	lastKey      string
	offset, size int
	checksum     uint32
}

// Parse returns a segment that is read from memory.
func Parse(blob []byte) (*Segment, error) {
	r := wire.NewReader(string(blob))
	if v := r.Byte(); r.Err() == nil && v != version {
		return nil, fmt.Errorf("a segment has %w %d (this build reads %d)", vfs.ErrVersion, v, version)
	}
	r.Uint64()
	s := &Segment{ID: IDOf(blob), Owner: strings.Clone(r.Text()), Bytes: len(blob), Size: int(min(r.Uvarint(), MaxBytes))}
	s.read = func(b block) ([]byte, error) { return blob[b.offset:][:b.size], nil }
	for range r.Count(9) {
		s.Tombstones = append(s.Tombstones, Tombstone{Serial(r.Uint64()), time.Duration(r.Varint()) * time.Hour})
	}
	for r.Len() > 0 && r.Err() == nil {
		b := block{lastKey: strings.Clone(r.Text()), size: len(r.Text())}
		b.offset = len(blob) - r.Len() - b.size
		b.checksum = vfs.Checksum(blob[b.offset:][:b.size])
		s.blocks = append(s.blocks, b)
	}
	if r.Done() != nil {
		return nil, errMalformed
	}
	return s, nil
}

func keyHash(key string) uint32 { return uint32(xxh3.HashString(key)) }

// index must be called before the segment is shared.
func (s *Segment) index() error {
	keys := []uint32{}
	for i := range s.blocks {
		_, err := s.values(i, func(key []byte) bool {
			keys = append(keys, uint32(xxh3.Hash(key)))
			return false
		})
		if err != nil {
			return err
		}
	}
	slices.Sort(keys)
	s.keys = slices.Clone(slices.Compact(keys))
	return nil
}

func (s *Segment) values(i int, wanted func(key []byte) bool) ([]Value, error) {
	packed, err := s.read(s.blocks[i])
	if err != nil {
		return nil, err
	}
	return decodeBlock(packed, wanted)
}

// firstBlock is the first that may have a key, or a later one.
func (s *Segment) firstBlock(key string) int {
	i, _ := slices.BinarySearchFunc(s.blocks, key, func(b block, key string) int { return strings.Compare(b.lastKey, key) })
	return i
}

// Of returns the values of one key.
func (s *Segment) Of(key string) (values []Value, err error) {
	if _, may := slices.BinarySearch(s.keys, keyHash(key)); !may && s.keys != nil {
		return nil, nil
	}
	for i, more := s.firstBlock(key), true; i < len(s.blocks) && more && err == nil; i++ {
		var some []Value
		some, err = s.values(i, func(other []byte) bool { return string(other) == key })
		values, more = append(values, some...), s.blocks[i].lastKey == key
	}
	return values, err
}

// Settles reports whether the segment has a value's tombstone.
func (s *Segment) Settles(serial Serial) bool {
	_, found := slices.BinarySearchFunc(s.Tombstones, serial, func(t Tombstone, serial Serial) int { return cmp.Compare(t.Serial, serial) })
	return found
}

// Cursor goes through a segment's values in order.
type Cursor struct {
	segment *Segment
	from    string
	next    int // block
	ahead   []Value
}

// From returns a cursor at the first value whose key is not before the given one.
func (s *Segment) From(key string) *Cursor {
	return &Cursor{segment: s, from: key, next: s.firstBlock(key)}
}

// Peek returns the value at the cursor, or nil at the end.
func (c *Cursor) Peek() (v *Value, err error) {
	for ; len(c.ahead) == 0; c.next++ {
		if c.next == len(c.segment.blocks) {
			return nil, nil
		}
		if c.ahead, err = c.segment.values(c.next, func(key []byte) bool { return string(key) >= c.from }); err != nil {
			return nil, err
		}
	}
	return &c.ahead[0], nil
}

// Skip moves past the value that Peek has returned.
func (c *Cursor) Skip() { c.ahead = c.ahead[1:] }

// All returns every value.
func (s *Segment) All() (values []Value, err error) {
	for i := 0; i < len(s.blocks) && err == nil; i++ {
		var some []Value
		some, err = s.values(i, nil)
		values = append(values, some...)
	}
	return values, err
}
