package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// The phases of a return are the stages that the nodes name in their status.

// A Turn is a node's entering a stage.
type Turn struct {
	Stage  string `json:"stage"`
	UnixMs int64  `json:"unix_ms"`
}

// A stageBegan is a node's own account of when it first entered a stage of its latest return.
type stageBegan struct {
	Stage      string    `json:"stage"`
	Began      time.Time `json:"began"`
	SecondsAgo float64   `json:"seconds_ago"`
}

// stage returns what the node is doing. For a release that names no stages, it is the nearest that the status has.
func (s *status) stage() string {
	switch {
	case s.Stage != "":
		return s.Stage
	case s.Rejoin.Phase != "":
		return "rejoin: " + s.Rejoin.Phase
	case s.Homecoming != "":
		return "homecoming: " + s.Homecoming
	}
	return s.State
}

// isAtRest reports whether a stage is the one that a return ends in, and so no phase of it.
func isAtRest(stage string) bool { return stage == string(api.StageLevel) || stage == api.StateCurrent }

// addTurns adds what a status shows that the one before it did not. A node's own times are exact, and include stages
// too short for a poll to meet. But it lists each stage once, so a second entry is timed by the poll.
func addTurns(turns []Turn, before, now *status, at time.Time) []Turn {
	for _, entry := range now.LastReturn {
		known := func(old stageBegan) bool { return old.Stage == entry.Stage && old.Began.Equal(entry.Began) }
		if !slices.ContainsFunc(before.LastReturn, known) {
			turns = append(turns, Turn{entry.Stage, at.UnixMilli() - int64(1000*entry.SecondsAgo)})
		}
	}
	slices.SortStableFunc(turns, func(a, b Turn) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	if len(turns) == 0 || turns[len(turns)-1].Stage != now.stage() {
		turns = append(turns, Turn{now.stage(), at.UnixMilli()})
	}
	return turns
}

// stageAt returns the node's stage at a time.
func (r *Record) stageAt(ms int64) string {
	stage := "unknown"
	for _, turn := range r.Turns {
		if turn.UnixMs <= ms {
			stage = turn.Stage
		}
	}
	return stage
}

// stageEnds returns when the node last left each stage after the heal, and the stage that it was in at the end.
// It heeds the turns up to a time.
func (r *Record) stageEnds(untilMs int64) (ends map[string]Time, last string) {
	ends = map[string]Time{}
	for _, turn := range r.Turns {
		if turn.UnixMs > untilMs {
			break
		}
		if turn.UnixMs >= r.Heal.UnixMs && last != "" {
			ends[last] = r.timeOf(turn.UnixMs)
		}
		last = turn.Stage
	}
	delete(ends, last)
	return ends, last
}

func (r *Record) sinceHeal(ms int64) float64 { return float64(ms-r.Heal.UnixMs) / 1000 }
