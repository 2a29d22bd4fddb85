package sim

import "time"

// Chance alone would seldom strike in the few milliseconds that matter to a vote
// or a rejoin. These faults wait for the moment.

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

// wipeBesideLaggards cuts off as many depots as can be spared, and compacts without them.
// Then one of the others loses its disk, and can reach only them. With it they may be a majority.
func (s *swarm) wipeBesideLaggards(d *depot) {
	laggards := s.others(d)
	s.rng.Shuffle(len(laggards), func(i, j int) { laggards[i], laggards[j] = laggards[j], laggards[i] })
	laggards = laggards[:len(laggards)/2]
	mend := s.partitionFor(10*time.Second, laggards...)
	strike := func() {
		if !s.mayForget(d) {
			return
		}
		s.marks[markWipedBesideLaggards]++
		s.wipe(d)
		s.partitionFor(s.between(5*time.Second, 20*time.Second), append(laggards, d)...)
		mend()
		d.start()
	}
	// By then a second depot has the epoch, and the laggards have yet to notice the cut.
	s.ambush(logSwapped, 0, func(*depot) { s.after(time.Second, strike) })
	s.compact(d)
}
