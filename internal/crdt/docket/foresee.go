package docket

import (
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// To judge a claim is mostly to wait for memory: a key leads to its line, that to a part, that to a transaction, and none is in
// the processor's cache. So the docket first follows those steps for several transactions side by side. That changes nothing.

// Foreseen is how many transactions are worth foreseeing at once.
const Foreseen = 16

// peek is read, but gives zeros in place of reading a file.
func peek[T any](d *Docket, at Ref) *T { return within[T](d.pages.Peek(uint32(at/pageWords)), at) }

const cacheLineWords = 8

// want is for a record that the next warm is to bring in.
func want[T any](d *Docket, at Ref) {
	var record T
	words := Ref(unsafe.Sizeof(record)+wordBytes-1) / wordBytes
	for word := Ref(0); at != 0 && word < words+cacheLineWords-1; word += cacheLineWords {
		d.wanted = append(d.wanted, uint32(at+min(word, words-1)))
	}
}

func (d *Docket) warm() {
	d.pages.Warm(d.wanted)
	d.wanted = d.wanted[:0]
}

// guess is [Docket.lookUp] by the hash alone.
func (d *Docket) guess(t *table, hash uint32) Ref {
	b := peek[bucket](d, t.bucketOf(hash))
	for i := range b.count {
		if b.hashes[i] == hash {
			return b.records[i]
		}
	}
	return 0
}

// namedLine is a line with the name that follows it, if that is short.
type namedLine struct {
	_ line
	_ [16]byte
}

// ForeseeKeys is for before some writers' transactions or notices are entered under some keys.
func (d *Docket) ForeseeKeys(writers []clock.WriterID, keys []string) {
	hashes := d.hashes[:0]
	for _, key := range keys {
		hashes = append(hashes, hashOfKey(key))
		want[uint64](d, d.lines.bucketOf(hashes[len(hashes)-1]))
	}
	for _, w := range writers {
		want[uint64](d, d.writers.bucketOf(hashOf(uint64(w))))
	}
	d.warm()
	lines := d.refs[:0]
	for _, hash := range hashes {
		lines = append(lines, d.guess(&d.lines, hash))
		want[namedLine](d, lines[len(lines)-1])
	}
	for _, w := range writers {
		want[writer](d, d.guess(&d.writers, hashOf(uint64(w))))
	}
	d.warm()
	for _, key := range lines {
		want[Life](d, peek[line](d, key).lives)
	}
	d.warm()
	for _, key := range lines {
		life := peek[Life](d, peek[line](d, key).lives)
		want[link](d, Ref(life.notices))
		want[link](d, Ref(life.batches))
	}
	d.warm()
	d.hashes, d.refs = hashes, lines
}

// ForeseeTurns is for before the first few in a queue are given their turns.
func (d *Docket) ForeseeTurns(q *Queue) {
	const mostParts = 8 * Foreseen
	next := q.sorted[q.next:min(q.next+Foreseen, len(q.sorted))]
	for _, it := range next {
		want[[40]uint64](d, it.txn) // its record and its parts follow it
	}
	d.warm()
	refs := d.refs[:0]
	for _, it := range next {
		for at := peek[Txn](d, it.txn).parts; at != 0 && len(refs) < mostParts; at = peek[Part](d, at).Next {
			refs = append(refs, peek[Part](d, at).Key)
			want[line](d, refs[len(refs)-1])
		}
	}
	d.warm()
	for i, key := range refs {
		seats := peek[tree](d, key)
		if refs[i] = 0; seats.count > 0 {
			refs[i] = seats.last[seats.count-1].record
			want[[6]uint64](d, refs[i]) // and its holding
		}
		if int(seats.count) == len(seats.last) {
			want[node](d, seats.earlier)
		}
	}
	d.warm()
	for _, part := range refs {
		want[Txn](d, peek[Part](d, part).Txn)
	}
	d.warm()
	d.refs = refs
}
