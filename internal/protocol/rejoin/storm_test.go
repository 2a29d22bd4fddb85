package rejoin

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

type storm struct {
	holders, fetchers int
	from              int // the fetchers' epoch; 0 is an empty disk
	shape             shape
	path              simnet.Path
	// shrink divides the links' speed, for a shape that is as much too small.
	shrink int64
}

// A storm's holders are hubs, with fast links and the only ones, if there are at most mostHubs.
const mostHubs = 3

// TestStorms measures fetch storms in simulated time, against their floors. The
// processor is not simulated, beyond about 20 ms for every job.
func TestStorms(t *testing.T) {
	if os.Getenv("TIDELINE_STORMS") == "" {
		t.Skip("a measurement that takes minutes and up to 16 GB; set TIDELINE_STORMS, to 1 or to stalls")
	}
	changed := shape{ranges: 1000, docsPerRange: 1, valueBytes: 5000, changeEvery: 1} // 30 MB / 6
	whole := shape{ranges: 100, docsPerRange: 50, valueBytes: 28_000, changeEvery: 1000}
	for name, s := range map[string]storm{
		"alone":  {400, 1, 1, changed, simnet.LEO, 6},
		"plenty": {400, 200, 1, changed, simnet.LEO, 6},
		"few":    {10, 5, 1, changed, simnet.LEO, 6},
		"sixty":  {40, 20, 1, changed, simnet.LEO, 6},
		"scarce": {5, 595, 1, changed, simnet.LEO, 6},
		"empty":  {40, 20, 0, whole, simnet.LEO, 1},
		"target": {40, 20, 1, shape{ranges: 1000, docsPerRange: 1, valueBytes: 18_000, changeEvery: 1}, simnet.LEO, 1},
		"hubs":   {3, 16, 1, shape{ranges: 1000, docsPerRange: 1, valueBytes: 66_000, changeEvery: 1}, simnet.LEO, 1},
		"geo":    {40, 20, 1, changed, simnet.GEO, 1},
	} {
		t.Run(name, s.measure)
	}
}

func (s storm) measure(t *testing.T) {
	// Bulk gets 90% of the link, less live sync's 16% of the uplink.
	live := s.path.UplinkBytesPerSec * 16 / 100
	up := (s.path.UplinkBytesPerSec*9/10 - live) / s.shrink
	down := (s.path.DownlinkBytesPerSec*9/10 - live) / s.shrink
	s.path.UplinkBytesPerSec, s.path.DownlinkBytesPerSec = up, down
	w := newWorld(t, newHistory(s.shape, 2), simnet.Config{Path: s.path, JobTime: 20 * time.Millisecond})

	shared := must(snapshot.OpenShelf(w.disks[2].Clone(), "shelf", w.opts))
	for range s.holders {
		d := w.addIdle()
		d.start(shared)
		d.base = must(shared.Open(w.ids[2]))
		w.listed = append(w.listed, d.node.Addr)
	}
	for range s.fetchers {
		d := w.add(s.from)
		mine := slices.Clone(w.listed)
		w.Rand().Shuffle(len(mine), func(i, j int) { mine[i], mine[j] = mine[j], mine[i] })
		d.cfg.Holders = func(epoch.ID) []string { return mine }
		w.After(6*s.path.Delay, func() { d.get(2) }) // when the first neighbours have said hello
	}
	holders, fetchers := w.depots[:s.holders], w.depots[s.holders:]
	for i := 0; i < 4 && s.holders > mostHubs; i++ {
		w.Ring(w.depots)
	}
	for i := 0; i < s.holders && s.holders <= mostHubs; i++ {
		holders[i].node.Path.UplinkBytesPerSec *= int64(s.fetchers)
		for _, d := range fetchers {
			w.Link(d, holders[i])
		}
	}
	if os.Getenv("TIDELINE_STORMS") == "stalls" { // as of links that lose one packet several times, or of starved machines
		for _, d := range holders {
			at := time.Duration(w.Rand().Int64N(int64(6 * time.Second)))
			w.After(at, d.node.Pause)
			w.After(at+400*time.Millisecond<<w.Rand().IntN(4), d.node.Resume)
		}
	}
	w.await(2, fetchers...)

	var times []time.Duration
	var received, dials, differences, mostDifferences int64
	for _, d := range fetchers {
		times = append(times, d.finished.Round(100*time.Millisecond))
		received += d.node.Received.Total()
		dials += int64(d.node.Dials)
	}
	for _, d := range holders {
		differences, mostDifferences = differences+d.Stats().DifferencesMade, max(mostDifferences, d.Stats().DifferencesMade)
	}
	slices.Sort(times)
	net, n := float64(w.netBytes(s.from, 2)), float64(s.fetchers)
	floor := max(net/float64(down), net/float64(up*int64(s.holders)))
	if s.holders > mostHubs {
		floor = max(floor, n*net/float64(up*int64(len(w.depots))))
	}
	t.Logf("floor %.1fs; median %v, slowest %v; %.2f of %.1f MB and %.0f dials a fetcher; differences a holder: mean %d, most %d",
		floor, times[len(times)/2], times[len(times)-1], float64(received)/n/net, net/1e6, float64(dials)/n, differences/int64(s.holders), mostDifferences)
}
