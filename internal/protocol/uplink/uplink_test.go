package uplink

import (
	"math"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

const capacity = 1_000_000

// node sends nothing but what a test queues.
type node struct {
	*simnet.Node
	uplink      *Uplink
	liveBytes   int // at each tick
	longestWait int // the most bytes that a live frame would have found ahead of it
	links       []host.Link
}

func (n *node) Tick() {
	n.uplink.Tick()
	n.uplink.NoteLive(n.liveBytes)
	for _, link := range n.links {
		n.longestWait = max(n.longestWait, n.Queued(link))
	}
	n.uplink.Serve()
}
func (n *node) LinkUp(link host.Link, _ host.Peer) { n.links = append(n.links, link) }
func (n *node) LinkDown(host.Link)                 {}
func (n *node) Receive(host.Link, host.Frame)      {}

// newNode returns one with two links, on an uplink of the capacity, which it is told is so many bytes a second.
func newNode(told int64) (*simnet.World, *node) {
	world := simnet.NewWorld(1, simnet.Config{Path: simnet.Path{UplinkBytesPerSec: capacity}})
	var nodes []*node
	for _, name := range []string{"a", "b", "c"} {
		n := &node{Node: world.AddNode(name, name)}
		n.uplink = New(n, told)
		n.Start(n)
		nodes = append(nodes, n)
	}
	nodes[0].Dial("b", host.Live)
	nodes[0].Dial("c", host.Live)
	world.Run(time.Second)
	return world, nodes[0]
}

// flow always has more to send.
type flow struct {
	*Queue
	sentBytes int
}

func (n *node) flow(link int, class Class) *flow {
	f := &flow{}
	f.Queue = n.uplink.Queue(n.links[link], class, func(mostBytes int) (int, bool) {
		n.Send(n.links[link], host.Frame{Topic: host.TopicRelay, Body: make([]byte, mostBytes)})
		f.sentBytes += mostBytes
		return mostBytes, true
	})
	f.Wake()
	return f
}

func wantAbout(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 0.05*want+mostPieceBytes {
		t.Errorf("%s sent %d bytes, and not %.0f", what, got, want)
	}
}

func TestEveryClassGetsItsWeightOfWhatLiveChangesLeave(t *testing.T) {
	world, n := newNode(capacity)
	n.liveBytes = capacity / 4 / int(time.Second/host.TickEvery)
	world.Run(10 * time.Second)
	var flows []*flow
	all := 0.0
	for class, weight := range weights {
		flows, all = append(flows, n.flow(class%2, Class(class))), all+weight
	}
	world.Run(200 * time.Second)
	for class, f := range flows {
		wantAbout(t, "a class", f.sentBytes, 200*(usableShare-0.25)*capacity*weights[class]/all)
	}
}

func TestAQueueThatSleptHasSavedUpNothing(t *testing.T) {
	world, n := newNode(capacity)
	early := n.flow(0, Runs)
	world.Run(time.Minute)
	early.sentBytes = 0
	late := n.flow(1, Runs)
	world.Run(10 * time.Second)
	wantAbout(t, "the early one", early.sentBytes, 5*usableShare*capacity)
	wantAbout(t, "the late one", late.sentBytes, 5*usableShare*capacity)
}

func TestAShutWindowLeavesTheUplinkToOthers(t *testing.T) {
	world, n := newNode(capacity)
	shut, other := n.flow(0, Bundles), n.flow(0, Lists)
	shut.Window = &window.Window{Floor: 64 << 10}
	world.Run(10 * time.Second)
	shut.Rush(100)
	if shut.sentBytes < 64<<10 || shut.sentBytes >= 64<<10+mostPieceBytes {
		t.Errorf("%d bytes are on their way", shut.sentBytes)
	}
	wantAbout(t, "the other", other.sentBytes, 10*usableShare*capacity)
}

func TestAnUplinkThatIsNotKnownIsFilledWithShortQueues(t *testing.T) {
	world, n := newNode(0)
	urgent, humble := n.flow(0, Bundles), n.flow(0, Epochs)
	world.Run(time.Minute)
	wantAbout(t, "the link", urgent.sentBytes+humble.sentBytes, 60*capacity)
	wantAbout(t, "the lower class", humble.sentBytes, 60*capacity*weights[Epochs]/(weights[Epochs]+weights[Bundles]))
	if n.longestWait > capacity/8 {
		t.Errorf("a live frame waited behind %d bytes", n.longestWait)
	}
	urgent.Sleep()
	humble.Sleep()
	if world.Run(time.Second); len(n.uplink.rooms)+len(n.uplink.awake) > 0 {
		t.Error("it has kept something of an idle link")
	}
}

func TestAPeerOnTheLocalNetworkTakesNothingOfTheUplink(t *testing.T) {
	const told = capacity / 10
	world, n := newNode(told)
	n.Site, world.Nodes()[1].Site = "oslo", "oslo"
	local, distant := n.flow(0, Runs), n.flow(1, Runs)
	if !n.IsLocal(n.links[0]) {
		t.Fatal("the links came up in another order")
	}
	world.Run(time.Minute)
	wantAbout(t, "the distant link", distant.sentBytes, 60*usableShare*told)
	wantAbout(t, "the local link", local.sentBytes, 60*(capacity-usableShare*told))
}
