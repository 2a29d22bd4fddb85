// Package zone is how a zone is stored: as ordinary documents, of which the merge knows nothing special.
//
// Each document of a zone lies under two keys, which its home writes in one change:
//
//   - The grant is one of the swarm's own documents, so no client of any release can write to it. Its key names
//     a term, so what the home of an earlier term writes cannot touch it either. Reads show the grant.
//   - The copy has the client's key. It is what tells watchers, indexes and digests of a change, and what an older
//     release shows. A write that did not come from the home lands there, and the home then quarantines it.
//
// A zone's [Record] says which term counts, and whose disk may write. Package home makes the decisions,
// and docs/formats/zones.md gives the bytes.
package zone

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// RecordPrefix starts the keys of all records, which sort as their zones' keys do.
const RecordPrefix = crdt.SystemPrefix + "home/"

// These start the other keys that a home writes: its grants, the values that it has expired and not yet listed, and the receipts that a move hands over.
const (
	GrantPrefix    = crdt.SystemPrefix + "zone/"
	LapsingPrefix  = crdt.SystemPrefix + "home-lapsed/"
	ReceiptsPrefix = crdt.SystemPrefix + "home-receipts/"
)

// RecordKey is where a zone's record lies.
func RecordKey(name string) string { return RecordPrefix + name + "/" }

// NameOf is the inverse of [RecordKey].
func NameOf(recordKey string) string { return recordKey[len(RecordPrefix) : len(recordKey)-1] }

// AllGrants starts the keys of a zone's grants, of whatever term. Earlier terms come first.
func AllGrants(name string) string { return GrantPrefix + name + "/" }

// Term names one opening of a zone. Of two, the greater counts.
type Term string

// Next returns a term that beats this one. The time, and then chance, decide between two that were begun without sight of each other.
func (t Term) Next(unixSeconds int64, chance uint16) Term {
	return Term(fmt.Sprintf("%06x%08x%04x", t.Number()+1, uint32(unixSeconds), chance))
}

// Number counts from 1. It is zero for no term.
func (t Term) Number() int {
	n, _ := strconv.ParseUint(string(t[:min(len(t), 6)]), 16, 32)
	return int(n)
}

// Record is the latest word on a zone. The zero Record is that of one which has never been opened.
type Record struct {
	Name string `json:"-"`
	Term Term   `json:"term"`
	// Step counts the records of the term. Each is written by the disk that the one before it names.
	Step uint32 `json:"step"`
	Home string `json:"home"`
	// Permit names the one disk of that depot's which may write.
	Permit uint64 `json:"permit"`
	// Moving says that the home has yet to take the zone up.
	Moving bool `json:"moving,omitempty"`
	// Epoch and After are what a node must have, beside this record, to hold every earlier grant of the term.
	Epoch uint64       `json:"epoch,omitempty"`
	After clock.Vector `json:"after,omitempty"`

	// members is those of the document that it was read from.
	members []string
}

// Opened reports whether the zone has ever been.
func (r *Record) Opened() bool { return r.Term != "" }

// Is reports whether two records have the same place among their zone's.
func (r *Record) Is(other *Record) bool { return r.Term == other.Term && r.Step == other.Step }

// Precedes reports whether another record counts before this one.
func (r *Record) Precedes(other *Record) bool {
	return r.Term < other.Term || r.Term == other.Term && r.Step < other.Step
}

// Grants starts the keys of the term's grants.
func (r *Record) Grants() string { return AllGrants(r.Name) + string(r.Term) + "/" }

// GrantKey is where the grant lies for one of the zone's keys, or for a bound among them.
func (r *Record) GrantKey(key string) string {
	return r.Grants() + key[len(api.HomePrefix)+len(r.Name)+1:]
}

// ClientKey is the inverse of [Record.GrantKey]. It returns any other key as it is.
func ClientKey(key string) (client string, isGrant bool) {
	rest, isGrant := strings.CutPrefix(key, GrantPrefix)
	if !isGrant {
		return key, false
	}
	name, rest, _ := strings.Cut(rest, "/")
	_, rest, _ = strings.Cut(rest, "/")
	rest, _, _ = strings.Cut(rest, PageSeparator)
	return api.ZonePrefix(name) + rest, true
}

// ReadRecord reads the document under [RecordKey], or nil. Each record is one member's text, and the member with
// the greatest name counts. So no timestamp decides between two, and they are never mixed.
func ReadRecord(name string, doc []byte) (r Record, err error) {
	var all map[string]string
	if doc != nil {
		err = json.Unmarshal(doc, &all)
	}
	r.Name, r.members = name, slices.Sorted(maps.Keys(all))
	if err == nil && len(all) > 0 {
		err = json.Unmarshal([]byte(all[r.members[len(all)-1]]), &r)
	}
	if err != nil {
		return Record{}, fmt.Errorf("read the record of the zone %s: %w", name, err)
	}
	return r, nil
}

// BeginsTerm reports whether a member of that document is the first record of its term.
func BeginsTerm(member string) bool { return strings.HasSuffix(member, ".00000001") }

// Patch writes a record that was read and changed, in place of all that its document had.
func (r *Record) Patch() []byte {
	patch := map[string]*string{}
	for _, member := range r.members {
		patch[member] = nil
	}
	text, _ := json.Marshal(r) // numbers and strings always encode
	patch[fmt.Sprintf("%s.%08x", r.Term, r.Step)] = new(string(text))
	b, _ := json.Marshal(patch)
	return b
}
