package membership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// Describe is the roster, with the latest word of each member.
func (m *Members) Describe(timeOfDay time.Time) []api.Member {
	heard := map[string]mesh.Presence{}
	for _, p := range m.mesh.Presence() {
		heard[p.Name] = p
	}
	voters, seats := m.VoterNames(), m.compact.Seats()
	// A name that is barred shows, so that an operator can check its spelling.
	listed := slices.DeleteFunc(slices.Clone(m.list), func(member roster.Member) bool { return !member.HasJoined() && !member.Removed })
	out := make([]api.Member, len(listed))
	for i, member := range listed {
		p := heard[member.Name]
		_, voter := slices.BinarySearch(voters, member.Name)
		out[i] = api.Member{
			Name: member.Name, Addr: member.Addr, Voter: voter, Removed: member.Removed, NewestFormat: int(member.Format),
			Epoch: p.EpochNumber, State: p.State, LagSeconds: p.Lag.Seconds(), Neighbour: p.Neighbour, InTouch: p.InTouch, AlarmCodes: p.Alarms,
			Reachable: p.Reachable, Seat: seatOf(member, seats), Restored: member.Restored,
			Release: member.Machine.Release, DiskBytes: member.Machine.DiskBytes, DiskUsedPercent: member.Machine.DiskUsedPercent,
		}
		if !p.LastHeard.IsZero() {
			out[i].LastHeard = timeOfDay.Add(p.LastHeard.Sub(m.host.Now())).UTC()
		}
	}
	return out
}

// seatOf says how a member's vote counts, going by the last start of it that the roster has.
func seatOf(member roster.Member, seats []epoch.Voter) api.Seat {
	seat := epoch.Seat(seats, member.Name)
	switch {
	case seat < 0:
		return ""
	case seats[seat].Writer == paxos.Vacant:
		return api.SeatVacant
	case seats[seat].Writer == paxos.Suspended:
		return api.SeatSuspended
	case roster.Writer(seats[seat].Writer) == member.Writer || member.Vouched == member.Writer:
		return api.SeatSure
	}
	return api.SeatUnsure
}

// VoterNames lists the epoch's voters, in order.
func (m *Members) VoterNames() []string {
	var names []string
	if m.manifest != nil {
		for _, v := range m.manifest.Voters {
			names = append(names, v.Name)
		}
	}
	return names
}

// Stall is empty, or says why there is no next epoch, if the vote itself would give the wrong account.
func (m *Members) Stall() string { return cmp.Or(m.removalStall(), m.rollStall()) }

// RemovalAlarm is for a depot that has been shut out, with so many changes unsent.
func RemovalAlarm(unsent uint64) api.Alarm {
	return api.Alarmf(api.AlarmRemoved, "this depot has been removed from the swarm, so it refuses writes. Up to %d of its changes exist nowhere else. "+
		"To bring them in, enroll a new name, and start this same data folder with that credential", unsent)
}

// removalStall takes the place of the vote's own account, which would ask for depots that cannot come back.
func (m *Members) removalStall() string {
	voters := m.VoterNames()
	left := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return m.list.Find(name).Removed })
	if len(voters) == 0 || 2*len(left) > len(voters) || m.removed {
		return ""
	}
	return fmt.Sprintf("compaction is stalled: removals have left %d of this epoch's %d voters, which is too few to agree on the next. "+
		"Run: tideline refound", len(left), len(voters))
}
