package e2e

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/flood"
)

// BenchmarkOverload offers a node with one core and the least memory a multiple of its capacity for 30 s, and then half of it.
// Run it under scripts/isolate. Give it -benchtime 1x, and a few cores for the clients. The node takes the last.
func BenchmarkOverload(b *testing.B) {
	cpus := setAsideCPUs(b, 1)
	for _, c := range []struct{ edits, load int }{{50, 2}, {50, 10}, {10, 2}, {1, 2}} {
		b.Run(fmt.Sprintf("edits=%d/load=%d", c.edits, c.load), func(b *testing.B) {
			node := startPinned(b, cpus, "--memory", "192MiB")[0]
			f := flood.New(strings.TrimPrefix(node.URL, "http://"), c.edits)
			defer f.Close()
			f.InTurn(8 * time.Second)
			capacity := f.InTurn(6 * time.Second).PerSecond()
			b.ReportMetric(capacity, "capacity/s")
			b.ReportMetric(100*f.At(float64(c.load)*capacity, 30*time.Second).PerSecond()/capacity, "%-of-capacity")
			f.At(capacity/2, 2*time.Second)
			b.ReportMetric(200*f.At(capacity/2, 5*time.Second).PerSecond()/capacity, "%-answered-after-2s")
			b.ReportMetric(peakMiB(b, node.PID()), "peak-MiB")
		})
	}
}

// BenchmarkOverloadedSwarm does so to three nodes at once, on a core each. It then times how long each takes to show the others' writes.
// TIDELINE_BINARY may name another build.
func BenchmarkOverloadedSwarm(b *testing.B) {
	cpus := setAsideCPUs(b, 3)
	for _, load := range []float64{2, 5} {
		b.Run(fmt.Sprint("load=", load), func(b *testing.B) {
			nodes := startPinned(b, cpus)
			var floods []*flood.Flood
			for _, node := range nodes {
				floods = append(floods, flood.New(strings.TrimPrefix(node.URL, "http://"), 10))
				defer floods[len(floods)-1].Close()
			}
			all := func(send func(*flood.Flood) flood.Tally) (tallies [3]flood.Tally) {
				var sending sync.WaitGroup
				for i, f := range floods {
					sending.Go(func() { tallies[i] = send(f) })
				}
				sending.Wait()
				return tallies
			}
			mean := func(t [3]flood.Tally) float64 { return (t[0].PerSecond() + t[1].PerSecond() + t[2].PerSecond()) / 3 }
			all(func(f *flood.Flood) flood.Tally { return f.InTurn(5 * time.Second) })
			capacity := mean(all(func(f *flood.Flood) flood.Tally { return f.InTurn(5 * time.Second) }))
			over := all(func(f *flood.Flood) flood.Tally { return f.At(load*capacity, 30*time.Second) })
			var level time.Duration
			var leveling sync.WaitGroup
			leveling.Go(func() { level = timeToLevel(b, nodes) })
			after := all(func(f *flood.Flood) flood.Tally { return f.At(capacity/2, 5*time.Second) })
			leveling.Wait()

			b.ReportMetric(capacity, "capacity/s")
			b.ReportMetric(100*mean(over)/capacity, "%-of-capacity")
			b.ReportMetric(float64(over[0].Lost+over[1].Lost+over[2].Lost), "unanswered")
			b.ReportMetric(float64(over[0].Refusal(0.5).Milliseconds()), "refusal-p50-ms")
			b.ReportMetric(float64(over[0].Refusal(0.99).Milliseconds()), "refusal-p99-ms")
			b.ReportMetric(200*mean(after)/capacity, "%-answered-after")
			b.ReportMetric(level.Seconds(), "level-s")
			b.ReportMetric(max(peakMiB(b, nodes[0].PID()), peakMiB(b, nodes[1].PID()), peakMiB(b, nodes[2].PID())), "peak-MiB")
		})
	}
}

// timeToLevel writes once at each node, and waits until all show those writes, and so all earlier ones.
func timeToLevel(b *testing.B, nodes []*swarm.Node) time.Duration {
	began := time.Now()
	at := func(node *swarm.Node) *client.Client { return client.New(node.URL, client.WithRetryFor(2*time.Minute)) }
	var changes []string
	for _, node := range nodes {
		receipt, err := at(node).Increment(b.Context(), "level", map[string]int{"n": 1})
		if changes = append(changes, receipt.Change); err != nil {
			b.Error(err)
		}
	}
	for _, node := range nodes {
		if _, _, err := at(node).After(strings.Join(changes, ",")).Get(b.Context(), "level"); err != nil {
			b.Error(err)
		}
	}
	return time.Since(began)
}

// setAsideCPUs keeps this process off its last few, or the clients' work would count as the nodes'.
func setAsideCPUs(b *testing.B, count int) (aside []int) {
	var cpus unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cpus); err != nil || cpus.Count() <= count {
		b.Skipf("it needs over %d cores: %v", count, err)
	}
	var kept []string
	for core := 0; len(aside) < count; core++ {
		if cpus.IsSet(core) && len(kept) < cpus.Count()-count {
			kept = append(kept, strconv.Itoa(core))
		} else if cpus.IsSet(core) {
			aside = append(aside, core)
		}
	}
	if out, err := exec.Command("taskset", "-apc", strings.Join(kept, ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	return aside
}

func startPinned(b *testing.B, cpus []int, args ...string) []*swarm.Node {
	binary, err := build()
	if err != nil {
		b.Fatal(err)
	}
	binary = cmp.Or(os.Getenv("TIDELINE_BINARY"), binary)
	s, err := swarm.Start(b.Context(), swarm.Config{Binary: binary, Dir: b.TempDir(), Nodes: len(cpus), CPUs: cpus, Args: args})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { s.Close() })
	return s.Nodes()
}

func peakMiB(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		b.Fatal(err)
	}
	kiB, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	return float64(kiB) / 1024
}
