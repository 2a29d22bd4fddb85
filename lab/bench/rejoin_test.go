package bench

import (
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/bench/link"
	"github.com/tidewater-freight/tideline/lab/workload"
)

var binDir string

func TestMain(m *testing.M) {
	var err error
	if binDir, err = os.MkdirTemp("", "tideline-bench-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binDir)
	m.Run()
}

var build = sync.OnceValues(func() ([]byte, error) {
	// go test reuses a result unless a file that the test looked at has changed,
	// and it cannot see what go build looks at.
	for _, dir := range []string{"../../cmd", "../../internal"} {
		if err := filepath.Walk(dir, func(_ string, _ fs.FileInfo, err error) error { return err }); err != nil {
			return nil, err
		}
	}
	return exec.Command("go", "build", "-o", binDir, "../../cmd/tideline").CombinedOutput()
})

// small is a run of a few seconds. Tests judge its answers and its bytes, never its times.
func small(name string, outage Outage) Scenario {
	return Scenario{
		Spec: workload.Spec{Name: name, Seed: 16, Depots: 4, Docs: 500, Rate: 5, Varied: true},
		Link: link.Named["leo"], AgeHours: 24, Outage: outage, Away: 1, Hours: 2, Moment: 0.4, BookingsEvery: 30,
		Margin: 1500 * time.Millisecond, FaultsFor: 4 * time.Second, Patience: 3 * time.Minute,
	}
}

// binary builds the program, or skips a test that cannot run it.
func binary(t *testing.T) string {
	t.Helper()
	if testing.Short() {
		t.Skip("starts real processes")
	}
	port, err := link.Open(0, "127.0.0.1:0")
	if err != nil {
		t.Skip(err)
	}
	port.Close()
	t.Parallel()
	if out, err := build(); err != nil {
		t.Fatalf("build tideline: %v\n%s", err, out)
	}
	return filepath.Join(binDir, "tideline")
}

func play(t *testing.T, s Scenario) *Result {
	t.Helper()
	return playAll(t, s)[0]
}

func playAll(t *testing.T, all ...Scenario) (results []*Result) {
	t.Helper()
	machine := Machine{Binary: binary(t), DataDir: t.TempDir(), OutDir: t.ArtifactDir(), Progress: t.Output()}
	if all[0].WrongClocks {
		machine.SkewedBinary = filepath.Join(t.TempDir(), "tideline")
		cmd := exec.Command("scripts/build-skewed", machine.SkewedBinary)
		cmd.Dir = "../.."
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("build tideline with a wrong clock: %v\n%s", err, out)
		}
	}
	if err := Run(t.Context(), all, machine, func(r *Result) { results = append(results, r) }); err != nil {
		t.Fatal(err)
	}
	for _, result := range results {
		t.Log("\n" + result.Report())
		if err := result.Save(result.Scenario.OutDirIn(machine.OutDir)); err != nil {
			t.Error(err)
		}
		if result.Halted != "" || result.Seconds == 0 {
			t.Fatal("the run halted, or some node did not converge under load")
		}
		if depots := result.Scenario.Spec.Depots; result.Audited != depots || result.Agreeing != depots {
			t.Fatal("some node was not audited, or had another digest")
		}
	}
	if len(results) != len(all) {
		t.Fatalf("%d heals gave %d results", len(all), len(results))
	}
	return results
}

func requireSound(t *testing.T, result *Result) {
	t.Helper()
	for rule := range result.Broken {
		t.Errorf("%s is broken", rule)
	}
}

func TestAReturnMovesLittleMoreThanTheNetChange(t *testing.T) {
	s := small("freight", Alone)
	s.Spec.Docs, s.Spec.Rate = 10_000, 20
	s.Stopped, s.Join = true, true
	result := play(t, s)
	requireSound(t, result)
	if len(result.Stayed.Account) == 0 || len(result.Returned.Account) == 0 {
		t.Error("the nodes gave no account of what they sent")
	}
	// The allowance is for handshakes, the manifest and heartbeats. The data is 25 MB.
	const allowance = 300_000
	if got := result.Returned.ReceivedBytes.Max; got > 3*result.NetChangeBytes+allowance {
		t.Errorf("the depot received %d bytes for a net change of %d", got, result.NetChangeBytes)
	}
}

func TestSharedKeysThroughFlappingLinksAndKills(t *testing.T) {
	s := small("scatter", Together)
	s.Spec.Depots, s.Away = 5, 2
	s.Spec.Rate = 60 // over one depot's rate, so that some writes go in batches
	s.Flap, s.Kill, s.Apps = true, true, true
	result := play(t, s)
	requireSound(t, result)
	if result.BeatenValues == 0 {
		t.Error("no traced value was beaten, so nothing was shown")
	}
}

func TestLeavesReturnToUpstreamsThatAreBehindAndWiped(t *testing.T) {
	s := small("scatter", Alone)
	s.Spec.Depots, s.Leaves, s.Away, s.Pace = 8, 4, 3, time.Second
	s.Behind, s.Wipe = true, true
	requireSound(t, play(t, s))
}

func TestSharedKeysWithAWrongClock(t *testing.T) {
	s := small("scatter", Alone)
	s.WrongClocks = true
	result := play(t, s)
	requireSound(t, result)
	if result.BeatenValues == 0 || result.Conflicted == 0 {
		t.Error("no value was beaten, so nothing was shown")
	}
}

func TestACompactionWithAllDepotsWriting(t *testing.T) {
	s := small("scatter", Alone)
	s.CompactAfter = time.Second
	result := play(t, s)
	requireSound(t, result)
	for depot, record := range result.records {
		if newest := slices.Max(slices.Collect(maps.Keys(record.Epochs))); newest <= record.NewestAtHeal {
			t.Errorf("depot %d ended on epoch %d, which there was at the heal", depot, newest)
		}
	}
	if result.LastCompactionSeconds == 0 || result.BeatenValues == 0 {
		t.Error("the compaction was not timed, or no traced value was beaten")
	}
}

func TestContestedClaims(t *testing.T) {
	for _, outage := range []Outage{Alone, Split} {
		t.Run(string(outage), func(t *testing.T) {
			s := small("contend", outage)
			s.Flap, s.Takeover = true, outage == Alone
			result := play(t, s)
			requireSound(t, result)
			if result.Worst().WriteP999 == 0 {
				t.Error("the bays had filled, and the live load made no write")
			}
			if result.LostClaims == 0 || outage == Alone && result.FinalClaims == 0 {
				t.Error("no claim was lost, or none became final, so nothing was shown")
			}
		})
	}
}

func TestARoughLinkThatIsSharedAndOfUnknownSpeed(t *testing.T) {
	s := small("freight", Alone)
	s.AgeHours, s.Hours, s.Download, s.Untold = 0, 1, true, true
	s.Link = s.Link.Scaled(0.05)
	s.Link.Burst, s.Link.Handovers, s.Link.Buffer = 50*time.Millisecond, true, time.Second
	result := play(t, s)
	requireSound(t, result)
	if result.Stayed.DownloadBytesPerSec.Max == 0 {
		t.Error("nothing was downloaded, so nothing was shown")
	}
}

func TestHomedBerths(t *testing.T) {
	s := small("homed", Split)
	s.Flap = true
	result := play(t, s)
	requireSound(t, result)
	if result.TracedBookings == 0 || result.Worst().WriteP999 == 0 {
		t.Error("no booking was made, so nothing was shown")
	}
}

func TestDeletesWithNoQuorum(t *testing.T) {
	s := small("churn", Split)
	s.Spec.Rate = 1
	requireSound(t, play(t, s))
}

func TestLargeValuesFromTwoEpochs(t *testing.T) {
	s := small("large", Staggered)
	s.Spec.Depots, s.Away = 5, 2
	s.Spec.Rate = 1
	s.ImportBytes, s.Replies = 1<<20, true
	requireSound(t, play(t, s))
}

func TestOneHotFieldAmongDepotsThatOnlyDialOut(t *testing.T) {
	s := small("hotfield", Alone)
	s.Hubs = 2
	requireSound(t, play(t, s))
}

func TestAHubLosesItsDiskDuringTheReturn(t *testing.T) {
	s := small("freight", Alone)
	s.Spec.Depots, s.Away = 5, 2
	s.Hubs, s.Wipe = 2, true
	result := play(t, s)
	requireSound(t, result)
	if result.Join.ReceivedBytes == 0 {
		t.Error("the hub fetched nothing")
	}
}

func TestAFalseAcknowledgementIsCaught(t *testing.T) {
	for _, name := range []string{"scatter", "contend"} {
		t.Run(name, func(t *testing.T) {
			s := small(name, Alone)
			s.Spec.Rate, s.Hours = 20, 1
			s.FalseAckEvery = 3
			if play(t, s).Broken[NothingLost].Count == 0 {
				t.Error("the lost writes were not noticed")
			}
		})
	}
}
