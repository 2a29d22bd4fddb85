package membership

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

func (m *Members) countVoters() {
	manifest := m.manifest
	if manifest == nil {
		return
	}
	next := m.list.NextVoters(manifest.Voters)
	isRemoved := func(v epoch.Voter) bool { return m.list.Find(v.Name).Removed }
	m.vacancy = slices.ContainsFunc(manifest.Voters, isRemoved) && len(next) > 0 && !namesALeaver(next, m.list)
	all := slices.Concat(manifest.Voters, next)
	slices.SortStableFunc(all, func(a, b epoch.Voter) int { return strings.Compare(a.Name, b.Name) })
	m.counted = slices.CompactFunc(all, func(a, b epoch.Voter) bool { return a.Name == b.Name })
	m.newcomers = slices.DeleteFunc(slices.Clone(m.counted), func(v epoch.Voter) bool { return epoch.Seat(manifest.Voters, v.Name) >= 0 })
	m.replaced = nil
	if len(m.newcomers) > 0 {
		m.replaced = slices.DeleteFunc(slices.Clone(manifest.Voters), func(v epoch.Voter) bool { return !isRemoved(v) })
	}
}

// Alone reports that the swarm has never had a second member.
func (m *Members) Alone() bool {
	first := slices.IndexFunc(m.list, roster.Member.HasJoined)
	return !m.cfg.IsLeaf && first >= 0 && !slices.ContainsFunc(m.list[first+1:], roster.Member.HasJoined)
}

func (m *Members) readRoster(ctx context.Context) (roster.Roster, error) {
	m.changed.Store(false)
	v, err := m.store.RawView()
	var list roster.Roster
	if err == nil {
		list, err = roster.Read(ctx, v)
		v.Close()
	}
	if err != nil {
		m.changed.Store(true)
	}
	return list, err
}

// Latest is for a proposer, whose list of voters must be as new as its cut. The copy
// in r.members may be a background job or two behind, and would leave out a depot that
// has just joined. This reads on the loop, but only once for each ballot.
func (m *Members) Latest() roster.Roster {
	if !m.Outdated() {
		return m.list
	}
	list, err := m.readRoster(context.Background())
	m.changed.Store(true) // the copy itself has yet to be renewed
	if err != nil {
		return m.list
	}
	return list
}

func (m *Members) setRoster(list roster.Roster) {
	m.list = list
	m.losses, m.following = list.Losses(), list.Following()
	m.intents.note(list, m.host.Now())
	m.countVoters()
	known := make([]mesh.Member, len(list))
	for i, member := range list {
		known[i] = mesh.Member{Name: member.Name, Addr: member.Addr, Hub: member.Hub, Removed: member.Removed, NeverJoined: !member.HasJoined(), RevokedSerials: slices.Sorted(maps.Keys(member.Revoked))}
		known[i].MayBeNew = m.hasBeenCurrent
		if m.cfg.DialsNobody {
			known[i].Addr = ""
		}
	}
	m.mesh.SetMembers(known)
	m.noticeRemoval()
	m.cfg.Changed()
}

// noticeRemoval stops clients' writes once the node knows that they would reach nobody.
// A depot that was away when it was removed learns of it when a peer turns it away.
func (m *Members) noticeRemoval() {
	if m.Listing().Removed || m.mesh.Removed() {
		m.NoteRemoval()
	}
}

// NoteRemoval says that this node has been removed from the swarm.
func (m *Members) NoteRemoval() {
	if m.removed {
		return
	}
	m.removed = true
	m.front.Retire()
	m.log.Error("this depot has been removed from the swarm, and takes no more writes")
}

// tendRoster keeps the copy of the roster fresh, and this node's listing true.
func (m *Members) tendRoster(current bool) {
	m.noticeRemoval()
	m.hasBeenCurrent = m.hasBeenCurrent && (current || m.relay.CaughtUp())
	switch {
	case m.manifest == nil || !m.read.Ready():
	case m.changed.Load():
		m.rereadRoster(current)
	case m.announce.Ready():
		m.hasBeenCurrent = m.hasBeenCurrent || current
		m.correctListing(current)
	}
}

func (m *Members) rereadRoster(current bool) {
	var list roster.Roster
	before := m.list
	m.read.Start("read the roster", func(ctx context.Context) (err error) {
		list, err = m.readRoster(ctx)
		if slices.ContainsFunc(list, func(member roster.Member) bool { return member.Removed && !before.Find(member.Name).Removed }) {
			// A depot that is turned away takes its removal to be on this disk. It is shut out even if that fails, which is an alarm.
			_ = m.store.Sync()
		}
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		m.unread = false
		m.setRoster(list)
		m.hasBeenCurrent = m.hasBeenCurrent || current
		// Reading costs more as the roster grows, and changes come in crowds.
		m.read.Pause(time.Duration(len(list)) * rosterPausePerMember)
	})
}
