package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// withUrgentShip returns a depot, and a leaf that gets only the keys under a/hot/ while a test lasts.
func withUrgentShip(t *testing.T, args ...string) (f *fleet, hub, ship *swarm.Node) {
	f = newFleet(t, 1)
	ship, err := f.AddLeaf(f.ctx, append([]string{"--pace", "30m", "--urgent", "a/hot/"}, args...)...)
	f.must(err)
	f.command(ship, "status --wait", 0, "")
	return f, f.Depots()[0], ship
}

func TestAWiderWatchHearsOfUrgentKeysAsTheLaneDoes(t *testing.T) {
	f, hub, ship := withUrgentShip(t)
	for event, err := range ship.Client.Watch(f.ctx, client.WatchOptions{Prefix: "a/"}) {
		switch f.must(err); {
		case event.Type == api.EventReady:
			f.expect(ship, "200", "", "PUT /v1/docs/a/hot/own {}")
		case slices.Contains(event.Keys, "a/hot/theirs"):
			return
		case slices.Contains(event.Keys, "a/hot/own"):
			f.expect(hub, "200", "", "PUT /v1/docs/a/hot/theirs {}")
		}
	}
	t.Error("the watch has ended")
}

func TestAWiderFeedEndsOnlyWithTheLeafsUrgentWrites(t *testing.T) {
	f := newFleet(t, 1)
	ship, err := f.AddLeaf(f.ctx, "--pace", "30m")
	f.must(err)
	f.crashInto(ship, "--urgent a/hot/")
	f.command(ship, "status --wait", 0, "")
	cursor, copied := "", map[string]bool{}
	follow := func(ctx context.Context) error {
		for {
			page, err := ship.Client.Changes(ctx, "a/", cursor, 0)
			if err != nil {
				return err
			}
			for _, change := range page.Changes {
				copied[change.Key] = true
			}
			if cursor = page.Next; !page.More {
				return nil
			}
		}
	}
	endsWith := func(key string) {
		t.Helper()
		if f.must(swarm.Until(f.ctx, []*swarm.Node{ship}, follow)); !copied[key] {
			t.Fatalf("the feed has ended without %s", key)
		}
	}
	f.expect(ship, "200", "", "PUT /v1/docs/a/hot/plain {}")
	endsWith("a/hot/plain")
	f.expect(ship, "20", "", "PUT /v1/docs/a/hot/claimed {}", "If-None-Match", "*")
	endsWith("a/hot/claimed")

	f.Cut(ship)
	f.expect(ship, "200", "", "PUT /v1/docs/a/hot/at-sea {}")
	f.expect(ship, "503", "urgent", "GET /v1/changes?prefix=a/&since="+cursor)
	f.expect(ship, "200", `"more":false`, "GET /v1/changes?prefix=b/")
	f.expect(ship, "200", "", "PUT /v1/docs/a/later {}")
	f.crashInto(ship, "--urgent a/hot/")
	f.expect(ship, "200", "a/later", "GET /v1/changes?prefix=a/&since="+cursor)
	f.expect(ship, "200", `"more":true`, "GET /v1/changes?prefix=a/&since="+cursor)
	f.crashInto(ship, "--urgent c/")
	f.expect(ship, "200", `"more":true`, "GET /v1/changes?prefix=a/&since="+cursor)
	f.Heal(ship)
	endsWith("a/hot/at-sea")
}

func TestALeafImportsBothKindsOfKey(t *testing.T) {
	f, hub, ship := withUrgentShip(t)
	file := filepath.Join(t.TempDir(), "both.jsonl")
	f.must(os.WriteFile(file, []byte(`{"key":"a/1","doc":{}}`+"\n"+`{"key":"a/hot/1","doc":{}}`+"\n"+`{"key":"a/hot/2","doc":{}}`+"\n"), 0o600))
	f.command(ship, "import "+file, 0, "")
	f.awaitKey(hub, "a/1")
	f.awaitKey(hub, "a/hot/2")
}

func TestALeafListsWritesUnderAnUrgentPrefixAsTheLaneHasThem(t *testing.T) {
	f, hub, ship := withUrgentShip(t)
	f.expect(hub, "200", "", `PUT /v1/docs/a/hot/1 {"n":1}`)
	f.awaitKey(ship, "a/hot/1")
	f.expect(ship, "200", "a/hot/1", "GET /v1/members/depot-1/writes?outcome=kept&prefix=a/hot/")
	f.expect(ship, "200", "", `PUT /v1/docs/a/hot/2 {"n":1}`)
	f.awaitKey(hub, "a/hot/2")
	for _, n := range []*swarm.Node{ship, hub} {
		f.expect(n, "200", "a/hot/2", "GET /v1/members/leaf-1/writes?outcome=kept&prefix=a/hot/")
	}
}

func TestAWaitThatRunsOutCountsTheCopiesOfBothKindsOfKey(t *testing.T) {
	addr := nodetest.FreeAddr(t)
	f, _, _ := withUrgentShip(t, "--redis", addr)
	c := redis.NewClient(&redis.Options{Addr: addr, ReadTimeout: patience})
	defer c.Close()
	f.must(c.HSet(f.ctx, "b", "n", 1).Err())
	if count, err := c.Wait(f.ctx, 2, 10*time.Second).Result(); count != 1 {
		t.Errorf("WAIT answers %d, %v", count, err)
	}
}

func TestAnUrgentZoneIsNotTakenForClosed(t *testing.T) {
	f, _, ship := withUrgentShip(t, "--urgent", "@home/leaf-1/")
	f.command(ship, "home open leaf-1", 0, "is open")
	f.expect(ship, "200", "", "GET /v1/backup") // which brings the zone's record to the other keys' store
	f.crashInto(ship, "")
	f.command(ship, "status --wait", 0, "")
	if status, err := ship.Client.Status(f.ctx); err != nil || slices.Contains(status.AlarmCodes, api.AlarmHomeClosed) {
		t.Errorf("its alarms are %q, %v", status.Alarms, err)
	}
}

func TestAPartialLeafRefusesToSettleALapsedValue(t *testing.T) {
	f := newFleet(t, 1)
	ship, err := f.AddLeafWith(f.ctx, strings.Fields("--leaf --read a/ --write a/"))
	f.must(err)
	hub := f.Depots()[0]
	f.expect(hub, "200", "", `PUT /v1/docs/a/1?ttl=1s {"n":1}`)
	var page api.QuarantinePage
	for ; len(page.Entries) == 0; time.Sleep(time.Second) {
		f.compact(hub)
		f.must(json.Unmarshal([]byte(f.request(hub, "GET /v1/quarantine?reason=lapsed")[3:]), &page))
	}
	f.expect(ship, "403", "outside_share", "POST /v1/quarantine/"+page.Entries[0].ID+"/retry")
	f.expect(ship, "403", "outside_share", "DELETE /v1/quarantine/"+page.Entries[0].ID)
}

func TestALeafsBackupHasItsUrgentClaims(t *testing.T) {
	f, _, ship := withUrgentShip(t)
	f.expect(ship, "200", "", "PUT /v1/docs/a/hot/1 {}", "If-None-Match", "*")
	var file bytes.Buffer
	f.must(ship.Client.Backup(f.ctx, &file))
	backup, err := node.OpenBackup(f.ctx, &file)
	f.must(err)
	defer backup.Close()
	if doc, err := backup.Get("a/hot/1"); doc.Doc == nil {
		t.Errorf("the backup lacks the claim: %v", err)
	}
}
