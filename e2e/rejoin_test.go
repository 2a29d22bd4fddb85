package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// slowLink stretches a rejoin, so that many requests fall inside each step.
var slowLink = swarm.Link{DownBytesPerSec: 1e6, UpBytesPerSec: 500e3, RoundTrip: 60 * time.Millisecond}

func TestTwoOfFiveMissTwoCompactions(t *testing.T) {
	f := newFleet(t, 5)
	all := f.Nodes()
	stay, away := all[:3], all[3:]
	f.write(1000, all...)
	f.must(swarm.Converge(f.ctx, all))

	f.Cut(away[0])
	f.isolate(away[1])
	f.write(25_000, away...)
	var newest uint64
	for range 2 {
		f.write(1000, stay...)
		newest = f.compact(stay...)
	}
	for _, n := range away {
		if s := f.status(n); s.Epoch.Number != newest-2 || !s.Stale {
			t.Fatalf("%s is on %+v, and should be stale on epoch %d", n.Name, s.View, newest-2)
		}
	}

	work := f.startShift(newest, all...)
	f.Shape(slowLink)
	f.Heal(away...)
	work.await(newest)
	work.end()
	f.account(all...)

	// What was replayed must survive being folded, too.
	f.compact(all...)
	f.account(all...)
}

func TestThreeEpochsAtOnce(t *testing.T) {
	f := newFleet(t, 5)
	all := f.Nodes()
	oldest, middle := all[4], all[3]
	work := f.startShift(0, all...)

	f.Cut(oldest)
	second := f.compact(all[:4]...)
	work.await(0)
	f.Cut(middle)
	third := f.compact(all[:3]...)
	work.await(0)
	epochs := []uint64{f.status(oldest).Epoch.Number, f.status(middle).Epoch.Number, f.status(all[0]).Epoch.Number}
	if want := []uint64{second - 1, second, third}; !slices.Equal(epochs, want) {
		t.Fatalf("the swarm is on epochs %v, not %v", epochs, want)
	}

	// The two laggards meet first, so one rejoins an epoch that is already past.
	f.Cut(oldest, middle)
	f.must(swarm.Await(f.ctx, all[3:], func(s api.Status) bool { return s.Epoch.Number == second }))
	work.await(0)
	f.Heal(oldest, middle)
	work.await(third)
	work.end()
	f.account(all...)
}

func TestWritesOfALostDepotComeBackWithItsNeighbour(t *testing.T) {
	f := newFleet(t, 5)
	all := f.Nodes()
	lost, neighbour := all[4], all[3]
	f.Cut(lost, neighbour)
	f.write(500, lost)
	f.must(swarm.Converge(f.ctx, all[3:]))
	f.must(lost.Wipe())

	f.write(500, all[0])
	f.compact(all[:3]...)
	f.compact(all[:3]...)
	f.Heal(neighbour)
	f.account(all[:4]...)
}

func TestJoinFromAnEmptyDisk(t *testing.T) {
	f := newFleet(t, 3)
	f.write(500, f.Nodes()...)
	f.compact(f.Nodes()...)
	f.write(500, f.Nodes()...) // these are in no snapshot

	newcomer, err := f.Add(f.ctx)
	f.must(err)
	f.write(100, newcomer)
	f.account(f.Nodes()...)
	f.must(f.EnlistVoters(f.ctx))

	// With no disk and no peers it has no view, and must not make one up.
	f.must(newcomer.Wipe())
	f.Cut(newcomer)
	f.must(newcomer.Launch())
	f.must(swarm.Await(f.ctx, []*swarm.Node{newcomer}, func(s api.Status) bool { return s.State == api.StateJoining }))
	_, _, readErr := newcomer.Client.Get(f.ctx, "board/1")
	_, writeErr := newcomer.Client.Put(f.ctx, "refused", map[string]int{"n": 1})
	if api.CodeOf(readErr) != api.CodeJoining || api.CodeOf(writeErr) != api.CodeJoining {
		t.Fatalf("an empty node answered a read with %v, and a write with %v", readErr, writeErr)
	}
	f.Heal(newcomer)
	f.must(swarm.Await(f.ctx, f.Nodes(), func(s api.Status) bool { return s.State == api.StateCurrent }))
	f.account(f.Nodes()...)
}
