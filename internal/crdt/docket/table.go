package docket

import "math/bits"

// table finds records by their hashes. It grows by one bucket at a time, so nothing ever waits for it to be built again.
// That is linear hashing, as in Litwin, "Linear Hashing: A New Tool for File and Table Addressing" (1980).
type table struct {
	// segments has the buckets. The first is one page, and each of the others is as large as all before it.
	segments       [26]Ref
	buckets, count uint32
}

// bucket fills one line of a processor's cache.
type bucket struct {
	hashes  [7]uint32
	records [7]Ref
	more    Ref // a bucket for those that do not fit
	count   uint32
}

const bucketWords, bucketsPerPage, usualLoad = 8, pageWords / 8, 4

func (t *table) bucket(i uint32) Ref {
	segment := bits.Len32(i / bucketsPerPage)
	if segment > 0 {
		i -= bucketsPerPage << (segment - 1)
	}
	return t.segments[segment] + Ref(i*bucketWords)
}

func (t *table) bucketOf(hash uint32) Ref {
	mask := uint32(1)<<bits.Len32(t.buckets) - 1
	if hash&mask >= t.buckets {
		mask >>= 1
	}
	return t.bucket(hash & mask)
}

// lookUp returns zero if no record with that hash is the one.
func (d *Docket) lookUp(t *table, hash uint32, isIt func(record Ref) bool) Ref {
	for at := t.bucketOf(hash); at != 0; {
		b := read[bucket](d, at)
		for i := range b.count {
			if b.hashes[i] == hash && isIt(b.records[i]) {
				return b.records[i]
			}
		}
		at = b.more
	}
	return 0
}

// enter is for a record that the table lacks.
func (d *Docket) enter(t *table, hash uint32, record Ref) {
	if t.count++; t.count > t.buckets*usualLoad {
		d.grow(t)
	}
	d.addTo(t.bucketOf(hash), hash, record)
}

func (d *Docket) addTo(at Ref, hash uint32, record Ref) {
	for b := read[bucket](d, at); int(b.count) == len(b.records); b = read[bucket](d, at) {
		more := b.more
		if more == 0 {
			more = add(d, &d.present, bucket{})
			edit[bucket](d, at).more = more
		}
		at = more
	}
	b := edit[bucket](d, at)
	b.hashes[b.count], b.records[b.count] = hash, record
	b.count++
}

// grow adds a bucket, which takes half of the records of an earlier one.
func (d *Docket) grow(t *table) {
	added := t.buckets
	if segment := bits.Len32(added / bucketsPerPage); t.segments[segment] == 0 {
		t.segments[segment] = d.newPages(Ref(max(1, added/bucketsPerPage)))
	}
	if d.isFull {
		return
	}
	if t.buckets++; added == 0 {
		return
	}
	for at := t.bucket(added - 1<<(bits.Len32(added)-1)); at != 0; {
		b := *read[bucket](d, at)
		edit[bucket](d, at).count = 0
		for i := range b.count {
			d.addTo(t.bucketOf(b.hashes[i]), b.hashes[i], b.records[i])
		}
		at = b.more
	}
}
