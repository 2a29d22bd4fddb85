// Package roster says who belongs to the swarm.
//
// Each member is one of the swarm's own documents, so the roster is durable,
// replicated and merged by the same means as everything else. A node writes its
// own address and writer; operators write the other fields, from any node.
package roster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

const prefix = crdt.SystemPrefix + "member/"

// Member is one depot. As a patch, its empty fields are left alone.
type Member struct {
	Name   string `json:"-"`
	Addr   string `json:"addr,omitempty"`
	Writer Writer `json:"writer,omitempty"` // its latest
	Votes  *bool  `json:"votes,omitempty"`

	Removed bool `json:"removed,omitempty"`
	// Revoked is the set of serial numbers whose certificates no longer prove the name.
	Revoked map[string]bool `json:"revoked,omitempty"`
	// Vouched is a writer whose disk an operator has declared genuine.
	Vouched Writer `json:"vouched,omitempty"`
}

// Writer is a [clock.WriterID] in JSON.
type Writer clock.WriterID

// MarshalText implements [encoding.TextMarshaler].
func (w Writer) MarshalText() ([]byte, error) { return []byte(clock.WriterID(w).String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (w *Writer) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*w = Writer(n)
	return err
}

// Patch is the write that records the member's non-empty fields.
func (m Member) Patch() (key string, doc []byte) {
	doc, _ = json.Marshal(m) // none of its fields can fail
	return prefix + m.Name, doc
}

// Voting reports whether the next epoch should make the member a voter.
func (m Member) Voting() bool { return m.Votes != nil && *m.Votes && !m.Removed }

// Roster is the members, in name order.
type Roster []Member

// Read returns the roster that a view holds.
func Read(ctx context.Context, v *view.View) (Roster, error) {
	var r Roster
	for q := (api.Query{Prefix: prefix, Limit: api.MaxPageLimit}); ; {
		page, err := v.ScanSystem(ctx, q)
		if err != nil {
			return nil, fmt.Errorf("read the roster: %w", err)
		}
		for _, doc := range page.Docs {
			m := Member{Name: doc.Key[len(prefix):]}
			if err := json.Unmarshal(doc.Doc, &m); err != nil {
				return nil, fmt.Errorf("read member %s: %w", m.Name, err)
			}
			r = append(r, m)
		}
		if page.Next == nil {
			return r, nil
		}
		q.After = *page.Next
	}
}

// Touches reports whether a span may change the roster, without decoding it.
func Touches(span crdt.Span) bool { return strings.Contains(span.Rows, prefix) }

// Find returns the member of that name, or the zero Member.
func (r Roster) Find(name string) Member {
	if i, ok := slices.BinarySearchFunc(r, name, func(m Member, name string) int { return strings.Compare(m.Name, name) }); ok {
		return r[i]
	}
	return Member{}
}

// Voters lists who should vote on the epoch after next: everyone, present or
// not, since dropping the absent would shrink the quorum at every split.
func (r Roster) Voters() []epoch.Voter {
	var voters []epoch.Voter
	for _, m := range r {
		if m.Voting() {
			voters = append(voters, epoch.Voter{Name: m.Name, Writer: clock.WriterID(m.Writer)})
		}
	}
	return voters
}

// NeedsVoter reports whether an epoch with these voters could have no successor
// without the named one. A removed voter cannot vote, yet counts toward the
// majority until an epoch drops it.
func (r Roster) NeedsVoter(voters []epoch.Voter, name string) bool {
	others, votes := 0, false
	for _, v := range voters {
		switch {
		case r.Find(v.Name).Removed:
		case v.Name == name:
			votes = true
		default:
			others++
		}
	}
	return votes && 2*others <= len(voters)
}
