package bench

import (
	"slices"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// The floor is the least time in which the links could carry what had to move.
// Each depot needs the net change of the writes that it could not hear. That is
// worked out from the workload, and owes nothing to how a node encodes it.

// cohort returns the lowest depot that missed much the same as this one: one of
// the same group, or one that left by itself in the same hour.
func (s *Scenario) cohort(depot int) int {
	if !s.leaves(depot) {
		return 0
	}
	return s.firstAway() + s.leavesInHour(depot)
}

// measureNetChange has the first depot of each cohort begin to work out what it missed, which takes about as long as the audit.
func (d *depot) measureNetChange() *activity {
	if d.halted != nil || d.work.Contended() {
		return nil
	}
	present := d.present()
	if d.index != present[slices.IndexFunc(present, func(other int) bool { return d.cohort(other) == d.cohort(d.index) })] {
		return nil
	}
	var missed []workload.Stretch
	for _, other := range present {
		hour := slices.IndexFunc(d.groupsByHour(), func(groups []int) bool { return groups[other] != groups[d.index] })
		if hour >= 0 {
			missed = append(missed, workload.Stretch{Depot: other, From: d.record.Hours[hour].Write, To: d.record.Heal.Write})
		}
	}
	measuring := newActivity(d.ctx)
	measuring.Go(func() {
		change := d.work.NetChange(missed)
		d.note(func(r *Record) { r.Missed = change })
	})
	return measuring
}

func (s *Scenario) groupsByHour() [][]int {
	all := make([][]int, s.Hours)
	for hour := range all {
		all[hour] = s.groups(hour)
	}
	return all
}

// floor returns the most bytes that any depot needs, and the seconds that the
// slowest downlink, or else all uplinks together, need for what all depots do.
// Depots that can only dial out get everything by the hubs' uplinks.
func (s *Scenario) floor(records []*Record) (mostBytes int64, seconds float64) {
	var allBytes, allUplinks int64
	missed := map[int]int64{}
	for depot, record := range records {
		missed[s.cohort(depot)] += record.Missed.Stamped
	}
	for depot, record := range records {
		if record.lost {
			continue
		}
		bytes := missed[s.cohort(depot)]
		if last := s.Spec.Depots - 1; s.groups(s.Hours - 1)[depot] != s.groups(s.Hours - 1)[last] {
			bytes += s.importDocs() * importDocBytes * 3 / 4
		}
		mostBytes = max(mostBytes, bytes)
		if depot >= s.Hubs {
			allBytes += bytes
		}
		if s.Hubs == 0 || depot < s.Hubs {
			allUplinks += s.linkOf(depot).UpBytesPerSec
		}
	}
	if allUplinks == 0 || s.Link.DownBytesPerSec == 0 {
		return mostBytes, 0
	}
	return mostBytes, max(float64(mostBytes)/float64(s.Link.DownBytesPerSec), float64(allBytes)/float64(allUplinks))
}
