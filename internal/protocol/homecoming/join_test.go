package homecoming

import (
	"cmp"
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

func (j *oneQuestion) StartJoin(epoch.ID, epoch.Plan, bundle.Shards) (Join, error) {
	j.taken = ""
	return j, nil
}

func (j *oneQuestion) Take(_ snapshot.Question, answer []byte) { j.taken = string(answer) }
func (j *oneQuestion) IsSurvey(snapshot.Question, string) bool { return false }
func (j *oneQuestion) Close()                                  {}

func (j *oneQuestion) Step(context.Context) ([]snapshot.Question, *snapshot.Manifest, error) {
	if j.taken == "" {
		return []snapshot.Question{{Compare: true}}, nil, nil
	}
	return nil, &snapshot.Manifest{Number: 2}, nil
}

const dead, slow, unsafe = "dead", "slow", "unsafe"

// lead has a leader join one shard, whose folders say such things. Those after the third are spares.
// A slow one is right after 30 s, and an unsafe one is right at once but never hears of four disks. Watch is called at every step.
func lead(t *testing.T, folders []string, early bool, watch func(h *Homecoming, elapsed time.Duration)) (h *Homecoming, proposed string) {
	world := simnet.NewWorld(1, simnet.Config{Path: simnet.LEO})
	var depots []direct.Depot
	for i, says := range folders {
		n := world.AddNode(fmt.Sprint("f", i), fmt.Sprint("f", i, ":7300"))
		if depots = append(depots, direct.Depot{Name: n.Name, Addr: n.Addr}); says == dead {
			continue
		}
		takes, isSafe := time.Duration(2+i)*time.Second/2, says != unsafe
		if says == slow {
			takes = 30 * time.Second
		}
		if says == slow || says == unsafe {
			says = "right"
		}
		n.Start(links{direct.New(n, host.TopicHomecoming, n.Name, uplink.New(n, 0), func(request string, answer func([]byte)) {
			if isSafe || request[0] == askEarly {
				n.After(takes, func() { answer(append([]byte{answered}, says...)) })
			}
		})})
	}
	n, node := world.AddNode("leader", "leader:7300"), new(oneQuestion)
	h = New(n, Config{Name: n.Name}, node, uplink.New(n, 0))
	n.Start(links{h.Links})
	c := &call{folders: depots[:3]}
	if early {
		c.teams = [][]int{{0, 1, 2}}
	}
	h.startJoin(&gathering{call: c, spares: depots[3:]}, paxos.ValueID{1}, epoch.Plan{})
	world.RunUntil(func() bool {
		id, working := h.Joined(paxos.ValueID{1})
		if watch(h, world.Elapsed()); working {
			h.tendJoin(h.leader.join, n.Now())
		} else if id != (epoch.ID{}) {
			proposed = node.taken
		}
		return !working
	}, time.Minute)
	world.Run(3 * time.Second)
	return h, proposed
}

func TestTheLeaderTakesOnlyWhatTwoFoldersSay(t *testing.T) {
	for _, c := range []struct {
		folders       []string
		want          string
		disagreements int
	}{
		{[]string{"wrong", "right", "right"}, "right", 1},
		{[]string{"right", "wrong", "right"}, "right", 1},
		{[]string{dead, "right", "right"}, "right", 0},
		{[]string{dead, slow, "right"}, "right", 0},
		{[]string{dead, dead, "right", "right"}, "right", 0},
		{[]string{dead, "wrong", "right", "right"}, "right", 1},
		{[]string{dead, dead, "right"}, "", 0},
		{[]string{"one", "two", "three", "four"}, "", 0},
	} {
		for _, early := range []bool{false, true} {
			t.Run(fmt.Sprint(c.folders, early), func(t *testing.T) {
				h, proposed := lead(t, c.folders, early, func(*Homecoming, time.Duration) {})
				if proposed != c.want || h.stats.Disagreements != c.disagreements || (h.Alarm().Text != "") != (c.disagreements > 0) {
					t.Errorf("it proposed %q, and counts %+v", proposed, h.stats)
				}
				if _, working := h.Joined(paxos.ValueID{1}); working {
					t.Error("it has not given up")
				}
			})
		}
	}
}

func TestACandidateIsAnnouncedEarlyAndProposedOnlyOnceItIsConfirmed(t *testing.T) {
	for _, c := range []struct {
		folders []string
		// It is proposed between these times, or never if they are zero.
		from, to time.Duration
	}{
		{[]string{"right", slow, slow}, 30 * time.Second, 32 * time.Second},
		{[]string{"right", slow, slow, "right"}, 6 * time.Second, 9 * time.Second},
		{[]string{unsafe, unsafe, "right"}, 4 * time.Second, 5 * time.Second},
		{[]string{unsafe, unsafe, unsafe}, 0, 0},
		{[]string{unsafe, unsafe, "wrong"}, 0, 0},
	} {
		t.Run(fmt.Sprint(c.folders), func(t *testing.T) {
			var announcedAt, proposedAt time.Duration
			lead(t, c.folders, true, func(h *Homecoming, elapsed time.Duration) {
				if id, working := h.Joined(paxos.ValueID{1}); id != (epoch.ID{}) && working {
					announcedAt = cmp.Or(announcedAt, elapsed)
				} else if id != (epoch.ID{}) {
					proposedAt = elapsed
				}
			})
			if announcedAt == 0 || announcedAt > 2*time.Second || proposedAt < c.from || proposedAt > c.to {
				t.Errorf("it was announced after %v, and proposed after %v", announcedAt, proposedAt)
			}
		})
	}
}
