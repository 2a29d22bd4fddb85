package crdt

import (
	"encoding/json"
	"fmt"
	"testing"
)

// Two depots take turns at one key, and delete it in batches that will mostly lose. A third's edits race those deletes, and are retried.
// The check knows no rule of the merge: a field that has been put, set or removed since the last delete reads the same once the verdicts are in.
func TestWhatAPlainEditDecidedOutlastsTheDeletesBeforeIt(t *testing.T) {
	annexEagerly(t)
	seeds(t, 2000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		rival, racer, depots := s.replicas[0], s.replicas[1], s.replicas[2:]
		const rounds = 14
		races := seed%4 > 1 // then all lose, since an entry is listed again if one of two deletes does
		for round := range rounds {
			if s.rng.IntN(4) > 0 || races {
				s.batch(rival, s.edit(fmt.Sprint("done/", round), Put, `{}`, true, 0))
			}
		}
		s.now += minute
		depots[1].skew = -int64(seed%2) * 5500
		r, decided := depots[0], map[string]bool{}
		caches := map[*replica]map[string]*cachedDoc{depots[0]: {"k": {}}, depots[1]: {"k": {}}}
		for round := range 4 + s.rng.IntN(rounds-3) {
			next := depots[s.rng.IntN(2)]
			s.sync(r, next)
			r = next
			s.checkReads(r, "k", caches[r]["k"])
			switch dice, state := s.rng.IntN(10), r.state(); {
			case dice < 3 && state.Exists():
				if s.sync(r, racer); races && dice < 2 && len(state.Quarantine()) == 0 {
					s.must(racer, []Op{Increment, Patch}[dice], fmt.Sprintf(`{"n":%d}`, 1<<round))
				}
				s.batch(r, s.finishJob(r, fmt.Sprint("done/", round))...)
				s.sync(racer, r)
				clear(decided)
			case state.Exists() && len(state.Quarantine()) > 0:
				s.settle(r, "k", &state.Quarantine()[0], true)
				delete(decided, "n")
			default:
				op, body := s.tallyEdit(state, 1<<round, decided)
				s.checkWrite(r, caches[r], false, s.edit("k", op, body, false, 0))
				if s.must(r, op, body); op == Put && string(r.state().JSON()) != body {
					t.Fatalf("a put of %s shows %s", body, r.state().JSON())
				}
			}
		}
		if len(r.state().Quarantine()) > 0 {
			delete(decided, "n")
		}
		before, after := tallyOf(t, r.state()), tallyOf(t, s.heal())
		for name := range decided {
			if before[name] != after[name] {
				t.Fatalf("%s was decided, yet %v became %v", name, before, after)
			}
		}
		s.compact(r)
	})
}

func tallyOf(t *testing.T, state *State) map[string]int {
	tally := map[string]int{}
	if state.Exists() {
		if err := json.Unmarshal(state.JSON(), &tally); err != nil {
			t.Fatal(err)
		}
	}
	return tally
}

// tallyEdit makes up a plain edit, and notes the fields of which it says what they are to show.
func (s *swarm) tallyEdit(state *State, n int, decided map[string]bool) (Op, string) {
	name, tally := []string{"n", "n", "m"}[s.rng.IntN(3)], tallyOf(s.t, state)
	switch s.rng.IntN(8) {
	case 0:
		decided[name] = true
		return Patch, fmt.Sprintf(`{%q:%d}`, name, n)
	case 1:
		decided[name] = true
		return Patch, fmt.Sprintf(`{%q:null}`, name)
	case 2:
		tally[name] = n
	case 3:
		delete(tally, name)
	case 4: // it is put back as it was read
	default:
		return Increment, fmt.Sprintf(`{%q:%d}`, name, n)
	}
	decided["n"], decided["m"] = true, true
	body, _ := json.Marshal(tally) // of numbers alone
	return Put, string(body)
}
