package zone

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Three kinds of document lie among a zone's grants, ahead of every term's, and tell of late ones.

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

// removedMark goes before a term in the keys of [Removed].
const removedMark = ","

// Removed is a stand-in for a term, whose "grants" say which fields that term has lately removed from each key.
// Each has a member named by [MarkOf], whose value is the number of its writer's change that did so.
func Removed(name string, t Term) *Record { return &Record{Name: name, Term: removedMark + t} }

// PageSeparator goes before the number of any page of marks but a key's first. No client's key has it.
const PageSeparator = "\xfe"

// PageOf is the key of one page, given that of the first.
func PageOf(first string, page uint32) string {
	if page == 0 {
		return first
	}
	return fmt.Sprintf("%s%s%x", first, PageSeparator, page)
}

// FirstRemoved is the least of those keys, of whatever term.
func FirstRemoved(name string) string { return AllGrants(name) + removedMark }

// GrantOfRemoved is the key of the grant that one of those keys speaks of.
func GrantOfRemoved(key string) string {
	name, rest, _ := strings.Cut(key[len(GrantPrefix):], "/")
	rest, _, _ = strings.Cut(rest, PageSeparator)
	return AllGrants(name) + rest[len(removedMark):]
}

// MarkOf stands for a field's JSON pointer, since a removed field's name must not stay in backups.
func MarkOf(pointer string) string { return fmt.Sprintf("%016x", xxh3.HashString(pointer)) }

// FirstGrant is the least key that a grant of the zone can have.
func FirstGrant(name string) string { return AllGrants(name) + "0" }

// TermOf is that of a grant's key.
func TermOf(grantKey string) Term {
	_, rest, _ := strings.Cut(grantKey[len(GrantPrefix):], "/")
	term, _, _ := strings.Cut(rest, "/")
	return Term(term)
}
