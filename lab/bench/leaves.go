package bench

import (
	"errors"
	"fmt"
)

// The leaves have the highest numbers, so they are the first to be cut off. If an upstream is to be behind, it comes after them.

func (s *Scenario) isLeaf(depot int) bool {
	return depot >= s.firstLeaf() && depot < s.firstLeaf()+s.Leaves
}

func (s *Scenario) firstLeaf() int {
	if s.Behind {
		return s.Spec.Depots - s.Leaves - 1
	}
	return s.Spec.Depots - s.Leaves
}

func (s *Scenario) validateLeaves() error {
	switch {
	case s.Leaves == 0 && s.Behind:
		return errors.New("behind is about an upstream, so it needs --leaves")
	case s.Leaves == 0:
	case s.Leaves < 0 || s.firstLeaf() < 3 || s.firstAway() < s.firstLeaf():
		return fmt.Errorf("cannot have %d leaves: three full nodes must stay, and only leaves be cut off", s.Leaves)
	case s.Outage == Together || s.Outage == Split || s.Hubs > 0:
		return errors.New("leaves do not go with together, split or --hubs")
	}
	return nil
}

// upstreamsOf lists a leaf's, in order. The first is the one that fails, if any does.
func (s *Scenario) upstreamsOf(leaf int) (depots []int) {
	if s.Behind && s.leaves(leaf) {
		depots = append(depots, s.Spec.Depots-1)
	}
	first := leaf
	if s.Kill || s.Wipe {
		first = victim
	}
	for i := range 3 {
		depots = append(depots, (first+i)%s.firstLeaf())
	}
	return depots
}

// leafArgs is empty for a full node.
func (s *Scenario) leafArgs(depot int) (argv []string) {
	if !s.isLeaf(depot) {
		return nil
	}
	for _, upstream := range s.upstreamsOf(depot) {
		argv = append(argv, "--upstream", peerAddr(upstream))
	}
	return append(argv, "--pace", s.Pace.String())
}
