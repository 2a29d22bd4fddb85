package sim

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
)

const maxDepots = 7

// harm rations the faults that take away what a disk had synced. No swarm can survive any amount
// of those, so in a history either one disk rots, or disks forget their past: any number of
// them at once, so long as no vote is lost with every disk that knew of it.
type harm struct {
	rotting           *disk
	superblockWounded bool
	diskGone          bool   // one has been replaced or destroyed
	absent            *depot // it stays away when the other faults end

	forgetting bool // in this history
	// forgotIn has, for each depot whose seat may have cast votes that its disk knows
	// nothing of, the newest epoch when that last happened.
	forgotIn map[string]uint64
	namesake *depot // a second machine under some depot's name
	depotOf  map[clock.WriterID]string
}

// noteIfOutdated works out from the history alone that a disk has cause to join again.
func (d *depot) noteIfOutdated() {
	if d.s.harm.depotOf == nil {
		d.s.harm.depotOf = map[clock.WriterID]string{}
	}
	d.s.harm.depotOf[d.replica.Store().Writer()] = d.Name
	d.disk.outdated = d.disk.outdated || d.lacksOwnWrites()
}

// lacksOwnWrites reports that another depot holds what some other disk wrote in this one's name.
func (d *depot) lacksOwnWrites() bool {
	return d.disk.mayBeOld && slices.ContainsFunc(d.s.depots, func(o *depot) bool {
		for writer, seq := range o.disk.applied {
			if d.s.harm.depotOf[writer] == d.Name && d.disk.applied[writer] < seq {
				return true
			}
		}
		return false
	})
}

// mustJoin reports that the disk has taken an earlier one's place, and has yet to make up for that.
func (k *disk) mustJoin() bool { return k.replaces && k.empty || k.outdated }

// forget notes that a depot's disk has ceased to speak for all that was done in its name.
func (s *swarm) forget(d *depot) {
	if s.harm.forgotIn == nil {
		s.harm.forgotIn = map[string]uint64{}
	}
	s.harm.forgotIn[d.Name] = max(s.model.newest().Number, uint64(len(s.decisions)))
	d.disk.mayBeOld = true
}

// forgetful reports whether a depot may have forgotten a vote on the successor of that epoch.
func (s *swarm) forgetful(name string, number uint64) bool { return s.harm.forgotIn[name] >= number }

// named returns the depot of that name, or nil if it has been destroyed.
func (s *swarm) named(name string) *depot {
	if i := slices.IndexFunc(s.depots, func(d *depot) bool { return d.Name == name }); i >= 0 {
		return s.depots[i]
	}
	return nil
}

// lacksAVoter reports whether one of an epoch's voters has been destroyed.
func (s *swarm) lacksAVoter(e *modelEpoch) bool {
	return slices.ContainsFunc(e.Voters, func(v epoch.Voter) bool { return s.named(v.Name) == nil })
}

// spareCopy reports whether the swarm could do without this depot's disk.
func (s *swarm) spareCopy(d *depot) bool {
	newest := s.model.newest()
	return newest != nil && len(newest.Voters) >= 3 &&
		slices.ContainsFunc(s.others(d), func(o *depot) bool { return o.disk.epoch == newest.Number })
}

// mayForget reports whether the swarm could do without what this depot's disk remembers.
func (s *swarm) mayForget(d *depot) bool { return s.survives(d, false) }

// mayDestroy reports whether it could do without the depot altogether.
func (s *swarm) mayDestroy(d *depot) bool { return s.spareCopy(d) && s.survives(d, true) }

// survives wants another disk to have the newest epoch, and every vote to be remembered.
func (s *swarm) survives(lost *depot, forGood bool) bool {
	newest := s.model.newest()
	hasNewest := func(o *depot) bool { return o.disk.epoch == newest.Number }
	if s.harm.namesake != nil || newest == nil || !slices.Contains(s.depots, lost) || !slices.ContainsFunc(s.others(lost), hasNewest) {
		return false
	}
	return !slices.ContainsFunc(s.model.epochs, func(e *modelEpoch) bool { return !s.remembers(e, lost, forGood) })
}

// remembers reports whether the vote on an epoch's successor could be neither forgotten nor left unfinished.
func (s *swarm) remembers(e *modelEpoch, lost *depot, forGood bool) bool {
	sound := 0
	for _, v := range e.Voters {
		switch d := s.named(v.Name); {
		case d == nil || d == lost:
		case d.disk.epoch > e.Number:
			return true // it knows the successor, and a quorum of those that have forgotten would need its vote
		case !s.forgetful(v.Name, e.Number):
			sound++
		}
	}
	if len(e.Voters) == 1 && sound == 0 {
		// A sole voter must hear of the successor from the first depot that it meets.
		return e.Voters[0].Name == lost.Name && !slices.ContainsFunc(s.others(lost), func(o *depot) bool { return o.disk.epoch <= e.Number })
	}
	if forGood || s.lacksAVoter(e) {
		return 2*sound > len(e.Voters) // the operator can vouch for these
	}
	return 2*sound >= len(e.Voters) // every quorum has one of these
}

func (s *swarm) replaceDisk(d *depot, k *disk, mark string) {
	if !s.mayForget(d) {
		return
	}
	s.tracef("%s: %s", d.Name, mark)
	s.marks[mark]++
	d.stop(true, s.spell())
	s.checkSomeDiskHasEach()
	d.disk, k.replaces, s.harm.diskGone = k, true, true
	s.noteForfeits()
	s.forget(d)
	s.lowerWhatIsOwed()
}

// lowerWhatIsOwed is for when a disk turns up that may lack what a majority had.
func (s *swarm) lowerWhatIsOwed() {
	for _, d := range s.depots {
		d.disk.owedEpoch = min(d.disk.owedEpoch, d.epochInEveryMajority())
		if d.run != nil {
			d.owed = d.owed.within(d.heldByTheSwarm())
		}
	}
}

func (s *swarm) wipe(d *depot) { s.replaceDisk(d, s.newDisk(), markWiped) }

// copyOf copies a running depot's folder, or returns nil if it is stopped or damaged.
func (s *swarm) copyOf(d *depot) *disk {
	if d.run == nil || d.disk.rotten {
		return nil
	}
	for _, w := range d.doubtful {
		w.copied, d.disk.copiedInDoubt = true, true
	}
	k := s.diskOf(d.disk.Clone())
	k.empty, k.mayBeOld, k.filesWounded = d.disk.empty, d.disk.mayBeOld, d.disk.filesWounded
	for _, writer := range d.disk.writers {
		for _, w := range s.model.writes[writer] {
			s.copied.Raise(w.last())
		}
	}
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
	if !from.awake() {
		return
	}
	addLists, err := from.backUp(&saved)
	if !from.answered(err) {
		return
	}
	k := s.newDisk()
	if _, err := backup.Restore(context.Background(), d.storeConfig(k), &saved); err != nil {
		s.failf("the backup of %s will not restore: %v", from.Name, err)
	}
	addLists(k)
	k.restored, k.durable = true, from.replica.Store().Clock()
	s.after(s.spell(), func() { s.replaceDisk(d, k, markRestored) })
}

// cloneAsNewcomer starts a new member from a copy of another's folder.
func (s *swarm) cloneAsNewcomer(d *depot) {
	if k := s.copyOf(d); k != nil && len(s.depots) < maxDepots && s.oneIn(2) {
		s.marks[markCloned]++
		s.addDepot(s.freshName(), k).start()
	}
}

// startNamesake runs a copy of a depot beside it, under the same name, until
// somebody notices.
func (s *swarm) startNamesake(d *depot) {
	k := s.copyOf(d)
	if k == nil || !s.mayForget(d) || !s.spareCopy(d) {
		return
	}
	s.marks[markNamesake]++
	s.harm.namesake = s.addDepot(d.Name, k)
	s.forget(d) // its seat may get votes that it knows nothing of
	s.forget(s.harm.namesake)
	s.harm.namesake.start()
	s.after(s.spell(), s.endNamesake)
}

func (s *swarm) endNamesake() {
	if s.harm.namesake != nil {
		s.destroy(s.harm.namesake)
		s.forget(s.harm.namesake)
		s.harm.namesake = nil
	}
}

func (s *swarm) destroy(d *depot) {
	s.tracef("%s is destroyed", d.Name)
	d.stop(true, 0)
	s.checkSomeDiskHasEach()
	s.depots, s.harm.diskGone = s.others(d), true
	s.noteForfeits()
}

// destroyWithHeir cuts two depots off together, and destroys one of them. What
// it wrote meanwhile must reach the swarm through the other.
func (s *swarm) destroyWithHeir(d *depot) {
	if !s.mayDestroy(d) {
		return
	}
	heir, together := pick(s, s.others(d)...), s.between(2*time.Second, 6*time.Second)
	s.partitionFor(together+s.spell(), d, heir)
	s.after(together, func() {
		if !s.mayDestroy(d) {
			return
		}
		s.marks[markDestroyed]++
		s.destroy(d)
		s.after(s.spell(), func() {
			if operator := pick(s, s.depots...); operator.awake() {
				s.tracef("%s removes %s", operator.Name, d.Name)
				_ = operator.replica.Front().RemoveMember(context.Background(), d.Name, true) // the swarm must do without
				operator.stepped()
			}
		})
	})
}
