package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A shape says which nodes are leaves. The full nodes come first, then the leaves with every key, and last the partial ones.
// If Hubs is not 0, only so many can be dialled.
type shape struct{ Full, Whole, Partial, Hubs int }

func (s shape) canLink(a, b int) bool {
	return !s.isLeaf(max(a, b)) && (s.Hubs == 0 || min(a, b) < s.Hubs)
}

func (s shape) isLeaf(node int) bool    { return node >= s.Full }
func (s shape) isPartial(node int) bool { return node >= s.Full+s.Whole }

// has says whether a key is among a node's.
func (s shape) has(node int, key string) bool {
	return !s.isPartial(node) || slices.ContainsFunc(readShare, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

var (
	// partialClients are those that run at a partial leaf. They make no conditional writes, since the judge takes a write to be made where it was sent.
	partialClients = []string{"log", "peek", "sum", "bank", "fields", "lives", "counters", "tally", "renewals"}
	writeShare     = []string{"log/", "sum/", "bank/", "mix/fields/", "mix/lives/", "mix/counters/", "mix/tally/", "mix/renewals/", "drill/", "yard/", "@home/"}
	// readShare also has keys that others claim, and only a part of most batches.
	readShare = func() []string {
		share := append([]string{"mix/claims/", "mix/holds/", "mix/all/", "mix/expiry/", "mix/settle/", "lease/"}, writeShare...)
		for n := range 100 {
			share = append(share, mixKey("batches", 2*n), fmt.Sprintf("lock/%d/a", n))
		}
		return share
	}()
)

// shareFlags are for enrolling a partial leaf.
func shareFlags() []string {
	flags := []string{"--leaf"}
	for _, prefix := range readShare {
		flags = append(flags, "--read", prefix)
	}
	for _, prefix := range writeShare {
		flags = append(flags, "--write", prefix)
	}
	return flags
}

// linkFlags say whom a node dials. Each leaf has every full node as an upstream, in an order of its own.
func (s *swarm) linkFlags(i int) (flags []string) {
	if s.isLeaf(i) {
		for p := range s.Full {
			flags = append(flags, "--upstream", s.peer((i+p)%s.Full))
		}
		for _, prefix := range s.nodes[i].urgent {
			flags = append(flags, "--urgent", prefix)
		}
		return append(flags, "--pace", []string{"200ms", "1s"}[i%2])
	}
	flags = append([]string{"--listen", s.peer(i), "--compact-every", "0"}, s.flags...)
	for p := range min(3, s.Full) {
		if p != i && (s.net.hubs == 0 || p < s.net.hubs) {
			flags = append(flags, "--peer", s.peer(p))
		}
	}
	return flags
}

// partialsAreLevel says whether each partial leaf has sent all its writes, and has had word since the others became level. Its clock and digest are its own.
func (r *round) partialsAreLevel() bool {
	for i := r.Full + r.Whole; i < r.size(); i++ {
		c, all := r.client("rig", i), r.client("rig", 0).clock()
		own := c.clock()
		asOf, _ := time.Parse(time.RFC3339Nano, c.get("drill/none").AsOf)
		if own.A().State != "current" || own.epoch() != all.epoch() || asOf.Before(r.levelSince) {
			return false
		}
		for writer, seq := range own.applied() {
			if seq > all.applied()[writer] {
				return false
			}
		}
	}
	return true
}

func (r *round) anyLeaf() int { return r.Full + r.Intn(r.Whole+r.Partial) }

// tie leaves a leaf only one upstream, and waits until it has moved there.
func (r *round) tie(leaf, upstream int) {
	r.setLinks(fmt.Sprint("tie ", leaf, " to ", upstream), func(a, b int) bool { return a != leaf && b != leaf || a == upstream || b == upstream })
	key := r.drillKey("tied")
	r.demand(r.readAfter(upstream, key, r.edit(leaf, "put", key, doc{"v": 1})), "^200", P(95), "a leaf did not move to the only upstream that it could reach")
}

// loseUpstream cuts off a leaf with its upstream, which then loses its disk or is killed. What the leaf handed in meanwhile must reach another.
func loseUpstream(r *round) {
	leaf, upstream, how := r.anyLeaf(), r.Intn(r.Full), []string{"wipe", "restore", ""}[r.Intn(3)]
	if r.allCurrent(leaf, upstream); how == "restore" {
		r.takeCopy(upstream)
	}
	r.tie(leaf, upstream)
	r.cutOff([]int{leaf, upstream})
	r.wait(1, 3)
	r.compactTimes(r.Intn(3), []int{(upstream + 1) % r.Full})
	if r.kill(upstream); how != "" {
		r.replaceDisk(upstream, how)
	}
	if r.Intn(2) == 0 {
		r.start(upstream)
		r.wait(1, 4)
	}
	r.heal()
	r.wait(0, 4)
	r.start(upstream)
	r.recover(upstream)
}

// laggingUpstream leaves a leaf alone with a full node that is some epochs behind it.
func laggingUpstream(r *round) {
	leaf, laggard := r.anyLeaf(), r.Intn(r.Full)
	other := (laggard + 1) % r.Full
	r.kill(laggard)
	r.cutOff([]int{laggard})
	r.start(laggard)
	r.compactTimes(2, []int{other})
	r.cutOff([]int{leaf, laggard})
	r.wait(16, 20)
}

// voyage keeps a leaf away through many epochs, and often kills it as it returns.
func voyage(r *round) {
	leaf := r.anyLeaf()
	r.cutOff([]int{leaf})
	r.compactTimes(2+r.Intn(6), r.Perm(r.Full))
	r.heal()
	for range r.Intn(3) {
		r.wait(0.2, 3)
		r.kill(leaf)
		r.start(leaf)
	}
}

// harmLeaf wipes a leaf's disk, puts back an old copy, or damages it.
func harmLeaf(r *round) {
	leaf := r.anyLeaf()
	switch r.Intn(3) {
	case 0:
		r.replace(leaf, "wipe")
	case 1:
		r.takeCopy(leaf)
		r.wait(1, 3)
		r.compactTimes(r.Intn(3), r.Perm(r.Full))
		r.replace(leaf, "restore")
	default:
		r.damage(leaf, "")
	}
}
