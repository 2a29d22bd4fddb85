package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// A release is a commit that depots upgrade from.
type release struct {
	commit string
	// variable may name its program.
	variable string
	// reasons are those of the lists that its stored data has.
	reasons []string
}

var (
	format8Release = release{"450e2491", "PREVIOUS_TIDELINE", []string{api.ReasonSuperseded}}
	format9Release = release{"f4a07a2b", "FORMAT9_TIDELINE", []string{api.ReasonSuperseded, api.ReasonLapsed, api.ReasonSpent}}
	// previousRelease is the only one that can run beside this.
	previousRelease = release{"507aa630", "RELEASED_TIDELINE", format9Release.reasons}
)

// program returns its path. Unless the variable names it, it is built from the repository's history.
func (r release) program(ctx context.Context, t *testing.T) string {
	if path := os.Getenv(r.variable); path != "" {
		return path
	}
	path := filepath.Join(t.TempDir(), "tideline")
	if out, err := exec.CommandContext(ctx, "../scripts/build-previous", path, r.commit).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%sIf this clone lacks that commit, set %s to its program.", r.commit, err, out, r.variable)
	}
	return path
}

func (f *fleet) restartAs(n *swarm.Node, binary string) {
	f.t.Helper()
	f.must(n.Stop(f.ctx))
	n.Binary = binary
	f.must(n.Start(f.ctx))
}

func (f *fleet) expectFormat(want int, nodes ...*swarm.Node) {
	f.t.Helper()
	for _, n := range nodes {
		if s := f.status(n); s.Format != want || len(s.Alarms) > 0 {
			f.t.Fatalf("%s is on format %d with the alarms %q; want format %d and none", n.Name, s.Format, s.Alarms, want)
		}
	}
}

// restartTogether stops all of some nodes before it starts any.
func (f *fleet) restartTogether(binary string, nodes ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Each(f.ctx, nodes, func(ctx context.Context, n *swarm.Node) error { return n.Stop(ctx) }))
	f.must(swarm.Each(f.ctx, nodes, func(ctx context.Context, n *swarm.Node) error {
		n.Binary = binary
		return n.Start(ctx)
	}))
}

// rollOut upgrades depots one at a time, while the rest take writes and compact.
// Each release proposes epochs that the other must fold to the same hash.
func (f *fleet) rollOut(next string, depots ...*swarm.Node) {
	format := f.status(depots[0]).Format
	for i, n := range depots {
		others := slices.Delete(slices.Clone(depots), i, i+1)
		work := f.startShift(0, others...)
		f.write(200, n) // these are still in its log when the new release opens the folder
		f.restartAs(n, next)
		f.write(200, n)
		f.compact(append(others, n)...)
		work.await(0)
		work.end()
		if i < len(depots)-1 {
			f.expectFormat(format, depots...)
		}
	}
}

func TestUpgradeOneDepotAtATime(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 5)
	all := f.Nodes()
	stay, ship := all[:4], all[4]
	f.write(500, all...)

	// One depot is away for the whole rollout, on the old release.
	f.isolate(ship)
	f.write(5000, ship)
	f.rollOut(next, stay...)

	// It returns on the old release, four epochs behind, with writes that nobody else has.
	newest := f.status(stay[0]).Epoch.Number
	work := f.startShift(newest, all...)
	f.Heal(ship)
	work.await(newest)
	f.compact(all...)
	work.end()
	f.account(all...)
	f.expectFormat(10, all...)

	// It is upgraded at sea, again with writes that nobody else has.
	f.isolate(ship)
	f.write(2000, ship)
	f.restartAs(ship, next)
	f.write(200, ship)
	f.compact(stay...)
	f.Heal(ship)
	f.account(all...)
	f.compact(all...)
	f.expectFormat(10, all...)
}

func forEachOlderRelease(t *testing.T, test func(*testing.T, release)) {
	for _, from := range []release{format8Release, format9Release} {
		t.Run(from.commit, func(t *testing.T) { test(t, from) })
	}
}

// convert compacts until the swarm is in the newest format. The first epoch may be drafted before all have said what they run.
func (f *fleet) convert(depots ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Converge(f.ctx, depots))
	f.compact(depots...)
	f.compact(depots...)
	f.must(swarm.Await(f.ctx, depots, func(s api.Status) bool { return s.Format == 10 && len(s.Alarms) == 0 }))
}

func TestAnOlderSwarmPassesThroughThePreviousRelease(t *testing.T) {
	forEachOlderRelease(t, func(t *testing.T, from release) {
		ctx, next := prepare(t)
		f := newFleetOf(ctx, t, from.program(ctx, t), 3)
		all := f.Nodes()
		f.write(500, all...)
		f.rollOut(previousRelease.program(ctx, t), all...)
		f.convert(all...)
		f.rollOut(next, all...)
		f.account(all...)
	})
}

func TestAnOlderSwarmStopsAndUpgradesTogether(t *testing.T) {
	forEachOlderRelease(t, func(t *testing.T, from release) {
		ctx, next := prepare(t)
		old := from.program(ctx, t)
		f := newFleetOf(ctx, t, old, 4)
		all := f.Nodes()
		stay, ship := all[:3], all[3]
		oldFormat := f.status(ship).Format
		f.write(500, all...)
		f.isolate(ship)
		f.write(2000, ship)

		f.restartTogether(next, stay...)
		f.write(200, stay...)
		f.must(swarm.Converge(ctx, stay))
		f.command(stay[0], "members vouch depot-1 depot-2 depot-3", 0, "") // as after any restart of most voters while one is away
		f.compact(stay...)
		f.expectFormat(oldFormat, stay...)

		// The depot that was away is refused until it too is upgraded, and keeps its writes.
		f.Heal(ship)
		f.awaitRefusal(ship, stay...)
		f.write(200, ship)
		f.restartAs(ship, next)
		f.account(all...)

		// It misses the converting epoch, and fetches that onto a snapshot in the old format.
		f.isolate(ship)
		f.write(200, all...)
		f.convert(stay...)
		f.Heal(ship)
		f.account(all...)
		f.expectOldReleaseToRefuse(ship, old, next)
		f.account(all...)
	})
}

// The runbook says to finish one upgrade before the next. Here the operator does not, so three releases run at once.
func TestAnUpgradeThatBeginsTooSoonLosesNothing(t *testing.T) {
	forEachOlderRelease(t, func(t *testing.T, from release) {
		ctx, next := prepare(t)
		f := newFleetOf(ctx, t, from.program(ctx, t), 4)
		all := f.Nodes()
		first, straggler := all[1], all[3]
		f.write(500, all...)
		f.rollOut(previousRelease.program(ctx, t), all[:3]...)
		f.restartAs(first, next)
		f.awaitRefusal(straggler, first)
		f.write(200, all...)
		f.compact(all...)
		f.account(all...)

		f.restartAs(all[0], next)
		f.restartAs(all[2], next)
		f.write(200, all...)
		f.compact(all[:3]...)
		f.restartAs(straggler, next)
		f.convert(all...)
		f.account(all...)
	})
}

// awaitRefusal waits until one of some nodes has an alarm that names a depot whose release is too old.
func (f *fleet) awaitRefusal(old *swarm.Node, at ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Until(f.ctx, at, func(context.Context) error {
		for _, n := range at {
			if alarms := f.status(n).Alarms; strings.Contains(fmt.Sprint(alarms), old.Name+" speaks another version") {
				return nil
			}
		}
		return fmt.Errorf("no alarm names %s", old.Name)
	}))
}

// expectOldReleaseToRefuse checks that going back too late does no harm to the data folder.
func (f *fleet) expectOldReleaseToRefuse(n *swarm.Node, old, next string) {
	f.t.Helper()
	f.isolate(n)
	f.write(100, n)
	f.must(n.Stop(f.ctx))
	n.Binary = old
	if err := n.Start(f.ctx); err == nil || !strings.Contains(n.LogTail(), "unknown format version") {
		f.t.Fatalf("the old release started on the folder with %v, and logged:\n%s", err, n.LogTail())
	}
	n.Kill()
	n.Binary = next
	f.must(n.Start(f.ctx))
	f.Heal(n)
}
