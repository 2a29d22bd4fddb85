package view

import (
	"context"
	"iter"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A scan reads its documents from the overlay, where a busy one may have a million names. So it goes round those that the cache has as tables.

// goRoundEntries take about as long to read as a walk does to start again.
const goRoundEntries = 1024

// walkAround is [View.walkResolved]. If the documents are only to be shown, it takes those with tables from the cache.
func (v *View) walkAround(ctx context.Context, from, end string, next reach, to purpose) iter.Seq2[resolved, error] {
	if to != toShow || v.Recent == nil {
		return v.walkResolved(ctx, from, end, next)
	}
	return func(yield func(resolved, error) bool) {
		for from < end {
			upto := v.Recent.nextTabled(from, end)
			for r, err := range v.walkResolved(ctx, from, upto, next) {
				if !yield(r, err) || err != nil {
					return
				}
			}
			if upto == end || !v.yieldRecent(upto, yield) {
				return
			}
			from = upto + "\x00"
		}
	}
}

func (v *View) yieldRecent(key string, yield func(resolved, error) bool) (more bool) {
	err := v.checkJudged(key)
	if err == nil {
		more, err = withRecentState(v, key, toShow, func(r *record, state *crdt.State) (bool, error) {
			return yield(resolved{r, state}, nil), nil
		})
	}
	if err != nil {
		yield(resolved{}, err)
	}
	return more
}

// nextTabled returns the first key in [from, end) that scans go round, or else end.
func (r *Recent) nextTabled(from, end string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i, _ := slices.BinarySearch(r.tabled, from); i < len(r.tabled) {
		return min(r.tabled[i], end)
	}
	return end
}

// noteTabled needs the lock.
func (r *Recent) noteTabled(key string, isTabled bool) {
	switch i, found := slices.BinarySearch(r.tabled, key); {
	case isTabled && !found:
		r.tabled = slices.Insert(r.tabled, i, key)
	case found && !isTabled:
		r.tabled = slices.Delete(r.tabled, i, i+1)
	}
}
