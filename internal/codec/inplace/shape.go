package inplace

import (
	"strconv"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A value starts with one of these symbols, or with that of one of its field's shapes.
const (
	speltValue = iota
	shardValue
	firstShape
)

const (
	maxNumbers = 8
	maxDigits  = 18
)

// shape is a text with holes for numbers, such as "bay-07" or 21.5 have. One with no holes is a word.
type shape struct {
	holes []hole
	tail  string
}

type hole struct {
	before string
	width  uint8  // to which the number is padded with zeros
	least  uint64 // a row gives the number less this
}

// cutAtDigits returns the shape of one value, with its numbers as the least. It overwrites holes.
func cutAtDigits(value string, holes []hole) (s shape, digits int) {
	s.holes = holes[:0]
	end := 0
	for at := 0; at < len(value) && len(s.holes) < maxNumbers; {
		if value[at]-'0' > 9 {
			at++
			continue
		}
		h, start := hole{before: value[end:at]}, at
		for ; at < len(value) && value[at]-'0' <= 9 && at-start < maxDigits; at++ {
			h.least = h.least*10 + uint64(value[at]-'0')
		}
		if isWholePart := end == 0 && value[0] != '"' && (value[start] != '0' || at == start+1); !isWholePart {
			h.width = uint8(at - start)
		}
		s.holes, end, digits = append(s.holes, h), at, digits+at-start
	}
	s.tail = value[end:]
	return s, digits
}

// appendText adds all but the numbers.
func (s shape) appendText(b []byte) []byte {
	b = append(b, byte(len(s.holes)))
	for _, h := range s.holes {
		b = append(wire.AppendString(b, h.before), h.width)
	}
	return wire.AppendString(b, s.tail)
}

func (s shape) append(b []byte) []byte {
	b = s.appendText(b)
	for _, h := range s.holes {
		b = wire.AppendUvarint(b, h.least)
	}
	return b
}

func readShape(r *wire.Reader) shape {
	s, bytes := shape{holes: make([]hole, count(r, maxNumbers))}, 0
	for i := range s.holes {
		s.holes[i] = hole{before: r.Text(), width: r.Byte()}
		bytes += len(s.holes[i].before) + int(s.holes[i].width)
	}
	if s.tail = r.Text(); bytes+len(s.tail) > maxValueBytes {
		r.Fail()
	}
	for i := range s.holes {
		s.holes[i].least = r.Uvarint()
	}
	return s
}

func (h *hole) fill(b []byte, above uint64) []byte {
	var room [20]byte
	digits := strconv.AppendUint(room[:0], h.least+above, 10)
	b = append(b, h.before...)
	for range int(h.width) - len(digits) {
		b = append(b, '0')
	}
	return append(b, digits...)
}
