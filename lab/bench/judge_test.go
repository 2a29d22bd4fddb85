package bench

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/gauge"
	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// A story is the records of three depots, made by hand. Depot 2 is cut off from
// 10 s to 100 s. Meanwhile depot 0 sets a field to 2 at 20 s, depot 1 sets it to 4 at
// 30 s, and depot 2 sets it to 6 at 25 s; so 4 shows, and 6 is listed. Depots 0 and 2
// book the same berth, and depot 0's booking becomes final in epoch 5.
type story map[int]*Record

const storyKey = "crane"

func newStory() story {
	s := story{}
	for depot, w := range []TracedWrite{{Value: 2, SentMs: 20_000}, {Value: 4, SentMs: 30_000}, {Value: 6, SentMs: 25_000}} {
		r := newRecord()
		r.Hours = []Moment{{UnixMs: 10_000}}
		r.Heal.UnixMs = 100_000
		r.ConvergedMs = 101_000 + 1000*int64(depot)
		r.Epochs[5] = "five"
		r.Audit = &Audit{Sent: make([]Tally, 3), Found: Tally{Count: 1, Checksum: 7}}
		r.Audit.Sent[depot] = r.Audit.Found
		w.AckedMs = w.SentMs + 5
		r.trace(storyKey).Last[workload.Slot] = []TracedWrite{w}
		r.trace(storyKey).Added = 1
		s[depot] = r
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

func TestALostDepotExcusesOnlyWhatItMayHaveDone(t *testing.T) {
	s := newStory()
	delete(s, 1)
	s[2].Audit.Found.Count++
	if r := s.judge(); !r.Sound() || r.Seconds != 3 || len(r.Losses) != 1 {
		t.Errorf("got\n%s", r.Report())
	}
	s[0].Audit.Found.Count--
	s[0].trace(storyKey).Shown.Count = 1
	if got := s.judge().Broken[NothingLost].Count; got != 2 {
		t.Errorf("%d of two lost increments were noticed", got)
	}
}

func TestWaitsAreJudgedWhereThereAreNoBatches(t *testing.T) {
	scenario := Scenario{Spec: workload.Spec{Depots: 3, Rate: 500}, Outage: Alone, Away: 1, Hours: 1}
	if got := []int{scenario.liveRate(0), scenario.liveRate(1), scenario.liveRate(2)}; !slices.Equal(got, []int{1400, 50, 50}) {
		t.Errorf("the rates are %v", got)
	}
	s := newStory()
	s[0].Waits[Return][Write].Add(time.Second)
	s[1].Waits[Return][Write].Add(5 * time.Millisecond)
	if got := newResult(scenario, s).Worst().WriteP999; got != 5 {
		t.Errorf("a write's p99.9 is %v ms, want 5", got)
	}
}

func TestAMachineIsBlamedOnlyForWhatNodesShare(t *testing.T) {
	samples := []MachineSample{
		{Phase: Played, Reading: gauge.Reading{gauge.Steal: 50}},
		{Phase: Rollout, Reading: gauge.Reading{gauge.NodeCores: 100, gauge.DiskSync: 900, gauge.DiskWrites: 500, gauge.Late: 30, gauge.Shaper: 3}},
	}
	for want, machine := range map[string]*MachineRecord{
		"late":                 {Nodes: 1, Samples: samples},
		"disk,late":            {Nodes: 3, Samples: samples},
		"node_cores,disk,late": {Nodes: 3, SharedCores: true, Samples: samples},
	} {
		s := newStory()
		s[0].Machine = machine
		if report := s.judge().Report(); !strings.HasSuffix(report, " saturated="+want+"\n") {
			t.Errorf("want %s, got\n%s", want, report)
		}
	}
}

func TestTheBoundShrinksWithTheLinks(t *testing.T) {
	for _, c := range []struct {
		link  link.Shape
		bytes int64
		want  float64
	}{{link.Named["leo"], 90e6, 60}, {link.Named["leo"], 110e6, 14}, {link.Named["leo"].Scaled(0.1), 11e6, 14}, {link.Named["geo"], 1e6, 14}} {
		r := Result{Scenario: Scenario{Link: c.link}, NetChangeBytes: c.bytes, FloorSeconds: 7}
		if got := r.bound(); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestTheHistogramTellsFiftyFromFiftyTwo(t *testing.T) {
	for wait, want := range map[time.Duration]float64{50 * time.Millisecond: 50, 52 * time.Millisecond: 52.356} {
		var h, other Histogram
		for range 998 {
			h.Add(time.Millisecond)
		}
		other.Add(wait)
		other.Add(time.Minute)
		h.Merge(other)
		if got := h.Quantile(0.999); got != want {
			t.Errorf("p99.9 is %v ms, want %v", got, want)
		}
	}
}
