package overlay

import (
	"hash/maphash"
	"sort"
	"unsafe"

	"github.com/tidwall/btree"
)

// keySeed keeps clients from choosing keys that collide. Nothing else depends
// on it: keys are only ever listed through the tree.
var keySeed = maphash.MakeSeed()

// keyIndex finds the chain of a memtable's key: by hash for Apply and Get, and
// in order for scans. Unlike a Go map of strings, which would give the
// collector a million pointers to follow, it is a few flat arrays.
type keyIndex struct {
	text   []byte  // every key, end to end; only appended to
	chains []chain // in order of arrival
	// buckets is an open-addressed table, at most half full. Each holds 32 bits
	// of a key's hash above its index in chains plus one.
	buckets []uint64
	ordered *btree.BTreeG[orderedKey]
}

// chain is the records of one key, linked from newest to oldest.
type chain struct {
	key    textRef
	head   position
	rows   uint32 // added since the last joined record
	joined uint32 // entries in that record
}

type textRef struct{ at, len uint32 }

// orderedKey is a key in the tree, which only new keys have to touch.
type orderedKey struct {
	key   textRef
	chain uint32
}

func (k *keyIndex) key(r textRef) string { return share(k.text[r.at:][:r.len]) }

func (k *keyIndex) bytes() int {
	perKey := unsafe.Sizeof(chain{}) + 2*unsafe.Sizeof(orderedKey{})
	return cap(k.text) + 8*len(k.buckets) + cap(k.chains)*int(perKey)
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
			if c := &k.chains[uint32(*b)-1]; k.key(c.key) == key {
				return c, b
			}
		}
	}
}

// head returns a key's newest record.
func (k *keyIndex) head(key string) position {
	if len(k.chains) > 0 {
		if c, _ := k.find(key, uint32(maphash.String(keySeed, key))); c != nil {
			return c.head
		}
	}
	return 0
}

// ensure returns a key's chain, which is valid until the next call.
func (k *keyIndex) ensure(key string) *chain {
	if 2*len(k.chains) >= len(k.buckets) {
		k.grow()
	}
	hash := uint32(maphash.String(keySeed, key))
	c, bucket := k.find(key, hash)
	if c != nil {
		return c
	}
	ref, index := textRef{uint32(len(k.text)), uint32(len(key))}, uint32(len(k.chains))
	k.text, k.chains = append(k.text, key...), append(k.chains, chain{key: ref})
	*bucket = uint64(hash)<<32 | uint64(index+1)
	k.ordered.Set(orderedKey{ref, index})
	return &k.chains[index]
}

func (k *keyIndex) grow() {
	if k.ordered == nil {
		less := func(a, b orderedKey) bool { return k.key(a.key) < k.key(b.key) }
		k.ordered = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	}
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

// ascend visits the keys at or above from, in order, until each returns false.
func (k *keyIndex) ascend(from string, each func(key string, head position) bool) {
	if k.ordered == nil {
		return
	}
	// The tree can only compare keys that are in text, and from need not be.
	rank := sort.Search(k.ordered.Len(), func(i int) bool {
		item, _ := k.ordered.GetAt(i)
		return k.key(item.key) >= from
	})
	if first, ok := k.ordered.GetAt(rank); ok {
		k.ordered.Ascend(first, func(item orderedKey) bool { return each(k.key(item.key), k.chains[item.chain].head) })
	}
}
