package resp

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

func start(t *testing.T) (context.Context, *nodetest.Depot, *redis.Client) {
	d := nodetest.Found(t)
	return t.Context(), d, connect(t, redis.Options{Addr: serve(t, d.Node, Options{})})
}

func wantDoc(t *testing.T, d *nodetest.Depot, key, want string) {
	t.Helper()
	if doc, _, _ := d.Client.Get(t.Context(), key); string(doc.Doc) != want {
		t.Errorf("%s is %s, want %s", key, doc.Doc, want)
	}
}

func TestValuesCrossProtocols(t *testing.T) {
	ctx, d, c := start(t)
	must(t, c.HSet(ctx, "a", "n", "5", "zip", "007", "f", "1.50", "nil", "null", "j", `{"x":"<"}`).Err())
	wantDoc(t, d, "a", `{"f":"1.50","j":"{\"x\":\"<\"}","n":5,"nil":"null","zip":"007"}`)
	_, err := d.Client.Increment(ctx, "a", json.RawMessage(`{"n":2}`))
	must(t, err)
	if n := c.HIncrBy(ctx, "a", "n", 3); n.Val() != 10 {
		t.Error(n)
	}

	_, err = d.Client.Put(ctx, "b", json.RawMessage(`{"at":{"bay":4},"l":[1,"x"],"f":1.50,"t":true,"z":null,"s":"\u00e9\n","d":"5"}`))
	must(t, err)
	want := "map[at:{\"bay\":4} d:5 f:1.50 l:[1,\"x\"] s:é\n t:true z:null]"
	if got := fmt.Sprint(c.HGetAll(ctx, "b").Val()); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	for _, name := range []string{"at", "f", "d"} {
		refused(t, c.HIncrBy(ctx, "b", name, 1).Err(), "hash value is not an integer")
	}
	refused(t, c.HSet(ctx, "b", "bin", "\xff").Err(), "fields and values must be UTF-8")
	refused(t, c.HGet(ctx, "\xffroster", "x").Err(), "a key is")
	refused(t, c.Del(ctx, "\xffroster").Err(), "a key is")
	refused(t, c.Set(ctx, "b", 1, 0).Err(), "unknown command 'set'")
}

func TestHDelNeitherCreatesNorDeletes(t *testing.T) {
	ctx, d, c := start(t)
	must(t, c.HDel(ctx, "a", "x").Err())
	wantDoc(t, d, "a", "")
	must(t, c.HSet(ctx, "a", "x", 1).Err())
	must(t, c.HDel(ctx, "a", "x").Err())
	wantDoc(t, d, "a", "{}")
	if n := c.Exists(ctx, "a"); n.Val() != 1 {
		t.Error(n)
	}
}

func TestExecIsAllOrNothing(t *testing.T) {
	ctx, d, c := start(t)
	must(t, c.HSet(ctx, "big", "text", strings.Repeat("x", api.MaxDocBytes-100)).Err())
	for name, spoil := range map[string]func(redis.Pipeliner){
		"refused when run":    func(p redis.Pipeliner) { p.HIncrBy(ctx, "big", "text", 1) },
		"refused when queued": func(p redis.Pipeliner) { p.Get(ctx, "a") },
		"too many commands":   func(p redis.Pipeliner) { p.Del(ctx, slices.Repeat([]string{"b"}, api.MaxBatchEdits)...) },
		"too large a reply":   func(p redis.Pipeliner) { p.HMGet(ctx, "big", slices.Repeat([]string{"text"}, 50_000)...) },
	} {
		p := c.TxPipeline()
		first := p.HSet(ctx, "a", "x", 1)
		spoil(p)
		if _, err := p.Exec(ctx); err == nil {
			t.Errorf("%s: EXEC succeeded", name)
		}
		refused(t, first.Err(), "EXECABORT")
		wantDoc(t, d, "a", "")
	}
}

// Each increment must be told a total of its own, as a ticket dispenser needs.
func TestConcurrentIncrementsGetDistinctTotals(t *testing.T) {
	ctx, _, c := start(t)
	const clients, each = 8, 500
	var told [clients*each + 1]atomic.Bool
	var group sync.WaitGroup
	for range clients {
		group.Go(func() {
			p := c.Pipeline()
			for range each {
				p.HIncrBy(ctx, "gate", "tickets", 1)
			}
			replies, _ := p.Exec(ctx)
			for _, reply := range replies {
				if n, err := reply.(*redis.IntCmd).Result(); err != nil || told[n].Swap(true) {
					t.Errorf("%v: an error, or a total that was told before", reply)
				}
			}
		})
	}
	group.Wait()
}

type countingBackend struct {
	Backend
	commits int
}

func (b *countingBackend) Transact(transactions []*store.Transaction) []api.View {
	b.commits++
	return b.Backend.Transact(transactions)
}

func TestPipelinedWritesShareACommitAndFailAlone(t *testing.T) {
	backend := &countingBackend{Backend: nodetest.Found(t).Node}
	got, _ := converse(t, backend, encode(
		[]string{"HSET", "a", "s", "x"}, []string{"HINCRBY", "a", "s", "1"}, []string{"HSET", "", "n", "1"},
		[]string{"HINCRBY", "a", "n", "2"}, []string{"HGET", "a", "n"}))
	want := ":1\r\n-ERR hash value is not an integer\r\n-ERR a key is 1 to 1024 bytes of UTF-8 (bad_key)\r\n:2\r\n$1\r\n2\r\n"
	if got != want || backend.commits != 1 {
		t.Errorf("%d commits answered %q, want one to answer %q", backend.commits, got, want)
	}
}

func TestExpireAtGoesByTheNodesTime(t *testing.T) {
	d := nodetest.Found(t)
	d.SetClock(-time.Hour)
	node := d.Node
	if time.Since(node.TimeOfDay()) < 59*time.Minute {
		t.Fatal("the node goes by this machine's time")
	}
	soon := fmt.Sprint(node.TimeOfDay().Add(30 * time.Minute).Unix())
	got, _ := converse(t, node, encode([]string{"HSET", "a", "f", "1"}, []string{"EXPIREAT", "a", soon}, []string{"EXISTS", "a"}))
	if got != ":1\r\n:1\r\n:1\r\n" {
		t.Errorf("a deadline that is still to come gave %q", got)
	}
}

func TestAHashThatIsFilledAgainHasNoDeadline(t *testing.T) {
	ctx, _, c := start(t)
	for _, fill := range []string{"HSET", "HSETNX", "HINCRBY", "HINCRBYFLOAT"} {
		for _, command := range [][]any{{"HSET", fill, "a", 1, "b", 1}, {"EXPIRE", fill, 3600}, {"HDEL", fill, "a"}, {fill, fill, "a", 1}, {"HDEL", fill, "a", "b"}} {
			must(t, c.Do(ctx, command...).Err())
		}
		if ttl := c.TTL(ctx, fill).Val(); ttl <= 0 {
			t.Errorf("%s: the hash lost its deadline before it was filled again", fill)
		}
		must(t, c.Do(ctx, fill, fill, "new", 1).Err())
		if ttl := c.TTL(ctx, fill).Val(); ttl != -1 {
			t.Errorf("%s: the new hash has %v to live", fill, ttl)
		}
	}
}

func TestScanAcrossConnections(t *testing.T) {
	ctx, _, c := start(t)
	other := connect(t, redis.Options{Addr: c.Options().Addr})
	var want []string
	for i := range 40 {
		must(t, c.HSet(ctx, fmt.Sprint("berth/", i), "x", 1).Err())
		must(t, c.HSet(ctx, fmt.Sprintf("crane/%02d", i), "x", 1).Err())
		if i%10 < 3 {
			want = append(want, fmt.Sprintf("crane/%02d", i))
		}
	}
	var got []string
	pages := 0
	for cursor := uint64(0); pages == 0 || cursor != 0; pages++ {
		keys, next, err := []*redis.Client{c, other}[pages%2].Scan(ctx, cursor, "crane/?[0-2]", 10).Result()
		must(t, err)
		got, cursor = append(got, keys...), next
	}
	if !slices.Equal(got, want) || pages != 4 {
		t.Errorf("%d pages gave %v, want 4, of cranes only, to give %v", pages, got, want)
	}
	refused(t, c.Scan(ctx, 17, "", 0).Err(), "invalid cursor")
}

func TestOldCursorsExpire(t *testing.T) {
	c := newCursors()
	first := fmt.Sprint(c.add("a"))
	for range maxCursors {
		if key, _ := c.find(first); key != "a" {
			t.Fatal("forgotten early")
		}
		c.add("b")
	}
	if _, ok := c.find(first); ok || len(c.keys) != maxCursors {
		t.Errorf("%d cursors are kept", len(c.keys))
	}
}

func TestViewIsThatOfTheLastRead(t *testing.T) {
	ctx, d, c := start(t)
	conn := c.Conn()
	defer conn.Close()
	read := func(want api.View) {
		t.Helper()
		view, err := conn.Do(ctx, "TIDELINE.VIEW").Result()
		must(t, err)
		stale := map[bool]int{true: 1}[want.Stale]
		if text := fmt.Sprintf("map[epoch:%d hash:%s stale:%d]", want.Epoch.Number, want.Epoch.Hash, stale); fmt.Sprint(view) != text {
			t.Errorf("the view is %v, want %s", view, text)
		}
	}
	nodetest.Converge(t, d, d)
	must(t, conn.HSet(ctx, "a", "x", 1).Err())
	_, before, err := d.Client.Get(ctx, "a")
	must(t, err)
	next, err := d.Client.Compact(ctx)
	must(t, err)
	read(before)
	nodetest.Converge(t, d, d)
	must(t, conn.HGet(ctx, "a", "x").Err())
	read(api.View{Epoch: api.Epoch{Number: next.Number, Hash: next.Hash}})
	if info := conn.Info(ctx).Val(); !strings.Contains(info, fmt.Sprintf("\r\nepoch:%d\r\n", next.Number)) {
		t.Errorf("INFO is %q", info)
	}
}

func TestJoiningNodeIsLoading(t *testing.T) {
	alpha := nodetest.Found(t)
	alpha.Stop()
	c := connect(t, redis.Options{Addr: serve(t, alpha.Join("beta").Node, Options{})})
	refused(t, c.HGet(t.Context(), "a", "x").Err(), "LOADING")
	refused(t, c.HSet(t.Context(), "a", "x", 1).Err(), "LOADING")
}

func TestRandomFields(t *testing.T) {
	ctx, _, c := start(t)
	must(t, c.HSet(ctx, "k", "a", 1, "b", 2, "c", 3).Err())
	seen := map[redis.KeyValue]bool{}
	pairs := c.HRandFieldWithValues(ctx, "k", -200).Val()
	for _, pair := range pairs {
		seen[pair] = true
	}
	if len(pairs) != 200 || len(seen) != 3 || !seen[redis.KeyValue{Key: "b", Value: "2"}] {
		t.Errorf("%d fields, of %v", len(pairs), seen)
	}
	if two := c.HRandField(ctx, "k", 2).Val(); len(two) != 2 || two[0] == two[1] {
		t.Errorf("got %v", two)
	}
	refused(t, c.HRandField(ctx, "k", -1<<40).Err(), "the reply would pass")
}

func TestWaitCountsOtherDepots(t *testing.T) {
	ctx, alpha, c := start(t)
	must(t, c.HSet(ctx, "k", "a", 1).Err())
	if got, err := c.Wait(ctx, 1, 50*time.Millisecond).Result(); got != 0 || err != nil {
		t.Errorf("alone, WAIT gave %d, %v", got, err)
	}
	beta := alpha.Join("beta")
	if got, err := c.Wait(ctx, 1, time.Minute).Result(); got != 1 || err != nil {
		t.Errorf("WAIT gave %d, %v", got, err)
	}
	wantDoc(t, beta, "k", `{"a":1}`)
}

func TestTokenIsHeldToItsPrefixes(t *testing.T) {
	ctx, d, admin := start(t)
	issued, err := d.Client.IssueToken(ctx, api.Token{Name: "gate", Role: "write", Prefixes: []string{"gate/"}})
	must(t, err)
	c := connect(t, redis.Options{Addr: admin.Options().Addr, Password: issued.Secret})
	must(t, c.HSet(ctx, "gate/1", "a", 1).Err())
	must(t, c.Scan(ctx, 0, "gate/*", 10).Err())
	refused(t, c.Del(ctx, "gate/1", "crane/1").Err(), "NOPERM")
	refused(t, c.HIncrByFloat(ctx, "crane/1", "a", 1).Err(), "NOPERM")
	refused(t, c.Scan(ctx, 0, "*", 10).Err(), "NOPERM")
	_, err = c.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.HGet(ctx, "crane/1", "a").Err() })
	refused(t, err, "NOPERM")
	must(t, d.Client.RevokeToken(ctx, "gate"))
	refused(t, c.HGet(ctx, "gate/1", "a").Err(), "NOAUTH")
}

func TestExpiry(t *testing.T) {
	ctx, d, c := start(t)
	wantTTL := func(low, high time.Duration) {
		t.Helper()
		if got := c.TTL(ctx, "k").Val(); got < low || got > high {
			t.Errorf("TTL is %v, want %v to %v", got, low, high)
		}
	}
	wantTTL(-2, -2)
	must(t, c.HSet(ctx, "k", "a", 1).Err())
	wantTTL(-1, -1)
	if c.ExpireGT(ctx, "k", time.Hour).Val() || !c.ExpireLT(ctx, "k", time.Hour).Val() || c.ExpireLT(ctx, "k", 2*time.Hour).Val() {
		t.Error("GT and LT were not obeyed")
	}
	must(t, c.HIncrBy(ctx, "k", "a", 1).Err())
	_, err := d.Client.Compact(ctx)
	must(t, err)
	wantTTL(50*time.Minute, time.Hour)
	must(t, c.PExpire(ctx, "k", 20*time.Millisecond).Err())
	nodetest.Eventually(t, "the key expires", func() bool { return c.Exists(ctx, "k").Val() == 0 })
	must(t, c.HSet(ctx, "k", "b", 1).Err())
	wantDoc(t, d, "k", `{"b":1}`)
	wantTTL(-1, -1)
}

// waitingNode calls a function before it makes any writes.
type waitingNode struct {
	Backend
	meanwhile func()
}

func (b waitingNode) Transact(transactions []*store.Transaction) []api.View {
	b.meanwhile()
	return b.Backend.Transact(transactions)
}

func TestAWriteThatWaitsFailsOnceItsTokenIsRevoked(t *testing.T) {
	ctx, d := t.Context(), nodetest.Found(t)
	issued, err := d.Client.IssueToken(ctx, api.Token{Name: "gate", Role: "write"})
	must(t, err)
	node := waitingNode{d.Node, func() { must(t, d.Client.RevokeToken(ctx, "gate")) }}
	if got, _ := converse(t, node, encode([]string{"AUTH", issued.Secret}, []string{"HSET", "k", "a", "1"})); !strings.HasPrefix(got, "+OK\r\n-NOAUTH") {
		t.Errorf("answered %q", got)
	}
	wantDoc(t, d, "k", "")
}

func TestADeadlineDoesNotMoveWhileItsCommandWaits(t *testing.T) {
	d := nodetest.Found(t)
	now := d.Node.TimeOfDay()
	soon, later := fmt.Sprint(now.Add(10*time.Second).UnixMilli()), fmt.Sprint(now.Add(time.Hour).UnixMilli())
	got, _ := converse(t, waitingNode{d.Node, func() { d.SetClock(20 * time.Second) }}, encode(
		[]string{"MULTI"},
		[]string{"HSET", "a", "f", "1"}, []string{"PEXPIREAT", "a", soon}, []string{"EXISTS", "a"},
		[]string{"HSET", "b", "f", "1"}, []string{"PEXPIREAT", "b", later}, []string{"PEXPIRETIME", "b"},
		[]string{"EXPIRE", "b", "3590", "LT"}, []string{"EXPIRE", "b", "3590", "GT"},
		[]string{"EXEC"},
	))
	if _, got, _ = strings.Cut(got, "*8\r\n"); got != ":1\r\n:1\r\n:0\r\n:1\r\n:1\r\n:"+later+"\r\n:0\r\n:1\r\n" {
		t.Errorf("with the deadline %s, EXEC answered %q", later, got)
	}
}

func TestHIncrByAnswersWithTheSumOfAWholeFloat(t *testing.T) {
	ctx, d, c := start(t)
	_, err := d.Client.Put(ctx, "a", json.RawMessage(`{"n":12.0}`))
	must(t, err)
	if n := c.HIncrBy(ctx, "a", "n", 1); n.Val() != 13 {
		t.Error(n)
	}
	wantDoc(t, d, "a", `{"n":13}`)
}

func TestExpireAtTakesAFarTime(t *testing.T) {
	ctx, _, c := start(t)
	must(t, c.HSet(ctx, "permit", "ship", "Ada").Err())
	must(t, c.Do(ctx, "EXPIREAT", "permit", 9_999_999_999).Err())
	if at, err := c.Do(ctx, "EXPIRETIME", "permit").Int64(); at != 9_999_999_999 {
		t.Errorf("it expires at %d: %v", at, err)
	}
}

// thinLink takes a megabit a second, by a clock of its own.
type thinLink struct {
	recorder
	left time.Duration
}

func (l *thinLink) SetWriteDeadline(at time.Time) error { l.left = time.Until(at); return nil }

func (l *thinLink) Write(b []byte) (int, error) {
	if fits := int(l.left.Seconds() * 125_000); fits < len(b) {
		n, _ := l.got.Write(b[:fits])
		return n, os.ErrDeadlineExceeded
	}
	return l.got.Write(b)
}

func TestAClientThatIsStillReadingIsNotDropped(t *testing.T) {
	const replyBytes = 10 << 20
	var link thinLink
	s := New(nil, Options{}).newSession(t.Context(), &link)
	s.out.bytes = make([]byte, replyBytes)
	if s.flush(); s.ended || link.got.Len() != replyBytes {
		t.Errorf("it got %d bytes of %d", link.got.Len(), replyBytes)
	}
}
