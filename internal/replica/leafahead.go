package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/rounds"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
)

// leafRoll is what its leaves show a swarm's only voter, whose disk may be an old one. Only they may have the epochs that it has forgotten.
type leafRoll struct {
	lookedAt time.Time
	// heard has those that have linked since the start.
	heard map[string]bool
	// ahead is the latest epoch that one has been on, and by is its name. Only a full leaf gives the hash, in offered.
	ahead   uint64
	by      string
	offered epoch.ID
	asking  bool
}

// mayBeBehindItsLeaves ends with the first epoch that the node makes. At no other time is a leaf believed about epochs.
func (r *Replica) mayBeBehindItsLeaves() bool {
	return r.leaf == nil && r.cfg.Origin != catchup.Original && r.restartedAsSoleVoter()
}

func (r *Replica) isBehindALeaf() bool {
	return r.leafRoll.ahead > r.epoch.Number && !r.members.Removed(r.leafRoll.by)
}

func (r *Replica) hasUnheardLeaves() bool {
	return r.mayBeBehindItsLeaves() && (!r.members.KnowsLeaves() || slices.ContainsFunc(r.members.Leaves(), func(name string) bool {
		return !r.leafRoll.heard[name] && r.members.IsLeaf(name) && !r.members.Removed(name)
	}))
}

func (u *upstream) callRoll() {
	r, roll := u.r, &u.r.leafRoll
	if !r.mayBeBehindItsLeaves() || r.host.Now().Sub(roll.lookedAt) < leafRollEvery {
		return
	}
	if roll.lookedAt = r.host.Now(); roll.heard == nil {
		roll.heard = map[string]bool{}
	}
	for _, l := range u.Leaves() {
		if roll.heard[l.Name] = true; l.Epoch > roll.ahead || r.members.Removed(roll.by) {
			roll.ahead, roll.by = l.Epoch, l.Name
		}
		if l.Epoch > r.epoch.Number && !roll.asking {
			u.fetchFrom(l.Name)
		}
	}
}

// leafRollEvery spaces the looks at the leaves, and leafAnswersWithin allows for a thin link.
const leafRollEvery, leafAnswersWithin = 200 * time.Millisecond, 30 * time.Second

// fetchFrom makes a full leaf a source of its epoch, unless it is one.
func (u *upstream) fetchFrom(name string) {
	r, roll := u.r, &u.r.leafRoll
	for _, link := range slices.Sorted(maps.Keys(r.links)) {
		if _, isFull := u.FeedOf(link).(*rounds.Feed); !isFull || r.links[link].Name != name || slices.Contains(u.sources, link) {
			continue
		}
		roll.asking = true
		r.ask.Ask(name, []byte{askRoll}, leafAnswersWithin, func(answer []byte, err error) {
			in := wire.NewReader(string(answer))
			id := epoch.ReadID(in) // with which that answer begins
			if roll.asking = false; err != nil || in.Err() != nil || u.FeedOf(link) == nil {
				return
			}
			if u.sources = append(u.sources, link); id.Number > roll.offered.Number {
				roll.offered = id
			}
			r.rejoin.SetNeighbour(link, name, "", id)
		})
		return
	}
}

// offeredByALeaf is zero unless there is one to fetch.
func (r *Replica) offeredByALeaf() epoch.ID {
	if !r.isBehindALeaf() {
		return epoch.ID{}
	}
	return r.leafRoll.offered
}

func (r *Replica) leafAheadAlarm() api.Alarm {
	if !r.isBehindALeaf() {
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmSoleVoterAlone, "the leaf %s is on epoch %d, which this node's disk has forgotten, so the node is stale and makes no epoch. It fetches that epoch from any full leaf that is linked. "+
		"If only partial leaves have it, restore a later backup; or export their documents, remove them, and import those here", r.leafRoll.by, r.leafRoll.ahead)
}
