package crdt

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// apply is RFC 7396, and increments nested like it. It reports false if the edit must be refused.
func apply(doc, body map[string]any, op Op) bool {
	for name, value := range body {
		switch v := value.(type) {
		case map[string]any:
			inner, ok := doc[name].(map[string]any)
			if _, present := doc[name]; !ok && present && op == Increment {
				return false
			} else if !ok {
				inner = map[string]any{}
			}
			if doc[name] = inner; !apply(inner, v, op) {
				return false
			}
		case float64:
			old, present := doc[name]
			n, ok := old.(float64)
			if op == Increment && present && !ok {
				return false
			} else if op == Increment {
				v += n
			}
			doc[name] = v
		default:
			if doc[name] = v; v == nil && op == Patch {
				delete(doc, name)
			}
		}
	}
	return true
}

func decode(text []byte) (doc map[string]any) {
	if err := json.Unmarshal(text, &doc); err != nil {
		panic(err)
	}
	return doc
}

// TestAnyOrder lets each writer's changes travel alone, so that edits overtake
// births, and re-creations deletes, and cuts fall between them. A writer must
// always see its own edit; folds must agree and change nothing; replicas must
// converge; and a value may vanish only if someone had it before them.
func TestAnyOrder(t *testing.T) {
	seedsInBothFormats(t, 1500, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		owed := map[string]bool{} // values that nobody has seen and then written over
		forgive := func(before, after string) {
			for value := range owed {
				if strings.Contains(before, value) && !strings.Contains(after, value) {
					delete(owed, value)
				}
			}
		}
		for range 120 {
			r, dice := s.anyone(), s.rng.IntN(100)
			before := r.state()
			s.audit(r)
			switch held := before.Quarantine(); {
			case dice < 30:
				op, body, claim := s.randomEdit(seed%2 == 1)
				want := decode(before.JSON())
				if op == Put {
					clear(want)
				}
				allowed := op == Delete || apply(want, decode([]byte(body)), op)
				if _, err := s.write(r, op, body, claim); allowed != (err == nil) || !allowed && !errors.Is(err, ErrNotCounter) {
					t.Fatalf("op %d %s on %s: %v", op, body, before.JSON(), err)
				}
				after := r.state()
				if allowed && (after.Exists() != (op != Delete) || op != Delete && fmt.Sprint(decode(after.JSON())) != fmt.Sprint(want)) {
					t.Fatalf("op %d %s (claim %v) on %s gave %s", op, body, claim, describe(before), describe(after))
				}
				forgive(describe(before), describe(after))
				for _, c := range before.Conflicts() { // an increment writes over its own writer's beaten value
					if c.Writer == r.writer && op == Increment {
						forgive(c.Value, "")
					}
				}
				for _, h := range held { // a writer's claim may stand after all, and be written over by this
					if h.Writer == r.writer && h.Reason == LostClaim && allowed {
						forgive(string(h.JSON()), "")
					}
				}
				for _, word := range strings.Split(body, `"`) {
					if len(word) > 1 && word[0] == 'v' && op != Delete {
						owed[`"`+word+`"`] = true
					}
				}
			case dice < 34 && len(held) > 0:
				s.settle(r, "k", &held[s.rng.IntN(len(held))], dice%2 == 0)
				forgive(describe(before), describe(r.state()))
				for _, c := range r.state().Conflicts() { // as a retry's increments may
					if c.Writer == r.writer {
						forgive(c.Value, "")
					}
				}
			case dice < 88:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 94 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
		end := describe(s.heal())
		for value := range owed {
			if !strings.Contains(end, value) {
				t.Fatalf("%s was lost: %s", value, end)
			}
		}
	})
}

// TestCountersAcrossEpochs has everyone increment, and one replica set the
// counter, through enough epochs for shards to be pooled beneath it.
func TestCountersAcrossEpochs(t *testing.T) {
	summed := 0
	seedsInBothFormats(t, 500, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		setter := s.replicas[0]
		s.must(setter, Put, `{"n":0}`)
		s.heal()
		added, base := map[clock.Dot]int{}, 0
		for range 300 {
			switch r, dice := s.anyone(), s.rng.IntN(100); {
			case dice < 35:
				n := s.rng.IntN(100)
				added[s.must(r, Increment, fmt.Sprintf(`{"n":%d}`, n)).Dot] = n
			case dice < 45 && r == setter:
				for by := range added {
					if r.clock.Covers(by) {
						delete(added, by)
					}
				}
				base = s.rng.IntN(2) * s.rng.IntN(1000)
				s.must(r, Patch, strings.Replace(fmt.Sprintf(`{"n":%d}`, base), ":0", ":null", 1))
			case dice < 75:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case r == setter && dice < 97: // it lags by many epochs
			case dice < 85 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
		for _, n := range added {
			base += n
		}
		end := s.heal()
		if got, _ := decode(end.JSON())["n"].(float64); int(got) != base {
			t.Fatalf("the counter shows %s, and should show %d", end.JSON(), base)
		}
		for _, e := range end.entries {
			if e.Kind == Shard && e.Writer == 0 {
				summed++
			}
		}
	})
	if summed == 0 {
		t.Error("no history summed a shard")
	}
}

func (s *swarm) must(r *replica, op Op, body string) Author {
	s.t.Helper()
	by, err := s.write(r, op, body, false)
	if err != nil {
		s.t.Fatal(err)
	}
	return by
}

func decodeExactly(t *testing.T, text string) (doc any) {
	d := json.NewDecoder(strings.NewReader(text))
	d.UseNumber()
	if err := d.Decode(&doc); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return doc
}

// TestOrphanedIncrementsCountOnce has increments outrun their births, and be
// retried at several replicas, before and after those births turn up.
func TestOrphanedIncrementsCountOnce(t *testing.T) {
	retries := 0
	seedsInBothFormats(t, 1500, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		sum := 0
		for range 80 {
			r, dice := s.anyone(), s.rng.IntN(100)
			switch held := r.state().Quarantine(); {
			case dice < 20:
				n := 1 + s.rng.IntN(1000)
				s.must(r, Increment, fmt.Sprintf(`{"n":%d}`, n))
				sum += n
			case dice < 50 && len(held) > 0:
				s.settle(r, "k", &held[s.rng.IntN(len(held))], true)
				retries++
			case dice < 90:
				s.send(s.anyone(), r, s.anyone().writer, false)
			case dice < 94 && r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
		if got, want := describe(s.heal()), fmt.Sprintf(`{"n":%d}`, sum); sum > 0 && got != want {
			t.Fatalf("the counter shows %s, and should show %s", got, want)
		}
	})
	if retries == 0 {
		t.Error("no history retried an orphan")
	}
}

// TestNoIncrementCountsTwice makes each increment a digit of its own in base 4,
// so that the total says how often each counts. Some replicas lag by many epochs
// while they retry, so what they retry may have been pooled meanwhile. An increment
// may go only if a set or delete had seen it, or a discard listed it.
func TestNoIncrementCountsTwice(t *testing.T) {
	seedsInBothFormats(t, 1500, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 5)
		var owed, made uint64
		next, carried := uint64(1), map[clock.Dot]uint64{}
		for range 250 {
			r, dice := s.anyone(), s.rng.IntN(100)
			state := r.state()
			switch held := state.Quarantine(); {
			case dice < 12 && next < digitLimit:
				carried[s.must(r, Increment, fmt.Sprintf(`{"n":%d}`, next)).Dot] = next
				owed, made, next = owed|next, made|next, next*4
			case dice < 14 && seed%3 > 0:
				op := []Op{Put, Delete}[s.rng.IntN(2)]
				if _, err := s.write(r, op, `{}`, seed%3 == 2 && s.rng.IntN(2) == 0); err != nil {
					t.Fatal(err)
				}
				for by, n := range carried {
					if r.clock.Covers(by) {
						owed &^= n
					}
				}
			case dice < 25 && len(held) > 0:
				h, discard := &held[s.rng.IntN(len(held))], dice < 16 && seed%2 == 1
				if discard {
					owed &^= number(h.JSON())
				}
				for by, n := range carried {
					if removes := h.Deletes || strings.Contains(string(h.JSON()), "null"); removes && !discard && r.clock.Covers(by) {
						owed &^= n
					}
				}
				carried[s.settle(r, "k", h, !discard).Dot] = number(h.JSON())
			case dice < 85:
				s.send(s.anyone(), r, s.anyone().writer, s.rng.IntN(2) == 0)
			case r.writer > 2 && dice < 98: // it lags
			case r.epoch == s.newest:
				s.compact(r)
			default:
				s.catchUp(r)
			}
		}
		end := s.heal()
		total := counted(end)
		if total&^made != 0 || owed&^total != 0 {
			t.Fatalf("counted too often %#x, lost %#x: %s", total&^made, owed&^total, describe(end))
		}
	})
}

// TestADiscardTakesOnlyWhatItLists lets each writer's changes travel alone, so that cuts fall
// anywhere. In even seeds the discards follow a delete; in odd ones they are of orphans.
func TestADiscardTakesOnlyWhatItLists(t *testing.T) {
	seedsInBothFormats(t, 1000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 6)
		first, deletes := s.replicas[0], seed%2 == 0
		if s.must(first, Put, `{}`); deletes {
			s.heal()
		}
		var owed, made uint64
		for step, next := 0, uint64(1); step < 400; step++ {
			r, dice := s.anyone(), s.rng.IntN(100)
			state, writer := r.state(), s.anyone().writer
			switch held := state.Quarantine(); {
			case deletes && step == 100:
				owed &^= counted(first.state())
				s.must(first, Delete, ``)
			case dice < 12 && next < digitLimit && state.Exists() && (deletes || r != first):
				s.must(r, Increment, fmt.Sprintf(`{"n":%d}`, next))
				owed, made, next = owed|next, made|next, next*4
			case dice < 20 && len(held) > 0:
				h := &held[s.rng.IntN(len(held))]
				owed &^= number(h.JSON())
				s.settle(r, "k", h, false)
			case dice < 80:
				// The first replica's birth or delete keeps away from some.
				if writer != first.writer || step > 300 || deletes && step < 100 || r.writer < 4 {
					s.send(s.anyone(), r, writer, true)
				}
			case r.epoch == s.newest && (!deletes || state.Exists() || step > 300):
				s.compact(r)
			case r.writer%2 == 1 || dice < 85:
				s.catchUp(r)
			}
		}
		end := s.heal()
		total := counted(end)
		if total&^made != 0 || owed&^total != 0 {
			t.Fatalf("counted %#x, and should count %#x: %s", total, owed, describe(end))
		}
	})
}

// digitLimit bounds increments that are digits in base 4.
const digitLimit = 1 << 52

// number is the counter n in a document.
func number(doc []byte) uint64 {
	var fields struct{ N int64 }
	if err := json.Unmarshal(doc, &fields); err != nil {
		panic(err)
	}
	return uint64(fields.N)
}

// counted adds up the counter n, wherever it shows or is listed.
func counted(s *State) uint64 {
	total := number(s.JSON())
	for _, h := range s.Quarantine() {
		total += number(h.JSON())
	}
	return total
}
