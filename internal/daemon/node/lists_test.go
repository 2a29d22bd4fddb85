package node_test

import (
	"fmt"
	"math/rand/v2"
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

// These tests are of what becomes of superseded values as disks and depots come and go.
// They are over long before a node's timer would have it copy anything.

// oneKeeper stages, with a few depots, what it is to be down to the last copies.
var oneKeeper = aside.Options{Keepers: 1}

// listValues puts values straight into the depot's list.
func (d *depot) listValues(prefix string, count int) {
	var values []segment.Value
	for i := range count {
		values = append(values, segment.Value{Key: fmt.Sprint(prefix, i), Field: "/state", Value: `"unsafe"`, Change: nodetest.Change(1, i)})
	}
	nodetest.Supersede(d.t, d.Node, values...)
}

func (d *depot) countListed(owner string) (count int, err error) {
	for q := (api.Query{Reason: api.ReasonSuperseded, Node: owner, Limit: 7}); ; {
		page, err := d.Quarantine(d.t.Context(), q)
		if count += len(page.Entries); err != nil || page.Next == nil {
			return count, err
		}
		q.After = *page.Next
	}
}

// lists waits for an answer about an owner's list. The first that is not an error must be right.
func (d *depot) lists(owner string, want int) {
	d.t.Helper()
	var got int
	nodetest.Eventually(d.t, "the list of "+owner+" is answered", func() bool {
		var err error
		got, err = d.countListed(owner)
		return err == nil
	})
	if got != want {
		d.t.Fatalf("%s lists %d of the %d superseded values of %s", d.status().Node, got, want, owner)
	}
}

func (d *depot) awaitCurrent() {
	d.t.Helper()
	nodetest.Eventually(d.t, "the depot is current", func() bool { return d.status().State == api.StateCurrent })
}

// handOver waits as "tideline status --wait" does.
func (d *depot) handOver() {
	d.t.Helper()
	nodetest.Eventually(d.t, "nothing exists only here", func() bool {
		s := d.status()
		return s.State == api.StateCurrent && len(s.Unshared.Lists) == 0 && d.status().Unshared.Changes == 0 && d.confirms(time.Minute)
	})
}

// awaitAway waits until the depot has lost touch with another.
func (d *depot) awaitAway(name string) {
	d.t.Helper()
	nodetest.Eventually(d.t, name+" is away", func() bool {
		members, _ := d.Members(d.t.Context())
		return slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == name && !m.InTouch })
	})
}

// loseDisk stops the depot, and leaves it an empty folder and the addresses of some others.
func (d *depot) loseDisk(swarm []*depot) *depot {
	d.stop()
	d.cfg.DataDir, d.cfg.Seeds = d.t.TempDir(), nil
	for _, other := range swarm {
		if other != d {
			d.cfg.Seeds = append(d.cfg.Seeds, other.cfg.Listen)
		}
	}
	return d
}

// keeper returns the depot that has a copy of this one's list, which must be the swarm's only list, and the rest.
func (d *depot) keeper(swarm []*depot) (keeper *depot, rest []*depot) {
	d.t.Helper()
	d.handOver()
	converge(swarm...)
	for _, other := range swarm {
		if _, err := os.Stat(filepath.Join(other.cfg.DataDir, segment.Dir)); err == nil && other != d {
			keeper = other
		} else if other != d {
			rest = append(rest, other)
		}
	}
	if keeper == nil {
		d.t.Fatal("no other depot has a copy of the list")
	}
	return keeper, rest
}

func TestABeatenValueStaysEverywhereUntilItsListIsCopied(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.write(api.Put, "crane", `{"state":"idle"}`)
	converge(s...)
	a.stop()
	b.stop()
	c.write(api.Patch, "crane", `{"state":"unsafe"}`)
	c.stop()
	a.start().write(api.Patch, "crane", `{"state":"held"}`)
	converge(a, b.start(), c.start())
	for _, d := range s[:2] {
		must(t, os.WriteFile(filepath.Join(d.cfg.DataDir, segment.Dir), nil, 0o600))
	}
	vouch(s...)

	nodetest.Eventually(t, "the value is listed", func() bool { return !c.Lists().Aside.IsUnused() })
	time.Sleep(3 * time.Second) // for some steps of the survey
	if doc, _, _ := c.Front.Get(t.Context(), "crane"); len(doc.Conflicts) == 0 {
		t.Fatal("the value was withdrawn while no other depot could take a copy")
	}
	for _, d := range s[:2] {
		must(t, os.Remove(filepath.Join(d.cfg.DataDir, segment.Dir)))
	}
	nodetest.Eventually(t, "the value is withdrawn", func() bool {
		return len(a.has("crane", `{"state":"held"}`).Conflicts) == 0
	})
	c.loseDisk(s).start()
	a.lists("c", 1)
}

func TestDisksAreReplacedOneAfterAnother(t *testing.T) {
	for _, first := range []string{"owner", "keeper"} {
		t.Run(first, func(t *testing.T) {
			s := newSwarmWith(t, 3, oneKeeper)
			owner := s[2]
			owner.listValues("k/", 20)
			keeper, rest := owner.keeper(s)
			order := map[string][]*depot{"owner": {owner, keeper}, "keeper": {keeper, owner}}[first]
			for _, d := range order {
				d.loseDisk(s).start().awaitCurrent()
				if doc := owner.has("k/0", ""); len(doc.Quarantined) != 1 {
					t.Errorf("its own depot's read leaves out the value")
				}
			}
			rest[0].lists("c", 20)
			nodetest.Eventually(t, "the alarms have ended", func() bool {
				return !slices.ContainsFunc(s, func(d *depot) bool { return strings.Contains(fmt.Sprint(d.status().Alarms), "superseded") })
			})
		})
	}
}

func TestAListThatHasGoneWithBothDisksIsNotCalledEmpty(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	owner := s[4]
	owner.listValues("k/", 3)
	keeper, rest := owner.keeper(s)
	owner.loseDisk(s)
	keeper.loseDisk(s).start().awaitAlarm("lacks some of e's superseded values")
	rest[0].awaitAway("e")
	if count, err := rest[0].countListed("e"); err == nil {
		t.Fatalf("a keeper with a new disk answers that the list has %d values", count)
	}
	owner.start().awaitAlarm("tideline losses clear")
	owner.awaitCurrent()
	if count, err := owner.countListed("e"); err == nil {
		t.Fatalf("an owner with a new disk answers that its list has %d values", count)
	}
	if _, about, _ := owner.Get(t.Context(), "k/0"); !about.Stale {
		t.Error("a read that leaves out the depot's own value is not stale")
	}
	for _, alarm := range owner.status().Alarms {
		if _, id, found := strings.Cut(alarm, "tideline losses clear "); found {
			must(t, rest[0].ClearLoss(t.Context(), id))
		}
	}
	owner.lists("e", 0)
	owner.handOver()
}

func TestAClosedDepotsValuesGetASecondCopyAgain(t *testing.T) {
	s := newSwarmWith(t, 4, oneKeeper)
	owner := s[3]
	owner.listValues("k/", 20)
	keeper, rest := owner.keeper(s)
	must(t, keeper.RemoveMember(t.Context(), "d", false))
	owner.stop()
	left := s[:3]
	compact(left...)
	for _, d := range append([]*depot{keeper}, rest...) {
		d.handOver()
		d.loseDisk(left).start().awaitCurrent()
		d.lists("d", 20)
	}
}

func TestAClosedKeepersCopyIsMadeAgain(t *testing.T) {
	s := newSwarmWith(t, 4, oneKeeper)
	owner := s[3]
	owner.listValues("k/", 20)
	keeper, rest := owner.keeper(s)
	must(t, owner.RemoveMember(t.Context(), keeper.status().Node, false))
	keeper.stop()
	compact(owner, rest[0], rest[1])
	owner.handOver()
	owner.loseDisk(rest).start()
	rest[0].lists("d", 20)
}

func TestARenamedDepotKeepsItsSupersededValues(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	a.stop()
	b.stop()
	c.listValues("k/", 20)
	c.stop()
	converge(a.start(), b.start())
	must(t, a.RemoveMember(t.Context(), "c", true))
	renamed := a.recruit("renamed")
	renamed.cfg.DataDir = c.cfg.DataDir
	renamed.start().handOver()
	a.lists("renamed", 20)
	if doc := renamed.has("k/0", ""); len(doc.Quarantined) != 1 {
		t.Errorf("its own read leaves out the value")
	}
}

// So it is when the keepers have merged the list's segments since its owner was removed.
func TestARenamedDepotKeepsAListOfWhichItHasNoFile(t *testing.T) {
	s := newSwarm(t, 3)
	a, c := s[0], s[2]
	c.listValues("k/", 20)
	c.handOver()
	c.stop()
	files, err := filepath.Glob(filepath.Join(c.cfg.DataDir, segment.Dir, "*"))
	must(t, err)
	for _, file := range files {
		if filepath.Base(file) != "owner" {
			must(t, os.Remove(file))
		}
	}
	must(t, a.RemoveMember(t.Context(), "c", true))
	renamed := a.recruit("renamed")
	renamed.cfg.DataDir = c.cfg.DataDir
	renamed.start().handOver()
	a.lists("renamed", 20)
}

func TestADepotThatIsRestoredFromAClosedOnesBackupLeavesItItsList(t *testing.T) {
	s := newSwarm(t, 4)
	a, b, closed := s[0], s[1], s[3]
	closed.listValues("k/", 5)
	closed.handOver()
	saved := closed.backup()
	must(t, a.RemoveMember(t.Context(), "d", false))
	closed.stop()
	compact(s[:3]...)
	b.stop()
	b.cfg.DataDir = t.TempDir()
	b.restore(saved).start().handOver()
	a.lists("d", 5)
	if doc := b.has("k/0", ""); len(doc.Quarantined) > 0 {
		t.Error("its reads have the other depot's value")
	}
}

func TestOneBackupHasEveryDepotsSupersededValues(t *testing.T) {
	s := newSwarm(t, 4)
	for i, d := range s {
		d.listValues("k/", 10+i)
		d.handOver()
	}
	converge(s...)
	saved := s[1].backup()
	// Under another authority it can reach none of the others.
	restored := enroll(t, newAuthority(t), "b").restore(saved)
	restored.cfg.JoinWithoutMajority = true
	restored.start()
	for i, name := range []string{"a", "b", "c", "d"} {
		restored.lists(name, 10+i)
	}
	if doc := restored.has("k/0", ""); len(doc.Quarantined) != 1 {
		t.Errorf("its own read leaves out the value")
	}
}

func TestAnAbsentDepotsListIsReadFromAllOfItsCopies(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	owner := s[4]
	owner.listValues("k/early/", 30)
	keeper, rest := owner.keeper(s)
	away := keeper.status().Node
	keeper.stop()
	owner.loseDisk(rest).start().awaitAway(away)
	owner.listValues("k/", 20)
	owner.handOver()
	converge(owner, rest[0])
	owner.stop()
	rest[0].awaitAway("e")
	if count, err := rest[0].countListed("e"); err == nil {
		t.Fatalf("while one keeper is away, the list has %d of its 50 values, and no error", count)
	}
	keeper.start()
	rest[0].lists("e", 50)
}

func TestAValueLongerThanAFrameIsCopiedAndRead(t *testing.T) {
	s := newSwarm(t, 3)
	text := make([]rune, 0, api.MaxDocBytes)
	random := rand.New(rand.NewPCG(1, 2))
	for range api.MaxDocBytes / 2 { // twice what a client could send, so that no compression makes it fit
		text = append(text, 0x10000+random.Int32N(0x100000))
	}
	owner := s[2]
	nodetest.Supersede(t, owner.Node, segment.Value{Key: "dense", Field: "/text", Value: `"` + string(text) + `"`, Change: nodetest.Change(1, 1)})
	owner.listValues("k/", 1)
	owner.handOver() // until then only the owner has them, and a starved machine may find it out of touch
	converge(s...)
	s[0].lists("c", 2) // which still asks the owner first
	owner.loseDisk(s).start()
	owner.lists("c", 2)
}

// A change from before a restart may have been sifted, and so reach other depots without its beaten values.
func TestAListThatCannotBeCopiedRaisesAnAlarmAndConfirmsNothing(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	receipt, err := b.Write(t.Context(), []api.Edit{{Op: api.Put, Key: "k/0", Doc: []byte(`{}`)}}, "")
	must(t, err)
	obstacle := filepath.Join(a.cfg.DataDir, segment.Dir)
	must(t, os.WriteFile(obstacle, nil, 0o600))
	b.stop()
	b.cfg.Superseded.Patience = 5 * time.Second
	converge(a, b.start())
	b.listValues("k/", 3)
	if count, _ := b.AwaitCopies(t.Context(), receipt.Change, 2, time.Second); count != 1 {
		t.Errorf("it confirms %d copies", count)
	}
	if stats, _, _ := b.Stats(t.Context()); stats.Unshared < 3 || b.status().Unshared.Superseded != 3 {
		t.Errorf("it counts %d as unshared, and its status says %+v", stats.Unshared, b.status().Unshared)
	}
	b.awaitAlarm("cannot be copied")

	a.stop()
	must(t, os.Remove(obstacle))
	a.start()
	if count, _ := b.AwaitCopies(t.Context(), receipt.Change, 2, time.Minute); count != 2 {
		t.Errorf("once the list can be copied, it confirms %d copies", count)
	}
}

func TestAnotherDepotStandsInForAnOwnerThatIsAway(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	for _, d := range s {
		d.stop()
		d.cfg.Superseded.Patience = 5 * time.Second // which shortens the wait for an owner
		d.start()
	}
	owner := s[4]
	owner.listValues("k/", 20)
	keeper, rest := owner.keeper(s)
	owner.loseDisk(rest)
	keeper.awaitAway("e")
	keeper.handOver()
	keeper.loseDisk(rest)
	rest[0].lists("e", 20)
	owner.start().lists("e", 20)
}

func TestABackupAtAnotherDepotBringsBackAListThatHasGone(t *testing.T) {
	s := newSwarmWith(t, 5, oneKeeper)
	owner := s[4]
	owner.listValues("k/", 20)
	keeper, rest := owner.keeper(s)
	saved := rest[0].backup()
	owner.loseDisk(rest)
	keeper.loseDisk(rest).start().awaitCurrent()
	owner.start().awaitAlarm("Restore a backup")
	owner.awaitCurrent()
	rest[1].loseDisk(s).restore(saved).start()
	owner.lists("e", 20)
	owner.handOver()
	owner.loseDisk(s).start().lists("e", 20)
}

func TestValuesThatWereNeverCopiedReachTheirOwnerFromAnotherDepot(t *testing.T) {
	for _, from := range []string{"backup", "folder"} {
		t.Run(from, func(t *testing.T) {
			s := newSwarm(t, 3)
			owner, other := s[2], s[1]
			owner.listValues("k/copied/", 2)
			owner.keepers(s)
			stopAll(s[:2])
			owner.listValues("k/uncopied/", 3)
			saved, folder := owner.backup(), owner.cfg.DataDir
			owner.loseDisk(s)
			converge(s[0].start(), other.start(), owner.start())
			owner.lists("c", 2)
			owner.keepers(s)
			if other.loseDisk(s); from == "backup" {
				other.restore(saved)
			} else {
				other.cfg.DataDir = folder
			}
			other.start()
			owner.comesToList("c", 5)
		})
	}
}
