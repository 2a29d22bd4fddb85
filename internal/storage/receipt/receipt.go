// Package receipt remembers which idempotency keys have been used, and what
// each write answered, so that a write sent again takes effect once.
//
// A receipt first becomes durable in the same log record as its write. Before
// that record is deleted, the caller moves it to a file with [Book.Freeze] and
// [Book.Save]. Age is measured on a steady clock and starts again at a restart,
// so no wall clock, however wrong, can expire a receipt early.
package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Key is the hash of an idempotency key. The zero Key means none. In a full
// book, a new key matches an old one by chance once in 2^73 times.
type Key [12]byte

// KeyOf hashes an idempotency key.
func KeyOf(key string) Key {
	if key == "" {
		return Key{}
	}
	sum := sha256.Sum256([]byte(key))
	return Key(sum[:len(Key{})])
}

// Outcome is what a write did.
type Outcome struct {
	Request uint32 // hash of what was asked, to notice a key that is reused
	Change  clock.Dot
	// RestsOn names the changes of other writers that the write rests on, with commas between. It is mostly empty.
	RestsOn string
	Version uint64
}

// IsVoid reports that the write has been lost since. See [Book.Void].
func (o Outcome) IsVoid() bool { return o.Change == clock.Dot{} }

// weight is how many plain receipts would take as much memory.
func (o Outcome) weight() int {
	if o.RestsOn == "" {
		return 1
	}
	return 3 + len(o.RestsOn)/32
}

// Receipt is a key with its outcome.
type Receipt struct {
	Key Key
	Outcome
}

// Append adds the receipt's encoding to b.
func (r Receipt) Append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint32(append(b, r.Key[:]...), r.Request)
	return wire.AppendUint64(wire.AppendString(r.Change.Append(b), r.RestsOn), r.Version)
}

// Read is the inverse of [Receipt.Append].
func Read(r *wire.Reader) (out Receipt) {
	copy(out.Key[:], r.Fixed(len(out.Key)))
	var request [4]byte
	copy(request[:], r.Fixed(len(request)))
	out.Outcome = Outcome{binary.LittleEndian.Uint32(request[:]), clock.ReadDot(r), strings.Clone(r.Text()), r.Uint64()}
	return out
}
