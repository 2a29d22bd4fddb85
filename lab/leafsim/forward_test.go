package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestAClaimFollowsThePartialLeafsOwnWrites(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	ship.Path = thin
	ship.write(api.Put, "in/photo", fmt.Sprintf(`{"v":%q}`, s.noise(20_000)))
	ship.write(api.Put, "in/berth", `{}`)
	ship.expectForwarded(claimOf("in/berth", ""), api.CodePreconditionFailed)
	ship.write(api.Delete, "in/berth", ``)
	ship.expectForwarded(claimOf("in/berth", "once"), "")

	ship.write(api.Put, "in/photo", fmt.Sprintf(`{"v":%q}`, s.noise(500_000)))
	ship.write(api.Put, "in/crane", `{}`)
	ship.expectForwarded(claimOf("in/crane", ""), api.CodeUnavailable)
	ship.expectForwarded(claimOf("in/untouched", ""), "")
}

// withClaimOnAnIsland returns a swarm of five. Its first two are cut off, with a claim that the leaf has acknowledged. The leaf is now with the rest.
func withClaimOnAnIsland(t *testing.T) (*swarm, *depot) {
	t.Parallel()
	s := found(t, 5)
	island := simnet.Machines(s.hubs[:2]...)
	ship := s.addLeaf("ship", simnet.LEO, 0, s.hubs[0], s.hubs[2]).enroll(in, in)
	s.converge()
	s.Partition(island, simnet.Machines(s.hubs[2:]...))
	ship.expectForwarded(claimOf("in/berth", ""), "")
	s.awaitKey(ship, "in/berth", time.Second)
	s.Partition(island, simnet.Machines(ship))
	s.hubs[2].write(api.Put, "in/later", `{}`)
	ship.restart()
	if s.Run(3 * time.Minute); !ship.has("in/berth") || !ship.status().Stale || !ship.hasAlarm(api.AlarmLagging) {
		s.fatalf("the leaf must show its claim, and say that it is stale, and why")
	}
	ship.expectForwarded(claimOf("in/berth", ""), api.CodeUnavailable)
	ship.write(api.Put, "in/plain", `{}`)
	s.awaitKey(s.hubs[3], "in/plain", 5*time.Second)
	return s, ship
}

func TestAPartialLeafKeepsItsClaimUntilItTurnsUpOrIsLost(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *swarm, holder *depot){
		"healed":  func(s *swarm, _ *depot) { s.Heal() },
		"removed": func(s *swarm, d *depot) { s.must(s.hubs[2].r.Front().RemoveMember(ctx, d.Name, true)) },
		"wiped":   func(s *swarm, d *depot) { d.wipe(); d.start(); s.Heal() },
	} {
		t.Run(name, func(t *testing.T) {
			s, ship := withClaimOnAnIsland(t)
			end(s, s.hubs[0])
			end(s, s.hubs[1])
			if s.awaitKey(ship, "in/later", 2*time.Minute); ship.has("in/berth") != (name == "healed") || ship.hasAlarm(api.AlarmLagging) {
				s.fatalf("the leaf does not show what the swarm has")
			}
		})
	}
}

func TestARepeatTakesEffectOnceWhateverDiskItsDepotHas(t *testing.T) {
	t.Parallel()
	for name, want := range map[string]api.Code{"own": "", "never arrived": "", "empty": api.CodeOutcomeUnknown, "old": api.CodeOutcomeUnknown} {
		t.Run(name, func(t *testing.T) {
			s, ship := withPartialShip(t, 0, in, in)
			a := s.hubs[0]
			a.write(api.Put, "in/account", `{"n":0}`)
			s.converge()
			old := a.disk.Clone()
			pay := proxy.Request{Verb: proxy.Write, IdempotencyKey: "once", Edits: []api.Edit{{Op: api.Increment, Key: "in/account", Doc: []byte(`{"n":100}`), IfMatch: "*"}}}
			if s.Cut(simnet.Machines(a), simnet.Machines(ship)); name == "never arrived" {
				a.stop(true)
			}
			ship.expectForwarded(pay, api.CodeOutcomeUnknown)
			switch a.stop(true); name {
			case "empty":
				a.wipe()
			case "old":
				a.disk = old
			}
			s.Heal()
			s.converge()
			ship.expectForwarded(pay, want)
			if s.converge(); string(a.get("in/account").Doc) != `{"n":100}` {
				s.fatalf("the account is %s", a.get("in/account").Doc)
			}
		})
	}
}

func TestARepeatThatWaitedBesideItsFirstIsNotToldThatNothingHappened(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	ship.Path = thin
	ship.write(api.Put, "in/berth", `{}`)
	q := proxy.Request{Verb: proxy.Write, IdempotencyKey: "once", Edits: []api.Edit{{Op: api.Patch, Key: "in/berth", Doc: []byte(`{"n":1}`), IfMatch: "*"}}}
	ship.r.Forward(q, 0, func(api.Receipt, error) {})
	s.Run(200 * time.Millisecond)
	ship.write(api.Patch, "in/berth", fmt.Sprintf(`{"v":%q}`, s.noise(500_000)))
	ship.expectForwarded(q, "")
}

func TestAPlainWriteFollowsThePartialLeafsOwnClaim(t *testing.T) {
	s, ship := withPartialShip(t, time.Hour, in, in)
	ship.Path = thin
	s.hubs[0].write(api.Put, "in/photo", fmt.Sprintf(`{"v":%q}`, s.noise(100_000)))
	ship.expectForwarded(claimOf("in/hold", ""), "")
	s.Isolate(ship.Node)
	for range 2 {
		_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Delete, Key: "in/hold"}}, "")
		if ship.has("in/hold") || api.CodeOf(err) != api.CodeUnavailable {
			s.fatalf("a delete of a hold that had yet to show got %v", err)
		}
		byRedis := &store.Transaction{Steps: []store.Step{{Op: api.Delete, Key: "in/hold"}}}
		if ship.r.Homes().Transact([]*store.Transaction{byRedis}); api.CodeOf(byRedis.Err) != api.CodeUnavailable {
			s.fatalf("a transaction got %v", byRedis.Err)
		}
		ship.write(api.Put, "in/other", `{}`)
		ship.restart()
		s.Run(10 * time.Second)
	}
	s.Heal()
	ship.r.Hurry()
	s.awaitKey(ship, "in/hold", time.Minute)
	ship.write(api.Delete, "in/hold", ``)
	if s.Run(time.Minute); s.hubs[0].has("in/hold") {
		s.fatalf("the hold has outlived its delete")
	}
}

func TestAClaimThatWasRefusedIsNeverMade(t *testing.T) {
	s, ship := withPartialShip(t, 0, in, in)
	a := s.hubs[0]
	a.write(api.Put, "in/berth", `{}`)
	s.converge()
	ship.Path = thin
	q := claimOf("in/berth", "")
	q.Edits[0].Doc = fmt.Appendf(nil, `{"v":%q}`, s.noise(200_000)) // so slow that its depot is searched for
	if _, err := result(s, func(done func(api.Receipt, error)) { ship.r.Forward(q, 50*time.Second, done) }); api.CodeOf(err) != api.CodePreconditionFailed {
		s.fatalf("the claim got %v", err)
	}
	a.write(api.Delete, "in/berth", ``)
	if s.Run(time.Minute); a.has("in/berth") {
		s.fatalf("the claim was made after its refusal")
	}
}

func TestAClaimCanBeReleasedThoughTheBudgetIsSpent(t *testing.T) {
	s, ship := withBrokeShip(t, "in/")
	ship.expectForwarded(claimOf("in/hold", ""), "")
	s.await("the hold is deleted", 5*time.Second, func() bool {
		_, err := ship.r.Front().Write(ctx, []api.Edit{{Op: api.Delete, Key: "in/hold"}}, "")
		return err == nil
	})
}

func TestRefusedClaimsKeepToTheBudget(t *testing.T) {
	t.Parallel()
	s := found(t, 3)
	ship := s.addLeaf("ship", simnet.LEO, time.Minute).enroll(in, in)
	ship.leaf.MonthlyBytes = 1_000_000
	s.hubs[0].write(api.Put, "in/lock", `{}`)
	s.converge()
	for range 30 {
		s.hubs[0].write(api.Put, "in/chart", fmt.Sprintf(`{"v":%q}`, s.noise(100_000)))
		ship.expectForwarded(claimOf("in/lock", ""), api.CodePreconditionFailed)
		s.Run(time.Second)
	}
	if ship.hasAlarm(api.AlarmBudgetSpent) {
		s.fatalf("they have spent the month")
	}

	s.hubs[0].write(api.Put, "in/lock", `{"by":"Bea"}`)
	for _, want := range []api.Code{api.CodePreconditionFailed, ""} { // but a client that goes by a version must be able to read the next
		ship.expectForwarded(proxy.Request{Verb: proxy.Write, Edits: []api.Edit{{Op: api.Delete, Key: "in/lock", IfMatch: api.Matching(ship.get("in/lock").Version)}}}, want)
		s.Run(2 * time.Second)
	}
}
