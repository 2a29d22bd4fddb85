package bench

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// A story is the records of three depots, made by hand. Depot 2 is cut off from
// 10 s to 100 s. Meanwhile depot 0 sets a field to 2 at 20 s, depot 1 sets it to 4 at
// 30 s, and depot 2 sets it to 6 at 25 s; so 4 shows, and 6 is listed. Depots 0 and 2
// book the same berth, and depot 0's booking becomes final in epoch 5.
type story []*Record

const storyKey = "crane"

func newStory() story {
	var s story
	for depot, w := range []TracedWrite{{Value: 2, SentMs: 20_000}, {Value: 4, SentMs: 30_000}, {Value: 6, SentMs: 25_000}} {
		r := newRecord()
		r.Hours = []Moment{{UnixMs: 10_000}}
		r.Heal.UnixMs = 100_000
		r.ConvergedMs = 101_000 + 1000*int64(depot)
		r.Epochs[5] = "five"
		r.Audit = &Audit{Sent: Tally{Count: 1, Checksum: 7}, Found: Tally{Count: 1, Checksum: 7}}
		w.AckedMs = w.SentMs + 5
		r.trace(storyKey).Last[workload.Slot] = []TracedWrite{w}
		r.trace(storyKey).Added = 1
		s = append(s, r)
	}
	s[0].trace(storyKey).Shown = &Shown{Count: 3}
	s.show(4)
	s[2].trace(storyKey).Listed[workload.Slot] = []workload.Value{6}

	s[0].Bookings = []*Booking{{ID: 1, Berths: []int{0}, AckedMs: 20_000}}
	s[2].Bookings = []*Booking{{ID: 2, Berths: []int{0}, AckedMs: 21_000}}
	s[1].BayViews = []BayView{heldBy(1, 5, true)}
	s[2].BayViews = []BayView{heldBy(2, 4, false)}
	s[0].Audit.Bays = map[int]BayView{0: heldBy(1, 5, true)}
	s[0].Audit.LostClaims = []Berth{{Booking: 2}}
	return s
}

func (s story) show(v workload.Value) { s[0].trace(storyKey).Shown.Values[workload.Slot] = v }

func heldBy(booking int64, epoch uint64, final bool) BayView {
	view := BayView{Epoch: epoch, EndedMs: 50_000}
	view.Holders[0] = booking
	if final {
		view.Final = 1
	}
	return view
}

func (s story) judge() *Result {
	return newResult(Scenario{Spec: workload.Spec{Depots: 3}, Outage: Alone, Away: 1, Hours: 1}, s)
}

func TestTheJudgeCatchesEachFlaw(t *testing.T) {
	for name, c := range map[string]struct {
		change func(story)
		broken []Rule
	}{
		"nothing wrong": {change: func(story) {}},
		"a value replaced after the heal need not be listed": {change: func(s story) {
			s[2].trace(storyKey).Listed[workload.Slot] = nil
			s[1].trace(storyKey).Last[workload.Slot] = []TracedWrite{{Value: 4, SentMs: 110_000, AckedMs: 110_005}}
		}},
		"a final booking may be released": {change: func(s story) {
			s[0].Bookings[0].ReleaseSentMs = 49_000
			s[2].BayViews = []BayView{heldBy(0, 6, false)}
		}},

		"a beaten value vanishes":     {func(s story) { s[2].trace(storyKey).Listed[workload.Slot] = nil }, []Rule{BeatenValuesListed}},
		"an earlier value shows":      {func(s story) { s.show(2) }, []Rule{BeatenValuesListed, LaterWriteWins}},
		"a replaced value shows":      {func(s story) { s.show(8) }, []Rule{BeatenValuesListed, NothingLost}},
		"a traced increment is lost":  {func(s story) { s[0].trace(storyKey).Shown.Count-- }, []Rule{NothingLost}},
		"a traced increment doubles":  {func(s story) { s[0].trace(storyKey).Shown.Count++ }, []Rule{NothingInvented}},
		"another increment is lost":   {func(s story) { s[1].Audit.Found.Count-- }, []Rule{NothingLost}},
		"another increment doubles":   {func(s story) { s[1].Audit.Found.Count++ }, []Rule{NothingInvented}},
		"an increment goes astray":    {func(s story) { s[1].Audit.Found.Checksum++ }, []Rule{NothingLost}},
		"an epoch has two hashes":     {func(s story) { s[2].Epochs[5] = "other" }, []Rule{OneSuccessor}},
		"a lost claim vanishes":       {func(s story) { s[0].Audit.LostClaims = nil }, []Rule{NothingLost}},
		"a release is lost":           {func(s story) { s[0].Bookings[0].Released = true }, []Rule{NothingLost}},
		"a rival ousts a final claim": {func(s story) { s[2].BayViews[0].Epoch = 5 }, []Rule{FinalIsFinal}},
		"the winner is quarantined too": {func(s story) {
			s[0].Audit.LostClaims = append(s[0].Audit.LostClaims, Berth{Booking: 1})
		}, []Rule{FinalIsFinal, OneClaimStands}},
	} {
		s := newStory()
		c.change(s)
		if got := s.judge().Broken; !slices.Equal(slices.Sorted(maps.Keys(got)), c.broken) {
			t.Errorf("%s: got %v, want %v", name, got, c.broken)
		}
	}
}

func TestTheNumberIsTheSlowestNodes(t *testing.T) {
	s := newStory()
	if got := s.judge().Seconds; got != 3 {
		t.Errorf("got %v seconds, want 3", got)
	}
	s[0].ConvergedMs = 0
	if got := s.judge().Seconds; got != 0 {
		t.Errorf("got %v seconds, though a node never converged", got)
	}
}

func TestTheHistogramTellsFiftyFromFiftyTwo(t *testing.T) {
	for wait, want := range map[time.Duration]float64{50 * time.Millisecond: 50, 52 * time.Millisecond: 52.356} {
		var h, other Histogram
		for range 998 {
			h.add(time.Millisecond)
		}
		other.add(wait)
		other.add(time.Minute)
		h.merge(other)
		if got := h.quantile(0.999); got != want {
			t.Errorf("p99.9 is %v ms, want %v", got, want)
		}
	}
}
