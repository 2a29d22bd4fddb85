package selector

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

// listCondition is the test of $in, $nin or $all. It reads a value once, however long the list is.
func listCondition(operator string, list []gjson.Result) test {
	listed := map[string]bool{}
	for _, element := range list {
		listed[identity(element)] = true
	}
	// As in CouchDB, an array is in a list if any of its elements is.
	in := func(m *Meter, v gjson.Result) bool {
		if !v.IsArray() {
			return listed[identity(v)]
		}
		for _, element := range v.ForEach {
			if m.spend(identityWork) && listed[identity(element)] {
				return true
			}
		}
		return false
	}
	switch operator {
	case "$in":
		return in
	case "$nin":
		return not(in)
	}
	return func(m *Meter, v gjson.Result) bool {
		if !v.IsArray() || len(listed) == 0 {
			return false
		}
		// As in CouchDB, a list of one array also matches that array itself.
		if len(list) == 1 && list[0].IsArray() && listed[identity(v)] {
			return true
		}
		found := map[string]bool{}
		for _, element := range v.ForEach {
			if id := identity(element); m.spend(identityWork) && listed[id] {
				found[id] = true
			}
		}
		return len(found) == len(listed)
	}
}

// identityWork is the least that naming a value and looking it up costs.
const identityWork = 16

// identity is the same for two values just if [compare] finds them equal.
func identity(v gjson.Result) string { return string(appendIdentity(nil, v, 0)) }

func appendIdentity(b []byte, v gjson.Result, depth int) []byte {
	kind := rankOf(v)
	b = append(b, byte(kind))
	switch {
	case depth > maxDepth: // no document has such a value
	case kind == rankNumber:
		d := parseDecimal(v.Raw)
		b = fmt.Append(b, d.sign, ",", d.digits, ",", d.exponent)
	case kind == rankString:
		b = strconv.AppendQuote(b, v.Str)
	case kind == rankArray:
		for _, element := range v.ForEach {
			b = appendIdentity(b, element, depth+1)
		}
	case kind == rankObject:
		members := v.Map()
		for _, name := range slices.Sorted(maps.Keys(members)) {
			b = appendIdentity(strconv.AppendQuote(b, name), members[name], depth+1)
		}
	}
	return append(b, 0)
}
