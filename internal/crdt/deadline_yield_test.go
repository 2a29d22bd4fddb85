package crdt

import (
	"strings"
	"testing"
)

func TestARenewalInABatchFallsOnlyToATakeoverThatStands(t *testing.T) {
	for name, test := range map[string]struct {
		race    func(o outage, renew func())
		renewed bool
	}{
		"another batch edits the hold": {func(o outage, renew func()) {
			o.writeFor(o.home, Patch, `{}`, true, minute)
			o.heal()
			o.batch(o.office, o.edit("k", Patch, `{"berth":1}`, false, 0), o.edit("berth", Put, `{}`, true, 0))
			renew()
			o.writeFor(o.away, Put, `{"ship":"Bea"}`, true, 0)
		}, false},
		"the takeover is a batch": {func(o outage, renew func()) {
			renew()
			o.batch(o.away, o.edit("k", Put, `{"ship":"Bea"}`, true, 0), o.edit("berth", Put, `{}`, true, 0))
		}, false},
		"that batch loses on another key": {func(o outage, renew func()) {
			renew()
			o.batch(o.office, o.edit("berth", Put, `{}`, true, 0))
			o.batch(o.away, o.edit("k", Put, `{"ship":"Bea"}`, true, 0), o.edit("berth", Put, `{}`, true, 0))
			o.sync(o.away, o.home)
		}, true},
		"it loses to a defended creation": {func(o outage, renew func()) {
			renew()
			o.plainly(o.office, "berth", Put, `{}`)
			o.batch(o.office, o.edit("berth", Patch, `{"a":1}`, false, 0), o.edit("quay", Put, `{}`, true, 0))
			o.batch(o.away, o.edit("k", Put, `{"ship":"Bea"}`, true, 0), o.edit("berth", Put, `{}`, true, 0))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, `{"ship":"Ada"}`, true, minute)
			o.keys = []string{"k", "log", "berth", "quay"}
			test.race(o, func() {
				o.batch(o.home, o.edit("k", Patch, `{}`, true, day), o.edit("log", Put, `{}`, false, 0))
				o.now += 2 * minute
			})
			want := map[bool]string{true: `{"ship":"Ada"}`, false: `{"ship":"Bea"}`}[test.renewed]
			for range 2 {
				for _, r := range o.replicas {
					o.sync(r, o.home)
					o.audit(o.home)
				}
				if hold := o.home.state().At(o.now); string(hold.JSON()) != want || o.home.stateOf("log").Exists() != test.renewed {
					t.Fatalf("the hold is [%s], and the renewal's log [%s]", describe(hold), describe(o.home.stateOf("log")))
				}
				o.compact(o.home)
			}
		})
	}
}

// The takeover has been overturned, when the claim that it lost to falls.
func TestAnOverturnedTakeoverHasAnotherTrial(t *testing.T) {
	s := newSwarm(t, 1, 4)
	s.keys = []string{"k", "log", "berth", "quay"}
	home, office, away, first := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.batch(home, s.edit("k", Put, `{"ship":"Ada"}`, true, minute))
	s.heal()
	s.batch(first, s.edit("quay", Put, `{}`, true, 0))
	s.batch(home, s.edit("k", Patch, `{}`, true, day), s.edit("log", Put, `{}`, false, 0))
	s.now += 2 * minute
	s.batch(office, s.edit("berth", Put, `{}`, true, 0), s.edit("quay", Put, `{}`, true, 0))
	s.batch(away, s.edit("k", Put, `{"ship":"Bea"}`, true, 0), s.edit("berth", Put, `{}`, true, 0))
	s.sync(office, home)
	s.sync(away, home)
	renewed := home.stateOf("log").Exists()
	s.sync(first, home)
	if s.audit(home); !renewed || home.stateOf("log").Exists() {
		t.Fatalf("renewed at first: %t; the hold is now [%s]", renewed, describe(home.state()))
	}
}

// The office's batch stands only while the renewal yields, and then beats the takeover. So the renewal
// stands. A plain write to the log, which knows nothing of that batch but that it fell, must not change that.
func TestAPlainWriteLeavesTheVerdictsThatItsWriterSaw(t *testing.T) {
	for name, test := range map[string]struct {
		op    Op
		ttl   int64
		waits bool
	}{
		"a delete": {op: Delete}, "a deadline": {op: Patch, ttl: day}, "a delete in a batch that may wait": {op: Delete, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3)
			s.keys = []string{"k", "log", "berth", "quay"}
			home, office, away := s.replicas[0], s.replicas[1], s.replicas[2]
			s.batch(home, s.edit("k", Put, `{"ship":"Ada"}`, true, minute))
			s.plainly(home, "log", Put, `{}`)
			s.heal()
			s.batch(home, s.edit("k", Patch, `{}`, true, day), s.edit("quay", Put, `{}`, true, 0))
			s.batch(office, s.edit("berth", Put, `{}`, true, 0), s.edit("quay", Put, `{}`, true, 0), s.edit("log", Patch, `{"a":1}`, false, 0))
			s.now += 2 * minute
			s.batch(away, s.edit("k", Put, `{"ship":"Bea"}`, true, 0), s.edit("berth", Put, `{}`, true, 0))
			s.heal()
			steps := []step{s.edit("log", test.op, `{}`, false, test.ttl), s.edit("k", Patch, `{"crane":4}`, false, 0)}
			if test.waits {
				_, _ = s.run(home, false, steps...)
			} else {
				_, _ = s.run(home, false, steps[1])
				_, _ = s.run(home, false, steps[0])
			}
			for _, then := range []func(){func() {}, func() { s.heal() }, func() { s.compact(home) }} {
				then()
				if hold := home.state().At(s.now); !strings.Contains(string(hold.JSON()), "crane") {
					t.Fatalf("the write does not show at its own depot: %s", describe(hold))
				}
				for _, r := range s.replicas {
					s.audit(r)
				}
				if again := home.Overturned(); len(again) > 0 {
					t.Fatalf("the next write would name %v again", again)
				}
			}
		})
	}
}

// The rival writes the expired key with no condition, so its new document could merge with the old, had it not taken that over.
func TestATakeoverDoesNotFallToTheDeadlineOfWhatItTakesOver(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, false, minute)
	o.writeFor(o.home, Patch, `{}`, false, day)
	o.now += 2 * minute
	o.batch(o.away, o.edit("k", Put, `{"ship":"Bea"}`, false, 0), o.edit("berth", Put, `{}`, true, 0))
	o.ends(`expired 1 {"ship":"Ada"}; {"ship":"Bea"}`)
}

// The second hold loses to the first, until an epoch forgets that. A slow clock renews it, in a batch.
func TestAClaimTakesOverALostHoldThatMayComeBack(t *testing.T) {
	s := newSwarm(t, 1, 4)
	s.keys = []string{"k", "log"}
	a, b, c, d := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.batch(c, s.edit("k", Put, `{"by":"c"}`, true, 1000))
	s.sync(c, a)
	s.batch(b, s.edit("k", Put, `{"by":"b"}`, true, 1000))
	s.now += 2000
	if _, err := s.run(b, false, s.edit("k", Put, `{}`, false, 4000)); err != nil {
		t.Fatal(err)
	}
	s.sync(b, a)
	s.sync(b, d)
	s.compact(c)
	s.compact(c)
	d.skew = -60 * minute
	s.batch(d, s.edit("log", Put, `{}`, false, 0), s.edit("k", Patch, `{"by":"d"}`, true, 15_000))
	s.now += 5000
	s.batch(a, s.edit("k", Put, `{"by":"a"}`, true, 4000))
	hold := s.heal().At(s.now)
	if string(hold.JSON()) == `{"by":"a"}` && a.stateOf("log").Exists() {
		t.Fatalf("the renewal's batch stands beside its rival: %s", describe(hold))
	}
}
