package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// Upkeep is the work that nobody waits for: merges, scrubs, purges, withdrawals, the census and most searches. A node puts it
// off while it catches up or folds, and while its neighbours return and need its processor. See journal 740.

// maxUpkeepDelay bounds that, since a return over a thin link can last for hours.
const maxUpkeepDelay = 10 * time.Minute

// rush is a spell in which upkeep is put off.
type rush struct {
	began   time.Time // zero if there is none
	putsOff atomic.Bool
}

// calm reports that the node is not catching up.
func (r *Replica) calm() bool { return !r.expectsSwap() && r.caughtUp() }

// isRushed reports that upkeep must wait. It goes by the present facts, and is asked at every tick.
func (r *Replica) isRushed() bool {
	r.rush.note(!r.calm() || r.epochs.folding || r.relay.InStorm() || r.homecoming.Called(), r.host.Now())
	return r.PutsOffUpkeep()
}

// isAmidAReturn adds the time after a homecoming in which some neighbour has yet to get its epoch, or the changes since.
func (r *Replica) isAmidAReturn() bool {
	isLate := func(n mesh.Neighbour) bool { return n.State == api.StateRejoining }
	return r.PutsOffUpkeep() || slices.ContainsFunc(r.company.Neighbours(), isLate)
}

func (u *rush) note(isOn bool, now time.Time) {
	if !isOn {
		u.began = time.Time{}
	} else if u.began.IsZero() {
		u.began = now
	}
	u.putsOff.Store(isOn && now.Sub(u.began) < maxUpkeepDelay)
}

// PutsOffUpkeep is the last answer of [Replica.isRushed], for any goroutine.
func (r *Replica) PutsOffUpkeep() bool { return r.rush.putsOff.Load() }
