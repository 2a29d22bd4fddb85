package crdt

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Nearly all claims stand. To play them turn by turn is to visit their keys at random, which mostly waits for memory.
// So a long judgement presumes that each ordinary claim stands, and then checks their parts in bulk, key by key.
//
// A part that leaves its key quiet is seated there. Any other rouses its key, and its transaction is doubted: that is
// queued, and played at its turn like any other. If it falls, it takes along what builds on it, as if a rival had come late. See journal 310.

// bulk is the claims that are presumed to stand, and have yet to be checked.
type bulk struct {
	// text has each part's turn, the claims that it follows, and its value in a lane.
	text  []byte
	parts []bulkPart
	keys  []bulkKey
	index map[string]int32 // of the keys
	txns  int
	bytes int
	// room is how many bytes it may take. While that is zero, claims are played turn by turn, as a sample.
	room int
	// sampled counts those, and quietBefore is [Replay.quietPlays] at the first.
	sampled, quietBefore int
}

// bulkPart lies in the text. Earlier is one more than the position of its key's previous part, or zero.
type bulkPart struct{ from, to, earlier int32 }

type bulkKey struct {
	key  string
	last int32
}

const (
	// A sample, and the first bulk after one that was mostly quiet, have about a 512th of the claims that there is room for.
	usualClaimBytes, firstBulkFraction = 256, 512
	// Bulks then grow by a factor, until one takes more than half as many plays as it has claims.
	bulkGrowth = 4
	// bulkKeyBytes is what a key takes beside its name.
	bulkKeyBytes = 64
	turnBytes    = 8 + dotKeyBytes
	// intakeBulks is how much more an [intake] may take.
	intakeBulks = 2
)

func (r *Replay) firstBulkBytes() int { return r.bulkBytes/firstBulkFraction + 1 }

// mayPresume reports whether a transaction that has just been given its turn belongs in the bulk.
func (r *Replay) mayPresume(b *bulk, t *txn, rec *record) bool {
	if b.room == 0 {
		if b.sampled++; b.sampled*usualClaimBytes < r.firstBulkBytes() {
			return false
		}
		if r.quietPlays-b.quietBefore < (b.sampled-turnsAtOnce)*2/3 || r.neverQuiet || r.lastOverturned != "" {
			b.sampled, b.quietBefore = 0, r.quietPlays
			return false
		}
		b.room = r.firstBulkBytes()
	}
	for i := range rec.parts {
		if !rec.parts[i].isOrdinary() {
			return false
		}
	}
	return len(rec.parts) > 0 && !r.cut.Covers(t.id) && !r.isDiscarded(t.id) && r.undoneBy(t, rec) == nil
}

// presume lets such a transaction stand, and keeps its parts to be checked.
func (r *Replay) presume(b *bulk, t *txn, rec *record, folded func(key string) ([]Entry, error)) error {
	at, needsSnapshot := t.turn(), false
	for _, d := range rec.after {
		if d.needsVerdict() {
			earlier := r.undecided(d)
			needsSnapshot = needsSnapshot || earlier == nil
			t.doubted = t.doubted || earlier != nil && earlier.verdict == Waits
		}
	}
	if needsSnapshot {
		if err := r.readBaselines(at, rec, folded); err != nil {
			return err
		}
		t.doubted = t.doubted || r.isUndoneByTheSnapshot(rec)
	}
	if t.verdict, t.contends = Stands, true; t.doubted {
		r.enqueue(at)
	}
	r.verdicts.set(t.id, Stands)
	r.guesses.noteJudged(rec)
	for i := range rec.parts {
		b.add(at, rec, &rec.parts[i], &r.encoder)
	}
	b.txns++
	return nil
}

func (b *bulk) add(at turn, rec *record, p *part, x *recordEncoder) {
	i, found := b.index[p.key]
	if !found {
		if b.index == nil {
			b.index = map[string]int32{}
		}
		i, b.keys = int32(len(b.keys)), append(b.keys, bulkKey{key: strings.Clone(p.key)})
		b.index[b.keys[i].key] = i
		b.bytes += bulkKeyBytes + len(p.key)
	}
	from := len(b.text)
	b.text = rec.appendOnePart(clock.AppendDots(append(b.text, at...), p.follows), p, x)
	b.parts = append(b.parts, bulkPart{int32(from), int32(len(b.text)), b.keys[i].last})
	b.keys[i].last = int32(len(b.parts))
	b.bytes += len(b.text) - from + int(unsafe.Sizeof(bulkPart{}))
}

// checkBulk seats or doubts every part, plays what is queued as far as a turn, and empties the bulk.
func (r *Replay) checkBulk(b *bulk, limit turn, folded func(key string) ([]Entry, error)) error {
	slices.SortFunc(b.keys, func(x, y bulkKey) int { return strings.Compare(x.key, y.key) })
	text := string(b.text)
	var parts []string
	for _, k := range b.keys {
		parts = parts[:0]
		for i := k.last; i > 0; i = b.parts[i-1].earlier {
			parts = append(parts, text[b.parts[i-1].from:b.parts[i-1].to])
		}
		slices.Reverse(parts)
		slices.Sort(parts) // which they nearly are
		if err := r.checkKey(k.key, parts, folded); err != nil {
			return err
		}
	}
	before := r.plays
	err := r.playEarly(limit, folded)
	next := bulk{text: b.text[:0], parts: b.parts[:0], keys: b.keys[:0], index: b.index, room: min(bulkGrowth*b.room, r.bulkBytes)}
	if clear(b.index); r.plays-before > b.txns/2 {
		next.room, next.quietBefore = 0, r.quietPlays
	}
	r.plays, *b = r.plays+b.txns, next
	return err
}

// checkKey is that for one key's parts, in the order of their turns.
func (r *Replay) checkKey(key string, parts []string, folded func(key string) ([]Entry, error)) error {
	r.items.Pause()
	r.changed.add(key)
	if r.horizon == 0 {
		r.keys.add(key)
	}
	base, err := r.readBaseline(baselineName{key: key}, folded)
	if err != nil {
		return err
	}
	quiet := r.isQuiet(key) && !r.needsThePast(turn(parts[0][:turnBytes]), key)
	for _, text := range parts {
		at := turn(text[:turnBytes])
		if quiet {
			rest := wire.NewReader(text[turnBytes:])
			follows, value := clock.ReadDots(rest), rest.Rest()
			rec := r.inHand.ofOnePart(at, value)
			p := &rec.parts[0]
			p.key, p.follows, p.base, p.quiet = key, follows, base, true
			if quiet = r.comesNext(at, p) && r.holds(at, rec, p, false); quiet {
				r.seatQuietly(at, p, value)
				continue
			}
		}
		r.rouse(key)
		t := r.txn(at.txn())
		t.doubted = true
		r.save(t)
		r.enqueue(at)
		r.rejudgeEditors(t.id)
	}
	return nil
}
