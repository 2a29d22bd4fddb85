package selector

import "github.com/tidwall/gjson"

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
