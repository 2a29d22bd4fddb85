package resp

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func TestAZoneTakesCommandsAtItsHome(t *testing.T) {
	ctx, d, c := start(t)
	const crane = "@home/alpha/crane"
	refused(t, c.HSet(ctx, crane, "ship", "Ada").Err(), "the zone alpha has not been opened")
	refused(t, c.HSet(ctx, "@home/beta/crane", "ship", "Ada").Err(), "the home of the zone beta is beta")
	_, err := d.Client.OpenHome(ctx, "alpha")
	must(t, err)
	if first, second := c.HSetNX(ctx, crane, "ship", "Ada"), c.HSetNX(ctx, crane, "ship", "Brage"); !first.Val() || second.Val() {
		t.Fatal(first, second)
	}
	must(t, c.Expire(ctx, crane, time.Hour).Err())
	if n, ttl := c.HIncrBy(ctx, crane, "moves", 3), c.TTL(ctx, crane); n.Val() != 3 || ttl.Val() < 50*time.Minute {
		t.Fatal(n, ttl)
	}
	wantDoc(t, d, crane, `{"moves":3,"ship":"Ada"}`)
	must(t, c.HDel(ctx, crane, "moves", "ship").Err())
	if n, ttl := c.HIncrBy(ctx, crane, "moves", 1), c.TTL(ctx, crane); n.Val() != 1 || ttl.Val() != -1 {
		t.Fatal("an emptied hash is a new key, but:", n, ttl)
	}
	_, err = c.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Del(ctx, crane, "other").Err() })
	if err == nil || !strings.Contains(err.Error(), "two_homes") {
		t.Fatal(err)
	}

	replies, err := c.Pipelined(ctx, func(p redis.Pipeliner) error {
		for range 100 {
			p.HIncrBy(ctx, crane, "tickets", 1)
			p.HIncrBy(ctx, crane, "turns", 1)
			p.HIncrBy(ctx, "other", "tickets", 1)
		}
		return nil
	})
	must(t, err)
	for i, reply := range replies {
		if reply.(*redis.IntCmd).Val() != int64(i/3+1) {
			t.Fatal(i, reply)
		}
	}
	must(t, c.PExpireAt(ctx, crane, time.Now().Add(50*time.Millisecond)).Err())
	nodetest.Eventually(t, "it expires", func() bool { return c.Exists(ctx, crane).Val() == 0 })
}
