package catchup

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A change is offered at each survey, and they arrive at a fraction of that rate.
func TestAWaitIsNeverShorterThanTheTruthAndSeldomMuchLonger(t *testing.T) {
	for _, slower := range []clock.Seq{1, 2, 10, 1 << 30} {
		var w wait
		now := time.Unix(1e9, 0)
		for offered := clock.Seq(1); offered < 20_000; offered++ {
			now = now.Add(surveyEvery)
			have := (offered - 1) / slower
			w.update(func(seq clock.Seq) bool { return seq <= have }, offered, now)
			truth := time.Duration(offered-have-1) * surveyEvery
			if got := w.age(); got < truth || got > truth+truth/8 || len(w.marks) > maxMarks {
				t.Fatalf("%d times slower: a wait of %v is given as %v, by %d marks", slower, truth, got, len(w.marks))
			}
		}
	}
}

func TestAnOutageCountsTowardTheLagAndNotAgainstTheLink(t *testing.T) {
	var w wait
	none, now := func(clock.Seq) bool { return false }, time.Unix(1e9, 0)
	for _, after := range []time.Duration{0, 40 * time.Second, 41 * time.Second} {
		w.update(none, 1, now.Add(after))
	}
	if w.age() != 41*time.Second || w.ageInTouch() != time.Second {
		t.Errorf("it has waited %v, and %v in touch", w.age(), w.ageInTouch())
	}
}
