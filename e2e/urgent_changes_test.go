package e2e

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestUrgentKeysAreServedUnderANewCertificate(t *testing.T) {
	f := newFleet(t, 1)
	ship, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read a/ --read b/ --write a/1"), "--pace", "1s")
	f.must(err)
	f.command(ship, "status --wait", 0, "")
	f.expect(ship, "200", "", "PUT /v1/docs/a/1 {}")
	for _, step := range [][2]string{
		{"--read a/ --read b/ --write a/1", "--urgent a/ --urgent b/"},
		{"--read a/ --read b/ --write a/", "--urgent a/ --urgent b/"},
		{"--read a/ --read c/ --write a/", "--urgent a/"},
		{"--read a/ --read c/ --write a/", "--urgent c/"},
		{"--read a/ --write a/", ""},
	} {
		f.must(f.Enroll(f.ctx, ship.Name, strings.Fields("--leaf "+step[0])...))
		f.crashInto(ship, step[1])
		f.awaitKey(ship, "a/1")
		f.command(ship, "status --wait", 0, "")
	}
}

func TestUrgentPrefixesChangeThoughTheBudgetIsSpent(t *testing.T) {
	f := newFleet(t, 1)
	hub := f.Depots()[0]
	ship, err := f.AddLeaf(f.ctx, "--monthly-budget", "1kB")
	f.must(err)
	f.must(swarm.Await(f.ctx, []*swarm.Node{ship}, func(s api.Status) bool {
		return s.State != api.StateJoining && slices.Contains(s.AlarmCodes, api.AlarmBudgetSpent)
	}))
	f.crashInto(ship, "--urgent a/")
	f.awaitKeyOf(hub, ship, "a/1")
	f.compact(hub)
	f.Cut(ship)
	f.crashInto(ship, "--urgent a/ --urgent b/")
	f.expect(ship, "200", "", "PUT /v1/docs/a/2 {}")
	f.Heal(ship)
	f.awaitKeyOf(hub, ship, "b/1")
	f.crashInto(ship, "--urgent b/")
	f.awaitKey(ship, "a/1")
	f.expect(ship, "200", "", "GET /v1/docs/a/2")
}

func TestALanesWritesOutliveTheRecordOfItsPrefixes(t *testing.T) {
	f := newFleet(t, 1)
	hub := f.Depots()[0]
	ship, err := f.AddLeaf(f.ctx)
	f.must(err)
	record := filepath.Join(ship.DataDir, node.LaneDir, "share")
	f.crashInto(ship, "--urgent a/")
	f.awaitKeyOf(hub, ship, "a/0")
	f.must(os.Remove(record))
	f.crashInto(ship, "--urgent a/")
	f.must(swarm.Until(f.ctx, []*swarm.Node{ship}, func(context.Context) error { _, err := os.Stat(record); return err }))
	for _, step := range [][2]string{{"a/1", "--urgent a/"}, {"a/2", ""}} {
		f.Cut(ship)
		f.expect(ship, "200", "", "PUT /v1/docs/"+step[0]+" {}")
		f.must(os.Remove(record))
		f.must(os.RemoveAll(record + ".copy"))
		f.crashInto(ship, step[1])
		f.Heal(ship)
		f.awaitKey(hub, step[0])
		f.awaitKey(ship, step[0])
	}
}

func TestAZoneStaysOpenWhileAnotherPrefixBecomesUrgent(t *testing.T) {
	f, _, ship := withUrgentShip(t, "--urgent", "@home/leaf-1/")
	f.command(ship, "home open leaf-1", 0, "is open")
	f.Cut(ship)
	f.crashInto(ship, "--urgent b/")
	f.expect(ship, "200", `"state":"open"`, "GET /v1/homes")
}
