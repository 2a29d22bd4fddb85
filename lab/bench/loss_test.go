package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// A tripwire is progress that calls a function when some words pass.
type tripwire struct {
	io.Writer
	words string
	trip  func()
}

func (w tripwire) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.words)) {
		w.trip()
	}
	return w.Writer.Write(line)
}

func TestARunOutlivesAMachine(t *testing.T) {
	const machines = 7
	for _, c := range []struct {
		name string
		lost int
		at   string
	}{
		{"one in the chain of the first epoch", 2, "importing"},
		{"the first, while the voters restart", 0, "shaping the links"},
		{"the first, in the rollout", 0, "compacting under live load"},
		{"a returning one, at the heal", 5, "healing"},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := small("freight", Alone)
			s.Spec.Depots, s.Away, s.Hours = machines, 2, 1
			machine := Machine{Binary: binary(t), Hosts: slices.Repeat([]string{"127.0.0.1"}, machines), Silence: time.Minute}
			machine.Port = nodetest.FreePorts(t, meetingHosts+machines)
			doomed, kill := context.WithCancel(t.Context())
			defer kill()
			machine.Progress = tripwire{t.Output(), c.at, kill}
			out := t.ArtifactDir()
			results := make([]*Result, machines)
			var all sync.WaitGroup
			for self := range machines {
				m, ctx := machine, t.Context()
				m.Self, m.DataDir, m.OutDir = self, t.TempDir(), filepath.Join(out, fmt.Sprint(self))
				if self == c.lost {
					ctx = doomed
				}
				all.Go(func() {
					if err := Run(ctx, []Scenario{s}, m, func(r *Result) { results[self] = r }); (err != nil) != (self == c.lost) {
						t.Errorf("machine %d: %v", self, err)
					}
				})
			}
			all.Wait()
			results = slices.DeleteFunc(results, func(r *Result) bool { return r == nil })
			if len(results) != 1 {
				t.Fatalf("%d machines reported", len(results))
			}
			result := results[0]
			t.Log("\n" + result.Report())
			if !result.Sound() || len(result.Losses) != 1 || result.Losses[0].Depot != c.lost || len(result.Converged) != machines-1 || result.FloorSeconds == 0 {
				t.Error("the report should be sound, name the one loss, and have the others' figures")
			}
			if loaded, err := Load(1, out); err != nil || loaded.Report() != result.Report() {
				t.Errorf("the saved records give another report, or %v", err)
			}
			os.RemoveAll(filepath.Join(out, fmt.Sprint(machines-1)))
			if loaded, err := Load(1, out); err != nil || len(loaded.Losses) != 2 || loaded.Seconds == 0 {
				t.Errorf("without one more machine's folder they give no figure, or %v", err)
			}
		})
	}
}
