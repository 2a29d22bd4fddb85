package crdt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// In these tests each increment is a digit of its own in base 4, so a total says
// which increments count, and a quarantine entry says which a discard takes.

const digitLimit = 1 << 58

func number(doc []byte) (n uint64) {
	_, _ = fmt.Sscanf(string(doc), `{"n":%d}`, &n) // there may be none
	return n
}

// counted is the counter that shows, plus all of it that is in quarantine.
func counted(s *State) uint64 {
	total := number(s.JSON())
	for _, h := range s.Quarantine() {
		total += number(h.JSON())
	}
	return total
}

// removal is a delete or a discard.
type removal struct {
	Author
	saw    clock.Vector
	ofPool bool
}

// excused reports whether a history has the one case that docs/promises.md allows: the pool was
// discarded without word of a removal made on an earlier epoch, and the next epoch held none.
func excused(removals []removal, epochs []*testEpoch) bool {
	return slices.ContainsFunc(removals, func(d removal) bool {
		next := slices.IndexFunc(epochs, func(e *testEpoch) bool { return e.number == d.Epoch+1 })
		return d.ofPool && next >= 0 &&
			slices.ContainsFunc(removals, func(o removal) bool { return o.Epoch < d.Epoch && !d.saw.Covers(o.Dot) }) &&
			!slices.ContainsFunc(removals, func(o removal) bool { return epochs[next].cut.Covers(o.Dot) })
	})
}

// TestDiscardsAgainstModel has the first replica set a counter and then delete its document,
// and the others discard what that missed. The last two hear little of it for a long time, and go
// on committing epochs that pool. The model knows nothing of pools, so totals are compared.
func TestDiscardsAgainstModel(t *testing.T) {
	seeds(t, 200, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 6)
		m := &model{map[clock.Dot]*change{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}, map[clock.Dot]uint64{}}
		edit := func(r *replica, op Op, body string) Author {
			v := m.look(r)
			by := s.must(r, op, body)
			m.begin(r, v, by).edit(v, op, body, false, func(string) bool { return op == Increment })
			return by
		}
		edit(s.replicas[0], Put, `{}`)
		s.heal()
		var removals []removal
		var epochs []*testEpoch
		for step, next := 0, uint64(1); step < 300; step++ {
			r, from, dice := s.anyone(), s.anyone(), s.rng.IntN(100)
			state := r.state()
			switch held := state.Quarantine(); {
			case step == 80:
				r = s.replicas[0]
				removals = append(removals, removal{edit(r, Delete, ``), nil, false})
			case dice < 15 && next < digitLimit && state.Exists():
				edit(r, Increment, fmt.Sprintf(`{"n":%d}`, next))
				next *= 4
			case dice < 20 && r.writer == 1 && state.Exists():
				edit(r, Put, `{}`)
			case dice < 25 && len(held) > 0:
				h, v, by := &held[s.rng.IntN(len(held))], m.look(r), s.author(r)
				c := m.begin(r, v, by)
				c.ends = []clock.Dot{h.Life}
				c.removes = v.atoms(func(a *atom) bool { return a.added != nil && uint64(*a.added)&number(h.JSON()) != 0 })
				removals = append(removals, removal{by, c.saw, h.Writer == 0})
				s.commit(r, by, state.Discard(h, by))
			case dice < 70:
				if r.writer < 5 || from.state().Exists() || step > 200 {
					s.sync(from, r)
				}
			case r.epoch == s.newest && (r.writer >= 5 || step > 200):
				v := m.look(r)
				s.compact(r)
				m.finalise(v, s.newest.number)
				epochs = append(epochs, s.newest)
			case dice < 85:
				r.adopt(s.newest)
			}
			var want uint64
			for _, a := range m.look(r).atoms(func(a *atom) bool { return a.added != nil }) {
				want += uint64(*a.added)
			}
			if got := counted(r.state()); want&^got != 0 || got != want && !excused(removals, epochs) {
				t.Fatalf("step %d: replica %d counts %#x, and should count %#x", step, r.writer, got, want)
			}
		}
		s.heal()
	})
}

// TestDiscardedIncrementsStayGone lets each writer's changes travel alone, so that cuts fall
// anywhere. In even seeds the discards follow a delete; in odd ones they are of orphans.
func TestDiscardedIncrementsStayGone(t *testing.T) {
	seeds(t, 1000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 6)
		first, deletes := s.replicas[0], seed%2 == 0
		if s.must(first, Put, `{}`); deletes {
			s.heal()
		}
		var owed, made uint64
		var removals []removal
		var epochs []*testEpoch
		for step, next := 0, uint64(1); step < 400; step++ {
			r, dice := s.anyone(), s.rng.IntN(100)
			state, writer := r.state(), s.anyone().writer
			switch held := state.Quarantine(); {
			case deletes && step == 100:
				owed &^= counted(first.state())
				removals = append(removals, removal{s.must(first, Delete, ``), nil, false})
			case dice < 12 && next < digitLimit && state.Exists() && (deletes || r != first):
				s.must(r, Increment, fmt.Sprintf(`{"n":%d}`, next))
				owed, made, next = owed|next, made|next, next*4
			case dice < 20 && len(held) > 0:
				h, by := &held[s.rng.IntN(len(held))], s.author(r)
				owed &^= number(h.JSON())
				removals = append(removals, removal{by, r.clock.Clone(), h.Writer == 0})
				s.commit(r, by, state.Discard(h, by))
			case dice < 80:
				// The first replica's birth or delete keeps away from some.
				if writer != first.writer || step > 300 || deletes && step < 100 || r.writer < 4 {
					s.send(s.anyone(), r, writer, true)
				}
			case r.epoch == s.newest && (!deletes || state.Exists() || step > 300):
				s.compact(r)
				epochs = append(epochs, s.newest)
			case r.writer%2 == 1 || dice < 85:
				r.adopt(s.newest)
			}
		}
		end := s.heal()
		total := counted(end)
		if total&^made != 0 || owed&^total != 0 || total != owed && !excused(removals, epochs) {
			t.Fatalf("counted %#x, and should count %#x: %s", total, owed, describe(end))
		}
	})
}
