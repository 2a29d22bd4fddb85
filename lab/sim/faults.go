package sim

import (
	"math"
	"slices"
	"time"
)

// faults is the state of those in force.
type faults struct {
	cuts     []*cut
	garbling int
	// ambushes wait for a depot to log a message, and then strike it.
	ambushes map[string]func(*depot)
}

// startFaults gives the history a random half of the kinds. With all of them at
// once, little would get far enough to go wrong in an interesting way.
func (s *swarm) startFaults() {
	kinds := []func(*depot){
		s.isolate, s.split, s.cutOneWay, s.flap, s.degrade, s.garbleRejoins, s.pause, s.jumpClock,
		s.crash, s.crashAtStep, s.crashAtStep, s.crashAll, s.fillDisk, s.failDisk,
		s.failAtStep, s.failReads, s.torment, s.torment, s.cutPairs,
		s.rivalProposers, s.killProposer, s.hideCommit, s.overtakeRejoin, s.cloneAsNewcomer,
	}
	switch s.rng.IntN(5) {
	case 0, 1:
		kinds = append(kinds, s.damageDisk, s.damageDisk, s.damageDisk, s.damageDisk, s.damageDisk, s.damageDisk, s.punchHole, s.spoilOwnLog)
	case 2, 3:
		s.harm.forgetting = true
		kinds = append(kinds, s.wipe, s.wipe, s.wipeBesideLaggards, s.restoreCopy, s.restoreCopy, s.restoreBackup, s.startNamesake, s.destroyWithHeir)
	}
	kinds = slices.DeleteFunc(kinds, func(func(*depot)) bool { return s.oneIn(2) })
	kinds = append(append(kinds, s.isolate, s.crashAtStep), s.moreFaults...)
	if !s.homecomings.Off && s.homecomings.LeastRows > 0 {
		kinds = append(kinds, s.returnTogether, s.spoilHomecoming)
	}
	s.slowDisks = s.oneIn(2)

	// Most histories let the swarm form first, so that every depot is a voter. One that
	// is not on the roster cannot hold the swarm to its format, so an upgrade always does.
	if !s.oneIn(5) || s.upgrades {
		s.form()
	}
	if s.oneIn(3) {
		s.putAside()
	}
	s.repeat(pick(s, 700*time.Millisecond, 2*time.Second, 4*time.Second), func() { pick(s, kinds...)(pick(s, s.depots...)) })
	s.repeat(pick(s, 2*time.Second, 6*time.Second), func() { s.compact(pick(s, s.depots...)) })
}

// form waits for every depot to join, and for an epoch that names them.
func (s *swarm) form() {
	joined := func() bool {
		return !slices.ContainsFunc(s.depots, func(d *depot) bool {
			return !d.replica.Stats().Joined
		})
	}
	if !s.world.RunUntil(joined, settleWithin) {
		s.failf("the swarm did not form:%s", s.describe())
	}
	if err := s.compactAndWait(s.depots[0]); err != nil {
		s.failf("a swarm with no faults did not compact: %v%s", err, s.describe())
	}
}

func (s *swarm) compact(d *depot) {
	if d.awake() {
		s.tracef("%s is asked to compact", d.Name)
		d.compact(func(error) {})
	}
}

func (s *swarm) others(not ...*depot) []*depot {
	return slices.DeleteFunc(slices.Clone(s.depots), func(d *depot) bool { return slices.Contains(not, d) })
}

func (s *swarm) pause(d *depot) {
	s.tracef("%s is paused", d.Name)
	if !d.Paused() {
		d.pausedAt = s.now()
	}
	d.Pause()
	s.after(s.spell(), d.resume)
}

func (d *depot) resume() {
	if !d.Paused() {
		return
	}
	d.s.tracef("%s resumes", d.Name)
	d.ripening = nil
	// It has had no chance to recover from a disk fault that reached into the pause.
	if h := d.replica.Store().Health(); d.disk.troubled(d.pausedAt) && (h.Failure != nil || h.Overlay.Frozen > 0) {
		d.disk.troubledTo = max(d.disk.troubledTo, d.s.now()+recoverWithin)
	}
	d.Resume()
}

func (s *swarm) jumpClock(d *depot) {
	far := pick(s, time.Second, time.Hour, 10*365*24*time.Hour)
	d.skew = s.between(-far, far)
	if !s.oneIn(3) {
		s.after(s.spell(), d.mendClock)
	}
	s.wrongClockIn = math.MaxUint64
	s.tracef("%s has its wall clock off by %v", d.Name, d.skew)
}

func (d *depot) mendClock() {
	s := d.s
	s.tracef("%s has its wall clock mended", d.Name)
	d.skew = 0
	allRight := !slices.ContainsFunc(s.depots, func(o *depot) bool { return o.skew != 0 })
	if allRight && s.wrongClockIn == math.MaxUint64 {
		// The next epoch may have been proposed already.
		s.wrongClockIn = uint64(len(s.decisions)) + 1
	}
}

func (s *swarm) crash(d *depot) { d.stop(!s.oneIn(3), s.spell()) }

func (s *swarm) crashAll(*depot) {
	if s.oneIn(3) {
		for _, d := range s.depots {
			d.stop(true, s.between(0, 3*time.Second))
		}
	}
}

// crashAtStep picks the area first, so that rare steps are hit as often as common ones.
func (s *swarm) crashAtStep(d *depot) {
	d.disk.fuseArea = pick(s, append(areas, "snapshots", "")...)
	d.disk.fuse, d.disk.mild = 1+s.rng.IntN(pick(s, 4, 12, 40)), false
}

func (s *swarm) failAtStep(d *depot) {
	s.crashAtStep(d)
	d.disk.mild = true
	s.troubleFor(d.disk, s.spell())
}

// torment piles faults on one machine, so that each strikes while it is still
// recovering from the last.
func (s *swarm) torment(d *depot) {
	restart := func(powerCut bool) func(*depot) {
		return func(d *depot) { d.stop(powerCut, s.between(0, 100*time.Millisecond)) }
	}
	failWrite := func(d *depot) {
		d.disk.FailAt(1 + s.rng.IntN(3))
		s.troubleFor(d.disk, s.spell())
		d.serve(d.edit)
	}
	var at time.Duration
	for range 10 {
		at += s.between(0, pick(s, 10*time.Millisecond, 500*time.Millisecond))
		step := pick(s, restart(false), restart(false), restart(true), s.fillDisk, s.failDisk, s.failAtStep, s.crashAtStep, failWrite, s.compact)
		s.after(at, func() {
			step(d)
			d.serve(pick(s, d.edit, d.resend))
		})
	}
}

func (s *swarm) fillDisk(d *depot) {
	s.tracef("%s has a nearly full disk", d.Name)
	d.disk.SetCapacity(1 + d.disk.Used() + s.rng.Int64N(pick[int64](s, 1, 500, 5000)))
	s.troubleFor(d.disk, s.spell())
}

func (s *swarm) failDisk(d *depot) {
	s.tracef("%s has a failing disk", d.Name)
	pick(s, d.disk.FailAt, d.disk.FailAt, d.disk.FailFrom, func(int) { d.disk.FailSyncs() })(1 + s.rng.IntN(20))
	s.troubleFor(d.disk, s.spell())
}

func (s *swarm) failReads(d *depot) {
	s.tracef("%s has a disk that sometimes fails to read", d.Name)
	odds := pick(s, 3, 30)
	d.disk.readFails = func() bool { return s.oneIn(odds) }
	s.troubleFor(d.disk, s.spell())
}

func (s *swarm) troubleFor(k *disk, spell time.Duration) {
	k.beginTrouble()
	s.after(spell, func() { k.endTrouble(s.now()) })
}
