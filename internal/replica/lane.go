package replica

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// A leaf with urgent prefixes runs a second replica for them, its *lane*: a partial leaf under the same name, with a link of its own.

// sibling returns the other of the two, or nil. It reports false while that is being started, or their prefixes are changing.
func (r *Replica) sibling() (_ *Replica, settled bool) {
	if r.cfg.Sibling == nil {
		return nil, true
	}
	return r.cfg.Sibling()
}

// laneStore is [Replica.sibling] for its store.
func (r *Replica) laneStore() (*store.Store, bool) {
	lane, settled := r.sibling()
	if lane == nil {
		return nil, settled
	}
	return lane.store, settled
}

// answerAsHome is [home.Homes.Answer] for either, since all requests come by the first one's link.
// A zone that is moving between the two names the other's permit, so it is closed.
func (r *Replica) answerAsHome(ctx context.Context, request []byte) []byte {
	if !r.cedes(home.ZoneOf(request)) {
		return r.homes.Answer(ctx, request)
	} else if lane, _ := r.sibling(); lane != nil {
		return lane.homes.Answer(ctx, request)
	}
	return home.Unavailable("it is starting")
}

// LiftBudget has a leaf fetch as one that is joining does, or ends that.
func (r *Replica) LiftBudget(lifted bool) {
	if r.leaf.unbudgeted != lifted {
		r.leaf.unbudgeted = lifted
		r.leaf.Moved() // so that the upstream has the new terms
	}
}

// cedes reports that a zone is the other one's to hold.
func (r *Replica) cedes(zone string) bool {
	prefix := api.ZonePrefix(zone)
	return r.cfg.Leaf.Ceded.Has(prefix) || r.cfg.Leaf.Lane != "" && !r.cfg.Share.Read.Has(prefix)
}

// narrow returns the share that a lane has asked for, if a certificate's allows it.
func narrow(certified share.Share, lane string) (share.Share, error) {
	keys, err := share.Parse(lane)
	if err != nil {
		return keys, err
	} else if allowed, err := certified.Part(keys.Read); err != nil || allowed.Encode() != lane {
		return keys, errors.New("the leaf's urgent prefixes are not within those of its certificate. Restart it")
	}
	return keys, nil
}
