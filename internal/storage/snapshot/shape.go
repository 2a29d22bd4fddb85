package snapshot

import "strconv"

// shape is a short value with its last run of digits left out. A busy field's
// values mostly have a few shapes: a word from a list, a number, a number with
// a label. Naming the shape and packing the number takes about two thirds of
// what a general compressor makes of their text.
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
func (s *shape) append(b []byte, number int64) []byte {
	if b = append(b, s.before...); s.digits == anyDigits {
		return append(strconv.AppendInt(b, number, 10), s.after...)
	}
	b = append(b, make([]byte, s.digits)...)
	for i := range s.digits {
		b[len(b)-1-i], number = byte('0'+number%10), number/10
	}
	return append(b, s.after...)
}

// isLearnt reports whether a value that was spelt out adds its shape to the
// group's list, which has this many.
func isLearnt(value string, shapes int) bool {
	return len(value) <= maxShapeBytes && shapes < maxShapes
}
