package crdt

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func countMarks(entries []Entry) (n int) {
	for i := range entries {
		n += len(entries[i].Marks)
	}
	return n
}

func TestMarksDoNotGrowWithTheSquareOfTheWriters(t *testing.T) {
	const writers = 100
	s := newSwarm(t, 1, 1)
	r := s.replicas[0]
	for i := range 50 * writers {
		r.writer = clock.WriterID(1 + s.rng.IntN(writers)) // as if each had heard from all the others
		s.must(r, Patch, fmt.Sprintf(`{"f":%d}`, i))
		if got, want := describe(r.state()), fmt.Sprintf(`{"f":%d}`, i); got != want {
			t.Fatalf("shows %s, not %s", got, want)
		}
	}
	if n := countMarks(r.overlay); n > writers*fewSpentMarks {
		t.Errorf("%d writers hold %d marks", writers, n)
	}
}

// Replicas lag, take runs and compact meanwhile, and each compaction checks that
// runs fold as single changes do.
func TestSheddingMarksChangesNoDocument(t *testing.T) {
	shed := 0
	for seed := range 4 * *effort {
		s := newSwarm(t, seed, 24)
		s.must(s.anyone(), Put, `{}`)
		s.heal()
		for step := range 1500 {
			r := s.anyone()
			r.adopt(s.newest)
			s.sync(s.anyone(), r)
			s.send(s.anyone(), r, s.anyone().writer, false)
			s.must(r, Patch, []string{fmt.Sprintf(`{"f":%d}`, step), `{"f":null}`}[s.rng.IntN(10)/9])
			if step%400 == 399 {
				s.compact(r)
			}
		}

		// A value is replaced just if some change named it, or took its slot.
		named := clock.Vector{}
		var all []Entry
		for _, entries := range s.changes {
			for _, e := range entries {
				for _, m := range e.Marks {
					if named.Raise(m); m.Writer == e.Writer {
						shed++
					}
				}
				e.Marks = nil
				all = append(all, e)
			}
		}
		all = slices.DeleteFunc(Squash(all), func(e Entry) bool { return e.Kind == Value && named.Covers(e.Dot()) })
		if got, want := describe(s.heal()), describe(Resolve(all, s.replicas[0].clock)); got != want {
			t.Fatalf("seed %d shows %s, not %s", seed, got, want)
		}
	}
	if shed == 0 {
		t.Error("no marks were shed")
	}
}

// A change that replaces its writer's guarded value names that writer too, and so
// some of the slot's earlier entries, though not always the last. Tables and runs
// group those entries differently on each replica.
func TestNamingItsOwnWriterShedsNothingByAccident(t *testing.T) {
	const self = 1
	dice := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		var changes [][]Entry
		var inTurn []Entry
		named := clock.Vector{}
		for seq := clock.Seq(1); seq <= 6; seq++ {
			marks := clock.Vector{2 + clock.WriterID(dice.IntN(6)): seq}
			if seq > 1 && dice.IntN(2) == 0 {
				marks[self] = 1 + clock.Seq(dice.IntN(int(seq)-1))
			}
			named.Merge(marks)
			e := Entry{Path: "\x00f", Kind: Value, Writer: self, Seq: seq, Marks: marks.Dots()}
			(&editor{State: &State{entries: inTurn}}).shedMarks(&e)
			changes, inTurn = append(changes, []Entry{e}), Join(nil, inTurn, []Entry{e})
		}
		for len(changes) > 1 {
			i := dice.IntN(len(changes) - 1)
			changes = slices.Replace(changes, i, i+2, Join(nil, changes[i], changes[i+1]))
		}
		if got, want := changes[0][0].Marks, named.Dots(); !slices.Equal(got, want) || !slices.Equal(inTurn[0].Marks, want) {
			t.Fatalf("the slot has %v in turn and %v in groups, but its changes named %v", inTurn[0].Marks, got, want)
		}
	}
}
