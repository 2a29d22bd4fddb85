package inplace

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A run has dozens of codes, whose symbols alternate in one stream. The libraries code one stream with one table.

const maxCodeBits = 15

// codeword is a symbol's code, or a symbol, above four bits of length.
type codeword uint32

func (c codeword) length() uint { return uint(c & 15) }
func (c codeword) value() int   { return int(c >> 4) }

// lengthsFor returns, in order, each symbol that occurs, with the length of its Huffman code. A lone symbol takes no bits.
func lengthsFor(counts []uint32) []codeword {
	type node struct{ weight, symbol, parent, depth int }
	for flatten := 0; ; flatten++ {
		var nodes []node
		for s, n := range counts {
			if n > 0 {
				nodes = append(nodes, node{weight: max(1, int(n>>flatten)), symbol: s})
			}
		}
		slices.SortStableFunc(nodes, func(a, b node) int { return a.weight - b.weight })
		leaves := len(nodes)
		for leaf, inner := 0, leaves; len(nodes) < 2*leaves-1; {
			weight := 0
			for range 2 {
				least := &inner
				if leaf < leaves && (inner == len(nodes) || nodes[leaf].weight <= nodes[inner].weight) {
					least = &leaf
				}
				nodes[*least].parent = len(nodes)
				weight += nodes[*least].weight
				*least++
			}
			nodes = append(nodes, node{weight: weight})
		}
		deepest := 0
		for i := len(nodes) - 2; i >= 0; i-- {
			nodes[i].depth = nodes[nodes[i].parent].depth + 1
			deepest = max(deepest, nodes[i].depth)
		}
		if deepest > maxCodeBits {
			continue
		}
		lengths := make([]codeword, leaves)
		for i := range lengths {
			lengths[i] = codeword(nodes[i].symbol<<4 | nodes[i].depth)
		}
		slices.Sort(lengths)
		return lengths
	}
}

func appendLengths(b []byte, lengths []codeword) []byte {
	b = wire.AppendUvarint(b, uint64(len(lengths)))
	next := 0
	for _, c := range lengths {
		b, next = wire.AppendUvarint(b, uint64(c)-uint64(next)<<4), c.value()+1
	}
	return b
}

// firstCodes returns the first canonical code of each length, padded to maxCodeBits, and then the end of the last.
func firstCodes(lengths []codeword) (first [maxCodeBits + 2]int) {
	for _, c := range lengths {
		first[c.length()+1] += 1 << (maxCodeBits - c.length())
	}
	for n := 1; n < len(first); n++ {
		first[n] += first[n-1]
	}
	return first
}

// codesFor returns the code of each of so many symbols.
func codesFor(lengths []codeword, symbols int) []codeword {
	codes, next := make([]codeword, symbols), firstCodes(lengths)
	for _, c := range lengths {
		n := c.length()
		codes[c.value()] = codeword(next[n]>>(maxCodeBits-n)<<4) | codeword(n)
		next[n] += 1 << (maxCodeBits - n)
	}
	return codes
}

// code decodes a complete prefix code, so any bits are some symbol. It has no lookup
// table: a scan goes back and forth among hundreds of runs, whose tables would not fit in the cache.
type code struct {
	// ends has, in 16 bits for each length, where its codes end when they are padded to maxCodeBits.
	ends [4]uint64
	// offsets turn a code of each length into a position in symbols.
	offsets [maxCodeBits + 1]uint16
	symbols []uint16
}

// readCode fails r unless the code is complete, and its symbols are below a limit.
func readCode(r *wire.Reader, symbols int) code {
	lengths := make([]codeword, r.Count(1))
	next := uint64(0)
	for i := range lengths {
		v := r.Uvarint()
		if next += v>>4 + 1; next > uint64(symbols) {
			r.Fail()
		}
		lengths[i] = codeword((next-1)<<4 | v&15)
	}
	if len(lengths) == 0 { // it gives zero
		lengths = []codeword{0}
	}
	first := firstCodes(lengths)
	if first[maxCodeBits+1] != 1<<maxCodeBits {
		r.Fail()
	}
	c := code{symbols: make([]uint16, len(lengths))}
	var starts [maxCodeBits + 2]int
	for n := range c.offsets {
		c.ends[n/4] |= uint64(first[n+1]) << (n % 4 * 16)
		c.offsets[n] = uint16(starts[n] - first[n]>>(maxCodeBits-n))
		starts[n+1] = starts[n] + (first[n+1]-first[n])>>(maxCodeBits-n)
	}
	for _, s := range lengths {
		c.symbols[starts[s.length()]] = uint16(s.value())
		starts[s.length()]++
	}
	return c
}

// length is that of the code with which some bits start. It counts the ends that they have reached, four at a time.
func (c *code) length(word uint64) uint {
	const ones, tops = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	next := word>>(64-maxCodeBits)*ones | tops
	return uint(bits.OnesCount64((next-c.ends[0])&tops|(next-c.ends[1])&tops>>1|(next-c.ends[2])&tops>>2|(next-c.ends[3])&tops>>3)) & 15
}

func (c *code) symbol(word uint64, length uint) int {
	return int(c.symbols[c.offsets[length]+uint16(word>>48>>(16-length))])
}

// A number below 16 is its own symbol. A larger one's gives its length and its second bit, and the rest follow.
// A code may have two classes of number, the second with numberSymbols added.
const numberSymbols = 16 + 2*60

func symbolOf(v uint64) (symbol int, restBits uint) {
	if v < 16 {
		return int(v), 0
	}
	restBits = uint(bits.Len64(v)) - 2
	return 16 + 2*int(restBits-3) + int(v>>restBits&1), restBits
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(v uint64) int64 { return int64(v>>1) ^ -int64(v&1) }

// bitWriter writes the highest bit first.
type bitWriter struct {
	out     []byte
	pending uint64
	count   uint
}

func (w *bitWriter) write(v uint64, n uint) {
	if n > 32 {
		w.write(v>>32, n-32)
		n = 32
	}
	w.pending, w.count = w.pending<<n|v&(1<<n-1), w.count+n
	if w.count >= 32 {
		w.count -= 32
		w.out = binary.BigEndian.AppendUint32(w.out, uint32(w.pending>>w.count))
	}
}

// align pads with zeros to a whole byte, and writes out all that is pending.
func (w *bitWriter) align() {
	for w.write(0, -w.count&7); w.count > 0; {
		w.count -= 8
		w.out = append(w.out, byte(w.pending>>w.count))
	}
}

// bitReader reads zeros beyond the end.
type bitReader struct {
	in []byte
	at uint
}

// peek returns at least 57 bits, aligned left.
func (r *bitReader) peek() uint64 {
	if i := r.at / 8; i+8 <= uint(len(r.in)) {
		return binary.BigEndian.Uint64(r.in[i:]) << (r.at % 8)
	}
	var word [8]byte
	copy(word[:], r.in[min(r.at/8, uint(len(r.in))):])
	return binary.BigEndian.Uint64(word[:]) << (r.at % 8)
}

func (r *bitReader) bits(n uint) (v uint64) {
	if n > 32 {
		v, n = r.bits(n-32)<<32, 32
	}
	v |= r.peek() >> 1 >> ((63 - n) & 63)
	r.at += n
	return v
}

func (r *bitReader) symbol(c *code) int {
	if len(c.symbols) == 1 {
		return int(c.symbols[0])
	}
	word := r.peek()
	length := c.length(word)
	r.at += length
	return c.symbol(word, length)
}

func (r *bitReader) number(c *code) (v uint64, second bool) {
	word := r.peek()
	length := c.length(word)
	s := c.symbol(word, length)
	n := numbers[s]
	if r.at += length; n.restBits > 32 {
		return uint64(n.top)<<n.restBits | r.bits(uint(n.restBits)), s >= numberSymbols
	}
	r.at += uint(n.restBits)
	return uint64(n.top)<<n.restBits | word<<length>>32>>(32-n.restBits), s >= numberSymbols
}

// numbers is the inverse of [symbolOf]. It spares a branch that could not be predicted.
var numbers = func() (all [2 * numberSymbols]struct{ top, restBits uint8 }) {
	for i := range all {
		if s := uint8(i % numberSymbols); s < 16 {
			all[i].top = s
		} else {
			all[i].top, all[i].restBits = 2+s&1, (s-16)/2+3
		}
	}
	return all
}()
