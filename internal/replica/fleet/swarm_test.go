package fleet

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/memfs"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// packetBytes is what a frame is billed beside its body: the headers of IP, TCP and TLS, and an acknowledgement.
const packetBytes = 128

// swarm runs this package alone, so that it can be of full size. The mesh's links are fixed, and its word is never late.
type swarm struct {
	*simnet.World
	t              testing.TB
	rng            *rand.Rand
	depots, leaves []*site
	leafNames      []string
	billed         map[*simnet.Node]int // what each has sent
	roster         [2][]api.Member      // as it looks to those at home, and to those away
	rosterAt       time.Time
}

// site is a depot or a leaf. Its bill grows steadily.
type site struct {
	*simnet.Node
	s *swarm
	*Fleet
	teller      Teller
	report      Report
	bytesPerSec int64
	dials       []*site
	links       map[host.Link]bool // whether each is up
	leftAt      time.Time          // zero unless it is away
	tickedAt    time.Time
}

// newSwarm gives each depot about eight neighbours, and shares the leaves among the first 30.
func newSwarm(t testing.TB, depots, leaves int) *swarm {
	s := &swarm{World: simnet.NewWorld(1, simnet.Config{TickEvery: time.Second, Path: simnet.LEO}), t: t, rng: rand.New(rand.NewPCG(1, 2)), billed: map[*simnet.Node]int{}}
	s.Alter = func(from, _ *simnet.Node, f host.Frame) host.Frame {
		if Owns(f) {
			s.billed[from] += len(f.Body) + packetBytes
		}
		return f
	}
	for i := range depots {
		d := s.add(fmt.Sprintf("depot-%03d", i), 50_000)
		d.report.Stage = api.StageLevel
		d.Fleet = Open(d.Node, Config{
			Name: d.Name, Self: d.self, TimeOfDay: s.Now, Depots: d.depots, Leaves: func() []string { return s.leafNames }, Removed: func(string) bool { return false },
			InMajority: func() bool { return d.leftAt.IsZero() }, Disk: memfs.New(1), Chore: noChore{}, Log: slog.New(slog.DiscardHandler),
		})
		s.depots = append(s.depots, d)
	}
	for i, d := range s.depots {
		for _, skip := range []int{1, 2 + s.rng.IntN(depots-2), 2 + s.rng.IntN(depots-2), 2 + s.rng.IntN(depots-2)} {
			d.dials = append(d.dials, s.depots[(i+skip)%depots])
		}
	}
	for i := range leaves {
		l := s.add(fmt.Sprintf("ship-%04d", i), 25)
		l.dials, l.teller = []*site{s.depots[i%min(depots, 30)]}, Teller{Host: l.Node, Self: l.self}
		s.leaves, s.leafNames = append(s.leaves, l), append(s.leafNames, l.Name)
	}
	for _, d := range s.all() {
		d.Start(d)
	}
	s.relink()
	return s
}

func (s *swarm) all() []*site { return slices.Concat(s.depots, s.leaves) }

// add makes a site that is ten days into its month.
func (s *swarm) add(name string, bytesPerSec int64) *site {
	d := &site{Node: s.AddNode(name, name+":7300"), s: s, bytesPerSec: bytesPerSec, links: map[host.Link]bool{}}
	month := bytesPerSec * 86400 * 30
	d.report = Report{State: api.StateCurrent, MonthBytes: month/3 + s.rng.Int64N(month/10), ForecastBytes: month}
	return d
}

// relink dials every link that is down, between sites that are not away.
func (s *swarm) relink(back ...*site) {
	for _, d := range back {
		d.leftAt = time.Time{}
	}
	for _, d := range s.all() {
		for _, to := range d.dials {
			if d.leftAt.IsZero() && to.leftAt.IsZero() && (len(back) == 0 || slices.Contains(back, d) || slices.Contains(back, to)) {
				d.Dial(to.Addr, map[bool]host.Class{true: host.Leaf, false: host.Live}[d.Fleet == nil])
			}
		}
	}
}

func (d *site) leave() {
	d.leftAt = d.s.Now()
	for link := range host.Link(1000) {
		if d.links[link] {
			d.Node.Close(link)
		}
	}
}

func (d *site) self() Report {
	r := d.report
	r.MonthBytes += d.bytesPerSec * int64(d.s.Elapsed().Seconds())
	return r
}

func (d *site) depots() []api.Member {
	s := d.s
	if now := s.Now(); now.Sub(s.rosterAt) >= time.Second {
		s.rosterAt, s.roster = now, [2][]api.Member{}
		for _, other := range s.depots {
			m := api.Member{Name: other.Name, State: other.report.State, LastHeard: now, InTouch: other.leftAt.IsZero(), NewestFormat: int(epoch.Format11)}
			if !m.InTouch {
				m.LastHeard = other.leftAt
			}
			s.roster[0], s.roster[1] = append(s.roster[0], m), append(s.roster[1], api.Member{Name: m.Name})
		}
	}
	if d.leftAt.IsZero() {
		return s.roster[0]
	}
	return s.roster[1]
}

func (d *site) Tick() {
	if d.Fleet != nil {
		d.Fleet.Tick()
		return
	}
	for link := range d.links { // it has one at most
		if d.teller.Tick(link); d.s.Now().Sub(d.tickedAt) >= 45*time.Second {
			d.tickedAt = d.s.Now()
			d.Send(link, host.Frame{Topic: host.TopicLeaf, Body: []byte("want")})
		}
	}
}

func (d *site) LinkUp(link host.Link, peer host.Peer) {
	if d.links[link] = true; peer.Class == host.Live {
		d.SetNeighbour(link, peer.Version)
	} else if d.Fleet != nil {
		d.SetLeaf(link, peer.Name)
	}
}

func (d *site) LinkDown(link host.Link) {
	if delete(d.links, link); d.Fleet != nil {
		d.DropNeighbour(link)
		d.DropLeaf(link)
	}
}

func (d *site) Receive(link host.Link, f host.Frame) {
	if !Owns(f) {
		return
	}
	if err := d.Fleet.Receive(link, f.Body); err != nil {
		d.s.t.Fatal(err)
	}
}

type noChore struct{ host.Chore }

func (noChore) Ready() bool { return false }

// await returns how long it took for some depots to describe every site rightly.
func (s *swarm) await(limit time.Duration, at ...*site) time.Duration {
	s.t.Helper()
	sites := s.all()
	mistake := func() string {
		for _, d := range at {
			for i, got := range d.List().Sites {
				want := sites[i]
				isRight := got.State == want.report.State && got.Stage == want.report.Stage && got.Unsent != nil && *got.Unsent == want.report.Unsent
				if !want.leftAt.IsZero() {
					early := want.leftAt.Sub(got.LastHeard)
					isRight = got.State == api.StateAway && got.Unsent == nil && early > -2*time.Second && early < 2*time.Minute
				}
				if !isRight || got.Name != want.Name || got.MonthBytes == 0 {
					return fmt.Sprintf("%s says %+v", d.Name, got)
				}
			}
		}
		return ""
	}
	began := s.Elapsed()
	for ; mistake() != ""; s.Run(2 * time.Second) {
		if s.Elapsed()-began > limit {
			s.t.Fatal(mistake())
		}
	}
	return s.Elapsed() - began
}

// cost returns the mean and the most that a depot has sent since it was last called, with packets' headers.
func (s *swarm) cost() (mean, most int) {
	for _, d := range s.depots {
		mean, most = mean+s.billed[d.Node], max(most, s.billed[d.Node])
	}
	clear(s.billed)
	return mean / len(s.depots), most
}

// aThird is every third site, but for the first few, which watch.
func aThird(sites []*site) (some []*site) {
	for i := 32; i < len(sites); i += 3 {
		some = append(some, sites[i])
	}
	return some
}

// comeBack takes sites through a return of 100 s, and returns how long after its end the word was right.
func (s *swarm) comeBack(back []*site, stages ...api.Stage) time.Duration {
	s.relink(back...)
	for i, stage := range stages {
		for _, d := range back {
			d.report.State, d.report.Stage, d.report.Unsent, d.report.Left = api.StateRejoining, stage, uint64(500_000>>i), time.Duration(100-s.rng.IntN(90))*time.Second
		}
		s.Run(100 * time.Second / time.Duration(len(stages)))
	}
	for _, d := range back {
		if d.report.State, d.report.Unsent, d.report.Left = api.StateCurrent, 0, 0; d.Fleet != nil {
			d.report.Stage = api.StageLevel
		}
	}
	return s.await(2*time.Minute, s.depots[0], s.depots[31], s.depots[32])
}
