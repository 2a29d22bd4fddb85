package selector

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
)

// Tally counts documents by the value of one field, and adds up others.
type Tally struct {
	groupBy Path // nil if all documents are one group
	names   []string
	summed  []Path

	groups  map[string]*group // by the [identity] of their values
	bytes   int               // about what the answer will take
	id      []byte
	scratch big.Int
}

type group struct {
	value  string
	count  int
	fields []summedField
}

type summedField struct {
	sum                 sum
	notNumbers, missing int
}

var null = gjson.Parse("null")

// NewTally reads the names of fields as [ParsePath] does. An empty groupBy makes one group.
func NewTally(groupBy string, summed []string) (_ *Tally, err error) {
	t := &Tally{names: slices.Compact(slices.Sorted(slices.Values(summed))), groups: map[string]*group{}}
	if len(t.names) > api.MaxSums {
		return nil, fmt.Errorf("sum: it takes at most %d fields", api.MaxSums)
	}
	if t.summed, err = ParsePaths(t.names); err != nil {
		return nil, fmt.Errorf("sum: %w", err)
	}
	if groupBy == "" {
		t.groupOf(null)
	} else if t.groupBy, err = ParsePath(groupBy); err != nil {
		return nil, fmt.Errorf("group_by: %w", err)
	}
	return t, nil
}

// Reads lists the fields that the tally looks at.
func (t *Tally) Reads() []Path {
	if t.groupBy == nil {
		return t.summed
	}
	return append([]Path{t.groupBy}, t.summed...)
}

// Add counts a document. After an error, which is the client's to mend, the tally is of no use.
func (t *Tally) Add(key string, doc []byte) error {
	root, value := borrow(doc), null
	if found := t.groupBy.find(root); t.groupBy != nil && found.Exists() {
		value = found
	}
	g := t.groupOf(value)
	g.count++
	for i, path := range t.summed {
		switch field, v := &g.fields[i], path.find(root); {
		case !v.Exists():
			field.missing++
		case v.Type != gjson.Number:
			field.notNumbers++
		default:
			before := field.sum.bytes()
			if err := field.sum.add(v.Raw, &t.scratch); err != nil {
				return fmt.Errorf("sum: %s of the document %q %w; leave it out with where", t.names[i], key, err)
			}
			t.bytes += field.sum.bytes() - before
		}
	}
	if len(t.groups) > api.MaxGroups || t.bytes > api.MaxTotalsBytes {
		return fmt.Errorf("group_by: there are over %d groups, or they take over %d MiB; ask for a part at a time, "+
			"with a longer prefix or a range of that field in where", api.MaxGroups, api.MaxTotalsBytes>>20)
	}
	return nil
}

func (t *Tally) groupOf(value gjson.Result) *group {
	t.id = appendOrdered(t.id[:0], value, 0)
	g := t.groups[string(t.id)]
	if g == nil {
		g = &group{value: strings.Clone(value.Raw), fields: make([]summedField, len(t.summed))}
		t.groups[string(t.id)] = g
		t.bytes += len(g.value)
		for _, name := range t.names {
			t.bytes += len(name)
		}
	}
	return g
}

// Groups are in the order of their values.
func (t *Tally) Groups() []api.Group {
	groups := make([]api.Group, 0, len(t.groups))
	for _, id := range slices.Sorted(maps.Keys(t.groups)) {
		g := t.groups[id]
		shown := api.Group{Value: json.RawMessage(g.value), Count: g.count, Sum: map[string]json.Number{}}
		for i, name := range t.names {
			shown.Sum[name] = json.Number(g.fields[i].sum.String())
			shown.NotNumbers = withCount(shown.NotNumbers, name, g.fields[i].notNumbers)
			shown.Missing = withCount(shown.Missing, name, g.fields[i].missing)
		}
		groups = append(groups, shown)
	}
	return groups
}

// withCount adds a count unless it is zero.
func withCount(counts map[string]int, name string, count int) map[string]int {
	if count == 0 {
		return counts
	}
	if counts == nil {
		counts = map[string]int{}
	}
	counts[name] = count
	return counts
}
