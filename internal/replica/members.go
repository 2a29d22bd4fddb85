package replica

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// announceEvery bounds how often a node corrects its own listing, so that two
// clones under one name do not fill the log with their quarrel.
const announceEvery = 10 * time.Second

// members is the node's copy of the roster, and its own listing in it.
type members struct {
	list roster.Roster
	// changed says that list may be out of date. Any goroutine may set it.
	changed atomic.Bool
	// counted is who counts toward the majority that keeps a node from being
	// stale: the voters, and those whom the next epoch will make voters.
	counted []epoch.Voter

	read, announce chore
	announcement   clock.Dot
}

func (m *members) countVoters(manifest *snapshot.Manifest) {
	if manifest == nil {
		return
	}
	all := slices.Concat(manifest.Voters, m.list.Voters())
	slices.SortStableFunc(all, func(a, b epoch.Voter) int { return strings.Compare(a.Name, b.Name) })
	m.counted = slices.CompactFunc(all, func(a, b epoch.Voter) bool { return a.Name == b.Name })
}

// alone reports that the swarm has never had a second member.
func (m *members) alone() bool { return len(m.list) == 1 }

func (r *Replica) readRoster(ctx context.Context) (roster.Roster, error) {
	r.members.changed.Store(false)
	v, err := r.store.RawView()
	var list roster.Roster
	if err == nil {
		list, err = roster.Read(ctx, v)
		v.Close()
	}
	if err != nil {
		r.members.changed.Store(true)
	}
	return list, err
}

func (r *Replica) setRoster(list roster.Roster) {
	r.members.list = list
	r.members.countVoters(r.manifest)
	known := make([]mesh.Member, len(list))
	for i, m := range list {
		known[i] = mesh.Member{Name: m.Name, Addr: m.Addr, Removed: m.Removed, RevokedSerials: slices.Sorted(maps.Keys(m.Revoked))}
	}
	r.mesh.SetMembers(known)
	// The mesh has closed its own links. A bulk link may owe many more pieces.
	for _, link := range slices.Sorted(maps.Keys(r.links)) {
		if peer := r.links[link]; peer.Class == host.Bulk && !r.mesh.Admits(peer) {
			r.host.Close(link)
		}
	}
	r.updateStanding()
}

// tendRoster keeps the copy fresh, and this node's listing true.
func (r *Replica) tendRoster() {
	m := &r.members
	if r.manifest == nil || !m.read.ready(r) {
		return
	}
	if m.changed.Load() {
		var list roster.Roster
		m.read.start(r, "read the roster", func(ctx context.Context) (err error) {
			list, err = r.readRoster(ctx)
			return err
		}, func(err error) {
			if err == nil {
				r.setRoster(list)
				// Reading costs more as the roster grows, and changes come in crowds.
				m.read.notBefore = r.host.Now().Add(time.Duration(len(list)) * time.Millisecond)
			}
		})
		return
	}
	votes := !r.cfg.NoVote
	want := roster.Member{Name: r.cfg.Store.Name, Addr: r.mesh.Addr(), Writer: roster.Writer(r.cfg.Store.Writer), Votes: &votes}
	have := m.list.Find(want.Name)
	dismissed := votes && !have.Removed && !have.Voting() // by a refounding
	if m.announce.ready(r) && (have.Writer != want.Writer || have.Addr != want.Addr || dismissed) {
		var change clock.Dot
		m.announce.start(r, "put this node on the roster", func(context.Context) error {
			receipt, err := r.store.WriteSystem(want.Patch())
			change = receipt.Change
			return err
		}, func(err error) {
			if err == nil {
				m.announcement, m.announce.notBefore = change, r.host.Now().Add(announceEvery)
			}
		})
	}
}

// announced reports whether this writer's listing has reached another node.
func (r *Replica) announced() bool {
	dot := r.members.announcement
	return dot.Seq > 0 && (r.manifest.Cut.Covers(dot) || r.relay.Acked(dot))
}

// knowsAVoter reports whether the roster says where any voter is. The first epoch
// does not, and joiners that had heard only each other would be a swarm apart.
func (r *Replica) knowsAVoter() bool {
	return slices.ContainsFunc(r.manifest.Voters, func(v epoch.Voter) bool { return r.members.list.Find(v.Name).Addr != "" })
}

// Members is the roster, with the latest word of each member.
func (r *Replica) Members() []api.Member {
	heard := map[string]mesh.Presence{}
	for _, p := range r.mesh.Presence() {
		heard[p.Name] = p
	}
	voters := r.voterNames()
	out := make([]api.Member, len(r.members.list))
	for i, m := range r.members.list {
		p := heard[m.Name]
		_, voter := slices.BinarySearch(voters, m.Name)
		out[i] = api.Member{
			Name: m.Name, Addr: m.Addr, Voter: voter, Removed: m.Removed,
			Epoch: p.EpochNumber, State: p.State, LagSeconds: p.Lag.Seconds(), Neighbour: p.Neighbour, InTouch: p.InTouch,
		}
		if !p.LastHeard.IsZero() {
			out[i].LastHeard = r.cfg.Store.Wall().Add(p.LastHeard.Sub(r.host.Now())).UTC()
		}
	}
	return out
}

func (r *Replica) voterNames() []string {
	var names []string
	if r.manifest != nil {
		for _, v := range r.manifest.Voters {
			names = append(names, v.Name)
		}
	}
	return names
}
