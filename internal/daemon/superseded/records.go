package superseded

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/syndtr/goleveldb/leveldb"
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// The first byte of each key in the database. docs/formats/superseded.md has the rest.
const (
	stateKey       = "a"
	copyPrefix     = "k" // then another depot's list id, and a place
	discardPrefix  = "d" // likewise
	ownPrefix      = "o" // then a place
	progressPrefix = "p" // then another depot's list id
	serialPrefix   = "s" // then a serial number
)

const formatVersion = "3"

// Value is one superseded value.
type Value struct {
	Key    string          `json:"key"`
	Field  string          `json:"field,omitempty"` // a JSON pointer
	Value  json.RawMessage `json:"value,omitempty"`
	Change string          `json:"change"`
	Time   int64           `json:"time"`         // of the write, in Unix milliseconds
	By     string          `json:"by,omitempty"` // the depot whose value beat it
	// Left, if set, is the place of a value that has left the list. There is then no Field or Value.
	Left []byte `json:"left,omitempty"`
	// Earlier has, for each other writer, the last change whose record at this place this one has replaced.
	Earlier []string `json:"earlier,omitempty"`
}

// gone reports whether this only says that a value has left the list.
func (v *Value) gone() bool { return v.Left != nil }

// departure is the record that says that the value has left the list.
func (v *Value) departure() Value {
	return Value{Key: v.Key, Change: v.Change, Time: v.Time, Left: []byte(v.place()), Earlier: v.Earlier}
}

// place is where a value lies in a list.
func (v *Value) place() string {
	if v.gone() {
		return string(v.Left)
	}
	// After the key it comes from the field and the value alone,
	// so a value has the same id in the list as it had as a conflict.
	named := append(append(make([]byte, 0, 128), v.Field...), 0xff)
	sum := xxh3.Hash128(append(named, compact(v.Value)...)).Bytes()
	return placesOf(v.Key) + string(sum[:])
}

// compact returns valid JSON without its spaces, as it comes back from another depot.
func compact(value []byte) []byte {
	if !bytes.ContainsAny(value, " \t\r\n") {
		return value
	}
	var out bytes.Buffer
	_ = json.Compact(&out, value)
	return out.Bytes()
}

// A place starts with its key, ended and escaped so that places are in the order of their keys.
const keyEnd = "\x00\x01"

func escapeKey(key string) string { return strings.ReplaceAll(key, "\x00", "\x00\xff") }

// placesOf is how the places of all of a key's values start.
func placesOf(key string) string { return escapeKey(key) + keyEnd }

func keyAt(place string) string {
	escaped, _, _ := strings.Cut(place, keyEnd)
	return strings.ReplaceAll(escaped, "\x00\xff", "\x00")
}

// record is a value as it is stored.
type record struct {
	Value
	// Serial orders the changes to this depot's own list, so that its keeper can be sent just the new ones.
	Serial uint64
	Age    int64 // the list's, when the record was stored
}

// encode is not JSON, because a depot that returns may have to list a million values before it sends its backlog.
func (r *record) encode() []byte {
	b := wire.AppendVarint(wire.AppendUvarint(make([]byte, 0, r.size()), r.Serial), r.Age)
	for _, text := range [...]string{r.Key, r.Field, r.By, r.Change, string(compact(r.Value.Value)), string(r.Left)} {
		b = wire.AppendString(b, text)
	}
	b = wire.AppendVarint(b, r.Time)
	for _, change := range r.Earlier {
		b = wire.AppendString(b, change)
	}
	return b
}

func decodeRecord(stored []byte) (r record, err error) {
	in := wire.NewReader(string(stored))
	r.Serial, r.Age = in.Uvarint(), in.Varint()
	r.Key, r.Field, r.By, r.Change = in.Text(), in.Text(), in.Text(), in.Text()
	r.Value.Value = append(r.Value.Value, in.Text()...)
	r.Left = append(r.Left, in.Text()...)
	r.Time = in.Varint()
	for in.Len() > 0 && in.Err() == nil {
		r.Earlier = append(r.Earlier, in.Text())
	}
	return r, in.Done()
}

func readRecord(db *localdb.DB, stored []byte) (record, error) {
	r, err := decodeRecord(stored)
	return r, asDamage(db, err)
}

func marshal(v any) []byte {
	var text bytes.Buffer
	enc := json.NewEncoder(&text)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		panic(err) // a value's text was valid JSON when it was written
	}
	return text.Bytes()
}

func asDamage(db *localdb.DB, undecodable error) error {
	if undecodable == nil {
		return nil
	}
	return db.Fail(fmt.Errorf("%w: %w", vfs.ErrDamaged, undecodable))
}

// find returns the zero record if there is none.
func find(db *localdb.DB, key string) (r record, found bool, err error) {
	text, err := db.Find(key)
	if err != nil || text == nil {
		return r, false, err
	}
	r, err = readRecord(db, text)
	return r, err == nil, err
}

// state is what the list knows about itself.
type state struct {
	Owner  string `json:"owner"`
	Age    int64  `json:"age"`    // how long the node has run with this list, in steps of ageStep
	Serial uint64 `json:"serial"` // the last one drawn

	// Spooled is the serial number on the spool's last line. Salvaged says that the spool has yet to fill the gaps that damage left.
	Spooled  uint64 `json:"spooled,omitempty"`
	Salvaged bool   `json:"salvaged,omitempty"`

	// ID names the copies that the Keepers have, which are in order. Sent is the highest serial number that any may have.
	ID      string   `json:"id"`
	Keepers []string `json:"keepers"`
	Sent    uint64   `json:"sent"`
	// Ahead, unless it is zero, is the serial number from which on the values have not been withdrawn: see [List.AddAhead].
	Ahead uint64 `json:"ahead,omitempty"`
	// Absorbed has, for earlier editions, the serial number up to which this list has all of their values.
	Absorbed map[string]uint64 `json:"absorbed,omitempty"`
	// Unasked has, for earlier editions, the keepers whose copies this list has yet to be compared with.
	Unasked map[string][]string `json:"unasked,omitempty"`
}

func readState(db *localdb.DB) (s state, err error) {
	text, err := db.Find(stateKey)
	if err != nil || text == nil {
		return state{ID: newListID()}, err
	}
	err = asDamage(db, json.Unmarshal(text, &s))
	return s, err
}

func (s *state) put(b *leveldb.Batch) { b.Put([]byte(stateKey), marshal(s)) }

// listed is the serial number of the last value that was added. Later ones only say that values have left.
func (s state) listed() uint64 { return min(s.Spooled, s.Serial) }

// owed is how far a copy must go, or else it lacks values that may be nowhere else.
func (s state) owed() uint64 {
	if s.Ahead == 0 {
		return s.listed()
	}
	return min(s.Ahead-1, s.listed())
}

// announced is how far the swarm is told that a complete copy goes. It includes the records of values that have left,
// so that a disk which lacks those knows it, and does not list the values again.
func (s state) announced() uint64 {
	if s.Ahead == 0 {
		return s.Serial
	}
	return s.owed()
}

func (s *state) edition(owner string) edition { return edition{owner: owner, id: s.ID} }

// renew starts new copies, at keepers that are yet to be chosen.
func (s *state) renew() {
	s.ID = newListID()
	s.Keepers = nil
	s.Sent = 0
}

func serialKey(serial uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(serialPrefix), serial))
}

func serialOf(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(serialPrefix):]) }

// putOwn stores a value in this depot's list, in place of the record old. The caller holds l.writing.
func (l *List) putOwn(b *leveldb.Batch, v Value, old record) (stored []byte) {
	if old.Serial != 0 {
		b.Delete([]byte(serialKey(old.Serial)))
	}
	l.state.Serial++
	l.mayHave.add(v.Key)
	place := v.place()
	b.Put([]byte(serialKey(l.state.Serial)), []byte(place))
	stored = (&record{Value: v, Serial: l.state.Serial, Age: l.state.Age}).encode()
	b.Put([]byte(ownPrefix+place), stored)
	return stored
}

// dropOwn leaves a record of a value's going, for the keeper. The caller holds l.writing.
func (l *List) dropOwn(b *leveldb.Batch, old record) {
	l.putOwn(b, old.departure(), old)
}

// Add lists values, and returns once they are durable in two files. A value may be given twice.
// A record that a value has left takes it off the list, and keeps an older copy from bringing it back.
func (l *List) Add(values []Value) error { return l.add(values, false) }

// AddAhead is [List.Add] for values that stay in their documents until [List.AwaitKept] has returned nil.
// Till all the keepers have them, a copy that lacks them has lost nothing, and the swarm is not told that it should have them.
func (l *List) AddAhead(values []Value) error { return l.add(values, true) }

func (l *List) add(values []Value, ahead bool) error {
	if len(values) == 0 {
		return nil
	}
	if err := l.cfg.HasRoom(); err != nil {
		return err
	}
	defer l.wake()
	return l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
		olds := make([]record, len(values)) // all found first, since each put adds to the filter
		for i, v := range values {
			if !l.mayHave.has(v.Key) {
				continue
			}
			var err error
			if olds[i], _, err = find(db, ownPrefix+v.place()); err != nil {
				return err
			}
		}
		var lines []byte
		first := l.state.Serial + 1
		for i, v := range values {
			old, news := olds[i], true
			if old.Serial != 0 {
				v, news = join(old.Value, v)
			}
			if news {
				lines = appendLine(lines, l.putOwn(b, v, old))
				l.state.Spooled = l.state.Serial
			}
		}
		if !ahead {
			l.state.Ahead = 0
		} else if l.state.Ahead == 0 && len(lines) > 0 {
			l.state.Ahead = first
		}
		return db.Fail(l.spool().add(lines))
	})
}

// keepSteps is how long a record stays. It may have been stored at the very end of a step, so it gets one more.
func (l *List) keepSteps() int64 { return int64(l.cfg.KeepFor/ageStep) + 1 }

// grow makes the list older by some steps, and lets go of what has been kept long enough.
func (l *List) grow(steps int64) error {
	if l.current().ID == "" {
		return nil // there is no list
	}
	if err := l.alter(func(s *state) { s.Age += steps }); err != nil {
		return err
	}
	keep := l.keepSteps()
	for _, prefix := range []string{ownPrefix, copyPrefix, discardPrefix} {
		for from := prefix; from != ""; {
			err := l.change(lazily, func(db *localdb.DB, b *leveldb.Batch) (err error) {
				from, err = l.sweep(db, b, from, keep)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	if l.current().Age%int64(respoolEvery/ageStep) != 0 {
		return nil
	}
	return l.change(lazily, func(db *localdb.DB, _ *leveldb.Batch) error { return l.rewriteSpool(db) })
}

// sweep looks at some records from a key on, and returns where to go on from, if anywhere.
func (l *List) sweep(db *localdb.DB, b *leveldb.Batch, from string, keep int64) (next string, err error) {
	const atOnce = 500 // clients' writes may be waiting for the list
	own := strings.HasPrefix(from, ownPrefix)
	clear(l.leftSums)
	examined := 0
	var failure error
	err = db.Each(db, localdb.Between(from, from[:1]+"\xff"), func(key, text []byte) bool {
		if examined == atOnce {
			next = string(key)
			return false
		}
		examined++
		var r record
		r, failure = readRecord(db, text)
		age := l.state.Age - r.Age
		switch {
		case failure != nil:
		case own && r.gone() && age >= keep: // until now, the spool could have brought the value back
			b.Delete([]byte(serialKey(r.Serial)))
			b.Delete(key)
		case own && !r.gone() && age >= keep:
			l.dropOwn(b, r)
		case strings.HasPrefix(from, copyPrefix) && r.gone() && age >= max(keep, int64(DefaultKeepFor/ageStep)):
			b.Delete(key)
		case !own && age >= int64(DefaultKeepFor/ageStep):
			// A copy goes as a whole, when its owner's time is up. This is for what a crash or damage has left of one.
			var p progress
			if p, failure = readProgress(db, string(key[1:min(len(key), 1+listIDBytes)])); failure == nil && p.Owner == "" {
				b.Delete(key)
			}
		}
		return failure == nil
	})
	return next, errors.Join(err, failure)
}
