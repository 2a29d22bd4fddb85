package bench

import (
	"context"
	"maps"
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

// measureNetChange begins to work out what the depot missed, which takes about as long as the audit.
// It returns a function that waits for that, while there is time, and notes it.
func (d *depot) measureNetChange() (note func()) {
	if d.halted != nil {
		return func() {}
	}
	missed, change := d.missed(d.index, d.present(), d.record), make(chan workload.NetChange, 1)
	go func() { change <- netChange(d.work, missed) }()
	return func() {
		measured := receiveBy(d.ctx, change)
		d.note(func(r *Record) { r.Missed = measured })
	}
}

// receiveBy gives up when ctx ends, unless the value is there by then. An audit that runs out of time leaves both ready.
func receiveBy[T any](ctx context.Context, values <-chan T) (value T) {
	select {
	case value = <-values:
	case <-ctx.Done():
		select {
		case value = <-values:
		default:
		}
	}
	return value
}

// missed lists the writes that a depot could not hear, if it is the first of its cohort that is present.
func (s *Scenario) missed(depot int, present []int, record *Record) (missed []workload.Stretch) {
	if depot != present[slices.IndexFunc(present, func(other int) bool { return s.cohort(other) == s.cohort(depot) })] {
		return nil
	}
	byHour := s.groupsByHour()
	for _, other := range present {
		hour := slices.IndexFunc(byHour, func(groups []int) bool { return groups[other] != groups[depot] })
		if hour >= 0 {
			missed = append(missed, workload.Stretch{Depot: other, From: record.Hours[hour].Write, To: record.Heal.Write})
		}
	}
	return missed
}

func netChange(work *workload.Workload, missed []workload.Stretch) workload.NetChange {
	if len(missed) == 0 || work.Contended() {
		return workload.NetChange{}
	}
	return work.NetChange(missed)
}

// addNetChanges works them out for a run that reached its heal, and ended before it had.
func (s *Scenario) addNetChanges(records map[int]*Record) error {
	work, err := workload.New(s.Spec)
	present := slices.Sorted(maps.Keys(records))
	measured := map[int]bool{}
	for depot, record := range records {
		measured[s.cohort(depot)] = measured[s.cohort(depot)] || record.Missed.Stamped > 0
	}
	for depot, record := range records {
		if err == nil && !measured[s.cohort(depot)] && record.Heal.UnixMs != 0 && len(record.Hours) == s.Hours {
			record.Missed = netChange(work, s.missed(depot, present, record))
		}
	}
	return err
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
// Depots that can only dial out get everything by the hubs' uplinks. It returns nothing if only some cohorts were measured.
func (s *Scenario) floor(records []*Record) (mostBytes int64, seconds float64, setBy string) {
	var allBytes, allUplinks int64
	missed := map[int]int64{}
	for depot, record := range records {
		missed[s.cohort(depot)] += record.Missed.Stamped
	}
	anyMeasured := slices.ContainsFunc(records, func(r *Record) bool { return r.Missed.Stamped > 0 })
	for depot, record := range records {
		if record.lost {
			continue
		}
		if anyMeasured && missed[s.cohort(depot)] == 0 {
			return 0, 0, ""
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
		return mostBytes, 0, ""
	}
	down, up := float64(mostBytes)/float64(s.Link.DownBytesPerSec), float64(allBytes)/float64(allUplinks)
	if down > up {
		return mostBytes, down, "its downlink"
	}
	return mostBytes, up, "all the uplinks together"
}
