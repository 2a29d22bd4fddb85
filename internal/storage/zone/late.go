package zone

import (
	"encoding/json"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Two kinds of document lie among a zone's grants, ahead of every term's, and tell of late ones.

// Intake says what a term began with. Any other grant of another term is late.
type Intake struct {
	// Follows is the term whose grants it took over, if any.
	Follows Term `json:"follows"`
	// Took covers the changes to earlier terms' grants that it has accounted for.
	Took clock.Vector `json:"took"`
	// Last is its own change, which follows those that wrote the term's first grants.
	Last clock.Vector `json:"last"`
}

// IntakeKey is where that of one term lies.
func IntakeKey(name string, t Term) string { return AllGrants(name) + "-" + string(t) }

// Encode makes the document.
func (in *Intake) Encode() []byte {
	doc, _ := json.Marshal(in) // numbers and strings always encode
	return doc
}

// Late is what only a late grant knew, and its copy in the quarantine does not. A key has one for each writer, by its name.
type Late struct {
	// Upto is the change that wrote the copy.
	Upto clock.Seq `json:"upto"`
	TTL  int64     `json:"ttl"`
	// Relisted is the last change that the home has listed by itself, in the place of the copy.
	Relisted clock.Seq `json:"relisted"`
}

// Notes is a stand-in for a term, whose "grants" are each key's [Late] notes.
func Notes(name string) *Record { return &Record{Name: name, Term: "."} }

// FirstGrant is the least key that a grant of the zone can have.
func FirstGrant(name string) string { return AllGrants(name) + "0" }

// TermOf is that of a grant's key.
func TermOf(grantKey string) Term {
	_, rest, _ := strings.Cut(grantKey[len(GrantPrefix):], "/")
	term, _, _ := strings.Cut(rest, "/")
	return Term(term)
}
