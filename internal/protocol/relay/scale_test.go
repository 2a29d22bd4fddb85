package relay

import (
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// These tests measure, in simulated time, and take minutes:
//
//	TIDELINE_RELAY_NODES=600 go test ./internal/protocol/relay -run Scale -v -timeout 1h
//
// One process cannot carry 30,000 changes a second to 600 nodes. So the write
// rate, the links and all sizes shrink together, which keeps the pressure.
const shrink = 10

func scaleNodes(t *testing.T) int {
	size, err := strconv.Atoi(os.Getenv("TIDELINE_RELAY_NODES"))
	if err != nil {
		t.Skip("set TIDELINE_RELAY_NODES to measure a large swarm")
	}
	t.Parallel()
	return size
}

// shrunk returns a swarm whose links are as full as those of 600 depots, and
// the rate at which each node must write for that.
func shrunk(t *testing.T, size int, path simnet.Path, swarmPerSecond float64) (s *swarm, perSecond float64) {
	path.UplinkBytesPerSec /= shrink
	path.DownlinkBytesPerSec /= shrink
	cfg := sizes{TailBytes: defaultTailBytes / shrink, ChunkBytes: (16 << 10) / shrink, SmallGap: defaultSmallGap / shrink}
	return newSwarm(t, 1, size, path, cfg), swarmPerSecond / shrink / float64(size)
}

// period reports on the traffic from its start.
type period struct {
	swarm  *swarm
	nodes  []*node
	start  time.Duration
	before []Stats
}

func (s *swarm) period(nodes []*node) period {
	p := period{swarm: s, nodes: nodes, start: s.Elapsed()}
	for _, n := range nodes {
		p.before = append(p.before, n.Stats())
	}
	s.watchLag(nodes)
	return p
}

// each lists how much a counter has grown on each node, least first.
func (p period) each(of func(Stats) uint64) (grown []float64, mean float64) {
	for i, n := range p.nodes {
		grown = append(grown, float64(of(n.Stats())-of(p.before[i])))
		mean += grown[i] / float64(len(p.nodes))
	}
	slices.Sort(grown)
	return grown, mean
}

func (p period) report(name string) {
	s, seconds := p.swarm, (p.swarm.Elapsed() - p.start).Seconds()
	mean := func(of func(Stats) uint64) float64 { _, mean := p.each(of); return mean }
	out, meanOut := p.each(func(s Stats) uint64 { return s.BytesOut })
	s.t.Logf("%s: lag p50 %v p99 %v max %v; upload %.0f%% of the uplink, min %.2fx max %.2fx of that; control %.0f B/s; "+
		"repeats %.2f%%; a node made %.1f switches, %.1f stalls, %.1f scans", name, s.lag(0.5), s.lag(0.99), s.lag(1),
		100*meanOut/seconds/float64(p.nodes[0].Path.UplinkBytesPerSec), out[0]/meanOut, out[len(out)-1]/meanOut,
		mean(func(s Stats) uint64 { return s.ControlBytesIn })/seconds,
		100*mean(func(s Stats) uint64 { return s.WastedSpans })/mean(func(s Stats) uint64 { return s.SpansIn }),
		mean(func(s Stats) uint64 { return s.Switches }), mean(func(s Stats) uint64 { return s.Stalls }),
		mean(func(s Stats) uint64 { return s.Scans }))
}

func (s *swarm) measure(name string, nodes []*node, d time.Duration) {
	p := s.period(nodes)
	s.Run(d)
	p.report(name)
}

func TestScaleLive(t *testing.T) {
	size := scaleNodes(t)
	for _, c := range []struct {
		name string
		path simnet.Path
		rate float64
	}{{"leo", simnet.LEO, 30_000}, {"geo", simnet.GEO, 3000}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			s, rate := shrunk(t, size, c.path, c.rate)
			s.rings(4, s.nodes)
			s.Run(10 * c.path.Delay)
			stop := s.load(s.nodes, rate)
			s.measure("starting", s.nodes, 12*time.Second+20*c.path.Delay)
			s.measure("steady", s.nodes, 6*time.Second+10*c.path.Delay)

			cut := s.nodes[0].Clock()
			for _, n := range s.nodes {
				s.After(time.Duration(s.Rand().Int64N(int64(10*c.path.Delay))), func() { n.swap(2, cut) })
			}
			s.measure("rollout", s.nodes, 4*time.Second+20*c.path.Delay)

			stop()
			left := s.nodes[size/10:]
			s.load(left, rate)
			for _, n := range s.nodes[:size/10] {
				n.Crash()
			}
			s.measure("a tenth go silent", left, 8*time.Second+20*c.path.Delay)
		})
	}
}

// TestScaleBacklog brings a third of the swarm back at once, with 24 MB of runs.
func TestScaleBacklog(t *testing.T) {
	size := scaleNodes(t)
	for _, name := range []string{"alone", "together"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, rate := shrunk(t, size, simnet.LEO, 30_000)
			back, stayed := s.nodes[:size/3], s.nodes[size/3:]
			backlogBytes, missedBytes := 24_000_000/shrink, 8_000_000/shrink
			s.seed(stayed, missedBytes/len(stayed), true)
			s.seed(back, backlogBytes/len(back), name == "together")
			s.rings(3, stayed)
			s.load(stayed, rate)
			s.Run(12 * time.Second)

			s.load(back, rate)
			s.Ring(s.nodes)
			for range 2 {
				for _, n := range back {
					n.join(stayed[s.Rand().IntN(len(stayed))])
				}
			}
			s.rings(2, back)
			p := s.period(stayed)
			var busy []uint64
			sent := s.sum(func(s Stats) uint64 { return s.BytesOut })
			for i := range 60 {
				s.After(time.Duration(i+1)*time.Second, func() {
					before := sent
					sent = s.sum(func(s Stats) uint64 { return s.BytesOut })
					busy = append(busy, 100*(sent-before)/uint64(size)/uint64(back[0].Path.UplinkBytesPerSec))
				})
			}
			took := s.await(s.nodes, 2*time.Minute)
			t.Log("percent of all uplinks in use, second by second:", busy)
			p.report("those who stayed")

			needed := len(stayed)*backlogBytes + len(back)*missedBytes
			if name == "alone" {
				needed += (len(back) - 1) * backlogBytes
			}
			t.Logf("took %v; floor %.1fs with no live traffic; runs were %.3fx what was needed", took,
				float64(needed)/float64(size)/float64(back[0].Path.UplinkBytesPerSec),
				float64(s.sum(func(s Stats) uint64 { return s.RunBytesIn }))/float64(needed))
		})
	}
}

// TestScaleBytes has as many writers as the swarm would, each at the full 50
// changes a second, on a few nodes. It counts all that the links would carry.
func TestScaleBytes(t *testing.T) {
	writers := scaleNodes(t)
	// A frame has a header and a TLS record; a packet has TCP and IP headers,
	// and every second one is acknowledged.
	const frameBytes, packetBytes, packetPayload = 5 + 22, 52 + 26, 1448
	s := newSwarm(t, 1, 20, simnet.LEO, sizes{})
	s.rings(4, s.nodes)
	depots := make([]*codectest.Depot, writers)
	for i := range depots {
		depots[i] = codectest.NewDepot(100+i, 100+writers)
	}
	s.every(50*float64(writers), func() {
		i := s.Rand().IntN(writers)
		n := s.nodes[i%len(s.nodes)]
		n.Publish([]crdt.Span{n.edit(depots[i])})
	})
	s.Run(45 * time.Second)
	onLinks := 0
	s.Alter = func(_, _ *simnet.Node, f host.Frame) host.Frame {
		size := len(f.Body) + frameBytes
		onLinks += size + (size+packetPayload-1)/packetPayload*packetBytes
		return f
	}
	p := s.period(s.nodes)
	s.Run(10 * time.Second)
	p.report("steady")
	_, changes := p.each(func(s Stats) uint64 { return s.SpansIn })
	_, spanBytes := p.each(func(s Stats) uint64 { return s.SpanBytesIn })
	t.Logf("%.2f bytes a change, of which %.2f are batches", float64(onLinks)/float64(len(s.nodes))/changes, spanBytes/changes)
}
