// Package plan decides what a depot may send and take, on its way back to the swarm.
//
// [Facts.Stage] names the stage that it is in, and [PermitsOf] says what that stage allows. Both are pure. Live changes
// and votes need no permit. A permit is asked for before work begins, and what has been queued on a link still leaves.
//
// The permits only save work, with one exception: nothing may read a depot's changes while it takes back spent claims.
// See journal/660-one-plan-for-a-return.md.
package plan

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// Facts is what a node is at one moment.
type Facts struct {
	// State is as in [api.Status].
	State   string
	Company Company
	// Spending says that a job is taking back spent claims.
	Spending bool
	// Offering says that it weighs its backlog for a homecoming, or has offered it. Called says that one is under way.
	Offering, Called bool
	// Behind says that it is on its way to a newer epoch, and can expect to get there.
	Behind bool
	// Searching says that a fetch has yet to get its manifest, and Fetching that it has, and is not done.
	Searching, Fetching bool
	// Building says that a fetch, even of a mere candidate, waits for this node's processor.
	Building bool
	// Rejudging says that a swap is near which will judge a great many transactions afresh.
	Rejudging bool
	// Sifting says that its backlog is being sifted, or will be before it leaves.
	Sifting bool
}

// Company is whom a node has met since it was last alone.
type Company struct {
	Neighbours int
	// For is how long it has had any.
	For time.Duration
	// AnyCurrent says that one of them is.
	AnyCurrent bool
	// Depots counts the swarm's.
	Depots int
	// MayCallHomecoming says that the node could, once it hears a majority.
	MayCallHomecoming bool
}

// A depot of a large swarm, whose first neighbours were cut off too, waits so long to hear of a newer epoch. See journal 201.
const NewsWithin, largeSwarm = 3 * time.Second, 8

func (c Company) lacksNews() bool {
	return c.Neighbours > 0 && c.For < NewsWithin && !c.AnyCurrent && (c.Depots > largeSwarm || c.MayCallHomecoming)
}

// Stage is the first whose condition holds. The strictest come first.
func (f Facts) Stage() api.Stage {
	epochFirst, listening := f.Building || f.Rejudging, f.Company.lacksNews()
	switch {
	case f.Spending:
		return api.StageSpending
	case f.Offering && f.Called:
		return api.StageFolding
	case f.Offering:
		return api.StageOffered
	case epochFirst && (f.Behind || listening):
		return api.StageRebuilding
	case epochFirst:
		return api.StagePreparing
	case f.Behind && f.Searching:
		return api.StageSearching
	case f.Behind && f.Fetching:
		return api.StageFetching
	case f.Behind:
		return api.StageSwapping
	case listening:
		return api.StageListening
	case f.State == api.StateOffline:
		return api.StageOffline
	case f.State == api.StateCurrent:
		return api.StageLevel
	case f.Sifting:
		return api.StageSifting
	}
	return api.StageTrading
}
