package replica

import (
	"context"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The node's part in a fold's dropping of beaten values: see crdt/aside_drop.go.

func (r comingHome) Seen() crdt.Progress {
	if r.epoch == r.newest() || r.absence.sightedID != r.newest() {
		return math.MaxUint64
	}
	others := r.store.Clock()
	for _, w := range r.store.OwnWriters() {
		delete(others, w)
	}
	return r.absence.sighted.Cuts.ProgressOf(others)
}

func (r comingHome) Listing() map[clock.WriterID]bool {
	writers := map[clock.WriterID]bool{}
	for _, m := range r.holders() {
		writers[clock.WriterID(m.Run)] = m.InTouch && !m.Removed
	}
	return writers
}

// lookAheadEvery bounds how much of a fetch is left for the swap to search.
const lookAheadEvery = 250 * time.Millisecond

// lookAhead searches an epoch for this depot's dropped values while it arrives.
func (r *Replica) lookAhead() {
	c, id, b := &r.tidying.lookAhead, r.rejoin.Target(), r.rejoin.Builder()
	if !c.ready(r) || r.host.Now().Sub(c.ended) < lookAheadEvery {
		return
	}
	if b == nil {
		r.expectDrops()
	} else if drops := b.Manifest().Drops; len(drops) > 0 && drops[len(drops)-1].Epoch > r.epoch.Number {
		c.start(r, "look for dropped values", func(ctx context.Context) error { r.store.LookAhead(ctx, id, b); return nil }, nil)
	}
}

// expectDrops begins that search while others fold a homecoming's shards, since the fetch will want all of the processor.
func (r *Replica) expectDrops() {
	t := &r.tidying
	if value, plan, isLull := r.homecoming.Lull(t.expected); isLull {
		if t.expected = value; len(plan.Dropping) > 0 {
			t.lookAhead.start(r, "look for values that may be dropped", func(ctx context.Context) error { r.store.ExpectDrops(ctx, plan); return nil }, nil)
		}
	}
}

// tendWord tells the custodians of dropped values whether this depot has listed its own. It reports whether that takes this turn of the chore.
func (r *Replica) tendWord() bool {
	t, copiedUpto := &r.tidying, uint64(0)
	if t.saidUpto == r.epoch.Number || len(r.manifest.Drops) == 0 {
		return false
	}
	if !t.recalled {
		t.withdraw.start(r, "recall whether dropped values are listed", func(context.Context) error {
			r.store.InheritSurplus()
			return r.store.RecallFinding(func(drafts []string) error { return r.aside.Await(r.aside.Superseded(), drafts) })
		}, func(err error) { t.recalled = err == nil })
		return true
	}
	if r.listIsKept() {
		copiedUpto = r.epoch.Number
	} else if t.triedUpto == r.epoch.Number {
		return false
	}
	number, again := r.epoch.Number, false
	t.withdraw.start(r, "say whether dropped values are listed", func(context.Context) (err error) {
		again, err = r.store.SayListed(copiedUpto)
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		if t.triedUpto = number; !again {
			t.saidUpto = number
		}
	})
	return true
}
