package plan

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Record is the stages of a node's last return, each with the moment that it was first reached.
// A return begins as the node starts or goes offline, and ends when it is level. The zero value is that of a start.
type Record struct {
	reached []moment
	present api.Stage
	since   time.Time
}

type moment struct {
	stage api.Stage
	at    time.Time
}

// Note takes the present stage.
func (r *Record) Note(stage api.Stage, now time.Time) {
	if stage == r.present {
		return
	}
	spentAlone := r.present == api.StageSpending && r.has(api.StageOffline) && !r.has(api.StageLevel)
	if stage == api.StageOffline && !spentAlone {
		r.reached = nil
	}
	r.present, r.since = stage, now
	if !r.has(stage) && !r.has(api.StageLevel) {
		r.reached = append(r.reached, moment{stage, now})
	}
}

// Lasted is how long the node has been in a stage without a break, or zero.
func (r *Record) Lasted(stage api.Stage, now time.Time) time.Duration {
	if stage != r.present {
		return 0
	}
	return now.Sub(r.since)
}

func (r *Record) has(stage api.Stage) bool {
	return slices.ContainsFunc(r.reached, func(m moment) bool { return m.stage == stage })
}

// List takes the present moment by the steady clock, and by the time of day.
func (r *Record) List(now, timeOfDay time.Time) []api.StageBegan {
	list := make([]api.StageBegan, len(r.reached))
	for i, m := range r.reached {
		ago := now.Sub(m.at)
		began := timeOfDay.Add(-ago).UTC().Truncate(time.Millisecond)
		list[i] = api.StageBegan{Stage: m.stage, Began: began, SecondsAgo: ago.Seconds()}
	}
	return list
}
