package simnet

import (
	"fmt"
	"testing"
	"time"
)

// complaints records what would have failed a test.
type complaints []string

func (*complaints) Helper() {}
func (c *complaints) Fatalf(format string, args ...any) {
	*c = append(*c, fmt.Sprintf(format, args...))
}

func TestWaitsFailWhenTheyShould(t *testing.T) {
	var got complaints
	s := NewSwarm[*Node](&got, 1, Config{})
	s.Members = []*Node{s.AddNode("a", "a:1"), s.AddNode("b", "b:1")}
	// The two take turns, a second each, so it never holds for both at once.
	hasTurn := func(n *Node) bool { return int32(s.Elapsed()/time.Second)%2 == n.index }

	if took := s.AwaitEach("a turn", time.Minute, s.Members, hasTurn); took != time.Second || len(got) > 0 {
		t.Fatalf("it took %v, and complained of %q", took, got)
	}
	s.Await("a turn", time.Second, s.Members, hasTurn)
	s.Hold("a turn", 2*time.Second, s.Members[:1], hasTurn)
	want := complaints{"a turn: not within 1s, for 1 of 2 nodes\n\tb", "a turn: no longer so at 3s, for 1 of 1 nodes\n\ta"}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("it complained of %q, want %q", got, want)
	}
}
