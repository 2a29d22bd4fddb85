package view

import (
	"context"
	"iter"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// RacedPuts yields the keys on which a put by some writers may have raced a delete.
func (v *View) RacedPuts(ctx context.Context, own func(clock.WriterID) bool) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		var joined []crdt.Entry
		for r, err := range v.walk(ctx, "", alsoUnsettled) {
			if err != nil {
				yield("", err)
				return
			}
			if r.key >= crdt.SystemPrefix || crdt.MayRestate(r.joinInto(&joined), own) && !yield(strings.Clone(r.key), nil) {
				return
			}
		}
	}
}

// Restatements is [crdt.State.Restatements] for a key. Held is an earlier view, or this one.
func (v *View) Restatements(key string, held *View, own func(clock.WriterID) bool) ([]crdt.Restatement, error) {
	entries, err := v.Entries(key)
	if err != nil || !crdt.MayRestate(entries, own) {
		return nil, err
	}
	now := crdt.Resolve(entries, v)
	if held == v {
		return now.Restatements(now, own), nil
	}
	if entries, err = held.Entries(key); err != nil {
		return nil, err
	}
	return now.Restatements(crdt.Resolve(entries, held), own), nil
}
