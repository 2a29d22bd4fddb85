package store

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
)

const slicesDir = "slices"

// maxBundleBytes bounds the rows of a bundle, which is made in memory. A larger backlog goes as runs.
const maxBundleBytes = 256 << 20

// Slices holds those that other depots have handed in. A fold takes a writer's changes from there, if it can, and not from the overlay.
func (s *Store) Slices() *bundle.Inbox { return s.slices }

// Weigh describes the changes that follow each of some dots, and returns them.
func (s *Store) Weigh(ctx context.Context, after []clock.Dot) (bundle.Offer, []crdt.Span, error) {
	runs, err := s.allRuns(ctx, after, nil)
	return bundle.Weigh(runs), runs, err
}

// Seal makes a bundle of the changes that follow each of some dots. It first closes this
// writer's running totals, so that the fold can add them up. The store may be on any earlier epoch than the fold's.
// It may be given what [Store.Weigh] has read, and reads only what that lacks.
func (s *Store) Seal(ctx context.Context, after []clock.Dot, shards bundle.Shards, read ...crdt.Span) (bundle.Bundle, error) {
	s.ClockToSend()
	defer s.ClockToSend() // so that no sift takes back a claim that the bundle has
	_ = s.CloseTotals()   // a disk that takes no writes has all the more need to hand its changes in
	runs, err := s.allRuns(ctx, after, read)
	if err != nil {
		return bundle.Bundle{}, err
	}
	return bundle.Seal(ctx, runs, shards, cmp.Or(s.cfg.CommonNotices, bundle.DefaultCommonNotices))
}

// allRuns is [Store.Runs], as often as it takes to reach the clock of one moment.
func (s *Store) allRuns(ctx context.Context, after []clock.Dot, read []crdt.Span) (all []crdt.Span, err error) {
	v := s.overlay.View()
	defer v.Close()
	bytes := 0
	after = slices.Clone(after)
	take := func(run crdt.Span) {
		after[slices.IndexFunc(after, func(d clock.Dot) bool { return d.Writer == run.Writer })] = run.Last()
		all, bytes = append(all, run), bytes+len(run.Rows)
	}
	for _, run := range read {
		// A sift may have taken back some of those rows since, or damage have taken them.
		follows := slices.Contains(after, clock.Dot{Writer: run.Writer, Seq: run.From})
		if follows && !v.HasSifts(run.Writer) && run.To <= v.Seq(run.Writer) && !s.superblock().Losses.GaveUp(run) {
			take(run)
		}
	}
	for _, from := range after {
		if run := s.loggedRun(ctx, v, from); run.To > run.From {
			take(run)
		}
	}
	for bytes <= maxBundleBytes {
		runs, err := v.Runs(ctx, after)
		if err != nil {
			return nil, fmt.Errorf("read the backlog: %w", err)
		}
		if len(runs) == 0 {
			return all, nil
		}
		for _, run := range runs {
			take(run)
		}
	}
	return nil, fmt.Errorf("the backlog has over %d MiB of rows", maxBundleBytes>>20)
}
