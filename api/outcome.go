package api

import (
	"encoding/json"
	"time"
)

// What can become of a depot's writes.
const (
	OutcomeKept      = "kept"      // its values that show now
	OutcomeLost      = "lost"      // its values that lost to a later write, a delete or a claim
	OutcomeOverwrote = "overwrote" // other depots' values that lost to its writes, which had not seen them
)

// Outcomes lists them all.
var Outcomes = []string{OutcomeKept, OutcomeLost, OutcomeOverwrote}

// Where a value is, if it is not in the quarantine under one of the [Reasons].
const (
	FateShowing  = "showing"  // in its document
	FateConflict = "conflict" // among its document's conflicts, on every depot
)

// OutcomeQuery selects one page of what became of a depot's writes.
type OutcomeQuery struct {
	Node    string
	Outcome string    // one of [Outcomes]
	Since   time.Time // only values written at or after this
	Prefix  string
	After   string
	Limit   int
}

// OutcomeValue is a value, and what became of it.
type OutcomeValue struct {
	// ID, given to a retry, writes the value afresh. One that is showing has none.
	ID  string          `json:"id,omitempty"`
	Key string          `json:"key"`
	Doc json.RawMessage `json:"doc"` // the value, in its place in a document
	// Field and Value are the same taken apart, for a value that is showing or in conflict.
	Field string          `json:"field,omitempty"`
	Value json.RawMessage `json:"value,omitempty"`
	Node  string          `json:"node"`
	Time  time.Time       `json:"time"`
	Fate  string          `json:"fate"`
	By    string          `json:"by,omitempty"` // the depot whose value beat it, if that is known
	// Deletes and TTL are a [QuarantineEntry]'s. They say what a retry would do besides writing Doc.
	Deletes bool `json:"deletes,omitempty"`
	TTL     TTL  `json:"ttl,omitempty"`
}

// OutcomePage is some values. It may be short, or empty, before the end.
type OutcomePage struct {
	Values []OutcomeValue `json:"values"`
	// Unreached names depots that could not be asked for the superseded values that they hold.
	Unreached []string `json:"unreached,omitempty"`
	Next      *string  `json:"next"`
	View
}
