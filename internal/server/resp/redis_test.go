package resp

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// TestAgreesWithRedis sends the same random pipelines and transactions to us and
// to Redis itself. It keeps clear only of what docs/redis.md says differs.
func TestAgreesWithRedis(t *testing.T) {
	addr := nodetest.FreeAddr(t)
	_, port, _ := net.SplitHostPort(addr)
	server := exec.CommandContext(t.Context(), tool(t, "redis-server"), "--bind", "127.0.0.1", "--port", port, "--save", "")
	must(t, server.Start())
	t.Cleanup(func() { server.Wait() })
	probe := connect(t, redis.Options{Addr: addr})
	nodetest.Eventually(t, "Redis answers", func() bool { return probe.Ping(t.Context()).Err() == nil })
	ours := serve(t, nodetest.Found(t).Node, Options{})

	rng := rand.New(rand.NewPCG(1, 2))
	for _, protocol := range []int{2, 3} {
		us, them := connect(t, redis.Options{Addr: ours, Protocol: protocol}), connect(t, redis.Options{Addr: addr, Protocol: protocol})
		for round := range 150 {
			inMulti := round%3 == 0
			script := make([][]any, 1+rng.IntN(20))
			for i := range script {
				script[i] = randomCommand(rng, inMulti)
			}
			got, want := play(t, us, script, inMulti), play(t, them, script, inMulti)
			for i := range script {
				if got[i] != want[i] {
					t.Fatalf("RESP%d round %d: %q answered %q, and Redis %q", protocol, round, script[i], got[i], want[i])
				}
			}
		}
		for _, glob := range []string{"*", "k?", "k[12]", "k[^1]", "k[1-2]*", `k\*`, "*é", "k", "k.", `[\]k]*`} {
			keys := func(c *redis.Client) []string {
				keys, _, err := c.Scan(t.Context(), 0, glob, 100).Result()
				must(t, err)
				return slices.Sorted(slices.Values(keys))
			}
			if got, want := keys(us), keys(them); !slices.Equal(got, want) {
				t.Errorf("%s matched %q, and in Redis %q", glob, got, want)
			}
		}
	}
}

func randomCommand(rng *rand.Rand, inMulti bool) []any {
	pick := func(from ...string) string { return from[rng.IntN(len(from))] }
	key := func() string { return pick("k1", "k2", "k*", "k/é") }
	name := func() string { return pick("a", "a\x00", "", `"b.\`, "é") }
	value := func() string {
		return pick("", "5", "-3", "007", "-0", "+1", "1.5", "null", `{"a":1}`, "\r\n\x00<\u2028", "9223372036854775807", "9223372036854775808")
	}
	// "keep" stops a hash from becoming empty, and "count" is always a counter.
	choices := [][]any{
		{"HSET", key(), "keep", 1, name(), value(), name(), value()}, {"HDEL", key(), name(), name()},
		{"HINCRBY", key(), "count", rng.IntN(9) - 4}, {"HGET", key(), name()}, {"HMGET", key(), name(), "count"},
		{"HGETALL", key()}, {"HKEYS", key()}, {"HVALS", key()}, {"HLEN", key()}, {"HEXISTS", key(), name()},
		{"EXISTS", key(), key()}, {"TYPE", key()}, {"HMSET", key(), "keep", 1, name(), value()}, {"HSETNX", key(), "keep", 2},
		{"EXPIRE", key(), 3600, pick("NX", "XX")}, {"PERSIST", key()}, {"EXPIREAT", key(), pick("4000000000", "1"), "NX"},
		{"HSTRLEN", key(), name()}, {"HSCAN", key(), 0, "MATCH", "k*p"}, {"HRANDFIELD", key(), 100}, {"HRANDFIELD", "absent", -3, "WITHVALUES"},
	}
	if rng.IntN(4) == 0 {
		choices = append(choices, []any{"DEL", key(), key()})
	}
	if !inMulti { // where an error would abort ours
		choices = append(choices, []any{"HINCRBY", key(), "keep", value()}, []any{"HSET", key(), "keep", value()},
			[]any{"HSET", key(), "a", 1, "b"}, []any{"HGET", key()}, []any{"PING"}, []any{"ECHO", value()}, []any{"EXEC"},
			[]any{"HINCRBYFLOAT", key(), "keep", pick("0.1", "2.5e3", "-7", "1e-30", "x", " 1")}, []any{"HRANDFIELD", key(), "x"})
	}
	return choices[rng.IntN(len(choices))]
}

func play(t *testing.T, c *redis.Client, script [][]any, inMulti bool) (answers []string) {
	p := c.Pipeline()
	if inMulti {
		p = c.TxPipeline()
	}
	for _, words := range script {
		p.Do(t.Context(), words...)
	}
	replies, _ := p.Exec(t.Context()) // each has its own error
	for _, reply := range replies {
		value, err := reply.(*redis.Cmd).Result()
		if list, ok := value.([]any); ok && reply.Name() != "hmget" && reply.Name() != "hscan" { // Redis has no order of fields
			width := map[bool]int{false: 1, true: 2}[reply.Name() == "hgetall"]
			value = slices.SortedFunc(slices.Chunk(list, width), func(a, b []any) int { return strings.Compare(a[0].(string), b[0].(string)) })
		}
		answers = append(answers, fmt.Sprintf("%#v %v", value, err))
	}
	return answers
}

func TestRedisTools(t *testing.T) {
	ctx, _, c := start(t)
	_, port, _ := net.SplitHostPort(c.Options().Addr)
	run := func(name, input, args, want string) {
		t.Helper()
		cmd := exec.CommandContext(ctx, tool(t, name), append([]string{"-p", port}, strings.Fields(args)...)...)
		cmd.Stdin = strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), want) {
			t.Errorf("%s %s: %v, and printed %q, want %q", name, args, err, out, want)
		}
	}
	run("redis-cli", "", "hset crane/7 status idle moves 5", "2\n")
	run("redis-cli", "multi\nhincrby crane/7 moves 2\nhget crane/7 status\nexec\n", "", "OK\nQUEUED\nQUEUED\n7\nidle\n")
	run("redis-cli", "", "-3 --no-raw hgetall crane/7", `1# "moves" => "7"`)
	run("redis-cli", string(encode([]string{"HSET", "crane/8", "a", "1"}, []string{"HSET", "dock/1", "a", "1"})), "--pipe", "errors: 0, replies: 2")
	run("redis-cli", "", "--scan --pattern crane/*", "crane/7\ncrane/8\n")

	run("redis-benchmark", "", "-q -n 800 -c 5 -P 16 -r 50 -t hset", "requests per second")
	run("redis-benchmark", "", "-q -n 500 -c 10 hincrby gate tickets 1", "requests per second")
	// redis-benchmark may send a few more than it counts, but never fewer.
	if n, _ := c.HGet(ctx, "gate", "tickets").Int(); n < 500 {
		t.Errorf("%d increments counted", n)
	}
}
