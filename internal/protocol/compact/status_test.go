package compact

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/lab/simnet"
)

// allSay reports whether every running depot's account of the stall has the phrases.
// With none, it reports whether no depot says that compaction is stalled.
func allSay(depots []*depot, phrases ...string) bool {
	return !slices.ContainsFunc(depots, func(d *depot) bool {
		stall := d.compact.Status().Stall
		lacks := func(phrase string) bool { return !strings.Contains(stall, phrase) }
		return d.Running() && (slices.ContainsFunc(phrases, lacks) || len(phrases) == 0 && stall != "")
	})
}

func TestEveryNodeSaysWhoIsMissingUntilTheyReturn(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LEO, 0)
	s.Partition(nodes(s.depots[:2]), nodes(s.depots[2:]))
	s.Run(10 * time.Minute)
	if !allSay(s.depots) {
		t.Fatal("a stall was reported although nobody wanted an epoch")
	}
	s.refused(s.depots[0])
	says := func() bool {
		return allSay(s.depots[:2], "2 of 5 voters", "depot-002, depot-003, depot-004", "tideline refound")
	}
	s.await("the alarm", 2*time.Second, says)

	again := s.depots[1].request()
	s.await("a second refusal", time.Minute, func() bool {
		if !says() {
			t.Fatal("the alarm lapsed during another attempt")
		}
		return again.given()
	})
	s.Heal()
	s.await("the alarm's end", time.Minute, func() bool { return allSay(s.depots) })
	if s.Run(time.Minute); !allSay(s.depots) {
		t.Error("the alarm came back")
	}
}

func TestEveryNodeAsksForVouching(t *testing.T) {
	s := newSwarm(t, 3, 3, simnet.LAN, 10*time.Second)
	s.depots[2].powerOff()
	s.depots[1].restart()
	s.await("the alarm", time.Minute, func() bool { return allSay(s.depots, "restarted: depot-001", "members vouch") })
	s.depots[1].compact.SetStanding(Vouched)
	s.awaitEpoch(2, time.Minute)
	if !allSay(s.depots) {
		t.Error("the alarm outlasted the stall")
	}
}

func TestEveryNodeSaysWhenNobodyCanBuild(t *testing.T) {
	s := newSwarm(t, 7, 3, simnet.LAN, 0)
	for _, d := range s.depots {
		d.inexact = true
	}
	s.depots[0].request()
	s.await("the alarm", 2*time.Minute, func() bool { return allSay(s.depots, "too few could build", "tideline compact") })
}

// After an even split no node is ready, so no ballot is ever opened to fail.
func TestAnOverdueEpochIsAStall(t *testing.T) {
	s := newSwarm(t, 7, 4, simnet.LAN, time.Hour)
	for _, d := range s.depots {
		d.compact.SetReady(false)
	}
	if s.Run(time.Hour); !allSay(s.depots) {
		t.Fatal("a stall was reported before the epoch was overdue")
	}
	s.await("the alarm", 3*time.Minute, func() bool { return allSay(s.depots, "has seen none", "tideline members") })
}
