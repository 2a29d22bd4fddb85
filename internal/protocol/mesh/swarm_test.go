package mesh

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// testNode runs a mesh as a replica would, and checks what it is told.
type testNode struct {
	*simnet.Node
	host  host.Host // its Node, or something that wraps it
	swarm *swarm
	mesh  *Mesh
	cfg   Config
	self  Self
	told  map[host.Link]Neighbour
	ups   int
}

func (n *testNode) Tick()                           { n.mesh.Tick() }
func (n *testNode) LinkUp(l host.Link, p host.Peer) { n.mesh.LinkUp(l, p) }
func (n *testNode) LinkDown(l host.Link)            { n.mesh.LinkDown(l) }

func (n *testNode) Receive(l host.Link, f host.Frame) {
	if f.Topic != host.TopicMesh {
		// The frame names its sender's epoch, which must be known by now.
		if got := n.told[l].Epoch.Number; got != uint64(f.Body[0]) {
			n.swarm.t.Errorf("%s: a frame of epoch %d from a neighbour thought to be on %d", n.Name, f.Body[0], got)
		}
	} else if err := n.mesh.Receive(l, f.Body); err != nil {
		n.swarm.t.Errorf("%s: %v", n.Name, err)
	}
}

func (n *testNode) NeighbourChanged(nb Neighbour) {
	if _, ok := n.told[nb.Link]; !ok {
		n.ups++
		n.speak(nb.Link)
	}
	n.told[nb.Link] = nb
	if nb.Name == n.Name {
		n.swarm.t.Errorf("%s is its own neighbour", n.Name)
	}
}

func (n *testNode) NeighbourDown(l host.Link) {
	if _, ok := n.told[l]; !ok {
		n.swarm.t.Errorf("%s: link %d went down without being up", n.Name, l)
	}
	delete(n.told, l)
}

func (n *testNode) NoteHeartbeat() {}

func (n *testNode) speak(l host.Link) {
	n.host.Send(l, host.Frame{Topic: host.TopicRelay, Body: []byte{byte(n.self.Epoch.Number)}})
}

func (n *testNode) start() {
	n.told = map[host.Link]Neighbour{}
	n.mesh = New(n.host, n.cfg, n)
	n.mesh.SetSelf(n.self)
	if n.self.Epoch.Number > 0 {
		n.mesh.SetMembers(n.swarm.members)
	}
	n.Start(n)
}

func (n *testNode) adopt(number uint64, voters []epoch.Voter) {
	n.self = Self{Genesis: epoch.Hash{1}, Epoch: epochID(number), Voters: voters, State: "current"}
	if n.Running() {
		n.mesh.SetSelf(n.self)
		for _, nb := range n.mesh.Neighbours() {
			n.speak(nb.Link)
		}
	}
}

// sources lists where the node could get an epoch: from neighbours, or by dialling.
func (n *testNode) sources(id epoch.ID) (addrs []string) {
	for _, nb := range n.mesh.Neighbours() {
		if nb.Epoch == id {
			addrs = append(addrs, nb.Addr)
		}
	}
	return append(addrs, n.mesh.Holders(id)...)
}

func epochID(number uint64) epoch.ID { return epoch.ID{Number: number, Hash: epoch.Hash{byte(number)}} }

type swarm struct {
	*simnet.Swarm[*testNode]
	t       testing.TB
	members []Member
	voters  []epoch.Voter
}

// newSwarm makes size members and voters on epoch 1, not yet started.
func newSwarm(t testing.TB, seed uint64, size int, path simnet.Path) *swarm {
	s := &swarm{Swarm: simnet.NewSwarm[*testNode](t, seed, simnet.Config{Path: path}), t: t}
	for i := range size {
		n := s.add(fmt.Sprintf("depot-%04d", i))
		s.members = append(s.members, Member{Name: n.Name, Addr: n.Addr})
		s.voters = append(s.voters, epoch.Voter{Name: n.Name})
	}
	for _, n := range s.Members {
		n.adopt(1, s.voters)
	}
	return s
}

// settledSwarm is a newSwarm that has run for long enough to be at rest.
func settledSwarm(t testing.TB, seed uint64, size int, path simnet.Path) *swarm {
	s := newSwarm(t, seed, size, path)
	s.start()
	s.Run(40*time.Second + 100*path.Delay)
	return s
}

// add makes a node with an empty disk, whose one seed is the first node.
func (s *swarm) add(name string) *testNode {
	i := len(s.Members)
	addr := fmt.Sprintf("10.0.%d.%d:7000", i/250, i%250+1)
	n := &testNode{Node: s.AddNode(name, addr), swarm: s}
	n.host = n.Node
	n.cfg = Config{Name: name, Advertise: addr, Seeds: []string{"10.0.0.1:7000"}}
	s.Members = append(s.Members, n)
	return n
}

func (s *swarm) start() {
	for _, n := range s.Members {
		n.start()
	}
}

func count(nodes []*testNode, ok func(*testNode) bool) (n int) {
	for _, node := range nodes {
		if ok(node) {
			n++
		}
	}
	return n
}

func inMajority(n *testNode) bool { return n.mesh.InMajority() }
func cutOff(n *testNode) bool     { return !n.mesh.InMajority() }

func degreeAtLeast(d int) func(*testNode) bool {
	return func(n *testNode) bool { return len(n.told) >= d }
}

// totals adds up the links made, dials started and mesh bytes sent so far.
func totals(nodes []*testNode) (ups, dials int, bytes int64) {
	for _, n := range nodes {
		ups, dials, bytes = ups+n.ups, dials+n.Dials, bytes+n.Sent[host.TopicMesh]
	}
	return ups, dials, bytes
}

// linksInto counts the links from some nodes to others.
func linksInto(from, to []*testNode) (links int) {
	names := map[string]bool{}
	for _, n := range to {
		names[n.Name] = true
	}
	for _, n := range from {
		for _, nb := range n.told {
			if names[nb.Name] {
				links++
			}
		}
	}
	return links
}

// diameter is the most hops between two nodes, or len(nodes) if some have no path.
func diameter(nodes []*testNode) (most int) {
	index := map[string]int{}
	for i, n := range nodes {
		index[n.Name] = i
	}
	edges := make([][]int, len(nodes))
	for i, n := range nodes {
		for _, nb := range n.told {
			if j, ok := index[nb.Name]; ok {
				edges[i] = append(edges[i], j)
			}
		}
	}
	for from := range nodes {
		hops := slices.Repeat([]int{len(nodes)}, len(nodes))
		hops[from] = 0
		for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
			for _, j := range edges[queue[0]] {
				if hops[j] == len(nodes) {
					hops[j] = hops[queue[0]] + 1
					queue = append(queue, j)
				}
			}
		}
		most = max(most, slices.Max(hops))
	}
	return most
}
