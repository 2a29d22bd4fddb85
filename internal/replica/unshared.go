package replica

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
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

// Unsent counts the changes made on this disk that no other has ever been known to hold, whichever start of the node made them,
// and says how old the oldest may be. What neighbours have said is not kept on disk: after a restart, all changes since the epoch count until one is met.
func (r *Replica) Unsent() (count uint64, seconds float64) {
	if r.manifest == nil {
		return 0, 0
	}
	return r.countUnshared(&r.sharing, r.store.OwnWriters(), r.stranded())
}

func (r *Replica) stranded() (count uint64) {
	for _, loss := range r.store.Repairs.Losses() {
		count += loss.Stranded
	}
	return count
}

// Unshared tells of this depot's changes that no depot in touch is known to hold. A disk that had them once may have
// been lost since, and a node that is cut off would not hear of it. So such a node counts all that its depot has ever written.
func (r *Replica) Unshared() (u api.Unshared) {
	if r.manifest == nil {
		return u
	}
	u.Alone = r.isOnlyDepot()
	u.Unsent, u.Seconds = r.Unsent()
	u.Changes, _ = r.countUnshared(new(sharing), r.store.OwnWriters(), r.stranded())
	if r.epochWasShared() && !u.Alone && !r.epochIsInTouch() {
		for writer, last := range r.store.WrittenBy(r.manifest.Cut, func(name string) bool { return name == r.cfg.Store.Name }) {
			u.Changes += r.store.CountChanges(writer, 0, last)
		}
	}
	u.Changes = max(u.Changes, u.Unsent)
	return u
}

// epochWasShared is false for a sole voter, which makes epochs that nobody else has.
func (r *Replica) epochWasShared() bool { return len(r.manifest.Voters) > 1 }

// epochIsInTouch reports whether a neighbour has this node's epoch or a later one.
func (r *Replica) epochIsInTouch() bool {
	return slices.ContainsFunc(r.company.Neighbours(), func(n mesh.Neighbour) bool { return n.Epoch == r.epoch || n.Epoch.Number > r.epoch.Number })
}

// onlyHere adds other depots' changes that no neighbour is known to hold. If their own disks have gone, these are the last copies.
func (r *Replica) onlyHere() api.Unshared {
	u := r.Unshared()
	if r.manifest == nil || r.leaf != nil {
		return u
	}
	own := r.store.OwnChanges()
	others := slices.DeleteFunc(slices.Sorted(maps.Keys(r.store.BeyondCut())), func(w clock.WriterID) bool { return own[w] > 0 })
	r.relaying.shared = nil // the neighbour that had them may be the very depot that made them, and have gone since
	relayed, seconds := r.countUnshared(&r.relaying, others, r.store.Repairs.Unlisted())
	u.Relayed, u.Seconds = relayed, max(u.Seconds, seconds)
	return u
}

func (r *Replica) isOnlyDepot() bool {
	isOther := func(m roster.Member) bool { return m.Name != r.cfg.Store.Name && m.Belongs() }
	return !r.members.Unread() && !slices.ContainsFunc(r.members.List(), isOther)
}

// countUnshared adds some writers' unshared changes to those that are stranded, and says how old the oldest may be.
func (r *Replica) countUnshared(s *sharing, writers []clock.WriterID, stranded uint64) (count uint64, seconds float64) {
	now, alone := r.host.Now(), r.isOnlyDepot()
	held, shared := clock.Vector{}, clock.Vector{}
	for _, writer := range writers {
		known, last := s.shared[writer], r.store.Seq(writer)
		if r.epochWasShared() || alone {
			known = max(known, r.manifest.Cut[writer])
		}
		inDoubt := int(max(last, known) - known)
		acked := sort.Search(inDoubt, func(i int) bool {
			return !r.ackedByAnother(clock.Dot{Writer: writer, Seq: known + clock.Seq(i) + 1})
		})
		held[writer], shared[writer] = last, known+clock.Seq(acked)
		count += r.store.CountChanges(writer, shared[writer], last)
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
