package e2e

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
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

func TestRedisRefusesATokenAsSoonAsHTTPDoes(t *testing.T) {
	f := newFleet(t, 2)
	nodes, addr := f.Nodes(), nodetest.FreeAddr(t)
	nodes[1].Kill()
	nodes[1].Args = []string{"--redis", addr}
	f.must(nodes[1].Start(f.ctx))
	for i := range 10 {
		name := fmt.Sprint("token-", i)
		issued, err := nodes[0].Client.IssueToken(f.ctx, api.Token{Name: name, Role: "read"})
		f.must(err)
		c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, ReadTimeout: patience})
		byRedis := func() bool { return c.Do(f.ctx, "AUTH", issued.Secret).Err() == nil }
		byHTTP := func() bool {
			request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, nodes[1].URL+"/v1/status", nil)
			f.must(err)
			request.Header.Set("Authorization", "Bearer "+issued.Secret)
			answer, err := http.DefaultClient.Do(request)
			f.must(err)
			f.must(answer.Body.Close())
			return answer.StatusCode != http.StatusUnauthorized
		}
		nodetest.Eventually(t, "HTTP takes it", byHTTP)
		time.Sleep(50 * time.Millisecond) // so that two readings of the tokens would be out of step
		nodetest.Eventually(t, "Redis takes it", byRedis)
		f.must(nodes[0].Client.RevokeToken(f.ctx, name))
		nodetest.Eventually(t, "HTTP refuses it", func() bool { return !byHTTP() })
		if byRedis() {
			t.Errorf("Redis still takes %s", name)
		}
		f.must(c.Close())
	}
}
