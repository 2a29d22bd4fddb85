package node

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// rulesWithin bounds the wait for a turn to read the rules' reports. A node that is too busy for that can still say who is away.
const rulesWithin = time.Second

// Sites is [replica.Replica.Fleet]. It reads nothing from the disk.
func (n *Node) Sites(ctx context.Context) (api.Fleet, error) {
	return await(ctx, n, func(done func(api.Fleet, error)) { done(n.replica.Fleet()) })
}

// Fleet adds what each site holds up.
func (n *Node) Fleet(ctx context.Context) (api.Fleet, error) {
	fleet, err := n.Sites(ctx)
	if err != nil {
		return fleet, err
	}
	status, err := await(ctx, n, func(done func(api.Status, error)) { done(n.replica.Status(false), nil) })
	if err != nil {
		return api.Fleet{}, err
	}
	blame := func(what string, names []string) {
		for _, name := range names {
			i, found := slices.BinarySearchFunc(fleet.Sites, name, func(s api.Site, name string) int { return strings.Compare(s.Name, name) })
			if found && (what != api.HoldsUpEpoch || fleet.Sites[i].State != api.StateCurrent) {
				fleet.Sites[i].HoldsUp = append(fleet.Sites[i].HoldsUp, what)
			}
		}
	}
	if status.Compaction.Stalled {
		blame(api.HoldsUpEpoch, status.Voters)
	}
	blame(api.HoldsUpFormat, status.HeldBackBy)
	ctx, cancel := context.WithTimeout(ctx, rulesWithin)
	defer cancel()
	rules, _ := n.Rules(ctx) // what is not known is left out
	for _, rule := range rules.Rules {
		blame(api.HoldsUpRule+rule.Name, rule.WaitingFor)
	}
	return fleet, nil
}
