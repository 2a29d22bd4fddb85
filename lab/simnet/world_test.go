package simnet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// recorder notes what a node's handler is told.
type recorder struct {
	*Node
	seen  []string
	times []time.Duration
}

func (r *recorder) note(s string) {
	r.seen, r.times = append(r.seen, s), append(r.times, r.world.now)
}
func (r *recorder) Tick()                             {}
func (r *recorder) LinkUp(_ host.Link, p host.Peer)   { r.note("up:" + p.Name) }
func (r *recorder) LinkDown(host.Link)                { r.note("down") }
func (r *recorder) Receive(_ host.Link, f host.Frame) { r.note(fmt.Sprint(len(f.Body))) }

func (r *recorder) want(t *testing.T, want string) {
	t.Helper()
	if got := strings.Join(r.seen, " "); got != want {
		t.Fatalf("%s saw %q, want %q", r.Name, got, want)
	}
	r.seen, r.times = nil, nil
}

func frame(bytes int) host.Frame {
	return host.Frame{Topic: host.TopicRelay, Body: make([]byte, bytes)}
}

func pair(t *testing.T, path Path) (w *World, a, b *recorder, link host.Link) {
	w = NewWorld(1, Config{Path: path})
	a, b = &recorder{Node: w.AddNode("a", "a:1")}, &recorder{Node: w.AddNode("b", "b:1")}
	a.Start(a)
	b.Start(b)
	link = a.Dial("b:1", host.Live)
	w.Run(time.Minute)
	a.want(t, "up:b")
	b.want(t, "up:a")
	return w, a, b, link
}

func TestLossyLinkKeepsOrderAndReplays(t *testing.T) {
	history := func() []time.Duration {
		w, a, b, link := pair(t, Path{Delay: time.Millisecond, Jitter: time.Second, Loss: 0.2})
		for _, n := range []int{1, 100000, 0, 3} {
			a.Send(link, frame(n))
		}
		a.Close(link)
		w.Run(time.Minute)
		times := b.times
		a.want(t, "down")
		b.want(t, "1 100000 0 3 down")
		return times
	}
	if a, b := history(), history(); !slices.Equal(a, b) {
		t.Fatalf("one seed gave %v and %v", a, b)
	}
}

func TestRatesPutLiveBeforeBulk(t *testing.T) {
	for _, path := range []Path{{UplinkBytesPerSec: 1e6}, {DownlinkBytesPerSec: 1e6}} {
		w, a, b, live := pair(t, path)
		bulk := a.Dial("b:1", host.Bulk)
		w.Run(time.Second)
		a.Send(bulk, frame(500_000))
		a.Send(live, frame(1e6))
		w.Run(1100 * time.Millisecond)
		b.want(t, "up:a 1000000")
		if q := a.Queued(bulk); q < 300_000 || q > 450_000 {
			t.Errorf("%+v: %d bulk bytes queued", path, q)
		}
		w.Run(410 * time.Millisecond)
		b.want(t, "500000")
	}
}

func TestCutStallsOneWayUntilHeal(t *testing.T) {
	w, a, b, link := pair(t, LAN)
	w.Cut([]*Node{a.Node}, []*Node{b.Node})
	a.Send(link, frame(1))
	b.Send(1, frame(2))
	b.Dial("a:1", host.Live)
	w.Run(time.Minute)
	a.want(t, "2")
	b.want(t, "down")
	w.Heal()
	w.Run(time.Second)
	b.want(t, "1")
}

func TestCrashIsSilentAndKillIsNot(t *testing.T) {
	w, a, b, link := pair(t, LAN)
	b.Go(func(context.Context) { t.Error("a job outlived its node") }, nil)
	b.Crash()
	a.Send(link, frame(1))
	w.Run(time.Second)
	a.want(t, "")
	b.Start(b)
	a.Send(link, frame(1))
	w.Run(time.Second)
	a.want(t, "down")
	b.want(t, "")

	a.Dial("b:1", host.Live)
	w.Run(time.Second)
	b.Kill()
	w.Run(time.Second)
	a.want(t, "up:b down")
}

func TestPauseHoldsEverything(t *testing.T) {
	w, a, b, link := pair(t, LAN)
	b.Go(func(context.Context) {}, func() { b.note("done") })
	b.Pause()
	a.Send(link, frame(1))
	a.Send(link, frame(host.MaxFrameBytes+1))
	w.Run(time.Minute)
	b.want(t, "")
	b.Resume()
	w.Run(time.Second)
	b.want(t, "1 down done")
}
