package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const weighed = `{"kg":{"$type":"number"}}`

func (f *fleet) awaitWaitingFor(at *swarm.Node, rule string, sites ...*swarm.Node) {
	f.t.Helper()
	want := []string{}
	for _, n := range sites {
		want = append(want, n.Name)
	}
	f.must(swarm.Until(f.ctx, []*swarm.Node{at}, func(ctx context.Context) error {
		r, err := at.Client.RuleUncounted(ctx, rule)
		if err == nil && !slices.Equal(r.WaitingFor, want) {
			err = fmt.Errorf("%s waits for %q, and not for %q", at.Name, r.WaitingFor, want)
		}
		return err
	}))
}

func TestTheManualsMigrationKeepsTheCorrectionOfAShipThatIsAway(t *testing.T) {
	f := newFleet(t, 3)
	shore := f.Nodes()[0]
	ship, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read manifest/ --write manifest/"))
	f.must(err)
	for _, key := range []string{"manifest/1", "manifest/7", "manifest/8"} {
		f.did(shore.Client.Put(f.ctx, key, object{"tons": 20}))
		f.awaitKey(ship, key)
	}
	f.Cut(ship)
	f.did(ship.Client.Patch(f.ctx, "manifest/7", object{"tons": 25}))
	f.did(ship.Client.Patch(f.ctx, "manifest/8", object{"tons": 30}))

	recipe := f.recipe("rules.md", "## Changing a schema while ships are away")
	setRule, rest, _ := strings.Cut(recipe, "\n")
	f.shell(setRule)
	migrate := f.shellCommand(rest)
	var printed strings.Builder
	migrate.Stdout = &printed
	f.must(migrate.Start())
	f.awaitWaitingFor(shore, "manifests", ship)
	f.command(shore, `patch manifest/8 {"tons":21}`, 4, "would break the rule manifests")
	f.command(shore, `patch manifest/8 {"kg":21000,"tons":null}`, 0, "ok")

	// The outage outlasts two epochs, and a crash of the ship and of a depot.
	f.compact(f.Depots()...)
	f.crashInto(ship, "")
	f.crashInto(f.Depots()[1], "")
	f.did(ship.Client.Put(f.ctx, "manifest/9", object{"tons": 2}))
	f.must(swarm.Settle(f.ctx, f.Depots()))
	f.compact(f.Depots()...)
	f.expect(f.Depots()[1], "200", `"waiting_for":["leaf-1"],"settled":false,"violations":2`, "GET /v1/rules/manifests")
	f.expect(shore, "200", `"doc":{"tons":20}`, "GET /v1/docs/manifest/1")

	f.Heal(ship)
	f.must(migrate.Wait())
	for key, kg := range map[string]int{"manifest/1": 20_000, "manifest/7": 25_000, "manifest/9": 2000} {
		f.expect(shore, "200", fmt.Sprintf(`"doc":{"kg":%d}`, kg), "GET /v1/docs/"+key)
	}
	if _, left, _ := strings.Cut(printed.String(), "KEY"); strings.Count(left, "manifest/") != 1 || !strings.Contains(left, `{"kg":21000,"tons":30}`) {
		t.Fatalf("the recipe printed:\n%s", &printed)
	}
	f.command(shore, `patch manifest/8 {"kg":30000,"tons":null}`, 0, "ok")
	f.command(shore, "rule show manifests", 0, "waiting for  nobody\nviolations   0")
	f.Cut(ship)
	f.crashInto(ship, "")
	f.expect(ship, "422", `"rule":"manifests"`, `PATCH /v1/docs/manifest/7 {"tons":26}`)
	f.command(ship, "rule show manifests --wait", 2, "ask a depot")
	f.command(ship, "rule drop manifests", 6, "at a depot")
}

func TestEveryKindOfNodeEnforcesARuleOnEveryWayIn(t *testing.T) {
	ctx, binary := prepare(t)
	f := startFleet(ctx, t, swarm.Config{Binary: binary, Nodes: 3, Redis: true})
	leaves := f.addLeavesAndZones()
	depot, dir := f.Nodes()[0], t.TempDir()
	f.did(depot.Client.Put(ctx, "ship/old", object{"tons": 1}))
	f.command(depot, "backup "+dir+"/before", 0, "")
	since := time.Now().Add(-time.Millisecond)
	f.did(depot.Client.Put(ctx, "ship/old", object{"kg": 1000}))
	f.did(depot.Client.Put(ctx, "ship/junk", object{"kg": 0}))
	f.expect(leaves[0], "200", "", `PUT /v1/rules/weighed {"prefix":"","require":`+weighed+`}`)
	for _, n := range append(f.Depots(), leaves[0], leaves[2]) {
		f.awaitWaitingFor(n, "weighed")
	}

	const named = `"rule":"weighed","key":"%s","field":"kg"`
	for _, n := range f.Nodes() {
		for _, key := range []string{"ship/1", "@home/depot-2/1", "@home/leaf-1/1"} {
			f.expect(n, "422", fmt.Sprintf(named, key), "PUT /v1/docs/"+key+` {"kg":"heavy"}`)
			f.expect(n, "422", fmt.Sprintf(named, key), "PATCH /v1/docs/"+key+` {"tons":1}`, "If-None-Match", "*")
		}
		c := redis.NewClient(&redis.Options{Addr: n.RedisAddr, MaxRetries: -1, ReadTimeout: patience})
		defer c.Close()
		if err := c.HSet(ctx, "ship/2", "kg", "heavy").Err(); err == nil || !strings.Contains(err.Error(), `rule weighed in the field "kg"`) {
			t.Fatalf("at %s, Redis answers %v", n.Name, err)
		}
		_, err := c.TxPipelined(ctx, func(tx redis.Pipeliner) error {
			tx.HSet(ctx, "ship/"+n.Name, "name", "Ada")
			tx.HIncrBy(ctx, "ship/"+n.Name, "kg", 5)
			return nil
		})
		f.must(err)
	}

	f.must(os.WriteFile(filepath.Join(dir, "lines"), []byte(`{"key":"ship/3","doc":{"kg":1}}`+"\n"+`{"key":"ship/4","doc":{}}`+"\n"), 0o600))
	f.command(depot, "import "+dir+"/lines", 4, `"ship/4" would break the rule weighed`)
	f.command(depot, fmt.Sprintf("revert --from %s/before --save %[1]s/saved --node %s --since %s --until %s --yes",
		dir, depot.Name, since.Format(time.RFC3339Nano), time.Now().Add(time.Minute).Format(time.RFC3339)), 4, "would break the rule weighed")
	f.expect(depot, "200", `"doc":{"kg":1000}`, "GET /v1/docs/ship/old")
	for _, key := range []string{"ship/junk", "ship/1", "ship/2", "ship/3"} {
		f.expect(depot, "404", "", "GET /v1/docs/"+key)
	}

	// A backup has the rule, and who enforces it.
	f.command(depot, "backup "+dir+"/after", 0, "")
	f.must(depot.Wipe())
	f.run(binary, "restore", "--data", depot.DataDir, dir+"/after")
	f.must(depot.Start(ctx))
	f.command(depot, "status --wait", 0, "")
	f.command(depot, "rule show weighed", 0, "waiting for  nobody\nviolations   0")
	f.command(depot, "put ship/1 {}", 4, "rule_broken")
}

func TestARuleWaitsForSitesOnThePreviousRelease(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 3)
	leaf, err := f.AddLeafWith(ctx, strings.Fields("--leaf --read m/ --write m/"))
	f.must(err)
	first, second, old := f.Nodes()[0], f.Nodes()[1], f.Nodes()[2]
	for _, n := range []*swarm.Node{first, second} {
		f.restartAs(n, next)
		f.command(n, "status --wait", 0, "")
	}
	f.command(first, "rule set weighed m/ "+weighed, 0, "set weighed")
	f.awaitWaitingFor(second, "weighed", old, leaf)
	f.did(old.Client.Put(ctx, "m/1", object{"tons": 1}))
	f.awaitKey(first, "m/1")
	f.must(swarm.Settle(ctx, f.Depots()))
	f.compact(f.Depots()...)

	// The leaf learns of the rule at an upgraded depot, and keeps it at the other.
	f.Cut(old)
	f.did(first.Client.Put(ctx, "m/2", object{"kg": 1}))
	f.awaitKey(leaf, "m/2")
	f.restartAs(leaf, next)
	f.awaitWaitingFor(first, "weighed", old)
	f.Heal(old)
	f.must(swarm.Settle(ctx, f.Depots()))
	epoch := f.compact(f.Depots()...)
	f.must(swarm.Await(ctx, []*swarm.Node{leaf}, func(s api.Status) bool { return s.Epoch.Number == epoch }))
	f.must(first.Stop(ctx))
	f.must(second.Stop(ctx))
	f.did(leaf.Client.Put(ctx, "m/3", object{"kg": 3}))
	f.awaitKey(old, "m/3")
	f.expect(leaf, "422", "rule_broken", `PUT /v1/docs/m/4 {}`)

	f.must(first.Start(ctx))
	f.must(second.Start(ctx))
	f.restartAs(old, next)
	f.command(first, "rule show weighed --wait --retry-for 1m", 0, "waiting for  nobody\nviolations   1")
}
