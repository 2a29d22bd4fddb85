package codec

import (
	"strconv"

	"github.com/tidewater-freight/tideline/internal/codec/arith"
)

const (
	maxShapedLength = 96
	maxShapeNumbers = 8
	// recentShapes is how many shapes the keys, or a field, may alternate between.
	recentShapes = 4
)

// shape is a string cut at its runs of digits. Keys, and the values of one
// field, tend to differ only in those: "order:1042", "B07", 21.5, a date.
type shape struct {
	count   int
	between [maxShapeNumbers + 1]string
	numbers [maxShapeNumbers]uint64
	// widths are the least digits that each number is spelt with.
	widths [maxShapeNumbers]uint8
}

// parse fails if s has no digits or too many runs of them, or is long.
func (p *shape) parse(s string) (ok bool) {
	if len(s) > maxShapedLength {
		return false
	}
	p.count = 0
	end := 0 // of the previous number
	for at := 0; at < len(s); {
		if s[at]-'0' > 9 {
			at++
			continue
		}
		if p.count == maxShapeNumbers {
			return false
		}
		start, n := at, uint64(0)
		for ; at < len(s) && s[at]-'0' <= 9 && at-start < maxIntegerDigits; at++ {
			n = n*10 + uint64(s[at]-'0')
		}
		p.between[p.count] = s[end:start]
		p.numbers[p.count] = n
		p.widths[p.count] = uint8(at - start)
		p.count, end = p.count+1, at
	}
	p.between[p.count] = s[end:]
	return p.count > 0
}

func (p *shape) resembles(q *shape) bool {
	for i := 0; i <= p.count && p.count == q.count; i++ {
		if p.between[i] != q.between[i] {
			return false
		}
	}
	return p.count == q.count
}

func (p *shape) append(b []byte) []byte {
	for i, n := range p.numbers[:p.count] {
		b = append(b, p.between[i]...)
		for range int(p.widths[i]) - countDigits(n) {
			b = append(b, '0')
		}
		b = strconv.AppendUint(b, n, 10)
	}
	return append(b, p.between[p.count]...)
}

func countDigits(n uint64) (digits int) {
	for digits = 1; n >= 10; n /= 10 {
		digits++
	}
	return digits
}

// shapes is what has been learnt about the shapes of some strings.
type shapes struct {
	recent     []*shape // the last used comes first
	which      [recentShapes]arith.Flag
	sameWidths arith.Flag
	last       [maxShapeNumbers]uint64
	// Once a number has changed, those after it start afresh, like the days of a
	// new month. So each has two sets of odds, and a key's have two for each area.
	numbers [maxShapeNumbers][2][2]*arith.Series
}

// learn remembers the shape of a string that was sent in full.
func (o *shapes) learn(s string) {
	var p shape
	if !p.parse(s) {
		return
	}
	if len(o.recent) < recentShapes {
		o.recent = append(o.recent, new(shape))
	}
	*o.promote(len(o.recent) - 1) = p
	copy(o.last[:], p.numbers[:p.count])
}

func (o *shapes) promote(i int) *shape {
	for ; i > 0; i-- {
		o.recent[i], o.recent[i-1] = o.recent[i-1], o.recent[i]
	}
	return o.recent[0]
}

// shaped codes s as a recent shape with other numbers, if it is one.
func (b *block) shaped(o *shapes, s string) (_ string, ok bool) {
	given := &b.given
	ok = len(o.recent) > 0 && !b.Decoding() && given.parse(s)
	for i, p := range o.recent {
		if b.Flag(&o.which[i], ok && given.resembles(p)) {
			b.numbers(o, o.promote(i), given)
			if b.Decoding() {
				b.spelt = p.append(b.spelt[:0])
				s = b.made.keep(b.spelt)
			}
			return s, true
		}
	}
	return "", false
}

// numbers gives p the numbers of given, and widths that spell them as it does.
func (b *block) numbers(o *shapes, p, given *shape) {
	same := !b.Decoding()
	for i := 0; same && i < p.count; i++ {
		same = int(given.widths[i]) == max(int(p.widths[i]), countDigits(given.numbers[i]))
	}
	same = b.Flag(&o.sameWidths, same)
	changed, area := false, 0
	if o == &b.keys.shapes {
		area = b.area()
	}
	for i := range p.count {
		if !same {
			width := given.widths[i]
			if int(width) == countDigits(given.numbers[i]) {
				width = min(width, p.widths[i]) // no zeros were added, so any less would do
			}
			p.widths[i] = uint8(b.Bits(5, uint64(width)))
		}
		odds := &o.numbers[i][index(changed)][area]
		if *odds == nil {
			*odds = new(arith.Series)
		}
		n := b.Series(*odds, o.last[i], given.numbers[i])
		changed = changed || n != o.last[i]
		p.numbers[i], o.last[i] = n, n
	}
}
