package e2e

import (
	"context"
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

func buildPreviousRelease(ctx context.Context, t *testing.T) string {
	return format8Release.program(ctx, t)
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

func TestUpgradeOneDepotAtATime(t *testing.T) {
	for _, from := range []release{format8Release, format9Release} {
		t.Run(from.commit, func(t *testing.T) { upgradeOneDepotAtATime(t, from) })
	}
}

func upgradeOneDepotAtATime(t *testing.T, from release) {
	ctx, next := prepare(t)
	previous := from.program(ctx, t)
	f := newFleetOf(ctx, t, previous, 5)
	all := f.Nodes()
	stay, ship := all[:4], all[4]
	oldFormat := f.status(ship).Format
	f.write(500, all...)

	// One depot is away for the whole rollout, on the old release.
	f.isolate(ship)
	f.write(5000, ship)

	// The others go one at a time, while the rest take writes and compact. Each
	// release proposes epochs that the other must fold to the same hash.
	for i, n := range stay {
		others := slices.Delete(slices.Clone(stay), i, i+1)
		work := f.startShift(0, others...)
		f.write(200, n) // these are still in its log when the new release opens the folder
		f.restartAs(n, next)
		f.write(200, n)
		f.compact(append(others, n)...)
		work.await(0)
		work.end()
		f.expectFormat(oldFormat, stay...)
	}

	// It returns on the old release, four epochs behind, with writes that nobody else has.
	newest := f.status(stay[0]).Epoch.Number
	work := f.startShift(newest, all...)
	f.Heal(ship)
	work.await(newest)
	f.compact(all...)
	work.end()
	f.account(all...)
	f.expectFormat(oldFormat, all...)

	// It is upgraded at sea, again with writes that nobody else has.
	f.isolate(ship)
	f.write(2000, ship)
	f.restartAs(ship, next)
	f.write(200, ship)
	f.compact(stay...)
	f.expectFormat(oldFormat, stay...)
	f.Heal(ship)
	f.account(all...)

	// Now every member has listed the new format, so the next epoch is in it. A depot
	// that misses that epoch fetches it onto a snapshot in the old format.
	members, err := ship.Client.Members(ctx)
	f.must(err)
	newFormat := members[0].NewestFormat
	if newFormat != 10 || newFormat <= oldFormat {
		t.Fatalf("the new release lists format %d, and the old had %d", newFormat, oldFormat)
	}
	work = f.startShift(0, all...)
	f.Cut(ship)
	newest = f.compact(stay...)
	f.Heal(ship)
	work.await(newest)
	work.end()
	f.account(all...)
	f.expectFormat(newFormat, all...)

	f.expectOldReleaseToRefuse(ship, previous, next)
	f.account(all...)
}

// expectOldReleaseToRefuse checks that going back too late does no harm to the data folder.
func (f *fleet) expectOldReleaseToRefuse(n *swarm.Node, previous, next string) {
	f.t.Helper()
	f.isolate(n)
	f.write(100, n)
	f.must(n.Stop(f.ctx))
	n.Binary = previous
	if err := n.Start(f.ctx); err == nil || !strings.Contains(n.LogTail(), "unknown format version") {
		f.t.Fatalf("the old release started on the new format with %v, and logged:\n%s", err, n.LogTail())
	}
	n.Kill()
	n.Binary = next
	f.must(n.Start(f.ctx))
	f.Heal(n)

	// An empty disk on the old release cannot join either, and must say why.
	f.account(f.Nodes()...)
	f.must(n.Wipe())
	n.Binary = previous
	f.must(n.Launch())
	f.must(swarm.Await(f.ctx, []*swarm.Node{n}, func(s api.Status) bool {
		return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "Upgrade this depot") })
	}))
	f.restartAs(n, next)
}
