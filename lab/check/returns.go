package check

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/dev/swarm"
	"github.com/tidewater-freight/tideline/lab/check/history"
)

// stories are orders of faults that chance seldom finds, by name.
var stories = map[string]func(*story) error{"glimpse": (*story).glimpse, "convoy": (*story).convoy}

// A story has depots return, over slow links, with long backlogs. The seed picks its details.
type story struct {
	*nemesis
	ctx, load context.Context
	rand      *rand.Rand
	cuts      []*history.Fault // in force
}

func (n *nemesis) tell(ctx, load context.Context) error {
	s := &story{nemesis: n, ctx: ctx, load: load, rand: n.newRand()}
	defer s.part()
	// Convergence is promised only where the changed bytes can cross the links.
	defer n.swarm.Shape(swarm.Link{RoundTrip: n.site.RoundTrip})
	return stories[n.site.Story](s)
}

// glimpse lets a depot pass on a part of its backlog, and then cuts it off, or destroys it, for
// longer than the wait for causes. The backlog builds on another depot's, or on its own before a restart.
func (s *story) glimpse() error {
	s.slowLinks(40<<10, 400<<10)
	away := s.minority()
	depot, others := away[0], away[1:]
	if err := s.outage(away, len(away) == 1 || s.rand.IntN(2) == 0); err != nil {
		return err
	}
	for range 1 + s.rand.IntN(3) {
		s.part(others)
		s.awaitTraffic(away[:1], s.bytes(8<<10, 400<<10))
		s.part(others, away[:1])
		s.pause(0, 2*time.Second)
	}
	absence := func() {
		s.pause(history.LongWait+6*time.Second, history.LongWait+8*time.Second)
		s.lull(away)
	}
	if s.rand.IntN(2) == 0 {
		absence()
		return s.troubledReturn(away)
	}
	s.pause(time.Second, 2*time.Second)
	fault := &history.Fault{Kind: history.Wipe, Nodes: away[:1], Span: history.Span{Start: s.now()}}
	defer s.finish(fault)
	s.nodes[depot].Kill()
	s.dismiss(depot)
	fault.Down = s.now()
	absence()
	if err := errors.Join(s.nodes[depot].Wipe(), s.nodes[depot].Launch()); err != nil {
		return err
	}
	s.hire(depot)
	s.part()
	if s.unmet = s.awaitServing(s.ctx, depot); s.unmet != nil {
		s.swarm.Shape(swarm.Link{RoundTrip: s.site.RoundTrip})
	}
	return s.awaitServing(s.ctx, depot)
}

// convoy has depots stay in touch through an outage, and return into trouble, until the load ends.
func (s *story) convoy() error {
	for s.load.Err() == nil {
		s.slowLinks(200<<10, 8<<20)
		away := s.minority()
		if err := s.outage(away, s.rand.IntN(3) == 0); err != nil {
			return err
		}
		if err := s.troubledReturn(away); err != nil {
			return err
		}
		s.pause(0, 2*time.Second)
	}
	return nil
}

// outage cuts off a group through several compactions, while each of its depots builds up a backlog.
func (s *story) outage(away []int, withRestart bool) error {
	s.part(away)
	haul := func(on bool) {
		for _, node := range away {
			s.hauling[node].Store(on)
		}
	}
	haul(true)
	defer haul(false)
	s.pause(3*time.Second, 5*time.Second)
	if withRestart {
		if err := s.kill(s.some(away)); err != nil {
			return err
		}
	}
	s.pause(3*time.Second, 5*time.Second)
	return nil
}

// troubledReturn heals the links, strikes in the midst of the rejoin, and kills once more just as that ends.
func (s *story) troubledReturn(away []int) error {
	for range s.rand.IntN(4) {
		s.part()
		s.awaitTraffic(away, s.bytes(8<<10, 800<<10))
		var err error
		switch s.rand.IntN(6) {
		case 0:
			s.part(away)
			s.pause(0, 2*time.Second)
		case 1:
			s.part(s.some(away))
			s.pause(0, 2*time.Second)
		case 2:
			err = s.kill(s.some(s.rand.Perm(len(s.nodes) - 1)))
		default:
			err = s.kill(s.some(away))
		}
		if err != nil {
			return err
		}
	}
	s.part()
	// A node that is slow to catch up is struck all the same. It is for the audit to say if it never does.
	_ = until(s.load, 10*time.Second+s.greeting(), func() error {
		if state := s.state(away[0]); state != "current" {
			return errors.New(state)
		}
		return nil
	})
	if s.rand.IntN(2) == 0 { // so that it has only its own disk to start from
		s.part(away[:1])
		defer s.part()
		defer s.pause(time.Second, 2*time.Second)
	}
	return s.kill(away[:1+s.rand.IntN(len(away))])
}

// lull stops the writers until the nodes that are not away are current and alike, have compacted, and are alike again.
func (s *story) lull(away []int) {
	s.quiet.Lock()
	defer s.quiet.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, history.ConvergeWithin)
	defer cancel()
	ask := func(path string) (all []reply) {
		for node := range s.nodes {
			if !slices.Contains(away, node) {
				all = append(all, s.send(ctx, get(node, path)))
			}
		}
		return all
	}
	alike := func() error {
		digests := ask("/v1/digest")
		for _, d := range digests {
			if !d.ok() || d.Digest != digests[0].Digest {
				return fmt.Errorf("the digests differ: %v and %v", digests[0].Call, d.Call)
			}
		}
		return sameStatus(ask("/v1/status"))
	}
	compact := func() error {
		if r := s.do(ctx, history.Call{Node: len(s.nodes) - 1, Method: http.MethodPost, Path: "/v1/epochs"}); !r.ok() {
			return fmt.Errorf("compact: %v", r.Call)
		}
		return nil
	}
	wait := &history.Settle{Phase: history.Load, Span: history.Span{Start: s.now()}}
	for _, step := range []func() error{alike, compact, alike} {
		if err := until(ctx, history.ConvergeWithin, step); err != nil {
			wait.Error = err.Error()
			break
		}
	}
	wait.End = s.now()
	s.record(history.Line{Settle: wait})
}

// part cuts off each of the groups, and heals every other node.
func (s *story) part(groups ...[]int) {
	for _, fault := range s.cuts {
		s.finish(fault)
	}
	s.cuts = nil
	for _, group := range groups {
		if len(group) > 0 {
			s.cuts = append(s.cuts, s.sever(group))
		}
	}
	for i, node := range s.nodes {
		if !slices.Contains(slices.Concat(groups...), i) {
			s.swarm.Heal(node)
		}
	}
}

func (s *story) kill(nodes []int) error {
	if err := s.crashes(); err != nil {
		return err
	}
	fault := &history.Fault{Kind: history.Kill, Nodes: nodes, Detail: s.state(nodes[0]), Span: history.Span{Start: s.now()}}
	defer s.finish(fault)
	return s.restart(s.ctx, fault, between(s.rand, 0, 500*time.Millisecond))
}

func (s *story) state(node int) string { return s.send(s.ctx, get(node, "/v1/status")).State }

// awaitTraffic waits a few seconds at most for the nodes to send so many bytes. A fixed
// time would seldom fall in the midst of a backlog, since links take varying times to come up.
func (s *story) awaitTraffic(nodes []int, bytes int64) {
	sent := func() (all int64) {
		for _, node := range nodes {
			_, n := s.nodes[node].Traffic()
			all += n
		}
		return all
	}
	goal, deadline := sent()+bytes, s.now()+5*time.Second+s.greeting()
	for sent() < goal && s.now() < deadline && sleep(s.load, 2*time.Millisecond) {
	}
}

// greeting allows for the round trips that pass before a backlog begins to flow. Without it,
// a return over a long path would always be struck before it had sent anything.
func (s *story) greeting() time.Duration { return 12 * s.site.RoundTrip }

// minority picks up to just under half of the nodes, and most often that many. It spares the last, as strike does.
func (s *story) minority() []int {
	most := (len(s.nodes) - 1) / 2
	return s.rand.Perm(len(s.nodes) - 1)[:min(most, 1+s.rand.IntN(2*most))]
}

func (s *story) some(nodes []int) []int { return nodes[s.rand.IntN(len(nodes)):] }

func (s *story) slowLinks(least, most float64) {
	up := s.bytes(least, most)
	s.swarm.Shape(swarm.Link{UpBytesPerSec: up, DownBytesPerSec: 6 * up, RoundTrip: s.site.RoundTrip})
}

// bytes draws an amount, evenly on a log scale, and multiplies it by the cargo's weight.
func (s *story) bytes(least, most float64) int64 {
	return int64(s.weight) * int64(least*math.Pow(most/least, s.rand.Float64()))
}

func (s *story) pause(least, most time.Duration) { sleep(s.load, between(s.rand, least, most)) }
