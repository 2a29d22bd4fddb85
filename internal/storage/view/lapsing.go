package view

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Lapsing is values that a deadline hides in a view, and that no epoch has taken yet.
type Lapsing struct {
	Key string
	crdt.Lapsed
}

// maxLapsingExamined bounds the records that one page of those looks at, to some tenths of a second.
const maxLapsingExamined = 100_000

// EveryNode is no node's name.
const EveryNode = "*"

// Lapsing returns one node's, or those of [EveryNode], under a prefix of keys and from a key on. It stops with the
// key that takes it past so many, or so many bytes. Last is the last key that it looked at, or empty at the end.
func (v *View) Lapsing(ctx context.Context, node, prefix, from string, limit, bytes int) (found []Lapsing, last string, err error) {
	lapses, state, examined := crdt.Lapses{Wanted: v.WritersOf(node)}, new(crdt.State), 0
	if node == EveryNode {
		lapses.Wanted = func(clock.WriterID) bool { return true }
	}
	var joined []crdt.Entry
	for r, err := range v.walk(ctx, max(prefix, from), alsoUnsettled) {
		if err != nil || r.key >= crdt.SystemPrefix || !strings.HasPrefix(r.key, prefix) {
			return found, "", err
		}
		if entries := r.joinInto(&joined); slices.ContainsFunc(entries, crdt.Entry.BearsOnExpiry) {
			state.Resolve(entries, v).AtWith(v.Now, v.Grace).HandOutHidden(&lapses)
		}
		taken, err := lapses.Take(r.load)
		if err != nil {
			return nil, "", err
		}
		for _, l := range taken {
			found, bytes = append(found, Lapsing{strings.Clone(r.key), l}), bytes-len(l.Doc)
		}
		if examined++; len(found) > limit || bytes < 0 || examined == maxLapsingExamined {
			return found, strings.Clone(r.key), nil
		}
	}
	return found, "", nil
}
