package node

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
)

// Fleet is [replica.Replica.Fleet], with what each site holds up.
func (n *Node) Fleet(ctx context.Context) (api.Fleet, error) {
	var fleet api.Fleet
	var status api.Status
	var refusal error
	err := n.onLoop(ctx, func() {
		fleet, refusal = n.replica.Fleet()
		status = n.replica.Status(false)
	})
	if err != nil {
		return api.Fleet{}, err
	} else if refusal != nil {
		return api.Fleet{}, refusal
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
	rules, _ := n.Rules(ctx) // a node that cannot read its documents can still say who is away
	for _, rule := range rules.Rules {
		blame(api.HoldsUpRule+rule.Name, rule.WaitingFor)
	}
	return fleet, nil
}
