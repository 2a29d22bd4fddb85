package column

import (
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// shape is a short value with its last run of digits left out: "B0042" is the
// shape "B####" with the number 42. A busy field's values mostly have a few
// shapes: a word from a list, a number, a number with a label. Naming the shape
// and packing the number takes about two thirds of what a general compressor
// makes of their text.
type shape struct {
	before, after string
	digits        int // how many, with leading zeros; or anyDigits, or 0 if there is no number
}

const (
	anyDigits = -1

	maxShapeBytes = 40
	maxDigits     = 15
	maxShapes     = 255 // so that a byte names one, or none
)

// The values of one field take these columns, one after another.
const (
	SpeltColumn  = iota // values whose shape is new; it alone holds text
	shapeColumn         // a shape's number from 1, or 0 for a value that is spelt out
	numberColumn        // the width of the number in a shape
	ValueColumns
)

// ValueEncoder codes the values of one field. Its zero value is ready for use.
type ValueEncoder struct {
	codes map[shape]codedShape
	// recent spares nearly all values a look into the map.
	recent [64]codedShape
}

type codedShape struct {
	shape
	code byte
}

// codeOf is 0 for a shape that is new.
func (e *ValueEncoder) codeOf(s shape) byte {
	hash := uint(len(s.before)*5 + s.digits*3 + len(s.after))
	if len(s.after) > 2 {
		hash += uint(s.after[1])*7 + uint(s.after[2])*11
	}
	known := &e.recent[hash%uint(len(e.recent))]
	if known.code == 0 || known.shape != s {
		*known = e.codes[s]
	}
	return known.code
}

// Reset forgets the shapes.
func (e *ValueEncoder) Reset() {
	clear(e.codes)
	clear(e.recent[:])
}

// Put adds a value to the field's [ValueColumns].
func (e *ValueEncoder) Put(cols []Writer, bits *BitWriter, value string) {
	var s shape
	var number int64
	var code byte
	if len(value) <= maxShapeBytes {
		s, number = shapeOf(value)
		code = e.codeOf(s)
	}
	cols[shapeColumn].Byte(code)
	if code != 0 {
		if s.digits != 0 {
			cols[numberColumn].Byte(bits.Unsigned(uint64(number)))
		}
		return
	}
	cols[SpeltColumn].Text(value)
	if isLearnt(value, len(e.codes)) {
		if e.codes == nil {
			e.codes = map[shape]codedShape{}
		}
		s, _ = shapeOf(strings.Clone(value))
		e.codes[s] = codedShape{s, byte(len(e.codes) + 1)}
	}
}

// ValueDecoder is the inverse of [ValueEncoder].
type ValueDecoder struct{ shapes []shape }

// Reset forgets the shapes.
func (d *ValueDecoder) Reset() { d.shapes = d.shapes[:0] }

// Append adds the field's next value to dst.
func (d *ValueDecoder) Append(dst []byte, cols []wire.Reader, bits *BitReader) []byte {
	code := int(cols[shapeColumn].Byte())
	if code == 0 || code > len(d.shapes) {
		value := cols[SpeltColumn].Text()
		if isLearnt(value, len(d.shapes)) {
			s, _ := shapeOf(value)
			d.shapes = append(d.shapes, s)
		}
		return append(dst, value...)
	}
	s := &d.shapes[code-1]
	if s.digits == 0 {
		return append(dst, s.after...)
	}
	return s.append(dst, bits.Unsigned(cols[numberColumn].Byte()))
}

// PutBinary adds a short value that is not JSON to a field's [ValueColumns].
//
// Nearly all such values are a counter's: two varints, which say how many increments
// there were, and their sum. Most counters count by ones, so the sum is sent as its
// difference from the count. Anything else is spelt out.
func PutBinary(cols []Writer, bits *BitWriter, value string) {
	r := wire.NewReader(value)
	count, sum := r.Uvarint(), r.Varint()
	var room [2 * binary.MaxVarintLen64]byte
	if count == 0 || string(appendPair(room[:0], count, sum)) != value {
		cols[shapeColumn].Byte(0)
		cols[SpeltColumn].Text(value)
		return
	}
	cols[shapeColumn].Byte(bits.Unsigned(count))
	cols[numberColumn].Byte(bits.Signed(sum - int64(count)))
}

// AppendBinary is the inverse of [PutBinary]. It adds the value to dst.
func AppendBinary(dst []byte, cols []wire.Reader, bits *BitReader) []byte {
	count := bits.Unsigned(cols[shapeColumn].Byte())
	if count == 0 {
		return append(dst, cols[SpeltColumn].Text()...)
	}
	return appendPair(dst, count, int64(count)+bits.Signed(cols[numberColumn].Byte()))
}

func appendPair(b []byte, count uint64, sum int64) []byte {
	return wire.AppendVarint(wire.AppendUvarint(b, count), sum)
}

// shapeOf splits a value of at most maxShapeBytes.
func shapeOf(value string) (s shape, number int64) {
	isDigit := func(i int) bool { return value[i]-'0' <= 9 }
	end := len(value)
	for end > 0 && !isDigit(end-1) {
		end--
	}
	start := end
	for unit := int64(1); start > 0 && end-start < maxDigits && isDigit(start-1); unit *= 10 {
		start--
		number += unit * int64(value[start]-'0')
	}
	s = shape{value[:start], value[end:], end - start}
	if start == 0 && end > 0 && (value[0] != '0' || end == 1) {
		s.digits = anyDigits
	}
	return s, number
}

// append is the inverse of shapeOf.
func (s *shape) append(b []byte, number uint64) []byte {
	b = append(b, s.before...)
	if s.digits == anyDigits {
		return append(strconv.AppendUint(b, number, 10), s.after...)
	}
	b = append(b, "000000000000000"[:s.digits]...)
	for i := range s.digits {
		b[len(b)-1-i] += byte(number % 10)
		number /= 10
	}
	return append(b, s.after...)
}

// isLearnt reports whether a value that was spelt out adds its shape to the
// field's list, which has this many.
func isLearnt(value string, shapes int) bool {
	return len(value) <= maxShapeBytes && shapes < maxShapes
}
