package crdt

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// blockShelf is an [Archive] in memory.
type blockShelf map[string]string

func (s blockShelf) blocks(prefix, from string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, key := range slices.Sorted(maps.Keys(s)) {
			if key >= from && strings.HasPrefix(key, prefix) && !yield(s[key]) {
				return
			}
		}
	}
}

func TestCutsRememberEveryCutButForFrozenWriters(t *testing.T) {
	const writers = 150 // which fill three blocks
	for _, c := range []struct{ sealsFrom, perBlock int }{{1000, 1}, {0, 1}, {0, 7}, {100, 4}} {
		random, shelf := rand.New(rand.NewPCG(1, 0)), blockShelf{}
		var cuts *Cuts
		cut, closes, want := clock.Vector{1: 1}, Closes{}, []clock.Vector{{}}
		courses := map[clock.WriterID]Course{}
		for number := 1; number <= 296; number++ {
			next := want[number-1].Clone()
			if next[1] = cut[1]; random.IntN(40) == 0 {
				closes[2+clock.WriterID(random.IntN(writers))] = Frozen
			}
			for range random.IntN(6) {
				w := 1 + clock.WriterID(random.IntN(min(number, writers)))
				if cut[w] += 1 + clock.Seq(random.IntN(1000)); closes[w] != Frozen {
					next[w] = cut[w]
				}
			}
			before := cuts.Encoded(cuts.Len())
			if cuts, want = cuts.Then(cut, closes), append(want, next); cuts.Encoded(cuts.Len()-1) != before {
				t.Fatal("a new cut changed the encoding of the earlier ones")
			}
			if number >= c.sealsFrom {
				rest, blocks := cuts.Seal(c.perBlock)
				for _, b := range blocks {
					if shelf[b.Key] != "" {
						t.Fatalf("the block %q has been made twice", b.Key)
					}
					shelf[b.Key] = b.Body
				}
				if cuts = rest.In(shelf.blocks); cuts.Len() != number || number-cuts.Sealed() > 2*c.perBlock {
					t.Fatalf("%d of %d cuts are sealed, and there should be %d", cuts.Sealed(), cuts.Len(), number)
				}
			}
			for range 3 { // a leaf gets each course in stretches, which may overlap
				w := 1 + clock.WriterID(random.IntN(writers))
				courses[w], _ = courses[w].Then(cuts.Course(w, max(0, courses[w].To-random.IntN(3))))
			}
		}
		for w, held := range courses {
			courses[w], _ = held.Then(cuts.Course(w, held.To))
		}
		leafs := ReadCourses(wire.NewReader(string(OfCourses(cuts.Len(), courses).AppendCourses(nil))))
		for number, cut := range want {
			for w := clock.WriterID(1); w <= writers+1; w++ {
				_, isKnown := courses[w]
				for _, d := range []clock.Dot{{Writer: w, Seq: max(1, cut[w])}, {Writer: w, Seq: cut[w] + 1}} {
					if cuts.covered(number, d) != cut.Covers(d) || isKnown && leafs.covered(number, d) != cut.Covers(d) {
						t.Fatalf("%+v: cut %d covered %v: %v, and %v at a leaf", c, number, d, cuts.covered(number, d), leafs.covered(number, d))
					}
				}
			}
			wantFirst := slices.IndexFunc(want, func(later clock.Vector) bool { return !cut.Includes(later) })
			if number%20 > 0 {
				continue
			} else if first, lacked := cuts.FirstBeyond(cut); first != max(wantFirst, 0) || first > 0 && cut.Covers(lacked) {
				t.Fatalf("%+v: the first cut beyond %d is %d, with %v", c, number, first, lacked)
			}
		}
	}
}

func FuzzReadCourses(f *testing.F) {
	f.Add(string(OfCourses(2, new(Cuts).Then(clock.Vector{1: 5}, nil).Then(clock.Vector{1: 5, 2: 9}, nil).Courses()).AppendCourses(nil)))
	f.Fuzz(func(t *testing.T, encoded string) {
		for _, course := range ReadCourses(wire.NewReader(encoded)).Courses() {
			if whole, ok := (Course{To: course.From}).Then(course); !ok || whole.at(course.To) != course.at(course.To) {
				t.Errorf("%+v has become %+v", course, whole)
			}
		}
	})
}

func FuzzDecodeCuts(f *testing.F) {
	f.Add(new(Cuts).Then(clock.Vector{1: 5, 2: 7}, nil).Then(clock.Vector{1: 5, 2: 9, 3: 1}, nil).Encoded(2))
	f.Fuzz(func(t *testing.T, encoded string) {
		cuts, err := DecodeCuts(encoded)
		if err != nil {
			return
		}
		d, more := clock.Dot{Writer: 1, Seq: 3}, cuts.Then(clock.Vector{1: 9}, nil)
		if more.covered(cuts.Len(), d) != cuts.Covers(d) {
			t.Error("a new cut changed the one before")
		}
	})
}

// wander takes one random step that writes nothing: a depot hears some changes, compacts, or catches up.
// Depots hear of single writers, and catch up seldom, so that they are spread over several epochs and totals miss cuts.
func (s *swarm) wander() {
	switch r, dice := s.anyone(), s.rng.IntN(20); {
	case dice < 8:
		s.send(r, s.anyone(), r.writer, s.rng.IntN(2) == 0)
	case dice < 12:
		s.sync(r, s.anyone())
	case dice < 15:
		s.closeTotals(r)
	case dice < 18:
		s.catchUp(r)
	default:
		r.adopt(s.newest)
		s.compact(r)
	}
}

// Each increment is known by name here, and each delete by those that its depot held.
func TestTheQuarantineHasJustTheIncrementsThatNoDeleteSaw(t *testing.T) {
	seeds(t, 36, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, []int{4, 8, 50}[seed%3])
		s.shortSumsFrom = seed % 2 * s.rng.Uint64N(12)
		_, _ = s.write(s.replicas[0], Put, `{"n":0}`, false)
		s.heal()
		unseen, deleted := map[clock.Dot]int{}, false
		everyone := slices.Clone(s.replicas)
		for step := 0; step < 30*len(everyone) && len(s.replicas) > 1; step++ {
			switch r, dice := s.anyone(), s.rng.IntN(40); {
			case dice > 12 || !r.state().Exists():
				s.wander()
			case dice > 0:
				n := 1 + s.rng.IntN(1e9)
				by, _ := s.write(r, Increment, fmt.Sprintf(`{"n":%d}`, n), false)
				unseen[by.Dot] = n
			default: // and its link fails, so that epochs go on summing
				_, _ = s.write(r, Delete, "", false)
				maps.DeleteFunc(unseen, func(d clock.Dot, _ int) bool { return r.Covers(d) })
				s.replicas, deleted = slices.DeleteFunc(s.replicas, func(other *replica) bool { return other == r }), true
			}
		}
		s.replicas = everyone
		want := 0
		for _, n := range unseen {
			want += n
		}
		for range 2 {
			got := 0
			for _, h := range s.heal().Quarantine() {
				var n int
				_, _ = fmt.Sscanf(string(h.JSON()), `{"n":%d}`, &n)
				got += n
			}
			if deleted && got != want {
				t.Fatalf("the quarantine has %d, and not %d", got, want)
			}
			s.compact(s.anyone())
		}
	})
}

// A sum that names all its writers needs no cuts, and is the reference.
func TestShortSumsShowWhatLongOnesDo(t *testing.T) {
	play := func(t *testing.T, seed, shortSumsFrom uint64) (shown []string) {
		s := newSwarm(t, seed, []int{3, 4, 5, 6, 8, 50}[seed%6])
		s.shortSumsFrom = shortSumsFrom
		_, _ = s.write(s.replicas[0], Put, `{"n":0}`, false)
		s.heal()
		for range 100 + 8*len(s.replicas) {
			r, claim := s.anyone(), seed%5 == 0 && s.rng.IntN(3) == 0
			var ttl int64
			if seed%7 == 0 && s.rng.IntN(8) == 0 {
				ttl = 1000 * s.rng.Int64N(60)
			}
			write := func(op Op, body string) { _, _ = s.run(r, claim, s.edit("k", op, body, claim, ttl)) }
			switch dice, held := s.rng.IntN(60), r.state().Quarantine(); {
			case dice < 14:
				write(Increment, fmt.Sprintf(`{"n":%d}`, 1+s.rng.IntN(1e6)))
			case dice < 16:
				write(Patch, fmt.Sprintf(`{"n":%d}`, 1e9*s.rng.Int64N(1e3)))
			case dice < 17:
				write(Patch, `{"n":null}`)
			case dice < 18:
				ttl = 0
				write(Delete, "")
			case dice < 22 && len(held) > 0:
				s.settle(r, "k", &held[s.rng.IntN(len(held))], dice < 21)
			default:
				s.wander()
			}
			shown = append(shown, describe(r.state().At(s.now)))
		}
		return append(shown, describe(s.heal().At(s.now)))
	}
	seeds(t, 60, func(t *testing.T, seed uint64) {
		long, short := play(t, seed, 1<<60), play(t, seed, seed%11)
		for i := range long {
			if long[i] != short[i] {
				t.Fatalf("step %d shows\n%s\nand with long sums\n%s", i, short[i], long[i])
			}
		}
	})
}

func TestACounterAndWhatEndsItStaySmallWithManyWriters(t *testing.T) {
	bytesOf := func(entries []Entry) (n int) {
		for i := range entries {
			if entries[i].Kind >= Shard {
				n += len(AppendEntry(nil, &entries[i]))
			}
		}
		return n
	}
	// The sizes are of the sum, a set and a delete, once one more increment has joined the sum.
	sizes := func(shortSumsFrom uint64) []int {
		s := newSwarm(t, 0, 600)
		s.shortSumsFrom = shortSumsFrom
		hub := s.replicas[0]
		_, _ = s.write(hub, Put, `{"n":0}`, false)
		for _, adders := range [][]*replica{s.replicas, {hub}} {
			for _, r := range adders {
				s.send(hub, r, hub.writer, true)
				_, _ = s.write(r, Increment, `{"n":1}`, false)
				s.closeTotals(r)
				s.send(r, hub, r.writer, true)
			}
			s.compact(hub)
		}
		if got := describe(hub.state()); !strings.Contains(got, "601") {
			t.Fatal(got)
		}
		s.replicas[1].adopt(s.newest)
		set, _ := s.write(hub, Patch, `{"n":0}`, false)
		deletion, _ := s.write(s.replicas[1], Delete, "", false)
		return []int{bytesOf(s.newest.docs["k"]), bytesOf(s.changes[set.Dot]["k"]), bytesOf(s.changes[deletion.Dot]["k"])}
	}
	if long := sizes(4); slices.Min(long) < 5000 {
		t.Errorf("with no cuts, they take only %v bytes", long)
	}
	for name, from := range map[string]uint64{"always short": 2, "converted": 3} {
		if short := sizes(from); slices.Max(short) > 50 {
			t.Errorf("%s: they take %v bytes", name, short)
		}
	}
}

func TestATotalThatDamageTookDoesNotPassForPartOfAShortSum(t *testing.T) {
	s := newSwarm(t, 0, 4)
	hub, damaged, away, other := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	_, _ = s.write(hub, Put, `{"n":0}`, false)
	s.heal()
	lost, _ := s.write(damaged, Increment, `{"n":1}`, false)
	s.sync(damaged, away)
	set, _ := s.write(away, Patch, `{"n":1000}`, false)

	_, _ = s.write(other, Increment, `{"n":20}`, false)
	s.closeTotals(other)
	s.sync(other, hub)
	delete(s.changes, lost.Dot)
	hub.receive(lost.Dot, nil)
	s.newest.closes[damaged.writer] = Frozen
	s.compact(hub)

	hub.receive(set.Dot, s.changes[set.Dot])
	if got := describe(hub.state()); got != `{"n":1020}` {
		t.Error(got)
	}
}

func BenchmarkAnEpochAfterAYearOfCuts(b *testing.B) {
	cut := clock.Vector{}
	later := func(c *Cuts) *Cuts {
		for w := range clock.WriterID(600) {
			cut[w+1] += 180_000
		}
		return c.Then(cut, nil)
	}
	two := later(later(nil))
	first := two.Encoded(1)
	year, err := DecodeCuts(first + strings.Repeat(two.Encoded(2)[len(first):], 365*24))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		later(year).numbered(year.Len() - 3)
	}
}
