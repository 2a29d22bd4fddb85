package replica

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/files"
	"github.com/tidewater-freight/tideline/internal/replica/membership"
)

// Package membership keeps the roster. This file wires it to the rest of the node.

func (r *Replica) newMembers() *membership.Members {
	sc := r.cfg.Store
	return membership.New(r.host, membership.Config{
		Self: epoch.Voter{Name: sc.Name, Writer: sc.Writer}, NewestFormat: sc.NewestFormat(), NoVote: r.cfg.NoVote,
		Copied: r.cfg.Origin == catchup.Copied, DialsNobody: r.cfg.isViewer(), IsLeaf: r.cfg.isLeaf(), Machine: r.cfg.Machine,
		Newest: r.newest, Changed: r.rosterChanged, NewChore: r.newChore,
		AskRoll: askRoll, AskLeavers: askLeavers, Log: sc.Log,
	})
}

func (r *Replica) rosterChanged() {
	r.files.keep.SetSites(files.SitesOf(r.members.List()))
	r.clock.SetAlone(r.members.Alone())
	r.front.SetTokenCuts(r.members.List().TokenCuts())
	r.upstream.bans = bansOf(r.members.List())
	// The mesh has closed its own links. A bulk link may owe many more pieces.
	for _, link := range slices.Sorted(maps.Keys(r.links)) {
		if peer := r.links[link]; peer.Class != host.Live && !r.mesh.Admits(peer) {
			r.host.Close(link)
		}
	}
	r.updateTrust()
}

// Members is the roster, with the latest word of each member.
func (r *Replica) Members() []api.Member {
	members := r.members.Describe(r.TimeOfDay())
	if r.leaf != nil {
		r.leaf.markUpstream(members)
	}
	return members
}

// TellAlarms says which alarms the whole node has, for other depots' [Replica.Members].
func (r *Replica) TellAlarms(codes []api.AlarmCode) {
	if r.mesh.SetAlarms(codes); r.leaf != nil {
		r.leaf.alarms = codes
	}
}

// RemoveMember is [membership.Members.RemoveMember].
func (r *Replica) RemoveMember(name string, done func(error)) {
	if err := r.front.CheckMayRemove(name); err != nil {
		done(err)
		return
	}
	r.members.RemoveMember(name, done)
}

func (r *Replica) removalAlarm() api.Alarm {
	if !r.members.ShutOut() {
		return api.Alarm{}
	}
	return membership.RemovalAlarm(r.Unshared().Unsent)
}
