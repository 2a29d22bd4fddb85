package selector

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// rank orders values of different types, as CouchDB does. Indexes store these
// numbers, so they may not change.
type rank byte

const (
	rankAbsent rank = iota + 1
	rankNull
	rankFalse
	rankTrue
	rankNumber
	rankString
	rankArray
	rankObject
)

func rankOf(v gjson.Result) rank {
	switch {
	case !v.Exists():
		return rankAbsent
	case v.Type == gjson.Null:
		return rankNull
	case v.Type == gjson.False:
		return rankFalse
	case v.Type == gjson.True:
		return rankTrue
	case v.Type == gjson.Number:
		return rankNumber
	case v.Type == gjson.String:
		return rankString
	case v.IsArray():
		return rankArray
	}
	return rankObject
}

// compare returns -1, 0 or 1. The order of an object's members does not matter.
func compare(a, b gjson.Result) int {
	if c := cmp.Compare(rankOf(a), rankOf(b)); c != 0 {
		return c
	}
	switch rankOf(a) {
	case rankNumber:
		if a.Num != b.Num {
			return cmp.Compare(a.Num, b.Num)
		}
		return parseDecimal(a.Raw).compare(parseDecimal(b.Raw)) // they may differ beyond a float's 53 bits
	case rankString:
		return strings.Compare(a.Str, b.Str)
	case rankArray:
		return slices.CompareFunc(a.Array(), b.Array(), compare)
	case rankObject:
		inA, inB := a.Map(), b.Map()
		return slices.CompareFunc(slices.Sorted(maps.Keys(inA)), slices.Sorted(maps.Keys(inB)), func(x, y string) int {
			if x != y {
				return strings.Compare(x, y)
			}
			return compare(inA[x], inB[y])
		})
	}
	return 0
}

// decimal is the number sign × 0.digits × 10^exponent. Its digits neither start nor end with 0.
type decimal struct {
	sign     int
	digits   string
	exponent int64
}

func parseDecimal(text string) decimal {
	text, negative := strings.CutPrefix(text, "-")
	mantissa, power, _ := strings.Cut(strings.ToLower(text), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	significant := strings.TrimLeft(whole+fraction, "0")
	if significant == "" {
		return decimal{}
	}
	exponent, _ := strconv.ParseInt(power, 10, 62) // 0 if there is none, and the nearest limit if it is huge
	d := decimal{sign: 1, digits: strings.TrimRight(significant, "0"), exponent: exponent + int64(len(significant)-len(fraction))}
	if negative {
		d.sign = -1
	}
	return d
}

func (d decimal) compare(o decimal) int {
	if d.sign != o.sign {
		return cmp.Compare(d.sign, o.sign)
	}
	return d.sign * cmp.Or(cmp.Compare(d.exponent, o.exponent), strings.Compare(d.digits, o.digits))
}

// maxSortBytes is how much of a string its sort key keeps.
const maxSortBytes = 64

// AppendSortKey appends bytes that sort as the document's value of a field does,
// and reports whether it has that field. Sort keys can be joined end to end.
//
// A sort key is coarser than its value: long strings are cut short, numbers are
// rounded, and all arrays are alike. So an index may offer a document that does
// not match, but never misses one that does.
func AppendSortKey(b, doc []byte, field Path) (_ []byte, present bool) {
	v := field.find(gjson.ParseBytes(doc))
	return append(b, sortKey(v)...), v.Exists()
}

func sortKey(v gjson.Result) string {
	b := []byte{byte(rankOf(v))}
	switch v.Type {
	case gjson.Number:
		bits := math.Float64bits(v.Num)
		if v.Num < 0 {
			bits = ^bits
		} else {
			bits |= 1 << 63 // which also makes -0 equal 0
		}
		b = binary.BigEndian.AppendUint64(b, bits)
	case gjson.String:
		text, _, _ := strings.Cut(v.Str[:min(len(v.Str), maxSortBytes)], "\x00")
		b = append(b, text...)
		b = append(b, 0)
	}
	return string(b)
}

// Range is the sort keys from Low to High, both included.
type Range struct{ Low, High string }

// Ranges returns where a field's sort key lies in every document that matches.
// They do not overlap. If ok is false it may lie anywhere, or the field be absent.
func (s *Selector) Ranges(field Path) (ranges []Range, ok bool) {
	ranges, ok = s.ranges[field.id()]
	return ranges, ok
}

// narrow records what a condition that must hold says about a field's sort key.
func (s *Selector) narrow(field Path, operator string, argument gjson.Result) {
	key := sortKey(argument)
	var allowed []Range
	switch operator {
	case "$eq":
		allowed = []Range{{key, key}}
	case "$lt", "$lte":
		allowed = []Range{{string(rune(rankNull)), key}}
	case "$gt", "$gte":
		allowed = []Range{{key, string(rune(rankObject))}}
	case "$beginsWith":
		allowed = []Range{{key, strings.TrimSuffix(key, "\x00") + "\xff"}}
	case "$in":
		keys := map[string]bool{string(rune(rankArray)): true} // any array may have a listed element
		for _, element := range argument.Array() {
			keys[sortKey(element)] = true
		}
		for _, key := range slices.Sorted(maps.Keys(keys)) {
			allowed = append(allowed, Range{key, key})
		}
	default:
		return
	}
	if earlier, ok := s.Ranges(field); ok {
		allowed = intersect(earlier, allowed)
	}
	s.ranges[field.id()] = allowed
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
