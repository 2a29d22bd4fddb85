package plan

import (
	"fmt"

	"github.com/tidewater-freight/tideline/api"
)

// Permits is a set of things that a node may do.
type Permits uint8

const (
	// ReadOwn is to read its own changes, for a hand-in or a homecoming's bundle.
	ReadOwn Permits = 1 << iota
	// Swap is to move to a newer epoch.
	Swap
	// HandIn is to give its own changes to a neighbour that is ahead. A large [Backlog] must also be due.
	HandIn
	// SendRuns is to pack runs for neighbours on its epoch, and updates for leaves.
	SendRuns
	// TakeRuns is to take in other depots' backlogs.
	TakeRuns

	everything = ReadOwn | Swap | HandIn | SendRuns | TakeRuns
)

// PermitsOf is the table of what each stage allows.
func PermitsOf(stage api.Stage) Permits {
	switch stage {
	case api.StageSpending:
		// The claims must neither leave nor meet their rivals. On a new epoch they would be judged, and many would fall.
		return 0
	case api.StageOffered, api.StageFolding:
		// The next epoch is expected to bring the same changes as runs would.
		return ReadOwn | Swap
	case api.StageRebuilding:
		// The two reasons below both hold.
		return ReadOwn | Swap | HandIn
	case api.StageListening, api.StageSearching, api.StageFetching, api.StageSwapping:
		// A run to another returning depot would have to be sent again after the swap, with its beaten values in it.
		return ReadOwn | Swap | HandIn | TakeRuns
	case api.StagePreparing:
		// Runs would take the processor from the snapshot, or their transactions would be judged twice. See journal 104.
		return ReadOwn | Swap | HandIn | SendRuns
	case api.StageOffline, api.StageSifting, api.StageTrading, api.StageLevel:
		return everything
	}
	panic(fmt.Sprintf("plan: no permits for stage %q", stage))
}

// Allow reports whether the set has all of some permits.
func (p Permits) Allow(wanted Permits) bool { return p&wanted == wanted }
