package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// awaitOutput runs a command against each node until all its output matches.
func (f *fleet) awaitOutput(nodes []*swarm.Node, command string, patterns ...string) {
	f.t.Helper()
	f.must(swarm.Until(f.ctx, nodes, func(ctx context.Context) error {
		for _, n := range nodes {
			out, err := exec.CommandContext(ctx, n.Binary, command, "--url", n.URL).CombinedOutput()
			for _, pattern := range patterns {
				if err != nil || !regexp.MustCompile("(?m)"+pattern).Match(out) {
					return fmt.Errorf("%s at %s lacks %q (%v):\n%s", command, n.Name, pattern, err, out)
				}
			}
		}
		return nil
	}))
}

func TestHubsShowTheAlarmsOfDepotsBehindNAT(t *testing.T) {
	ctx, binary := prepare(t)
	previous := previousRelease.program(ctx, t)
	f := startFleet(ctx, t, swarm.Config{Binary: previous, Nodes: 8, Hubs: 4})
	all := f.Nodes()
	hubs, old, ship, quay := all[:4], all[4], all[5], all[6]
	for _, n := range all {
		if n != old {
			f.restartAs(n, binary)
		}
	}
	row := func(n *swarm.Node, rest string) string { return "^" + n.Name + " .* " + rest + "$" }
	f.awaitOutput(hubs, "members", row(ship, "current .* dial-only .* none"), row(old, "current .* none"))

	// A depot links to three hubs, so the fourth has this only by gossip.
	f.must(ship.Stop(ctx))
	f.must(os.WriteFile(filepath.Join(ship.DataDir, "traffic"), []byte("damaged"), 0o600))
	f.must(ship.Start(ctx))
	f.awaitOutput([]*swarm.Node{ship}, "status", `^ALARM +\[damage_found\] the count`)
	f.awaitOutput(hubs, "members", row(ship, "current .* damage_found"), row(quay, "none"))

	f.Cut(ship)
	f.awaitOutput(hubs, "members", row(ship, "offline .* ago .* damage_found"))
	f.restartAs(ship, binary)
	f.Heal(ship)
	f.awaitOutput(hubs, "members", row(ship, "current .* none"), row(old, "current .* none"))
}
