package loop

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/transport"
)

// echo answers on the links that it accepts, and hangs up on an answer.
type echo struct {
	*Loop
	addr      string
	halt      func() // ends the loop and waits for it
	dialled   host.Link
	ticks     int
	tickTakes time.Duration
	seen      chan string
	onFrame   func() // takes the place of the answer, if it is set
}

func (e *echo) Tick() {
	e.ticks++
	time.Sleep(e.tickTakes)
}

func (e *echo) LinkUp(link host.Link, peer host.Peer) {
	e.seen <- "up " + peer.Name
	if peer.Dialled {
		e.dialled = link
		e.Send(link, host.Frame{Topic: host.TopicMesh, Body: []byte("one")})
		e.Send(link, host.Frame{Topic: host.TopicMesh, Body: []byte("two")})
	}
}

func (e *echo) LinkDown(host.Link) { e.seen <- "down" }

func (e *echo) Receive(link host.Link, f host.Frame) {
	if e.onFrame != nil {
		e.onFrame()
		return
	}
	e.seen <- string(f.Body)
	if link == e.dialled {
		e.Close(link)
	} else {
		e.Send(link, f)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, before func(*Loop), names ...string) (nodes []*echo) {
	dir := t.TempDir()
	check(t, errors.Join(credential.NewSwarm(dir), credential.Enroll(dir, names...)))
	for _, name := range names {
		c, err := credential.Load(filepath.Join(dir, name+".pem"))
		check(t, err)
		net, err := transport.Listen(transport.Config{Credential: c, Listen: "127.0.0.1:0"})
		check(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan struct{})
		e := &echo{Loop: New(net), addr: net.Addr(), seen: make(chan string, 16), halt: func() { cancel(); <-ended }}
		before(e.Loop)
		go func() {
			defer close(ended)
			e.Run(ctx, e)
		}()
		t.Cleanup(func() { e.halt(); check(t, net.Close()) })
		nodes = append(nodes, e)
	}
	return nodes
}

func nothing(*Loop) {}

func TestNoFrameFollowsClose(t *testing.T) {
	nodes := start(t, nothing, "a", "b")
	a, b := nodes[0], nodes[1]
	check(t, a.Do(t.Context(), func() { a.Dial(b.addr, host.Live) }))
	for e, want := range map[*echo][]string{a: {"up b", "one", "down"}, b: {"up a", "one", "two", "down"}} {
		var got []string
		for range want {
			got = append(got, <-e.seen)
		}
		if !slices.Equal(got, want) {
			t.Errorf("saw %q, want %q", got, want)
		}
	}
}

func TestJobsRunBesideTheLoopAndEndWithIt(t *testing.T) {
	ended, early := false, make(chan struct{})
	a := start(t, func(l *Loop) {
		l.Go(func(ctx context.Context) { <-ctx.Done(); ended = true }, func() { t.Error("done ran after the end") })
		l.Go(func(context.Context) {}, func() { close(early) })
	}, "a")[0]
	<-early
	for ticks := 0; ticks < 2; {
		check(t, a.Do(t.Context(), func() { ticks = a.ticks }))
	}
	if a.halt(); !ended {
		t.Error("Run did not wait for its job")
	}
	if err := a.Do(t.Context(), func() { t.Error("ran after the end") }); !errors.Is(err, ErrStopped) {
		t.Errorf("Do after the end gave %v", err)
	}
}

func TestACallGivenUpNeverRuns(t *testing.T) {
	a := start(t, nothing, "a")[0]
	ctx, cancel := context.WithCancel(t.Context())
	blocked, release := make(chan struct{}), make(chan struct{})
	check(t, a.Post(ctx, func() {
		close(blocked)
		for len(a.calls) == 0 {
			runtime.Gosched()
		}
		cancel()
		<-release
	}))
	<-blocked
	if err := a.Do(ctx, func() { t.Error("it ran") }); !errors.Is(err, context.Canceled) {
		t.Errorf("Do gave %v", err)
	}
	close(release)
	check(t, a.Do(t.Context(), func() {}))
}

// A frame of conditional writes may take a second to judge, and so must not go before a call that already waits.
func TestACallWaitsForOneSlowEventAtTheMost(t *testing.T) {
	const frames, callsEach = 20, 3
	nodes := start(t, nothing, "a", "b")
	a, b := nodes[0], nodes[1]
	var received, posted, ran, overtaking int
	ended := make(chan struct{})
	check(t, b.Do(t.Context(), func() {
		b.onFrame = func() {
			if ran < posted {
				overtaking++
			}
			time.Sleep(host.TickEvery)
			for range callsEach {
				posted++
				b.calls <- func() { ran++ }
			}
			if received++; received == frames {
				close(ended)
			}
		}
	}))
	check(t, a.Do(t.Context(), func() { a.Dial(b.addr, host.Live) }))
	<-a.seen
	check(t, a.Do(t.Context(), func() {
		for range frames - 2 { // it has sent two
			a.Send(a.dialled, host.Frame{Topic: host.TopicMesh, Body: []byte("more")})
		}
	}))
	<-ended
	if b.halt(); overtaking > 0 {
		t.Errorf("%d of %d frames went before a call that was waiting", overtaking, frames)
	}
}

func TestSlowTicksDoNotLeaveEventsWaiting(t *testing.T) {
	const frames = 100 * eventsPerTurn
	nodes := start(t, nothing, "a", "b")
	a, b := nodes[0], nodes[1]
	check(t, b.Do(t.Context(), func() { b.onFrame = func() {} }))
	check(t, a.Do(t.Context(), func() { a.Dial(b.addr, host.Live) }))
	<-a.seen
	// A tick counts only if it follows whole turns, so that frames which are slow to come add few.
	received, crowdedTicks, ended := 0, 0, make(chan struct{})
	check(t, b.Do(t.Context(), func() {
		b.tickTakes = 2 * host.TickEvery
		lastTick, inTurn := 0, 0
		b.onFrame = func() {
			if b.ticks != lastTick {
				if inTurn > 0 && inTurn%eventsPerTurn == 0 {
					crowdedTicks++
				}
				lastTick, inTurn = b.ticks, 0
			}
			if inTurn, received = inTurn+1, received+1; received == frames {
				close(ended)
			}
		}
	}))
	for ticks, first := 0, 0; ticks < first+2; first = cmp.Or(first, ticks) { // from then on, a tick is always due
		check(t, b.Do(t.Context(), func() { ticks = b.ticks }))
	}
	check(t, a.Do(t.Context(), func() {
		for range frames {
			a.Send(a.dialled, host.Frame{Topic: host.TopicMesh, Body: []byte("more")})
		}
	}))
	<-ended
	if b.halt(); crowdedTicks > 20 {
		t.Errorf("%d ticks cut %d frames short", crowdedTicks, frames)
	}
}

func TestShareRunsEachPartOnceAndSideBySide(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("it takes two processors")
	}
	calls, met := make([]int, 100), make(chan struct{})
	new(Loop).Share(len(calls), func(i int) {
		calls[i]++
		switch i { // neither of these can end without the other
		case 0:
			met <- struct{}{}
		case 1:
			<-met
		}
	})
	if slices.Min(calls) != 1 || slices.Max(calls) != 1 {
		t.Errorf("the parts ran %v times", calls)
	}
}
