package resp

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/server/budget"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/nodetest"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// seeing runs each step as the store would, on one document.
func seeing(t *testing.T, r *request, doc string) {
	for _, step := range r.Steps {
		_, err := step.See([]byte(doc))
		must(t, err)
	}
}

// Steps run while all writers wait. Matching costs the pattern's length times the names'.
func TestAStepMatchesNoPatternAgainstItsDocument(t *testing.T) {
	r := &request{reply: reply{share: new(budget.New(0).Share())}}
	must(t, r.plan(commands["hscan"], []string{"k", "0", "MATCH", "*a"}))
	seeing(t, r, `{"matched-a":1}`)
	if answer := string(r.answers[0].bytes); strings.Contains(answer, "matched") {
		t.Errorf("the step has answered already: %q", answer)
	}
}

func TestPostponedAnswersTakeTheirPlacesInATransaction(t *testing.T) {
	ctx, _, c := start(t)
	replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
		p.HSet(ctx, "k", "aa", "1", "b", "2")
		p.HScan(ctx, "k", 0, "a*", 0)
		p.HSet(ctx, "k", "ab", "3")
		p.HScan(ctx, "k", 0, "*b", 0)
		p.HLen(ctx, "k")
		return nil
	})
	must(t, err)
	first, _ := replies[1].(*redis.ScanCmd).Val()
	second, _ := replies[3].(*redis.ScanCmd).Val()
	if got := fmt.Sprint(first, second, replies[4].(*redis.IntCmd).Val()); got != "[aa 1] [ab 3 b 2] 3" {
		t.Errorf("got %s", got)
	}
}

func TestRepliesAndTransactionsShareTheNodesBudget(t *testing.T) {
	ctx, d, shared := t.Context(), nodetest.Found(t), budget.New(8<<20)
	c := connect(t, redis.Options{Addr: serve(t, d.Node, Options{Budget: shared}), PoolSize: 1})
	large := strings.Repeat("x", 30_000)
	must(t, c.HSet(ctx, "k", "a", large).Err())
	read := func() error { return c.HMGet(ctx, "k", strings.Fields(strings.Repeat("a ", 20))...).Err() }
	queue := func() error {
		_, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for range 20 {
				p.HSet(ctx, "queued", "a", large)
			}
			return nil
		})
		return err
	}

	others := shared.Share()
	must(t, others.Grow(4<<20))
	refused(t, read(), "TRYAGAIN")
	if queue() == nil {
		t.Error("a large transaction was queued with no memory left")
	}
	wantDoc(t, d, "queued", "")
	must(t, c.HLen(ctx, "k").Err())
	others.Release()
	for range 10 { // each gives its memory back
		must(t, read())
		must(t, queue())
	}
}

func TestATransactionOfManySetsReadsAWideHashOnce(t *testing.T) {
	steps.Linear(t, 120, func(n int) {
		ctx, _, c := start(t)
		wide := map[string]any{}
		for i := range n {
			wide[fmt.Sprint("old", i)] = 1
		}
		must(t, c.HSet(ctx, "k", wide).Err())
		replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for i := range n {
				p.HSet(ctx, "k", "old0", i, fmt.Sprint("new", i/2), i)
			}
			return nil
		})
		must(t, err)
		for i, reply := range replies {
			if added := reply.(*redis.IntCmd).Val(); added != int64(1-i%2) {
				t.Fatalf("command %d added %d fields", i, added)
			}
		}
		if last := c.HGet(ctx, "k", "old0").Val(); last != fmt.Sprint(n-1) || c.HLen(ctx, "k").Val() != int64(n+n/2) {
			t.Errorf("the last value set is %s", last)
		}
	})
}

func TestATransactionOfManyIncrementsAndReadsReadsAWideHashOnceForEachKind(t *testing.T) {
	steps.Linear(t, 120, func(n int) {
		ctx, _, c := start(t)
		wide := map[string]any{}
		for i := range n {
			wide[fmt.Sprint(i)] = 10
		}
		must(t, c.HSet(ctx, "k", wide).Err())
		replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for i := range n {
				p.HIncrBy(ctx, "k", fmt.Sprint(i/2), 1)
			}
			for i := range n {
				p.HGet(ctx, "k", fmt.Sprint(i))
			}
			return nil
		})
		must(t, err)
		for i := range n {
			sum, read := replies[i].(*redis.IntCmd).Val(), replies[n+i].(*redis.StringCmd).Val()
			if want := []string{"12", "10"}[2*i/n]; sum != int64(11+i%2) || read != want {
				t.Fatalf("increment %d gave %d, and read %[1]d gave %[3]s", i, sum, read)
			}
		}
	})
}

func TestATransactionThatTakesTurnsBetweenWideHashesReadsEachOnce(t *testing.T) {
	steps.Linear(t, 120, func(n int) {
		ctx, _, c := start(t)
		wide := map[string]any{}
		for i := range n {
			wide[fmt.Sprint(i)] = i
		}
		must(t, errors.Join(c.HSet(ctx, "a", wide).Err(), c.HSet(ctx, "b", wide).Err()))
		replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for i := range n {
				p.HGet(ctx, "a", fmt.Sprint(i))
				p.HIncrBy(ctx, "b", fmt.Sprint(i), 1)
			}
			return nil
		})
		must(t, err)
		for i := range n {
			if read, sum := replies[2*i].(*redis.StringCmd).Val(), replies[2*i+1].(*redis.IntCmd).Val(); read != fmt.Sprint(i) || sum != int64(i+1) {
				t.Fatalf("read %d gave %s, and increment %[1]d gave %[3]d", i, read, sum)
			}
		}
	})
}

// The store starts a slow transaction again, and so shows its first steps their documents twice.
func TestASlowTransactionAnswersEachCommandOnce(t *testing.T) {
	ctx, _, c := start(t)
	must(t, c.HSet(ctx, "k", "text", strings.Repeat("x", 1_000_000)).Err())
	const rounds = 10
	replies, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
		for range rounds {
			p.HIncrBy(ctx, "k", "n", 1)
			p.Exists(ctx, "k", "absent", "k")
			p.HScan(ctx, "k", 0, "n*", 0)
		}
		return nil
	})
	must(t, err)
	for i := range rounds {
		scanned, _ := replies[3*i+2].(*redis.ScanCmd).Val()
		got := fmt.Sprint(replies[3*i].(*redis.IntCmd).Val(), replies[3*i+1].(*redis.IntCmd).Val(), scanned)
		if want := fmt.Sprintf("%d 2 [n %[1]d]", i+1); got != want {
			t.Errorf("round %d gave %s, and not %s", i, got, want)
		}
	}
}

func TestAnIncrementThatOverflowsIsRefusedAmongOthers(t *testing.T) {
	ctx, d, c := start(t)
	must(t, c.HSet(ctx, "k", "n", 1).Err())
	for _, amounts := range [][]int64{{math.MaxInt64, -5}, {math.MaxInt64 - 1, math.MaxInt64, 5}, {math.MinInt64, -2}} {
		_, err := c.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for _, amount := range amounts {
				p.HIncrBy(ctx, "k", "n", amount)
			}
			return nil
		})
		refused(t, err, "EXECABORT")
	}
	wantDoc(t, d, "k", `{"n":1}`)
}

// slowReads is a node at which each document takes a second to read.
type slowReads struct {
	Backend
	made int
}

func (b *slowReads) Look(steps []store.Step) (api.View, error) {
	for _, step := range steps {
		time.Sleep(time.Second)
		b.made++
		if _, err := step.See(nil); err != nil {
			return api.View{}, err
		}
	}
	return api.View{}, nil
}

// Such reads take turns with every GET at the node.
func TestATransactionOfSlowReadsIsCutShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 10
		node := new(slowReads)
		s := New(node, Options{}).newSession(t.Context(), nil)
		r := s.newRequest()
		for i := range reads {
			must(t, r.plan(commands["hlen"], []string{fmt.Sprint(i)}))
		}
		s.submit(r)
		if answer := string(s.out.bytes); node.made == reads || !strings.Contains(answer, "split them") {
			t.Errorf("%d reads were made, and the answer is %q", node.made, answer)
		}
	})
}
