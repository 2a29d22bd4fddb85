package bench

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestOneSwarmIsHealedSeveralTimes(t *testing.T) {
	for _, name := range []string{"scatter", "contend", "churn"} {
		t.Run(name, func(t *testing.T) {
			first := small(name, Alone)
			first.Condense, first.Slices, first.Spec.Rate = true, 2, 2
			if name == "contend" {
				first.RealRateFor = time.Second
			}
			second := first
			second.Stopped, second.HalfCore, second.Moment = true, true, 0.1
			for i, result := range playAll(t, first, second) {
				requireSound(t, result)
				if result.Scenario.Earlier != i || result.Scenario.Stopped != (i == 1) || len(result.Swapped) != first.Away {
					t.Errorf("heal %d is not the one that was asked for, or nobody had an epoch to fetch", i+1)
				}
				if name == "scatter" && result.BeatenValues == 0 || name != "contend" && result.NetChangeBytes == 0 {
					t.Errorf("heal %d had no backlog to speak of", i+1)
				}
			}
		})
	}
}

func TestASwapBeforeTheNextSampleIsTimed(t *testing.T) {
	s, record := small("churn", Alone), newRecord()
	record.Heal.UnixMs, record.EpochAtHeal = 10_000, 3
	record.noteSwap(sighting{epoch: 3, at: time.UnixMilli(10_200)})
	record.noteSwap(sighting{epoch: 5, at: time.UnixMilli(10_500)})
	record.noteSwap(sighting{epoch: 5, at: time.UnixMilli(10_800)})
	record.Samples = []Sample{{UnixMs: 9_900, Epoch: 3}, {UnixMs: 10_900, Epoch: 5}}
	j := judge{Result: &Result{Scenario: s, records: []*Record{newRecord(), newRecord(), newRecord(), record}}}
	j.timeReturn()
	if len(j.Swapped) != 1 || j.Swapped[0] != 0.5 {
		t.Errorf("the swaps were timed at %v, and not at 0.5 s", j.Swapped)
	}
}

func TestALaterHealMustBeOfTheSameSwarm(t *testing.T) {
	first, other, wiped := small("freight", Alone), small("scatter", Alone), small("freight", Alone)
	wiped.Wipe = true
	for _, later := range []Scenario{other, wiped} {
		if validateAll([]Scenario{first, later}) == nil {
			t.Errorf("%s was let follow %s", later.Describe(), first.Describe())
		}
	}
}

func TestAnInterruptedReturnIsReported(t *testing.T) {
	s := small("freight", Alone)
	// The flapping depot does not end its step until the faults do.
	s.AgeHours, s.Hours, s.Flap, s.FaultsFor = 0, 1, true, time.Hour
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	progress := tripwire{t.Output(), "converge: 3 of 4 are done; not [3]", interrupt}
	machine := Machine{Binary: binary(t), DataDir: t.TempDir(), OutDir: t.ArtifactDir(), Progress: progress}
	if err := Run(ctx, []Scenario{s}, machine, func(*Result) {}); err == nil {
		t.Error("the run did not say that it was cut short")
	}
	result, err := Load(1, machine.OutDir)
	if err != nil {
		t.Fatal(err)
	}
	if len(result.Converged) < 3 || result.Sound() || !strings.Contains(result.Report(), "HALTED at return") {
		t.Errorf("the report should have the times so far, and say where they end:\n%s", result.Report())
	}
}

func TestHalfACoreHoldsABusyProcessBack(t *testing.T) {
	if _, err := allowedCPUs(); err != nil {
		t.Skip(err)
	}
	busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	if err := busy.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = busy.Wait() })
	d := &depot{ctx: t.Context(), Scenario: Scenario{HalfCore: true}}
	d.process.Store(&Process{Process: busy.Process})
	began, before := time.Now(), cpuMs(busy.Process.Pid)
	halving := d.halveCore()
	const workMs = 1500
	for cpuMs(busy.Process.Pid) < before+workMs {
		time.Sleep(10 * time.Millisecond)
	}
	halving.end()
	// A busy machine only makes it take longer.
	took := time.Since(began)
	if t.Log(took); took < 3*workMs*time.Millisecond/2 {
		t.Errorf("%d ms of work took only %v", workMs, took)
	}
	if strings.Contains(procFile(busy.Process.Pid, "status"), "(stopped)") {
		t.Error("the process was left paused")
	}
}
