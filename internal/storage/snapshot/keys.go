package snapshot

import (
	"context"
	"slices"
	"sort"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// A key's place is how many of the snapshot's keys come before it. Nodes on one epoch agree
// on places, so a backlog can name its keys by them. See journal 117.

// keyTable keeps the keys of the blocks that have been looked at. Hundreds of backlogs each
// visit a few keys all over the snapshot, and would otherwise read every block many times.
type keyTable struct {
	firsts []int // the place of each block's first key, and then the number of keys

	mu     sync.Mutex
	lists  []keyList // by block
	chunks [][]byte  // whose bytes are never overwritten
	room   int
	// read is the records that were last read for their keys, and readRoom has them. A fold wants them next.
	read     source
	readRoom []byte
}

// swapRead trades that for a reader's own records.
func (t *keyTable) swapRead(r *reader) {
	t.read, r.hotRead, t.readRoom, r.hotRoom = r.hotRead, t.read, r.hotRoom, t.readRoom
}

// lend gives a reader a block's records, if it has them.
func (t *keyTable) lend(r *reader, b *block) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	has := t.read.patchable == b.hot
	if has {
		t.swapRead(r)
	}
	return has
}

// keyList is where a block's keys lie, each as the number of bytes that it shares
// with the one before and then the rest. It is zero until they have been read.
type keyList struct{ chunk, from, to int32 }

const (
	keyChunkBytes = 1 << 20
	// keyTableCaches is how many times [Options.CacheBytes] a table may take. Blocks beyond that are read each time.
	keyTableCaches = 3
)

// Keys turns keys into places and back, for one goroutine, for as long as the
// snapshot is open. It is quickest if they rise. After an error it finds nothing.
type Keys struct {
	snapshot *Snapshot
	table    *keyTable
	reader   *reader
	err      error

	block int
	place int // of key, or one less than the block's first before any has been read
	key   []byte
	rest  wire.Reader // the block's later keys
	read  []byte
}

// Keys shares what it reads with later calls, until [Snapshot.ForgetKeys].
func (s *Snapshot) Keys(ctx context.Context) *Keys {
	t := s.keys.Load()
	if t == nil {
		t = &keyTable{firsts: make([]int, len(s.blocks)+1), lists: make([]keyList, len(s.blocks)), room: keyTableCaches * s.shelf.opts.CacheBytes}
		for i := range s.blocks {
			t.firsts[i+1] = t.firsts[i] + int(s.blocks[i].docs)
		}
		s.keys.Store(t)
	}
	return &Keys{snapshot: s, table: t, reader: s.bulkReader(ctx), block: -1}
}

// Hold keeps an epoch's snapshot on the shelf, whichever copy of it is there, and even if none is yet.
func (s *Shelf) Hold(id epoch.ID) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds = append(s.holds, id)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.holds, id)
		s.holds = slices.Delete(s.holds, i, i+1)
	}
}

// ID names the keys' epoch.
func (k *Keys) ID() epoch.ID { return k.snapshot.id }

// Format is that of the keys' epoch.
func (k *Keys) Format() epoch.Format { return k.snapshot.manifest.Format }

// Writers is [Manifest.Writers].
func (k *Keys) Writers() []clock.WriterID { return k.snapshot.manifest.Writers }

// Compress shortens a text by the epoch's phrases.
func (k *Keys) Compress(text []byte) []byte {
	return column.Compress(nil, text, column.Text, k.snapshot.primer.phrases)
}

// Decompress is the inverse of [Keys.Compress].
func (k *Keys) Decompress(packed []byte, size int) ([]byte, error) {
	text, err := column.Decompress(nil, packed, size, k.snapshot.primer.phrases)
	return column.BytesOf(text), err
}

// ForgetKeys frees the memory that [Snapshot.Keys] has taken.
func (s *Snapshot) ForgetKeys() { s.keys.Store(nil) }

// Err is the first error of a read, if any.
func (k *Keys) Err() error { return k.err }

// Find returns a key's place, or the one that it would have.
func (k *Keys) Find(key string) (place int, found bool) {
	block := k.block
	if block < 0 || key < string(k.key) || key > k.snapshot.blocks[block].last {
		block = findBlock(k.snapshot.blocks, key)
	}
	if block == len(k.snapshot.blocks) || (block != k.block || key < string(k.key)) && !k.open(block) {
		return k.table.firsts[block], false
	}
	for k.place < k.table.firsts[block] || string(k.key) < key {
		k.next()
	}
	return k.place, string(k.key) == key
}

// At returns the key at a place. The bytes last until the next call.
func (k *Keys) At(place int) (key []byte, found bool) {
	firsts := k.table.firsts
	if place < 0 || place >= firsts[len(firsts)-1] {
		return nil, false
	}
	liesAhead := k.block >= 0 && k.place <= place && firsts[k.block] <= place && place < firsts[k.block+1]
	if !liesAhead && !k.open(sort.SearchInts(firsts, place+1)-1) {
		return nil, false
	}
	for k.place < place {
		k.next()
	}
	return k.key, true
}

func (k *Keys) next() {
	k.key = append(k.key[:k.rest.Uvarint()], k.rest.Text()...)
	k.place++
}

// open moves to just before a block's first key.
func (k *Keys) open(block int) bool {
	k.block = -1
	list := k.table.get(block)
	if list == nil && k.err == nil {
		list = k.readBlock(block)
	}
	if k.err != nil {
		return false
	}
	k.block = block
	k.place = k.table.firsts[block] - 1
	k.key = k.key[:0]
	k.rest = *wire.NewReader(column.StringOf(list))
	return true
}

func (k *Keys) readBlock(block int) []byte {
	scan := scanner{reader: k.reader, manifest: k.snapshot.manifest, blocks: k.snapshot.blocks[block : block+1]}
	k.read = k.read[:0]
	for last := ""; scan.peek(); scan.pass() {
		key, shared := scan.rec.key, 0
		for shared < min(len(key), len(last)) && key[shared] == last[shared] {
			shared++
		}
		k.read = wire.AppendString(wire.AppendUvarint(k.read, uint64(shared)), key[shared:])
		last = key
	}
	k.err = scan.err
	if k.err == nil {
		k.table.put(block, k.read, k.reader)
	}
	return k.read
}

func (t *keyTable) get(block int) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at := t.lists[block]; at.to > 0 {
		return t.chunks[at.chunk][at.from:at.to]
	}
	return nil
}

func (t *keyTable) put(block int, list []byte, r *reader) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.swapRead(r); len(list) > t.room {
		return
	}
	last := len(t.chunks) - 1
	if last < 0 || len(t.chunks[last])+len(list) > cap(t.chunks[last]) {
		t.chunks = append(t.chunks, make([]byte, 0, max(len(list), min(keyChunkBytes, t.room))))
		last++
	}
	from := len(t.chunks[last])
	t.chunks[last] = append(t.chunks[last], list...)
	t.lists[block] = keyList{int32(last), int32(from), int32(from + len(list))}
	t.room -= len(list)
}
