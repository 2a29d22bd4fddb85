package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// settled returns three voters, whose every writer an epoch holds.
func (s *swarm) settled() (a, b, c *depot) {
	a, b, c = s.three()
	s.mustCompact(a)
	s.await("the swarm did not converge", s.converged)
	s.world.Run(5 * time.Second)
	return a, b, c
}

// writeNotes creates some documents at once, so that they all stay in one segment of the log.
func (d *depot) writeNotes(n int) (writes []*storedWrite) {
	for range n {
		key := fmt.Sprint(plain, "note", len(d.s.clients.requests))
		r := &request{edits: []api.Edit{{Op: api.Put, Key: key, Doc: []byte(`{"a":` + d.s.token() + `}`)}}}
		d.s.clients.requests = append(d.s.clients.requests, r)
		d.mustSend(r)
		writes = append(writes, d.disk.writes[len(d.disk.writes)-1])
	}
	return writes
}

func (d *depot) mustRead(w *storedWrite, want api.Code) {
	_, _, err := d.replica.Front().Get(context.Background(), w.request.edits[0].Key)
	if code := api.CodeOf(err); code != want {
		d.s.failf("%s answers a read of %v with %q, and should with %q", d.Name, w.request, code, want)
	}
}

func (d *depot) mustList(lost, stranded uint64) {
	d.s.await(fmt.Sprintf("%s does not list %d writes as lost and %d as stranded", d.Name, lost, stranded), func() bool {
		losses := d.replica.Status(false).Losses
		return len(losses) == 1 && losses[0].Lost == lost && losses[0].Stranded == stranded
	})
}

func TestTheLastWriteOutlivesAPowerCutAndItsPlaceInTheLog(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.settled()
		s.partitionFor(forGood, a)
		last := a.writeNotes(3)[2]
		a.stop(true, forGood)
		s.erase(a, last, false)
		a.start()
		s.world.Run(5 * time.Second)
		if a.mustRead(last, ""); !a.disk.alarmed {
			s.failf("a raised no alarm")
		}
	})
}

func TestAHoleIsFilledOnlyOnceEveryMemberHasHadItsTime(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		mendA, mendC := s.partitionFor(forGood, a), s.partitionFor(forGood, c)
		writes := a.writeNotes(5)
		a.stop(true, forGood)
		s.erase(a, writes[1], true)
		a.start()
		s.world.Run(5 * time.Second)
		a.mustRead(writes[0], "")
		a.mustRead(writes[4], api.CodeRepairing)
		a.writeNotes(1)
		if unshared := a.replica.Stats().Unsent; unshared < 7 { // two notes, three stranded, and the new writer's name and report
			s.failf("a counts only %d changes as unshared", unshared)
		}

		mendA()
		b.mustList(1, 3)
		s.world.Run(answerWithin - 5*time.Second)
		b.mustList(1, 3)
		b.mustList(1, 0)
		mendC()
		c.mustList(1, 0)
		s.await("the swarm did not converge", s.converged)
		c.mustRead(writes[4], "")

		// The alarm outlasts restarts and compactions.
		s.mustCompact(b)
		for _, d := range s.depots {
			d.restart(true)
			d.mustList(1, 0)
		}
	})
}

// holeThatOneDepotHolds returns once a has reported the hole to b. C has the lost write, and is cut off.
func (s *swarm) holeThatOneDepotHolds() (b *depot, writes []*storedWrite, mendC func()) {
	a, b, c := s.settled()
	mendA, mendC := s.partitionFor(forGood, a), s.partitionFor(forGood, c)
	writes = a.writeNotes(2)
	c.feedFrom(a)
	writes = append(writes, a.writeNotes(3)...)
	a.stop(true, forGood)
	s.erase(a, writes[1], true)
	a.start()
	mendA()
	b.mustList(1, 3)
	s.mustCompactBy(a, b)
	return b, writes, mendC
}

func TestAHoleWaitsForTheOnlyDepotThatHoldsIt(t *testing.T) {
	script(t, func(s *swarm) {
		b, writes, mendC := s.holeThatOneDepotHolds()
		mendC()
		s.await("the alarm stayed, though nothing was lost", func() bool { return s.converged() && len(b.replica.Status(false).Losses) == 0 })
		for _, w := range writes {
			b.mustRead(w, "")
		}
	})
}

func TestALostWriteIsListedOnceItsFileCanBeReadAgain(t *testing.T) {
	script(t, func(s *swarm) {
		_, _, mendC := s.holeThatOneDepotHolds()
		c := s.depots[2]
		s.world.Run(time.Minute)
		mendC()
		if !s.world.RunUntil(func() bool { return len(c.disk.givenUpFiles()) > 0 }, settleWithin) {
			s.failf("the fault did not strike")
		}
		s.damageFile(c, c.disk.givenUpFiles()[0], unreadable)
		s.harm.rotting = s.depots[0].disk // whose losses the last audit counts
		s.world.Run(time.Minute)
		if len(c.disk.givenUpFiles()) == 0 || s.marks[markRecovered] > 0 {
			s.failf("c has done with a file that it cannot read")
		}
		if !s.areLevel(s.depots, c.disk.epoch) {
			s.failf("the depots are not level while the sector stays bad:%s", s.describe())
		}
		s.heal()
		s.await("the write was not listed", func() bool { return s.converged() && s.marks[markRecovered] > 0 })
	})
}

func TestALostWriteIsListedIfItsOnlyHolderComesTooLate(t *testing.T) {
	script(t, func(s *swarm) {
		b, writes, mendC := s.holeThatOneDepotHolds()
		s.world.Run(time.Minute)
		b.mustRead(writes[4], "")
		mendC()
		s.await("the write was not listed", func() bool { return s.converged() && s.marks[markRecovered] > 0 })
		b.observe()
		if entries, _ := b.quarantine(); len(entries) != 1 || string(entries[0].Doc) != string(writes[1].request.edits[0].Doc) {
			s.failf("the quarantine has %+v", entries)
		}
	})
}

// mustCompactBy has a bare majority compact, of which the first has restarted.
func (s *swarm) mustCompactBy(restarted, other *depot) {
	s.await("it did not become current", func() bool { return !restarted.replica.Status(false).Stale })
	if err := restarted.replica.Front().Vouch(context.Background(), restarted.Name); err != nil {
		s.failf("vouch for %s: %v", restarted.Name, err)
	}
	s.mustCompact(other)
}

// A history once found a node that went on refusing writes after this, until it was restarted.
func TestADepotThatLosesItsOwnWritesWhileRunningGoesOnWriting(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.settled()
		mend := s.partitionFor(forGood, a)
		a.writeNotes(3)
		if err := a.replica.Store().Checkpoint(context.Background()); err != nil {
			s.failf("checkpoint: %v", err)
		}
		later := a.writeNotes(1)[0]
		for _, name := range a.disk.filesIn("ledger") {
			if !inLog(name) {
				s.damageFile(a, name, vanished)
			}
		}
		s.flipIn(a, "overlay/0")
		_ = a.replica.Store().Repairs.Verify(context.Background()) // so that it knows before any peer asks
		mend()
		s.await("a took no new writer", func() bool { return a.replica.Store().Writer() != a.writer })
		s.await("the swarm did not converge", s.converged)
		fresh := a.writeNotes(1)[0]
		s.await("the swarm did not converge", s.converged)
		b.mustRead(later, "")
		b.mustRead(fresh, "")
	})
}

func TestADamagedDepotThatIsAloneDoesNotDenyAWriteThatLostItsCause(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.settled()
		mend := s.partitionFor(forGood, a)
		key := b.writeNotes(1)[0].request.edits[0].Key
		a.feedFrom(b)
		a.mustSend(&request{edits: []api.Edit{{Op: api.Patch, Key: key, Doc: []byte(`{"b":` + s.token() + `}`)}}})
		edit, other := a.disk.writes[len(a.disk.writes)-1], a.writeNotes(1)[0]
		a.stop(true, forGood)
		s.erase(a, edit, false) // its fsync covered b's change too, which has no second copy here
		a.start()
		s.world.Run(5 * time.Second)
		a.mustRead(other, "")
		a.mustRead(edit, api.CodeRepairing)
		if _, answered := a.scan(); answered {
			s.failf("a scan passed over the document")
		}
		mend()
		s.await("the swarm did not converge", s.converged)
		a.mustRead(edit, "")
	})
}

// A depot folds its unshared writes, accepts the result, and then loses one of them from its log.
func TestAHoleIsNotFilledWhileACandidateHoldsIt(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		writes, _, mend := s.acceptUnheard(a, b, c)
		a.stop(true, forGood)
		s.erase(a, writes[1], true)
		a.start()
		mend()
		s.await("the swarm did not converge", s.converged)
		s.mustCompact(a)
		s.await("the swarm did not converge", s.converged)
		b.mustRead(writes[2], "")
	})
}

// Stranded writes are in the own-writes log alone, so its two files are all their copies.
func TestStrandedWritesThatLoseBothCopiesAreCounted(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.settled()
		mend := s.partitionFor(forGood, a)
		writes := a.writeNotes(4)
		a.stop(true, forGood)
		s.erase(a, writes[1], true)
		a.start()
		a.stop(true, forGood)
		for _, name := range a.disk.filesIn("ledger") {
			if !inLog(name) {
				s.damageFile(a, name, vanished)
			}
		}
		a.start()
		s.world.Run(5 * time.Second)
		a.read(writes[3].request.edits[0].Key)
		mend()
		s.await("b does not count the lost writes", func() bool {
			losses := b.replica.Status(false).Losses
			return len(losses) == 1 && losses[0].Lost >= 3
		})
	})
}

// An epoch names a new disk before it has caught up, and then a second disk of the three is lost.
func TestTwoEmptyDisksOfThreeJoinOnceEveryVoterIsInTouch(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		mend := s.partitionFor(forGood, b)
		s.wipe(c)
		c.start()
		s.world.Run(30 * time.Second)
		c.stop(true, forGood)
		mend()
		for _, d := range []*depot{a, b} {
			s.await("the rest did not catch up", func() bool { return !d.replica.Status(false).Stale })
		}
		s.mustCompact(a)
		s.await("b did not adopt the epoch", func() bool { return b.disk.epoch == a.disk.epoch })
		s.partitionFor(forGood, b)
		s.world.Run(time.Second)
		c.start()
		s.await("c did not fetch the epoch", func() bool { return c.disk.epoch == a.disk.epoch })
		s.wipe(b)
		s.heal()
		s.awaitConvergence()
		if s.marks[markWaived] != 0 {
			s.failf("%d disks needed a waiver", s.marks[markWaived])
		}
	})
}

// The depot reports a loss, gets the write back, says so, and then loses that last word.
func TestAReportOfStrandedWritesDoesNotOutliveThem(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.settled()
		stale := roster.Loss{Report: &roster.Report{Round: 1, Lost: 1, Stranded: 2}}
		if _, err := a.replica.Store().WriteSystem(roster.LossPatch(a.Name, roster.Writer(a.writer), stale)); err != nil {
			s.failf("report: %v", err)
		}
		b.mustList(1, 0)
	})
}

func TestWatchersHearOfAClaimThatLostWhileTheDiskCouldNotBeRead(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, c := s.settled()
		a.restart(false) // to empty its caches
		s.await("the swarm did not converge", s.converged)
		for _, d := range s.depots {
			s.partitionFor(forGood, d)
		}
		claim := func(d *depot, key, alongWith string) {
			d.mustSend(&request{edits: []api.Edit{
				{Op: api.Put, Key: contested + key, Doc: []byte(`{"a":` + s.token() + `}`), IfAbsent: true},
				{Op: api.Put, Key: alongWith, Doc: []byte(`{"a":` + s.token() + `}`), IfAbsent: true},
			}})
			s.world.Run(time.Second)
		}
		claim(b, "berth", plain+"b")
		claim(a, "berth", plain+"a")
		claim(c, "crane", meter+"c")
		a.disk.beginTrouble()
		a.disk.readFails = func() bool { return true }
		for _, rival := range []*depot{c, b} {
			a.watch()
			a.feedFrom(rival)
			a.observe()
		}
		a.watch()
	})
}

func TestAnIncrementWhoseReceiptIsLostIsRefusedUntilItsKeyHasExpired(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.settled()
		first, fresh := increment("n"), increment("n")
		first.key, fresh.key = "first", "fresh"
		a.mustSend(first)
		a.restart(false)
		for _, name := range a.disk.filesIn("receipts") {
			s.damageFile(a, name, vanished)
		}
		for range 2 {
			a.restart(true)
			if a.send(first) {
				s.failf("a answered the repeat")
			}
		}
		a.mustSend(increment("n"))
		s.world.Run(10*time.Minute + 10*time.Second)
		a.mustSend(fresh)
	})
}

// A write that a crash cut short is in the main file alone. It must not wait in the own-writes log for some later start.
func TestALogInThePlaceOfAnOwnWritesFileAddsNothingToIt(t *testing.T) {
	script(t, func(s *swarm) {
		a, _, _ := s.settled()
		s.partitionFor(forGood, a)
		a.writeNotes(1)
		if err := a.replica.Store().Checkpoint(context.Background()); err != nil {
			s.failf("checkpoint: %v", err)
		}
		a.disk.fuseArea, a.disk.fuse = "ledger", 1
		a.send(increment("n"))
		a.stop(true, forGood)
		log := a.disk.filesIn("log")[0]
		for _, name := range a.disk.filesIn("ledger") {
			if strings.HasSuffix(name, ".b") {
				s.swapFiles(a, log, name)
			}
		}
	})
}

// Chance seldom leaves the only copy of a lost write with a depot that stays away.
func TestHistoriesInWhichALostWriteIsAway(t *testing.T) {
	t.Parallel()
	for i := range cmp.Or(*histories, usualHistories/25+1) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			var trace io.Writer
			if *story {
				trace = os.Stdout
			}
			if r := play(seed, trace, func(s *swarm) {
				s.found(5)
				s.startClients()
				s.world.Run(15 * time.Second)
				s.mustCompact(s.depots[0])
				s.repeat(2*time.Second, func() {
					if s.harm.absent == nil {
						s.punchHole(pick(s, s.depots...))
					}
				})
				s.world.Run(s.between(10*time.Second, 50*time.Second))
				s.settle()
			}); r.Err != nil {
				t.Fatal(r.Err)
			} else {
				t.Logf("%d listed", r.Marks[markRecovered])
			}
		})
	}
}

// No other depot could give the laggard that epoch, so the one with the sound copy may not be kept away.
func TestTheOnlySoundCopyOfAnEpochIsNotKeptAway(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, laggard := s.settled()
		a.DialOnly, laggard.DialOnly = false, false
		laggard.get() // so that it is known to have joined
		s.partitionFor(forGood, laggard)
		a.writeNotes(3)
		s.mustCompactBy(a, b)
		s.await("a or b stayed behind", func() bool { return a.canSupplyNewest() && b.canSupplyNewest() })
		a.disk.wounds["snapshots/of-an-old-epoch"] = []wound{wholeFile}
		if !s.canDoWithout(b) {
			s.failf("b may not be kept away, though a has a sound copy")
		}
		for _, name := range a.disk.filesIn("snapshots") {
			s.damageFile(a, name, zeroed)
		}
		if s.canDoWithout(b) {
			s.failf("b may be kept away, though it has the only sound copy")
		}
		a.restart(false) // to empty its caches
		s.harm.absent = b
	})
}

func TestACopyWithABadSectorIsNoSoundCopy(t *testing.T) {
	script(t, func(s *swarm) {
		a, b, _ := s.settled()
		a.writeNotes(3)
		s.mustCompactBy(a, b)
		s.await("a stayed behind", a.canSupplyNewest)
		for _, name := range a.disk.filesIn("snapshots") {
			s.damageFile(a, name, unreadable)
		}
		if a.canSupplyNewest() {
			s.failf("a passes for sound, though each file of its snapshot has a bad sector")
		}
	})
}
