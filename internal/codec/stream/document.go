package stream

import (
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/codec/dictionary"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// docOdds is what has been learnt about the documents that rows are in.
type docOdds struct {
	isKnown                                  [stands]arith.Flag
	isOpening, isCreated, isOwn, sameCreator arith.Flag
	number, like, age                        arith.Count
	creation                                 arith.Step
	keys                                     spelling
}

// maxOpenings is how many spans' first documents are coded together.
const maxOpenings = 32

// openings codes which known documents the next few spans begin in.
//
// An author's turn comes so seldom that nothing of its is in the processor's cache, and each row would wait
// for memory four times in a row. With the numbers known ahead, all the spans' waits overlap.
func (x *coder) openings(spans []crdt.Span, count int) {
	a, opens, odds := x.author, x.opens[:count], &x.odds.docs
	if !x.Decoding() {
		x.findOpenings(spans[:count])
	}
	for i, n := range opens {
		if opens[i] = -1; x.Flag(&odds.isOpening, n >= 0) {
			opens[i] = x.knownDoc(n)
		}
	}
	if x.Decoding() {
		x.warmth += a.warm(opens)
	}
}

// findOpenings now and then misses a known document, which [coder.doc] then finds.
func (x *coder) findOpenings(spans []crdt.Span) {
	docs, items := &x.author.docs, x.item[:0]
	var hashes [maxOpenings]uint64
	var ends [maxOpenings + 1]int
	var e crdt.Entry
	for i, s := range spans {
		r := wire.NewReader(s.Rows)
		key := r.Text()
		x.parsed.Reuse()
		x.parsed.ReadEntry(r, &e)
		items = append(e.Incarnation.Append(items), key...)
		hashes[i], ends[i+1] = dictionary.Hash(items[ends[i]:]), len(items)
	}
	for _, hash := range hashes[:len(spans)] {
		x.warmth += docs.Warm(hash)
	}
	for i, hash := range hashes[:len(spans)] {
		x.opens[i] = docs.Guess(hash)
	}
	x.warmth += x.author.warm(x.opens[:len(spans)])
	for i, n := range x.opens[:len(spans)] {
		if n >= 0 && docs.Item(n) != string(items[ends[i]:ends[i+1]]) {
			x.opens[i] = -1
		}
	}
	x.item = items
}

// warm loads what is remembered of some documents. Each loop's loads depend only on the loop before. The result means nothing.
func (a *author) warm(docs []int) (sum byte) {
	if len(a.notes) == 0 {
		return 0
	}
	for _, n := range docs {
		sum += byte(len(a.docs.Item(max(n, 0)))) + byte(a.notes[max(n, 0)][0])
	}
	for _, n := range docs {
		item := a.docs.Item(max(n, 0))
		sum += item[0] + item[len(item)-1]
		for i := 0; i < len(notes{}) && len(a.contexts) > 0; i++ {
			sum += a.contexts[min(a.notes[max(n, 0)][i].value(), uint64(len(a.contexts)-1))]
		}
	}
	return sum
}

// knownDoc codes a document's number. It returns -1 if it fails.
func (x *coder) knownDoc(n int) int {
	if n := x.Count(&x.odds.docs.number, uint64(n)); n < uint64(len(x.author.notes)) {
		return int(n)
	}
	x.failed = true
	return -1
}

// enter puts the row in a known document.
func (x *coder) enter(n int) {
	x.entry.Incarnation, x.key = splitDoc(x.author.docs.Item(n))
	x.notes, x.field = &x.author.notes[n], &x.odds.first
}

// doc codes a row's key and incarnation.
func (x *coder) doc(stand int) {
	a, e := x.author, &x.entry
	n, known := 0, false
	docs := a.docs // as it was, since a new item may empty it
	if !x.Decoding() {
		x.item = append(e.Incarnation.Append(x.item[:0]), x.key...)
		n, known = a.docs.Intern(x.item)
	}
	if x.Flag(&x.odds.docs.isKnown[stand], known) {
		if n = x.knownDoc(n); n >= 0 {
			x.enter(n)
		}
		return
	}
	x.newKey(&docs)
	x.incarnation()
	if x.Decoding() {
		x.item = append(e.Incarnation.Append(x.item[:0]), x.key...)
		a.docs.Add(x.item)
	}
	if !dictionary.Takes(x.item) {
		x.key, x.unlisted, x.notes, x.field = strings.Clone(x.key), notes{}, &x.unlisted, &x.odds.first
		return
	}
	n = a.docs.Len() - 1
	if a.notes = append(a.notes[:n], notes{}); n == 0 {
		a.contexts = nil
		for i := range x.opens {
			x.opens[i] = -1
		}
	}
	x.enter(n)
}

func splitDoc(item string) (incarnation clock.Dot, key string) {
	r := wire.NewReader(item)
	return clock.ReadDot(r), r.Rest()
}

// A new key is spelt like one of its author's last recentKeys. Until there are so many, up to keptKeyBytes of the link's last stand in.
const recentKeys, keptKeyBytes = 4, 256

func (x *coder) newKey(docs *dictionary.Dictionary) {
	recent := func(i int) (key string) {
		if i >= docs.Len() {
			return stringOf(x.lastKey)
		}
		_, key = splitDoc(docs.Item(docs.Len() - 1 - i))
		return key
	}
	like, most := 0, 0
	for i := 0; i < recentKeys && !x.Decoding(); i++ {
		if shared := codec.SharedPrefix(recent(i), x.key); i == 0 || shared > most+1 { // one byte would not pay for the choice
			like, most = i, shared
		}
	}
	x.key = x.spell(&x.odds.docs.keys, recent(int(x.Count(&x.odds.docs.like, uint64(like))%recentKeys)), x.key)
	x.lastKey = append(x.lastKey[:0], x.key[:min(len(x.key), keptKeyBytes)]...)
}

func (x *coder) incarnation() {
	a, e, odds := x.author, &x.entry, &x.odds.docs
	if x.Flag(&odds.isCreated, e.Incarnation == e.Dot()) {
		e.Incarnation = e.Dot()
		return
	}
	if x.Flag(&odds.isOwn, e.Incarnation.Writer == e.Writer) {
		e.Incarnation = clock.Dot{Writer: e.Writer, Seq: e.Seq - clock.Seq(x.Count(&odds.age, uint64(e.Seq-e.Incarnation.Seq)))}
		return
	}
	if !x.Flag(&odds.sameCreator, e.Incarnation.Writer == x.writers[a.creator].Writer) {
		if number, ok := x.writer(e.Incarnation.Writer); ok {
			a.creator = number
		}
	}
	a.creation += clock.Seq(x.Step(&odds.creation, int64(e.Incarnation.Seq-a.creation)))
	e.Incarnation = clock.Dot{Writer: x.writers[a.creator].Writer, Seq: a.creation}
}
