package replica

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

// A proposer's neighbours may be no sample of the voters, as when they are a few hubs. So if any has lacked its
// changes for canvassAfter, it asks the voters themselves. It does that in short spells, since its own uplink may be the trouble.
const canvassAfter, canvassFor, canvassEvery = time.Second, 5 * time.Second, 15 * time.Second

// canvass is the question whether a majority of the voters holds some changes.
type canvass struct {
	changes clock.Vector
	askAt   time.Time
	held    bool
}

// hasLeftItsSite wants every neighbour to have the changes, or else a majority of the voters.
// Any number of the neighbours may be behind the same uplink as this node.
func (r *Replica) hasLeftItsSite(changes clock.Vector) bool {
	if holders, of := r.relay.Holders(changes, func(string) bool { return true }); holders == of {
		return true
	}
	votes := func(depot string) bool { return epoch.Seat(r.manifest.Voters, depot) >= 0 }
	holders, _ := r.relay.Holders(changes, votes)
	if votes(r.cfg.Store.Name) {
		holders++
	}
	return 2*holders > len(r.manifest.Voters) || r.majorityHolds(changes, votes)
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
