package crdt

import (
	"cmp"
	"fmt"
	"math"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func startSeriesAfter(t *testing.T, increments uint64) {
	usual := seriesAfter
	seriesAfter = increments
	t.Cleanup(func() { seriesAfter = usual })
}

// countsAt is what a replica shows of its counters: the document, the verdicts, and how much is listed.
// Who an increment is listed under depends on whether it has joined the sum, which a series may put off.
func (s *swarm) countsAt(r *replica) string {
	var text string
	for _, now := range []int64{s.now, s.now + day} {
		state, listed := r.state().At(now), map[Path]amount{}
		for _, h := range state.Quarantine() {
			for _, c := range h.totals {
				listed[c.Path] = listed[c.Path].plus(c.added)
			}
		}
		text += fmt.Sprintf("%s with %v listed; ", state.JSON(), listed)
	}
	for _, e := range r.overlay.records() {
		if rec, _ := recordOf(&e); len(rec.parts) > 1 { // a lone claim may extend another, and have no record
			text += fmt.Sprint(r.Verdict(e.txn()))
		}
	}
	return text
}

// playBookings has depots add to two counters in batches, which fall and stand again, and set, claim and delete them. It returns what each step showed.
func playBookings(t *testing.T, seed uint64, caching bool) (shown []string) {
	s := newSwarm(t, seed, 3+int(seed%2))
	caches := map[*replica]map[string]*cachedDoc{}
	for _, r := range s.replicas {
		caches[r] = map[string]*cachedDoc{"k": {}}
	}
	r, deletes, deadlines, settles := s.replicas[0], seed%3 == 0, seed%5 < 2, seed%4 < 2
	s.must(r, Put, `{}`)
	s.heal()
	write := func(claims bool, steps ...step) {
		if now := s.now; caching {
			for _, step := range steps {
				if step.key != "k" {
					caches[r][step.key] = &cachedDoc{entries: r.entries(step.key)}
				}
			}
			s.checkWrite(r, caches[r], claims, steps...)
			s.now = now
		}
		_, _ = s.run(r, claims, steps...) // an increment may be refused
	}
	for round := range 90 {
		if s.rng.IntN(4) == 0 {
			r = s.anyone()
		}
		if caching {
			s.checkReads(r, "k", caches[r]["k"])
		}
		field := fmt.Sprint("n", s.rng.IntN(5)/4)
		add := s.edit("k", Increment, fmt.Sprintf(`{%q:%d}`, field, 1+s.rng.IntN(1000)), false, 0)
		set := s.edit("k", Patch, fmt.Sprintf(`{%q:%s}`, field, []string{"1000000", "2000000", "null"}[s.rng.IntN(3)]), false, 0)
		berth, crane := fmt.Sprint("berth/", round/15, "/", s.rng.IntN(8)), fmt.Sprint("crane/", s.rng.IntN(25))
		take := func(key string) step { return s.edit(key, Put, `{}`, true, 0) }
		switch dice, claim := s.rng.IntN(100), s.rng.IntN(3) == 0; {
		case dice < 32:
			write(true, take(berth), take(crane), add)
		case dice < 40: // it waits for the berth's creation
			write(false, s.edit(berth, Patch, `{"a":1}`, false, 0), add)
		case dice < 43:
			write(false, add)
		case dice < 47:
			// As a batch it starts no chain. Whether a later claim would extend that depends on what each has named.
			write(true, s.edit("k", Increment, fmt.Sprintf(`{%q:7}`, field), true, 0), s.edit("log", Patch, `{}`, false, 0))
		case dice < 50:
			write(true, take(berth), add, set, add)
		case dice < 56:
			write(claim, s.edit("k", Patch, fmt.Sprintf(`{%q:3000000}`, field), claim, 0))
		case dice < 58:
			write(false, set)
		case dice < 61 && deletes && r.state().At(s.now+1000).Exists():
			write(claim, s.edit("k", Delete, ``, claim, 0))
		case dice < 64 && deadlines:
			write(claim, s.edit("k", Patch, `{}`, claim, []int64{40_000, 3_000_000, -1}[s.rng.IntN(3)]))
		case dice < 68 && settles:
			s.settleAll(r, claim)
		case dice < 78:
			s.sync(s.anyone(), r)
		case dice < 88:
			s.send(s.anyone(), r, s.anyone().writer, false)
		case dice < 93 && r.epoch == s.newest:
			s.compact(r)
		case dice >= 97:
			s.catchUp(r)
		}
		s.audit(r)
		shown = append(shown, s.countsAt(r))
	}
	for range 2 {
		s.heal()
		shown = append(shown, s.countsAt(r))
		s.compact(r)
	}
	return shown
}

// settleAll discards or retries what is listed, all at one moment.
func (s *swarm) settleAll(r *replica, discard bool) {
	now := s.now
	for range 40 {
		held := r.state().At(now + 1000).Quarantine()
		if len(held) == 0 {
			break
		}
		s.settle(r, "k", &held[0], !discard)
		s.now = now
	}
	s.now += 1000
}

// playLateSets has three depots book, and the first make epochs. Two others hear of some bookings, and set or delete the counter.
// What those write arrives late, when the epochs have summed some of what they saw. Then they retry what is listed, each on its own epoch.
func playLateSets(t *testing.T, seed uint64, caching bool) (shown []string) {
	s := newSwarm(t, seed, 5)
	hub, bookers, setters := s.replicas[0], s.replicas[:3], s.replicas[3:]
	cached := map[*replica]*cachedDoc{}
	s.must(hub, Put, `{}`)
	s.heal()
	for round := range 100 {
		switch dice, r := s.rng.IntN(100), s.anyone(); {
		case dice < 5 && r.state().Exists():
			s.must(r, Increment, `{"n":5000}`)
			s.closeTotals(r)
		case dice < 9 && seed%3 == 1 && r.state().Exists(): // the bookings race it, and are kept out of the sum
			_, _ = s.run(r, false, s.edit("k", Patch, `{}`, false, []int64{day / 2, day / 3, -1}[dice%3]))
		case dice < 12 && seed%3 == 2: // some of those wait, and will land
			s.settleAll(hub, dice%2 == 0)
		case dice > 95 && seed%3 == 1:
			s.sync(r, bookers[dice%3])
		}
		booker, r := bookers[s.rng.IntN(3)], setters[s.rng.IntN(2)]
		add := s.edit("k", Increment, fmt.Sprintf(`{"n":%d}`, 1+s.rng.IntN(1000)), false, 0)
		take := func(name string, of int) step {
			return s.edit(fmt.Sprint(name, round/20, "/", s.rng.IntN(of)), Put, `{}`, true, 0)
		}
		switch dice := s.rng.IntN(100); {
		case dice < 25 && round < 70:
			_, _ = s.run(booker, true, take("berth", 6), take("crane", 6), add)
		case dice < 35 && round < 70: // it may wait, but cannot fall
			_, _ = s.run(booker, false, s.edit(fmt.Sprint("log", s.rng.IntN(2)), []Op{Patch, Delete}[dice%2], `{"a":1}`, false, 0), add)
		case dice < 57:
			s.send(booker, r, booker.writer, true)
		case dice < 62:
			s.send(booker, bookers[s.rng.IntN(3)], booker.writer, true)
		case dice < 70:
			s.send(booker, hub, booker.writer, dice%2 == 0)
		case dice < 75 && seed%2 == 0 && round > 20 && r.state().Exists():
			s.must(r, Delete, ``)
		case dice < 75 && seed%2 == 1:
			s.must(r, Patch, `{"n":1000000}`)
		case dice < 81 && round > 50:
			s.settleAll(r, dice == 80)
		case dice < 86 && round > 60:
			s.send(r, s.anyone(), r.writer, dice%2 == 0)
		case dice < 90:
			s.compact(hub)
			for _, booker := range bookers {
				booker.adopt(s.newest)
			}
		case dice < 94:
			r.adopt(s.newest)
		}
		for _, r := range []*replica{r, hub} {
			if shown = append(shown, s.countsAt(r)); caching {
				cached[r] = cmp.Or(cached[r], new(cachedDoc))
				s.checkReads(r, "k", cached[r])
			}
		}
	}
	for range 3 {
		s.heal()
		shown = append(shown, s.countsAt(hub))
		s.compact(hub)
	}
	return shown
}

var seriesStories = map[string]func(t *testing.T, seed uint64, caching bool) []string{"bookings": playBookings, "late sets": playLateSets}

func TestASeriesCountsAsItsTotalsDoOneByOne(t *testing.T) {
	for name, play := range seriesStories {
		t.Run(name, func(t *testing.T) {
			seeds(t, 20, func(t *testing.T, seed uint64) {
				startSeriesAfter(t, math.MaxUint64)
				want := play(t, seed, false)
				startSeriesAfter(t, seed%7/3)
				for step, got := range play(t, seed, false) {
					if got != want[step] {
						t.Fatalf("after step %d, a series gives\n%s\nand single totals\n%s", step, got, want[step])
					}
				}
			})
		})
	}
}

func TestACachedSeriesReadsAndWritesAsTheWholeOneDoes(t *testing.T) {
	annexEagerly(t)
	startSeriesAfter(t, 1)
	for name, play := range seriesStories {
		t.Run(name, func(t *testing.T) { seeds(t, 6, func(t *testing.T, seed uint64) { play(t, seed, true) }) })
	}
}

// Only the first few bookings are named one by one, so the write has no need of the whole document either.
func TestAWriteToABusyTotalDoesNotGrowWithItsBookings(t *testing.T) {
	for name, test := range map[string]struct {
		op    Op
		body  string
		claim bool
		ttl   int64
	}{
		"a set": {op: Patch, body: `{"n":0}`}, "a delete": {op: Delete}, "a deadline": {op: Patch, body: `{}`, ttl: day},
		"a claim": {op: Increment, body: `{"n":1}`, claim: true}, "a conditional set": {op: Patch, body: `{"n":0}`, claim: true},
	} {
		t.Run(name, func(t *testing.T) {
			cost := func(bookings int) (bytes, cachedEntries int) {
				s := newSwarm(t, 1, 2)
				other, here, cached := s.replicas[0], s.replicas[1], new(cachedDoc)
				s.must(here, Put, `{}`)
				s.heal()
				for i := range 2 * bookings {
					s.batch(s.replicas[i%2], s.edit(fmt.Sprint("berth/", i), Put, `{}`, true, 0), s.edit("k", Increment, fmt.Sprintf(`{"n":%d}`, i*i), false, 0))
				}
				s.sync(other, here)
				last := s.edit("k", test.op, test.body, test.claim, test.ttl)
				for range 2 {
					if s.checkReads(here, "k", cached); !s.checkWrite(here, map[string]*cachedDoc{"k": cached}, test.claim, last) {
						t.Fatal("the write needs the whole document")
					}
					by, _ := s.run(here, test.claim, last)
					bytes += s.bytesOf(by)
				}
				return bytes, len(cached.entries)
			}
			fewBytes, fewEntries := cost(50)
			if bytes, entries := cost(200); bytes > fewBytes*5/4 || entries > fewEntries {
				t.Errorf("after four times the bookings, it takes %d bytes for %d, and %d cached entries for %d", bytes, fewBytes, entries, fewEntries)
			}
		})
	}
}

// The set saw a booking of which no copy is left. It must not take a later one in its place.
func TestASetTakesNoMoreForABookingThatDamageTook(t *testing.T) {
	startSeriesAfter(t, 0)
	s := newSwarm(t, 1, 2)
	away, home := s.replicas[0], s.replicas[1]
	s.must(away, Put, `{}`)
	for i := range 6 {
		s.batch(away, s.edit(fmt.Sprint("berth/", i), Put, `{}`, true, 0), s.edit("k", Increment, fmt.Sprintf(`{"n":%d}`, 1<<i), false, 0))
		if i == 2 {
			s.must(away, Patch, `{"n":1000}`)
		}
	}
	const lost = 5 // the second booking
	for seq := range away.clock[away.writer] + 1 {
		if change := (clock.Dot{Writer: away.writer, Seq: seq}); seq == lost {
			s.changes[change] = docs{}
		} else if made, found := s.changes[change]; found {
			home.receive(change, made)
		}
	}
	s.compact(home)
	s.wantAt(home, "k", `{"n":1056}`)
}

// newSeriesWithAGap has the second depot add 1, 2 and 4 in plain batches. The middle one waits wherever the third depot's write is lacking.
func newSeriesWithAGap(t *testing.T, afterTheSecond func(s *swarm)) *swarm {
	startSeriesAfter(t, 0)
	s := newSwarm(t, 1, 5)
	hub, booker, third := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(hub, Put, `{}`)
	s.heal()
	s.plainly(third, "log/1", Put, `{}`)
	s.sync(third, booker)
	for i := range 3 {
		_, _ = s.run(booker, false, s.edit(fmt.Sprint("log/", i), Patch, `{"a":1}`, false, 0), s.edit("k", Increment, fmt.Sprintf(`{"n":%d}`, 1<<i), false, 0))
		if i == 1 {
			afterTheSecond(s)
		}
	}
	return s
}

func TestASeriesJoinsTheSumInOrder(t *testing.T) {
	s := newSeriesWithAGap(t, func(s *swarm) {
		s.sync(s.replicas[1], s.replicas[3])
		s.must(s.replicas[3], Patch, `{"n":1000}`)
	})
	hub, booker, third := s.replicas[0], s.replicas[1], s.replicas[2]
	s.send(booker, hub, booker.writer, true)
	s.compact(hub)
	third.adopt(s.newest)
	s.sync(third, hub)
	s.compact(hub)
	s.heal()
	s.wantAt(hub, "k", `{"n":1004}`)
}

func TestTwoDeletesTakeAllOfASeriesThatEitherSaw(t *testing.T) {
	s := newSeriesWithAGap(t, func(s *swarm) {
		s.sync(s.replicas[1], s.replicas[3])
		s.must(s.replicas[3], Delete, ``)
	})
	booker, last := s.replicas[1], s.replicas[4]
	s.send(booker, last, booker.writer, true)
	s.must(last, Delete, ``)
	if left := describe(s.heal()); left != "" {
		t.Fatalf("%s is left", left)
	}
}

func TestAClaimFallsWithABookingInASeriesThatAnEpochFoundToLose(t *testing.T) {
	startSeriesAfter(t, 0)
	s := newSwarm(t, 1, 2)
	rival, here := s.replicas[0], s.replicas[1]
	s.must(here, Put, `{}`)
	s.heal()
	s.batch(rival, s.edit("berth/1", Put, `{}`, true, 0))
	for i := range 3 {
		s.batch(here, s.edit(fmt.Sprint("berth/", i), Put, `{}`, true, 0), s.edit("k", Increment, `{"n":1}`, false, 0))
	}
	for seq := range here.clock[here.writer] + 1 {
		if change := (clock.Dot{Writer: here.writer, Seq: seq}); s.changes[change] != nil {
			rival.receive(change, s.changes[change])
		}
	}
	claim, _ := s.write(here, Increment, `{"n":100}`, true)
	s.compact(rival)
	if s.heal(); here.Verdict(claim.Dot) != Falls {
		t.Fatalf("the claim stands: %s", describe(here.state()))
	}
}

func (s *swarm) book(r *replica, berth int) {
	s.batch(r, s.edit(fmt.Sprint("berth/", berth), Put, `{}`, true, 0), s.edit("k", Increment, `{"n":1}`, false, 0))
}

// addInAPlainBatch makes one that is a transaction, since it waits for another depot's creation of the log.
func (s *swarm) addInAPlainBatch(r *replica) {
	by, _ := s.run(r, false, s.edit("log", Patch, `{"a":1}`, false, 0), s.edit("k", Increment, `{"n":1}`, false, 0))
	if !s.changes[by.Dot]["k"][0].Guarded {
		s.t.Fatal("the batch is no transaction")
	}
}

// totalsInTheEpoch counts those that it has kept out of the sum.
func (s *swarm) totalsInTheEpoch() (n int) {
	for _, e := range s.newest.docs["k"] {
		if e.Kind == Shard && e.Writer != 0 {
			n++
		}
	}
	return n
}

// The second fold has only a plain increment to add, and so takes the short cut.
func TestALateSetTakesTheBookingsThatItSawAfterAPlainFold(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	s.must(home, Put, `{}`)
	s.plainly(away, "log", Put, `{}`)
	s.heal()
	for i := range 20 {
		if s.addInAPlainBatch(home); i == 14 {
			s.sync(home, away)
		}
	}
	s.must(away, Patch, `{"n":1000}`)
	s.compact(home)
	s.must(home, Increment, `{"n":100}`)
	s.compact(home)
	s.heal()
	s.wantAt(home, "k", `{"n":1105}`)
}

func TestABookingThatRacedADeadlineKeepsFewOthersOutOfTheSum(t *testing.T) {
	startSeriesAfter(t, 0)
	s := newSwarm(t, 1, 3)
	here, other, away := s.replicas[0], s.replicas[1], s.replicas[2]
	s.must(here, Put, `{}`)
	s.plainly(other, "log", Put, `{}`)
	s.heal()
	s.addInAPlainBatch(here) // one with a condition would fall
	_, _ = s.run(other, false, s.edit("k", Patch, `{}`, false, day))
	s.heal()
	s.compact(here)
	s.heal()
	for i := range 30 {
		if s.book(here, 1+i); i == 4 {
			s.sync(here, away)
			s.must(away, Patch, `{"n":1000}`)
		} else if i%10 == 9 {
			s.compact(here)
		}
	}
	if apart := s.totalsInTheEpoch(); apart != 1 {
		t.Errorf("%d totals are not in the sum", apart)
	}
	s.heal()
	s.wantAt(here, "k", `{"n":1025}`)
}

func TestADiscardedBookingThatLandsKeepsNoOtherOutOfTheSum(t *testing.T) {
	s := newSeriesWithAGap(t, func(*swarm) {})
	hub, booker := s.replicas[0], s.replicas[1]
	s.send(booker, hub, booker.writer, true)
	s.compact(hub)
	s.settleAll(hub, true)
	s.heal()
	s.compact(hub)
	if apart := s.totalsInTheEpoch(); apart > 1 {
		t.Errorf("%d totals are not in the sum", apart)
	}
	s.wantAt(hub, "k", `{"n":5}`)
}

func TestAWriteToATotalDoesNotListItsLostBookingsIfFewerStand(t *testing.T) {
	startSeriesAfter(t, 0)
	for _, claims := range []bool{false, true} {
		bytesAfter := func(lost int) (bytes int) {
			s := newSwarm(t, 1, 2)
			rival, here := s.replicas[0], s.replicas[1]
			s.must(here, Put, `{}`)
			s.heal()
			for i := range lost {
				s.batch(rival, s.edit(fmt.Sprint("berth/", i), Put, `{}`, true, 0))
			}
			for i := range lost + 2 {
				s.book(here, i)
			}
			s.heal()
			by, _ := s.write(here, Patch, `{"n":0}`, claims)
			return s.bytesOf(by)
		}
		if few, many := bytesAfter(20), bytesAfter(80); many > few*5/4 {
			t.Errorf("with a condition: %t. It takes %d bytes after 20 lost bookings, and %d after 80", claims, few, many)
		}
	}
}

func (s *swarm) bytesOf(change Author) (bytes int) {
	for _, entries := range s.changes[change.Dot] {
		for i := range entries {
			bytes += len(AppendEntry(nil, &entries[i]))
		}
	}
	return bytes
}

// The booker's word on the deadline must go once its totals have joined the sum, or a late delete would list that alone.
func TestASeriesThatHasJoinedTheSumLeavesNothingElseToList(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	_, _ = s.run(away, false, s.edit("k", Put, `{}`, false, day))
	s.heal()
	for i := range 12 {
		s.book(home, i)
	}
	s.must(away, Delete, ``)
	s.compact(home)
	s.heal()
	s.wantAt(home, "k", `deleted 0 {"n":12}`)
}
