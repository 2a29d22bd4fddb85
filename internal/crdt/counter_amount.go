package crdt

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// amount is some increments: how many, and their sum. The sum has 128 bits,
// because increments that each fit their depot's view may not fit together, and
// a running total keeps growing however often the counter is reset.
type amount struct {
	count  uint64
	hi, lo uint64 // two's complement
}

func oneIncrement(n int64) amount { return amount{1, uint64(n >> 63), uint64(n)} }

func (a amount) plus(b amount) amount {
	lo, carry := bits.Add64(a.lo, b.lo, 0)
	return amount{a.count + b.count, a.hi + b.hi + carry, lo}
}

// beyond is what is left of a running total once an earlier reading is taken.
func (a amount) beyond(taken amount) amount {
	if taken.count >= a.count {
		return amount{}
	}
	lo, borrow := bits.Sub64(a.lo, taken.lo, 0)
	return amount{a.count - taken.count, a.hi - taken.hi - borrow, lo}
}

func (a amount) fitsInt64() bool { return a.hi == uint64(int64(a.lo)>>63) }

// String is the sum in decimal.
func (a amount) String() string {
	if a.fitsInt64() {
		return strconv.FormatInt(int64(a.lo), 10)
	}
	return a.big().String()
}

func (a amount) big() *big.Int {
	n := big.NewInt(int64(a.hi))
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(a.lo))
}

// bringsWithinInt64 reports whether a counter, given in decimal, would fit with the amount added.
func (a amount) bringsWithinInt64(counter string) bool {
	n, ok := new(big.Int).SetString(counter, 10)
	return ok && n.Add(n, a.big()).IsInt64()
}

// append adds the count as a uvarint and the sum as a zigzag varint.
func (a amount) append(b []byte) []byte {
	b = wire.AppendUvarint(b, a.count)
	sign := uint64(int64(a.hi) >> 63)
	hi, lo := (a.hi<<1|a.lo>>63)^sign, a.lo<<1^sign
	for hi != 0 || lo >= 0x80 {
		b = append(b, byte(lo)|0x80)
		hi, lo = hi>>7, lo>>7|hi<<57
	}
	return append(b, byte(lo))
}

func readAmount(r *wire.Reader) amount {
	count := r.Uvarint()
	var hi, lo uint64
	for shift := uint(0); shift < 128; shift += 7 {
		c := r.Byte()
		group := uint64(c & 0x7f)
		if shift < 64 {
			lo, hi = lo|group<<shift, hi|group>>(64-shift)
		} else {
			hi |= group << (shift - 64)
		}
		if c < 0x80 {
			break
		}
	}
	sign := -(lo & 1)
	return amount{count, hi>>1 ^ sign, (lo>>1 | hi<<63) ^ sign}
}

// total is a Shard's running total.
func total(e *Entry) amount { return readAmount(wire.NewReader(e.Value)) }

// ParseShard lets a coder take a Shard's detail apart. It accepts only what
// [AppendShard] gives back byte for byte, so not a sum of over 64 bits.
func ParseShard(detail string) (count uint64, sum int64, ok bool) {
	r := wire.NewReader(detail)
	count, sum = r.Uvarint(), r.Varint()
	var buf [2 * binary.MaxVarintLen64]byte
	return count, sum, string(AppendShard(buf[:0], count, sum)) == detail
}

// AppendShard is the inverse of [ParseShard].
func AppendShard(b []byte, count uint64, sum int64) []byte {
	return wire.AppendVarint(wire.AppendUvarint(b, count), sum)
}

// integer parses JSON text that can be a counter's starting value.
func integer(text string) (int64, bool) {
	if text == "" || len(text) > 20 || text[0] > '9' || text[0] == '"' {
		return 0, false
	}
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil
}
