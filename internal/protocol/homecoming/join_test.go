package homecoming

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// Whole homecomings are tested in packages replica and sim, where no folder can be made to give a wrong answer.

// links runs only a node's direct links.
type links struct{ *direct.Direct }

func (l links) LinkUp(link host.Link, peer host.Peer) {
	if peer.Dialled {
		l.Direct.LinkUp(link, peer)
	} else {
		l.Welcome(link)
	}
}

func (l links) Receive(link host.Link, f host.Frame) {
	if err := l.Direct.Receive(link, f.Body); err != nil {
		panic(err)
	}
}

// oneQuestion is a node whose join has one shard, and needs one answer.
type oneQuestion struct {
	Node
	taken string
}

func (j *oneQuestion) StartJoin(epoch.ID, epoch.Plan, bundle.Shards) (Join, error) { return j, nil }
func (j *oneQuestion) Take(_ snapshot.Question, answer []byte)                     { j.taken = string(answer) }
func (j *oneQuestion) Close()                                                      {}

func (j *oneQuestion) Step(context.Context) ([]snapshot.Question, *snapshot.Manifest, error) {
	if j.taken == "" {
		return []snapshot.Question{{Compare: true}}, nil, nil
	}
	return nil, &snapshot.Manifest{Number: 2}, nil
}

func TestTheLeaderTakesOnlyWhatTwoFoldersSay(t *testing.T) {
	const dead, slow = "dead", "slow"
	for _, c := range []struct {
		folders       []string // what each says. Those after the third are spares
		want          string
		disagreements int
	}{
		{[]string{"wrong", "right", "right"}, "right", 1},
		{[]string{dead, "right", "right"}, "right", 0},
		{[]string{dead, slow, "right"}, "right", 0},
		{[]string{dead, dead, "right", "right"}, "right", 0},
		{[]string{dead, "wrong", "right", "right"}, "right", 1},
		{[]string{dead, dead, "right"}, "", 0},
		{[]string{"one", "two", "three", "four"}, "", 0},
	} {
		t.Run(fmt.Sprint(c.folders), func(t *testing.T) {
			world := simnet.NewWorld(1, simnet.Config{Path: simnet.LEO})
			var depots []direct.Depot
			for i, says := range c.folders {
				n := world.AddNode(fmt.Sprint("f", i), fmt.Sprint("f", i, ":7300"))
				if depots = append(depots, direct.Depot{Name: n.Name, Addr: n.Addr}); says == dead {
					continue
				}
				takes := time.Second
				if says == slow {
					says, takes = "right", 30*time.Second
				}
				n.Start(links{direct.New(n, host.TopicHomecoming, n.Name, uplink.New(n, 0), func(_ string, answer func([]byte)) {
					n.After(takes, func() { answer(append([]byte{answered}, says...)) })
				})})
			}
			n, node := world.AddNode("leader", "leader:7300"), new(oneQuestion)
			h := New(n, Config{Name: n.Name}, node, uplink.New(n, 0))
			n.Start(links{h.Links})
			h.startJoin(&gathering{call: &call{folders: depots[:3]}, spares: depots[3:]}, paxos.ValueID{1}, epoch.Plan{})
			ended := world.RunUntil(func() bool {
				_, working := h.Joined(paxos.ValueID{1})
				if working {
					h.tendJoin(h.leader.join, n.Now())
				}
				return !working
			}, time.Minute)
			world.Run(time.Second)
			if !ended || node.taken != c.want || h.stats.Disagreements != c.disagreements || (h.Alarm().Text != "") != (c.disagreements > 0) {
				t.Errorf("it took %q, and counts %+v; ended: %v", node.taken, h.stats, ended)
			}
		})
	}
}
