package transfer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// node is a scheduler with the least of a protocol around it.
type node struct {
	*simnet.Node
	*Transfer
	counts *Traffic
	ids    []host.Link
	files  []*file
}

// file is a set whose pieces are held in memory, and offered to every neighbour.
type file struct {
	*Set
	pieces  []Blob
	missing int
	from    map[string]int // how many pieces began at each depot
}

type swarm struct{ *simnet.Swarm[*node] }

func newSwarm(t testing.TB, size int, path simnet.Path) swarm {
	s := swarm{simnet.NewSwarm[*node](t, 1, simnet.Config{Path: path})}
	for i := range size {
		name := fmt.Sprint("n", i)
		n := &node{Node: s.AddNode(name, name)}
		n.Transfer = New(n.Node, Config{UplinkBytesPerSec: path.UplinkBytesPerSec})
		n.counts = n.Register(host.TopicRejoin, n)
		n.Start(n)
		s.Members = append(s.Members, n)
	}
	return s
}

func (n *node) Joined(host.Link, string) error { return nil }
func (n *node) LinkDown(link host.Link)        { n.DropLink(link) }

func (n *node) Tick() {
	n.Transfer.Tick()
	n.Advance()
}

func (n *node) LinkUp(link host.Link, peer host.Peer) {
	n.AddLink(link, peer.Name)
	n.ids = append(n.ids, link)
	for _, f := range n.files {
		f.Tell(link)
	}
}

func (n *node) Receive(link host.Link, f host.Frame) {
	if n.Transfer.Receive(link, f) != nil {
		n.Close(link)
	}
}

func (n *node) open(name string, pieces int) *file {
	f := &file{pieces: make([]Blob, pieces), from: map[string]int{}}
	f.Set = n.Open(host.TopicRejoin, name, f)
	n.files = append(n.files, f)
	for _, link := range n.ids {
		f.Tell(link)
	}
	return f
}

// hold gives the node every piece. Its bytes depend on variant.
func (n *node) hold(name string, pieces, bytes int, variant byte) *file {
	f := n.open(name, pieces)
	random := rand.NewChaCha8([32]byte{variant})
	for i := range f.pieces {
		body := make([]byte, bytes)
		random.Read(body)
		f.pieces[i] = NewBlob(string(body))
	}
	f.HaveAll()
	return f
}

func (n *node) want(name string, pieces int) *file {
	f := n.open(name, pieces)
	f.missing = pieces
	for i := range pieces {
		f.Want(Piece{Index: i})
	}
	return f
}

func (f *file) Accepts() bool { return true }
func (f *file) Began()        {}
func (f *file) Damaged()      {}

func (f *file) Read(p Piece) (Blob, Availability) {
	if p.Index >= len(f.pieces) || f.pieces[p.Index].Body == "" {
		return Blob{}, Lacking
	}
	return f.pieces[p.Index], Ready
}

func (f *file) Deliver(p Piece, blob Blob, depot string) {
	f.pieces[p.Index] = blob
	f.missing--
	f.from[depot]++
	f.Have(p.Index)
}

func (s swarm) await(limit time.Duration, files ...*file) time.Duration {
	s.T.Helper()
	return s.AwaitThat("all pieces come", limit, func() bool {
		return !slices.ContainsFunc(files, func(f *file) bool { return f.missing > 0 })
	})
}

// star links the first node to all the others.
func (s swarm) star() (centre *node, others []*node) {
	for _, n := range s.Members[1:] {
		s.Link(s.Members[0], n)
	}
	return s.Members[0], s.Members[1:]
}

func TestOneLargePieceComesFromManySourcesAtOnce(t *testing.T) {
	const bytes = 20_000_000 // 12.5 s from one source
	s := newSwarm(t, 6, simnet.LEO)
	asker, sources := s.star()
	var held *file
	for _, n := range sources {
		held = n.hold("a", 1, bytes, 0)
	}
	got := asker.want("a", 1)
	s.await(5*time.Second, got)
	if got.pieces[0] != held.pieces[0] || asker.counts.BytesIn > bytes*102/100 {
		t.Errorf("the piece is wrong, or took %d bytes", asker.counts.BytesIn)
	}
}

func TestDifferentCopiesOfAPieceAreNeverMixed(t *testing.T) {
	s := newSwarm(t, 4, simnet.LEO)
	asker, sources := s.star()
	var copies []Blob
	for i, n := range sources {
		copies = append(copies, n.hold("a", 1, 1_000_000, byte(i)).pieces[0])
	}
	got := asker.want("a", 1)
	s.await(3*time.Second, got)
	if !slices.Contains(copies, got.pieces[0]) || asker.counts.BadPieces > 0 || asker.counts.DuplicateBytes > 0 {
		t.Errorf("it has none of the copies, or wasted bytes: %+v", asker.counts)
	}
}

func TestAnotherCopyIsBegunIfTheFirstStopsComing(t *testing.T) {
	for name, spoil := range map[string]func(*node){
		"killed":    func(n *node) { n.Kill() },
		"silent":    func(n *node) { n.Pause() },
		"trickling": func(n *node) { n.Path.UplinkBytesPerSec = 10_000 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3, simnet.LEO)
			asker, sources := s.star()
			sources[0].hold("a", 1, 4_000_000, 0)
			got := asker.want("a", 1)
			s.AwaitThat("a block", time.Minute, func() bool { return got.receivedBytes > 0 })
			spoil(sources[0])
			other := sources[1].hold("a", 1, 4_000_000, 1)
			if s.await(2*restartAfter, got); got.pieces[0] != other.pieces[0] {
				t.Error("it has the wrong copy")
			}
		})
	}
}

func TestRequestsLeaveASilentSource(t *testing.T) {
	s := newSwarm(t, 3, simnet.LEO)
	asker, sources := s.star()
	for _, n := range sources {
		n.hold("a", 400, 10_000, 0)
	}
	got := asker.want("a", 400)
	s.AwaitThat("half", time.Minute, func() bool { return got.missing < 200 })
	sources[0].Pause()
	s.await(4*time.Second, got) // the link needs 1.3 s
}

// Every link looks slow then, and idle ones would take over each other's requests.
func TestAThinDownlinkCausesFewRepeats(t *testing.T) {
	const pieces, bytes = 25, 16_000
	s := newSwarm(t, 13, simnet.LEO)
	asker, sources := s.star()
	asker.Path.DownlinkBytesPerSec = 10_000
	for _, n := range sources {
		n.hold("a", 1, pieces*bytes, 0)
	}
	s.await(2*time.Minute, asker.want("a", 1))
	if s.Run(time.Minute); asker.counts.BytesIn > pieces*bytes*5/4 {
		t.Errorf("%+v", asker.counts)
	}
}

func TestDamageStopsAtTheFirstHopAndNamesItsSource(t *testing.T) {
	s := newSwarm(t, 4, simnet.LEO)
	middle, others := s.star()
	faulty, sound, last := others[0], others[1], others[2]
	rotten := faulty.hold("a", 20, 40_000, 0)
	for i := range rotten.pieces { // after their checksums were made
		rotten.pieces[i].Body = "x" + rotten.pieces[i].Body[1:]
	}
	passedOn, got := middle.want("a", 20), last.want("a", 20)
	s.Run(time.Minute)
	alarms := middle.Suspects.Alarms()
	if len(alarms) != 1 || !strings.Contains(alarms[0].Text, faulty.Name) || last.counts.BytesIn > 100 || passedOn.missing != 20 {
		t.Fatalf("the alarms are %q, and the next hop got %d bytes", alarms, last.counts.BytesIn)
	}
	if middle.counts.BytesIn > 5_000_000 { // the link could have brought 96 MB
		t.Errorf("%d bad bytes were fetched", middle.counts.BytesIn)
	}
	held := sound.hold("a", 20, 40_000, 0)
	if s.await(20*time.Second, got); !slices.Equal(got.pieces, held.pieces) {
		t.Error("the pieces are wrong")
	}
	if faulty.Kill(); s.RunUntil(func() bool { return len(middle.Suspects.Alarms()) == 0 }, suspicionLasts/2) {
		t.Error("the alarm did not last")
	}
}

func TestASeederSendsEachPieceAboutOnce(t *testing.T) {
	const pieces, bytes = 600, 16_000
	s := newSwarm(t, 30, simnet.LEO)
	for range 4 {
		s.Ring(s.Members)
	}
	seeder := s.Members[0]
	seeder.hold("a", pieces, bytes, 0).Seed(pieces, 0)
	var files []*file
	for _, n := range s.Members[1:] {
		files = append(files, n.want("a", pieces))
	}
	s.AwaitThat("the last piece leaves", time.Minute, func() bool { return seeder.files[0].unsent == 0 })
	if sent := seeder.counts.BytesOut; sent > pieces*bytes*13/10 {
		t.Errorf("by then it had sent %.2f copies", float64(sent)/(pieces*bytes))
	}
	s.await(5*time.Second, files...)
}

func TestAPieceThatCrawlsToOneNeighbourIsRepeatedForAnother(t *testing.T) {
	s := newSwarm(t, 3, simnet.LEO)
	seeder, others := s.star()
	thin, healthy := others[0], others[1]
	seeder.Path.UplinkBytesPerSec = 3 * ampleBytesPerSec
	seed := func(name string, pieces int) {
		held := seeder.hold(name, pieces, 64<<10, 0)
		held.Seed(pieces, 0)
		held.Clogs = true
	}
	seed("proof of the uplink", 8)
	s.await(time.Minute, thin.want("proof of the uplink", 8), healthy.want("proof of the uplink", 8))
	thin.Path.DownlinkBytesPerSec = 1000
	seed("a", 1)
	thin.want("a", 1)
	s.Run(time.Second)
	s.await(longestFlight, healthy.want("a", 1))
}

func TestAnUrgentSetGetsMostOfAnUplinkButNotAll(t *testing.T) {
	s := newSwarm(t, 3, simnet.Path{UplinkBytesPerSec: simnet.LEO.UplinkBytesPerSec, Delay: simnet.LEO.Delay})
	source, askers := s.star()
	source.hold("urgent", 1000, 16_000, 0).Urgent = true
	source.hold("other", 1000, 16_000, 0)
	askers[0].want("urgent", 1000)
	askers[1].want("other", 1000)
	s.Run(6 * time.Second)
	if urgent, other := askers[0].counts.BytesIn, askers[1].counts.BytesIn; urgent < 3*other || urgent > 5*other {
		t.Errorf("they got %d and %d bytes", urgent, other)
	}
}

func TestBlocksKeepALinksQueueShort(t *testing.T) {
	s := newSwarm(t, 2, simnet.Path{Delay: simnet.LEO.Delay})
	asker, sources := s.star()
	source := sources[0]
	source.Path.UplinkBytesPerSec = 200_000 // which it has not been told
	source.hold("a", 100, 16_000, 0)
	got := asker.want("a", 100)
	s.AwaitThat("all pieces come", 10*time.Second, func() bool {
		if len(source.ids) > 0 && source.Queued(source.ids[0]) > 6*source.Uplink.PieceBytes() {
			t.Fatalf("a live change would wait behind %d bytes", source.Queued(source.ids[0]))
		}
		return got.missing == 0
	})
}

func TestSetsAreForgottenOnceAllHaveLeft(t *testing.T) {
	s := newSwarm(t, 3, simnet.LEO)
	asker, sources := s.star()
	sources[0].hold("a", 100, 16_000, 0)
	sources[1].hold("a", 100, 16_000, 0)
	got := asker.want("a", 100)
	s.AwaitThat("some", time.Minute, func() bool { return got.missing < 90 })
	got.Close()
	sources[0].files[0].Close()
	sources[1].Kill()
	s.Run(time.Second)
	for _, n := range s.Members[:2] {
		if l := n.Transfer.links[0]; len(n.sets) > 0 || len(l.runs.asked)+len(l.epochs.asked) > 0 || l.askedBytes != 0 || l.unsizedBytes != 0 || l.joined != 0 {
			t.Errorf("%s has %d sets, and the link %+v", n.Name, len(n.sets), l)
		}
	}
}

func TestAWindowFollowsAPathThatHasGrownLonger(t *testing.T) {
	s := newSwarm(t, 2, simnet.Path{UplinkBytesPerSec: simnet.LEO.UplinkBytesPerSec, Delay: time.Millisecond})
	asker, sources := s.star()
	sources[0].hold("a", 3000, 16_000, 0)
	got := asker.want("a", 3000)
	s.Run(time.Second)
	asker.Path.Delay = 600 * time.Millisecond
	s.await(45*time.Second, got) // the link needs 30 s, and two blocks at a time would need half an hour
}

// A piece's size is not known until its first block comes, so a second block costs a second round trip.
func TestAUsualDifferenceCrossesAGeostationaryLinkInOneBlock(t *testing.T) {
	path := simnet.GEO
	path.Loss = 0
	s := newSwarm(t, 2, path)
	asker, sources := s.star()
	sources[0].hold("a", 1, 6000, 0)
	got := asker.open("a", 1)
	s.Run(5 * time.Second)
	got.missing = 1
	got.Want(Piece{})
	s.await(3*path.Delay, got)
}

func TestAFetchKeepsToItsDownlinkAndLeavesNoQueue(t *testing.T) {
	const told, bytes = 125_000, 100 * 50_000
	s := newSwarm(t, 6, simnet.GEO)
	centre, others := s.star()
	centre.Path.DownlinkBytesPerSec, centre.downlink = 2*told, newDownlink(told, centre.blockBytes)
	for _, n := range others {
		n.hold("snapshot", 100, bytes/100, 1)
	}
	f := centre.want("snapshot", 100)
	s.Run(20 * time.Second)
	if trip := centre.took; trip > centre.Transfer.links[0].leastTrip+500*time.Millisecond {
		t.Errorf("a block takes %v", trip)
	}
	if took := 20*time.Second + s.await(time.Minute, f); took < bytes/told*time.Second || took > 50*time.Second {
		t.Errorf("it took %v", took)
	}
}

func TestAPeerNextDoorIsNotHeldToTheDownlink(t *testing.T) {
	s := newSwarm(t, 2, simnet.LAN)
	centre, others := s.star()
	centre.Site, others[0].Site = "oslo", "oslo"
	centre.downlink = newDownlink(125_000, centre.blockBytes)
	others[0].hold("snapshot", 100, 50_000, 1)
	s.await(2*time.Second, centre.want("snapshot", 100))
}
