package api

import "encoding/json"

// Limits on rules.
const (
	MaxRules     = 64
	MaxRuleBytes = 8 << 10 // of a rule's JSON, without white space
)

// RuleSpec says what the node that takes a write demands of the documents under Prefix.
type RuleSpec struct {
	Prefix string `json:"prefix"`
	// Require is a selector that a document must match after each write. A delete always passes it.
	Require json.RawMessage `json:"require,omitempty"`
	// CreateOnly forbids edits and deletes.
	CreateOnly bool `json:"create_only"`
}

// Rule is a rule, and how far it has come as one node sees that.
type Rule struct {
	Name string `json:"name"`
	RuleSpec
	// WaitingFor names the depots and leaves from which a write that was not checked may still come.
	// It is nil at a partial leaf, which cannot tell.
	WaitingFor []string `json:"waiting_for,omitzero"`
	// Settled says that there are none: every site enforces the rule, and this node holds all their earlier writes.
	Settled bool `json:"settled"`
	// Violations is how many of this node's documents do not match Require. It is nil if they were not counted.
	Violations *int `json:"violations,omitempty"`
	View
}

// Rules answers GET /v1/rules.
type Rules struct {
	Rules []Rule `json:"rules"`
	View
}
