package home

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

const (
	// maxAsking bounds the questions that are open at once. Each may start a search of the swarm.
	maxAsking = 32
	// maxSilentLeaves ends the questions to leaves. Only a question shows that one is away, and thousands may be.
	maxSilentLeaves = int(30*time.Second/leastWait) * maxAsking
)

// roll is the call that precedes a term. The disk that the last one ends with may have sent its last grants
// to any depot or leaf, and each of those counts as a copy. So each is asked what it has.
type roll struct {
	request        request
	depots, leaves []string // that have yet to be asked
	asking         int
	silentLeaves   int
	done           func()

	silent []string
	owed   clock.Vector
	latest zone.Record // of those that the others have
}

func (h *Homes) newRoll(name, lastHome string) *roll {
	r := &roll{request: request{kind: askChanges, subject: lastHome, edits: []api.Edit{{Key: api.ZonePrefix(name)}}}, owed: clock.Vector{}}
	for _, m := range h.Members() {
		switch {
		case m.Name == h.Name || m.Removed:
		case h.InTouch(m.Name):
			r.depots = append(r.depots, m.Name)
		default:
			r.silent = append(r.silent, m.Name)
		}
	}
	for _, l := range h.AllLeaves() {
		if l.Name != h.Name && !l.Removed {
			r.leaves = append(r.leaves, l.Name)
		}
	}
	return r
}

func (h *Homes) callRoll(r *roll) {
	if r.silentLeaves >= maxSilentLeaves {
		r.silent, r.leaves = append(r.silent, r.leaves...), nil
	}
	for _, unasked := range []*[]string{&r.depots, &r.leaves} {
		for len(*unasked) > 0 && r.asking < maxAsking {
			name := (*unasked)[0]
			*unasked = (*unasked)[1:]
			r.asking++
			h.Ask(name, r.request.encode(), leastWait, func(outcome ask.Outcome) {
				r.asking--
				r.take(name, unasked == &r.leaves, answerIn(outcome, name))
				h.callRoll(r)
			})
		}
	}
	if r.asking == 0 {
		slices.Sort(r.silent)
		r.done()
	}
}

func (r *roll) take(name string, isLeaf bool, a Answer) {
	if a.Problem != nil && a.Problem != errOldRelease { // which cannot say, but passes on what it has
		if r.silent = append(r.silent, name); isLeaf {
			r.silentLeaves++
		}
	}
	if r.owed.Merge(a.Changes); a.Record != nil && r.latest.Precedes(a.Record) {
		r.latest = *a.Record
	}
}

// answerRoll names the changes that this node could pass on: all of the last home's, and all in the zone's keys, since a grant may wait for any of those.
func (h *Homes) answerRoll(ctx context.Context, q request, a *Answer) error {
	held := h.Store.Clock()
	a.Changes = h.Store.WrittenBy(held, func(depot string) bool { return depot == q.subject })
	if id, _ := h.Store.Epoch(); len(q.edits) == 0 || id.Number == 0 { // an older release names no zone
		return nil
	}
	v, err := h.Store.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	z, err := v.Zone(api.ZoneOf(q.edits[0].Key))
	if err != nil || !z.Opened() {
		return err
	}
	a.Record = &zone.Record{Term: z.Term, Step: z.Step, Home: z.Home}
	return v.Undecided(ctx, []string{zone.RecordKey(z.Name), zone.AllGrants(z.Name), api.ZonePrefix(z.Name), receiptsPrefix(z.Name)}, func(e *crdt.Entry) {
		if e.Writer != 0 && held.Covers(e.Dot()) {
			a.Changes.Raise(e.Dot())
		}
	})
}
