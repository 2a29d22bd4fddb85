package sim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
)

const maxDepots = 7

// harm rations the faults that take away what a disk had synced. No swarm can
// survive any amount of those, so a history keeps to the documented bounds:
// either one disk rots, or disks forget their past, one at a time.
type harm struct {
	rotting           *disk
	superblockWounded bool

	forgetting bool // in this history
	// forgetful is the last disk to have replaced another, when forgotIn was
	// the newest epoch.
	forgetful *disk
	forgotIn  uint64
	twin      *depot // a second machine under some depot's name
}

// spareCopy reports whether the swarm could do without this depot's disk.
func (s *swarm) spareCopy(d *depot) bool {
	newest := s.model.newest()
	return newest != nil && len(newest.Voters) >= 3 &&
		slices.ContainsFunc(s.others(d), func(o *depot) bool { return o.disk.epoch == newest.Number })
}

// mayForget reports whether the swarm has got over the last such loss: all have
// left the epoch whose votes were lost, and every voter is back in its seat.
func (s *swarm) mayForget(d *depot) bool {
	if s.harm.twin != nil || !slices.Contains(s.depots, d) || !s.spareCopy(d) ||
		slices.ContainsFunc(s.depots, func(o *depot) bool { return s.harm.forgotIn > 0 && o.disk.epoch <= s.harm.forgotIn }) {
		return false
	}
	return !slices.ContainsFunc(s.model.newest().Voters, func(v epoch.Voter) bool {
		return !slices.ContainsFunc(s.depots, func(o *depot) bool { return slices.Contains(o.disk.writers, v.Writer) })
	})
}

func (s *swarm) replaceDisk(d *depot, k *disk, mark string) {
	if !s.mayForget(d) {
		return
	}
	s.tracef("%s: %s", d.Name, mark)
	s.marks[mark]++
	d.stop(true, s.spell())
	s.waiveCatchUp()
	d.disk, k.replaces = k, true
	s.harm.forgetful, s.harm.forgotIn = k, s.model.newest().Number
}

// waiveCatchUp is for when a disk turns up that lacks what all the others had.
func (s *swarm) waiveCatchUp() {
	for _, d := range s.depots {
		d.disk.owedEpoch = 0
		if d.run != nil {
			d.owed = catchUp{}
		}
	}
}

func (s *swarm) wipe(d *depot) { s.replaceDisk(d, s.newDisk(), markWiped) }

// copyOf copies a running depot's folder, or returns nil if that would be out of
// bounds: its log has just failed, and may hold a change whose number will be
// used again; or its epoch has one voter, whom no quorum can outvote.
func (s *swarm) copyOf(d *depot) *disk {
	if d.run == nil || d.disk.rotten || d.replica.Stats().Store.Failure != nil || d.disk.epoch > 0 && len(d.outlook().epoch.Voters) == 1 {
		return nil
	}
	k := s.diskOf(d.disk.Clone())
	k.empty = d.disk.empty
	return k
}

func (s *swarm) restoreCopy(d *depot) {
	if k := s.copyOf(d); k != nil {
		s.after(s.spell(), func() { s.replaceDisk(d, k, markRolledBack) })
	}
}

func (s *swarm) restoreBackup(d *depot) {
	var saved bytes.Buffer
	from := pick(s, s.depots...)
	if !from.awake() || !from.answered(from.replica.Front().Backup(context.Background(), &saved)) {
		return
	}
	k := s.newDisk()
	if _, err := backup.Restore(context.Background(), d.storeConfig(k), &saved); err != nil {
		s.failf("the backup of %s will not restore: %v", from.Name, err)
	}
	k.empty, k.durable = false, from.replica.Store().Clock()
	s.after(s.spell(), func() { s.replaceDisk(d, k, markRestored) })
}

// cloneAsNewcomer starts a new member from a copy of another's folder.
func (s *swarm) cloneAsNewcomer(d *depot) {
	if k := s.copyOf(d); k != nil && len(s.depots) < maxDepots && s.oneIn(2) {
		s.marks[markCloned]++
		s.addDepot(s.freshName(), k).start()
	}
}

// startTwin runs a copy of a depot beside it, under the same name, until
// somebody notices.
func (s *swarm) startTwin(d *depot) {
	k := s.copyOf(d)
	if k == nil || !s.mayForget(d) {
		return
	}
	s.marks[markTwin]++
	s.harm.twin = s.addDepot(d.Name, k)
	s.harm.forgetful = d.disk // its seat may get votes that it knows nothing of
	s.harm.twin.start()
	s.after(s.spell(), s.endTwin)
}

func (s *swarm) endTwin() {
	if s.harm.twin != nil {
		s.destroy(s.harm.twin)
		s.harm.twin, s.harm.forgotIn = nil, s.model.newest().Number
	}
}

func (s *swarm) destroy(d *depot) {
	s.tracef("%s is destroyed", d.Name)
	d.stop(true, 0)
	s.depots = s.others(d)
}

// destroyWithHeir cuts two depots off together, and destroys one of them. What
// it wrote meanwhile must reach the swarm through the other.
func (s *swarm) destroyWithHeir(d *depot) {
	if !s.mayForget(d) {
		return
	}
	heir, together := pick(s, s.others(d)...), s.between(2*time.Second, 6*time.Second)
	s.partitionFor(together+s.spell(), d, heir)
	s.after(together, func() {
		if !s.mayForget(d) {
			return
		}
		s.marks[markDestroyed]++
		s.destroy(d)
		s.harm.forgetful, s.harm.forgotIn = d.disk, s.model.newest().Number
		s.after(s.spell(), func() {
			if operator := pick(s, s.depots...); operator.awake() {
				s.tracef("%s removes %s", operator.Name, d.Name)
				_ = operator.replica.Front().RemoveMember(context.Background(), d.Name, true) // the swarm must do without
				operator.stepped()
			}
		})
	})
}
