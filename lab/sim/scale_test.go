// The scale_ tests play the main job on hundreds of whole replicas, in simulated
// time. They are measurements and take minutes, so they run only when asked:
//
//	TIDELINE_SCALE='-depots 600' go test ./lab/sim -run AThird -v -timeout 0
//
// journal/60-first-results-simulated.md has the results, and what shrinking distorts.

package sim_test

import (
	"flag"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

const (
	outageHours = 3
	// settleFor lets the mesh notice a cut and mend itself on both sides.
	settleFor = 30 * time.Second
	// warmUp is how long the load runs on shaped links before the heal.
	warmUp = 10 * time.Second
	// hubSpeedUp makes a hub's link 255 Mbit/s each way, which is what eight cores are counted on to send.
	hubSpeedUp = 17
	// hubDiesAfter is the time from the heal.
	hubDiesAfter = 4 * time.Second
	// A slow depot takes slowdown times as long to build, and a thin one has so much less of a downlink.
	slowdown, thinness = 3, 8
	// A depot is killed within killedWithin of the heal, and is down for downFor.
	killedWithin, downFor = 6 * time.Second, 3 * time.Second
	// patience only ends a run that is stuck. The time taken is reported, not judged.
	patience = 10 * time.Minute
)

type options struct {
	depots     int
	shrink     int // documents, writes and buffers are 1/shrink of full size
	linkShrink int
	together   bool
	hubs       int // if not zero, the rest are behind NAT
	hubDies    bool
	seed       uint64
	moment     float64 // of the epoch, at which the links heal
	// So many of those that return have a slow processor, have a thin downlink, and are killed.
	slow, thin, killed int
}

func readOptions(t *testing.T) (o options) {
	args := strings.Fields(os.Getenv("TIDELINE_SCALE"))
	if len(args) == 0 {
		t.Skip("set TIDELINE_SCALE, for example to '-depots 60'")
	}
	flags := flag.NewFlagSet("TIDELINE_SCALE", flag.ContinueOnError)
	flags.IntVar(&o.depots, "depots", 600, "size of the swarm, of which a third are cut off")
	flags.IntVar(&o.shrink, "shrink", 50, "divides documents and writes; a divisor of 50")
	flags.IntVar(&o.linkShrink, "link-shrink", 0, "divides the links' speeds (default: as -shrink)")
	flags.BoolVar(&o.together, "together", false, "those cut off stay in touch with each other")
	flags.IntVar(&o.hubs, "hubs", 0, "how many nodes can be dialled, and have a fast link (default: all can, and none has)")
	flags.BoolVar(&o.hubDies, "hub-dies", false, "the last hub goes silent while the others return")
	flags.Float64Var(&o.moment, "moment", 0, "how much of an hour passes between the last epoch and the heal")
	flags.IntVar(&o.slow, "slow", 0, "how many of those that return take three times as long to build an epoch")
	flags.IntVar(&o.thin, "thin", 0, "how many have an eighth of the downlink")
	flags.IntVar(&o.killed, "killed", 0, "how many are killed during their fetch, and start again")
	flags.Uint64Var(&o.seed, "seed", 1, "of the workload and the network")
	if err := flags.Parse(args); err != nil {
		t.Fatal(err)
	}
	if o.linkShrink == 0 {
		o.linkShrink = o.shrink
	}
	return o
}

func TestAThirdOfTheSwarmReturns(t *testing.T) {
	s := newSwarm(t, readOptions(t))
	s.join()

	if s.together {
		s.world.Split(s.away, s.stayers)
	} else {
		s.world.CutOff(s.away...)
	}
	s.world.Run(settleFor)
	for hour := range outageHours {
		s.playUntil(float64(hour + 1))
		s.awaitInStep("the hour's writes to spread", s.stayers)
		s.compact(s.stayers)
	}
	s.playUntil(outageHours + s.moment)
	s.awaitInStep("the last writes to spread", s.stayers)
	if s.together {
		s.awaitInStep("those cut off to share their writes", s.away)
	}

	s.shapeAndLoad()
	if s.hubDies {
		s.world.After(hubDiesAfter, func() { s.world.CutOff(s.depots[s.hubs-1]) })
	}
	for _, d := range s.away[len(s.away)-s.killed:] {
		s.world.After(time.Duration(s.world.Rand().Int64N(int64(killedWithin))), d.restart)
	}
	s.measureHeal()
	s.world.Heal() // so that a silent hub's own writes can be audited
	s.finish()
}

// shapeAndLoad ends the part that is played faster than real time.
func (s *swarm) shapeAndLoad() {
	for _, d := range s.depots {
		d.Path = d.shaped(s.path)
	}
	for _, d := range s.away[:s.slow] {
		d.slowness = slowdown
	}
	for _, d := range s.away[s.slow:][:s.thin] {
		d.Path.DownlinkBytesPerSec /= thinness
	}
	s.startLoad()
	s.world.Run(warmUp / 2)
	s.measureSteadyState(warmUp / 2)
}

// shaped is the depot's link, given an ordinary depot's.
func (d *depot) shaped(path simnet.Path) simnet.Path {
	if d.index < d.s.hubs {
		path.UplinkBytesPerSec *= hubSpeedUp
		path.DownlinkBytesPerSec = path.UplinkBytesPerSec
	}
	return path
}

func (s *swarm) finish() {
	s.loaded = false
	s.awaitInStep("the last writes to spread", s.depots)
	s.reportLag("through the heal")
	s.audit()
}
