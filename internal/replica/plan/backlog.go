package plan

import "time"

// Backlog is a depot's own changes, when they are too many to be handed in without thought.
type Backlog struct {
	// Waited is for how long a neighbour has been ahead.
	Waited time.Duration
	// Takes is how long it would need of the uplink, and FetchLeft how long the fetch is likely to go on. Zero is unknown.
	Takes, FetchLeft time.Duration
	// Depots counts the swarm's.
	Depots int
}

// A backlog is light if it takes lightAlone at most, and if those of half the swarm would take lightTogether. Every node passes on each.
const lightAlone, lightTogether = 2 * time.Second, time.Minute

// A heavy one goes once the node has been behind for judgeAfter, if the fetch needs over longFetch more. An estimate is poor in a
// mass return, whose last fetchers start slowly. After longWait, any fetch that outlasts the backlog will do. See journal 160.
const judgeAfter, longFetch, longWait = 20 * time.Second, 90 * time.Second, 2 * time.Minute

// Due reports that it should not wait for the swap, after which the node could leave out its beaten values.
// A light one uses links that would stand idle, and spares the swarm a wait for this depot's fetch. See journal 661.
func (b Backlog) Due() bool {
	switch {
	case b.isLight() && b.FetchLeft > b.Takes:
		return true
	case b.Waited < judgeAfter:
		return false
	case b.Waited < longWait:
		return b.FetchLeft > max(b.Takes, longFetch)
	}
	return b.FetchLeft == 0 || b.FetchLeft > b.Takes
}

func (b Backlog) isLight() bool {
	return b.Takes <= lightAlone && b.Takes*time.Duration(b.Depots/2) <= lightTogether
}
