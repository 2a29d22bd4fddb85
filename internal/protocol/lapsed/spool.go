package lapsed

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A spool is one file with what one fold has handed out. It is a version byte, some blocks,
// their index, and then the index's length and checksum. A block is a segment with one depot's lapsed values, or a [beatenBlock].

const (
	version     = 1
	footerBytes = 8
	// blockBytes is the [segment.Value.Size] at which a depot's values are written out, and maxBufferedBytes that at which all are.
	blockBytes       = 64 << 10
	maxBufferedBytes = 16 << 20
	// syncBytes is the most left unsynced, so that the log's fsync never waits long.
	syncBytes = 4 << 20
)

type block struct {
	owner        string
	offset, size int64
	checksum     uint32
}

// Spool takes a fold's lapsed values. It belongs to the fold's goroutine until [Spool.End].
type Spool struct {
	folder *folder
	// whole says that it takes every depot's. Otherwise it takes only self's.
	whole bool
	self  string
	// passedOver says that the fold has offered it values of a depot whose values it does not take.
	passedOver bool

	buffers  map[string]*buffer
	buffered int
	beaten   map[string]*beatenBlock
	packed   []byte
	file     vfs.File // nil until there is a block
	name     string
	size     int64
	synced   int64
	blocks   []block
}

type buffer struct {
	values []segment.Value
	bytes  int
}

// Wants implements [store.Lapses].
func (s *Spool) Wants(depot string) bool {
	if depot == s.self {
		return true
	}
	s.passedOver = !s.whole
	return s.whole
}

// Keep implements [store.Lapses].
func (s *Spool) Keep(depot, key string, l crdt.Lapsed) error {
	return s.keep(depot, ValueOf(strings.Clone(key), l, true))
}

func (s *Spool) keep(depot string, v segment.Value) error {
	b := s.buffers[depot]
	if b == nil {
		b = new(buffer)
		s.buffers[depot] = b
	}
	b.values, b.bytes, s.buffered = append(b.values, v), b.bytes+v.Size(), s.buffered+v.Size()
	switch {
	case s.buffered >= maxBufferedBytes:
		return s.flushAll()
	case b.bytes >= blockBytes:
		return s.flush(depot)
	}
	return nil
}

func (s *Spool) flushAll() error {
	for _, depot := range slices.Sorted(maps.Keys(s.buffers)) {
		if err := s.flush(depot); err != nil {
			return err
		}
	}
	return nil
}

func (s *Spool) flush(depot string) error {
	b := s.buffers[depot]
	delete(s.buffers, depot)
	s.buffered -= b.bytes
	return s.addBlock(depot, segment.Content{Owner: depot, Values: b.values}.Encode())
}

func (s *Spool) addBlock(owner string, blob []byte) (err error) {
	if s.file == nil {
		if s.file, s.name, err = s.folder.createTemp(); err != nil {
			return err
		}
		if err := s.write([]byte{version}); err != nil {
			return err
		}
	}
	s.blocks = append(s.blocks, block{owner, s.size, int64(len(blob)), vfs.Checksum(blob)})
	return s.write(blob)
}

func (s *Spool) write(b []byte) error {
	_, err := s.file.Write(b)
	if s.size += int64(len(b)); err == nil && s.size-s.synced >= syncBytes {
		s.synced, err = s.size, s.file.Sync()
	}
	return err
}

// IsEmpty reports that it has been given nothing.
func (s *Spool) IsEmpty() bool { return s.file == nil && len(s.buffers) == 0 && len(s.beaten) == 0 }

// End makes the spool durable as that of a candidate, or deletes it if the fold has failed. It returns the first error.
func (s *Spool) End(id ID, foldErr error) error {
	err := foldErr
	if err == nil {
		err = s.flushAll()
	}
	for _, depot := range slices.Sorted(maps.Keys(s.beaten)) {
		if err == nil {
			err = s.flushBeaten(depot)
		}
	}
	if s.beaten = nil; s.file == nil {
		return err
	}
	if err == nil {
		err = s.write(encodeIndex(s.blocks))
	}
	if err != nil {
		s.folder.abandon(s.file, s.name)
		return err
	}
	kind := hasOwn
	if !s.passedOver {
		kind = hasWhole
	}
	return s.folder.commit(s.file, s.name, id, kind)
}

func encodeIndex(blocks []block) (b []byte) {
	for _, k := range blocks {
		b = wire.AppendUvarint(wire.AppendUvarint(wire.AppendString(b, k.owner), uint64(k.size)), uint64(k.checksum))
	}
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, uint32(len(b))), vfs.Checksum(b))
}

// index is what a spool's file says of itself.
type index struct {
	given  map[string]uint64  // how many of an owner's values came before its unread blocks
	unread map[string][]block // by owner: see [index.each]
	name   string
	size   int64
	tag    uint32 // the checksum, which tells one spool of a candidate from another
	blocks []block
	owners []string // in order
	// verified says that the loop has had every block read.
	verified bool
}

func damaged(name string) error { return fmt.Errorf("%s is %w", name, vfs.ErrDamaged) }

// errUnread is no damage, since the next try may succeed.
var errUnread = errors.New("the disk would not read")

// readAt returns some of a spool's bytes. One that has vanished counts as damaged.
func readAt(disk vfs.FS, name string, offset, size int64) ([]byte, error) {
	f, err := vfs.Open(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(damaged(name), err)
	} else if err != nil {
		return nil, err
	}
	b := make([]byte, size)
	if _, err = f.ReadAt(b, offset); vfs.Refused(err) {
		err = fmt.Errorf("%w %s: %w", errUnread, name, err)
	}
	return b, errors.Join(err, f.Close())
}

func readIndex(disk vfs.FS, name string) (*index, error) {
	size, err := vfs.SizeOf(disk, name)
	if err != nil {
		return nil, err
	}
	if size <= footerBytes {
		return nil, damaged(name)
	}
	footer, err := readAt(disk, name, size-footerBytes, footerBytes)
	if err != nil {
		return nil, err
	}
	x, length := &index{name: name, given: map[string]uint64{}, unread: map[string][]block{}, size: size, tag: binary.LittleEndian.Uint32(footer[4:])}, int64(binary.LittleEndian.Uint32(footer))
	end := size - footerBytes - length
	if end < 1 {
		return nil, damaged(name)
	}
	text, err := readAt(disk, name, end, length)
	if err != nil {
		return nil, err
	}
	r, offset := wire.NewReader(string(text)), int64(1)
	for r.Len() > 0 && r.Err() == nil && offset < end {
		k := block{owner: r.Text(), offset: offset, size: int64(min(r.Uvarint(), uint64(size))), checksum: uint32(r.Uvarint())}
		x.blocks, x.owners, offset = append(x.blocks, k), append(x.owners, k.owner), offset+k.size
	}
	if r.Done() != nil || offset != end || vfs.Checksum(text) != x.tag {
		return nil, damaged(name)
	}
	slices.Sort(x.owners)
	x.owners = slices.Compact(x.owners)
	return x, nil
}

func (x *index) read(disk vfs.FS, k block) ([]byte, error) {
	blob, err := readAt(disk, x.name, k.offset, k.size)
	if err == nil && vfs.Checksum(blob) != k.checksum {
		return nil, damaged(x.name)
	}
	return blob, err
}

// verify reads every block.
func (x *index) verify(disk vfs.FS) error {
	for _, k := range x.blocks {
		if _, err := x.read(disk, k); err != nil {
			return err
		}
	}
	return nil
}

// each gives out one depot's values, a few segments' worth at a time. It goes on past a block that is damaged or cannot be read, and reports that at the end.
// After [errUnread], the next call has only the blocks that could not be read.
func (x *index) each(disk vfs.FS, owner string, take func([]segment.Value) error) (damage error) {
	var values []segment.Value
	var unread []block
	var refusal error
	blocks, isRetry := x.unread[owner]
	if !isRetry {
		blocks = x.blocks
	}
	bytes := 0
	for _, k := range blocks {
		if k.owner != owner {
			continue
		}
		more, err := x.valuesIn(disk, k)
		if errors.Is(err, vfs.ErrDamaged) {
			unread, damage = append(unread, k), err
		} else if errors.Is(err, errUnread) {
			unread, refusal = append(unread, k), err
		} else if err != nil {
			return err
		}
		for i := range more {
			bytes += more[i].Size()
		}
		if values = append(values, more...); bytes >= maxBufferedBytes {
			if err := take(values); err != nil {
				return err
			}
			values, bytes = nil, 0
		}
	}
	if len(values) > 0 {
		if err := take(values); err != nil {
			return err
		}
	}
	if delete(x.unread, owner); refusal != nil {
		x.unread[owner] = unread
	}
	return cmp.Or(refusal, damage)
}

// Read returns one depot's values in a spool's file.
func Read(disk vfs.FS, name, owner string) (values []segment.Value, err error) {
	x, err := readIndex(disk, name)
	if err != nil {
		return nil, err
	}
	err = x.each(disk, owner, func(more []segment.Value) error {
		values = append(values, more...)
		return nil
	})
	return values, err
}

func (x *index) valuesIn(disk vfs.FS, k block) ([]segment.Value, error) {
	blob, err := x.read(disk, k)
	if err != nil {
		return nil, err
	}
	if _, beaten := DepotOf(k.owner); beaten {
		if values, ok := decodeBeaten(blob); ok {
			return values, nil
		}
		return nil, damaged(x.name)
	}
	s, err := segment.Parse(blob)
	if err != nil {
		return nil, err
	}
	return s.All()
}
