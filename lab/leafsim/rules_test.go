package leafsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// requireAtLeast sets the rule that documents under in/ have a v of at least some number.
func (d *depot) requireAtLeast(v int) error {
	return d.r.Rules().Put(ctx, "schema", api.RuleSpec{Prefix: "in/", Require: fmt.Appendf(nil, `{"v":{"$gte":%d}}`, v)})
}

// schema returns that rule and its number, which is zero if the node has none to show.
func (d *depot) schema() (api.Rule, int) {
	list, _ := d.r.Rules().List(ctx)
	i := slices.IndexFunc(list.Rules, func(r api.Rule) bool { return r.Name == "schema" })
	if i < 0 {
		return api.Rule{}, 0
	}
	return list.Rules[i], int(gjson.GetBytes(list.Rules[i].Require, "v.$gte").Int())
}

func (d *depot) putVersion(key string, v int) (api.Receipt, error) {
	return d.r.Front().Write(ctx, []api.Edit{{Op: api.Put, Key: key, Doc: fmt.Appendf(nil, `{"v":%d}`, v)}}, "")
}

func (s *swarm) awaitWaitingFor(at *depot, v int, sites ...string) time.Duration {
	s.t.Helper()
	return s.await(fmt.Sprintf("%s waits only for %q", at.Name, sites), 2*time.Minute, func() bool {
		r, shown := at.schema()
		return shown == v && slices.Equal(r.WaitingFor, sites)
	})
}

// migration is a swarm under faults, whose rule keeps getting stricter while its sites keep writing in old ways.
type migration struct {
	*swarm
	latest int
	writes []versioned
	// wiped sites may have lost writes, and rules that they had reported.
	wiped   map[*depot]bool
	cleared int // how often a site with an unchecked write was found to have left the list
}

type versioned struct {
	by     *depot
	v      int
	change clock.Dot
}

func TestRuleHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+(*histories+1)/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSwarm(t, seed, simnet.Config{TickEvery: 50 * time.Millisecond, JobTime: []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond}[seed%3]})
			s.found(pick(s, 3, 4))
			s.addLeaf("ada", simnet.LEO, pick(s, 0, 10*time.Second))
			s.addLeaf("brage", pick(s, simnet.GEO, thin), 0).enroll(in, in)
			s.converge()
			(&migration{swarm: s, wiped: map[*depot]bool{}}).play()
		})
	}
}

func (m *migration) play() {
	for i := range 500 {
		m.disturb()
		if d := pick(m.swarm, m.all()...); d.awake() {
			m.write(d, fmt.Sprint("in/", i))
		}
		m.Run(step)
		m.check()
	}
	m.Heal()
	m.converge()
	m.latest++
	m.must(m.hubs[0].requireAtLeast(m.latest))
	for _, d := range append(slices.Clone(m.hubs), m.leaves[0]) {
		m.awaitWaitingFor(d, m.latest)
	}
	if m.check(); m.cleared == 0 {
		m.fatalf("nothing was checked")
	}
}

func (m *migration) disturb() {
	switch d, roll := pick(m.swarm, m.all()...), m.rng.IntN(200); {
	case roll < 4:
		m.Isolate(d.Node)
	case roll < 8:
		m.Heal()
	case roll < 13:
		d.stop(m.rng.IntN(2) == 0)
	case roll < 14 && d.isLeaf():
		d.wipe()
		m.wiped[d] = true
	case roll < 60:
		d.start()
	case !d.awake() || d.isLeaf():
	case roll < 64:
		d.r.Compact(func(epoch.ID, error) {})
	case roll < 70:
		if _, shown := d.schema(); shown == m.latest && d.requireAtLeast(shown+1) == nil {
			m.latest++
		}
	}
}

func (m *migration) write(d *depot, key string) {
	v := m.latest - m.rng.IntN(2)
	_, enforced := d.schema()
	r, err := d.putVersion(key, v)
	if broken := api.CodeOf(err) == api.CodeRuleBroken; (err == nil || broken) && broken != (enforced > 0 && v < enforced) {
		m.fatalf("%s shows the rule %d, and answers a write of %d with %v", d.Name, enforced, v, err)
	}
	if changes, _ := front.ParseChange(r.Change); err == nil {
		m.writes = append(m.writes, versioned{d, v, changes[0]})
	}
}

// check holds each node to its word: it has every write that breaks its rule, from any site that it does not wait for.
func (m *migration) check() {
	for _, d := range m.all() {
		if !d.awake() || d.share.IsPartial() {
			continue
		}
		r, v := d.schema()
		for _, w := range m.writes {
			if v == 0 || w.v >= v || m.wiped[w.by] || slices.Contains(r.WaitingFor, w.by.Name) {
				continue
			}
			if m.cleared++; !d.r.Store().Shows(w.change) {
				m.fatalf("%s waits for %q under the rule %d, and lacks %s's change %s, which wrote %d", d.Name, r.WaitingFor, v, w.by.Name, w.change, w.v)
			}
		}
	}
}

func TestARuleWaitsForABacklogFromBeforeARestart(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	hub, ship := s.hubs[0], s.addLeaf("ship", thin, 0).enroll(in, in)
	s.converge()
	s.Isolate(ship.Node)
	for i := range 40 {
		ship.write(api.Put, fmt.Sprint("in/", i), fmt.Sprintf(`{"photo":%q}`, s.noise(10_000)))
	}
	ship.stop(false)
	ship.start()
	s.must(hub.requireAtLeast(1))
	s.awaitWaitingFor(hub, 1, "ship")

	s.Heal()
	s.await("the ship has the rule", time.Minute, func() bool { _, v := ship.schema(); return v == 1 })
	s.Run(10 * time.Second)
	if r, _ := hub.schema(); hub.has("in/39") || r.Settled {
		s.fatalf("the backlog has come already, or is not waited for: %+v", r)
	}
	s.awaitWaitingFor(hub, 1)
	if !hub.has("in/39") {
		s.fatalf("the rule is settled without the backlog")
	}

	s.Isolate(ship.Node)
	s.compact()
	hub.stop(true)
	hub.start()
	s.must(hub.requireAtLeast(1))
	if r, _ := hub.schema(); !r.Settled {
		s.fatalf("after an epoch and a restart, the same rule waits for %q", r.WaitingFor)
	}
	s.must(hub.requireAtLeast(2))
	s.awaitWaitingFor(hub, 2, "ship")
	s.must(hub.r.Front().RemoveMember(ctx, "ship", true))
	s.awaitWaitingFor(hub, 2)
}

func TestASiteThatHasLostItsEarlierWritesIsNotAwaitedForEver(t *testing.T) {
	t.Parallel()
	s := found(t, 1)
	hub, ship := s.hubs[0], s.addLeaf("ship", thin, 0)
	s.converge()
	ship.write(api.Put, "in/photo", fmt.Sprintf(`{"photo":%q}`, s.noise(900_000)))
	s.must(hub.requireAtLeast(1))
	s.await("the ship has reported", time.Minute, func() bool { return hub.hasReportOf(ship) })
	s.awaitWaitingFor(hub, 1, "ship")
	ship.wipe()
	ship.start()
	s.awaitWaitingFor(hub, 1)
}

func (d *depot) hasReportOf(site *depot) bool {
	v, err := d.r.Store().View()
	d.s.must(err)
	defer v.Close()
	doc, err := v.Stored("\xffenforcing/" + site.Name)
	d.s.must(err)
	return doc.Doc != nil
}

func TestAPartialLeafIsToldOnlyItsOwnRulesAndWritesNothingToReport(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, nil)
	hub := s.hubs[0]
	s.must(hub.r.Rules().Put(ctx, secret, api.RuleSpec{Prefix: secret + "/", Require: []byte(`{"` + secret + `":1}`)}))
	s.must(hub.requireAtLeast(1))
	s.await("both are settled", time.Minute, func() bool {
		list, err := hub.r.Rules().List(ctx)
		return err == nil && list.Rules[0].Settled && list.Rules[1].Settled
	})
	list, err := ship.r.Rules().List(ctx)
	if s.must(err); len(list.Rules) != 1 || list.Rules[0].Settled || list.Rules[0].WaitingFor != nil {
		s.fatalf("the ship lists %+v", list.Rules)
	}

	// Epochs, restarts and dropping a rule add nothing to any report.
	s.must(hub.r.Rules().Delete(ctx, secret))
	s.converge()
	before := hub.status().Clock
	ship.stop(true)
	s.converge()
	s.Run(time.Minute)
	if made := ship.r.Store().Seq(ship.r.Store().Writer()); made > 0 || hub.status().Clock != before {
		s.fatalf("the ship has made %d changes, and the swarm's clock has gone from %s to %s", made, before, hub.status().Clock)
	}
}

func TestAnUpstreamThatLacksARuleDoesNotTakeItAway(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	first := s.hubs[0]
	s.Partition([]*simnet.Node{first.Node}, []*simnet.Node{s.hubs[1].Node, s.hubs[2].Node})
	s.must(first.requireAtLeast(1))
	s.await("the ship has the rule", 5*time.Second, func() bool { _, v := ship.schema(); return v == 1 })
	s.Isolate(first.Node)
	s.await("it has another upstream", time.Minute, func() bool { return !slices.Contains([]string{"", first.Name}, ship.status().Leaf.Upstream) })
	s.Run(10 * time.Second)
	if _, err := ship.putVersion("in/1", 0); api.CodeOf(err) != api.CodeRuleBroken {
		s.fatalf("an old write got %v", err)
	}
}
