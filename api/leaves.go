package api

import "time"

// HeaderAsOf is on a leaf's answers. It is the [LeafStatus.AsOf] when the request came, in RFC 3339.
const HeaderAsOf = "Tideline-As-Of"

// StatePaced is that of a leaf whose view is too old to be current, only because its pace or its budget holds the next update back.
const StatePaced = "paced"

// Share is the prefixes that a partial leaf's credential lets it read and write. A leaf with every key has no Read.
type Share struct {
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
}

// LeafStatus is what a leaf adds to its [Status].
type LeafStatus struct {
	Share
	// Upstream names the full node that it is linked to, if there is one.
	Upstream string `json:"upstream,omitempty"`
	// It holds all that a current upstream did at AsOf, which was AgeSeconds ago. AsOf is absent on an empty disk.
	AsOf       time.Time `json:"as_of,omitzero"`
	AgeSeconds float64   `json:"age_seconds"`
	// PaceSeconds is the time between updates now. It is more than LeastPaceSeconds, the setting, while the budget calls for that.
	PaceSeconds      float64 `json:"pace_seconds"`
	LeastPaceSeconds float64 `json:"least_pace_seconds"`
	// Updates counts those that it has applied since it started.
	Updates uint64 `json:"updates"`
	// These are of the calendar month in UTC, in both directions, with packets' headers. A budget of zero is none.
	BudgetBytes   int64 `json:"budget_bytes"`
	MonthBytes    int64 `json:"month_bytes"`
	ForecastBytes int64 `json:"forecast_bytes"`
	// Urgent is present if it has such prefixes. The rest is then of its other keys, but for the bytes.
	Urgent *UrgentStatus `json:"urgent,omitempty"`
}

// UrgentStatus is that of a leaf's urgent prefixes.
type UrgentStatus struct {
	Prefixes []string `json:"prefixes"`
	// State is as a node's. It is joining while they are new, or being changed.
	State      string  `json:"state"`
	AgeSeconds float64 `json:"age_seconds"`
}

// Leaf is a leaf, as another node knows it.
type Leaf struct {
	Name    string `json:"name"`
	Removed bool   `json:"removed,omitempty"`
	// Linked says that the node which answers is its upstream. Only then is the rest known, as of up to a minute ago.
	Linked        bool        `json:"linked"`
	Addr          string      `json:"addr,omitempty"`
	LinkedSeconds float64     `json:"linked_seconds,omitempty"`
	Epoch         uint64      `json:"epoch,omitempty"`
	PaceSeconds   float64     `json:"pace_seconds,omitempty"`
	AgeSeconds    *float64    `json:"age_seconds,omitempty"`
	AlarmCodes    []AlarmCode `json:"alarm_codes,omitempty"`
	Share
	// SentBytes counts what it has been sent on this link, without packets' headers.
	SentBytes int64 `json:"sent_bytes,omitempty"`
}

// Leaves answers GET /v1/leaves.
type Leaves struct {
	Leaves []Leaf `json:"leaves"`
}
