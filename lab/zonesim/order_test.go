package zonesim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/lab/simnet"
	"github.com/tidewater-freight/tideline/lab/steps"
)

// chronicle is a history in which every write is made at the home itself, so that each state of the zone is known.
type chronicle struct {
	*history
	states map[string]bool
	last   string
}

func TestEveryScanIsAStateThatTheHomeHad(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*histories/4, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			thin := simnet.LEO
			thin.UplinkBytesPerSec = 60_000
			c := &chronicle{history: &history{swarm: found(t, seed, 5, thin, time.Millisecond)}, states: map[string]bool{"": true}}
			c.abridges = seed%2 == 0
			c.must(c.depots[0].open("a", false))
			c.converge(c.depots...)
			c.repeat(200*time.Millisecond, c.atTheHome(c.grant))
			c.repeat(20*time.Millisecond, c.look)
			c.repeat(4*time.Second, c.atTheHome(c.restartWithABacklog), c.atTheHome(c.moveOn), c.atTheHome(c.moveOn), c.atTheHome(c.losePermit), c.isolate, c.compactAt, c.compactAt)
			c.repeat(200*time.Millisecond, func(d *depot) { d.r.Homes().OpenZone(ctx, "a", false, func(api.Zone, error) {}) })
			c.Run(time.Minute)
			c.settling = true
			c.Run(15 * time.Second)
			c.converge(c.depots...)
			c.compact(c.depots[0])
			c.converge(c.depots...)
			for _, d := range c.depots {
				if state, listed := c.stateAt(d), d.quarantine(); state != c.last || len(listed) > 0 || len(c.states) < 2 {
					t.Errorf("after %d states, %s shows %s and quarantines %q; the home had %s", len(c.states), d.Name, state, listed, c.last)
				}
			}
		})
	}
}

func (c *chronicle) atTheHome(do func(*depot)) func(*depot) {
	return func(*depot) {
		for _, d := range c.depots {
			if !d.awake() {
				continue
			}
			if _, _, err := d.r.Homes().Read(ctx, crane); api.CodeOf(err) == api.CodeNotFound {
				do(d)
				return
			}
		}
	}
}

func (c *chronicle) stateAt(d *depot) string {
	page, err := d.r.Front().Scan(ctx, api.Query{Prefix: "@home/a/", Limit: api.MaxPageLimit})
	c.must(err)
	var state strings.Builder
	for _, doc := range page.Docs {
		fmt.Fprintf(&state, "%s=%s ", doc.Key, doc.Doc)
	}
	return state.String()
}

func (c *chronicle) grant(d *depot) {
	c.numbers++
	key, doc := fmt.Sprint("@home/a/", c.rng.IntN(3)), fmt.Sprintf(`{"f%d":%d}`, c.rng.IntN(3), c.numbers)
	count := api.Edit{Op: api.Increment, Key: key, Doc: []byte(doc)}
	_, err := d.r.Homes().Write(ctx, []api.Edit{pick(c.swarm, put(key, doc), patch(key, doc), patch(key, doc), count, count, release(key))}, "")
	c.must(err)
	c.last = c.stateAt(d)
	c.states[c.last] = true
	c.tracef("%s has %s", d.Name, c.last)
}

func (c *chronicle) look(d *depot) {
	if state := c.stateAt(d); !c.states[state] {
		c.t.Fatalf("at %v, %s shows what no home ever had: %s", c.Elapsed(), d.Name, state)
	}
}

func (c *chronicle) moveOn(d *depot) {
	d.r.Homes().Move(ctx, "a", pick(c.swarm, c.depots...).Name, func(api.Zone, error) {})
}

func (c *chronicle) losePermit(d *depot) {
	d.stop(false)
	d.disk.Lose("permit")
	d.start()
}

func (c *chronicle) restartWithABacklog(d *depot) {
	c.Isolate(d.Node)
	d.writeBacklog()
	c.After(2*time.Second, func() {
		d.stop(c.rng.IntN(2) == 0)
		d.start()
		c.After(c.spell(), c.Heal)
	})
}

// writeBacklog writes 300 kB that do not compress, outside any zone.
func (d *depot) writeBacklog() {
	noise := make([]byte, 3000)
	source := rand.NewChaCha8([32]byte{byte(d.s.rng.Uint32())})
	for i := range 100 {
		_, _ = source.Read(noise) // it never fails
		d.s.must(d.writeAsOldRelease(put(fmt.Sprint("noise/", d.Name, i), fmt.Sprintf(`{"noise":"%x"}`, noise))))
	}
}

func TestAReceiptNamesTheGrantsOfAnEarlierStart(t *testing.T) {
	s, a, _, _ := opened(t)
	s.compact(a)
	a.expect("", "", put(crane, `{"ship":"Ada","state":"leaving"}`))
	s.converge(s.depots...)
	s.compact(a)
	earlier := a.r.Store().Writer()
	a.expect("", "", put(crane, `{"ship":"Bea","state":"expected"}`))
	a.stop(false)
	a.start()
	if r := a.expect("", "", put(crane, `{"ship":"Bea","state":"moored"}`)); !strings.Contains(r.Change, earlier.String()) {
		t.Errorf("the change %s leaves out the one that wrote the ship", r.Change)
	}
	s.converge(s.depots...)
	s.compact(a)
	s.converge(s.depots...)
	a.expect("", "", patch(crane, `{"state":"leaving"}`))
	if own := a.r.Store().TakeOwn(); len(own) != 1 || strings.Contains(own[0].Rows, crdt.TxnPrefix) {
		t.Errorf("after an epoch, a grant is not a plain write: %+v", own)
	}
}

func TestWatchersHearOfWhatANewTermTakesAway(t *testing.T) {
	s, a, b, _ := opened(t)
	witness := s.depots[4]
	witness.stop(false)
	witness.hub = watch.NewHub()
	s.converge(s.depots...)
	s.takeOverFromAnIsland()
	a.expect("", "", take(crane, `{"ship":"Ada"}`))
	s.await("the witness shows the late grant", func() bool { return witness.get(crane).Doc != nil })
	w, _, err := witness.hub.Subscribe("@home/a/", "")
	s.must(err)
	term, err := b.r.Store().Runs(ctx, []clock.Dot{{Writer: b.r.Store().Writer(), Seq: witness.r.Store().Seq(b.r.Store().Writer())}})
	s.must(err)
	s.must(witness.r.Store().Apply(term))
	witness.shows(crane, "")
	if heard := fmt.Sprint(w.Poll()); !strings.Contains(heard, crane) {
		t.Errorf("a watcher hears only %s", heard)
	}
}

func TestABusyKeyCostsItsHomeNoMoreEachTime(t *testing.T) {
	steps.LinearIn(t, "internal/crdt", 300, func(rounds int) {
		s := found(t, 1, 1, simnet.LAN, time.Millisecond)
		a := s.depots[0]
		s.must(a.open("a", false))
		s.roomy = true
		a.stop(false)
		a.start()
		for range rounds {
			a.expect("", "", take(crane, `{"ship":"Ada"}`))
			a.expect("", "", api.Edit{Op: api.Increment, Key: crane, Doc: []byte(`{"moves":1}`)})
			a.expect("", "", release(crane))
			a.expect("", "", api.Edit{Op: api.Increment, Key: "@home/a/stock", Doc: []byte(`{"n":1}`)})
		}
	})
}

// takeOverFromAnIsland has the second of five depots succeed the first, which goes on granting for the fifth.
func (s *swarm) takeOverFromAnIsland() {
	s.t.Helper()
	nodes, b := s.Nodes(), s.depots[1]
	s.Partition([]*simnet.Node{nodes[0], nodes[4]}, nodes[1:4])
	s.Run(20 * time.Second)
	b.remove("a")
	s.converge(s.depots[1:4]...)
	s.must(b.open("a", true))
	s.converge(s.depots[1:4]...)
}

func (d *depot) remove(name string) {
	d.s.t.Helper()
	_, err := result(d.s, func(done func(bool, error)) { d.r.RemoveMember(name, func(err error) { done(true, err) }) })
	d.s.must(err)
}

func TestNoVersionReturnsInAZone(t *testing.T) {
	s, a, b, _ := opened(t)
	seen := map[string]bool{a.expect("", "", put(crane, `{"tons":40}`)).Version: true}
	last := ""
	for _, then := range []func(){func() { a.stop(false) }, func() { s.compact(a) }, func() { s.compact(a) }} {
		for range 30 {
			for _, e := range []api.Edit{patch(crane, `{"holder":"Ada"}`), patch(crane, `{"holder":null}`), add(crane, `{"n":1}`), put(crane, `{"tons":40}`)} {
				if last = a.expect("", "", e).Version; seen[last] {
					t.Fatalf("the %s of %s brings a version back", e.Op, e.Doc)
				}
				seen[last] = true
			}
		}
		then()
		if s.converge(s.depots...); a.get(crane).Version != last || b.get(crane).Version != last {
			t.Fatal("the version has changed with no write")
		}
	}
}
