package e2e

import (
	"context"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
)

func TestDevPlaysTheDemoAndStaysUp(t *testing.T) {
	ctx, binary := prepare(t)
	scratch := t.TempDir()
	cmd, told := startDev(ctx, t, binary, scratch, "--demo")

	node := client.New(regexp.MustCompile(`http://[0-9.:]+`).FindString(told), client.WithRetryFor(0))
	if doc, _, err := node.Get(ctx, "crane/7"); err != nil || len(doc.Conflicts) != 1 {
		t.Errorf("after the demo, crane/7 is %+v: %v", doc, err)
	}
	tryDevelopingOn(ctx, t, binary, told)
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Error(err)
	}
	if err := cmd.Wait(); err != nil {
		t.Errorf("dev ended with %v", err)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("dev left %v behind", left)
	}
}

// tryDevelopingOn uses what dev offers a developer, given what it printed.
func tryDevelopingOn(ctx context.Context, t *testing.T, binary, told string) {
	last := regexp.MustCompile(`depot-3  (http://\S+)  redis://(\S+)`).FindStringSubmatch(told)
	cache := redis.NewClient(&redis.Options{Addr: last[2]})
	defer cache.Close()
	if err := cache.HSet(ctx, "gate", "open", 1).Err(); err != nil {
		t.Errorf("by Redis: %v", err)
	}
	req, _ := http.NewRequestWithContext(ctx, http.MethodGet, last[1]+"/v1/docs/gate", nil)
	req.Header.Set("Origin", "http://localhost:5173")
	resp, err := http.DefaultClient.Do(req)
	if err != nil || resp.StatusCode != http.StatusOK {
		t.Fatalf("from a page on another port: %v, %v", resp, err)
	}
	resp.Body.Close()
	for _, step := range [][2]string{{"cut", api.StateOffline}, {"heal", api.StateCurrent}} {
		if out, err := exec.CommandContext(ctx, binary, "dev", step[0], "depot-3", "--url", last[1]).CombinedOutput(); err != nil {
			t.Fatalf("dev %s: %v: %s", step[0], err, out)
		}
		node := &swarm.Node{Name: "depot-3", Client: client.New(last[1])}
		if err := swarm.Await(ctx, []*swarm.Node{node}, func(s api.Status) bool { return s.State == step[1] }); err != nil {
			t.Fatal(err)
		}
	}
}
