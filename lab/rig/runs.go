package rig

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// The functions here make and take runs by the same calls as package relay, which needs a link for it.

// A run is a span as it crosses a link.
type run struct {
	Packed   string
	Abridged bool
	Rows     int
}

// runsPerTable is how many runs a busy node takes in at a time.
const runsPerTable = 32

func tally(runs []run) (c Count) {
	for _, one := range runs {
		c.Units += one.Rows
		c.Bytes += len(one.Packed)
	}
	return c
}

func countRows(span crdt.Span) (rows int) {
	var e crdt.Entry
	for in := wire.NewReader(span.Rows); in.Len() > 0; rows++ {
		crdt.ReadRow(in, &e)
	}
	return rows
}

// scan returns all that the store holds of some writers, after the given changes.
func (n *node) scan(after []clock.Dot) (all []crdt.Span, err error) {
	for len(after) > 0 {
		spans, err := n.Runs(n.ctx, after)
		if err != nil {
			return nil, err
		}
		all = append(all, spans...)
		after = after[len(spans):]
		for _, span := range spans {
			if span.To < n.Seq(span.Writer) {
				after = append(after, clock.Dot{Writer: span.Writer, Seq: span.To})
			}
		}
	}
	return all, nil
}

// pack leaves the runs' rows to be counted by [countRuns], which is no part of the work.
func (n *node) pack(spans []crdt.Span) (runs []run, err error) {
	snap := n.snapshot()
	for _, span := range spans {
		packed, abridged, err := codec.Abridge(span, snap.Keys(n.ctx))
		if err != nil {
			return nil, err
		}
		runs = append(runs, run{Packed: string(packed), Abridged: abridged})
	}
	return runs, nil
}

func countRuns(runs []run, spans []crdt.Span) []run {
	for i, span := range spans {
		runs[i].Rows = countRows(span)
	}
	return runs
}

// takeIn makes tables of runs, and applies those that the store will not take in that way.
func (n *node) takeIn(runs []run) (err error) {
	snap := n.snapshot()
	for some := range slices.Chunk(runs, runsPerTable) {
		whole := make([]string, len(some))
		for i, one := range some {
			if whole[i] = one.Packed; one.Abridged {
				if whole[i], err = codec.Expand(one.Packed, snap.Keys(n.ctx)); err != nil {
					return err
				}
			}
		}
		taken, err := n.Ingest(n.ctx, whole, 1)
		for i := 0; err == nil && i < len(whole); i++ {
			if !slices.Contains(taken, i) {
				err = n.unpackAndApply(whole[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// HandOver gives one store, as runs, all that another has of some writers after the given changes.
func HandOver(ctx context.Context, from, to *store.Store, after []clock.Dot) error {
	r := &Rig{ctx: ctx}
	giver, taker := &node{Store: from, Rig: r}, &node{Store: to, Rig: r}
	for some := range slices.Chunk(after, runsPerTable) {
		spans, err := giver.scan(some)
		var runs []run
		if err == nil {
			runs, err = giver.pack(spans)
		}
		if err == nil {
			err = taker.takeIn(runs)
		}
		if err = errors.Join(err, r.closeAll()); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) unpackAndApply(whole string) error {
	span, err := codec.UnpackWith(whole, n.snapshot().Keys(n.ctx))
	if err != nil {
		return err
	}
	return n.feed([]crdt.Span{span})
}
