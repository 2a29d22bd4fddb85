// Package api defines what travels between a Tideline node and its clients:
// the JSON bodies of the HTTP API, its limits and its error codes.
//
// It depends on the standard library alone. To call a node, use package client.
package api

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"
)

// Limits on what a client may send.
const (
	MaxKeyBytes            = 1024
	MaxDocBytes            = 1 << 20
	MaxDocDepth            = 64
	MaxBatchEdits          = 1000
	MaxBatchBytes          = 16 << 20 // of the request's body
	MaxPageLimit           = 1000
	DefaultPageLimit       = 100
	MaxIdempotencyKeyBytes = 255
	MaxCopies              = 1000
	// A request waits DefaultWait for other depots, or as long as it says, up to MaxWait.
	DefaultWait = 5 * time.Second
	MaxWait     = time.Minute
)

// Headers that Tideline gives a meaning to.
const (
	HeaderEpoch          = "Tideline-Epoch"      // the view's epoch number
	HeaderEpochHash      = "Tideline-Epoch-Hash" // and its hash
	HeaderStale          = "Tideline-Stale"      // "true" or "false"
	HeaderFinal          = "Tideline-Final"      // likewise, on a 304, which has no body to say so
	HeaderIdempotencyKey = "Idempotency-Key"
	HeaderFirstSent      = "Tideline-First-Sent" // how long ago a repeat's first attempt was, as a Go duration
	HeaderAfter          = "Tideline-After"      // a write's Change, which the node must show before it answers
)

// Epoch names one agreed snapshot. The first is number 1.
type Epoch struct {
	Number uint64 `json:"number"`
	Hash   string `json:"hash"`
	Parent string `json:"parent,omitempty"` // the parent's hash; only in lists of epochs
}

// View says what an answer was read from. No answer mixes two views.
type View struct {
	Epoch Epoch `json:"epoch"`
	// Stale is true while the node is cut off from a majority, knows of a
	// newer epoch, or is catching up.
	Stale bool `json:"stale"`
}

// Doc is a document as one view shows it.
type Doc struct {
	Key     string          `json:"key"`
	Doc     json.RawMessage `json:"doc"`
	Version string          `json:"version"`
	// Conflicts holds, by JSON pointer, the concurrent values that do not show. Beyond ManyConflicts it may have only the
	// latest of each field, and those of the depot that answers. MoreConflicts counts the rest.
	Conflicts     map[string][]Conflict `json:"conflicts"`
	MoreConflicts int                   `json:"more_conflicts,omitempty"`
	// Quarantined holds the ids of this key's quarantine entries. It has
	// at most MaxListedQuarantine, and MoreQuarantined counts the rest.
	Quarantined     []string `json:"quarantined"`
	MoreQuarantined int      `json:"more_quarantined,omitempty"`
	// Final says that a committed epoch holds all of this version, or that the home of its zone granted it.
	Final bool `json:"final"`
	// Expires is when the document will read as absent, if it has a time to live.
	Expires *time.Time `json:"expires,omitempty"`
	// Authors and History are set only by a scan that asks for the authors.
	Authors []Author `json:"authors,omitempty"`
	History *History `json:"history,omitempty"`
}

// ManyConflicts is how many of a document's are sure to be listed. GET /v1/conflicts lists them all, as does a scan that asks for the authors.
const ManyConflicts = 100

// Conflict is a value that lost to a concurrent write with a later timestamp.
type Conflict struct {
	Value json.RawMessage `json:"value"`
	Node  string          `json:"node"`
	Time  time.Time       `json:"time"`
}

// Query selects one page of a list.
type Query struct {
	Prefix string // of the keys
	After  string // start just past this position, the Next of the page before
	Limit  int
	// Authors asks a scan who wrote each document. No other list takes it.
	Authors bool
	// Dated asks a change feed for [Changes.Time] and [Change.Created].
	Dated bool

	// These two narrow a list of quarantine entries. No other list takes them.
	Reason string // one of [Reasons]
	Node   string // the depot that made the write
}

// Page is consecutive documents in key order or a query's, all from one view. It may be
// shorter than was asked for; only a nil Next marks the end.
type Page struct {
	Docs []Doc   `json:"docs"`
	Next *string `json:"next"`
	// Index names the index that a query used, if it used one.
	Index string `json:"index,omitempty"`
	// Partial says that a query was answered by a partial leaf, whose share has only a part of the prefix.
	Partial bool `json:"partial,omitempty"`
	View
}

// Op is a kind of write.
type Op string

// The kinds of write.
const (
	Put       Op = "put"       // replace or create
	Patch     Op = "patch"     // JSON merge patch (RFC 7396)
	Increment Op = "increment" // add 64-bit integers, nested like a patch
	Delete    Op = "delete"
)

// Edit is one write to one document. A condition makes a put or a patch a claim.
type Edit struct {
	Op  Op              `json:"op"`
	Key string          `json:"key"`
	Doc json.RawMessage `json:"doc,omitempty"`
	// IfMatch is the version that the document must have, from [Matching], or "*" for any.
	// An absent document has no version: use IfAbsent for that.
	IfMatch Condition `json:"if_match,omitempty"`
	// IfAbsent requires that the document does not exist.
	IfAbsent bool `json:"if_absent,omitempty"`
	// CheckOnly has the condition checked at this node alone. The write is then a plain one: no claim, and no claim's rival.
	CheckOnly bool `json:"check_only,omitempty"`
	// TTL makes the document expire. Without one a put takes any deadline away, and a
	// patch or increment leaves it as it is.
	TTL TTL `json:"ttl,omitempty"`
	// Min is a floor, for an increment in a zone. The home refuses the write if this edit would leave a counter that it names below that.
	Min *int64 `json:"min,omitempty"`
}

// Condition lists versions, separated by commas. The zero value is no condition. It is not a plain string, so
// that the empty version of an absent document cannot pass for that. Make one with [Matching], and not by conversion.
type Condition string

// noVersion is a condition that nothing meets. HTTP refuses it as a mistake.
const noVersion Condition = `""`

// Matching is the condition that a document has a version. An edit with the empty version is always refused.
func Matching(version string) Condition { return cmp.Or(Condition(version), noVersion) }

// TTL is a time to live, written as a Go duration such as "30s" or "1h30m".
type TTL string

// Persist is the TTL that takes a document's deadline away.
const Persist TTL = "never"

// TTLOf spells a number of milliseconds. Zero is no TTL, and a negative number is [Persist].
func TTLOf(millis int64) TTL {
	switch {
	case millis == 0:
		return ""
	case millis < 0:
		return Persist
	}
	return TTL((time.Duration(millis) * time.Millisecond).String())
}

// Millis checks the TTL of an edit. It returns zero if there is none, and -1 for [Persist].
func (t TTL) Millis(op Op) (int64, error) {
	d, err := time.ParseDuration(string(t))
	switch {
	case t == "":
		return 0, nil
	case op == Delete:
		return 0, Errorf(CodeBadRequest, "a delete cannot have a ttl")
	case t == Persist:
		return -1, nil
	case err != nil || d < time.Millisecond:
		return 0, Errorf(CodeBadRequest, "ttl must be a positive duration with a unit, such as 30s, or %q; not %q", Persist, t)
	}
	return d.Milliseconds(), nil
}

// Allows reports whether the edit's conditions hold for a document.
func (e *Edit) Allows(exists bool, version string) bool {
	if e.IfMatch == "" {
		return !(e.IfAbsent && exists)
	}
	if e.IfAbsent || !exists {
		return false
	}
	for want := range strings.SplitSeq(string(e.IfMatch), ",") {
		if want == "*" || want == version {
			return true
		}
	}
	return false
}

// Batch is a group of edits that take effect together or not at all.
type Batch struct {
	Edits []Edit `json:"edits"`
}

// Receipt acknowledges a write that is durable on the node's disk.
type Receipt struct {
	// Change names the change for ever. If its outcome rests on other writers' recent changes, their names follow, after commas.
	Change  string `json:"change"`
	Version string `json:"version"` // of the document afterwards; in a batch, of the last one edited
	// Copies is how many depots are known to have the write on disk, if that was asked.
	Copies int `json:"copies,omitempty"`
	// Final says that the home of a zone has granted the write, so no rival can undo it.
	Final bool `json:"final,omitempty"`
	View
}

// Reasons for which a write is quarantined.
const (
	ReasonDeleted   = "deleted"    // it raced a delete
	ReasonLostClaim = "lost-claim" // a rival claim stands
	ReasonOrphaned  = "orphaned"   // it builds on a change that has not arrived; it lands if that does
	ReasonExpired   = "expired"    // it renewed a document too late
	ReasonRecovered = "recovered"  // damage had taken it, and it turned up after it was given up
	// ReasonSuperseded is for a value that a concurrent one beat. These are listed only on request.
	ReasonSuperseded = "superseded"
	// ReasonLapsed is for values that went with their document at its deadline. These too are listed only on request.
	ReasonLapsed = "lapsed"
	// ReasonSpent is for a document that a depot claimed and released while it was cut off, so that no other judged the claim. Likewise.
	ReasonSpent = "spent"
	// ReasonReleased is for a document that a depot claimed and released, in claims that lost when a large return was judged. Likewise.
	ReasonReleased = "released"
)

// Reasons lists them all.
var Reasons = []string{ReasonDeleted, ReasonLostClaim, ReasonOrphaned, ReasonExpired, ReasonRecovered, ReasonSuperseded, ReasonLapsed, ReasonSpent, ReasonReleased}

// IsKeptAside reports whether entries of a reason are in the list of one depot, and no part of the quarantine proper.
func IsKeptAside(reason string) bool {
	return reason == ReasonSuperseded || reason == ReasonLapsed || reason == ReasonSpent || reason == ReasonReleased
}

// QuarantineEntry is one writer's held-back values for one creation of a document.
type QuarantineEntry struct {
	ID     string          `json:"id"` // the same on every node
	Key    string          `json:"key"`
	Reason string          `json:"reason"`
	Doc    json.RawMessage `json:"doc"`
	Node   string          `json:"node"`
	Time   time.Time       `json:"time"`
	Final  bool            `json:"final"`
	// Change is the latest of the changes that the entry holds back. Increments
	// that were folded before a delete arrived have none, and no Node either.
	Change string `json:"change,omitempty"`
	// By is the depot whose value beat a superseded one, if that is known.
	By string `json:"by,omitempty"`
	// Increments has the JSON pointers of the numbers in Doc that a retry adds, and does not set. Values kept aside have none.
	Increments []string `json:"increments,omitempty"`
	// Deletes says that the change was a delete, which a retry would repeat.
	Deletes bool `json:"deletes,omitempty"`
	// TTL is the time to live that the change asked for. A retry gives it to a document
	// that it creates, and puts off a nearer deadline by it. It shortens no document's life.
	// It is [Persist] if the change took a deadline away, as a retry then does.
	TTL TTL `json:"ttl,omitempty"`
	// Expired is the deadline that took a lapsed value. Its retry gives the TTL only to a document that it creates.
	Expired time.Time `json:"expired,omitzero"`
}

// QuarantinePage is consecutive quarantine entries, all from one view.
type QuarantinePage struct {
	Entries []QuarantineEntry `json:"entries"`
	Next    *string           `json:"next"`
	View
}

// Digest is equal on two nodes exactly when their values and quarantine are.
// Conflicts and superseded values are left out.
type Digest struct {
	Digest string `json:"digest"`
	View
}
