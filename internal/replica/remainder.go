package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A depot that an epoch overtakes while it is catching up keeps what it has: it gets the remainder
// of that epoch's changes, and folds. Package relay explains why, and how they come.

const (
	// A depot straggles once it has been in touch, and not current, for straggleAfter with its own downlink full. If the limit
	// is elsewhere, as when many return, a difference from many sources is quicker than a remainder. It then waits for surelyStragglesAfter.
	// See also [Replica.linkHasRoom].
	straggleAfter, surelyStragglesAfter = 10 * time.Second, 2 * time.Minute
	// A downlink that is not known is taken for full while it brings less than thinBytesPerSec.
	thinBytesPerSec = 256 << 10
	// It straggles until it has been within levelWithin of its neighbours for settledAfter. It is current sooner than that.
	levelWithin, settledAfter = 2 * time.Second, 30 * time.Second
	// After a remainder has come to nothing, so many epochs are fetched. The link may carry differences, though not changes.
	fetchesAfterFailure = 3
)

// straggling is the node's way to the next epoch without its difference.
type straggling struct {
	// levelAt is when the node was last current, or had nobody to catch up with.
	levelAt    time.Time
	levelBytes int64 // that it had received by then
	// peakPerSec is the most that it has since received in a second. It had received sampledBytes by sampledAt.
	peakPerSec   float64
	sampledAt    time.Time
	sampledBytes int64
	// behindAt is when it was last found to straggle.
	behindAt time.Time
	isSo     bool
	// notBefore is the first epoch for which a remainder may be sought.
	notBefore uint64
	// target is the epoch that is being reached in this way, or zero. Unpin is set while it is not.
	target  epoch.ID
	unpin   func()
	folding bool
	// outrun lasts from a fetch that was slower than the swarm, until one is not, or the node is current.
	outrun  api.Alarm
	pursuit pursuit
}

func (r *Replica) tendStraggling() {
	s, now := &r.straggling, r.host.Now()
	r.noteOutrun()
	// An outage alone does not make a straggler, but nor does it end one.
	isOnlyCutOff := r.mesh.Degree() == 0 || r.state == api.StateOffline && !r.relay.Trails(levelWithin)
	if r.state == api.StateCurrent || s.levelAt.IsZero() || isOnlyCutOff && !s.isSo {
		s.levelAt, s.levelBytes = now, r.receivedBytes()
		s.sampledAt, s.sampledBytes, s.peakPerSec = now, s.levelBytes, 0
	} else if took := now.Sub(s.sampledAt); took >= time.Second {
		bytes := r.receivedBytes()
		s.sampledAt, s.sampledBytes, s.peakPerSec = now, bytes, max(s.peakPerSec, float64(bytes-s.sampledBytes)/took.Seconds())
	}
	if behindFor := now.Sub(s.levelAt); (r.hasLongBeenBehind(behindFor) || s.isSo && r.relay.Trails(levelWithin)) && !r.linkHasRoom(behindFor) {
		s.behindAt = now
	}
	if s.target != (epoch.ID{}) && r.epoch.Number >= s.target.Number {
		s.end()
	}
	mayStraggle := r.epoch.Number+1 >= s.notBefore && !r.epochs.fetching && !r.relay.InStorm()
	s.isSo = s.target != (epoch.ID{}) || mayStraggle && now.Sub(s.behindAt) < settledAfter
	r.relay.SetStraggling(s.isSo)
}

// receivedBytes counts changes and differences.
func (r *Replica) receivedBytes() int64 {
	relayed := r.relay.Stats()
	return int64(relayed.SpanBytesIn+relayed.RunBytesIn) + r.rejoin.Stats().FetchedBytes
}

func (r *Replica) hasLongBeenBehind(behindFor time.Duration) bool {
	if behindFor <= straggleAfter || behindFor > surelyStragglesAfter || r.cfg.StraggleEagerly {
		return behindFor > straggleAfter
	}
	perSec := r.receivedPerSec(behindFor)
	if told := r.cfg.DownlinkBytesPerSec; told > 0 {
		return 2*perSec > float64(told)
	}
	return perSec < thinBytesPerSec
}

func (r *Replica) receivedPerSec(behindFor time.Duration) float64 {
	return float64(r.receivedBytes()-r.straggling.levelBytes) / behindFor.Seconds()
}

// linkHasRoom reports that the downlink has shown that it is not thin, and is not half full. Such a node must not straggle, however
// long it lags. It would be sent a run for each gap of a few seconds, and a swarm that did so everywhere never recovered. See journal 1000.
func (r *Replica) linkHasRoom(behindFor time.Duration) bool {
	peak := r.straggling.peakPerSec
	return !r.cfg.StraggleEagerly && peak > thinBytesPerSec && 2*r.receivedPerSec(behindFor) < max(peak, float64(r.cfg.DownlinkBytesPerSec))
}

func (s *straggling) end() {
	if s.unpin != nil {
		s.unpin()
	}
	s.target, s.unpin, s.folding = epoch.ID{}, nil, false
}

// foldsLate takes the next step toward folding a committed epoch, and reports false if it must be fetched after all.
func (r *Replica) foldsLate(target epoch.ID) bool {
	s := &r.straggling
	plan, isKnown := r.compact.PlanOf(target)
	if s.target == (epoch.ID{}) {
		if !s.isSo || !isKnown || r.store.Includes(plan.Cut) || r.isHalfFetched(target) {
			return false
		}
		r.log.Info("getting the rest of an epoch's changes", "epoch", target)
		r.rejoin.Cancel() // of the candidate
		s.target, s.unpin = target, r.store.Pin()
	}
	switch {
	case s.target != target || !isKnown:
	case r.epochs.folding:
		return true
	case s.folding: // and has failed
	case r.store.Includes(plan.Cut):
		if s.folding = r.compact.FoldLate(target); s.folding {
			r.stats.LateFolds++
		}
		return true
	case r.relay.DifferenceIsSmaller(): // which is no failure, and says nothing of the next epoch
		r.giveUpRemainder(0)
		return false
	case r.relay.SeekRemainder(target, plan.Cut):
		return true
	}
	r.giveUpRemainder(target.Number + fetchesAfterFailure)
	return false
}

func (r *Replica) giveUpRemainder(notBefore uint64) {
	s := &r.straggling
	s.end()
	s.isSo, s.notBefore = false, notBefore
	r.relay.SetStraggling(false)
}

func (r *Replica) isHalfFetched(id epoch.ID) bool {
	p := r.rejoin.Progress()
	return r.rejoin.Target() == id && p.BytesFetched > 0 && p.Left > 0 && p.Left < p.Elapsed
}

// keepParent is called just before a swap, for the sake of neighbours that straggle.
func (r *Replica) keepParent(next *snapshot.Snapshot) {
	if next.ID().Number != r.epoch.Number+1 || !r.relay.HasStragglers() {
		return
	}
	if changes := r.store.ChangesUpto(next); changes != nil {
		r.relay.KeepParent(changes, next.Manifest().Cut)
	}
}
