package copies

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

var change = clock.Dot{Writer: 7, Seq: 3}

// depot runs the protocol over a log that the test fills by hand.
type depot struct {
	*simnet.Node
	protocol       *Copies
	logged, synced clock.Seq
	diskError      error
	falls          uint64
	afterSync      func()
	waits          bool // what it has logged builds on something that it lacks
}

func (d *depot) Tick()                              { d.protocol.Tick() }
func (d *depot) LinkUp(link host.Link, _ host.Peer) { d.protocol.SetNeighbour(link) }
func (d *depot) LinkDown(link host.Link)            { d.protocol.DropNeighbour(link) }

func (d *depot) Receive(link host.Link, f host.Frame) {
	if err := d.protocol.Receive(link, f.Body); err != nil {
		panic(err)
	}
}

type swarm struct{ *simnet.Swarm[*depot] }

// newSwarm makes depots that have all logged the change, and have no links.
func newSwarm(t simnet.Tester, size int) swarm {
	s := swarm{simnet.NewSwarm[*depot](t, 1, simnet.Config{Path: simnet.LEO})}
	for i := range size {
		name := fmt.Sprint("depot-", i)
		d := &depot{Node: s.AddNode(name, name), logged: change.Seq}
		seq, hasWhole := func(clock.WriterID) clock.Seq { return d.logged }, func([]clock.Dot) bool { return !d.waits }
		d.protocol = New(d.Node, Config{Name: name, Epoch: func() uint64 { return 1 }, Seq: seq, HasWhole: hasWhole, Falls: func() uint64 { return d.falls }, Sync: func() error {
			if d.diskError == nil {
				d.synced = d.logged
			}
			if d.afterSync != nil {
				d.afterSync()
			}
			return d.diskError
		}})
		d.Start(d)
		s.Members = append(s.Members, d)
	}
	return s
}

func (s swarm) othersWithItOnDisk() (n int) {
	for _, d := range s.Members[1:] {
		if d.synced >= change.Seq {
			n++
		}
	}
	return n
}

// count has the first depot wait, and requires that it never counts more than is true.
func (s swarm) count(want int, wait time.Duration) (copies int) {
	s.Members[0].protocol.Await(Needs{Changes: []clock.Dot{change}}, want, wait, func(n int) {
		copies = n
		if truth := 1 + s.othersWithItOnDisk(); n > truth {
			s.T.Fatalf("counted %d copies, and there are %d", n, truth)
		}
	})
	s.AwaitThat("the wait ends", wait+time.Second, func() bool { return copies > 0 })
	return copies
}

func TestOnlySyncedCopiesCountAndEachOnce(t *testing.T) {
	s := newSwarm(t, 4)
	s.Ring(s.Members)
	s.Ring(s.Members)
	s.Members[1].logged--
	s.Members[2].diskError = errors.New("input/output error")
	if got := s.count(4, 20*time.Second); got != 2 {
		t.Errorf("counted %d, want 2", got)
	}
	s.After(30*time.Second, func() { s.Members[1].logged++ })
	if got := s.count(3, time.Minute); got != 3 {
		t.Errorf("counted %d after a depot caught up, want 3", got)
	}
}

func TestAChangeThatWasDroppedAndFetchedAgainIsSyncedAgain(t *testing.T) {
	s := newSwarm(t, 2)
	s.Ring(s.Members)
	d := s.Members[1]
	d.afterSync = func() { d.falls, d.synced, d.afterSync = d.falls+2, 0, nil }
	if got := s.count(2, 20*time.Second); got != 2 {
		t.Errorf("counted %d, want 2", got)
	}
}

func TestADepotCountsOnlyWithAllThatAWriteRestsOn(t *testing.T) {
	s := newSwarm(t, 2)
	s.Ring(s.Members)
	other := clock.Dot{Writer: change.Writer + 1, Seq: change.Seq + 1}
	for want, cases := range [][]Needs{
		1: {{Changes: []clock.Dot{change, other}}, {Epoch: 2, Changes: []clock.Dot{change}}},
		2: {{Epoch: 1, Changes: []clock.Dot{change, {Writer: other.Writer, Seq: change.Seq}}}},
	} {
		for _, needs := range cases {
			got := 0
			s.Members[0].protocol.Await(needs, 2, 20*time.Second, func(n int) { got = n })
			if s.AwaitThat("the wait ends", time.Minute, func() bool { return got > 0 }); got != want {
				t.Errorf("counted %d copies of %+v, want %d", got, needs, want)
			}
		}
	}
}

func TestADepotDoesNotCountWhileTheWriteWaitsThere(t *testing.T) {
	s := newSwarm(t, 2)
	s.Ring(s.Members)
	s.Members[1].waits = true
	if got := s.count(2, 20*time.Second); got != 1 {
		t.Errorf("counted %d, want 1", got)
	}
	got := 0
	s.Members[0].protocol.Await(Needs{Changes: []clock.Dot{change}, All: true}, 2, 20*time.Second, func(n int) { got = n })
	if s.AwaitThat("the wait ends", time.Minute, func() bool { return got > 0 }); got != 2 {
		t.Errorf("counted %d, though the other has all that the asker has", got)
	}
	s.After(30*time.Second, func() { s.Members[1].waits = false })
	if got := s.count(2, time.Minute); got != 2 {
		t.Errorf("counted %d after it stopped waiting, want 2", got)
	}
}

func TestSearchReachesBeyondTheNeighbours(t *testing.T) {
	s := newSwarm(t, 60)
	for range 4 {
		s.Ring(s.Members)
	}
	if got := s.count(60, time.Minute); got != 60 {
		t.Errorf("counted %d of 60", got)
	}
}

func TestHubPassesAQuestionToOnlyAFew(t *testing.T) {
	s := newSwarm(t, 100)
	hub := s.Members[99]
	for _, d := range s.Members[:99] {
		s.Link(d, hub)
	}
	s.Run(5 * time.Second)
	if got := s.count(3, time.Minute); got != 3 {
		t.Errorf("counted %d, want 3", got)
	}
	s.Run(time.Minute)
	if asked := s.othersWithItOnDisk(); asked > 12 {
		t.Errorf("%d depots synced their disks for three copies", asked)
	}
	if left := len(hub.protocol.questions); left > 0 {
		t.Errorf("the hub still remembers %d questions", left)
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte("\x01questionwriter--\x03\x04"))
	f.Add([]byte("\x02question\x01a"))
	f.Fuzz(func(t *testing.T, body []byte) {
		s := newSwarm(t, 2)
		link := s.Link(s.Members[0], s.Members[1])
		s.Run(2 * time.Second)
		_ = s.Members[0].protocol.Receive(link, body)
		s.Run(time.Second)
	})
}
