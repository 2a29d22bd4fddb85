package rejoin

import "time"

const (
	// minShareBytesPerSec is the thinnest slice of a link worth giving to one peer.
	minShareBytesPerSec = 32 << 10
	// A node admits as many fetchers as it has slices, within these bounds.
	minFetchers, maxFetchers = 4, 16
	// maxDials is below the usual number of sources, so that the first answers
	// come in time to fill the other places from their referrals.
	maxDials = 8
	// On a longPath a connection takes many seconds to come up to speed, and a
	// dial seconds to be answered. So a node has three times as many links, all dialled at once.
	longPath = 500 * time.Millisecond
)

// setLimits sizes the numbers of peers to the node's link.
func (r *Rejoin) setLimits() {
	up, down := r.cfg.UplinkBytesPerSec, r.cfg.DownlinkBytesPerSec
	r.fetcherLimit, r.dialLimit = maxFetchers, maxDials
	if up > 0 {
		r.fetcherLimit = int(min(max(up/minShareBytesPerSec, minFetchers), maxFetchers))
	}
	// Each node takes fewer places than it gives, so that when everyone is
	// fetching there are still places to be had.
	r.sourceLimit = r.fetcherLimit * 3 / 4
	if up > 0 && down > 0 {
		// Twice as many uplinks like ours as would fill our downlink.
		r.sourceLimit = min(r.sourceLimit, int(max(2*down/up, minFetchers)))
	}
	if r.usualTrip() >= longPath {
		r.fetcherLimit, r.sourceLimit, r.dialLimit = 3*r.fetcherLimit, 3*r.sourceLimit, 3*r.sourceLimit
	}
	if down > 0 {
		// Thinner slices would bring chunks so seldom that all would seem stalled.
		r.sourceLimit = min(r.sourceLimit, int(max(down/minShareBytesPerSec, 2)))
	}
}

func (r *Rejoin) usualTrip() time.Duration {
	if r.cfg.RoundTrip == nil {
		return 0
	}
	return r.cfg.RoundTrip()
}
