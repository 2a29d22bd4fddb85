package selector

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// maxSortBytes is where a sort key is cut short.
const maxSortBytes = 1024

// AppendSortKey appends bytes that sort as the document's value of a field does, with an absent one first.
// No sort key begins with another, so they can be joined end to end.
//
// Values that differ only after about a thousand bytes have one sort key. So an index
// may offer a document that does not match, but never misses one that does.
func AppendSortKey(b, doc []byte, field Path) []byte {
	most := len(b) + maxSortBytes
	b = appendOrdered(b, field.find(borrow(doc)), 0)
	return b[:min(len(b), most)]
}

func sortKey(v gjson.Result) string {
	key := identity(v)
	return key[:min(len(key), maxSortBytes)]
}

// identity is a sort key at its full length. It is the same for two values just if [compare] finds them equal.
func identity(v gjson.Result) string { return string(appendOrdered(nil, v, 0)) }

// escapeZero leaves the zero byte free to end a string, and keeps strings in order.
var escapeZero = strings.NewReplacer("\x00", "\x01\x01", "\x01", "\x01\x02")

func appendOrdered(b []byte, v gjson.Result, depth int) []byte {
	kind := rankOf(v)
	b = append(b, byte(kind))
	switch {
	case kind == rankNumber:
		return parseDecimal(v.Raw).appendOrdered(b)
	case kind == rankString:
		return appendText(b, v.Str)
	case kind < rankArray:
		return b
	case depth > maxDepth: // no document has such a value
	case kind == rankArray:
		for _, element := range v.ForEach {
			b = appendOrdered(b, element, depth+1)
		}
	default:
		members := v.Map()
		for _, name := range slices.Sorted(maps.Keys(members)) {
			b = appendOrdered(appendText(append(b, byte(rankString)), name), members[name], depth+1)
		}
	}
	return append(b, 0)
}

func appendText(b []byte, text string) []byte {
	if strings.IndexByte(text, 0) >= 0 || strings.IndexByte(text, 1) >= 0 {
		text = escapeZero.Replace(text)
	}
	return append(append(b, text...), 0)
}

// appendOrdered adds the sign, the exponent and the digits. A negative number has the last two inverted.
func (d decimal) appendOrdered(b []byte) []byte {
	const shortExponent = 100
	if b = append(b, byte(2+d.sign)); d.sign == 0 {
		return b
	}
	start := len(b)
	switch {
	case d.exponent < -shortExponent:
		b = binary.BigEndian.AppendUint64(append(b, 0x01), uint64(d.exponent))
	case d.exponent > shortExponent:
		b = binary.BigEndian.AppendUint64(append(b, 0xfe), uint64(d.exponent))
	default:
		b = append(b, byte(0x80+d.exponent))
	}
	b = append(append(b, d.digits...), 0)
	for i := start; i < len(b) && d.sign < 0; i++ {
		b[i] = ^b[i]
	}
	return b
}

// Range is the sort keys from Low to High, both included.
type Range struct{ Low, High string }

// IsOneValue reports whether the range has a single sort key.
func (r Range) IsOneValue() bool { return r.Low == r.High }

// from is the least sort key of a rank, and through is beyond the greatest.
func from(r rank) string    { return string(rune(r)) }
func through(r rank) string { return from(r) + "\xff" }

var anyArray = Range{from(rankArray), through(rankArray)}

// Ranges returns where a field's sort key lies in every document that matches.
// They are in order, and do not overlap. If ok is false it may lie anywhere, or the field be absent.
func (s *Selector) Ranges(field Path) (ranges []Range, ok bool) {
	ranges, ok = s.ranges[field.id()]
	return ranges, ok
}

// Pins reports whether the selector holds a field to one value, or to a list of them.
func (s *Selector) Pins(field Path) bool {
	ranges, ok := s.Ranges(field)
	return ok && !slices.ContainsFunc(ranges, func(r Range) bool { return !r.IsOneValue() && r != anyArray })
}

// Equated lists the fields that must each equal one value.
func (s *Selector) Equated() []Path { return s.equated }

// narrow records what a condition that must hold says about a field's sort key.
func (s *Selector) narrow(field Path, operator string, argument gjson.Result) {
	allowed := rangesOf(operator, argument)
	if allowed == nil {
		return
	}
	if earlier, ok := s.Ranges(field); ok {
		allowed = intersect(earlier, allowed)
	}
	s.ranges[field.id()] = allowed
	if operator == "$eq" && !slices.ContainsFunc(s.equated, field.Equal) {
		s.equated = append(s.equated, field)
	}
}

// rangesOf is nil for an operator that allows any value.
func rangesOf(operator string, argument gjson.Result) []Range {
	key := sortKey(argument)
	switch operator {
	case "$eq":
		return []Range{{key, key}}
	case "$lt", "$lte":
		return []Range{{from(rankNull), key}}
	case "$gt", "$gte":
		return []Range{{key, through(rankObject)}}
	case "$exists": // it is not asked about false
		return []Range{{from(rankNull), through(rankObject)}}
	case "$type":
		ranks := typeNames[argument.Str]
		return []Range{{from(ranks[0]), through(ranks[len(ranks)-1])}}
	case "$beginsWith":
		return []Range{{key, strings.TrimSuffix(key, "\x00") + "\xff"}}
	case "$in":
		listed := []Range{anyArray} // any array may have a listed element
		for _, element := range argument.Array() {
			if key := sortKey(element); !element.IsArray() {
				listed = append(listed, Range{key, key})
			}
		}
		slices.SortFunc(listed, func(a, b Range) int { return strings.Compare(a.Low, b.Low) })
		return slices.Compact(listed)
	}
	return nil
}

// intersect takes two sorted lists of ranges that do not overlap, and returns one.
func intersect(a, b []Range) []Range {
	var both []Range
	for len(a) > 0 && len(b) > 0 {
		if r := (Range{max(a[0].Low, b[0].Low), min(a[0].High, b[0].High)}); r.Low <= r.High {
			both = append(both, r)
		}
		if a[0].High < b[0].High {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}
