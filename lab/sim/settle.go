package sim

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const (
	// settleWithin is promise 5's bound.
	settleWithin = 60 * time.Second
	// tidyWithin allows for a fetcher that died, which holds an old epoch on its
	// source's disk for a minute, and for the sweep after that.
	tidyWithin = 100 * time.Second
)

// settle ends every fault, and requires the swarm to converge, to compact once
// more, and to tidy its disks.
func (s *swarm) settle() {
	s.heal()
	owed := clock.Vector{}
	for _, d := range s.depots {
		if d.observe(); !d.disk.rotten {
			owed.Merge(d.clock)
		}
	}
	s.settleWithoutOne()
	s.awaitConvergence()
	if final := s.depots[0].replica.Store().Clock(); !final.Includes(owed) {
		s.failf("promise 1: the swarm converged without %v", owed.Beyond(final).Dots())
	}
	s.accountDamage(s.depots[0].replica.Store().Clock())
	s.audit()

	s.compactAtLast()
	s.await("promise 5: the swarm did not converge after its last compaction", s.converged)
	began := s.now()
	s.awaitEach(settleWithin, "old history did not leave the disks", (*depot).holdsNoOldHistory)
	s.awaitEach(began+tidyWithin-s.now(), "old epochs did not leave the disks", (*depot).holdsNoOldEpoch)
	s.await("promise 5: the swarm did not stay converged", s.converged)
	s.audit()
	s.checkLapsedAreListed()
	superseded := s.checkSupersededAreKept()
	s.accountDisputes()
	if err := s.outliveDeadlines(s.depots[0].clock, superseded); err != nil {
		s.failRule(err)
	}
	for _, d := range s.depots {
		s.marks.count(d.replica.Stats())
	}
}

// awaitConvergence allows for one thing. An epoch may be known only to a depot that was then
// destroyed, and most of the rest have restarted. They must still agree with
// one another in time, and all ask for the operator; then they must reach that very epoch.
func (s *swarm) awaitConvergence() {
	const otherwise = "promise 5: the swarm did not converge"
	deadline := s.now() + settleWithin
	if s.waiveIfNeeded() {
		deadline = s.now() + settleWithin
	}
	s.awaitFor(deadline-s.now(), otherwise, func() bool {
		lost := s.model.newest().Number
		return s.converged() ||
			s.now() >= deadline && s.convergedOn(lost-1) && s.lacksQuorum(lost-1) && s.allAskForVouching()
	})
	if !s.converged() {
		s.vouchAndCompact(s.depots[0])
		s.await(otherwise+" after vouching", s.converged)
	}
}

// waiveIfNeeded plays the operator if a voter has been destroyed, and so many have lost their disks that the
// rest are no majority. That happens when it is destroyed before another's replacement has caught up.
// The empty and outdated disks must raise the alarm, and must not have served. The operator then lets in as few as make a majority.
func (s *swarm) waiveIfNeeded() (waived bool) {
	if !s.lacksAVoter(s.model.newest()) {
		return false
	}
	voters := s.model.newest().Voters
	var joining []*depot
	sound := 0
	for _, d := range s.depots {
		if epoch.Seat(voters, d.Name) < 0 {
			continue
		}
		if d.disk.mustJoin() {
			joining = append(joining, d)
		} else {
			sound++
		}
	}
	if len(joining) == 0 || 2*sound > len(voters) {
		return false
	}
	// A disk may have caught up, though no client has asked it yet.
	s.await("an empty or old disk neither joins nor asks for the operator", func() bool {
		joining = slices.DeleteFunc(joining, func(d *depot) bool {
			if d.get(); !d.disk.mustJoin() {
				sound++
			}
			return !d.disk.mustJoin()
		})
		return 2*sound > len(voters) || !slices.ContainsFunc(joining, func(d *depot) bool { return !d.asksFor("--join-without-majority") })
	})
	for _, d := range joining {
		if 2*sound <= len(voters) && !s.forgetful(d.Name, s.model.newest().Number) {
			s.waive(d)
			sound++
			waived = true
		}
	}
	return waived
}

// waive follows the runbook. The disk has been named by an epoch, so it has forgotten no vote since.
func (s *swarm) waive(d *depot) {
	s.tracef("%s is told to join without a majority", d.Name)
	s.marks[markWaived]++
	d.waived, d.disk.owedEpoch = true, 0
	d.stop(false, 0)
	d.start()
	s.await("a waived disk does not serve", func() bool {
		d.get()
		return !d.disk.mustJoin()
	})
	d.vouch()
}

// lacksQuorum works out from the history alone that an epoch's voters may need vouching: one has been
// destroyed, and half have stopped since the epoch named them. The replicas' word will not do, for a voter
// that abstained for no reason would excuse itself.
func (s *swarm) lacksQuorum(number uint64) bool {
	e := s.model.epochs[number-1]
	running := 0
	for _, v := range e.Voters {
		if d := s.named(v.Name); d != nil && d.writer == v.Writer {
			running++
		}
	}
	return s.lacksAVoter(e) && 2*running <= len(e.Voters)
}

func (s *swarm) allAskForVouching() bool {
	return !slices.ContainsFunc(s.depots, func(d *depot) bool {
		votes := d.replica.Status(false).Compaction
		return !d.asksFor("members vouch") || votes.Promised >= votes.Needed
	})
}

func (d *depot) asksFor(remedy string) bool {
	return slices.ContainsFunc(d.replica.Status(false).Alarms, func(alarm string) bool { return strings.Contains(alarm, remedy) })
}

func (s *swarm) heal() {
	s.tracef("all faults end")
	s.endNamesake()
	s.settling, s.faults, s.healedAt = true, faults{}, s.now()
	s.world.Heal()
	if !slices.ContainsFunc(s.depots, func(d *depot) bool { return !d.DialOnly }) {
		s.depots[0].DialOnly = false // the last hub was destroyed, so the operator opens a port
	}
	for _, d := range s.depots {
		d.Path, d.disk.fuse = s.path, 0
		for d.disk.faults > 0 {
			d.disk.endTrouble(s.now())
		}
		d.resume()
		d.start()
	}
}

func (s *swarm) await(otherwise string, done func() bool) { s.awaitFor(settleWithin, otherwise, done) }

// awaitEach does not need all depots to be done at once, as a timer may start new epochs.
func (s *swarm) awaitEach(patience time.Duration, otherwise string, done func(*depot) bool) {
	left := slices.Clone(s.depots)
	s.awaitFor(patience, otherwise, func() bool {
		left = slices.DeleteFunc(left, done)
		return len(left) == 0
	})
}

func (s *swarm) awaitFor(patience time.Duration, otherwise string, done func() bool) {
	for limit := s.now() + patience; !done(); s.world.Run(250 * time.Millisecond) {
		if s.now() >= limit {
			s.failf("%s:%s", otherwise, s.describe())
		}
		if s.settling {
			s.mendGivenUpFiles()
		}
	}
}

// converged reports that all depots are current and sound, on the newest epoch,
// with the same changes.
func (s *swarm) converged() bool { return s.convergedOn(s.model.newest().Number) }

// areLevel reports that some depots are current on an epoch, with the same changes, and with none stranded.
func (s *swarm) areLevel(depots []*depot, number uint64) bool {
	first := depots[0].replica.Store().Clock().Fingerprint()
	return !slices.ContainsFunc(depots, func(d *depot) bool {
		return d.jobs.abandon != nil || d.disk.epoch != number || d.replica.Store().Clock().Fingerprint() != first || d.replica.Status(false).Stale || d.holdsStranded()
	})
}

func (s *swarm) convergedOn(number uint64) bool {
	return s.areLevel(s.depots, number) && s.disputesAreOver() && !slices.ContainsFunc(s.depots, func(d *depot) bool {
		// Reading everything shows the depot any rot that its scrub has yet to reach.
		if !d.disk.rotten {
			return false
		}
		owes, _ := d.replica.Front().OwesAny(context.Background()) // any other trouble fails the reads that follow
		return owes || d.replica.Store().Repairs.Verify(context.Background()) != nil
	})
}

// compactAtLast may need the operator to vouch for disks, but only if a voter has been destroyed.
func (s *swarm) compactAtLast() {
	operator := pick(s, s.depots...)
	err := s.compactAndWait(operator)
	if err == nil {
		return
	}
	number := s.model.newest().Number
	if !s.lacksQuorum(number) {
		s.failf("the healed swarm cannot compact by itself: %v%s", err, s.describe())
	}
	s.await("promise 5: the swarm did not stay converged", s.converged)
	s.awaitEach(settleWithin, "compaction has no quorum, and a depot does not say so", func(d *depot) bool {
		return d.replica.Status(false).Compaction.Stalled || d.disk.epoch > number
	})
	s.vouchAndCompact(operator)
}

// vouchAndCompact vouches truthfully. That may commit an old proposal, which seats a disk that had forgotten
// a vote, and under a writer that has stopped. The disk has forgotten nothing of the new epoch, so it is vouched for then.
func (s *swarm) vouchAndCompact(operator *depot) {
	s.marks[markVouched]++
	var passedOver []*depot
	for _, d := range s.depots {
		if s.forgetful(d.Name, s.oldestEpoch()) {
			passedOver = append(passedOver, d)
		} else {
			d.vouch()
		}
	}
	s.world.Run(2 * time.Second)
	err := s.compactAndWait(operator)
	if err == nil {
		return
	}
	number := s.oldestEpoch()
	nowSound := func(d *depot) bool { return !s.forgetful(d.Name, number) }
	if !slices.ContainsFunc(passedOver, nowSound) || !s.lacksQuorum(number) {
		s.failf("the healed swarm cannot compact: %v%s", err, s.describe())
	}
	s.vouchAndCompact(operator)
}

func (d *depot) vouch() {
	if err := d.replica.Front().Vouch(context.Background(), d.Name); err != nil {
		d.s.failf("vouch for %s: %v", d.Name, err)
	}
}

func (s *swarm) compactAndWait(d *depot) error {
	s.tracef("%s must compact", d.Name)
	outcome, answered := errors.New("no answer"), false
	d.compact(func(err error) { outcome, answered = err, true })
	s.world.RunUntil(func() bool { return answered }, 2*settleWithin)
	return outcome
}

func (d *depot) holdsNoOldEpoch() bool {
	st := d.replica.Store()
	id, _ := st.Epoch()
	return !slices.ContainsFunc(st.Shelf().Held(), func(held epoch.ID) bool { return held.Number < id.Number })
}

// holdsNoOldHistory reports that the disk has no changes that the newest epoch covers.
func (d *depot) holdsNoOldHistory() bool {
	st := d.replica.Store()
	_, m := st.Epoch()
	inOwnLog := slices.ContainsFunc(d.disk.filesIn("ledger"), func(name string) bool { return !inLog(name) && path.Ext(name) != ".stray" })
	return !m.Cut.Includes(st.Clock()) || !inOwnLog && st.Health().Overlay.Entries == 0
}

func (s *swarm) describe() string {
	var b strings.Builder
	for _, d := range s.depots {
		status, st := d.replica.Status(false), d.replica.Store()
		_, behind := st.Behind()
		fmt.Fprintf(&b, "\n\t%s: %s on %d, clock %s, peers %v, voters %v, votes %+v, shelf %v, own-writes log %v, overlay %+v, behind %t, alarms %q",
			d.Name, status.State, status.Epoch.Number, status.Clock[:6], status.Neighbours, status.Voters, status.Compaction,
			st.Shelf().Held(), d.disk.filesIn("ledger"), st.Health().Overlay, behind != nil, status.Alarms)
		if status.Rejoin != nil {
			fmt.Fprintf(&b, ", %s %d/%d", status.Rejoin.Phase, status.Rejoin.RangesDone, status.Rejoin.RangesTotal)
		}
	}
	return b.String()
}

// audit reads everything on every depot of a converged swarm.
func (s *swarm) audit() {
	var docs []api.Doc
	var entries []api.QuarantineEntry
	for _, d := range s.depots {
		d.observe()
		var scanned, listed bool
		docs, scanned = d.scan()
		entries, listed = d.quarantine()
		if !scanned || !listed {
			s.failf("promise 5: %s is current, yet does not answer", d.Name)
		}
		d.digest()
		d.watch()
	}
	s.account(s.depots[0].clock, docs, entries)
}
