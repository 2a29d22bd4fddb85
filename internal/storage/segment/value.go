package segment

import (
	"bytes"
	"encoding/json"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Value is one value that is kept aside.
type Value struct {
	Key    string
	Field  string // a JSON pointer
	Value  string // JSON
	Change clock.Dot
	Time   int64  // of the write, in Unix milliseconds
	By     string // the depot whose value beat it, if that is known
	Node   string // the depot that wrote it, if that is not the list's owner
	// Details are for whoever listed it.
	Details string
	// Keep is how long it stays listed, in running time. It is stored in whole hours, rounded up.
	Keep time.Duration
}

// Size is about how much the value adds to a segment, before that is compressed.
func (v *Value) Size() int { return len(v.Key) + len(v.Field) + len(v.Value) + len(v.Details) + 32 }

// Place is where a value comes in a list. Places sort as their keys do.
// A list shows one value at each, though a depot may have written it, and lost, many times.
type Place string

// A place starts with its key, ended and escaped so as to keep the order.
const keyEnd = "\x00\x01"

// Place comes from the key, the field and the value alone, so a value has the same one in a list as it had as a conflict.
func (v *Value) Place() Place {
	named := bytes.NewBuffer(append(append(make([]byte, 0, 128), v.Field...), 0xff))
	if !strings.ContainsAny(v.Value, " \t\r\n") || json.Compact(named, []byte(v.Value)) != nil {
		named.WriteString(v.Value)
	}
	sum := xxh3.Hash128(named.Bytes()).Bytes()
	return placesOf(v.Key) + Place(sum[:])
}

// Key is that of the place's document.
func (p Place) Key() string {
	escaped, _, _ := strings.Cut(string(p), keyEnd)
	return strings.ReplaceAll(escaped, "\x00\xff", "\x00")
}

// Serial names what one change wrote at one place. It is the same in every segment that has that value.
type Serial uint64

// SerialOf names the value that a change wrote at a place.
func SerialOf(place Place, change clock.Dot) Serial {
	return Serial(xxh3.Hash(wire.AppendUint64(wire.AppendUint64([]byte(place), uint64(change.Writer)), uint64(change.Seq))))
}

// Serial is [SerialOf] the value.
func (v *Value) Serial() Serial { return SerialOf(v.Place(), v.Change) }

// Tombstone says that a value has been settled, in whichever segment of its list it lies.
type Tombstone struct {
	Serial Serial
	Keep   time.Duration // as [Value.Keep]
}

// Hours is how a Keep is stored.
func Hours(keep time.Duration) int64 {
	return int64(keep/time.Hour) + min(int64(keep%time.Hour), 1)
}

// After is a place past all of a key's, and before any later key's.
func After(key string) Place { return placesOf(key) + Place(strings.Repeat("\xff", 17)) }

func placesOf(key string) Place { return Place(strings.ReplaceAll(key, "\x00", "\x00\xff") + keyEnd) }

// Beaten is the details of a superseded value. Any may be zero.
type Beaten struct {
	// Epoch is the one in which it has been beaten, if it was listed before its depot showed that.
	Epoch uint64
	// Incarnation is the creation of the document that it lay in.
	Incarnation clock.Dot
	// Search names the search for dropped values that listed it, since one that goes by an old disk finds too many.
	Search uint64
}

// Encode gives [Value.Details].
func (b Beaten) Encode() string {
	if b == (Beaten{}) {
		return ""
	}
	details := b.Incarnation.Append(wire.AppendUvarint(nil, b.Epoch))
	if b.Search != 0 {
		details = wire.AppendUint64(details, b.Search)
	}
	return string(details)
}

// Beaten is the inverse.
func (v *Value) Beaten() (b Beaten) {
	r := wire.NewReader(v.Details)
	if b.Epoch = r.Uvarint(); r.Len() > 0 {
		b.Incarnation = clock.ReadDot(r)
	}
	if r.Len() > 0 {
		b.Search = r.Uint64()
	}
	return b
}
