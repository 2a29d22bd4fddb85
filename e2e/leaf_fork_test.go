package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestTheWritesOfALeafWhoseEpochIsLostAreCarriedOver(t *testing.T) {
	f := newFleet(t, 1)
	hub, old := f.Depots()[0], filepath.Join(t.TempDir(), "old")
	for _, key := range []string{"a/gone", "b/gone", "other"} {
		f.expect(hub, "200", "", "PUT /v1/docs/"+key+` {"n":1}`)
	}
	f.command(hub, "token new kept --role read", 0, "")
	hub.Kill()
	f.must(os.CopyFS(old, os.DirFS(hub.DataDir)))
	f.must(hub.Start(f.ctx))
	partial, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read a/ --write a/"))
	f.must(err)
	whole, err := f.AddLeaf(f.ctx, "--urgent", "b/")
	f.must(err)
	ships, writers := []*swarm.Node{partial, whole}, map[string]*swarm.Node{"a/": partial, "b/": whole, "c/": whole}
	for prefix, ship := range writers {
		f.command(ship, "status --wait", 0, "")
		f.expect(ship, "200", "", "POST /v1/increment/"+prefix+`n?copies=2 {"n":1}`)
	}
	f.compact(hub)
	lost, err := hub.Client.Status(f.ctx)
	f.must(err)
	f.must(swarm.Await(f.ctx, ships, func(s api.Status) bool { return s.Epoch == lost.Epoch }))
	hub.Kill()
	for prefix, ship := range writers {
		f.expect(ship, "200", "", "POST /v1/increment/"+prefix+`n {"n":1}`)
		f.expect(ship, "200", "", "DELETE /v1/docs/"+prefix+"gone")
	}
	partial.Kill()
	whole.Kill()
	f.must(os.RemoveAll(hub.DataDir))
	f.must(os.CopyFS(hub.DataDir, os.DirFS(old)))
	f.must(hub.Start(f.ctx))
	f.awaitKey(hub, "other")
	f.command(hub, "members vouch "+hub.Name, 0, "")
	f.compact(hub)
	for _, ship := range append(ships, ships...) {
		f.command(hub, "carry-over --base "+old+" --from "+ship.DataDir, 0, "")
	}
	for prefix := range writers {
		f.expect(hub, "200", `{"n":2}`, "GET /v1/docs/"+prefix+"n")
		f.expect(hub, "404", "", "GET /v1/docs/"+prefix+"gone")
	}
	f.expect(hub, "200", "", "GET /v1/docs/other")
	f.command(hub, "token list", 0, "kept")
}
