package crdt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAFieldGoesOnNamingARivalByTheSameDot(t *testing.T) {
	s := newSwarm(t, 1, 2)
	owner, visitor := s.replicas[0], s.replicas[1]
	patch := func(r, other *replica, key string) []clock.Dot {
		by, change := s.author(r), NewChange(false)
		by.Holds = func(w clock.WriterID) clock.Seq { return r.clock[w] }
		edit, _ := ParseEdit(Patch, []byte(`{"a":1}`))
		entries, err := change.Edit(key, r.stateOf(key), edit, by)
		if err != nil {
			t.Fatal(err)
		}
		s.commit(r, by, docs{key: entries})
		other.receive(by.Dot, docs{key: entries})
		return entries[len(entries)-1].CausalContext
	}
	owner.skew, visitor.skew = 60_000, 0
	patch(visitor, owner, "k")
	patch(visitor, owner, "k")
	first := patch(owner, visitor, "k")
	patch(visitor, owner, "elsewhere")
	if again := patch(owner, visitor, "k"); len(first) != 1 || !slices.Equal(again, first) {
		t.Errorf("it named %v, and then %v", first, again)
	}
}

func TestAnEditLeavesTheConflictsOfFieldsThatItDoesNotChange(t *testing.T) {
	playStories(t, map[string]string{
		"a removed counter has beaten it": `
			only format10
			1 increment {"fee":10}
			heal
			2 patch {"fee":50}
			1 patch {"fee":null}
			heal
			3 put {"ship":1}
			heal => conflict /fee=50; {"ship":1}
			3 patch {"fee":null}
			heal => {"ship":1}`,
		"an object has beaten it": `
			only format10
			1 put {"cargo":{"tons":5}}
			heal
			2 patch {"cargo":"seized"}
			1 patch {"cargo":{"tons":6}}
			heal
			3 increment {"cargo":{"scans":1}}
			heal => conflict /cargo="seized"; {"cargo":{"scans":1,"tons":6}}
			3 put {"cargo":{}}
			heal => conflict /cargo="seized"; {"cargo":{}}
			3 patch {"cargo":{}}
			heal => {"cargo":{}}`,
		"its own depot increments a member": `
			only format10
			1 put {"cargo":{"tons":5}}
			heal
			2 patch {"cargo":"seized"}
			1 patch {"cargo":{"tons":6}}
			heal
			2 increment {"cargo":{"scans":1}}
			heal => conflict /cargo="seized"; {"cargo":{"scans":1,"tons":6}}
			1 compact
			2 increment {"cargo":{"scans":1}}
			heal => conflict /cargo="seized"; {"cargo":{"scans":2,"tons":6}}
			3 put {"cargo":{}}
			heal => conflict /cargo="seized"; {"cargo":{}}`,
		"and a delete races both": `
			only format10
			1 put {"cargo":{"tons":5}}
			heal
			2 patch {"cargo":"seized"}
			1 patch {"cargo":{"tons":6}}
			2 hears 1
			2 increment {"cargo":{"scans":1}}
			1 delete
			heal => deleted 2 {"cargo":"seized"}; deleted 2 {"cargo":{"scans":1}}`,
	})
}

func TestAnOverwrittenValueNeverReturns(t *testing.T) {
	s := newSwarm(t, 1, 12)
	for n := range 300 {
		r := s.anyone()
		if n%2 == 0 {
			r = s.replicas[0]
		}
		s.must(r, Patch, fmt.Sprintf(`{"status":"%d"}`, n))
		for _, other := range s.replicas {
			s.send(r, other, r.writer, true)
		}
		if conflicts := r.state().Conflicts(); len(conflicts) > 0 {
			t.Fatalf("after %d writes in turn, the conflicts are %+v", n+1, conflicts)
		}
	}
}

// Each of the others sets the field, is overwritten, and then sets it again. The laggard hears of that from nobody but the overwriter.
func TestAnOverwrittenValueStaysAwayWhereItsWriterLags(t *testing.T) {
	for others := 1; others <= maxRivalsNamed; others++ {
		for _, last := range []string{`{"a":null}`, `{"a":"third"}`} {
			s := newSwarm(t, 1, others+3)
			overwriter, bystander, laggard, rest := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3:]
			s.must(overwriter, Put, `{}`)
			for _, r := range rest {
				s.sync(overwriter, r)
				s.must(r, Patch, `{"a":"first"}`)
			}
			for _, r := range rest {
				s.sync(r, overwriter)
			}
			s.must(overwriter, Patch, `{"a":"over"}`)
			s.sync(overwriter, laggard)
			for _, r := range rest {
				s.sync(overwriter, r)
				s.must(r, Patch, `{"a":"second"}`)
				s.must(r, Patch, last)
				s.sync(r, overwriter)
			}
			s.sync(overwriter, bystander)
			s.must(bystander, Patch, `{"a":null}`)
			s.sync(bystander, overwriter)
			for _, body := range []string{`{"a":"over again"}`, `{"a":"and again"}`, `{"a":null}`} {
				s.must(overwriter, Patch, body)
				s.send(overwriter, laggard, overwriter.writer, true)
				if state := laggard.state(); state.HasConflicts() || strings.Contains(string(state.JSON()), "first") {
					t.Errorf("with %d others that end on %s, after %s it shows %s and the conflicts %+v", others, last, body, state.JSON(), state.Conflicts())
				}
			}
		}
	}
}
