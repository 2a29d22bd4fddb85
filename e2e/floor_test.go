package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

const stock = "@home/depot-2/stock"

func TestEveryKindOfNodeSellsExactlyTheStock(t *testing.T) {
	f := newFleet(t, 3)
	f.addLeavesAndZones()
	home := f.Depots()[1]
	f.did(home.Client.Put(f.ctx, stock, object{"salmon": 300}))
	f.Shape(swarm.Link{RoundTrip: 600 * time.Millisecond})

	// The home sells twice a second. The others have eight tills each.
	var total, attempts atomic.Int32
	var tills []*swarm.Node
	sold := map[*swarm.Node]*atomic.Int32{}
	for _, n := range f.Nodes() {
		for i := 0; i == 0 || i < 8 && n != home; i++ {
			tills, sold[n] = append(tills, n), new(atomic.Int32)
		}
	}
	f.must(swarm.Each(f.ctx, tills, func(ctx context.Context, n *swarm.Node) error {
		for soldOut := false; !soldOut; {
			once := client.IdempotencyKey(fmt.Sprint("sale ", attempts.Add(1)))
			err := swarm.Until(ctx, []*swarm.Node{n}, func(ctx context.Context) error {
				_, err := n.Client.Increment(ctx, stock, object{"salmon": -1}, client.Min(0), once)
				if soldOut = api.CodeOf(err) == api.CodePreconditionFailed; soldOut {
					return nil
				}
				return err
			})
			if err != nil || soldOut {
				return err
			}
			total.Add(1)
			if sold[n].Add(1); n == home {
				time.Sleep(500 * time.Millisecond)
			}
		}
		return nil
	}))
	for _, n := range f.Nodes() {
		t.Logf("%s sold %d", n.Name, sold[n].Load())
	}
	if total.Load() != 300 {
		t.Fatalf("%d of 300 were sold", total.Load())
	}
	f.expect(home, "200", `"doc":{"salmon":0}`, "GET /v1/docs/"+stock)
	f.command(home, "increment "+stock+` {"salmon":-1} --min 0`, 4, "below the floor of 0")
	f.command(home, "increment "+stock+` {"salmon":-1} --min -1`, 0, "final")
	for _, n := range f.Nodes() {
		f.expect(n, "400", "in no zone", `POST /v1/increment/ship/stock?min=0 {"n":1}`)
	}
	for _, bad := range []string{"", "1.5", "9223372036854775808"} {
		f.expect(home, "400", "whole number", "POST /v1/increment/"+stock+"?min="+bad+` {"n":1}`)
	}
	f.expect(home, "400", "is empty", `POST /v1/batch {"edits":[{"op":"increment","key":"`+stock+`","doc":{"n":-1},"min":null}]}`)
}

func TestAHomeOnThePreviousReleaseRefusesAFloor(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, previousRelease.program(ctx, t), 3)
	upgraded, home := f.Nodes()[0], f.Nodes()[1]
	f.command(home, "home open depot-2", 0, "is open")
	f.did(home.Client.Put(ctx, stock, object{"salmon": 1}))
	f.restartAs(upgraded, next)
	f.command(upgraded, "status --wait", 0, "")
	f.must(swarm.Converge(ctx, f.Nodes()))
	f.expect(upgraded, "400", "knows no floors", "POST /v1/increment/"+stock+`?min=0 {"salmon":-2}`)
	f.expect(home, "200", `"doc":{"salmon":1}`, "GET /v1/docs/"+stock)
}

func TestTheManualsTransferBetweenZonesHappensOnce(t *testing.T) {
	f := newFleet(t, 3)
	oslo, bergen := f.Nodes()[0], f.Nodes()[1]
	for _, home := range []*swarm.Node{oslo, bergen} {
		f.command(home, "home open "+home.Name, 0, "is open")
	}
	f.did(oslo.Client.Put(f.ctx, "@home/depot-1/stock", object{"salmon": 100}))
	f.must(swarm.Converge(f.ctx, f.Nodes()))
	names := strings.NewReplacer("oslo", oslo.Name, "bergen", bergen.Name, "localhost:7400", f.Nodes()[2].URL)
	script := names.Replace(f.recipe("homes.md", "### Moving stock between zones"))

	f.shell(script)
	if out := f.shell(script); strings.Count(out, "precondition_failed") != 2 || strings.Contains(out, `"field"`) {
		t.Fatalf("the repeat printed:\n%s", out)
	}
	f.expect(oslo, "200", `"doc":{"salmon":60}`, "GET /v1/docs/@home/depot-1/stock")
	f.expect(bergen, "200", `"doc":{"salmon":40}`, "GET /v1/docs/@home/depot-2/stock")
	firstStep, _, _ := strings.Cut(script, "\ncurl")
	if out := f.shell(strings.NewReplacer("t17", "t18", "40}", "61}").Replace(firstStep)); !strings.Contains(out, `"field":"salmon"`) {
		t.Fatalf("a transfer of more than the stock printed:\n%s", out)
	}
}
