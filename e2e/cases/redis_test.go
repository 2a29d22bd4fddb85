package cases

import (
	"fmt"
	"net/http"
	"strings"
)

// redis tries the commands of docs/redis.md, and how their writes merge across depots.
func (t *tables) redis() {
	last := len(t.urls) - 1
	away := t.swarm.Nodes()[last]

	t.row("each Redis command answers as documented, and HTTP shows its write", func() {
		t.ok(0, http.MethodPut, "/v1/docs/hash/json", `{"in":{"a":[1,true]},"yes":true}`)
		t.replies(0,
			"HSET hash/1 status idle moves 5 code 007", "3", "HSET hash/1 status busy", "0", "HMSET hash/1 by ada", "OK",
			"HSETNX hash/1 by bo", "0", "HSETNX hash/1 tons 1.5", "1", "HINCRBY hash/1 moves -2", "3", "HINCRBYFLOAT hash/1 tons 0.25", "1.75",
			"HDEL hash/1 by none", "1", "HGET hash/1 code", "007", "HMGET hash/1 moves by", "[3 <nil>]", "HEXISTS hash/1 by", "0",
			"HKEYS hash/1", "[code moves status tons]", "HVALS hash/1", "[007 3 busy 1.75]", "HLEN hash/1", "4", "HSTRLEN hash/1 status", "4",
			"HSCAN hash/1 0 MATCH m*", "[0 [moves 3]]", "HGETALL hash/json", `[in {"a":[1,true]} yes true]`,
			"HSET hash/2 only 1", "1", "HRANDFIELD hash/2", "only", "HDEL hash/2 only", "1", "EXISTS hash/2 hash/none", "1", "TYPE hash/2", "hash",
			"SCAN 0 MATCH hash/* COUNT 100", "[0 [hash/1 hash/2 hash/json]]", "DEL hash/json hash/none", "1", "UNLINK hash/json", "0",
			"TTL hash/2", "-1", "EXPIREAT hash/2 4000000000", "1", "EXPIRETIME hash/2", "4000000000", "PERSIST hash/2", "1", "PTTL hash/2", "-1",
			"WAIT "+fmt.Sprint(last)+" 0", fmt.Sprint(last))
		t.converge()
		t.holds(last, "hash/1", `{"code":"007","moves":3,"status":"busy","tons":"1.75"}`)
		t.holds(last, "hash/2", `{}`)
		t.holds(last, "hash/json", "null")
	})

	t.row("a Redis transaction is all or nothing", func() {
		t.replies(0,
			"MULTI", "OK", "HINCRBY hash/1 moves 1", "QUEUED", "HGET hash/1 moves", "QUEUED", "HSET hash/2 a 1", "QUEUED", "EXEC", "[4 4 1]",
			"MULTI", "OK", "HSET hash/2 a 2", "QUEUED", "HINCRBY hash/1 status 1", "QUEUED", "EXEC", "EXECABORT",
			"MULTI", "OK", "DEL hash/2", "QUEUED", "DISCARD", "OK", "HGETALL hash/2", "[a 1]")
	})

	t.row("Redis writes at a depot that is cut off merge as those by HTTP do", func() {
		t.converge()
		t.swarm.Cut(away)
		t.replies(last, "HINCRBY hash/1 moves 10", "14", "HSET hash/1 by bo", "1", "HSET hash/2 late yes", "1", "WAIT 1 300", "0")
		t.replies(0, "HINCRBY hash/1 moves 100", "104", "HDEL hash/1 code tons", "2", "DEL hash/2", "1")
		t.compacted()
		t.swarm.Heal(away)
		t.converge()
		for node := range t.urls {
			t.replies(node, "HGETALL hash/1", "[by bo moves 114 status busy]", "EXISTS hash/2", "0")
			got, want := t.outcome(node, "hash/2"), `null deleted:{"late":"yes"}`
			t.expect(got == want, "node %d has hash/2 as %s, want %s", node, got, want)
		}
	})
}

// replies sends commands on one connection. Each is followed by its reply, or by the first word of its error.
func (t *tables) replies(node int, script ...string) {
	conn, err := dialRedis(t.swarm.Nodes()[node].RedisAddr)
	if t.must(err); err != nil {
		return
	}
	defer conn.Close()
	for i := 0; i < len(script); i += 2 {
		replies, err := conn.pipeline([][]string{strings.Fields(script[i])})
		got := fmt.Sprint(replies...)
		if err != nil {
			got = strings.Fields(err.Error())[0]
		}
		t.expect(got == script[i+1], "node %d answers %s with %v (%v), want %s", node, script[i], replies, err, script[i+1])
	}
}
