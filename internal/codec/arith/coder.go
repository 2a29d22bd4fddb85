// Package arith codes flags and numbers, so that what is easy to guess costs a
// small fraction of a bit. Flags go through an arithmetic coder, whose two ends
// learn the odds as they go. A number would take about eight flags, so it is one
// symbol instead, stored in a page with others of its kind and a table of their odds.
//
// One [Coder] type serves both ways. Each method takes the value to encode,
// which a decoder ignores, and returns the value that was coded. So a format is
// written once, and its two directions cannot drift apart.
//
// Any bytes decode to something, without a panic; the caller bounds how much.
// docs/formats/runs.md has the arithmetic.
package arith

import (
	"encoding/binary"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Coder encodes or decodes one message.
type Coder struct {
	decoding bool
	// The message lies in low to low+width. Invariant: between bits, the top
	// bytes of the two ends differ.
	low, width uint32
	window     uint32 // a decoder's view of the message, aligned with low
	odds       stream // the bits that have odds

	// Bits that are as good as random go as they are, lowest first. They are read
	// and written a word at a time, so spare zeros follow them.
	even     []byte
	evenBits uint // written or read so far

	pages  []*[]byte   // an encoder's
	paged  wire.Reader // a decoder's
	unread int         // symbols of the pages that it has taken
}

// stream is an encoder's output or a decoder's input.
type stream struct {
	out []byte
	in  string
	at  int
}

// next reads zeros beyond the end.
func (s *stream) next() (b byte) {
	if s.at < len(s.in) {
		b = s.in[s.at]
	}
	s.at++
	return b
}

// windowSlack is how far a decoder's window ends beyond the encoder's last byte.
const windowSlack = 3

// NewEncoder starts a message.
func NewEncoder() *Coder { return &Coder{width: 1<<32 - 1} }

// Append ends the message, and adds it to b.
func (c *Coder) Append(b []byte) []byte {
	var paged []byte
	for _, page := range c.pages {
		paged = appendPage(paged, *page)
	}
	b = wire.AppendString(b, append(c.odds.out, byte(c.low>>24)+1))
	return wire.AppendString(wire.AppendString(b, paged), c.even[:(c.evenBits+7)/8])
}

// NewDecoder takes from r what [Coder.Append] wrote.
func NewDecoder(r *wire.Reader) *Coder {
	c := &Coder{decoding: true, width: 1<<32 - 1, odds: stream{in: r.Text()}, paged: *wire.NewReader(r.Text())}
	even := r.Text()
	c.even = append(append(make([]byte, 0, len(even)+wordBytes), even...), make([]byte, wordBytes)...)
	for range 4 {
		c.window = c.window<<8 | uint32(c.odds.next())
	}
	return c
}

// Decoding reports which way the coder runs.
func (c *Coder) Decoding() bool { return c.decoding }

// UsedUp reports whether a decoder has read exactly its message.
func (c *Coder) UsedUp() bool {
	return c.odds.at == len(c.odds.in)+windowSlack && c.paged.Done() == nil && c.unread == 0 &&
		(c.evenBits+7)/8 == uint(len(c.even)-wordBytes)
}

// Flag learns the odds of one yes or no. Its zero value holds them even.
type Flag struct {
	lean int16 // the chance of yes, less a half, in 65,536ths
	seen uint8
}

// steps is how far a flag moves toward each outcome, in 32,768ths: at first it
// keeps the mean of all that it has seen, and then of about the last hundred.
var steps = func() (s [96]int32) {
	for seen := range s {
		s[seen] = 1 << 16 / int32(2*seen+3)
	}
	return s
}()

// mostLean keeps either outcome possible.
const mostLean = 1<<15 - 32

// Flag codes a yes or no.
func (c *Coder) Flag(f *Flag, yes bool) bool {
	split := uint32(uint64(c.width) * uint64(int32(f.lean)+1<<15) >> 16)
	if c.decoding {
		yes = c.window-c.low <= split
	}
	low, width, toward := c.low+split+1, c.width-split-1, int32(-mostLean)
	if yes {
		low, width, toward = c.low, split, mostLean
	}
	c.low, c.width = low, width
	f.lean += int16(((toward-int32(f.lean))*steps[f.seen] + 1<<14) >> 15)
	if int(f.seen) < len(steps)-1 {
		f.seen++
	}
	if low^(low+width) < 1<<24 {
		c.shift()
	}
	return yes
}

// shift passes on the bytes that are settled.
func (c *Coder) shift() {
	for c.low^(c.low+c.width) < 1<<24 {
		if c.decoding {
			c.window = c.window<<8 | uint32(c.odds.next())
		} else {
			c.odds.out = append(c.odds.out, byte(c.low>>24))
		}
		c.low, c.width = c.low<<8, c.width<<8|0xff
	}
}

const (
	wordBytes = 8
	// wordBits is the most that one word holds, wherever in its first byte they start.
	wordBits = 56
)

// Bits codes the lowest n bits of v, as they are.
func (c *Coder) Bits(n uint, v uint64) uint64 {
	if c.decoding {
		return c.readBits(n)
	}
	if n > wordBits {
		low := c.Bits(wordBits, v)
		return c.Bits(n-wordBits, v>>wordBits)<<wordBits | low
	}
	at := c.evenBits / 8
	if at+wordBytes > uint(len(c.even)) {
		c.even = append(c.even, make([]byte, wordBytes+len(c.even))...)
	}
	v &= 1<<n - 1
	binary.LittleEndian.PutUint64(c.even[at:], uint64(c.even[at])|v<<(c.evenBits%8))
	c.evenBits += n
	return v
}

// readBits reads zeros beyond the end.
func (c *Coder) readBits(n uint) uint64 {
	if n > wordBits {
		low := c.readBits(wordBits)
		return c.readBits(n-wordBits)<<wordBits | low
	}
	word := binary.LittleEndian.Uint64(c.even[min(c.evenBits/8, uint(len(c.even)-wordBytes)):]) >> (c.evenBits % 8)
	c.evenBits += n
	return word & (1<<(n&63) - 1)
}
