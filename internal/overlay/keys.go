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
// collector a million pointers to follow, it is a few flat arrays.
type keyIndex struct {
	text   keyText
	chains []chain // in order of arrival
	// buckets is an open-addressed table, at most half full. Each holds a key's
	// hash above its index in chains plus one.
	buckets []uint64
	lists   [][]listedKey // each sorted; together they are chains[:listed]
	listed  int
}

// keyText is every key, end to end. It is only ever appended to.
type keyText []byte

type textRef struct{ at, len uint32 }

func (t keyText) at(r textRef) string { return share(t[r.at:][:r.len]) }

// chain is the records of one key, linked from newest to oldest.
type chain struct {
	key    textRef
	head   position
	rows   uint32 // added since the last joined record
	joined uint32 // entries in that record
}

func (k *keyIndex) bytes() int {
	return cap(k.text) + 8*len(k.buckets) + cap(k.chains)*int(unsafe.Sizeof(chain{})+unsafe.Sizeof(listedKey{}))
}

// find returns a key's chain, or else nil and the bucket that it would take.
func (k *keyIndex) find(key string, hash uint32) (*chain, *uint64) {
	mask := uint32(len(k.buckets) - 1)
	for i := hash & mask; ; i = (i + 1) & mask {
		b := &k.buckets[i]
		if *b == 0 {
			return nil, b
		}
		if uint32(*b>>32) == hash {
			if c := &k.chains[uint32(*b)-1]; k.text.at(c.key) == key {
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
	if len(k.text) == 0 {
		return
	}
	var buckets [warmKeys]uint64
	for i := range rows {
		buckets[i] = k.buckets[rows[i].hash&uint32(len(k.buckets)-1)]
	}
	var found [warmKeys]uint32
	for i := range rows {
		if b := buckets[i]; b != 0 && uint32(b>>32) == rows[i].hash { // a new key needs no more
			found[i] = k.chains[uint32(b)-1].key.at
		}
	}
	var sum byte
	for i := range rows {
		sum += k.text[min(int(found[i]), len(k.text)-1)]
	}
	runtime.KeepAlive(sum)
}

// head returns a key's newest record.
func (k *keyIndex) head(key string) position {
	if len(k.chains) > 0 {
		if c, _ := k.find(key, hashKey(key)); c != nil {
			return c.head
		}
	}
	return 0
}

// ensure returns a key's chain, which is valid until the next call.
func (k *keyIndex) ensure(key string, hash uint32) *chain {
	if 2*len(k.chains) >= len(k.buckets) {
		k.grow()
	}
	c, bucket := k.find(key, hash)
	if c != nil {
		return c
	}
	k.chains = append(k.chains, chain{key: textRef{uint32(len(k.text)), uint32(len(key))}})
	k.text = append(k.text, key...)
	*bucket = uint64(hash)<<32 | uint64(len(k.chains))
	k.order()
	return &k.chains[len(k.chains)-1]
}

func (k *keyIndex) grow() {
	old := k.buckets
	k.buckets = make([]uint64, max(8, 2*len(old)))
	mask := uint32(len(k.buckets) - 1)
	for _, b := range old {
		if b != 0 {
			i := uint32(b>>32) & mask
			for k.buckets[i] != 0 {
				i = (i + 1) & mask
			}
			k.buckets[i] = b
		}
	}
}
