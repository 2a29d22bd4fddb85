package replica

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

// A proposer's neighbours may be no sample of the voters, as when they are a few hubs. So if they have lacked its
// changes for canvassAfter, it asks the voters themselves. It does that in short spells, since its own uplink may be the trouble.
const canvassAfter, canvassFor, canvassEvery = time.Second, 5 * time.Second, 15 * time.Second

// canvass is the question whether a majority of the voters holds some changes.
type canvass struct {
	changes clock.Vector
	askAt   time.Time
	held    bool
}

// majorityHolds reports what the voters have said so far, and asks them if that is due.
func (r *Replica) majorityHolds(changes clock.Vector, votes func(depot string) bool) bool {
	now := r.host.Now()
	if c := r.epochs.canvass; c == nil || !maps.Equal(c.changes, changes) {
		r.epochs.canvass = &canvass{changes: changes, askAt: now.Add(canvassAfter)}
	}
	c := r.epochs.canvass
	if !c.held && !now.Before(c.askAt) {
		c.askAt = now.Add(canvassEvery)
		want := len(r.manifest.Voters)/2 + 1
		if !votes(r.cfg.Store.Name) { // the count includes this depot
			want++
		}
		needs := copies.Needs{Epoch: r.epoch.Number, Changes: changes.Beyond(r.manifest.Cut).Dots(), All: true}
		r.copies.AwaitAmong(votes, needs, want, canvassFor, func(count int) { c.held = count >= want })
	}
	return c.held
}
