package bench

import (
	"context"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/lab/workload"
)

// To know which of its values last, a depot has to make up the whole swarm's writes. For an hour of 600 depots
// that takes longer than playing them. So each machine works out its depots' played writes ahead, while the nodes are busy.

// A part is the writes of this machine's depots in one played stretch.
type part struct {
	workOut func() map[int][]workload.Write // only once
	mu      sync.Mutex
}

// take waits until a depot's writes are known, and hands them over.
func (p *part) take(depot int) []workload.Write {
	writes := p.workOut()
	p.mu.Lock()
	defer p.mu.Unlock()
	defer delete(writes, depot)
	return writes[depot]
}

// A plan holds the parts that lead up to one heal.
type plan struct {
	age []*part
	// outage has a part for each stretch between two of [Scenario.bounds].
	outage []*part
}

// bounds returns the numbers of the writes at which the epoch of the leaving begins,
// the depots leave, each hour ends, and the links heal.
func (s *Scenario) bounds(work *workload.Workload) []int64 {
	at := func(hours float64) int64 {
		return int64((float64(s.FirstHour) + hours) * float64(work.WritesPerHour()))
	}
	bounds := []int64{at(0), at(s.Moment)}
	for hour := range s.Hours {
		bounds = append(bounds, at(float64(hour+1)))
	}
	return append(bounds, at(float64(s.Hours)+s.Moment))
}

// planAhead returns the machine's plan, and starts work on it if no other depot has.
// The last stretch is not in it, as the rollout's live load decides where that begins.
func (s *site) planAhead(ctx context.Context, scenario Scenario) *plan {
	s.planning.Lock()
	defer s.planning.Unlock()
	if scenario.Earlier < len(s.plans) {
		return s.plans[scenario.Earlier]
	}
	p := &plan{age: s.planAge(&scenario), outage: s.planOutage(&scenario)}
	s.plans = append(s.plans, p)
	s.planners.Go(func() {
		for _, part := range slices.Concat(p.age, p.outage) {
			if ctx.Err() == nil {
				part.workOut()
			}
		}
	})
	return p
}

func (s *site) newPart(writesOf func(depot int) []workload.Write) *part {
	return &part{workOut: sync.OnceValue(func() map[int][]workload.Write {
		writes := map[int][]workload.Write{}
		for _, depot := range s.depotsOn(s.Self) {
			writes[depot] = writesOf(depot)
		}
		return writes
	})}
}

func (s *site) planAge(scenario *Scenario) []*part {
	switch {
	case scenario.AgeHours == 0 || scenario.Earlier > 0:
		return nil
	case scenario.Condense:
		return []*part{s.newPart(func(depot int) []workload.Write { return s.work.CondensedHistory(depot, scenario.AgeHours) })}
	}
	half := scenario.AgeHours / 2
	return []*part{
		s.newPart(func(depot int) []workload.Write { return s.work.History(depot, 0, half) }),
		s.newPart(func(depot int) []workload.Write { return s.work.History(depot, half, scenario.AgeHours-half) }),
	}
}

func (s *site) planOutage(scenario *Scenario) (parts []*part) {
	if s.work.Contended() {
		return nil // each booking depends on what its node shows
	}
	bounds := scenario.bounds(s.work)
	condensed := sync.OnceValue(func() []map[int][]workload.Write {
		return s.work.CondensedEffects(slices.DeleteFunc(s.depotsOn(s.Self), scenario.leaves), scenario.inTouch(0, 0), bounds[1:scenario.Hours+2])
	})
	for hour := -1; hour < scenario.Hours; hour++ {
		from, to := bounds[hour+1], bounds[hour+2]
		parts = append(parts, s.newPart(func(depot int) []workload.Write {
			switch {
			case !scenario.isFolded(depot, hour):
				return s.work.NetEffectWithDeletes(depot, from, to)
			case scenario.Condense && hour >= 0:
				defer delete(condensed()[hour], depot)
				return condensed()[hour][depot]
			}
			return s.work.GroupEffect(depot, scenario.inTouch(depot, hour), from, to)
		}))
	}
	return parts
}

// isFolded reports whether an epoch takes what a depot writes in an hour of the outage, or in hour -1 before it.
// What leaves no trace in that epoch need not be sent.
func (s *Scenario) isFolded(depot, hour int) bool {
	return s.Outage != Split && hour < s.Hours && s.groups(hour)[depot] == 0
}
