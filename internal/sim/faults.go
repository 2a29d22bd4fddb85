package sim

import (
	"slices"
	"time"

	"tideline/internal/host"
	"tideline/internal/host/hosttest"
)

// faults is the state of those in force.
type faults struct {
	cuts     []*cut
	garbling int
	// ambushes wait for a depot to log a message, and then strike it.
	ambushes map[string]func(*depot)
}

// cut stalls what one set of machines sends to another.
type cut struct{ from, to []*hosttest.Node }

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
		kinds = append(kinds, s.flipBit, s.flipBit, s.flipBit, s.flipBit, s.flipBit, s.flipBit)
	case 2, 3:
		s.harm.forgetting = true
		kinds = append(kinds, s.wipe, s.wipe, s.restoreCopy, s.restoreCopy, s.restoreBackup, s.startTwin, s.destroyWithHeir)
	}
	kinds = slices.DeleteFunc(kinds, func(func(*depot)) bool { return s.oneIn(2) })
	kinds = append(kinds, s.isolate, s.crashAtStep)
	s.slowDisks = s.oneIn(2)

	// Most histories let the swarm form first, so that every depot is a voter.
	if !s.oneIn(5) {
		s.form()
	}
	s.repeat(pick(s, 700*time.Millisecond, 2*time.Second, 4*time.Second), func() { pick(s, kinds...)(pick(s, s.depots...)) })
	s.repeat(pick(s, 2*time.Second, 6*time.Second), func() { s.compact(pick(s, s.depots...)) })
}

// form waits for every depot to join, and for an epoch that names them.
func (s *swarm) form() {
	joined := func() bool {
		return !slices.ContainsFunc(s.depots, func(d *depot) bool {
			_, behind := d.replica.Store().Behind()
			return behind != nil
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

func nodes(depots ...*depot) (out []*hosttest.Node) {
	for _, d := range depots {
		out = append(out, d.Node)
	}
	return out
}

func names(nodes []*hosttest.Node) (out []string) {
	for _, n := range nodes {
		out = append(out, n.Name)
	}
	return out
}

func (s *swarm) others(not ...*depot) []*depot {
	return slices.DeleteFunc(slices.Clone(s.depots), func(d *depot) bool { return slices.Contains(not, d) })
}

// cutFor returns a way to end the cut early.
func (s *swarm) cutFor(spell time.Duration, from, to []*depot) (mend func()) {
	c := &cut{nodes(from...), nodes(to...)}
	s.tracef("cut %v -> %v for %v", names(c.from), names(c.to), spell)
	s.faults.cuts = append(s.faults.cuts, c)
	s.world.Cut(c.from, c.to)
	mend = func() {
		s.faults.cuts = slices.DeleteFunc(s.faults.cuts, func(o *cut) bool { return o == c })
		s.world.Heal()
		for _, o := range s.faults.cuts {
			s.world.Cut(o.from, o.to)
		}
	}
	s.after(spell, mend)
	return mend
}

func (s *swarm) partitionFor(spell time.Duration, side ...*depot) (mend func()) {
	rest := s.others(side...)
	out, in := s.cutFor(spell, side, rest), s.cutFor(spell, rest, side)
	return func() { out(); in() }
}

func (s *swarm) isolate(d *depot) { s.partitionFor(s.spell(), d) }

func (s *swarm) someWith(d *depot) []*depot {
	return append(slices.DeleteFunc(s.others(d), func(*depot) bool { return !s.oneIn(3) }), d)
}

func (s *swarm) split(d *depot) { s.partitionFor(s.spell(), s.someWith(d)...) }

func (s *swarm) cutOneWay(d *depot) {
	s.cutFor(s.spell(), s.someWith(d), s.someWith(pick(s, s.depots...)))
}

// cutPairs leaves a sparse graph, over which changes must be relayed.
func (s *swarm) cutPairs(*depot) {
	spell := 2 * s.spell()
	for i, a := range s.depots {
		for _, b := range s.depots[:i] {
			if s.oneIn(2) {
				s.cutFor(spell, []*depot{a}, []*depot{b})
				s.cutFor(spell, []*depot{b}, []*depot{a})
			}
		}
	}
}

func (s *swarm) flap(d *depot) {
	period := s.between(200*time.Millisecond, 3*time.Second)
	for i := range time.Duration(6) {
		s.after(i*period, func() { s.partitionFor(period/2, d) })
	}
}

// degrade makes a depot's links slow and lossy. Frames on different links then
// overtake one another by seconds.
func (s *swarm) degrade(d *depot) {
	d.Path.Loss, d.Path.Jitter = pick(s, 0.02, 0.2), s.between(0, time.Second)
	d.Path.DownlinkBytesPerSec = pick[int64](s, 2000, 20_000, 0)
	s.tracef("%s has a bad path: %+v", d.Name, d.Path)
	s.after(s.spell(), func() { d.Path = s.path })
}

// garbleRejoins stands for peers that serve wrong bytes. TLS guards the links,
// so nothing else that arrives is ever altered.
func (s *swarm) garbleRejoins(*depot) {
	s.faults.garbling++
	s.after(4*s.spell(), func() { s.faults.garbling-- })
}

func (s *swarm) garble(f host.Frame) host.Frame {
	if s.faults.garbling > 0 && f.Topic == host.TopicRejoin && len(f.Body) > 0 && s.rng.IntN(len(f.Body)+300) > 290 && s.oneIn(2) {
		f.Body = slices.Clone(f.Body)
		f.Body[s.rng.IntN(len(f.Body))] ^= 1 << s.rng.IntN(8)
	}
	return f
}

func (s *swarm) pause(d *depot) {
	s.tracef("%s is paused", d.Name)
	d.Pause()
	s.after(s.spell(), d.resume)
}

func (d *depot) resume() {
	if !d.Paused() {
		return
	}
	d.s.tracef("%s resumes", d.Name)
	d.ripening = nil
	if d.replica.Stats().Store.Failure != nil { // it has had no chance to recover
		d.disk.troubledTo = max(d.disk.troubledTo, d.s.now()+recoverWithin)
	}
	d.Resume()
}

func (s *swarm) jumpClock(d *depot) {
	far := pick(s, time.Second, time.Hour, 10*365*24*time.Hour)
	d.skew = s.between(-far, far)
	s.tracef("%s has its wall clock off by %v", d.Name, d.skew)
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

func (s *swarm) rivalProposers(d *depot) {
	for _, rival := range s.someWith(d) {
		s.after(s.between(0, 2*s.path.Delay), func() { s.compact(rival) })
	}
	s.compact(pick(s, s.depots...))
}

// ambush strikes the next depot to log the message, after a moment.
func (s *swarm) ambush(message string, within time.Duration, strike func(*depot)) {
	if s.faults.ambushes == nil {
		s.faults.ambushes = map[string]func(*depot){}
	}
	s.faults.ambushes[message] = func(d *depot) {
		delete(s.faults.ambushes, message)
		s.after(s.between(0, within), func() { strike(d) })
	}
}

// killProposer takes a depot out in the middle of a vote, and has another try.
func (s *swarm) killProposer(d *depot) {
	s.ambush(pick(s, logProposing, logFolded, logCommitted), pick(s, 0, 100*time.Millisecond+4*s.path.Delay), func(d *depot) {
		s.marks[markVoteInterrupted]++
		pick(s, s.crash, s.isolate, s.split)(d)
		for _, voter := range s.others(d) {
			if s.oneIn(3) {
				s.after(s.between(0, 100*time.Millisecond+4*s.path.Delay), func() { voter.stop(true, s.between(0, time.Second)) })
			}
		}
		s.after(s.between(0, 5*time.Second), func() { s.compact(pick(s, s.depots...)) })
	})
	s.compact(d)
}

// hideCommit is the hardest case for promise 2. A bare majority votes, and the
// first to count the votes is cut off with that knowledge. The other voters
// restart, one perhaps on an old disk, and meet the minority, who try again.
func (s *swarm) hideCommit(d *depot) {
	minority := s.others(d)
	s.rng.Shuffle(len(minority), func(i, j int) { minority[i], minority[j] = minority[j], minority[i] })
	minority = minority[:len(minority)/2]
	mend := s.partitionFor(10*time.Second, minority...)
	old := map[*depot]*disk{}
	for _, voter := range s.others(minority...) {
		if s.harm.forgetting {
			old[voter] = pick(s, s.copyOf(voter), s.copyOf(voter), s.newDisk())
		}
	}
	s.ambush(logCommitted, 0, func(knower *depot) {
		s.marks[markCommitHidden]++
		s.partitionFor(s.between(5*time.Second, 20*time.Second), knower)
		for _, voter := range s.others(append(minority, knower)...) {
			voter.stop(true, s.between(0, time.Second))
			if old[voter] != nil {
				s.replaceDisk(voter, old[voter], markRolledBack)
			}
		}
		mend()
		for _, wait := range []time.Duration{2 * time.Second, 6 * time.Second} {
			s.after(wait, func() { s.compact(pick(s, s.depots...)) })
		}
	})
	s.compact(d)
}

// overtakeRejoin leaves a depot behind, and compacts again while it fetches.
func (s *swarm) overtakeRejoin(d *depot) {
	s.partitionFor(s.between(2*time.Second, 8*time.Second), d)
	s.compact(pick(s, s.others(d)...))
	s.ambush(logFetching, 0, func(d *depot) {
		d.Path.DownlinkBytesPerSec = 3000
		s.after(s.spell(), func() { d.Path = s.path })
		s.compact(pick(s, s.others(d)...))
	})
}
