package replica

import (
	"slices"
	"sort"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// sharing is how far the changes that were made on this disk are known to be on another.
type sharing struct {
	// shared is, for each of this disk's writers, the last change known to be elsewhere too.
	shared clock.Vector
	// asOf is a moment by which the disk had made no others. It is zero if there has been none since the node started.
	asOf time.Time
	// mark is what the disk had made by markedAt. Once that is shared, asOf moves up, and a new mark is set.
	mark     clock.Vector
	markedAt time.Time
}

// Unshared tells of the changes made on this disk that no other is known to hold,
// whichever start of the node made them. An operator decides by it whether the disk
// may be wiped, so it may overstate, but never understate. What neighbours have said is
// not kept on disk: after a restart, all changes since the epoch count until one is met.
func (r *Replica) Unshared() (u api.Unshared) {
	if r.manifest == nil {
		return u
	}
	s, now := &r.sharing, r.host.Now()
	u.Alone = !r.members.unread && !slices.ContainsFunc(r.members.list, func(m roster.Member) bool { return m.Name != r.cfg.Store.Name && !m.Removed })
	held := r.store.Clock()
	made, shared := clock.Vector{}, clock.Vector{}
	for _, writer := range r.store.OwnWriters() {
		known := s.shared[writer]
		if len(r.manifest.Voters) > 1 || u.Alone { // a sole voter makes epochs that nobody else has
			known = max(known, r.manifest.Cut[writer])
		}
		inDoubt := int(max(held[writer], known) - known)
		acked := sort.Search(inDoubt, func(i int) bool {
			return !r.relay.Acked(clock.Dot{Writer: writer, Seq: known + clock.Seq(i) + 1})
		})
		made[writer], shared[writer] = held[writer], known+clock.Seq(acked)
		u.Changes += uint64(inDoubt - acked)
	}
	if !u.Alone {
		s.shared = shared
	}
	var stranded uint64
	for _, loss := range r.store.Losses() {
		stranded += loss.Stranded
	}
	u.Changes += stranded
	switch {
	case u.Changes == 0:
		s.asOf, s.mark = now, nil
	case s.mark == nil || stranded > 0:
		s.mark, s.markedAt = made, now
	case shared.Includes(s.mark):
		s.asOf, s.mark, s.markedAt = s.markedAt, made, now
	}
	u.Seconds = now.Sub(s.asOf).Seconds()
	if s.asOf.IsZero() {
		u.Seconds = api.UnsharedSinceStart
	}
	return u
}
