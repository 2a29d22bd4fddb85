package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/workload"
)

func lacking(depots ...int) presence {
	var lacks big.Int
	for _, depot := range depots {
		lacks.SetBit(&lacks, depot, 1)
	}
	return presence{Lacks: lacks.Bytes()}
}

func TestTheRollLeavesOutFewNodes(t *testing.T) {
	for name, c := range map[string]struct {
		answers  []presence
		unspread map[int]bool // by absent depot
	}{
		"all are level":             {[]presence{{}, {}, {}, {}}, map[int]bool{}},
		"one is behind":             {[]presence{lacking(2, 3), {}, {}, {}}, map[int]bool{0: false}},
		"one lacks a single writer": {[]presence{{}, {}, lacking(1), {}}, map[int]bool{2: false}},
		"one has sent nothing":      {[]presence{lacking(3), lacking(3), {}, {}}, map[int]bool{3: true}},
		"one is silent":             {[]presence{lacking(1), {Problem: "no answer"}, lacking(1), lacking(1)}, map[int]bool{1: true}},
		"two are cut off together":  {[]presence{lacking(3, 4), lacking(3, 4), lacking(3, 4), lacking(0, 1, 2), lacking(0, 1, 2)}, map[int]bool{3: true, 4: true}},
		"a lost depot's are lacked": {[]presence{lacking(7), lacking(7)}, map[int]bool{}},
	} {
		got := map[int]bool{}
		for depot, absence := range absentees(maps.Collect(slices.All(c.answers))) {
			got[depot] = absence.Unspread
		}
		if !maps.Equal(got, c.unspread) {
			t.Errorf("%s: got %v, want %v", name, got, c.unspread)
		}
	}
}

func TestANodeThatIsNotAuditedExcusesOnlyWhatIsInDoubt(t *testing.T) {
	for _, unspread := range []bool{false, true} {
		s := newStory()
		s[2].Absence = &Absence{Depot: 2, Why: "it did not answer", Unspread: unspread}
		if unspread {
			s[1].Audit.Lacks = lacking(2).Lacks
		}
		s[2].Audit.Found, s[2].trace(storyKey).Listed[workload.Slot] = Tally{}, nil
		if r := s.judge(); r.Sound() || len(r.Broken) > 0 || r.Audited != 2 || !strings.Contains(r.Report(), "NOT AUDITED depot 2: it did not answer") {
			t.Errorf("the run should break no rule, name the depot, and not be sound:\n%s", r.Report())
		}

		s[2].Audit.Sent[1] = Tally{Count: 1} // which depot 1's node does not have
		if lost := s.judge().Broken[NothingLost].Count > 0; lost == unspread {
			t.Errorf("with its writes in doubt: %t, one that is missing counts as lost: %t", unspread, lost)
		}
		s[2].Audit.Sent[1] = Tally{}
		s[0].Audit.Found.Count--
		s[1].Audit.Found.Count++
		if broken := s.judge().Broken; broken[NothingLost].Count != 1 || broken[NothingInvented].Count != 1 {
			t.Errorf("the others' lost and doubled increments gave %v", broken)
		}
	}
}

func TestWhatWasReadBeforeTheTimeRanOutIsJudged(t *testing.T) {
	s := newStory()
	for depot, record := range s {
		record.Absence, record.Audit.Counted = &Absence{Depot: depot, Why: "its audit failed"}, true
	}
	if r := s.judge(); r.Sound() || len(r.Broken) > 0 || r.Counted != 3 || r.TracedDocs != 1 {
		t.Errorf("the run should break no rule, judge what was read, and not be sound:\n%s", r.Report())
	}
	s[1].Audit.Found.Count--
	s[0].trace(storyKey).Shown.Count++
	if broken := s.judge().Broken; broken[NothingLost].Count != 1 || broken[NothingInvented].Count != 1 {
		t.Errorf("a lost and a doubled increment gave %v", broken)
	}
}

func TestANetChangeThatIsKnownIsNotedThoughTheTimeHasRunOut(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	known := make(chan int, 1)
	for range 100 {
		if known <- 1; receiveBy(ctx, known) != 1 {
			t.Fatal("it was dropped")
		}
	}
}

func TestNoLimitIsGivenFromOneSideAlone(t *testing.T) {
	s := small("scatter", Alone)
	records := make([]*Record, s.Spec.Depots)
	for depot := range records {
		records[depot] = newRecord()
	}
	records[s.firstAway()].Missed.Stamped = 1 << 20
	if _, seconds, _ := s.floor(records); seconds != 0 {
		t.Errorf("without what the stayers missed, it is %.2f s", seconds)
	}
	records[0].Missed.Stamped = 1 << 20
	if _, seconds, _ := s.floor(records); seconds == 0 {
		t.Error("there is none with both")
	}
}

func TestDigestsThatDifferAreNeverSound(t *testing.T) {
	s := newStory()
	s[1].Digest = "another"
	if r := s.judge(); r.Sound() || r.Agreeing != 2 {
		t.Errorf("got\n%s", r.Report())
	}
}

// runUntil plays a scenario, and stops it when some words pass in its progress.
func runUntil(t *testing.T, s Scenario, machine Machine, words string, first func()) (result *Result) {
	t.Helper()
	stop := make(chan struct{})
	machine.Stop, machine.OutDir = stop, t.ArtifactDir()
	machine.Progress = tripwire{t.Output(), words, sync.OnceFunc(func() { first(); close(stop) })}
	if err := Run(t.Context(), []Scenario{s, s}, machine, func(r *Result) {
		if result != nil {
			t.Error("the run went on to its next heal")
		}
		result = r
	}); err != nil || result == nil {
		t.Fatalf("there is no result, or %v", err)
	}
	t.Log("\n" + result.Report())
	return result
}

func TestARunThatIsStoppedIsAudited(t *testing.T) {
	s := small("scatter", Alone)
	// Neither the flapping nor the load would end by itself.
	s.AgeHours, s.Hours, s.Flap, s.FaultsFor = 0, 1, true, time.Hour
	machine := Machine{Binary: binary(t), DataDir: t.TempDir(), WindUp: time.Hour}
	result := runUntil(t, s, machine, "converge: 3 of 4 are done; not [3]", func() {})
	requireSound(t, result)
	if result.Halted != "" || result.Agreeing != s.Spec.Depots || result.TracedDocs == 0 || result.FloorSeconds == 0 {
		t.Error("the run should have its floor, and an audit of every node")
	}
}

// The time for winding up is short here, so on a busy machine other nodes may go unaudited too.
func TestANodeThatHangsIsNamedAndHoldsNothingUp(t *testing.T) {
	s := small("scatter", Alone)
	s.AgeHours, s.Hours, s.Patience = 0, 1, time.Hour
	machine := Machine{Binary: filepath.Join(t.TempDir(), "tideline"), DataDir: t.TempDir(), WindUp: 30 * time.Second}
	if err := os.WriteFile(machine.Binary, fmt.Appendf(nil, "#!/bin/sh\n[ $1 != serve ] || echo $$ >$3.pid\nexec %s \"$@\"\n", binary(t)), 0o700); err != nil {
		t.Fatal(err)
	}
	const hung = 0 // which leads
	result := runUntil(t, s, machine, "running on", func() {
		text, _ := os.ReadFile(filepath.Join(machine.DataDir, nameOf(hung)+".pid"))
		pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err != nil {
			t.Error(err)
			return
		}
		node, _ := os.FindProcess(pid) // on Linux it never fails
		(&Process{Process: node}).pause()
	})
	delete(result.Broken, KeepsServing)
	requireSound(t, result)
	if result.Sound() || result.Halted != "" || len(result.Unaudited) == 0 || result.Unaudited[0].Depot != hung {
		t.Error("the run should reach its end, and name the node")
	}
}

func TestADeadlineBeforeTheHealLeavesAnImportForTheNextRun(t *testing.T) {
	s := small("freight", Alone)
	machine := Machine{Binary: binary(t), DataDir: t.TempDir(), OutDir: t.ArtifactDir(), ImportsDir: t.TempDir()}
	if err := Import(t.Context(), s, machine); err != nil {
		t.Fatal(err)
	}
	made, _ := filepath.Glob(filepath.Join(machine.ImportsDir, "*", finishedFile))
	machine.Progress = tripwire{t.Output(), "importing", func() { t.Error("the documents were imported again") }}
	s.Margin = 2 * time.Hour
	machine.Deadline, machine.WindUp = time.Now().Add(time.Hour), time.Hour-2*time.Second
	var halted string
	if err := Run(t.Context(), []Scenario{s}, machine, func(r *Result) { halted = r.Halted }); err != nil || !strings.Contains(halted, errStoppedSoon.Error()) {
		t.Errorf("the run halted at %q, with %v", halted, err)
	}
	if kept, _ := filepath.Glob(filepath.Join(machine.ImportsDir, "*", finishedFile)); len(made) != 1 || !slices.Equal(made, kept) {
		t.Errorf("the import was %v, and is now %v", made, kept)
	}
}

func TestAnAbandonedRunIsNotTakenToHaveRunOutOfTime(t *testing.T) {
	for range 20_000 {
		ctx, abandon := context.WithCancelCause(t.Context())
		e := newEnding(ctx, time.Hour)
		e.stop()
		abandon(errStoppedSoon)
		if err := e.failure(); !errors.Is(err, errStoppedSoon) {
			t.Fatalf("it ended with %v", context.Cause(e.audit))
		}
	}
}
