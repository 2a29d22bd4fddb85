package node_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/replica"
)

func (d *depot) refound() replica.Ticket { return d.refoundBeyond(0) }

func (d *depot) refoundBeyond(epoch uint64) replica.Ticket {
	d.stop()
	ticket, err := node.Refound(d.t.Context(), d.cfg.DataDir, d.cfg.CredentialFile, epoch, d.cfg.Log)
	must(d.t, err)
	d.follow(ticket)
	return ticket
}

func (d *depot) follow(ticket replica.Ticket) *depot {
	d.stop()
	d.cfg.Follow = ticket
	return d.start()
}

// alone runs f on a stopped depot while the rest are stopped too, as if cut off.
func (d *depot) alone(f func()) {
	d.start()
	f()
	d.stop()
}

func stopAll(depots []*depot) {
	for _, d := range depots {
		d.stop()
	}
}

// stranded returns seven stopped voters. The first is two epochs behind the
// rest, and the second one behind. Each epoch added 1 to the crane's moves.
func stranded(t *testing.T) []*depot {
	s := newSwarm(t, 7)
	s[0].write(api.Put, "dock", `{}`)
	s[0].write(api.Put, "crane", `{"status":"idle"}`)
	converge(s...)
	for i := range 2 {
		s[i].stop()
		s[i+1].write(api.Increment, "crane", `{"moves":1}`)
		compact(s[i+1:]...)
	}
	stopAll(s)
	return s
}

func TestSurvivorsOnThreeEpochsLoseNothing(t *testing.T) {
	s := stranded(t)
	a, b, c := s[0], s[1], s[2]
	a.alone(func() {
		a.write(api.Increment, "crane", `{"moves":10}`)
		a.write(api.Patch, "dock", `{"ship":"Ada"}`)
	})
	b.alone(func() {
		b.write(api.Increment, "crane", `{"moves":100}`)
		b.write(api.Patch, "crane", `{"status":"held"}`)
	})
	c.alone(func() {
		c.write(api.Delete, "dock", "")
		c.write(api.Patch, "crane", `{"status":"down"}`)
	})

	ticket := c.refound()
	converge(c, b.follow(ticket))
	compact(c, b)
	compact(c, b)
	// The last survivor is heard from only now, and gets nothing until it follows.
	a.start().awaitAlarm("another swarm")
	a.has("crane", `{"moves":10,"status":"idle"}`)
	converge(a.follow(ticket), b, c)
	compact(a, b, c)

	for _, d := range []*depot{a, b, c} {
		if conflicts := d.has("crane", `{"moves":112,"status":"down"}`).Conflicts["/status"]; len(conflicts) != 1 || conflicts[0].Node != "b" {
			t.Errorf("the conflicts are %v", conflicts)
		}
		if held := d.has("dock", "").Quarantined; len(held) != 1 {
			t.Errorf("the quarantine has %v", held)
		}
		if voters := d.status().Voters; !slices.Equal(voters, []string{"a", "b", "c"}) {
			t.Errorf("the voters are %v", voters)
		}
	}
}

func TestTheOldMajorityReturnsAndTheSwarmsStayApart(t *testing.T) {
	s := newSwarm(t, 3)
	a, b, c := s[0], s[1], s[2]
	stopAll(s)
	a.refound()
	must(t, a.Vouch(t.Context(), "a")) // nobody follows it
	a.write(api.Put, "new", `{}`)
	b.start()
	c.start().write(api.Put, "old", `{}`)
	vouch(b, c)
	compact(b, c) // now higher than any epoch of the new swarm
	a.awaitAlarm("another swarm")
	a.has("old", "")
	b.has("new", "")
	if got := a.status(); got.Epoch.Number != 3 || got.Stale {
		t.Errorf("the new swarm was disturbed: %+v", got)
	}
}

func TestRefoundingAgainMendsTheWrongChoice(t *testing.T) {
	s := stranded(t)
	a, b, c := s[0], s[1], s[2]
	wrong := b.refound()
	converge(a.follow(wrong), b)
	a.write(api.Increment, "crane", `{"moves":10}`)
	b.write(api.Increment, "crane", `{"moves":100}`)

	c.cfg.Follow = wrong
	if _, err := node.Start(c.cfg); err == nil || !strings.Contains(err.Error(), "`tideline refound` here") {
		t.Fatalf("following from a later epoch gave %v", err)
	}
	right := c.refound()
	converge(a.follow(right), b.follow(right), c)
	compact(a, b, c)
	a.has("crane", `{"moves":112,"status":"idle"}`)
}

func TestADepotNeverCrossesOverAtTheCostOfFoldedWrites(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	stopAll(s)
	a.refound()
	a.write(api.Put, "folded", `{}`)
	vouch(a)
	a.stop()
	b.refound()
	vouch(b)
	a.follow(b.refound()).awaitAlarm("refusing epoch")
	a.has("folded", `{}`)
}

// The founder is away while one of the doomed restarts and two more join. Only the other survivor has heard of that.
func TestTheDeadHaveNoVoteThoughTheFounderKnewNothingOfThem(t *testing.T) {
	s := newSwarm(t, 4)
	founder, follower := s[0], s[1]
	founder.stop()
	s[2].stop()
	s[2].start()
	s = append(s, follower.recruit("e").start(), follower.recruit("f").start())
	converge(s[1:]...)
	for _, d := range s[1:] {
		d.handOver()
	}
	converge(s[1:]...)
	stopAll(s)

	follower.follow(founder.refound())
	converge(founder, follower)
	compact(follower, founder)
	compact(follower, founder)
	if voters := founder.status().Voters; !slices.Equal(voters, []string{"a", "b"}) {
		t.Errorf("the voters are %v", voters)
	}
}

func TestAFolderWithALaneIsNotRefounded(t *testing.T) {
	d := newSwarm(t, 1)[0]
	d.stop()
	must(t, os.Mkdir(filepath.Join(d.cfg.DataDir, node.LaneDir), 0o700))
	if _, err := node.Refound(t.Context(), d.cfg.DataDir, d.cfg.CredentialFile, 0, d.cfg.Log); err == nil || !strings.Contains(err.Error(), "--urgent") {
		t.Fatalf("it gives %v", err)
	}
}

func TestRefoundingTwiceShutsNobodyOut(t *testing.T) {
	s := stranded(t)
	a, b := s[0], s[1]
	if first, again := a.refound(), a.refound(); first != again {
		t.Fatalf("the tickets are %s and %s", first, again)
	}
	converge(a.follow(b.refound()), b)
	a.has("crane", `{"moves":1,"status":"idle"}`)
}

func TestRefoundingFromABackupOfAFirstEpochMakesAnotherSwarm(t *testing.T) {
	a := newSwarm(t, 1)[0]
	first := a.refound()
	nightly := a.backup()
	compact(a)
	a.stop()
	must(t, os.RemoveAll(a.cfg.DataDir))
	second := a.restore(nightly).refound()
	if again := a.refound(); second == first || again != second {
		t.Fatalf("the tickets are %s, %s after the restore, and then %s", first, second, again)
	}
}

func TestAFounderCanFollowAnotherFromTheSameEpoch(t *testing.T) {
	s := newSwarm(t, 2)
	a, b := s[0], s[1]
	stopAll(s)
	first := a.refound()
	a.write(api.Put, "only-here", `{}`)
	a.stop()
	a.cfg.Follow = b.refound()
	if _, err := node.Start(a.cfg); err == nil || !strings.Contains(err.Error(), fmt.Sprint("--beyond ", first.First)) {
		t.Fatalf("following gave %v", err)
	}
	converge(a.follow(b.refoundBeyond(first.First)), b)
	b.has("only-here", `{}`)
}

func TestASurvivorThatHasFoldedMoreRefusesATicketWithAHigherNumber(t *testing.T) {
	s := newSwarm(t, 3)
	a, late := s[0], s[1]
	a.stop()
	late.write(api.Put, "only-here", `{}`)
	compact(late)
	stopAll(s[1:])
	ticket := a.refoundBeyond(a.refound().First)
	if again := a.refound(); again != ticket {
		t.Errorf("the ticket is %s, and then %s", ticket, again)
	}
	must(t, late.cfg.Follow.UnmarshalText([]byte(ticket.String())))
	n, err := node.Start(late.cfg)
	if err == nil {
		must(t, n.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "`tideline refound` here") {
		t.Fatalf("following gave %v", err)
	}
}
