package selector

import (
	"cmp"
	"maps"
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
	mantissa, power, hasPower := strings.Cut(strings.ToLower(text), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	significant := strings.TrimLeft(whole+fraction, "0")
	if significant == "" {
		return decimal{}
	}
	var exponent int64
	if hasPower {
		exponent, _ = strconv.ParseInt(power, 10, 62) // the nearest limit, if it is huge
	}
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
