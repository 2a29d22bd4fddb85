package crdt

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
)

var spellings = []string{"%d.0", "%d0e-1", "%d." + strings.Repeat("0", 30)}

func TestIncrementsAddToAWholeNumberHoweverItIsSpelt(t *testing.T) {
	for name, story := range map[string]string{
		"an earlier set": `
			1 put {"n":10}
			heal
			1 put {"n":100}
			2 increment {"n":-3}
			heal => {"n":97}`,
		"a later set": `
			1 put {"n":10}
			heal
			2 increment {"n":-3}
			1 put {"n":100}
			heal => {"n":97}
			1 compact
			1 increment {"n":-1}
			heal => {"n":96}`,
		"the first increment loses, and is retried": `
			1 put {"n":100}
			heal
			1 claim-patch {"by":1}
			2 claim-increment {"n":-1,"by":2}
			2 increment {"n":-2}
			heal => lost-claim 2 {"by":2,"n":-1}; {"by":1,"n":98}
			1 retry
			heal => {"by":3,"n":97}`,
		"only a retry adds to it": `
			1 put {"n":100}
			heal
			1 claim-patch {"by":1}
			2 claim-increment {"n":-1,"by":2}
			heal
			1 retry
			heal => {"by":3,"n":99}`,
		"it is quarantined with its increments": `
			1 put {}
			heal
			1 delete
			2 patch {"n":100}
			2 increment {"n":5}
			heal => deleted 2 {"n":105}
			1 retry-in-bulk
			heal => {"n":105}`,
	} {
		for _, spelling := range spellings {
			t.Run(name, func(t *testing.T) { playStory(t, strings.ReplaceAll(story, "100", fmt.Sprintf(spelling, 100))) })
		}
	}
}

func TestACounterWithAPointLapsesAsOneNumber(t *testing.T) {
	o := newOutage(t, `{"n":500.0}`, false, minute)
	o.writeFor(o.home, Increment, `{"n":5}`, false, 0)
	o.now += 2 * minute
	o.lapses(`1 {"n":505}`)
}

// One history is played with each spelling. No depot may ever show or list anything else.
func TestTheSpellingOfANumberChangesNothing(t *testing.T) {
	decimals := regexp.MustCompile(`\.0+|0e-1`)
	play := func(seed uint64, spelling string) (answers []string) {
		s := newSwarm(t, seed, 3)
		for n := range 60 {
			r, claims := s.anyone(), s.rng.IntN(3) == 0
			set, err := fmt.Sprintf(`{"n":`+spelling+`}`, 1000*(n+1)), error(nil)
			switch roll, held := s.rng.IntN(14), r.state().Quarantine(); {
			case roll < 3:
				_, err = s.write(r, []Op{Put, Patch}[roll%2], set, claims)
			case roll < 6:
				_, err = s.write(r, Increment, `{"n":1}`, claims)
			case roll < 7:
				s.must(r, Delete, ``)
			case roll < 9 && len(held) > 0:
				s.settle(r, "k", &held[s.rng.IntN(len(held))], true)
			case roll == 9 && r.epoch == s.newest:
				s.closeTotals(r)
				s.compact(r)
			default:
				r.adopt(s.newest)
				s.sync(s.anyone(), r)
			}
			answers = append(answers, decimals.ReplaceAllString(fmt.Sprint(describe(r.state()), err), ""))
		}
		return answers
	}
	for seed := range 300 * *effort {
		want := play(seed, "%d")
		for step, got := range play(seed, spellings[seed%3]) {
			if got != want[step] {
				t.Fatalf("seed %d, step %d: %s, but with integers %s", seed, step, got, want[step])
			}
		}
	}
}
