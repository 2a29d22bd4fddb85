package e2e

import (
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestRedisWritesSurviveAKillAndReplicate(t *testing.T) {
	f := newFleet(t, 2)
	nodes, addr := f.Nodes(), nodetest.FreeAddr(t)
	nodes[0].Kill()
	nodes[0].Args = []string{"--redis", addr}
	f.must(nodes[0].Start(f.ctx))
	c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, ReadTimeout: patience})
	defer c.Close()

	p := c.Pipeline()
	for range 2000 {
		p.HIncrBy(f.ctx, "gate", "tickets", 1)
	}
	_, err := p.Exec(f.ctx)
	f.must(err)
	nodes[0].Kill()
	f.must(nodes[0].Start(f.ctx))
	f.must(swarm.Converge(f.ctx, nodes))
	for _, n := range nodes {
		if doc, _, err := n.Client.Get(f.ctx, "gate"); string(doc.Doc) != `{"tickets":2000}` {
			t.Errorf("%s has %s, %v", n.Name, doc.Doc, err)
		}
	}
	f.must(nodes[0].Stop(f.ctx))
}
