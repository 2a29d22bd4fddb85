package api

import "encoding/json"

// Limits on totals. A request that would pass one is refused, and never cut short.
const (
	MaxSums        = 16
	MaxGroups      = 10_000
	MaxTotalsBytes = 8 << 20 // of the groups' values and sums
)

// TotalsQuery asks for the count of the documents that match, and for sums of their fields.
type TotalsQuery struct {
	Prefix string          `json:"prefix,omitempty"`
	Where  json.RawMessage `json:"where,omitempty"` // as in a [Search]
	// GroupBy names a field, each of whose values makes a group. Without it there is one group, even of no documents.
	GroupBy string   `json:"group_by,omitempty"`
	Sum     []string `json:"sum,omitempty"`
}

// Totals answers POST /v1/totals, from one view.
type Totals struct {
	// Groups are in the order of their values.
	Groups []Group `json:"groups"`
	// Index and Partial are as in a [Page].
	Index   string `json:"index,omitempty"`
	Partial bool   `json:"partial,omitempty"`
	View
}

// Group is the documents that have one value. Those that lack the field are counted with those in which it is null.
type Group struct {
	Value json.RawMessage `json:"value"`
	Count int             `json:"count"`
	// Sum has the exact sum of each field's numbers, in decimal.
	Sum map[string]json.Number `json:"sum"`
	// NotNumbers counts the documents in which a field has some other value, and Missing those that lack it. Neither lists a zero.
	NotNumbers map[string]int `json:"not_numbers,omitempty"`
	Missing    map[string]int `json:"missing,omitempty"`
}
