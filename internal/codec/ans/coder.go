// Package ans codes symbols and numbers, with odds that both ends learn as they go, in about five nanoseconds each.
//
// It is rANS (Duda, "Asymmetric numeral systems", 2013). Package arith learns after every bit, and so takes a step for
// each. Here a whole symbol is one step, and its [Odds] only count it. They are worked out afresh from time to time.
//
// One [Coder] type serves both ways, as in package arith. Each method takes the value to encode, which a decoder ignores,
// and returns the value that was coded. Any bytes decode to something, without a panic; the caller bounds how much.
// docs/formats/live.md has the arithmetic.
package ans

import (
	"encoding/binary"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

const (
	// The odds of a symbol are so many of 1<<scaleBits slots.
	scaleBits = 12
	slots     = 1 << scaleBits
	// The state moves to and from the message a word at a time.
	wordBits = 16

	// Plain bits are read and written eight bytes at a time, which hold at least loadBits wherever in the first they start.
	loadBytes, loadBits = 8, 56
)

// Coder encodes or decodes one message at a time, and keeps its buffers for the next.
type Coder struct {
	decoding bool

	// An encoder must work from the last symbol to the first, so it only lists them until the end.
	steps []share
	out   []byte

	state uint32 // a decoder's
	words string // that it has yet to take, last first

	// Bits that are as good as random go as they are, lowest first. Spare zeros follow them.
	plain     []byte
	plainBits uint // written or read so far
}

// Encode starts a message.
func (c *Coder) Encode() {
	c.decoding, c.steps, c.plain, c.plainBits = false, c.steps[:0], c.plain[:0], 0
}

// Append ends the message, and adds it to b.
func (c *Coder) Append(b []byte) []byte {
	state, out := uint32(0), c.out[:0]
	for _, s := range slices.Backward(c.steps) {
		width := uint32(s.width)
		if state>>(32-scaleBits) >= width {
			out, state = binary.LittleEndian.AppendUint16(out, uint16(state)), state>>wordBits
		}
		state = state/width<<scaleBits + state%width + uint32(s.start)
	}
	c.out = out
	b = wire.AppendString(wire.AppendUvarint(b, uint64(state)), out)
	return wire.AppendString(b, c.plain[:(c.plainBits+7)/8])
}

// Decode takes from r what [Coder.Append] wrote.
func (c *Coder) Decode(r *wire.Reader) {
	c.decoding, c.state, c.words = true, uint32(r.Uvarint()), r.Text()
	c.plain, c.plainBits = append(append(c.plain[:0], r.Text()...), make([]byte, loadBytes)...), 0
}

// Decoding reports which way the coder runs.
func (c *Coder) Decoding() bool { return c.decoding }

// UsedUp reports whether a decoder has read exactly its message.
func (c *Coder) UsedUp() bool {
	return c.state == 0 && c.words == "" && (c.plainBits+7)/8 == uint(len(c.plain)-loadBytes)
}

// Symbol codes one of 256.
func (c *Coder) Symbol(o *Odds, symbol byte) byte {
	if o.due == 0 {
		o.reckon(c.decoding)
	}
	o.due--
	var place uint8
	if c.decoding {
		slot := uint16(c.state % slots)
		for place = o.index[slot/slotsPerHint]; slot-o.seen[place].start >= o.seen[place].width; {
			place++
		}
		s := o.seen[place].share
		c.state = c.state>>scaleBits*uint32(s.width) + uint32(slot-s.start)
		if n := len(c.words); c.state < 1<<wordBits && n >= 2 {
			c.state, c.words = c.state<<wordBits|uint32(c.words[n-1])<<8|uint32(c.words[n-2]), c.words[:n-2]
		}
	} else {
		place = o.index[symbol]
		c.steps = append(c.steps, o.seen[place].share)
	}
	seen := &o.seen[place]
	seen.count++
	if place == unseen {
		return o.learn(byte(c.Bits(8, uint64(symbol))))
	}
	return seen.symbol
}

// Bits codes the lowest n bits of v, as they are.
func (c *Coder) Bits(n uint, v uint64) uint64 {
	if n > loadBits {
		low := c.Bits(loadBits, v)
		return c.Bits(n-loadBits, v>>loadBits)<<loadBits | low
	}
	at, shift, mask := c.plainBits/8, c.plainBits%8, uint64(1)<<n-1
	c.plainBits += n
	if c.decoding { // it reads zeros beyond the end
		return binary.LittleEndian.Uint64(c.plain[min(at, uint(len(c.plain)-loadBytes)):]) >> shift & mask
	}
	if at+loadBytes > uint(len(c.plain)) {
		c.plain = append(c.plain, make([]byte, loadBytes+len(c.plain))...)
	}
	binary.LittleEndian.PutUint64(c.plain[at:], uint64(c.plain[at])|v&mask<<shift)
	return v & mask
}
