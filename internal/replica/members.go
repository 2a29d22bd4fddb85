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
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// members is the node's copy of the roster, and its own listing in it.
type members struct {
	list   roster.Roster
	losses []roster.Reported // those in list
	// changed says that list may be out of date. Any goroutine may set it.
	changed atomic.Bool
	// counted is who counts toward the majority that keeps a node from being
	// stale: the voters, and those whom the next epoch will make voters.
	counted []epoch.Voter
	// newcomers are the second kind.
	newcomers []epoch.Voter
	// replaced are the voters that have been removed, if there are newcomers.
	replaced []epoch.Voter
	// vacancy says that a voter has been removed, and that the next epoch would take its seat away.
	vacancy  bool
	deferral deferral
	intents  intents
	// unread says that the roster has not been read since the node started.
	unread bool
	// removed says that this depot has learned of its removal from the swarm.
	removed bool
	// restored says that this start is on a copied or new disk, and that its vote has yet to count.
	restored bool

	read, announce chore
	// announcement is the change by which this writer last corrected its listing,
	// and announcedAs is what that change said.
	announcement clock.Dot
	announcedAs  roster.Member
	// quietUntil spaces announcements that say the same, so that two clones under
	// one name do not fill the log with their quarrel.
	quietUntil time.Time
}

func (m *members) countVoters(manifest *snapshot.Manifest) {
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

// alone reports that the swarm has never had a second member.
func (m *members) alone() bool {
	first := slices.IndexFunc(m.list, roster.Member.HasJoined)
	return first >= 0 && !slices.ContainsFunc(m.list[first+1:], roster.Member.HasJoined)
}

// listing is what the roster says of this depot.
func (r *Replica) listing() roster.Member { return r.members.list.Find(r.cfg.Store.Name) }

// vouchedFor reports whether an operator has declared this node's present disk genuine.
func (r *Replica) vouchedFor() bool { return r.listing().Vouched == roster.Writer(r.cfg.Store.Writer) }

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

// latestRoster is for a proposer, whose list of voters must be as new as its cut. The copy
// in r.members may be a background job or two behind, and would leave out a depot that
// has just joined. This reads on the loop, but only once for each ballot.
func (r *Replica) latestRoster() roster.Roster {
	m := &r.members
	if !m.changed.Load() && !m.read.running {
		return m.list
	}
	list, err := r.readRoster(context.Background())
	m.changed.Store(true) // the copy itself has yet to be renewed
	if err != nil {
		return m.list
	}
	return list
}

func (r *Replica) setRoster(list roster.Roster) {
	r.members.list = list
	r.timeOfDay.alone.Store(r.members.alone())
	r.members.losses = list.Losses()
	r.members.intents.note(list, r.host.Now())
	r.members.countVoters(r.manifest)
	known := make([]mesh.Member, len(list))
	for i, m := range list {
		known[i] = mesh.Member{Name: m.Name, Addr: m.Addr, Hub: m.Hub, Removed: m.Removed, NeverJoined: !m.HasJoined(), RevokedSerials: slices.Sorted(maps.Keys(m.Revoked))}
		if r.cfg.isViewer() {
			known[i].Addr = ""
		}
	}
	r.mesh.SetMembers(known)
	// The mesh has closed its own links. A bulk link may owe many more pieces.
	for _, link := range slices.Sorted(maps.Keys(r.links)) {
		if peer := r.links[link]; peer.Class == host.Bulk && !r.mesh.Admits(peer) {
			r.host.Close(link)
		}
	}
	r.noticeRemoval()
	r.updateStanding()
}

// noticeRemoval stops clients' writes once the node knows that they would reach nobody.
// A depot that was away when it was removed learns of it when a peer turns it away.
func (r *Replica) noticeRemoval() {
	if r.members.removed || !r.listing().Removed && !r.mesh.Removed() {
		return
	}
	r.members.removed = true
	r.front.Retire()
	r.log.Error("this depot has been removed from the swarm, and takes no more writes")
}

// tendRoster keeps the copy of the roster fresh, and this node's listing true.
func (r *Replica) tendRoster() {
	r.noticeRemoval()
	m := &r.members
	switch {
	case r.manifest == nil || !m.read.ready(r):
	case m.changed.Load():
		r.rereadRoster()
	case m.announce.ready(r):
		r.correctListing()
	}
}

func (r *Replica) rereadRoster() {
	var list roster.Roster
	before := r.members.list
	r.members.read.start(r, "read the roster", func(ctx context.Context) (err error) {
		list, err = r.readRoster(ctx)
		if slices.ContainsFunc(list, func(m roster.Member) bool { return m.Removed && !before.Find(m.Name).Removed }) {
			// A depot that is turned away takes its removal to be on this disk. It is shut out even if that fails, which is an alarm.
			_ = r.store.Sync()
		}
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		r.members.unread = false
		r.setRoster(list)
		// Reading costs more as the roster grows, and changes come in crowds.
		r.members.read.notBefore = r.host.Now().Add(time.Duration(len(list)) * rosterPausePerMember)
	})
}

// correctListing writes this node's listing, if the roster has it wrong.
func (r *Replica) correctListing() {
	m := &r.members
	have := r.listing()
	want := roster.Member{
		Name:    r.cfg.Store.Name,
		Addr:    r.mesh.Addr(),
		Writer:  roster.Writer(r.cfg.Store.Writer),
		Votes:   !r.cfg.NoVote,
		Joining: !r.catchup.Stage().CaughtUp(),
		Format:  r.cfg.Store.NewestFormat(),
		Hub:     have.Hub || r.mesh.Reachable(),
		Follows: m.list.Following(),
	}
	m.restored = m.restored || want.Joining
	if want.Restored = (m.restored || have.Restored) && r.compact.Uncounted(); !want.Restored && r.state == api.StateCurrent {
		m.restored = false
	}
	if r.cfg.Machine != nil {
		want.Machine = r.cfg.Machine()
	}
	key, patch := want.Introduction()
	switch {
	case have.Removed:
		return
	case m.removed:
		key, patch = roster.Removal(want.Name) // so that a restart does not forget it
	case have.Says(want) && have.Restored && !want.Restored:
		key, patch = roster.Recovery(want.Name)
	case have.Says(want) && r.catchup.Stage() != catchup.Enlisting:
		return
	case len(r.mesh.Neighbours()) == 0 && !r.mesh.InMajority():
		// Nobody would hear. A node that restarts over and over while it is cut off
		// would add a writer to every clock each time, and a layer to its listing.
		return
	case want.Says(m.announcedAs) && r.host.Now().Before(m.quietUntil):
		return
	}
	var change clock.Dot
	m.announce.start(r, "put this node on the roster", func(context.Context) error {
		receipt, err := r.store.WriteSystem(key, patch)
		change = receipt.Change
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		m.announcement = change
		m.announcedAs = want
		m.quietUntil = r.host.Now().Add(announceEvery)
	})
}

// announced reports whether this writer's listing, for its present stage of joining,
// has reached another node.
func (r *Replica) announced() bool {
	dot := r.members.announcement
	current := dot.Seq > 0 && r.members.announcedAs.Joining != r.catchup.Stage().CaughtUp()
	return current && (r.manifest.Cut.Covers(dot) || r.relay.Acked(dot))
}

// Members is the roster, with the latest word of each member.
func (r *Replica) Members() []api.Member {
	heard := map[string]mesh.Presence{}
	for _, p := range r.mesh.Presence() {
		heard[p.Name] = p
	}
	voters, seats := r.voterNames(), r.compact.Seats()
	// A name that is barred shows, so that an operator can check its spelling.
	listed := slices.DeleteFunc(slices.Clone(r.members.list), func(m roster.Member) bool { return !m.HasJoined() && !m.Removed })
	out := make([]api.Member, len(listed))
	for i, m := range listed {
		p := heard[m.Name]
		_, voter := slices.BinarySearch(voters, m.Name)
		out[i] = api.Member{
			Name: m.Name, Addr: m.Addr, Voter: voter, Removed: m.Removed, NewestFormat: int(m.Format),
			Epoch: p.EpochNumber, State: p.State, LagSeconds: p.Lag.Seconds(), Neighbour: p.Neighbour, InTouch: p.InTouch,
			Reachable: p.Reachable, Seat: seatOf(m, seats), Restored: m.Restored,
			Release: m.Machine.Release, DiskBytes: m.Machine.DiskBytes, DiskUsedPercent: m.Machine.DiskUsedPercent,
		}
		if !p.LastHeard.IsZero() {
			out[i].LastHeard = r.TimeOfDay().Add(p.LastHeard.Sub(r.host.Now())).UTC()
		}
	}
	return out
}

// seatOf says how a member's vote counts, going by the last start of it that the roster has.
func seatOf(m roster.Member, seats []epoch.Voter) api.Seat {
	seat := epoch.Seat(seats, m.Name)
	switch {
	case seat < 0:
		return ""
	case seats[seat].Writer == paxos.Vacant:
		return api.SeatVacant
	case seats[seat].Writer == paxos.Suspended:
		return api.SeatSuspended
	case roster.Writer(seats[seat].Writer) == m.Writer || m.Vouched == m.Writer:
		return api.SeatSure
	}
	return api.SeatUnsure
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
