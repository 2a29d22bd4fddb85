package sim_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/workload"
)

// probesPerSec is about how many writes are followed to every depot that stayed.
const probesPerSec = 20

// probe is a write by a depot that stayed, on its way to the others that did.
type probe struct {
	change  []clock.Dot
	at      time.Duration
	lacking []*depot
}

func (s *swarm) maybeProbe(d *depot) {
	if s.world.Rand().IntN(len(s.stayers)*s.work.Rate) < probesPerSec && slices.Contains(s.stayers, d) {
		change := clock.Dot{Writer: d.writer, Seq: d.replica.Store().Clock()[d.writer]}
		s.probes = append(s.probes, probe{[]clock.Dot{change}, s.world.Elapsed(), slices.Clone(s.stayers)})
	}
}

func (s *swarm) pollProbes() {
	for i := range s.probes {
		p := &s.probes[i]
		p.lacking = slices.DeleteFunc(p.lacking, func(d *depot) bool {
			arrived := d.holds(p.change)
			if arrived {
				s.lags = append(s.lags, s.world.Elapsed()-p.at)
			}
			return arrived
		})
	}
	s.probes = slices.DeleteFunc(s.probes, func(p probe) bool { return len(p.lacking) == 0 })
}

func (s *swarm) reportLag(when string) {
	s.logf("live lag among stayers %s: %s", when, spread(s.lags))
	s.lags = nil
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "no samples"
	}
	slices.Sort(times)
	at := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() }
	return fmt.Sprintf("median %.1f s, p99 %.1f s, max %.1f s", at(50), at(99), at(100))
}

// meter starts counting what the depots receive, and returns a call that reports the mean.
func (s *swarm) meter(who string, depots []*depot) (report func()) {
	read := func() (kB [6]float64) {
		for _, d := range depots {
			r := d.replica.Stats().Relay
			for i, bytes := range [...]int64{
				d.Received[host.TopicRejoin], int64(r.RunBytesIn), int64(r.SpanBytesIn),
				int64(r.ControlBytesIn), d.Received[host.TopicMesh] + d.Received[host.TopicCompact], d.Sent.Total(),
			} {
				kB[i] += float64(bytes) / 1e3 / float64(len(depots))
			}
		}
		return kB
	}
	since, before := s.world.Elapsed(), read()
	return func() {
		kB, seconds := read(), (s.world.Elapsed() - since).Seconds()
		for i := range kB {
			kB[i] -= before[i]
		}
		s.logf("%s received, in kB: differences %.0f, runs %.0f, spans %.0f, clocks %.0f, mesh and votes %.0f; control %.1f kB/s; uplink %.0f%% full",
			who, kB[0], kB[1], kB[2], kB[3], kB[4], (kB[3]+kB[4])/seconds, 100*1e3*kB[5]/seconds/float64(s.path.UplinkBytesPerSec))
	}
}

// meterUplinks returns a call that gives the bytes sent since the last, in hundredths of a second of all uplinks.
func (s *swarm) meterUplinks() func() int {
	var before int64
	sinceLast := func() int {
		var sent, capacity int64
		for _, d := range s.depots {
			sent, capacity = sent+d.Sent.Total(), capacity+d.Path.UplinkBytesPerSec
		}
		sent, before = sent-before, sent
		return int(100 * sent / capacity)
	}
	sinceLast()
	return sinceLast
}

func (s *swarm) measureSteadyState(period time.Duration) {
	s.lags = nil
	report := s.meter(fmt.Sprintf("in %v before the heal, a stayer", period), s.stayers)
	s.world.Run(period)
	report()
	s.reportLag("before the heal")
}

// phase records when each of some depots first gets somewhere.
type phase struct {
	name    string
	left    []*depot
	reached func(*depot) bool
	times   []time.Duration
}

func (s *swarm) measureHeal() {
	owed := heldBy(s.depots)
	newest, m := s.stayers[0].replica.Store().Epoch()
	converged := func(d *depot) bool { return d.epoch() >= newest.Number && d.holds(owed) }
	heard := func(d *depot) bool {
		rejoin := d.replica.Status(false).Rejoin
		return d.epoch() >= newest.Number || rejoin != nil && rejoin.Target.Number == newest.Number
	}
	hasLeft := func(d *depot) bool {
		backlog := slices.DeleteFunc(slices.Clone(owed), func(last clock.Dot) bool { return d.replica.Store().OwnChanges()[last.Writer] == 0 })
		return slices.ContainsFunc(s.stayers, func(stayer *depot) bool { return stayer.holds(backlog) })
	}
	phases := []*phase{
		{name: "a returner hears of the epoch", left: slices.Clone(s.away), reached: heard},
		{name: "a returner's backlog has reached a stayer", left: slices.Clone(s.away), reached: hasLeft},
		{name: "a returner has swapped", left: slices.Clone(s.away), reached: func(d *depot) bool { return d.epoch() >= newest.Number }},
		{name: "a returner has every write", left: slices.Clone(s.away), reached: converged},
		{name: "a stayer has every write", left: slices.Clone(s.stayers), reached: converged},
	}
	s.reportFloor()
	reportAway, reportStayers := s.meter("a returner", s.away), s.meter("a stayer", s.stayers)
	s.rangeCost = fullBuild / time.Duration(len(m.Ranges))
	s.world.Heal()

	var elapsed time.Duration
	var busy []int
	sinceLast := s.meterUplinks()
	for slices.ContainsFunc(phases, func(p *phase) bool { return len(p.left) > 0 }) {
		s.world.Run(pollEvery)
		elapsed += pollEvery
		var left []int
		for _, p := range phases {
			waiting := len(p.left)
			p.left = slices.DeleteFunc(p.left, p.reached)
			p.times = append(p.times, slices.Repeat([]time.Duration{elapsed}, waiting-len(p.left))...)
			left = append(left, len(p.left))
		}
		if elapsed%time.Second == 0 {
			busy = append(busy, sinceLast())
		}
		if elapsed%(5*time.Second) == 0 {
			s.logf("%v after the heal, each phase waits for %v depots", elapsed, left)
		}
		if elapsed > patience {
			s.t.Fatal("the swarm did not converge")
		}
	}
	s.logf("CONVERGED %v after the heal", elapsed)
	s.logf("uplinks in use, each second: %v%%", busy)
	for _, p := range phases {
		s.logf("%s: %s", p.name, spread(p.times))
	}
	reportAway()
	reportStayers()
}

// reportFloor weighs the workload's compressed net change against one downlink,
// and against all uplinks together. It leaves no room for the live load.
func (s *swarm) reportFloor() {
	net := func(depots []*depot) float64 {
		var stretches []workload.Stretch
		for _, d := range depots {
			stretches = append(stretches, workload.Stretch{Depot: d.index, To: d.written})
		}
		return float64(s.work.NetChange(stretches).Stamped)
	}
	missed, backlog := net(s.stayers), net(s.away)
	perReturner := missed + backlog
	if s.together {
		perReturner = missed
	}
	all := perReturner*float64(len(s.away)) + backlog*float64(len(s.stayers))
	if s.hubs > 0 { // only their uplinks lead to the rest
		all *= float64(len(s.depots)) / float64(s.hubs*hubSpeedUp)
	}
	floor := max(perReturner/float64(s.path.DownlinkBytesPerSec), all/float64(len(s.depots))/float64(s.path.UplinkBytesPerSec))
	s.logf("net change: stayers' %.0f kB, returners' %.0f kB; floor %.1f s", missed/1e3, backlog/1e3, floor)
}
