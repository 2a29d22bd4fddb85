package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// addLeavesAndZones gives three depots a full leaf, a partial one and one with urgent keys. The second depot and the full leaf are homes.
func (f *fleet) addLeavesAndZones() (leaves []*swarm.Node) {
	for _, kind := range [][2]string{{"", ""}, {"--leaf --write ship/ --write @home/ --read ship/ --read @home/", ""}, {"", "--urgent ship/"}} {
		leaf, err := f.AddLeafWith(f.ctx, strings.Fields(kind[0]), strings.Fields(kind[1])...)
		f.must(err)
		leaves = append(leaves, leaf)
	}
	f.must(swarm.Await(f.ctx, f.Nodes(), func(s api.Status) bool { return !s.Stale }))
	for _, home := range []*swarm.Node{f.Depots()[1], leaves[0]} {
		f.command(home, "home open "+home.Name, 0, "is open")
	}
	return leaves
}

// tallies are counters that every kind of node can raise: a plain one, and one in a depot's zone.
var tallies = []string{"ship/tally", "@home/depot-2/tally"}

// raiseTallies has each node add one to each, and checks that only the first gets a key for which all ask the home.
func (f *fleet) raiseTallies(before int, nodes ...*swarm.Node) (after int) {
	f.t.Helper()
	for i, n := range nodes {
		for _, key := range tallies {
			once := client.IdempotencyKey(fmt.Sprint(key, before+i))
			f.must(swarm.Until(f.ctx, nodes, func(ctx context.Context) error {
				_, err := n.Client.Increment(ctx, key, object{"n": 1}, once)
				return err
			}))
		}
		want := []string{"200", "412"}[min(i, 1)]
		f.expect(n, want, "", fmt.Sprintf("PUT /v1/docs/@home/depot-2/crane/%d {}", before), "If-None-Match", "*")
	}
	f.awaitTallies(before+len(nodes), nodes...)
	return before + len(nodes)
}

func (f *fleet) awaitTallies(count int, nodes ...*swarm.Node) {
	f.t.Helper()
	f.must(swarm.Until(f.ctx, nodes, func(ctx context.Context) error {
		for _, n := range nodes {
			for _, key := range tallies {
				if doc, _, err := n.Client.Get(ctx, key); string(doc.Doc) != fmt.Sprintf(`{"n":%d}`, count) {
					return fmt.Errorf("%s has %s as %s, and not %d: %v", n.Name, key, doc.Doc, count, err)
				}
			}
		}
		return nil
	}))
}

func TestUpgradeWithLeavesAndZones(t *testing.T) {
	for _, leavesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("leavesFirst=", leavesFirst), func(t *testing.T) {
			ctx, next := prepare(t)
			f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 5)
			leaves := f.addLeavesAndZones()
			depots, away := f.Depots()[:4], f.Depots()[4]
			present := slices.Concat(depots, leaves)
			if leavesFirst {
				present = slices.Concat(leaves, depots)
			}
			f.isolate(away)
			f.did(away.Client.Put(ctx, "ship/from-away", object{}))

			count := 0
			for _, n := range present {
				if n.IsLeaf { // it is upgraded at sea, with a write that nobody else has
					f.Cut(n)
				}
				f.did(n.Client.Put(ctx, "ship/from-"+n.Name, object{}))
				f.restartAs(n, next)
				f.Heal(n)
				f.command(n, "status --wait", 0, "")
				count = f.raiseTallies(count, present...)
				f.expect(leaves[0], "200", "", "PUT /v1/docs/@home/leaf-1/"+n.Name+" {}", "If-None-Match", "*")
				f.compact(depots...)
			}
			f.expectFormat(10, depots...)

			f.Heal(away)
			count = f.raiseTallies(count, f.Nodes()...)
			f.restartAs(away, next)
			f.command(away, "status --wait", 0, "")
			f.must(swarm.Settle(ctx, f.Depots()))
			f.compact(f.Depots()...)
			f.raiseTallies(count, f.Nodes()...)
			f.must(swarm.Await(ctx, f.Nodes(), func(s api.Status) bool { return s.Format == newestFormat && !s.Stale && len(s.Alarms) == 0 }))
			for _, n := range f.Nodes() {
				f.awaitKey(n, "ship/from-away")
				for _, writer := range present {
					f.awaitKey(n, "ship/from-"+writer.Name)
					f.awaitKey(n, "@home/leaf-1/"+writer.Name)
				}
			}
		})
	}
}

// The swarm does not wait for leaves, and one may be at sea for months.
func TestALeafOnThePreviousReleaseHandsInToASwarmInTheNewFormat(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 3)
	leaves := f.addLeavesAndZones()
	count := f.raiseTallies(0, f.Nodes()...)
	f.Cut(leaves...)
	for _, n := range f.Depots() {
		f.restartAs(n, next)
		f.command(n, "status --wait", 0, "")
	}
	f.convert(newestFormat, f.Depots()...)

	writeAtEach := func(when string) {
		for _, n := range leaves {
			f.did(n.Client.Put(ctx, "ship/"+when+"/"+n.Name, object{}))
		}
	}
	awaitFromEach := func(when string, at ...*swarm.Node) {
		for _, n := range at {
			for _, writer := range leaves {
				f.awaitKey(n, "ship/"+when+"/"+writer.Name)
			}
		}
	}
	writeAtEach("away")
	f.Heal(leaves...)
	awaitFromEach("away", f.Depots()...)
	f.compact(f.Depots()...)
	writeAtEach("back")
	awaitFromEach("back", f.Depots()...)

	for _, n := range leaves {
		f.restartAs(n, next)
	}
	awaitFromEach("away", leaves...)
	awaitFromEach("back", leaves...)
	f.raiseTallies(count, f.Nodes()...)
	f.must(swarm.Await(ctx, f.Nodes(), func(s api.Status) bool { return s.Format == newestFormat && !s.Stale && len(s.Alarms) == 0 }))
}

func TestAZoneMovesBetweenReleases(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 3)
	upgraded, old := f.Nodes()[0], f.Nodes()[1]
	f.restartAs(upgraded, next)
	f.command(upgraded, "status --wait", 0, "")
	f.command(old, "home open depot-2", 0, "is open")
	const key = "@home/depot-2/tally"
	for i, move := range [][2]*swarm.Node{{old, upgraded}, {upgraded, old}, {old, upgraded}} {
		from, home := move[0], move[1]
		once := client.IdempotencyKey(fmt.Sprint("delivery ", i))
		f.did(home.Client.Patch(ctx, key, object{"note": i}))
		f.did(home.Client.Patch(ctx, key, object{"note": nil}))
		f.did(home.Client.Increment(ctx, key, object{"n": 1}, once))
		f.command(from, "home move depot-2 --to "+home.Name, 0, "")
		f.did(home.Client.Increment(ctx, key, object{"n": 1}, once)) // its receipt has moved too
		f.expect(home, "200", fmt.Sprintf(`"doc":{"n":%d}`, i+1), "GET /v1/docs/"+key)
		f.must(swarm.Converge(ctx, f.Nodes()))
		f.compact(f.Nodes()...)
	}
	f.expectFormat(10, f.Nodes()...)
}
