package replica

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
)

// opener is the replica as package opening sees it.
type opener struct{ handing }

// Position implements [opening.Node].
func (r opener) Position() (id epoch.ID, cut, held clock.Vector) {
	if r.manifest == nil {
		return epoch.ID{}, nil, nil
	}
	return r.epoch, r.manifest.Cut, r.sync.wholeClock()
}

// Own implements [opening.Node].
func (r opener) Own() []clock.Dot {
	if !r.may(plan.HandIn) {
		return nil
	}
	return r.handing.Own()
}

// FirstWishes implements [opening.Node]. A straggler would rather have the remainder.
func (r opener) FirstWishes() string {
	if r.straggling.isSo {
		return ""
	}
	return r.rejoin.FirstWishes(r.epoch, r.manifest)
}

// Volunteer implements [opening.Node].
func (r opener) Volunteer(link host.Link, base epoch.ID, wishes string) error {
	return r.rejoin.Volunteer(link, r.epoch, base, r.manifest, wishes)
}

// fetchAtOnce follows a frame about snapshots. Blocks that have been volunteered may come before the next tick.
func (r *Replica) fetchAtOnce(link host.Link) {
	if r.transfer.HasJustVolunteered(link) {
		r.advance()
	}
}
