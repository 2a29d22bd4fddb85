package leafsim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/allowance"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// churn rewrites some of so many documents, with values of a size.
func (d *depot) churn(writes, docs, bytes int) {
	for range writes {
		d.write(api.Put, fmt.Sprint(d.Name, "/", d.s.rng.IntN(docs)), fmt.Sprintf(`{"v":%q}`, d.s.noise(bytes)))
	}
}

func TestLeavesOfOnePaceShareTheirRounds(t *testing.T) {
	t.Parallel()
	for _, pace := range []time.Duration{time.Second, 30 * time.Second} {
		s := found(t, 1)
		hub := s.hubs[0]
		busyFor := func(d time.Duration) {
			for range d / (500 * time.Millisecond) {
				hub.churn(20, 500, 20)
				if leaf := pick(s, s.leaves...); leaf.status().State != api.StateJoining {
					leaf.churn(1, 10, 20)
				}
				s.Run(500 * time.Millisecond)
			}
		}
		for i := range 12 {
			s.addLeaf(fmt.Sprint("ship", i), simnet.LEO, pace).start()
			busyFor(3 * time.Second)
		}
		busyFor(3 * pace)
		before := hub.r.Stats()
		busyFor(10 * pace)
		after := hub.r.Stats()
		if packed, sent := after.Rounds.Packed-before.Rounds.Packed, after.Leaves.Updates-before.Leaves.Updates; packed > 20 || sent < 110 || sent > 125 {
			t.Errorf("in ten paces of %v, twelve leaves had %d updates from %d rounds", pace, sent, packed)
		}
	}
}

func TestALeafIsNotSentBackWhatItWrites(t *testing.T) {
	s, ship := withShip(t, 0)
	s.addLeaf("other", simnet.LEO, 0)
	s.converge()
	ship.Received = simnet.Traffic{}
	for range 50 {
		ship.churn(1, 1000, 4000)
		s.hubs[1].churn(1, 10, 10)
		s.Run(time.Second)
	}
	if s.converge(); ship.Received.Total() > 15_000 {
		t.Errorf("it wrote 200 kB, and received %d bytes", ship.Received.Total())
	}
}

func TestOwnWritesLeaveAThinLinkDuringAFetch(t *testing.T) {
	s, ship := withShip(t, time.Minute)
	s.Isolate(ship.Node)
	s.hubs[2].churn(3000, 1<<30, 1000)
	s.compact()
	s.Run(time.Minute)
	ship.Path = thin
	s.Heal()
	s.await("the fetch has begun", 20*time.Second, func() bool { return ship.status().Rejoin != nil })
	var took []time.Duration
	for i := 0; ship.status().Epoch != s.hubs[2].status().Epoch; i++ {
		key := fmt.Sprint("hold/", i)
		ship.write(api.Put, key, `{"crane":7}`)
		took = append(took, s.awaitKey(s.hubs[2], key, time.Minute))
		s.Run(time.Duration(s.rng.IntN(500)) * time.Millisecond)
	}
	slices.Sort(took)
	if p99 := took[len(took)*99/100]; len(took) < 200 || p99 > 3*time.Second {
		t.Errorf("of %d writes, the 99th percentile took %v", len(took), p99)
	}
}

// The swarm writes five times what the link carries, and compacts faster than the leaf can fetch.
func TestLagIsBoundedOnALinkThatIsTooThin(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	ship := s.addLeaf("ship", thin, 0)
	s.converge()
	var worst [2]float64
	const seconds = 1800
	for i := range seconds {
		s.hubs[0].churn(27, 400, 2000)
		if s.Run(time.Second); i%60 == 0 {
			s.compact()
		}
		worst[2*i/seconds] = max(worst[2*i/seconds], ship.status().Leaf.AgeSeconds)
	}
	if worst[1] > 1.25*worst[0] || worst[1] > 400 {
		t.Errorf("the view was at worst %.0f s old in the first half, and %.0f s in the second", worst[0], worst[1])
	}
}

var hours = flag.Int("hours", 6, "how much of the month to play, before its end; all of it is 744")

// Unbudgeted, the leaf would use eight times as much. It is cut off for a tenth of the time.
func TestAMonthEndsOnItsBudget(t *testing.T) {
	t.Parallel()
	s := newSwarm(t, 1, simnet.Config{TickEvery: time.Second})
	month, end := allowance.MonthOf(s.Now())
	s.skew = end.Sub(s.Now()) - time.Duration(*hours)*time.Hour
	s.found(1)
	ship := s.addLeaf("ship", simnet.LEO, time.Minute)
	ship.leaf.MonthlyBytes = int64(*hours) * 160_000
	s.converge()
	var oldest float64
	for minute := 0; s.Now().Add(s.skew + 2*time.Minute).Before(end); minute++ {
		tenth := minute / (6 * *hours)
		s.hubs[0].churn(3+tenth%3*3, 6, 6000)
		if s.Run(time.Minute); minute%60 == 0 {
			s.compact()
		}
		if s.Heal(); tenth == 3 {
			s.Isolate(ship.Node)
		} else if tenth != 4 {
			oldest = max(oldest, ship.status().Leaf.AgeSeconds)
		}
	}
	share := float64(ship.billed[month]) / float64(ship.leaf.MonthlyBytes)
	if t.Logf("it used %.2f%% of its budget, and its view was at most %.0f s old", 100*share, oldest); share < 0.95 || share > 1.05 {
		t.Fail()
	}
}

// Each way, the changes need two minutes of a link that never lasts for more than twenty seconds.
func TestLargeChangesCrossALinkThatKeepsFailing(t *testing.T) {
	s, ship := withShip(t, time.Minute)
	s.Isolate(ship.Node)
	for _, d := range []*depot{ship, s.hubs[2]} {
		d.churn(20, 1<<30, 64_000)
		d.write(api.Put, "last of "+d.Name, `{}`)
	}
	ship.Path, ship.Sent, ship.Received = thin, simnet.Traffic{}, simnet.Traffic{}
	for range 12 {
		s.Run(30 * time.Second)
		s.Heal()
		s.Run(20 * time.Second)
		s.Isolate(ship.Node)
		ship.churn(1, 1<<30, 10)
		s.hubs[2].churn(1, 1<<30, 10)
	}
	if !ship.has("last of c") || !s.hubs[2].has("last of ship") {
		s.fatalf("they have not crossed, although the leaf has sent %d bytes and received %d", ship.Sent.Total(), ship.Received.Total())
	}
}

func TestALeafWithABudgetCatchesUpAsSoonAsItStarts(t *testing.T) {
	s, ship := withShip(t, 30*time.Minute)
	ship.stop(false)
	s.hubs[0].write(api.Put, "news", `{}`)
	s.Run(time.Minute)
	ship.leaf.MonthlyBytes = 1e9
	ship.start()
	s.await("it has caught up", 20*time.Second, func() bool {
		if ship.status().State == api.StatePaced && !ship.has("news") {
			s.fatalf("it calls itself paced")
		}
		return ship.has("news")
	})
}

// A round of over three seconds has the net effect, which at the full rate costs less than a full node's changes do.
func TestAtTheDefaultPaceALeafGetsNetEffectsAndIsNeverStale(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	ship := s.addLeaf("ship", simnet.GEO, 0)
	ship.leaf.Pace = 0
	s.converge()
	ship.Received = simnet.Traffic{}
	const writes, bytes = 600, 1000
	for range writes {
		s.hubs[0].churn(1, 5, bytes)
		if s.Run(200 * time.Millisecond); ship.status().Stale {
			s.fatalf("the leaf is stale")
		}
	}
	if got := ship.Received.Total(); got > writes*bytes/4 {
		t.Errorf("it received %d bytes", got)
	}
}
