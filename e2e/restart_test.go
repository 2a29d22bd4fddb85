package e2e

import (
	"context"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// readBack checks that a node shows its clients all that it has acknowledged.
func (f *fleet) readBack(n *swarm.Node) {
	f.t.Helper()
	for _, c := range f.clerks {
		for at := range c.cells {
			if _, open := c.doubt[at]; c.node == n && !open {
				f.must(c.read(f.ctx, at))
			}
		}
	}
}

// crash kills a node in the middle of its clients' work, and starts it again.
func (f *fleet) crash(n *swarm.Node, meanwhile func()) {
	f.t.Helper()
	work := f.startShift(0, n, n, n)
	meanwhile()
	work.killing.Store(true)
	n.Kill()
	work.end()
	f.must(n.Start(f.ctx))
	f.readBack(n)
}

func TestKillAndRestart(t *testing.T) {
	f := newFleet(t, 3)
	all := f.Nodes()
	victim := all[2]
	f.crash(victim, func() {})
	f.crash(victim, func() { f.compact(all...) })

	// Cut off, it holds the only copy of its writes.
	f.Cut(victim)
	f.write(5000, all[0])
	newest := f.compact(all[:2]...)
	f.crash(victim, func() {})
	f.crash(victim, func() {
		f.Shape(slowLink)
		f.Heal(victim)
		f.must(swarm.Await(f.ctx, all[2:], func(s api.Status) bool { return s.Rejoin != nil || s.Epoch.Number == newest }))
	})
	f.account(all...)
}

func TestWholeSwarmStopsCleanlyAndStartsAgain(t *testing.T) {
	f := newFleet(t, 3)
	all := f.Nodes()
	f.write(300, all...)
	f.compact(all...)
	f.write(300, all...)
	f.must(swarm.Each(f.ctx, all, func(ctx context.Context, n *swarm.Node) error { return n.Stop(ctx) }))

	for _, n := range all { // the first has to serve with no peer up
		f.must(n.Start(f.ctx))
		f.readBack(n)
	}
	f.write(100, all...)
	f.account(all...)
	f.compact(all...)
	f.account(all...)
}

func TestPausedNodeHoldsNobodyUp(t *testing.T) {
	f := newFleet(t, 3)
	all := f.Nodes()
	f.must(all[2].Pause())
	f.write(1000, all[:2]...)
	f.compact(all[:2]...)
	f.account(all[:2]...)
	f.must(all[2].Resume())
	f.account(all...)
}
