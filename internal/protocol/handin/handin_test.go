package handin

import (
	"context"
	"encoding/base64"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// These tests have one writer, and no store. Those of package replica have the rest.

const writer clock.WriterID = 7

type node struct {
	*simnet.Node
	t         testing.TB
	giver     *Giver
	taker     *Taker
	vetted    epoch.ID
	fetchLeft time.Duration
	// A giver has changes, of which the first forgotten are not in memory. A taker has held.
	changes   []crdt.Span
	forgotten clock.Seq
	left      clock.Seq // as it was told by Leaving
	scans     int
	held      clock.Seq
	accepts   epoch.ID
	full      bool
}

func (n *node) Tick()                           { n.giver.uplink.Tick(); n.giver.Tick(); n.giver.uplink.Serve() }
func (n *node) LinkUp(l host.Link, _ host.Peer) { n.giver.SetNeighbour(l, epoch.ID{Number: 2}) }
func (n *node) LinkDown(l host.Link)            { n.giver.DropNeighbour(l); n.taker.DropNeighbour(l) }

func (n *node) Receive(l host.Link, f host.Frame) {
	receive := n.giver.Receive
	if ForTaker(f.Body) {
		receive = n.taker.Receive
	}
	if err := receive(l, f.Body); err != nil {
		n.t.Error(err)
	}
}

func (n *node) Vetted() epoch.ID { return n.vetted }
func (n *node) IsDue(waited, takes time.Duration) bool {
	return plan.Backlog{Waited: waited, Takes: takes, FetchLeft: n.fetchLeft, Depots: 600}.Due()
}

func (n *node) Own() []clock.Dot {
	return []clock.Dot{{Writer: writer, Seq: clock.Seq(len(n.changes))}}
}
func (n *node) Leaving(d clock.Dot) { n.left = d.Seq }

func (n *node) Recent(after clock.Dot, _ int) []crdt.Span {
	if after.Seq < n.forgotten {
		return nil
	}
	return n.changes[after.Seq:]
}

func (n *node) Runs(_ context.Context, after []clock.Dot) ([]crdt.Span, error) {
	n.scans++
	var rows []byte
	for _, span := range n.changes[after[0].Seq:] {
		rows = append(rows, span.Rows...)
	}
	return []crdt.Span{{Writer: writer, From: after[0].Seq, To: clock.Seq(len(n.changes)), Rows: string(rows)}}, nil
}

func (n *node) Accepts(id epoch.ID) bool     { return id == n.accepts }
func (n *node) Seq(clock.WriterID) clock.Seq { return n.held }
func (n *node) Took(crdt.Span)               {}

func (n *node) Take(spans []crdt.Span) error {
	if n.full {
		return errors.New("the disk is full")
	}
	for _, span := range spans {
		if span.From <= n.held {
			n.held = max(n.held, span.To)
		}
	}
	return nil
}

func (n *node) TakeRun(_ context.Context, packed string) (crdt.Span, error) {
	run, err := codec.Unpack(packed, codec.MaxRunBytes)
	if err != nil {
		return run, err
	}
	return run, n.Take([]crdt.Span{run})
}

// write makes a change that packs to about so many bytes.
func (n *node) write(bytes int) {
	seq := clock.Seq(len(n.changes))
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seq), byte(seq >> 8)}).Read(value)
	dot := clock.Dot{Writer: writer, Seq: seq + 1}
	entries, err := crdt.ImportExpiring([]byte(`{"v":"`+base64.StdEncoding.EncodeToString(value)+`"}`), 0, dot, 1000)
	if err != nil {
		n.t.Fatal(err)
	}
	var rows []byte
	for i := range entries {
		rows = crdt.AppendRow(rows, dot.String(), &entries[i])
	}
	n.changes = append(n.changes, crdt.Span{Writer: writer, From: seq, To: seq + 1, Rows: string(rows)})
}

type swarm struct {
	*simnet.Swarm[*node]
	ship   *node
	takers []*node
}

// newSwarm links a ship on epoch 1 to some takers on epoch 2.
func newSwarm(t testing.TB, takers int) swarm {
	s := swarm{Swarm: simnet.NewSwarm[*node](t, 1, simnet.Config{Path: simnet.LAN})}
	log := slog.New(slog.DiscardHandler)
	for i := range 1 + takers {
		name := string(rune('a' + i))
		n := &node{Node: s.AddNode(name, name+":7300"), t: t, accepts: epoch.ID{Number: 1}}
		n.giver, n.taker = NewGiver(n, n, uplink.New(n, 0), log), NewTaker(n, n, log)
		n.Start(n)
		s.Members = append(s.Members, n)
	}
	s.ship, s.takers = s.Members[0], s.Members[1:]
	s.ship.giver.SetEpoch(epoch.ID{Number: 1}, true)
	for _, taker := range s.takers {
		s.Link(s.ship, taker)
		s.Run(100 * time.Millisecond)
	}
	return s
}

func (s swarm) arrives(within time.Duration) bool {
	hasAll := func(n *node) bool { return int(n.held) == len(s.ship.changes) }
	return s.RunUntil(func() bool { return slices.ContainsFunc(s.takers, hasAll) }, within)
}

func TestAWriteNeedsNoAnswerToLeave(t *testing.T) {
	s := newSwarm(t, 1)
	s.Run(patience)
	s.Cut(simnet.Machines(s.takers...), simnet.Machines(s.ship))
	for range 5 {
		if s.ship.write(100); !s.arrives(2 * gatherFor) {
			t.Fatal("it waited")
		}
	}
	last := s.ship.Own()[0]
	if s.ship.giver.Acked(last) || s.ship.left != last.Seq || s.ship.scans > 0 {
		t.Errorf("it is acked: %t; %d have left, after %d scans", s.ship.giver.Acked(last), s.ship.left, s.ship.scans)
	}
	s.Heal()
	s.Await("it is acked", 5*time.Second, s.Members[:1], func(n *node) bool { return n.giver.Acked(last) })
}

func TestNothingLeavesInAnOrdinaryRolloutOrAfterTheSwap(t *testing.T) {
	s := newSwarm(t, 1)
	s.ship.write(100)
	s.Run(patience / 2)
	s.ship.giver.SetEpoch(epoch.ID{Number: 2}, false)
	if s.arrives(time.Minute) {
		t.Error("it was handed in")
	}
}

func TestARefusedHandInGoesToAnotherNeighbour(t *testing.T) {
	s := newSwarm(t, 3)
	s.takers[0].full, s.takers[1].accepts = true, epoch.ID{Number: 1, Hash: epoch.Hash{9}}
	if s.ship.write(100); !s.arrives(10*time.Second) || s.takers[2].held != 1 {
		t.Error("the sound neighbour does not have it")
	}
}

func TestANeighbourWhoseAnswerIsHeldUpIsPassedOver(t *testing.T) {
	s := newSwarm(t, 3)
	s.ship.giver.end()
	s.Cut(simnet.Machines(s.takers[:2]...), simnet.Machines(s.ship))
	if s.ship.write(100); !s.arrives(patience+time.Second) || s.takers[2].held != 1 {
		t.Error("the neighbour that can answer does not have it")
	}
}

func TestATakerThatCannotTraceTheEpochGoesByAVettedOne(t *testing.T) {
	s := newSwarm(t, 1)
	s.takers[0].accepts = epoch.ID{Number: 2}
	if s.ship.write(100); s.arrives(5 * time.Second) {
		t.Fatal("it was taken on trust")
	}
	if s.ship.vetted = s.takers[0].accepts; !s.arrives(10 * time.Second) {
		t.Error("it was not taken")
	}
}

func TestATakerThatLosesChangesIsGivenThemAgain(t *testing.T) {
	s := newSwarm(t, 1)
	s.ship.write(100)
	s.arrives(5 * time.Second)
	s.takers[0].held = 0
	if s.ship.write(100); !s.arrives(5 * time.Second) {
		t.Error("they did not come")
	}
}

func TestALargeBacklogGoesOnceAndOnlyIfTheFetchIsLong(t *testing.T) {
	const judgeAfter, longWait = 20 * time.Second, 2 * time.Minute
	for _, c := range []struct{ left, goesAt time.Duration }{{10 * time.Minute, judgeAfter}, {time.Minute, longWait}, {0, longWait}, {time.Millisecond, time.Hour}} {
		s := newSwarm(t, 2)
		s.ship.Path.UplinkBytesPerSec = 100_000
		for range 10 {
			s.ship.write(100_000)
		}
		s.ship.forgotten, s.ship.fetchLeft = 10, c.left
		if s.Run(min(c.goesAt, 10*time.Minute) - time.Second); s.ship.left > 0 || s.ship.scans > 1 {
			t.Errorf("%v: it left too soon, or was read %d times", c, s.ship.scans)
		}
		if c.goesAt <= longWait && (!s.arrives(15*time.Second) || s.ship.Sent.Total() > 1_050_000) {
			t.Errorf("%v: it sent %d bytes, and the taker has %d changes", c, s.ship.Sent.Total(), s.takers[0].held)
		}
	}
}

func TestANewWriterBeginsANewRound(t *testing.T) {
	s := newSwarm(t, 1)
	s.Run(patience)
	s.ship.giver.round.writers[0].Writer++ // as if the node had since taken another
	if s.ship.write(100); !s.arrives(time.Second) || s.ship.giver.rounds != 2 {
		t.Errorf("there were %d rounds", s.ship.giver.rounds)
	}
}

func FuzzFrames(f *testing.F) {
	for _, sample := range samples {
		f.Add(sample.frame.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newSwarm(t, 1)
		_ = s.takers[0].taker.Receive(1, body) // only a panic is a fault
		_ = s.ship.giver.Receive(1, body)
		if frame, err := decode(body); err == nil {
			if _, err := decode(frame.encode()); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestOnALongPathAFewChangesFollowTheFirstAnswerAtOnce(t *testing.T) {
	s := newSwarm(t, 1)
	s.ship.giver.end()
	s.ship.Path.Delay = simnet.GEO.Delay
	if s.ship.write(100); !s.arrives(3*simnet.GEO.Delay + 200*time.Millisecond) {
		t.Error("they waited")
	}
}
