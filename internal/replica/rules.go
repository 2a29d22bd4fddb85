package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/ask"
	"github.com/tidewater-freight/tideline/internal/replica/rules"
)

// Rules is the node's access to the swarm's rules. Any goroutine may call it.
func (r *Replica) Rules() rules.Book { return rules.Book{Front: r.front, Store: r.store} }

func (r *Replica) newReporter() *rules.Reporter {
	isLane := r.cfg.Leaf.Lane != "" // the rest of its leaf speaks for it
	cfg := rules.Config{
		Book: r.Rules(), Name: r.cfg.Store.Name, Chore: &lentChore{chore{urgent: true}, r}, Now: r.host.Now,
		MayReport: func() bool { return !isLane && !r.front.IsRetired() && !r.members.HasUnlistedLeaves() },
		Lane:      r.laneStore,
	}
	if r.leaf == nil {
		return &rules.Reporter{Config: cfg}
	}
	cfg.Upstream = func() host.Link {
		if up := r.leaf.Upstream(); up != nil && r.links[up.Link].Version >= host.Version12 {
			return up.Link
		}
		return 0
	}
	cfg.Ask = func(request []byte, wait time.Duration, done func(ask.Outcome)) {
		r.ask.Call(r.leaf.Upstream().Name, append([]byte{askRules}, request...), wait, done)
	}
	return &rules.Reporter{Config: cfg}
}
