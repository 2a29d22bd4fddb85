package crdt

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Each story is a row of the README's table, or a bug that was once here. A line is a
// replica's number and what it does; "heal => x" syncs all and expects x.
var stories = map[string]string{
	"creations merge": `
		1 put {"a":1,"set":{"x":true}}
		2 put {"a":2,"set":{"y":true}}
		heal => conflict /a=1; {"a":2,"set":{"x":true,"y":true}}
		1 patch {"a":3}
		heal => {"a":3,"set":{"x":true,"y":true}}`,
	"a removal takes only what it saw": `
		1 put {"a":1,"b":1}
		heal
		2 patch {"a":2}
		1 put {}
		heal => {"a":2}`,
	"an object stays when its members are removed from two sides": `
		1 put {"set":{"x":1,"y":1}}
		heal
		1 patch {"set":{"x":null}}
		2 patch {"set":{"y":null}}
		heal => {"set":{}}`,
	"a scalar against an edit inside the object": `
		1 put {"a":{"x":1}}
		heal
		2 patch {"a":{"y":2}}
		1 patch {"a":5}
		heal => conflict /a/y=2; {"a":5}`,
	"quarantine holds the increment that the delete missed, not the total": `
		2 increment {"n":100}
		heal
		1 delete
		1 compact
		1 compact
		2 increment {"n":1}
		heal => deleted 2 {"n":1}
		1 retry
		2 retry
		heal => {"n":1}`,
	"a retry repeated epochs later takes effect once": `
		1 put {}
		heal
		1 delete
		2 increment {"n":7}
		heal
		1 retry
		1 compact
		1 compact
		2 retry
		heal => {"n":7}`,
	"an empty claim is quarantined too": `
		1 claim-put {}
		2 claim-put {}
		heal => lost-claim 2 {}; {}
		1 discard
		heal => {}`,
	"a committed claim beats an earlier one": `
		2 claim-put {"by":2}
		1 claim-put {"by":1}
		1 compact
		heal => lost-claim 2 {"by":2}; {"by":1}`,
	"a loser stands if the winner let go unawares": `
		1 claim-put {"by":1}
		2 claim-put {"by":2}
		1 claim-delete
		heal => {"by":2}`,
	"a losing patch loses whole, and stays lost": `
		1 put {"note":"old"}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2,"note":"new"}
		heal => lost-claim 2 {"by":2,"note":"new"}; {"by":1,"note":"old"}
		1 patch {"by":null}
		heal => lost-claim 2 {"by":2,"note":"new"}; {"note":"old"}`,
	"a losing put lists the counter that it left out": `
		1 increment {"n":5}
		heal
		1 claim-patch {"by":1}
		2 claim-put {"by":2}
		heal => lost-claim 2 {"by":2,"n":null}; {"by":1,"n":5}
		1 compact
		1 retry
		heal => {"by":2}`,
	"a holder renews past a rival": `
		1 put {}
		heal
		1 claim-patch {"by":1}
		2 claim-patch {"by":2}
		1 claim-patch {"by":11}
		heal => lost-claim 2 {"by":2}; {"by":11}`,
	"a late discard does not empty a final claim": `
		2 claim-put {"by":2}
		1 increment {"n":6}
		2 hears 1
		1 compact
		2 discard
		heal => lost-claim 2 {"by":2}; {"n":6}`,
	"a forgotten loser keeps its reason": `
		1 claim-put {}
		2 claim-put {}
		1 hears 2
		1 discard
		1 compact
		2 patch {"late":1}
		heal => lost-claim 2 {"late":1}; {}`,
	"a late verdict does not change why a forgotten incarnation ended": `
		2 claim-put {}
		1 claim-put {}
		3 hears 1
		2 hears 1
		2 patch {"saw":"it-lose"}
		1 compact
		1 delete
		1 compact
		3 patch {"late":1}
		heal => deleted 3 {"late":1}; {"saw":"it-lose"}`,
	"discarding an orphan does not delete its document": `
		1 put {"a":1}
		2 hears 1
		2 patch {"b":2}
		3 overhears 2
		3 compact
		3 discard
		3 compact
		heal => {"a":1}`,
	"an empty orphan can be discarded": `
		1 put {"a":1}
		heal
		1 delete
		2 hears 1
		2 put {}
		3 overhears 2
		3 shows {"a":1}
		3 compact
		3 shows orphaned 2 {}; {"a":1}
		3 discard
		3 compact
		3 shows {"a":1}
		heal => {}`,
	"a retry waits for the delete that it follows, and counts once": `
		1 put {}
		heal
		1 delete
		3 increment {"n":7}
		2 hears 1
		2 hears 3
		2 retry
		3 overhears 2
		3 compact
		3 shows {"n":7}
		heal => {"n":7}`,
	"a longer retry adds only what the shorter lacks": `
		1 put {}
		heal
		1 delete
		2 increment {"n":1}
		3 increment {"n":100}
		1 hears 2
		1 retry
		2 increment {"n":10}
		2 overhears 3
		2 trails 1
		2 retry
		2 retry
		heal => {"n":111}`,
	"orphans that are pooled while two depots retry them count once": `
		1 put {}
		2 hears 1
		3 hears 1
		2 increment {"n":1}
		3 increment {"n":10}
		4 overhears 2
		4 overhears 3
		4 compact
		1 adopts
		5 adopts
		4 retry
		5 retry last
		1 hears 2
		1 hears 3
		1 pools
		heal => {"n":11}`,
	"a retried orphan is not pooled, so a late set cannot hide that it was taken": `
		1 put {}
		2 hears 1
		3 hears 1
		2 increment {"n":1}
		3 increment {"n":10}
		3 increment {"n":100}
		1 hears 3
		3 put {}
		4 overhears 2
		4 compact
		4 retry
		1 adopts
		3 adopts
		1 hears 4
		1 pools
		heal => {"n":1}`,
	"increments that are pooled while two depots retry them after a delete count once": `
		1 put {}
		heal
		4 delete
		5 hears 4
		2 increment {"n":1}
		3 increment {"n":10}
		4 hears 2
		5 hears 3
		4 retry
		5 retry
		1 hears 2
		1 hears 3
		1 pools
		heal => {"n":11}`,
	"an epoch that lacks the delete forgets who made the increments": `
		1 put {}
		heal
		2 delete
		3 increment {"n":1}
		3 patch {"a":1}
		2 hears 3
		2 shows deleted 3 {"a":1,"n":1}
		1 hears 3
		1 pools
		heal => deleted 0 {"n":1}; deleted 3 {"a":1}`,
	"an epoch that lacks the delete sums two shards, though they were listed by writer": `
		1 put {}
		heal
		2 delete
		3 increment {"n":1}
		4 increment {"n":10}
		2 hears 3
		2 hears 4
		2 shows deleted 3 {"n":1}; deleted 4 {"n":10}
		1 hears 3
		1 hears 4
		1 pools
		heal => deleted 0 {"n":11}`,
	"a discarded shard does not lend the sum its time": `
		1 put {}
		heal
		2 delete
		3 increment {"n":1}
		4 increment {"n":10}
		1 hears 3
		1 hears 4
		1 pools
		5 increment {"n":100}
		heal => deleted 0 {"n":11}; deleted 5 {"n":100}
		1 discard last
		1 keeps-times
		heal => deleted 0 {"n":11}`,
	"two writers' entries, discarded at once and then pooled, both stay gone": `
		1 put {}
		heal
		2 delete
		3 increment {"n":1}
		4 increment {"n":10}
		5 increment {"n":100}
		1 hears 3
		1 hears 4
		1 hears 5
		3 hears 2
		4 hears 2
		3 discard
		4 discard
		1 pools
		heal => deleted 0 {"n":100}`,
	"the pool and a writer's entry, discarded at once and then pooled together, both stay gone": sumBesideTwoShards + `
		3 discard
		4 discard last
		1 pools
		heal => deleted 0 {"n":1000}`,
	"the pool and a writer's entry, retried at once, both come back": sumBesideTwoShards + `
		3 retry
		4 retry last
		heal => deleted 3 {"n":1000}; {"n":111}`,
	"a discard of a writer's entry outlives a repeated retry of the sum": sumBesideTwoShards + `
		3 retry
		4 retry
		4 discard last
		heal => deleted 3 {"n":1000}; {"n":11}`,
	"a retry of a writer's entry outlives a repeated retry of the sum": sumBesideTwoShards + `
		3 retry
		4 retry
		4 retry last
		heal => deleted 3 {"n":1000}; {"n":111}`,
	"a discard of the pool outlives a repeated retry of a writer's entry": sumBesideTwoShards + `
		3 hears 4
		3 retry last
		4 retry last
		4 discard
		heal => deleted 3 {"n":1000}; {"n":100}`,
	"a retry of the sum does not repeat an older epoch's retry of what has joined it": sumBesideTwoShards + `
		4 retry last
		1 pools
		3 adopts
		3 retry
		heal => {"n":1111}`,
	"discards that each land in a fold of their own both hold": sumBesideTwoShards + `
		3 discard
		4 discard last
		1 pools
		4 adopts
		4 compact
		3 adopts
		3 compact
		heal => deleted 0 {"n":1000}`,
	"a shard that is discarded and folded does not come back with a late discard of the sum": sumBesideTwoShards + `
		3 discard
		4 discard last
		4 pools
		heal => deleted 3 {"n":1000}`,
	"a discard of the pool adds to what an older epoch's discard named": sumBesideTwoShards + `
		4 discard last
		1 pools-only 3
		3 adopts
		3 discard
		1 pools
		heal => nothing`,
	"orphans that are discarded at once stay gone when their birth comes, and they are pooled": `
		1 put {}
		2 hears 1
		3 hears 1
		2 increment {"n":1}
		3 increment {"n":10}
		4 overhears 2
		4 overhears 3
		4 compact
		1 adopts
		5 adopts
		4 discard
		5 discard last
		1 increment {"n":100}
		1 hears 4
		1 hears 5
		1 pools
		heal => {"n":100}`,
	"a late discard of an orphan is void once an epoch shows it": `
		1 put {}
		2 hears 1
		3 hears 1
		2 increment {"n":1}
		3 increment {"n":10}
		5 overhears 2
		5 overhears 3
		5 compact
		1 adopts
		4 adopts
		5 discard
		4 overhears 5
		4 discard
		1 hears 2
		1 hears 3
		1 overhears 4
		1 pools
		1 shows {"n":1}
		heal => {"n":1}`,
	"a late retry does not copy a final claim's increments": `
		2 claim-put {}
		1 increment {"n":6}
		2 hears 1
		1 compact
		2 retry
		heal => lost-claim 2 {}; {"n":6}`,
	"a retry that is repeated before either has spread takes effect once": `
		1 put {}
		heal
		1 delete
		3 increment {"n":7}
		2 hears 1
		2 hears 3
		1 hears 3
		1 retry
		2 retry
		3 overhears 2
		heal => {"n":7}`,
	"a discard does not take what a longer retry had copied": `
		1 put {}
		heal
		1 delete
		3 increment {"n":1}
		1 hears 3
		1 retry
		3 increment {"n":10}
		2 hears 3
		2 trails 1
		2 retry
		3 increment {"n":100}
		2 hears 3
		2 discard
		heal => {"n":11}`,
	"a retry does not take a claim that had fallen, and then stands after all": `
		1 put {}
		heal
		4 claim-patch {"a":4}
		2 claim-patch {"a":2}
		2 patch {"b":2}
		1 delete
		1 hears 4
		1 hears 2
		1 shows deleted 2 {"a":2}; deleted 2 {"b":2}; deleted 4 {"a":4}
		1 retry last-but-one
		2 compact
		heal => deleted 2 {"a":2}; deleted 4 {"a":4}; {"b":2}`,
	"sums keep their digits past 64 bits": `
		1 increment {"n":9223372036854775807}
		2 increment {"n":9223372036854775807}
		heal => {"n":18446744073709551614}`,
}

// sumBesideTwoShards leaves 3 and 4 on one epoch, with a delete that 1 has yet to hear of.
const sumBesideTwoShards = `
		1 put {}
		heal
		3 increment {"n":1}
		4 increment {"n":10}
		1 hears 3
		1 hears 4
		1 pools
		2 delete
		3 adopts
		4 adopts
		3 increment {"n":1000}
		4 increment {"n":100}
		1 hears 3
		1 hears 4
		2 adopts
		3 hears 2
		4 hears 3
		4 shows deleted 0 {"n":11}; deleted 3 {"n":1000}; deleted 4 {"n":100}`

// pool has writers close their totals, and compacts so that a replica adds up those that it holds.
func (s *swarm) pool(r *replica, writers ...*replica) {
	s.compact(r)
	for _, w := range writers {
		s.newest.closes[w.writer] = uint64(w.closed) + 1
		w.closed = 1000 + clock.Seq(s.newest.number) // no change has that number
	}
	r.overlay.join(docs{"k": s.newest.docs["k"]}) // so that the fold visits the document again
	s.compactUnchecked(r)
}

func (s *swarm) compactUnchecked(r *replica) {
	s.newest = s.fold(r.overlay, r.clock)
	r.adopt(s.newest)
}

func TestStories(t *testing.T) { playStories(t, stories) }

func playStories(t *testing.T, stories map[string]string) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			first, rest, _ := strings.Cut(strings.TrimSpace(story), "\n")
			if format, only := strings.CutPrefix(first, "only "); only {
				t.Run(format, func(t *testing.T) { playStory(t, rest) })
				return
			}
			inBothFormats(t, func(t *testing.T) { playStory(t, story) })
		})
	}
}

func playStory(t *testing.T, story string) {
	ops := map[string]Op{"put": Put, "patch": Patch, "increment": Increment, "delete": Delete}
	s := newSwarm(t, 1, 5)
	for line := range strings.Lines(strings.TrimSpace(story)) {
		words := append(strings.Fields(line), "", "")
		if words[0] == "heal" {
			_, want, check := strings.Cut(strings.TrimSpace(line), "=> ")
			if got := cmp.Or(describe(s.heal()), "nothing"); check && got != want {
				t.Fatalf("got  %s\nwant %s", got, want)
			}
			continue
		}
		r := s.replicas[words[0][0]-'1']
		switch verb, claim := strings.CutPrefix(words[1], "claim-"); verb {
		case "compact":
			s.compact(r)
		case "pools":
			s.pool(r, s.replicas...)
		case "pools-only": // as if that writer alone had moved on
			s.pool(r, s.replicas[words[2][0]-'1'])
		case "pools-heard": // the writers whose every change it holds
			s.pool(r, slices.DeleteFunc(slices.Clone(s.replicas), func(w *replica) bool { return r.clock[w.writer] < w.clock[w.writer] })...)
		case "adopts":
			r.adopt(s.newest)
		case "keeps-times": // of its quarantine entries, as it pools
			before := r.state().Quarantine()
			if s.pool(r, s.replicas...); !slices.EqualFunc(before, r.state().Quarantine(), func(a, b Held) bool { return a.Time == b.Time }) {
				t.Fatalf("%+v became %+v", before, r.state().Quarantine())
			}
		case "hears":
			s.sync(s.replicas[words[2][0]-'1'], r)
		case "overhears": // that replica's own changes, and not what they build on
			from := s.replicas[words[2][0]-'1']
			s.send(from, r, from.writer, true)
		case "trails": // only the next of that replica's own changes
			next := clock.Dot{Writer: clock.WriterID(words[2][0] - '0')}
			next.Seq = r.clock[next.Writer] + 1
			r.receive(next, s.changes[next])
		case "has-erased": // a word, from its epoch
			if kept := fmt.Sprintf("%+v", r.epoch.docs); strings.Contains(kept, words[2]) {
				t.Fatalf("the epoch has %s: %s", words[2], kept)
			}
		case "shows":
			if _, want, _ := strings.Cut(strings.TrimSpace(line), "shows "); describe(r.state()) != want {
				t.Fatalf("got  %s\nwant %s", describe(r.state()), want)
			}
		case "retry", "discard":
			held := r.state().Quarantine()
			if len(held) == 0 {
				t.Fatalf("nothing to settle at %q", line)
			}
			held = held[map[string]int{"last": len(held) - 1, "last-but-one": len(held) - 2}[words[2]]:]
			s.settle(r, "k", &held[0], verb == "retry")
		case "skews": // its clock, by so many milliseconds
			r.skew, _ = strconv.ParseInt(words[2], 10, 64)
		case "withdraws":
			s.withdraw(r, "k")
		case "retry-kept", "is-refused":
			s.retryKept(r, words[2], verb == "is-refused")
		case "retry-in-bulk":
			s.retryInBulk(r, words[2] == "backwards")
		default:
			if _, err := s.write(r, ops[verb], words[2], claim); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestShardsDoNotPileUp(t *testing.T) {
	s := newSwarm(t, 1, 4)
	s.must(s.replicas[0], Put, `{}`)
	for range 50 {
		s.heal()
		for _, r := range s.replicas {
			s.must(r, Increment, `{"n":1}`)
			s.closeTotals(r)
		}
		s.heal()
		s.compact(s.replicas[0])
	}
	if got := s.heal(); string(got.JSON()) != `{"n":200}` || len(got.entries) > 2 {
		t.Errorf("%s takes %d entries", got.JSON(), len(got.entries))
	}
}

func TestADeletedDocumentIsForgotten(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.must(r, Increment, `{"n":1}`)
	s.must(r, Delete, ``)
	s.compact(r)
	if !r.state().Unsettled() {
		t.Fatal("a shard that may still grow was not kept for a later fold")
	}
	s.closeTotals(r)
	if s.compact(r); len(s.newest.docs) > 0 {
		t.Errorf("left behind: %+v", s.newest.docs)
	}
}

func TestACrowdedFieldCostsLittleToWriteAndToKeep(t *testing.T) {
	s := newSwarm(t, 1, 40)
	first := s.replicas[0]
	s.must(first, Put, `{}`)
	s.heal()
	for i, r := range s.replicas {
		s.must(r, Patch, fmt.Sprintf(`{"f":%d}`, i))
	}
	s.heal()
	by := s.must(first, Patch, `{"f":"last"}`)
	if made := s.changes[by.Dot]["k"]; len(made) != 1 || len(made[0].CausalContext) > maxRivalsNamed {
		t.Errorf("wrote %+v", made)
	}
	s.heal()
	s.compact(first)
	owed := len(s.heal().Conflicts())
	for _, r := range s.replicas {
		s.withdraw(r, "k")
		owed -= len(r.listed["k"])
	}
	end := s.heal()
	if string(end.JSON()) != `{"f":"last"}` || len(end.Conflicts()) != owed {
		t.Errorf("%d values are neither listed nor shown in %s", owed-len(end.Conflicts()), describe(end))
	}
	if s.compact(first); len(s.newest.docs["k"]) > 2 { // its creation, and one value
		t.Errorf("the snapshot keeps %+v", s.newest.docs["k"])
	}
}

func TestAFieldKeepsAValueOnAReplicaThatLacksTheRivalsOfAWithdrawnOne(t *testing.T) {
	s := newSwarm(t, 1, 8)
	loser, bystander := s.replicas[0], s.replicas[1]
	s.must(loser, Put, `{"f":"first"}`)
	s.heal()
	s.must(loser, Patch, `{"f":"beaten"}`)
	for i, rival := range s.replicas[2:] {
		s.must(rival, Patch, fmt.Sprintf(`{"f":%d}`, i))
		s.sync(rival, loser)
	}
	s.withdraw(loser, "k")
	s.send(loser, bystander, loser.writer, true)
	if got := string(bystander.state().JSON()); got != `{"f":"beaten"}` {
		t.Errorf("it shows %s", got)
	}
}

func TestAValueThatEqualledTheWinnerIsNotLostWhenThatIsReplaced(t *testing.T) {
	s := newSwarm(t, 1, 2)
	away, home := s.replicas[0], s.replicas[1]
	s.must(home, Put, `{}`)
	s.heal()
	s.must(away, Patch, `{"f":"same"}`)
	s.must(home, Patch, `{"f":"same"}`)
	s.compact(home)
	s.must(home, Patch, `{"f":"other"}`)
	away.adopt(s.newest)
	s.withdraw(away, "k")
	if end := s.heal(); len(end.Conflicts())+len(away.listed["k"]) != 1 {
		t.Errorf("it lists %v, and ends as %s", away.listed, describe(end))
	}
}

// A depot that cannot fold must not get slower, so what its cache keeps must not grow.
func TestLongChainsOfEditsStaySmall(t *testing.T) {
	for name, turn := range map[string]func(s *swarm, r *replica, i int){
		"conditional patches":      func(s *swarm, r *replica, i int) { s.mustClaim(r, Patch, fmt.Sprintf(`{"n":%d}`, i)) },
		"conditional puts":         func(s *swarm, r *replica, i int) { s.mustClaim(r, Put, fmt.Sprintf(`{"n":%d}`, i)) },
		"creations and deletes":    func(s *swarm, r *replica, _ int) { s.must(r, Delete, ``); s.must(r, Put, `{"n":1}`) },
		"added and removed fields": func(s *swarm, r *replica, i int) { s.must(r, Patch, fmt.Sprintf(`{"%d":1,"%d":null}`, i, i-1)) },
	} {
		s := newSwarm(t, 1, 1)
		r := s.replicas[0]
		s.must(r, Put, `{}`)
		for i := range 200 {
			turn(s, r, i)
			if kept := r.state().Compact(); kept != nil {
				r.overlay["k"] = kept
			}
		}
		if n := len(r.entries("k")); n > 12 || r.replay.Len() > 1 {
			t.Errorf("%s: %d entries and %d transactions after 200 turns", name, n, r.replay.Len())
		}
	}
}

// A field that was removed and then set again is hidden only by a delete, which may yet fall.
func TestCompactingKeepsAFieldThatOnlyAClaimHides(t *testing.T) {
	s := newSwarm(t, 1, 2)
	rival, r := s.replicas[0], s.replicas[1]
	s.must(r, Put, `{"f":1}`)
	s.heal()
	s.mustClaim(rival, Patch, `{"g":1}`)
	s.must(r, Patch, `{"f":null}`)
	s.must(r, Patch, `{"f":2}`)
	s.mustClaim(r, Delete, ``)
	kept := r.state().Compact()
	if kept == nil {
		kept = r.entries("k")
	}
	s.sync(rival, r)
	if got := string(Resolve(kept, r).JSON()); got != `{"f":2}` { // it lacks only the rival's own entries
		t.Errorf("the compacted document reads %s", got)
	}
}

// A batch may create a document and delete it again. If the batch then falls, that is listed.
func TestCompactingKeepsWhatALaterVerdictWillList(t *testing.T) {
	s := newSwarm(t, 1, 2)
	rival, r := s.replicas[0], s.replicas[1]
	claim := s.edit("crane", Put, `{}`, true, 0)
	_, rivalErr := s.run(rival, true, claim)
	_, err := s.run(r, true, claim, s.edit("k", Put, `{"a":1}`, false, 0), s.edit("k", Delete, ``, false, 0))
	if err := errors.Join(rivalErr, err); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		s.must(r, Put, `{}`)
		s.must(r, Delete, ``)
	}
	kept := r.state().Compact()
	if kept == nil {
		kept = r.entries("k")
	}
	s.sync(rival, r)
	if got, want := describe(Resolve(kept, r)), describe(r.state()); got != want || !r.state().HasQuarantine() {
		t.Errorf("the compacted document reads %q, and the whole one %q", got, want)
	}
}

// If damage destroys the delete between two claims on a key, the later hides the earlier for good.
func TestADocumentStaysGoneThoughItsDeleteWasDestroyed(t *testing.T) {
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	s.mustClaim(r, Put, `{"by":1}`)
	s.compact(r)
	s.must(r, Delete, ``)
	s.mustClaim(r, Put, `{"by":2}`)
	r.overlay["k"] = slices.DeleteFunc(slices.Clone(r.overlay["k"]), func(e Entry) bool { return e.Kind == End })
	s.must(r, Delete, ``)
	if state := r.state(); state.Exists() || !state.HasQuarantine() {
		t.Errorf("after a delete the key has %s", describe(state))
	}
}

func TestALostBatchThatEndedInADeleteIsListedAsOne(t *testing.T) {
	s := newSwarm(t, 1, 2)
	rival, r := s.replicas[0], s.replicas[1]
	s.must(rival, Put, `{"a":1}`)
	s.sync(rival, r)
	claim := s.edit("crane", Put, `{}`, true, 0)
	_, rivalErr := s.run(rival, true, claim)
	_, err := s.run(r, true, s.edit("k", Patch, `{"a":2}`, true, 0), s.edit("k", Delete, ``, false, 0), claim)
	if err := errors.Join(rivalErr, err); err != nil {
		t.Fatal(err)
	}
	s.sync(rival, r)
	if held := r.state().Quarantine(); len(held) != 1 || !held[0].Deletes {
		t.Errorf("it reads %s", describe(r.state()))
	}
}

func (s *swarm) mustClaim(r *replica, op Op, body string) {
	if _, err := s.write(r, op, body, true); err != nil {
		s.t.Fatal(err)
	}
}

func TestEditsAreChecked(t *testing.T) {
	nest := func(n int) string { return strings.Repeat(`{"a":`, n) + "1" + strings.Repeat("}", n) }
	wide := `{"` + strings.Repeat("x", 500_000) + `":{`
	for i := range 100 {
		wide += fmt.Sprintf(`"%d":0,`, i)
	}
	for body, want := range map[string]error{
		nest(MaxDepth): nil, nest(MaxDepth + 1): ErrBadDocument,
		`{"a":` + strings.Repeat("[", MaxDepth) + strings.Repeat("]", MaxDepth) + `}`: ErrBadDocument,
		`[]`: ErrBadDocument, ``: ErrBadDocument, "{\"\xff\":1}": ErrBadDocument, `{} {}`: ErrBadDocument,
		`{"\ud800":1,"\ud801":2}`: ErrBadDocument, `{"\ud83d\ude00":"\ud800","\ufffd":2}`: nil,
		`{"a":"` + strings.Repeat("x", MaxDocBytes) + `"}`: ErrTooLarge, wide + `"":0}}`: ErrTooLarge,
	} {
		if _, err := ParseEdit(Put, []byte(body)); !errors.Is(err, want) {
			t.Errorf("%.40s: got %v, want %v", body, err, want)
		}
	}
	s := newSwarm(t, 1, 1)
	s.must(s.replicas[0], Put, `{"n":`+strconv.Itoa(math.MaxInt64)+`,"x":1.5}`)
	for body, want := range map[string]error{`{"n":1}`: ErrOverflow, `{"x":1}`: ErrNotCounter, `{"x":{"y":1}}`: ErrNotCounter} {
		if _, err := s.write(s.replicas[0], Increment, body, false); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", body, err, want)
		}
	}
}

func FuzzPut(f *testing.F) {
	f.Add(`{"a\u0000/~":{"":[1,{"x":"]"}],"b":1.50e+3},"\u0001":null,"q\"":"\\"}`)
	f.Fuzz(func(t *testing.T, body string) {
		entries, err := Import([]byte(body), clock.Dot{Writer: 1, Seq: 1}, 0)
		if err != nil {
			return
		}
		got := Resolve(entries, Committed{1: 1}).JSON()
		if fmt.Sprint(decodeExactly(t, string(got))) != fmt.Sprint(decodeExactly(t, body)) {
			t.Errorf("put %s, and got %s", body, got)
		}
	})
}

// FuzzEntries feeds whatever decodes to everything that interprets entries.
func FuzzEntries(f *testing.F) {
	s := newSwarm(&testing.T{}, 3, 3)
	for range 40 {
		r := s.anyone()
		op, body, claim := s.randomEdit(true)
		_, _ = s.write(r, op, body, claim) // some increments are refused
		s.sync(s.anyone(), r)
		if held := r.state().Quarantine(); len(held) > 0 && s.rng.IntN(2) == 0 {
			s.settle(r, "k", &held[0], true)
		}
		var b []byte
		for _, e := range r.overlay["k"] {
			b = AppendEntry(b, &e)
		}
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var entries []Entry
		for r := wire.NewReader(string(b)); r.Len() > 0; {
			var e Entry
			if ReadEntry(r, &e); r.Err() == nil {
				entries = append(entries, e)
			}
		}
		ReadRestatement(wire.NewReader(string(b)))
		known := Committed{1: 9, 2: 9}
		state := Resolve(Squash(entries), known)
		describe(state)
		describe(Resolve(new(State).Fold(nil, state.entries, &Folding{Cut: clock.Vector(known), Closes: Closes{1: 2}}), known))
		for _, h := range state.Quarantine() {
			NewChange(true).Retry("k", state, &h, Author{Dot: clock.Dot{Writer: 1, Seq: 10}})
		}
	})
}

// A node answers 503 for a document while one of its own writes to it waits.
func TestDiscardingAnOrphanWaitsForNothing(t *testing.T) {
	s := newSwarm(t, 1, 3)
	creator, editor, other := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(creator, Put, `{}`)
	s.sync(creator, editor)
	s.must(editor, Patch, `{"a":1}`)
	s.send(editor, other, editor.writer, true)
	s.compact(other)
	s.settle(other, "k", &other.state().Quarantine()[0], false)
	if other.state().Waiting(other.clock) {
		t.Error("the discard counts as a write that waits")
	}
}

// The renewals were made in time, but the rival found the hold expired before they arrived.
func TestARenewalFallsToARivalThatFoundTheHoldExpired(t *testing.T) {
	for _, op := range []Op{Put, Patch} {
		s := newSwarm(t, 1, 2)
		holder, rival := s.replicas[0], s.replicas[1]
		hold := func(r *replica, op Op, body string, ttl int64) {
			if _, err := s.run(r, true, s.edit("k", op, body, true, ttl)); err != nil {
				t.Fatal(err)
			}
		}
		hold(holder, Put, `{"by":"holder"}`, 3000)
		hold(holder, op, `{"by":"holder"}`, 3000)
		s.sync(holder, rival)
		hold(holder, op, `{"by":"holder"}`, 60_000)
		s.now += 5000
		hold(rival, Put, `{"by":"rival"}`, 60_000)
		end := s.heal()
		if held := end.Quarantine(); string(end.JSON()) != `{"by":"rival"}` || len(held) != 1 || held[0].Reason != Expired {
			t.Errorf("renewed by op %d: %s", op, describe(end))
		}
	}
}

// What a repeated retry leaves must not depend on whether this replica still holds a value that was removed again.
func TestPruningDoesNotTakeAwayARepeatedRetrysDocument(t *testing.T) {
	s := newSwarm(t, 1, 2)
	first, second := s.replicas[0], s.replicas[1]
	s.must(first, Put, `{}`)
	s.sync(first, second)
	s.must(first, Delete, ``)
	s.must(second, Patch, `{"late":1}`)
	s.sync(first, second)
	s.sync(second, first)
	for _, r := range s.replicas {
		s.settle(r, "k", &r.state().Quarantine()[0], true)
	}
	s.must(second, Patch, `{"brief":1}`)
	s.must(second, Patch, `{"brief":null}`)
	s.sync(first, second)

	whole := second.state()
	pruned := Resolve(Prune(slices.Clone(second.entries("k"))), second)
	if pruned.Version() != whole.Version() {
		t.Errorf("pruning changed the version of %s", describe(whole))
	}
	if kept := whole.Compact(); kept != nil && Resolve(kept, second).Version() != whole.Version() {
		t.Errorf("compacting changed the version of %s", describe(whole))
	}
}

// After damage, a depot may lack a value that its own surviving write had replaced. Its next
// write to the field must still replace that value, or the value would come back with the repair.
func TestAWriteGoesOnReplacingAValueThatDamageTook(t *testing.T) {
	s := newSwarm(t, 1, 2)
	other, r := s.replicas[0], s.replicas[1]
	s.must(r, Put, `{}`)
	s.sync(r, other)
	before := maps.Clone(r.clock)
	s.must(other, Patch, `{"a":"old"}`)
	s.sync(other, r)
	s.must(r, Patch, `{"a":"new"}`)
	r.overlay["k"] = slices.DeleteFunc(slices.Clone(r.overlay["k"]), func(e Entry) bool { return e.Writer == other.writer })
	r.clock[other.writer] = before[other.writer]
	s.must(r, Patch, `{"a":"newer"}`)
	s.sync(other, r)
	if got, want := describe(r.state()), `{"a":"newer"}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// An operator may retry part of a batch while the batch still waits. The epoch that
// decides the batch must visit that document too, or the increment would count twice.
func TestAVerdictReachesADocumentWhosePartWasRetried(t *testing.T) {
	s := newSwarm(t, 1, 3)
	away, writer, r := s.replicas[0], s.replicas[1], s.replicas[2]
	s.keys = []string{"k", "crane"}
	s.must(away, Put, `{}`)
	s.sync(away, writer)
	s.sync(away, r)
	_, createErr := s.run(away, true, s.edit("crane", Put, `{}`, true, 0))
	s.sync(away, writer)
	_, rivalErr := s.run(away, true, s.edit("crane", Patch, `{"by":"rival"}`, true, 0))
	_, err := s.run(writer, true, s.edit("crane", Patch, `{"by":"writer"}`, true, 0), s.edit("k", Increment, `{"n":4}`, false, 0))
	if err := errors.Join(createErr, rivalErr, err); err != nil {
		t.Fatal(err)
	}
	s.send(writer, r, writer.writer, true)
	s.compact(r)
	s.settle(r, "k", &r.state().Quarantine()[0], true)
	s.compact(r)
	if !r.state().Unsettled() {
		t.Error("the next fold would pass over the document")
	}
	s.sync(r, away)
	s.sync(away, r)
	s.compact(r)
	if got, want := string(r.state().JSON()), `{"n":4}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// A release ends a transaction, so each cycle is one. It must cost no more than the first.
func TestALocksCyclesCostTheSameEach(t *testing.T) {
	const cycles, sentEach, cachedEach = 200, 3, 4
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	for range cycles {
		s.mustClaim(r, Put, `{"n":1}`)
		s.mustClaim(r, Delete, ``)
	}
	sent, cached := len(Prune(r.entries("k"))), len(r.entries("k"))
	if kept := r.state().Compact(); kept != nil {
		cached = len(kept)
	}
	if sent > sentEach*cycles || cached > cachedEach*cycles || r.replay.Len() > cycles {
		t.Errorf("%d entries sent, %d kept and %d transactions after %d cycles", sent, cached, r.replay.Len(), cycles)
	}
}
