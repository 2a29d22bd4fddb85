package node_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// These tests are of superseded values that have been settled, and of the old copies of a list that still have them.

// discard settles the value of one key in an owner's list.
func (d *depot) discard(owner, key string) {
	d.t.Helper()
	nodetest.Eventually(d.t, "the value is discarded", func() bool {
		page, err := d.Quarantine(d.t.Context(), api.Query{Reason: api.ReasonSuperseded, Node: owner, Prefix: key, Limit: 1})
		if err == nil && len(page.Entries) > 0 {
			_, err = d.Discard(d.t.Context(), page.Entries[0].ID, "")
		}
		return err == nil
	})
}

// comesToList waits for the right answer about an owner's list.
func (d *depot) comesToList(owner string, want int) {
	d.t.Helper()
	nodetest.Eventually(d.t, "the list of "+owner+" is right", func() bool {
		count, err := d.countListed(owner)
		return err == nil && count == want
	})
}

// settleTwo discards k/0 and writes over k/1, and has the keepers told.
func (d *depot) settleTwo() {
	d.discard(d.status().Node, "k/0")
	d.write(api.Patch, "k/1", `{"state":"newest"}`)
	d.handOver()
}

func TestARestoreLeavesSettledValuesSettled(t *testing.T) {
	between := map[string]func(owner *depot, s []*depot){
		"at once":          func(*depot, []*depot) {},
		"after a new disk": func(owner *depot, s []*depot) { owner.loseDisk(s).start().handOver() },
		"after a third disk": func(owner *depot, s []*depot) {
			owner.loseDisk(s).start().handOver()
			owner.loseDisk(s).start().handOver()
		},
	}
	for name, meanwhile := range between {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			owner := s[2]
			owner.listValues("k/", 5)
			owner.keepers(s)
			saved := s[0].backup()
			owner.settleTwo()
			meanwhile(owner, s)
			owner.keepers(s)
			owner.loseDisk(s).restore(saved).start().awaitCurrent()
			owner.lists("c", 3)
			if doc := owner.has("k/1", `{"state":"newest"}`); len(doc.Conflicts) > 0 {
				t.Errorf("a read shows %v again", doc.Conflicts)
			}
			owner.keepers(s)
			owner.stop()
			s[0].lists("c", 3)
		})
	}
}

func TestAValueDiscardedWhileItsDepotWasDownOutlastsTheRestore(t *testing.T) {
	s := newSwarm(t, 3)
	owner := s[2]
	owner.listValues("k/", 5)
	owner.keepers(s)
	saved := s[0].backup()
	owner.loseDisk(s)
	s[0].awaitAway("c")
	s[0].discard("c", "k/0")
	owner.restore(saved).start().awaitCurrent()
	owner.lists("c", 4)
}

func TestAnOldDiskLeavesSettledValuesSettled(t *testing.T) {
	s := newSwarm(t, 3)
	owner, older := s[2], t.TempDir()
	owner.listValues("k/", 5)
	owner.keepers(s)
	owner.stop()
	must(t, os.CopyFS(older, os.DirFS(owner.cfg.DataDir)))
	owner.start().keepers(s)
	owner.settleTwo()
	owner.stop()
	owner.cfg.DataDir = older
	owner.start().comesToList("c", 3)
}

func TestAKeeperThatWasAwayAtTheRestoreStillSaysWhatWasSettled(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	owner := s[4]
	owner.listValues("k/", 5)
	keeper, rest := owner.keeper(s)
	saved := owner.backup()
	owner.loseDisk(rest)
	keeper.awaitAway("e")
	keeper.discard("e", "k/0")
	keeper.discard("e", "k/1")
	keeper.stop()
	owner.restore(saved).start().handOver()
	owner.stop()
	owner.start()
	keeper.start()
	owner.comesToList("e", 3)
}

func TestAnOldListLeavesOutWhatWasSettledWhileItsKeeperIsAway(t *testing.T) {
	for name, fromBackup := range map[string]bool{"from a backup": true, "on an old disk": false} {
		t.Run(name, func(t *testing.T) {
			s := newSwarmWith(t, 5, oneKeeper)
			owner, older := s[4], t.TempDir()
			owner.listValues("k/", 5)
			keeper, rest := owner.keeper(s)
			saved := owner.backup()
			owner.stop()
			must(t, os.CopyFS(older, os.DirFS(owner.cfg.DataDir)))
			owner.start().settleTwo()
			converge(s...)
			keeper.stop()
			if owner.loseDisk(rest); fromBackup {
				owner.restore(saved)
			} else {
				owner.cfg.DataDir = older
			}
			for range 2 {
				owner.stop()
				owner.start().handOver()
				owner.lists("e", 3)
				if doc := owner.has("k/1", `{"state":"newest"}`); len(doc.Conflicts) > 0 {
					t.Errorf("a read shows %v again", doc.Conflicts)
				}
			}
			keeper.start()
			owner.lists("e", 3)
		})
	}
}

func TestARenamedDepotsValuesAreSettledUnderBothNames(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	c.listValues("k/", 6)
	c.keepers(s)
	c.stop()
	a.awaitAway("c")
	must(t, a.RemoveMember(t.Context(), "c", true))
	compact(a, b)
	a.discard("c", "k/5") // before it is back
	renamed := a.recruit("renamed")
	renamed.cfg.DataDir = c.cfg.DataDir
	renamed.start().handOver()
	renamed.comesToList("renamed", 5)
	renamed.settleTwo()
	converge(a, b, renamed)
	b.discard("c", "k/2")
	for _, d := range []*depot{a, b, renamed} {
		d.comesToList("c", 2)
		d.comesToList("renamed", 2)
	}
}

func TestARenamedAndClosedDepotsValuesAreSettledUnderBothNames(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	c.listValues("k/", 4)
	c.keepers(s)
	must(t, a.RemoveMember(t.Context(), "c", true))
	c.stop()
	compact(a, b)
	renamed := a.recruit("renamed")
	renamed.cfg.DataDir = c.cfg.DataDir
	renamed.start().comesToList("renamed", 4)
	nodetest.Eventually(t, "the new list is copied", func() bool { return renamed.isKept() })
	converge(a, b, renamed)
	must(t, a.RemoveMember(t.Context(), "renamed", true))
	renamed.stop()
	a.discard("renamed", "k/0")
	a.discard("c", "k/1")
	for _, d := range s[:2] {
		d.comesToList("c", 2)
		d.comesToList("renamed", 2)
	}
}

func TestOnlyARetryByIDCreatesTheDocumentOfASupersededValue(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.listValues("k/", 1)
	page, err := d.Quarantine(t.Context(), api.Query{Reason: api.ReasonSuperseded, Limit: 1})
	must(t, err)
	if _, err := d.RetryInBulk(t.Context(), page.Entries[0].ID, ""); api.CodeOf(err) != api.CodeConflict {
		t.Errorf("a retry in bulk is answered: %v", err)
	}
	d.has("k/0", "")
	_, err = d.Retry(t.Context(), page.Entries[0].ID, "")
	must(t, err)
	d.has("k/0", string(page.Entries[0].Doc))
}

func TestAClosedDepotThatLostNoRaceHasAnEmptyList(t *testing.T) {
	s := newSwarm(t, 3)
	must(t, s[0].RemoveMember(t.Context(), "c", false))
	s[2].stop()
	s[0].lists("c", 0)
}

func TestAKeeperThatMissedADiscardHearsOfItFromItsFellows(t *testing.T) {
	s := newSwarm(t, 4)
	a, b, away, owner := s[0], s[1], s[2], s[3]
	owner.listValues("k/", 3)
	owner.keepers(s)
	must(t, a.RemoveMember(t.Context(), "d", false))
	owner.stop()
	compact(a, b, away)
	away.stop()
	a.awaitAway("c")
	a.discard("d", "k/0")
	away.start().comesToList("d", 2)
}

func TestARestoredKeeperHearsFromItsFellowsWhatAnAbsentOwnerHadSettled(t *testing.T) {
	s := newSwarm(t, 5)
	owner := s[4]
	owner.listValues("k/", 5)
	keepers, rest := owner.keepers(s)
	saved := rest[0].backup()
	owner.settleTwo()
	owner.stop()
	keepers[2].loseDisk(s).restore(saved).start().comesToList("e", 3) // the first is sure to have been told, as they are visited in order
}

// retire removes a depot for good, and returns the others.
func (d *depot) retire(swarm []*depot) (rest []*depot) {
	name := d.status().Node
	rest = slices.DeleteFunc(slices.Clone(swarm), func(other *depot) bool { return other == d })
	d.stop()
	rest[0].awaitAway(name)
	must(d.t, rest[0].RemoveMember(d.t.Context(), name, true))
	compact(rest...)
	return rest
}

func TestABackupsOldEditionDoesNotReviveAClosedDepotsSettledValues(t *testing.T) {
	s := newSwarm(t, 4)
	a, restored, owner := s[0], s[1], s[3]
	owner.listValues("k/", 20)
	owner.keepers(s)
	saved := restored.backup()
	owner.loseDisk(s).start().handOver()
	owner.keepers(s)
	owner.settleTwo()
	converge(s...)
	rest := owner.retire(s)
	a.comesToList("d", 18)
	restored.loseDisk(rest).restore(saved).start()
	restored.handOver()
	a.lists("d", 18)
	restored.comesToList("d", 18)
}

func TestASuccessorFromABackupLeavesSettledValuesSettled(t *testing.T) {
	between := map[string]func(owner *depot, s []*depot){
		"in the same edition": func(*depot, []*depot) {},
		"after a new disk":    func(owner *depot, s []*depot) { owner.loseDisk(s).start().handOver() },
	}
	for name, meanwhile := range between {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 3)
			owner := s[2]
			owner.listValues("k/", 5)
			owner.keepers(s)
			saved := owner.backup()
			meanwhile(owner, s)
			owner.settleTwo()
			owner.listValues("later/", 1)
			owner.keepers(s)
			owner.retire(s)
			successor := s[0].recruit("successor")
			successor.restore(saved).start().comesToList("successor", 4) // with the value that came after the backup
			successor.comesToList("c", 4)
		})
	}
}

func TestARestoredKeeperHearsWhatARenamedDepotHasSettled(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	c.listValues("k/", 5)
	c.keepers(s)
	saved := b.backup()
	rest := c.retire(s)
	renamed := a.recruit("renamed")
	renamed.cfg.DataDir = c.cfg.DataDir
	renamed.start().handOver()
	renamed.comesToList("renamed", 5)
	renamed.settleTwo()
	for _, d := range []*depot{a, b, renamed} {
		d.comesToList("c", 3)
	}
	b.loseDisk(rest).restore(saved).start()
	b.awaitCurrent()
	b.comesToList("c", 3)
}

// The writer of the second change is the same, or else the depot has restarted in between.
func TestARestoreDoesNotReviveAValueThatLostAgainAndWasSettled(t *testing.T) {
	for _, again := range []clock.Dot{nodetest.Change(1, 9), nodetest.Change(2, 1)} {
		t.Run(again.String(), func(t *testing.T) {
			s := newSwarm(t, 3)
			owner := s[2]
			owner.listValues("k/", 3)
			owner.keepers(s)
			saved := s[0].backup()
			owner.write(api.Patch, "k/0", `{"state":"unsafe"}`)
			nodetest.Supersede(t, owner.Node, segment.Value{Key: "k/0", Field: "/state", Value: `"unsafe"`, Change: again, Time: 1})
			owner.lists("c", 3)
			owner.discard("c", "k/0")
			owner.handOver()
			owner.loseDisk(s).restore(saved).start().awaitCurrent()
			owner.lists("c", 2)
		})
	}
}

func TestADiscardAtAKeeperHoldsWhileThatKeeperIsAway(t *testing.T) {
	for name, fromBackup := range map[string]bool{"the owner was stopped": false, "the owner is restored": true} {
		t.Run(name, func(t *testing.T) {
			s := newSwarmWith(t, 5, aside.Options{Keepers: 1, Patience: impatient.Patience})
			owner := s[4]
			owner.listValues("k/", 5)
			keeper, rest := owner.keeper(s)
			saved := owner.backup()
			owner.stop()
			keeper.awaitAway("e")
			keeper.discard("e", "k/0")
			keeper.discard("e", "k/1")
			converge(append([]*depot{keeper}, rest...)...)
			keeper.stop()
			if fromBackup {
				owner.loseDisk(rest).restore(saved)
			}
			owner.start().awaitCurrent()
			converge(append([]*depot{owner}, rest...)...)
			owner.lists("e", 3)
			owner.handOver()
			rest[0].lists("e", 3)
		})
	}
}

// The owner has lost again with the same value, which the operator has not seen.
func TestANoticeTakesNoLaterValueOffTheList(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, owner := s[0], s[1], s[2]
	owner.listValues("k/", 1)
	owner.keepers(s)
	owner.stop()
	a.awaitAway("c")
	a.discard("c", "k/0")
	a.stop()
	b.stop()
	owner.start()
	nodetest.Supersede(t, owner.Node, segment.Value{Key: "k/0", Field: "/state", Value: `"unsafe"`, Change: nodetest.Change(2, 1), Time: 1})
	a.start()
	b.start()
	converge(s...)
	owner.lists("c", 1)
}

func TestAKeeperThatMissedADiscardDoesNotListItOnceTheOthersAreAway(t *testing.T) {
	s := newSwarm(t, 5)
	owner := s[4]
	owner.listValues("k/", 3)
	keepers, rest := owner.keepers(s)
	owner.stop()
	keepers[0].stop()
	keepers[1].awaitAway("e")
	keepers[1].discard("e", "k/0")
	converge(keepers[1], keepers[2], rest[0])
	keepers[1].stop()
	keepers[2].stop()
	keepers[0].start()
	rest[0].lists("e", 2)
}

func TestAValueThatWasWrittenOverJustBeforeItsDiskWentStaysSettled(t *testing.T) {
	s := newSwarm(t, 3)
	owner := s[2]
	owner.listValues("k/", 5)
	owner.keepers(s)
	owner.write(api.Patch, "k/1", `{"state":"newest"}`)
	if copies, err := owner.AwaitCopies(t.Context(), "", 2, time.Minute); copies < 2 {
		t.Fatal("the write was not copied:", err)
	}
	owner.loseDisk(s).start().awaitCurrent()
	owner.lists("c", 4)
}

func TestAnyNumberOfDiscardsHoldWhileTheirKeeperIsAway(t *testing.T) {
	const discarded = 150
	s := newSwarmWith(t, 5, oneKeeper)
	owner, long := s[4], strings.Repeat("k", 900)
	owner.listValues("kept/", 3)
	owner.listValues(long, discarded)
	keeper, rest := owner.keeper(s)
	saved := owner.backup()
	owner.loseDisk(rest)
	keeper.awaitAway("e")
	for range discarded {
		keeper.discard("e", long)
	}
	converge(append([]*depot{keeper}, rest...)...)
	keeper.stop()
	owner.restore(saved).start().awaitCurrent()
	owner.lists("e", 3)
}

func TestEveryDepotOfASmallSwarmKeepsEveryList(t *testing.T) {
	s := newSwarmWith(t, 7, aside.Options{})
	s[6].listValues("k/", 3)
	nodetest.Eventually(t, "all have it", func() bool { return !slices.ContainsFunc(s, func(d *depot) bool { return len(d.segments()) == 0 }) })
}

func TestTheViewerOfABackupListsWhatThatHas(t *testing.T) {
	s := newSwarm(t, 3)
	s[2].listValues("k/", 3)
	s[2].keepers(s)
	viewer := enroll(t, newAuthority(t), "viewer").restore(s[2].backup())
	viewer.cfg.JoinWithoutMajority = true
	viewer.start().lists("c", 3)
	viewer.lists("a", 0)
}
