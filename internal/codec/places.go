package codec

import (
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/arith"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Keys such as UUIDs cannot be guessed, and may be half of a run. But the receiver has
// nearly all of them in its snapshot. So a run may keep those keys in a list after its
// blocks. On a link the list has only their places among the snapshot's keys, and the
// run is said to be abridged. The receiver spells the list out before it unpacks or logs it.

// Keys is a list of keys in order, of which both ends have a copy.
type Keys interface {
	Find(key string) (place int, found bool)
	// At returns bytes that last until the next call.
	At(place int) (key []byte, found bool)
	// These are of the epoch whose keys they are.
	ID() epoch.ID
	Format() epoch.Format
	Writers() []clock.WriterID
	// These two go by the phrases of its long values.
	Compress(text []byte) []byte
	Decompress(packed []byte, size int) ([]byte, error)
}

// The byte that follows a run's blocks, if anything does, says how its list is written.
const (
	listSpelt = iota + 1
	listPlaces
)

// keyList is a run's list, as it is being made or read.
type keyList struct {
	last []byte // key

	// An encoder's.
	keys   Keys
	places []int // rising
	spelt  []byte
	missed int

	in wire.Reader // a decoder's
}

// add lists a key, if it can be.
func (l *keyList) add(key string) bool {
	place, found := l.keys.Find(key)
	if !found || len(l.places) > 0 && place <= l.places[len(l.places)-1] {
		l.missed++
		return false
	}
	l.places = append(l.places, place)
	l.spell([]byte(key))
	return true
}

func (l *keyList) spell(key []byte) {
	shared := SharedPrefix(l.last, key)
	l.spelt = wire.AppendString(wire.AppendUvarint(l.spelt, uint64(shared)), key[shared:])
	l.last = append(l.last[:shared], key[shared:]...)
}

// next fails l.in if there is no key left.
func (l *keyList) next() []byte {
	shared := l.in.Uvarint()
	if shared > uint64(len(l.last)) {
		l.in.Fail()
		return nil
	}
	l.last = append(l.last[:shared], l.in.Text()...)
	return l.last
}

// gaps codes rising places. A writer is busy among some keys, and only visits others,
// so a gap is guessed by whether the one before it was short.
type gaps struct {
	odds     [2]arith.Number
	next     uint64 // the least that the next place can be
	wasShort bool
}

const shortGap = 32

func (g *gaps) code(c *arith.Coder, place int) int {
	gap := min(c.Number(&g.odds[index(g.wasShort)], uint64(place)-g.next), math.MaxUint32)
	g.wasShort = gap < shortGap
	g.next += gap + 1
	return int(g.next - 1)
}

// SpellingBytes returns what the first keys of a span cost in a run that is not abridged, and how many those are.
func SpellingBytes(s crdt.Span) (bytes, keys int) {
	b := newBlock(arith.NewEncoder(), s)
	defer b.release()
	var e crdt.Entry
	last := ""
	for r := wire.NewReader(s.Rows); r.Len() > 0 && keys < blockRows; {
		if key := crdt.ReadRow(r, &e); key != last {
			last = b.rowKey(last, key)
			keys++
		}
	}
	return len(appendZstdColumn(b.Append(nil), b.keyText.out, &quickWriters)), keys
}

// Abridge is [Pack] for a receiver that has the same keys, and will [Expand] the run.
// If few of the span's are among them, it packs the run as usual and reports false.
//
// From format 9 on, every member of the swarm can read runs in place, so it packs what it can for that.
func Abridge(s crdt.Span, keys Keys) (packed []byte, abridged bool, err error) {
	if keys.Format() != epoch.Format8 {
		if packed, err = packInPlace(s, keys); packed != nil {
			return packed, true, err
		}
	}
	return listKeys(s, keys)
}

// listKeys packs a run with a list of places after its blocks, if that is worth while.
func listKeys(s crdt.Span, keys Keys) (packed []byte, abridged bool, err error) {
	list := &keyList{keys: keys}
	version := byte(queuesVersion)
	if keys.Format() == epoch.Format8 {
		version = RunVersion
	}
	packed, err = pack(s, version, list)
	if err != nil || len(list.places) <= list.missed/4 {
		packed, err = pack(s, version, nil)
		return packed, false, err
	}
	packed = wire.AppendUint64(append(packed, listPlaces), xxh3.Hash(list.spelt))
	packed = wire.AppendUvarint(packed, uint64(len(list.places)))
	c := arith.NewEncoder()
	var g gaps
	for _, place := range list.places {
		g.code(c, place)
	}
	return c.Append(packed), true, nil
}

// Expand turns an abridged run into one that [UnpackWith] takes. It fails unless
// keys gives just the keys that the run was abridged with.
func Expand(abridged string, keys Keys) (string, error) {
	if IsInPlace(abridged) {
		rest := Split(abridged).Rest
		plain, ok := withoutProse(rest, keys)
		if !ok {
			return "", fmt.Errorf("spell out a run's text: %w", wire.ErrMalformed)
		}
		abridged = abridged[:len(abridged)-len(rest)] + string(plain)
	}
	r := wire.NewReader(Split(abridged).Rest)
	r.Byte()
	crdt.ReadSpan(r)
	if IsInPlace(abridged) && r.Err() == nil && r.Len() == 0 {
		return abridged, nil
	}
	blocks := abridged[:len(abridged)-r.Len()]
	form, sum, count := r.Byte(), r.Uint64(), r.Uvarint()
	c := arith.NewDecoder(r)
	ok := r.Done() == nil && form == listPlaces
	var list keyList
	var g gaps
	for ; ok && count > 0; count-- {
		key, found := keys.At(g.code(c, 0))
		list.spell(key)
		ok = found && len(list.spelt) <= MaxRunBytes
	}
	if !ok || !c.UsedUp() || xxh3.Hash(list.spelt) != sum {
		return "", fmt.Errorf("look up a run's keys: %w", wire.ErrMalformed)
	}
	return blocks + string(rune(listSpelt)) + string(list.spelt), nil
}
