package membership

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/compact"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// These are what the vote on the next epoch asks of the roster. See [compact.Store].

// NextVoters lists whom the next epoch should name.
func (m *Members) NextVoters() []epoch.Voter {
	list := m.Latest()
	voters := m.withoutSilentNewcomers(list.NextVoters(m.manifest.Voters))
	switch {
	case len(voters) == 0:
		return m.manifest.Voters // with none, no epoch could ever follow
	case namesALeaver(voters, list):
		// The removal may never finish, so the voter keeps its seat. But it was checked against these seats only.
		return compact.KeepSeats(m.manifest.Voters, voters)
	}
	return voters
}

// withoutSilentNewcomers leaves out those that have gone out of touch before they had a seat, since one would only raise the quorum.
func (m *Members) withoutSilentNewcomers(voters []epoch.Voter) []epoch.Voter {
	isNew := func(v epoch.Voter) bool { return epoch.Seat(m.manifest.Voters, v.Name) < 0 }
	if !slices.ContainsFunc(voters, isNew) {
		return voters
	}
	silent := map[string]bool{}
	for _, p := range m.mesh.Presence() {
		silent[p.Name] = !p.InTouch && !p.Awaited
	}
	return slices.DeleteFunc(voters, func(v epoch.Voter) bool { return silent[v.Name] && isNew(v) })
}

// MaySeat reports that none of these is known to be leaving.
func (m *Members) MaySeat(voters []epoch.Voter) bool {
	return !m.unread && !namesALeaver(voters, m.Latest())
}

// Removed reports that a depot has been shut out.
func (m *Members) Removed(name string) bool { return m.list.Find(name).Removed }

// HeedsMarks reports that a depot knows of suspended and vacant seats, and cannot come back on a release that does not.
// In format 8 any depot may go back to one, unless it has been removed.
func (m *Members) HeedsMarks(name string) bool {
	member := m.list.Find(name)
	return member.Format > epoch.Format8 && (member.Removed || m.manifest.Format > epoch.Format8)
}

// Away lists the members that are out of touch, the longest silent first.
func (m *Members) Away() (names []string) {
	away := slices.DeleteFunc(m.mesh.Presence(), func(p mesh.Presence) bool { return p.InTouch })
	slices.SortStableFunc(away, func(a, b mesh.Presence) int { return a.LastHeard.Compare(b.LastHeard) })
	for _, p := range away {
		names = append(names, p.Name)
	}
	return names
}

func namesALeaver(voters []epoch.Voter, list roster.Roster) bool {
	return slices.ContainsFunc(voters, func(v epoch.Voter) bool { return list.Find(v.Name).IsLeaving() })
}

// NextFormat never goes back to an older format, even if a member does.
func (m *Members) NextFormat() epoch.Format {
	if m.unread { // any member may be unable to read a newer one
		return m.manifest.Format
	}
	return max(m.manifest.Format, m.list.CommonFormat(m.cfg.NewestFormat))
}
