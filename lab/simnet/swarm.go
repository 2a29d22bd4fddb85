package simnet

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Member is a test's own idea of a node: a protocol, and whatever the test puts
// around it. A struct that embeds a [*Node] is a Member. If it also has a method
// Describe() string, a wait that fails prints what that returns.
type Member interface{ Machine() *Node }

// Machine implements [Member].
func (n *Node) Machine() *Node { return n }

// Machines returns the nodes that the members run on.
func Machines[M Member](members ...M) []*Node {
	nodes := make([]*Node, len(members))
	for i, m := range members {
		nodes[i] = m.Machine()
	}
	return nodes
}

// Tester is the part of [testing.TB] that a [Swarm] needs.
type Tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Swarm is how the tests of every protocol link their nodes, cut them off and
// wait for them. A wait that runs out fails the test, and says who was late.
//
//	s.Ring(s.Members)
//	s.CutOff(s.Members[:2]...)
//	s.Heal()
//	s.Await("epoch 2", time.Minute, s.Members, func(d *depot) bool { return d.epoch == 2 })
type Swarm[M Member] struct {
	*World
	T       Tester
	Members []M
}

// NewSwarm makes a swarm with no members, in a world of its own.
func NewSwarm[M Member](t Tester, seed uint64, cfg Config) *Swarm[M] {
	return &Swarm[M]{World: NewWorld(seed, cfg), T: t}
}

// Link has one member dial another, as a neighbour would.
func (s *Swarm[M]) Link(from, to M) host.Link {
	return from.Machine().Dial(to.Machine().Addr, host.Live)
}

// Ring links the members in a random cycle, which gives each two more neighbours.
func (s *Swarm[M]) Ring(members []M) {
	order := s.Rand().Perm(len(members))
	for i, at := range order {
		next := order[(i+1)%len(order)]
		s.Link(members[at], members[next])
	}
}

// Split cuts each side off from every other, until [World.Heal].
func (s *Swarm[M]) Split(sides ...[]M) {
	var nodes [][]*Node
	for _, side := range sides {
		nodes = append(nodes, Machines(side...))
	}
	s.Partition(nodes...)
}

// CutOff cuts each of the members off from all others, one another included.
func (s *Swarm[M]) CutOff(members ...M) { s.Isolate(Machines(members...)...) }

// Await lets time pass until ok holds for all of the members at one moment, and
// returns how long that took.
func (s *Swarm[M]) Await(what string, limit time.Duration, members []M, ok func(M) bool) time.Duration {
	s.T.Helper()
	began := s.Elapsed()
	if !s.RunUntil(func() bool { return all(members, ok) }, limit) {
		s.T.Fatalf("%s: not within %v%s", what, limit, describeFailing(members, ok))
	}
	return s.Elapsed() - began
}

// AwaitEach is like [Swarm.Await], but ok need only have held for each member at some moment.
func (s *Swarm[M]) AwaitEach(what string, limit time.Duration, members []M, ok func(M) bool) time.Duration {
	s.T.Helper()
	began := s.Elapsed()
	left := slices.Clone(members)
	noneLeft := func() bool {
		left = slices.DeleteFunc(left, ok)
		return len(left) == 0
	}
	if !s.RunUntil(noneLeft, limit) {
		s.T.Fatalf("%s: not within %v%s", what, limit, describeFailing(left, ok))
	}
	return s.Elapsed() - began
}

// AwaitThat lets time pass until a condition on the whole swarm holds.
func (s *Swarm[M]) AwaitThat(what string, limit time.Duration, holds func() bool) time.Duration {
	s.T.Helper()
	began := s.Elapsed()
	if !s.RunUntil(holds, limit) {
		s.T.Fatalf("%s: not within %v%s", what, limit, describe(s.Members))
	}
	return s.Elapsed() - began
}

// Hold lets d pass, and requires that ok holds for all of the members throughout.
func (s *Swarm[M]) Hold(what string, d time.Duration, members []M, ok func(M) bool) {
	s.T.Helper()
	if s.RunUntil(func() bool { return !all(members, ok) }, d) {
		s.T.Fatalf("%s: no longer so at %v%s", what, s.Elapsed(), describeFailing(members, ok))
	}
}

func all[M Member](members []M, ok func(M) bool) bool {
	return !slices.ContainsFunc(members, func(m M) bool { return !ok(m) })
}

func describeFailing[M Member](members []M, ok func(M) bool) string {
	failing := slices.DeleteFunc(slices.Clone(members), ok)
	return fmt.Sprintf(", for %d of %d nodes%s", len(failing), len(members), describe(failing))
}

// describe gives a line to each of the first few members.
func describe[M Member](members []M) string {
	const most = 9
	var lines strings.Builder
	for _, m := range members[:min(most, len(members))] {
		lines.WriteString("\n\t" + m.Machine().Name)
		if d, ok := any(m).(interface{ Describe() string }); ok {
			lines.WriteString(": " + d.Describe())
		}
	}
	return lines.String()
}
