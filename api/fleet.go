package api

import "time"

// The kinds of site.
const (
	KindDepot = "depot"
	KindLeaf  = "leaf"
)

// A site's state is the one that it gives for itself, or else one of these.
const (
	StateAway    = "away"    // no word of it reaches a majority of the voters
	StateUnknown = "unknown" // the node that answers cannot tell, as when it is cut off itself
	StateLinked  = "linked"  // a leaf that has an upstream, and whose release says no more
)

// SiteStates lists them all, the worst first.
func SiteStates() []string {
	return []string{StateAway, StateOffline, StateUnknown, StateJoining, StateRejoining, StateLinked, StatePaced, StateCurrent}
}

// What a site can hold up.
const (
	HoldsUpEpoch  = "epoch"  // compaction is stalled, and it is a voter that is not current
	HoldsUpFormat = "format" // its release cannot build the newest
	HoldsUpRule   = "rule:"  // followed by the name of one that waits for it
)

// Site is a depot or a leaf, as any full node knows it. What is not known is zero or nil, and is left out of the JSON.
type Site struct {
	Name  string `json:"name"`
	Kind  string `json:"kind"`
	State string `json:"state"`
	Stage Stage  `json:"stage,omitempty"`
	// Upstream is the depot that a leaf is linked to, or last was.
	Upstream string `json:"upstream,omitempty"`
	// LastHeard errs early. For another depot's leaf that is in touch, it does so by a minute or two.
	LastHeard time.Time `json:"last_heard,omitzero"`
	// Unsent counts its changes and files that may be on no other disk. It is 0 while they all leave within five seconds.
	Unsent *uint64 `json:"unsent,omitempty"`
	// UnsentFiles is how many of those are files, as in [Unshared].
	UnsentFiles uint64 `json:"unsent_files,omitempty"`
	// SecondsLeft estimates the rest of a fetch.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// These are as in [LeafStatus], as of Reported. They outlast the site's absence, until the month ends.
	MonthBytes    int64     `json:"month_bytes,omitempty"`
	ForecastBytes int64     `json:"forecast_bytes,omitempty"`
	BudgetBytes   int64     `json:"budget_bytes,omitempty"`
	Reported      time.Time `json:"reported,omitzero"`
	// AlarmCodes are those that it had when it was last heard.
	AlarmCodes []AlarmCode `json:"alarm_codes,omitempty"`
	HoldsUp    []string    `json:"holds_up,omitempty"`
}

// InTouch reports that word of the site is arriving.
func (s *Site) InTouch() bool { return s.State != StateAway && s.State != StateUnknown }

// Fleet answers GET /v1/fleet.
type Fleet struct {
	// Time is the node's time of day, against which the sites' times are to be read.
	Time time.Time `json:"time"`
	// CutOff says that the node hears no majority, so that it cannot tell who is away.
	CutOff bool `json:"cut_off"`
	// Sites is in order of name, and has none that has been removed.
	Sites []Site `json:"sites"`
}
