package overlay

import (
	"hash/maphash"
	"runtime"
	"unsafe"
)

// keySeed keeps clients from choosing keys that collide. Nothing else depends
// on it: keys are only ever listed in sorted order.
var keySeed = maphash.MakeSeed()

func hashKey(key string) uint32 { return uint32(maphash.String(keySeed, key)) }

// keyIndex finds the chain of a memtable's key: by hash for Apply and Get, and
// in order for scans. Unlike a Go map of strings, which would give the
// collector a million pointers to follow, it is flat arrays. None is large:
// clients wait while one grows, and fresh memory is slow, above all in a virtual machine.
type keyIndex struct {
	text   keyText
	chains [][]chain // in order of arrival, in pages of pageChains
	count  int       // of chains
	shards [1 << shardBits]shard
	lists  [][]listedKey // each sorted; together they are the first listed chains
	listed int
}

const (
	pageChains   = 4096
	shardBits    = 4
	textPageBits = 16
)

// shard is an open-addressed table of the keys whose hashes begin alike. Each
// bucket holds a key's hash above the number of its chain plus one.
type shard struct {
	buckets []uint64
	room    int // for keys, before it must grow
}

// keyText is every key, end to end, in pages. Keys never move or change, so a
// copy of it can be read without a lock.
type keyText struct {
	pages [][]byte
	used  int // of the last page
	bytes int
}

type textRef struct{ at, len uint32 }

func (t *keyText) at(r textRef) string {
	return share(t.pages[r.at>>textPageBits][r.at&(1<<textPageBits-1):][:r.len])
}

func (t *keyText) add(key string) textRef {
	last := len(t.pages) - 1
	// Pages double up to their full size. A key too long for that has one to itself.
	if last < 0 || t.used+len(key) >= min(len(t.pages[last]), 1<<textPageBits) {
		size := max(len(key), min(max(firstChunkBytes, t.bytes), 1<<textPageBits))
		t.pages = append(t.pages, make([]byte, size))
		t.used = 0
		t.bytes += size
		last++
	}
	ref := textRef{uint32(last<<textPageBits + t.used), uint32(len(key))}
	t.used += copy(t.pages[last][t.used:], key)
	return ref
}

// chain is the records of one key, linked from newest to oldest.
type chain struct {
	key    textRef
	head   position
	rows   uint32 // added since the last joined record
	joined uint32 // entries in that record
}

func (k *keyIndex) chain(n uint32) *chain { return &k.chains[n/pageChains][n%pageChains] }

func (k *keyIndex) shard(hash uint32) *shard { return &k.shards[hash>>(32-shardBits)] }

// bytes goes by the usual size of the shards, as their real size depends on keySeed.
func (k *keyIndex) bytes() int {
	const bucketsPerKey = 3
	return k.text.bytes + k.count*int(8*bucketsPerKey+unsafe.Sizeof(chain{})+unsafe.Sizeof(listedKey{}))
}

// find returns a key's chain, or else nil and the bucket that it would take.
func (k *keyIndex) find(s *shard, key string, hash uint32) (*chain, *uint64) {
	mask := uint32(len(s.buckets) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		b := &s.buckets[i]
		if *b == 0 {
			return nil, b
		}
		if uint32(*b>>32) == hash {
			if c := k.chain(uint32(*b) - 1); k.text.at(c.key) == key {
				return c, b
			}
		}
	}
}

// warmKeys is how many keys warm takes at once.
const warmKeys = 32

// warm brings into the cache what finding the rows' keys will probably touch.
// Each find is three misses, one after another. Here the misses of each step
// are independent, so the processor waits for them all together.
func (k *keyIndex) warm(rows []row) {
	var buckets [warmKeys]uint64
	for i := range rows {
		if all := k.shard(rows[i].hash).buckets; len(all) > 0 {
			buckets[i] = all[rows[i].hash&uint32(len(all)-1)]
		}
	}
	var found [warmKeys]textRef
	for i := range rows {
		if b := buckets[i]; b != 0 && uint32(b>>32) == rows[i].hash { // a new key needs no more
			found[i] = k.chain(uint32(b) - 1).key
		}
	}
	var sum byte
	for _, ref := range found[:len(rows)] {
		if ref.len > 0 {
			sum += k.text.at(ref)[0]
		}
	}
	runtime.KeepAlive(sum)
}

// head returns a key's newest record.
func (k *keyIndex) head(key string) position {
	hash := hashKey(key)
	if s := k.shard(hash); len(s.buckets) > 0 {
		if c, _ := k.find(s, key, hash); c != nil {
			return c.head
		}
	}
	return 0
}

// ensure returns a key's chain, which is valid until the next call.
func (k *keyIndex) ensure(key string, hash uint32) *chain {
	s := k.shard(hash)
	if s.room == 0 {
		s.grow(int(hash >> (32 - shardBits)))
	}
	c, bucket := k.find(s, key, hash)
	if c != nil {
		return c
	}
	page := k.count / pageChains
	if page == len(k.chains) {
		k.chains = append(k.chains, make([]chain, 0, min(k.count, pageChains)))
	}
	k.chains[page] = append(k.chains[page], chain{key: k.text.add(key)})
	k.count, s.room = k.count+1, s.room-1
	*bucket = uint64(hash)<<32 | uint64(k.count)
	k.order()
	return k.chain(uint32(k.count - 1))
}

// grow doubles the nth shard. The first may fill a third of its buckets and the
// last nearly two thirds, so that they do not all grow at once.
func (s *shard) grow(n int) {
	const shards = 1 << shardBits
	old := s.buckets
	s.buckets = make([]uint64, max(8, 2*len(old)))
	s.room = len(s.buckets) * (shards + n) / (3 * shards)
	mask := uint32(len(s.buckets) - 1)
	for _, b := range old {
		if b != 0 {
			i := uint32(b>>32) & mask
			for s.buckets[i] != 0 {
				i = (i + 1) & mask
			}
			s.buckets[i] = b
			s.room--
		}
	}
}
