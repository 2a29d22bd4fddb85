package api

import "time"

// Stage is how far a depot has come on its way back to the swarm. It decides what the depot sends and takes.
type Stage string

// The stages, in their usual order. A return may skip any, and go back to an earlier one.
const (
	StageOffline    Stage = "offline"    // it hears no majority, and knows of no epoch to fetch
	StageSpending   Stage = "spending"   // it takes back the claims that it has itself released
	StageListening  Stage = "listening"  // it has met only others who were cut off, and waits for news
	StageSearching  Stage = "searching"  // for a peer that has the newest epoch
	StageFetching   Stage = "fetching"   // that epoch, as fast as its links allow
	StageRebuilding Stage = "rebuilding" // that epoch, as fast as its processor allows
	StageSwapping   Stage = "swapping"   // to that epoch
	StageOffered    Stage = "offered"    // it weighs its backlog for a homecoming, or waits for the call
	StageFolding    Stage = "folding"    // a homecoming has been called, and is expected to take its backlog
	StagePreparing  Stage = "preparing"  // it builds a snapshot that it cannot swap to yet, such as a candidate
	StageSifting    Stage = "sifting"    // it takes its superseded values out of its backlog
	StageTrading    Stage = "trading"    // changes with its neighbours
	StageLevel      Stage = "level"      // it is current
)

// Stages lists them all, in their usual order.
func Stages() []Stage {
	return []Stage{
		StageOffline, StageSpending, StageListening, StageSearching, StageFetching, StageRebuilding, StageSwapping,
		StageOffered, StageFolding, StagePreparing, StageSifting, StageTrading, StageLevel,
	}
}

// StageBegan says when a return first reached a stage.
type StageBegan struct {
	Stage Stage     `json:"stage"`
	Began time.Time `json:"began"`
	// SecondsAgo is by the node's steady clock, so it is right even if its time of day is not.
	SecondsAgo float64 `json:"seconds_ago"`
}
