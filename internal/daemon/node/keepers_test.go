package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/lab/nodetest"
)

// impatient replaces a keeper that has been away for five seconds.
var impatient = aside.Options{Keepers: 3, Patience: 5 * time.Second}

func (d *depot) isKept() bool { return nodetest.IsKept(d.t, d.Node) }

func (d *depot) isShared() bool {
	return nodetest.OnLoop(d.t, d.Node, func() bool { return d.Lists().Aside.Disks(2) == 2 })
}

// holders returns the depots that this one takes to hold an owner's list.
func (d *depot) holders(owner string) []string {
	return nodetest.OnLoop(d.t, d.Node, func() []string {
		return d.Lists().Aside.Holders(aside.List{Reason: api.ReasonSuperseded, Owner: owner})
	})
}

// segments returns the files of the segments on the depot's disk, without their mirrors.
func (d *depot) segments() []string {
	files, _ := filepath.Glob(filepath.Join(d.cfg.DataDir, segment.Dir, strings.Repeat("?", 32)))
	return files
}

func TestAKeeperIsReplacedAndTheSpareCopyThenGoes(t *testing.T) {
	s := newSwarmWith(t, 5, impatient)
	owner := s[4]
	owner.listValues("k/", 20)
	keepers, rest := owner.keepers(s)
	before := keepers[1].segments()
	keepers[0].stop()
	nodetest.Eventually(t, "another takes its place", func() bool { return len(rest[0].segments()) > 0 })
	if after := keepers[1].segments(); !slices.Equal(before, after) {
		t.Errorf("another keeper had %v, and has been sent %v", before, after)
	}
	keepers[0].start()
	nodetest.Eventually(t, "four disks have the list again", func() bool {
		return len(owner.holders("e")) == 4 && slices.ContainsFunc(s, func(d *depot) bool { return len(d.segments()) == 0 })
	})
}

// keepers waits until this depot may withdraw its values, and says who has a copy of them.
func (d *depot) keepers(swarm []*depot) (keepers, rest []*depot) {
	d.t.Helper()
	nodetest.Eventually(d.t, "all are in touch, and the list is copied", func() bool {
		members, _ := d.Members(d.t.Context())
		return !slices.ContainsFunc(members, func(m api.Member) bool { return !m.InTouch }) && d.isKept()
	})
	holders := d.holders(d.status().Node)
	converge(swarm...)
	for _, other := range swarm {
		if other != d && slices.Contains(holders, other.status().Node) {
			keepers = append(keepers, other)
		} else if other != d {
			rest = append(rest, other)
		}
	}
	return keepers, rest
}

func TestAListOutlivesItsOwnersDiskAndTwoMore(t *testing.T) {
	s := newSwarm(t, 7)
	owner := s[6]
	owner.listValues("k/", 20)
	keepers, rest := owner.keepers(s)
	if len(keepers) != 3 {
		t.Fatalf("values may be withdrawn when %d other depots have them", len(keepers))
	}
	lost := []*depot{owner, keepers[0], keepers[1]}
	for _, d := range lost {
		d.loseDisk(rest)
	}
	for _, d := range lost {
		d.start()
	}
	owner.lists("g", 20)
	rest[0].lists("g", 20)
}

func TestValuesAreNotWithdrawnWhileOneKeeperCannotTakeThem(t *testing.T) {
	s := newSwarmWith(t, 3, impatient)
	owner, obstacle := s[2], filepath.Join(s[0].cfg.DataDir, segment.Dir)
	must(t, os.WriteFile(obstacle, nil, 0o600))
	owner.listValues("k/", 3)
	owner.handOver()
	owner.awaitAlarm("cannot be copied")
	if owner.isKept() {
		t.Error("with two disks of three, the values may be withdrawn")
	}
	must(t, os.Remove(obstacle))
	owner.keepers(s)
}

// The owner and one keeper go back to old disks, which lack the second value and the word of it. The others are away with it.
func TestAnOldDiskDoesNotReuseTheNumbersThatAnAbsentKeeperHas(t *testing.T) {
	s := newSwarmWith(t, 4, impatient)
	owner, away, restored := s[3], s[:2], s[2:]
	owner.listValues("k/first/", 1)
	owner.keepers(s)
	older := map[*depot]string{}
	for _, d := range restored {
		d.stop()
		older[d] = t.TempDir()
		must(t, os.CopyFS(older[d], os.DirFS(d.cfg.DataDir)))
	}
	for _, d := range restored {
		d.start()
	}
	owner.listValues("k/second/", 1)
	owner.keepers(s)
	for _, d := range s {
		d.stop()
	}
	for _, d := range restored {
		d.cfg.DataDir, d.cfg.Seeds = older[d], []string{s[2].cfg.Listen, s[3].cfg.Listen}
		d.start()
	}
	owner.listValues("k/third/", 1)
	nodetest.Eventually(t, "the third is copied", func() bool { return owner.isShared() })
	for _, d := range away {
		d.start()
	}
	nodetest.Eventually(t, "all three are listed", func() bool {
		count, _ := owner.countListed("d")
		return count == 3
	})
}

func TestAClosedDepotsValuesStayOnThreeDisks(t *testing.T) {
	s := newSwarm(t, 5)
	owner := s[4]
	owner.listValues("k/", 20)
	keepers, rest := owner.keepers(s)
	for _, d := range []*depot{owner, keepers[0]} {
		must(t, rest[0].RemoveMember(t.Context(), d.status().Node, false))
		d.stop()
		s = slices.DeleteFunc(s, func(other *depot) bool { return other == d })
		compact(s...)
	}
	nodetest.Eventually(t, "another depot has a copy", func() bool { return len(rest[0].segments()) > 0 })
}

// loseARace has this depot and another write one field, until this one's value is beaten.
func (d *depot) loseARace(winner *depot) {
	for try := 0; ; try++ {
		key := fmt.Sprint("race/", try)
		d.write(api.Put, key, `{"state":"idle"}`)
		converge(d, winner)
		d.write(api.Patch, key, `{"state":"unsafe"}`)
		time.Sleep(2 * time.Millisecond) // for a later timestamp
		winner.write(api.Patch, key, `{"state":"held"}`)
		if converge(d, winner); len(winner.has(key, `{"state":"held"}`).Conflicts) > 0 {
			return
		}
	}
}

// The second value reaches one keeper of three, so it is not withdrawn, and every other depot still has it as a conflict.
func TestAListIsNotLostForWantOfAValueThatWasNeverWithdrawn(t *testing.T) {
	s := newSwarm(t, 7)
	owner := s[6]
	owner.listValues("k/", 1)
	keepers, rest := owner.keepers(s)
	owner.loseARace(rest[0])
	stopAll(keepers[1:])
	compact(append(rest, owner, keepers[0])...)
	owner.comesToList("g", 2)
	owner.handOver()
	converge(owner, rest[0])
	owner.loseDisk(rest)
	keepers[0].loseDisk(rest)
	for _, d := range append(keepers, owner) {
		d.start()
	}
	owner.comesToList("g", 2)
	converge(s...)
	nodetest.Eventually(t, "its reads are fresh", func() bool {
		_, about, _ := owner.Get(t.Context(), "k/0")
		return !about.Stale
	})
}

// The owner is away and not removed, and its keepers then go one by one.
func TestOtherDepotsStandInUntilAnAbsentOwnersListHasThreeCopiesInTouch(t *testing.T) {
	s := newSwarmWith(t, 7, impatient)
	owner := s[6]
	owner.listValues("k/", 20)
	keepers, rest := owner.keepers(s)
	owner.loseDisk(rest)
	for gone, keeper := range keepers[:2] {
		keeper.loseDisk(rest)
		nodetest.Eventually(t, "another depot stands in", func() bool {
			return len(slices.DeleteFunc(slices.Clone(rest), func(d *depot) bool { return len(d.segments()) == 0 })) > 1+gone
		})
	}
	last := keepers[2].status().Node
	keepers[2].loseDisk(rest)
	rest[0].awaitAway(last)
	rest[0].lists("g", 20)
	for _, d := range append(keepers, owner) {
		d.start()
	}
	owner.lists("g", 20)
}

// Two keepers and the owner go back to old disks, and have none of the second value. The third is away with it.
func TestThreeOldDisksDoNotReuseTheNumbersThatTheFourthHas(t *testing.T) {
	s := newSwarmWith(t, 4, impatient)
	owner, away := s[3], s[0]
	owner.listValues("k/first/", 1)
	owner.keepers(s)
	older := map[*depot]string{}
	for _, d := range s[1:] {
		d.stop()
		older[d] = t.TempDir()
		must(t, os.CopyFS(older[d], os.DirFS(d.cfg.DataDir)))
	}
	// Only now, or one copy would show another to be old, and that depot would count toward no majority.
	for _, d := range s[1:] {
		d.start()
	}
	owner.listValues("k/second/", 1)
	owner.keepers(s)
	for _, d := range s {
		d.stop()
	}
	for _, d := range s[1:] {
		d.cfg.DataDir = older[d]
		d.start()
	}
	// Copied folders prove nothing to one another, so they would rightly wait for the fourth, and copy no list till then.
	// Whole disks that were put back do not know themselves for copies, and a vouch makes these like them.
	for _, d := range s[1:] {
		must(t, d.Vouch(t.Context(), d.status().Node))
	}
	owner.listValues("k/third/", 1)
	nodetest.Eventually(t, "the third is copied", func() bool { return owner.isKept() })
	away.start()
	nodetest.Eventually(t, "all three are listed", func() bool {
		count, _ := owner.countListed("d")
		return count == 3
	})
}

func TestTheDisksOfAnOwnerAndItsThreeKeepersAreReplacedInTurn(t *testing.T) {
	s := newSwarm(t, 5)
	owner := s[4]
	owner.listValues("k/", 20)
	keepers, rest := owner.keepers(s)
	for _, d := range append(keepers, owner) {
		d.loseDisk(s).start().handOver()
	}
	owner.keepers(s)
	owner.stop()
	rest[0].lists("e", 20)
}
