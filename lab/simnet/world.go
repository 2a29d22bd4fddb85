// Package simnet is a simulated network of [host.Host]s.
//
// A [World] runs on its caller's goroutine, in simulated time, and draws every
// choice from its seed, so the same calls give the same history. Links behave
// as TCP does: they never reorder or lose part of a stream, so loss and
// partitions show up as stalls.
//
//	w := simnet.NewWorld(seed, simnet.Config{Path: simnet.LEO})
//	n := w.AddNode("a", "a:7000")
//	n.Start(newProtocol(n))
//	w.RunUntil(converged, time.Minute)
package simnet

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Path is the quality of a node's connection. The zero Path is instant.
// Between two nodes, the worse delay, jitter and loss apply.
type Path struct {
	UplinkBytesPerSec   int64         // 0 is unlimited
	DownlinkBytesPerSec int64         // 0 is unlimited
	Delay               time.Duration // one way
	Jitter              time.Duration // a random extra of up to this much
	Loss                float64       // share of packets that must be sent again
}

// The paths that Tideline is measured on.
var (
	LAN = Path{Delay: time.Millisecond, Jitter: time.Millisecond}
	LEO = Path{15e6 / 8, 100e6 / 8, 45 * time.Millisecond, 10 * time.Millisecond, 0.01}
	GEO = Path{3e6 / 8, 20e6 / 8, 630 * time.Millisecond, 20 * time.Millisecond, 0.01}
)

// Config sets up a world. Zero fields take the defaults named.
type Config struct {
	Path        Path          // of each new node
	TickEvery   time.Duration // host.TickEvery
	DialTimeout time.Duration // 10 s
	JobTime     time.Duration // most that Host.Go waits before work, and again before done; 2 ms
}

// World is a clock, a network and the nodes on it.
type World struct {
	// Alter, if set, sees each frame as it is sent, and returns the frame to
	// deliver. It must copy the body to change it.
	Alter func(from, to *Node, f host.Frame) host.Frame

	cfg    Config
	rng    *rand.Rand
	now    time.Duration
	events eventQueue
	nodes  []*Node
	byAddr map[string]*Node
	cuts   map[route]bool
}

// route is one direction between two nodes, by index.
type route struct{ from, to int32 }

var origin = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// NewWorld makes an empty world.
func NewWorld(seed uint64, cfg Config) *World {
	cfg.TickEvery = cmp.Or(cfg.TickEvery, host.TickEvery)
	cfg.DialTimeout = cmp.Or(cfg.DialTimeout, 10*time.Second)
	cfg.JobTime = cmp.Or(cfg.JobTime, 2*time.Millisecond)
	return &World{
		cfg:    cfg,
		rng:    rand.New(rand.NewPCG(seed, 0)),
		byAddr: map[string]*Node{},
		cuts:   map[route]bool{},
	}
}

// Now is the simulated time.
func (w *World) Now() time.Time { return origin.Add(w.now) }

// Elapsed is the simulated time since the world was made.
func (w *World) Elapsed() time.Duration { return w.now }

// Rand is the world's only source of chance.
func (w *World) Rand() *rand.Rand { return w.rng }

// Nodes lists the nodes in the order that they were added.
func (w *World) Nodes() []*Node { return w.nodes }

// After runs f once d has passed. Calls due together run in the order made.
func (w *World) After(d time.Duration, f func()) { w.events.push(w.now+max(d, 0), f) }

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	end := w.now + d
	for w.events.dueBy(end) {
		e := w.events.pop()
		w.now = e.at
		e.run()
	}
	w.now = end
}

// RunUntil lets time pass until cond holds, asking once per tick period. It
// reports false if limit passed first.
func (w *World) RunUntil(cond func() bool, limit time.Duration) bool {
	for end := w.now + limit; !cond(); w.Run(min(w.cfg.TickEvery, end-w.now)) {
		if w.now >= end {
			return false
		}
	}
	return true
}

// Partition cuts each side off from every other, on top of earlier cuts.
func (w *World) Partition(sides ...[]*Node) {
	for i, a := range sides {
		for _, b := range sides[:i] {
			w.Cut(a, b)
			w.Cut(b, a)
		}
	}
}

// Isolate cuts each of the nodes off from all others, one another included.
func (w *World) Isolate(nodes ...*Node) { w.Partition(nodes, w.nodes) }

// Cut stalls what from sends to to, one way. Dials fail in both directions.
func (w *World) Cut(from, to []*Node) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				w.cuts[route{a.index, b.index}] = true
			}
		}
	}
}

// Heal ends all cuts. Links that nobody closed flow again.
func (w *World) Heal() {
	clear(w.cuts)
	for _, n := range w.nodes {
		stalled := n.stalled
		n.stalled = nil
		for _, p := range stalled {
			p.stalled = false
			p.resume()
		}
	}
}

// Reaches reports whether no cut stops what from sends to to.
func (w *World) Reaches(from, to *Node) bool { return !w.cuts[route{from.index, to.index}] }

// upTo draws a duration from 0 to d.
func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rng.Int64N(int64(d) + 1))
}
