package api

// MaxListedQuarantine is the most ids of quarantine entries that an answer about
// one document lists. The rest are counted, and listed by GET /v1/quarantine.
const MaxListedQuarantine = 20

// MaxCountedPrefixes is the most groups in [QuarantineCounts.ByPrefix].
const MaxCountedPrefixes = 1000

// QuarantineCounts sums up the quarantine entries that a filter selects.
type QuarantineCounts struct {
	Total    int            `json:"total"`
	ByReason map[string]int `json:"by_reason"`
	ByNode   map[string]int `json:"by_node"`
	// ByPrefix groups keys up to the first slash after the filter's prefix, so
	// "dock/7/slot" counts under "dock/", or under "dock/7/" if the filter's
	// prefix is "dock/". A key with no such slash counts under the filter's prefix,
	// and so do those beyond the first MaxCountedPrefixes groups.
	ByPrefix map[string]int `json:"by_prefix"`
	View
}

// Settled reports on retrying or discarding one page of quarantine entries.
type Settled struct {
	Settled int `json:"settled"`
	// DryRun says that nothing was changed, and that the rest tells what would have happened.
	DryRun bool `json:"dry_run,omitempty"`
	// Refused lists the entries that stay, such as one that would take a hold from its winner.
	Refused []Refusal `json:"refused"`
	// Next is where the following page starts, or nil at the end.
	Next *string `json:"next"`
	// View is the one in which the entries were selected.
	View
}

// Refusal says why one quarantine entry could not be settled.
type Refusal struct {
	ID     string `json:"id"`
	Key    string `json:"key"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
}
