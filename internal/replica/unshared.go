package replica

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// sharing is how far some writers' changes are known to be on another disk.
type sharing struct {
	// shared is, for each of them, the last change known to be elsewhere too.
	shared clock.Vector
	// asOf is a moment by which the disk held no others. It is zero if there has been none since the node started.
	asOf time.Time
	// mark is what the disk held at markedAt. Once that is shared, asOf moves up, and a new mark is set.
	mark     clock.Vector
	markedAt time.Time
}

// Unshared tells of the changes made on this disk that no other is known to hold,
// whichever start of the node made them. It may overstate, and should never understate, but does if a
// disk that had them has been lost since: see journal/bug-unshared-count-trusts-a-disk-that-has-gone.md.
// What neighbours have said is not kept on disk: after a restart, all changes since the epoch count until one is met.
func (r *Replica) Unshared() (u api.Unshared) {
	if r.manifest == nil {
		return u
	}
	u.Alone = r.isOnlyDepot()
	for _, loss := range r.store.Losses() {
		u.Changes += loss.Stranded
	}
	u.Changes, u.Seconds = r.countUnshared(&r.sharing, r.store.OwnWriters(), u.Changes)
	return u
}

// onlyHere adds other depots' changes that no neighbour is known to hold. If their own disks have gone, these are the last copies.
func (r *Replica) onlyHere() api.Unshared {
	u := r.Unshared()
	if r.manifest == nil {
		return u
	}
	own := r.store.OwnChanges()
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(r.store.Clock().Beyond(r.manifest.Cut))), func(w clock.WriterID) bool { return own[w] > 0 })
	r.relaying.shared = nil // the neighbour that had them may be the very depot that made them, and have gone since
	relayed, seconds := r.countUnshared(&r.relaying, others, 0)
	u.Relayed, u.Seconds = relayed, max(u.Seconds, seconds)
	return u
}

func (r *Replica) isOnlyDepot() bool {
	isOther := func(m roster.Member) bool { return m.Name != r.cfg.Store.Name && m.Belongs() }
	return !r.members.unread && !slices.ContainsFunc(r.members.list, isOther)
}

// countUnshared adds some writers' unshared changes to those that are stranded, and says how old the oldest may be.
func (r *Replica) countUnshared(s *sharing, writers []clock.WriterID, stranded uint64) (count uint64, seconds float64) {
	now, all, alone := r.host.Now(), r.store.Clock(), r.isOnlyDepot()
	held, shared := clock.Vector{}, clock.Vector{}
	for _, writer := range writers {
		known := s.shared[writer]
		if len(r.manifest.Voters) > 1 || alone { // a sole voter makes epochs that nobody else has
			known = max(known, r.manifest.Cut[writer])
		}
		inDoubt := int(max(all[writer], known) - known)
		acked := sort.Search(inDoubt, func(i int) bool {
			return !r.relay.Acked(clock.Dot{Writer: writer, Seq: known + clock.Seq(i) + 1})
		})
		held[writer], shared[writer] = all[writer], known+clock.Seq(acked)
		count += uint64(inDoubt - acked)
	}
	if !alone {
		s.shared = shared
	}
	maps.DeleteFunc(s.mark, func(w clock.WriterID, _ clock.Seq) bool { return held[w] == 0 }) // an epoch has them
	switch count += stranded; {
	case count == 0:
		s.asOf, s.mark = now, nil
	case s.mark == nil || stranded > 0:
		s.mark, s.markedAt = held, now
	case shared.Includes(s.mark):
		s.asOf, s.mark, s.markedAt = s.markedAt, held, now
	}
	if s.asOf.IsZero() {
		return count, api.UnsharedSinceStart
	}
	return count, now.Sub(s.asOf).Seconds()
}
