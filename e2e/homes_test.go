package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

// command runs one against a node, and wants some exit code and some words.
func (f *fleet) command(n *swarm.Node, line string, wantCode int, wantWords string) {
	f.t.Helper()
	cmd := exec.CommandContext(f.ctx, n.Binary, append(strings.Fields(line), "--url", n.URL)...)
	if out, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != wantCode || !strings.Contains(string(out), wantWords) {
		f.t.Fatalf("at %s, %q ended with %v, and printed:\n%s", n.Name, line, cmd.ProcessState, out)
	}
}

func TestAZoneQuarantinesAWriteOfAReleaseThatHadNoHomes(t *testing.T) {
	ctx, next := prepare(t)
	f := newFleetOf(ctx, t, format8Release.program(ctx, t), 3)
	home, other, old := f.Nodes()[0], f.Nodes()[1], f.Nodes()[2]
	const crane = "@home/depot-1/crane"
	f.command(old, "put "+crane+` {"ship":"Ada"} --if-absent`, 0, "ok")
	f.must(swarm.Converge(ctx, f.Nodes()))
	f.restartTogether(next, home, other)
	f.vouchFor(home, other)
	f.must(swarm.Await(ctx, f.Nodes()[:2], func(s api.Status) bool { return !s.Stale }))
	f.command(other, "get "+crane, 0, "Ada")
	f.command(other, "delete "+crane, 5, "home open depot-1")
	f.command(other, "delete @home/depot-3/crane", 5, "out of touch")
	f.command(home, "home open depot-1", 0, "is open")
	f.command(home, "home move depot-1 --to depot-3", 5, "out of touch")
	f.command(other, "put "+crane+` {"ship":"Brage"} --if-absent`, 4, "at its home")

	f.Cut(home)
	f.command(home, "patch "+crane+` {"ship":"Brage"}`, 0, "final")
	f.command(old, "put "+crane+` {"bay":4,"ship":"Cato"}`, 0, "ok")
	f.restartAs(old, next)
	f.vouchFor(old)
	f.must(swarm.Converge(ctx, f.Nodes()[1:]))
	f.compact(other, old)
	f.command(other, "get "+crane, 0, "Ada")
	f.Heal(home)
	f.must(swarm.Await(ctx, f.Nodes()[:1], func(s api.Status) bool { return slices.Contains(s.AlarmCodes, api.AlarmForeignWrite) }))
	expect := func(want string, entries int) (ids []string) {
		f.must(swarm.Until(ctx, f.Nodes(), func(ctx context.Context) error {
			for _, n := range f.Nodes() {
				doc, _, err := n.Client.Get(ctx, crane)
				if ids = doc.Quarantined; string(doc.Doc) != want || len(ids) != entries {
					text, _ := json.Marshal(doc)
					return fmt.Errorf("%s has %s: %v", n.Name, text, err)
				}
			}
			return nil
		}))
		return ids
	}
	f.command(other, "quarantine retry "+expect(`{"ship":"Brage"}`, 1)[0], 0, "")
	expect(`{"bay":4,"ship":"Cato"}`, 0)

	// A restart leaves the zone open, and a copy of the folder does not.
	home.Kill()
	f.must(home.Start(ctx))
	f.command(home, "patch "+crane+` {"bay":5}`, 0, "final")
	f.must(home.Stop(ctx))
	f.must(os.Rename(home.DataDir, home.DataDir+".old"))
	f.must(os.CopyFS(home.DataDir, os.DirFS(home.DataDir+".old")))
	f.must(home.Start(ctx))
	f.command(home, "delete "+crane, 5, "copied")
	f.must(swarm.Await(ctx, f.Nodes(), func(s api.Status) bool { return !s.Stale && len(s.Neighbours) == 2 }))
	f.command(home, "home list", 0, "closed")
	f.command(home, "home open depot-1", 0, "is open")
	f.command(home, "home move depot-1 --to depot-2", 0, "its home is depot-2")
	f.command(home, "get --at-home "+crane, 0, `"bay": 5`)
}
