package crdt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// TestPruningLeavesNoTrace plays each history twice, once with runs and overlays
// pruned. Nobody may read, write, wait for or fold anything differently. Changes
// travel singly and in runs that start anywhere, outrun what they build on, and
// are passed on by replicas that had them pruned.
func TestPruningLeavesNoTrace(t *testing.T) {
	dropped := 0
	seeds(t, 600, func(t *testing.T, seed uint64) {
		want := playChurn(t, seed, func(entries []Entry, _ Known) []Entry { return entries })
		got := playChurn(t, seed, func(entries []Entry, cut Known) []Entry {
			kept := Prune(entries, cut)
			dropped += len(entries) - len(kept)
			return kept
		})
		for i := range want {
			if got[i] != want[i] {
				t.Fatalf("with pruning, %s\nwithout, %s", got[i], want[i])
			}
		}
	})
	if dropped == 0 {
		t.Error("nothing was pruned")
	}
}

// playChurn returns all that was observed in a history of many short lives.
func playChurn(t *testing.T, seed uint64, prune func([]Entry, Known) []Entry) (seen []string) {
	s := newSwarm(t, seed, 4)
	note := func(format string, args ...any) { seen = append(seen, fmt.Sprintf(format, args...)) }
	s.onRun = func(from *replica, run []Entry) []Entry {
		run = prune(run, from.epoch.cut)
		needs := clock.Vector{}
		for _, e := range run {
			for d := range e.Needs() {
				if d.Writer != e.Writer {
					needs.Raise(d)
				}
			}
		}
		note("a run needs %v", needs)
		return run
	}
	for range 150 {
		r, dice := s.anyone(), s.rng.IntN(100)
		switch held := r.state().Quarantine(); {
		case dice < 20:
			for range 1 + s.rng.IntN(4) {
				op, body, claim := s.randomEdit(seed%2 == 1)
				if s.rng.IntN(4) == 0 {
					op = []Op{Delete, Put}[s.rng.IntN(2)]
				}
				by, err := s.write(r, op, body, claim)
				note("%v is %+v, %v", by.Dot, s.changes[by.Dot], err)
			}
		case dice < 25 && len(held) > 0:
			h, by, state := &held[s.rng.IntN(len(held))], s.author(r), r.state()
			s.commit(r, by, []func(*Held, Author) []Entry{state.Retry, state.Discard}[dice%2](h, by))
			note("%v is %+v", by.Dot, s.changes[by.Dot])
		case dice < 82:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case dice < 87:
			r.overlay = prune(slices.Clone(r.overlay), r.epoch.cut)
		case dice < 92 && r.epoch == s.newest:
			s.compact(r)
			note("epoch %d is %+v", s.newest.number, s.newest.entries)
		default:
			r.adopt(s.newest)
		}
		note("%d shows %s as version %x", r.writer, describe(r.state()), r.state().Version())
	}
	note("in the end all show %s", describe(s.heal()))
	return seen
}

// TestWhatARunStillHolds has one writer change a document that another has put,
// and lists the values that are left of that.
func TestWhatARunStillHolds(t *testing.T) {
	type edit struct {
		op    Op
		body  string
		claim bool
	}
	del := edit{Delete, `{}`, false}
	for name, c := range map[string]struct {
		edits  []edit
		values string
		rows   int
	}{
		"an edit and a delete":       {[]edit{{Patch, `{"a":1}`, false}, del}, "", 2},
		"a short life":               {[]edit{del, {Put, `{"a":1,"b":{"c":2}}`, false}, {Patch, `{"a":null}`, false}, del}, "", 3},
		"a life after it":            {[]edit{del, {Put, `{"a":1}`, false}, del, {Put, `{"a":2}`, false}}, "2", 5},
		"a removed field":            {[]edit{{Patch, `{"b":1}`, false}, {Patch, `{"b":null}`, false}}, "", 1},
		"a loop of conditional puts": {[]edit{{Put, `{"a":1}`, true}, {Put, `{"a":2}`, true}, {Put, `{"a":3}`, true}}, "3", 7},
		"and of conditional patches": {[]edit{{Patch, `{"a":1}`, true}, {Patch, `{"a":2}`, true}}, "1 2", 6},
	} {
		s := newSwarm(t, 1, 2)
		r := s.replicas[1]
		s.must(s.replicas[0], Put, `{"a":0}`)
		s.compact(s.replicas[0])
		s.heal()
		for _, e := range c.edits {
			if _, err := s.write(r, e.op, e.body, e.claim); err != nil {
				t.Fatal(err)
			}
		}
		var values []string
		run := Prune(r.overlay, r.epoch.cut)
		for _, e := range run {
			if e.Kind == Value {
				values = append(values, e.Value)
			}
		}
		if got := strings.Join(values, " "); got != c.values || len(run) != c.rows {
			t.Errorf("%s leaves %q in %d rows, not %q in %d", name, got, len(run), c.values, c.rows)
		}
	}
}

// TestPruningKeepsWhatMayMatterYet has the cases that random histories seldom reach.
// Replica 3 gets the first of replica 1's changes singly, and the rest as a run.
func TestPruningKeepsWhatMayMatterYet(t *testing.T) {
	overwriteAndDelete := func(s *swarm, first, second *replica) {
		s.must(first, Put, `{}`)
		s.sync(first, second)
		s.must(second, Patch, `{"a":2}`)
		s.sync(second, first)
		s.must(first, Patch, `{"a":1}`)
		s.must(first, Patch, `{"a":3}`) // its marks are in the change before
		s.must(first, Delete, `{}`)
	}
	for name, c := range map[string]struct {
		singly clock.Seq
		story  func(s *swarm, first, second *replica)
	}{
		"marks whose target is late": {0, overwriteAndDelete},
		"such marks before the run":  {2, overwriteAndDelete},
		"those in another's life": {1, func(s *swarm, first, second *replica) {
			s.must(second, Put, `{"a":2}`)
			s.sync(second, first)
			s.must(first, Patch, `{"a":1}`)
			s.must(first, Patch, `{"a":3}`)
			s.must(first, Delete, `{}`)
		}},
		"a retry that is a repeat": {0, func(s *swarm, first, second *replica) {
			retry := func(r *replica) {
				by := s.author(r)
				s.commit(r, by, r.state().Retry(&r.state().Quarantine()[0], by))
			}
			s.must(first, Put, `{}`)
			s.sync(first, second)
			s.must(second, Delete, `{}`)
			s.must(first, Patch, `{"a":1}`)
			s.sync(first, second)
			s.must(first, Patch, `{"b":1}`)
			s.sync(second, first)
			s.compact(second)
			first.adopt(s.newest)
			s.replicas[2].adopt(s.newest)
			retry(second)
			retry(first)
			s.send(second, s.replicas[2], second.writer, true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3)
			first, third := s.replicas[0], s.replicas[2]
			c.story(s, first, s.replicas[1])
			// One scan makes several writers' runs.
			run := slices.DeleteFunc(slices.Clone(first.overlay), func(e Entry) bool { return e.Writer == 1 })
			for seq := first.epoch.cut[1] + 1; seq <= first.clock[1]; seq++ {
				if d := (clock.Dot{Writer: 1, Seq: seq}); seq <= c.singly {
					third.receive(d, s.changes[d])
				} else {
					run = Join(nil, run, s.changes[d])
				}
			}
			run = slices.DeleteFunc(Prune(run, first.epoch.cut), func(e Entry) bool { return e.Writer != 1 })
			third.receive(clock.Dot{Writer: 1, Seq: first.clock[1]}, run)
			s.compact(third) // which must fold as single changes do
		})
	}
}
