package bench

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/workload"
)

const (
	healMs       = 100_000
	lastOfTwenty = 19
)

// A second is what a made-up node does in each, in thousandths of its core and of its uplink.
type second struct{ computing, stolen, others, sending, disk int64 }

// twentyNodes returns the records of a return in which node i has everything after 10 + i/10 s, and the last after 20 s.
// Each computes for four seconds, fills its uplink for four, and then idles. The last ends as it is told.
func twentyNodes(end second) (Scenario, map[int]*Record) {
	scenario := Scenario{Spec: workload.Spec{Depots: 20}, Link: link.Shape{UpBytesPerSec: 1000, DownBytesPerSec: 5000}, Outage: Alone, Away: 5, Hours: 1}
	records := map[int]*Record{}
	for depot := range scenario.Spec.Depots {
		r := newRecord()
		r.Host, r.Machine = depot, &MachineRecord{FixedWork: time.Second}
		r.Heal.UnixMs, r.ConvergedMs = healMs, healMs+10_000+100*int64(depot)
		r.Turns = []Turn{{"offline", 5000}, {"fetching", healMs + 500}, {"trading", healMs + 3000 + 10*int64(depot)}, {"level", r.ConvergedMs}}
		s := Sample{UnixMs: healMs, Phase: Return}
		for elapsed := range 21 {
			r.Samples = append(r.Samples, s)
			var next second
			switch {
			case elapsed < 4:
				next.computing = 1000
			case elapsed < 8:
				next.sending = 1000
			case depot == lastOfTwenty:
				next = end
			}
			s.UnixMs, s.CPUMs, s.Sent, s.DiskMs = s.UnixMs+1000, s.CPUMs+next.computing, s.Sent+next.sending, next.disk
			s.CoreMs, s.StolenMs = s.CoreMs+next.computing+next.stolen+next.others, s.StolenMs+next.stolen
		}
		r.Audit = &Audit{Sent: make([]Tally, scenario.Spec.Depots)}
		records[depot] = r
	}
	records[lastOfTwenty].ConvergedMs = healMs + 20_000
	return scenario, records
}

func TestTheTableHasThePhasesAndTheShares(t *testing.T) {
	scenario, records := twentyNodes(second{})
	for range 99 {
		records[3].Waits[Return][Write].Add(5 * time.Millisecond)
	}
	records[4].Waits[Return][Write].Add(500 * time.Millisecond)
	records[5].Waits[Return][Write].Add(500 * time.Millisecond)
	w := newResult(scenario, records).Where
	if want := (Finish{"have everything", 20, 10.9, 11.7, 20}); w.All != want {
		t.Errorf("got %v, want %v", w.All, want)
	}
	if want := (Finish{`are past "fetching"`, 15, 3.07, 3.13, 3.14}); !slices.Contains(w.Stayed.Phases, want) {
		t.Errorf("got %v, want %v among them", w.Stayed.Phases, want)
	}
	if want := (Waits{5, 500}); w.Writes != want {
		t.Errorf("got %v, want %v", w.Writes, want)
	}
	shares := w.Returned.Shares
	for name, c := range map[string]struct{ got, seconds float64 }{
		"computing": {shares.Computing, 4}, "sending": {shares.Sending, 4}, "disk": {shares.Disk, 0}, "waiting": {shares.Waiting, 3.7},
		"for others": {shares.WaitingFor["for others' writes (trading)"], 3.7 - 0.7/5}, // the first of the five is done half way through a second
	} {
		if math.Abs(c.got-c.seconds/11.7) > 1e-9 {
			t.Errorf("%s took %.2f of the 11.7 s, want %.2f", name, c.got*11.7, c.seconds)
		}
	}
}

func TestTheLastNodeIsExplained(t *testing.T) {
	for name, c := range map[string]struct {
		end    second
		change func(*Scenario, *Record)
		want   Reason
	}{
		"it idles":                  {want: Others},
		"it computes":               {end: second{computing: 950}, want: MoreWork},
		"it only sends":             {end: second{sending: 900}, want: Others},
		"its core is withheld":      {end: second{computing: 500, stolen: 450}, want: SlowerMachine},
		"others use what it leaves": {end: second{computing: 100, others: 900}, want: Others},
		"its disk stalls":           {end: second{disk: 900}, want: SlowerMachine},
		"its core is slow":          {second{computing: 950}, func(_ *Scenario, r *Record) { r.Machine.FixedWork *= 2 }, SlowerMachine},
		"its core is slow and idle": {second{}, func(_ *Scenario, r *Record) { r.Machine.FixedWork *= 2 }, Others},
		"its link flaps":            {second{}, func(s *Scenario, _ *Record) { s.Flap = true }, Fault},
		"it hangs":                  {second{}, func(_ *Scenario, r *Record) { r.ConvergedMs, r.Samples, r.Absence = 0, r.Samples[8:], new(Absence) }, Fault},
		"it never finishes":         {second{computing: 950}, func(_ *Scenario, r *Record) { r.ConvergedMs = 0 }, MoreWork},
	} {
		scenario, records := twentyNodes(c.end)
		if c.change != nil {
			c.change(&scenario, records[lastOfTwenty])
		}
		result := newResult(scenario, records)
		if last := result.Where.Last[0]; last.Depot != lastOfTwenty || last.Reason != c.want {
			t.Errorf("%s: got %+v, want %s", name, last, c.want)
		}
		if err := result.Save(t.TempDir()); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAStageThatANodeNeverLeavesHasNoLast(t *testing.T) {
	scenario, records := twentyNodes(second{})
	records[0].ConvergedMs, records[0].Turns = 0, records[0].Turns[:2]
	records[1].ConvergedMs = 0 // though it calls itself level
	var unended []string
	for _, phase := range newResult(scenario, records).Where.Stayed.Phases {
		if phase.Last == never {
			unended = append(unended, phase.Phase)
		}
	}
	if want := []string{`are past "fetching"`, "have everything"}; !slices.Equal(unended, want) {
		t.Errorf("got %q, want %q", unended, want)
	}
}

func TestTheDepotThatOthersWaitedForIsNamed(t *testing.T) {
	scenario, records := twentyNodes(second{})
	for depot := range 12 {
		records[depot].noteLack(sighting{marks: slices.Repeat([]int{2}, 17)}, awaited{scenario.inTouch(0, -1), 2})
	}
	if report := newResult(scenario, records).Report(); !strings.Contains(report, "depot 17 (returned, machine 17), whose writes came last at 12 of the nodes") {
		t.Errorf("got\n%s", report)
	}
}

func TestStagesAreTimedByTheNodeWhereItCan(t *testing.T) {
	began := func(stage string, at, now int64) stageBegan {
		return stageBegan{stage, time.Unix(at+300, 0), float64(now - at)} // its clock is fast
	}
	history := func(now int64) []stageBegan {
		return []stageBegan{began("offline", 5, now), began("fetching", 11, now), began("swapping", 12, now), began("trading", 13, now)}
	}
	var turns []Turn
	var before status
	for i, now := range []status{
		{Stage: "offline", LastReturn: history(10)[:1]},
		{Stage: "trading", LastReturn: history(20)},
		{Stage: "fetching", LastReturn: history(30)},
		{State: "current"}, // as an older release answers
	} {
		turns, before = addTurns(turns, &before, &now, time.Unix(10*int64(i+1), 0)), now
	}
	want := []Turn{{"offline", 5000}, {"fetching", 11_000}, {"swapping", 12_000}, {"trading", 13_000}, {"fetching", 30_000}, {"current", 40_000}}
	if !slices.Equal(turns, want) {
		t.Errorf("got %v, want %v", turns, want)
	}
}
