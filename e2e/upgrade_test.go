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
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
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

const newestFormat = int(snapshot.NewestFormat)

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

// vouchFor takes the runbook's steps for voters that have restarted while another is away.
func (f *fleet) vouchFor(restarted ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Until(f.ctx, restarted, func(ctx context.Context) error {
		members, err := restarted[0].Client.Members(ctx)
		unsure := slices.DeleteFunc(members, func(m api.Member) bool { return !m.InTouch || m.Seat != api.SeatUnsure })
		if err == nil && len(unsure) < len(restarted) {
			return fmt.Errorf("only %d restarts have been heard of", len(unsure))
		}
		return err
	}))
	f.command(restarted[0], "members vouch --all", 0, "")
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
	previous := previousRelease.program(ctx, t)
	f := newFleetOf(ctx, t, previous, 5)
	all := f.Nodes()
	stay, ship := all[:4], all[4]
	f.write(500, all...)

	// One depot is away for the whole rollout, on the old release.
	f.isolate(ship)
	f.write(5000, ship)
	f.rollOut(next, stay...)

	// Until the swarm is in the new format, a depot can go back.
	for _, binary := range []string{previous, next} {
		f.write(200, stay...)
		f.restartAs(stay[0], binary)
		f.command(stay[0], "status --wait", 0, "")
		f.compact(stay...)
		f.expectFormat(10, stay...)
	}

	// It returns on the old release, many epochs behind, with writes that nobody else has.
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

	// Now every member has listed the new format. A depot that misses the converting epoch fetches it onto a snapshot in the old.
	work = f.startShift(0, all...)
	f.Cut(ship)
	newest = f.compact(stay...)
	f.Heal(ship)
	work.await(newest)
	work.end()
	f.account(all...)
	f.expectFormat(newestFormat, all...)

	f.expectOldReleaseToRefuse(ship, previous, next)
	f.account(all...)

	// An empty disk on the old release cannot join either, and must say why.
	f.must(ship.Wipe())
	ship.Binary = previous
	f.must(ship.Launch())
	f.must(swarm.Await(ctx, all[4:], func(s api.Status) bool { return strings.Contains(fmt.Sprint(s.Alarms), "Upgrade this depot") }))
	f.restartAs(ship, next)
	f.account(all...)
}

// olderReleases cannot run beside this one.
var olderReleases = []release{format8Release, format9Release}

func forEach(t *testing.T, releases []release, test func(*testing.T, release)) {
	for _, from := range releases {
		t.Run(from.commit, func(t *testing.T) { test(t, from) })
	}
}

// convert compacts until the swarm is in a format. The first epoch may be drafted before all have said what they run.
func (f *fleet) convert(format int, depots ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Converge(f.ctx, depots))
	f.compact(depots...)
	f.compact(depots...)
	f.must(swarm.Await(f.ctx, depots, func(s api.Status) bool { return s.Format == format && len(s.Alarms) == 0 }))
}

func TestAnOlderSwarmPassesThroughThePreviousRelease(t *testing.T) {
	forEach(t, olderReleases, func(t *testing.T, from release) {
		ctx, next := prepare(t)
		f := newFleetOf(ctx, t, from.program(ctx, t), 3)
		all := f.Nodes()
		f.write(500, all...)
		f.rollOut(previousRelease.program(ctx, t), all...)
		f.convert(10, all...)
		f.rollOut(next, all...)
		f.account(all...)
	})
}

func TestAnOlderSwarmStopsAndUpgradesTogether(t *testing.T) {
	forEach(t, olderReleases, func(t *testing.T, from release) {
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
		f.vouchFor(stay...)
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
		f.convert(newestFormat, stay...)
		f.Heal(ship)
		f.account(all...)
		f.expectOldReleaseToRefuse(ship, old, next)
		f.account(all...)
	})
}

// The runbook says to finish one upgrade before the next. Here the operator does not, so three releases run at once.
func TestAnUpgradeThatBeginsTooSoonLosesNothing(t *testing.T) {
	forEach(t, olderReleases, func(t *testing.T, from release) {
		ctx, next := prepare(t)
		f := newFleetOf(ctx, t, from.program(ctx, t), 5)
		all := f.Nodes()
		rest, first, straggler := all[:4], all[1], all[4]
		f.write(500, all...)
		f.rollOut(previousRelease.program(ctx, t), rest...)
		f.restartAs(first, next)
		f.awaitRefusal(straggler, first)
		f.write(200, all...)
		f.compact(all...)
		f.account(all...)

		for _, n := range []*swarm.Node{all[0], all[2], all[3]} {
			f.restartAs(n, next)
			f.command(n, "status --wait", 0, "")
		}
		f.write(200, all...)
		f.compact(rest...)
		f.restartAs(straggler, next)
		f.convert(newestFormat, all...)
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
