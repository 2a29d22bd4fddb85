package e2e

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// expect wants an answer to a request that begins with a status, and holds some words.
func (f *fleet) expect(n *swarm.Node, status, holds, line string, headers ...string) {
	f.t.Helper()
	if got := f.request(n, line, headers...); !strings.HasPrefix(got, status) || !strings.Contains(got, holds) {
		f.t.Fatalf("at %s, %s: got %.500s, want %s with %s", n.Name, line, got, status, holds)
	}
}

func (f *fleet) awaitKey(n *swarm.Node, key string) {
	f.t.Helper()
	f.must(swarm.Until(f.ctx, []*swarm.Node{n}, func(ctx context.Context) error {
		_, _, err := n.Client.Get(ctx, key)
		return err
	}))
}

func (f *fleet) crashInto(n *swarm.Node, args string) {
	f.t.Helper()
	n.Kill()
	n.Args = strings.Fields(args)
	f.must(n.Start(f.ctx))
}

func TestUrgentKeysPassALargeWriteEachWay(t *testing.T) {
	f := newFleet(t, 1)
	ctx, hub := f.ctx, f.Depots()[0]
	ship, err := f.AddLeaf(ctx, "--urgent", "hold/")
	f.must(err)
	f.awaitKeyOf(hub, ship, "hold/first")
	f.Shape(swarm.Link{DownBytesPerSec: 32_000, UpBytesPerSec: 32_000})
	for _, ends := range [][2]*swarm.Node{{ship, hub}, {hub, ship}} {
		from, to := ends[0], ends[1]
		for i := range 10 { // some minutes of the link
			photo := make([]byte, 500_000)
			rand.Read(photo)
			f.did(from.Client.Put(ctx, fmt.Sprintf("photo/%s/%d", from.Name, i), map[string]any{"jpeg": photo}))
		}
		f.awaitKeyOf(from, to, "hold/"+from.Name)
		f.expect(to, "404", "", "GET /v1/docs/photo/"+from.Name+"/9")
	}
}

// awaitKeyOf writes a key at one node, and waits for it at another.
func (f *fleet) awaitKeyOf(from, to *swarm.Node, key string) {
	f.t.Helper()
	f.expect(from, "200", "", "PUT /v1/docs/"+key+" {}")
	f.awaitKey(to, key)
}

func TestALeafWithUrgentPrefixesAnswersAsOneNode(t *testing.T) {
	f := newFleet(t, 1)
	ctx, hub, redisAddr := f.ctx, f.Depots()[0], nodetest.FreeAddr(t)
	ship, err := f.AddLeaf(ctx, "--pace", "30m", "--urgent", "hold/", "--urgent", "@home/leaf-1/", "--urgent", "none/", "--redis", redisAddr)
	f.must(err)
	f.command(ship, "status --wait", 0, "hold/")
	f.command(ship, "home open leaf-1", 0, "is open")
	f.awaitKeyOf(ship, hub, "hold/2")
	f.expect(hub, "20", "", "PUT /v1/docs/@home/leaf-1/a {}", "If-None-Match", "*")
	f.expect(ship, "412", "", "PUT /v1/docs/@home/leaf-1/a {}", "If-None-Match", "*")
	for event, err := range ship.Client.Watch(ctx, client.WatchOptions{Prefix: "hold/"}) {
		if f.must(err); event.Type == api.EventReady {
			f.expect(hub, "200", "", "PUT /v1/docs/hold/1 {}")
		} else if event.Type == api.EventChange {
			break
		}
	}
	f.expect(ship, "412", "", "PUT /v1/docs/hold/1 {}", "If-None-Match", "*")
	f.expect(ship, "200", `"copies":2`, "PUT /v1/docs/hold/2?copies=2 {}")
	f.expect(ship, "200", `"copies":2`, "PUT /v1/docs/a?copies=2 {}")
	f.expect(ship, "200", "", "GET /v1/backup")

	f.Cut(ship)
	f.expect(ship, "200", "", "PUT /v1/docs/@home/leaf-1/b {}", "If-None-Match", "*")
	f.expect(ship, "200", "", "DELETE /v1/docs/hold/1")
	f.expect(ship, "400", "urgent", `POST /v1/batch {"edits":[{"op":"delete","key":"hold/2"},{"op":"delete","key":"a"}]}`)
	c := redis.NewClient(&redis.Options{Addr: redisAddr, MaxRetries: -1, ReadTimeout: patience})
	defer c.Close()
	_, err = c.Pipelined(ctx, func(p redis.Pipeliner) error {
		for _, key := range []string{"b", "hold", "hold/", "hold/3", "hold0", "z"} {
			p.HSet(ctx, key, "n", 1)
		}
		return nil
	})
	f.must(err)
	f.crashInto(ship, "")
	want := strings.Fields("@home/leaf-1/a @home/leaf-1/b a b hold hold/ hold/2 hold/3 hold0 z")
	for _, limit := range []int{1, 2, 3, 100} {
		if got := f.keysAt(ship, limit); !slices.Equal(got, want) {
			t.Errorf("pages of %d have %q", limit, got)
		}
		keys := c.Scan(ctx, 0, "*", int64(limit)).Iterator()
		if got := slices.Collect(keys.Vals(ctx)); !slices.Equal(got, want) {
			t.Errorf("Redis's pages of %d have %q: %v", limit, got, keys.Err())
		}
	}
	f.Heal(ship)
	f.command(ship, "status --wait", 0, "")
	if got := f.keysAt(hub, 100); !slices.Equal(got, want) {
		t.Errorf("the hub has %q", got)
	}
	ship.Kill()
	if out, err := exec.CommandContext(ctx, ship.Binary, "verify", "--data", ship.DataDir).CombinedOutput(); err != nil || !strings.Contains(string(out), "urgent/log") {
		t.Errorf("verify ends with %v, and prints:\n%s", err, out)
	}
}

func (f *fleet) keysAt(n *swarm.Node, limit int) (keys []string) {
	f.t.Helper()
	for after := new(""); after != nil; {
		var page api.Page
		f.must(json.Unmarshal([]byte(strings.TrimPrefix(f.request(n, fmt.Sprintf("GET /v1/docs?limit=%d&after=%s", limit, *after)), "200")), &page))
		for _, doc := range page.Docs {
			keys = append(keys, doc.Key)
		}
		after = page.Next
	}
	return keys
}

func TestUrgentPrefixesChangeWithWritesAboard(t *testing.T) {
	f := newFleet(t, 1)
	ship, err := f.AddLeaf(f.ctx, "--pace", "30m")
	f.must(err)
	for i, args := range []string{"--urgent a/", "--urgent b/", ""} {
		count := func(key string) {
			f.expect(ship, "200", "", "POST /v1/increment/"+key+` {"n":1}`, "Idempotency-Key", fmt.Sprint(key, i))
		}
		f.Cut(ship)
		for _, key := range []string{"a/n", "b/n", "c/n"} {
			count(key)
		}
		total := fmt.Sprintf(`{"n":%d}`, i+1)
		for range 2 {
			f.crashInto(ship, args)
			f.expect(ship, "503", "joining", "GET /v1/docs/"+[]string{"a/n", "a/n", "b/n"}[i])
			f.expect(ship, "200", total, "GET /v1/docs/c/n")
		}
		f.Heal(ship)
		for _, key := range []string{"a/n", "b/n", "c/n"} {
			f.awaitKey(ship, key)
			f.expect(ship, "200", total, "GET /v1/docs/"+key)
			count(key)
			f.expect(ship, "200", total, "GET /v1/docs/"+key)
		}
		f.command(ship, "status --wait", 0, "")
		f.compact(f.Depots()...)
	}
	if node.HasLane(ship.DataDir) {
		t.Error("its folder still has a lane")
	}
}

func TestALeafStaysAHomeAsItsZoneBecomesUrgent(t *testing.T) {
	f := newFleet(t, 1)
	ship, err := f.AddLeaf(f.ctx)
	f.must(err)
	f.command(ship, "home open leaf-1", 0, "is open")
	for i, args := range []string{"--urgent @home/leaf-1/", "--urgent @home/leaf-1/ --urgent a/", ""} {
		key := fmt.Sprint("@home/leaf-1/", i)
		f.expect(ship, "200", "", "PUT /v1/docs/"+key+" {}", "If-None-Match", "*", "Idempotency-Key", key)
		f.crashInto(ship, args)
		f.awaitKey(ship, key)
		f.command(ship, "status --wait", 0, "")
		if staysInTheLane := i == 1; !staysInTheLane {
			f.command(ship, "home list", 0, "closed")
			f.command(ship, "home open leaf-1", 0, "is open")
		}
		f.expect(ship, "200", "", "PUT /v1/docs/"+key+" {}", "If-None-Match", "*", "Idempotency-Key", key)
		f.expect(ship, "412", "", "PUT /v1/docs/"+key+" {}", "If-None-Match", "*")
	}
}
