package zonesim

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func floored(floor int64, key, amounts string) api.Edit {
	return api.Edit{Op: api.Increment, Key: key, Doc: []byte(amounts), Min: &floor}
}

// The home sells twice a second. Two depots, each a round trip of 600 ms away, sell as fast as they are answered.
func TestFarDepotsSellBesideABusyHomeAndNothingIsOversold(t *testing.T) {
	t.Parallel()
	s := found(t, 1, 3, simnet.Path{Delay: 300 * time.Millisecond}, time.Millisecond)
	home := s.depots[0]
	s.must(home.open("a", false))
	home.expect("", "", put(stock, `{"salmon":300}`))
	s.converge(s.depots...)

	sold, soldOut, waiting := map[string]int{}, map[string]bool{}, map[string]bool{}
	var slowest time.Duration
	for step := 0; len(soldOut) < len(s.depots); step++ {
		for _, d := range s.depots {
			if soldOut[d.Name] || waiting[d.Name] || d == home && step%10 != 0 {
				continue
			}
			began := s.Elapsed()
			waiting[d.Name] = true
			d.send([]api.Edit{floored(0, stock, `{"salmon":-1}`)}, fmt.Sprint(d.Name, step), func(_ api.Receipt, err error) {
				waiting[d.Name], slowest = false, max(slowest, s.Elapsed()-began)
				if api.CodeOf(err) == api.CodePreconditionFailed {
					soldOut[d.Name] = true
					return
				}
				s.must(err)
				sold[d.Name]++
			})
		}
		s.Run(50 * time.Millisecond)
	}
	t.Logf("sold %v; the slowest answer took %v", sold, slowest)
	if sold["a"]+sold["b"]+sold["c"] != 300 || min(sold["b"], sold["c"]) < 75 {
		t.Fatalf("of 300, the depots sold %v", sold)
	}
	s.converge(s.depots...)
	s.depots[2].shows(stock, `{"salmon":0}`)
}

func TestAFloorJudgesEachCounterThatItNames(t *testing.T) {
	_, a, b, _ := opened(t)
	a.expect("", "", put(stock, `{"cod":-5,"fresh":{"a.b":2},"huge":9223372036854775806}`))
	for amounts, field := range map[string]string{`{"fresh":{"a.b":-3}}`: `fresh.a\.b`, `{"huge":-1,"new":-1}`: "new", `{"cod":4}`: "cod"} {
		_, err := b.write("", floored(0, stock, amounts))
		if problem, _ := errors.AsType[*api.Error](err); api.CodeOf(err) != api.CodePreconditionFailed || problem.Field != field {
			t.Fatalf("%s got %+v", amounts, problem)
		}
	}
	b.expect(api.CodePreconditionFailed, "", floored(math.MaxInt64, stock, `{"huge":0}`))
	b.expect("", "", floored(math.MaxInt64, stock, `{"huge":1}`))
	b.expect("", "", lasting(floored(0, stock, `{"fresh":{"a.b":-2}}`), "1h"))
	b.expect("", "", floored(-6, stock, `{"cod":-1}`))
	b.expect(api.CodePreconditionFailed, "", floored(0, "@home/a/none", `{"n":-1}`))
	a.shows(stock, `{"cod":-6,"fresh":{"a.b":0},"huge":9223372036854775807}`)
	a.shows("@home/a/none", "")

	b.expect(api.CodeBadRequest, "", floored(0, "stock", `{"n":1}`))
	b.expect(api.CodeBadRequest, "", api.Edit{Op: api.Patch, Key: stock, Doc: []byte(`{}`), Min: new(int64(0))})
}

func TestAFloorRefusesItsWholeBatchAndEveryRepeat(t *testing.T) {
	s, a, b, c := opened(t)
	a.expect("", "", put(stock, `{"n":3}`))
	sale, order := floored(0, stock, `{"n":-2}`), put("@home/a/order", `{}`)
	b.expect(api.CodePreconditionFailed, "short", order, sale, sale)
	a.shows(order.Key, "")
	first := b.expect("", "sale", sale)
	if again := c.expect("", "sale", sale); again.Change != first.Change {
		t.Fatalf("a repeat was the change %s, and not %s", again.Change, first.Change)
	}
	c.expect(api.CodeIdempotencyMismatch, "sale", floored(-1, stock, `{"n":-2}`))

	a.expect("", "", patch(stock, `{"n":100}`))
	_, err := a.move("a", c)
	s.must(err)
	b.expect(api.CodePreconditionFailed, "short", order, sale, sale)
	b.expect("", "", order, sale, sale)
	c.shows(stock, `{"n":96}`)
}

func BenchmarkFloor(b *testing.B) {
	for _, counters := range []int{1, 10_000} {
		for name, floor := range map[string]*int64{"without": nil, "with": new(int64(0))} {
			b.Run(fmt.Sprint(counters, "-counters/", name), func(b *testing.B) {
				s := found(b, 1, 1, simnet.LAN, time.Millisecond)
				home, doc := s.depots[0], map[string]int{}
				s.must(home.open("a", false))
				for i := range counters {
					doc[fmt.Sprint("n", i)] = 1e9
				}
				text, _ := json.Marshal(doc)
				home.expect("", "", put(stock, string(text)))
				for b.Loop() {
					home.expect("", "", api.Edit{Op: api.Increment, Key: stock, Doc: []byte(`{"n0":-1}`), Min: floor})
				}
			})
		}
	}
}
