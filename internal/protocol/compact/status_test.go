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
	s.Split(s.Members[:2], s.Members[2:])
	s.Run(10 * time.Minute)
	if !allSay(s.Members) {
		t.Fatal("a stall was reported although nobody wanted an epoch")
	}
	s.refused(s.Members[0])
	says := func() bool {
		return allSay(s.Members[:2], "2 of 5 voters", "depot-002, depot-003, depot-004", "tideline refound")
	}
	s.AwaitThat("the alarm", 2*time.Second, says)

	again := s.Members[1].request()
	s.AwaitThat("a second refusal", time.Minute, func() bool {
		if !says() {
			t.Fatal("the alarm lapsed during another attempt")
		}
		return again.given()
	})
	s.Heal()
	s.AwaitThat("the alarm's end", time.Minute, func() bool { return allSay(s.Members) })
	if s.Run(time.Minute); !allSay(s.Members) {
		t.Error("the alarm came back")
	}
}

func TestEveryNodeAsksForVouching(t *testing.T) {
	s := newSwarm(t, 3, 3, simnet.LAN, 10*time.Second)
	s.Members[2].powerOff()
	s.Members[1].restart()
	s.AwaitThat("the alarm", time.Minute, func() bool { return allSay(s.Members, "restarted: depot-001", "members vouch") })
	s.Members[1].compact.SetTrust(Vouched)
	s.awaitEpoch(2, time.Minute)
	if !allSay(s.Members) {
		t.Error("the alarm outlasted the stall")
	}
}

func TestEveryNodeSaysWhenNobodyCanBuild(t *testing.T) {
	s := newSwarm(t, 7, 3, simnet.LAN, 0)
	for _, d := range s.Members {
		d.inexact = true
	}
	s.Members[0].request()
	s.AwaitThat("the alarm", 2*time.Minute, func() bool { return allSay(s.Members, "too few could build", "tideline compact") })
}

// After an even split no node is ready, so no ballot is ever opened to fail.
func TestAnOverdueEpochIsAStall(t *testing.T) {
	s := newSwarm(t, 7, 4, simnet.LAN, time.Hour)
	for _, d := range s.Members {
		d.compact.SetReady(false)
	}
	if s.Run(time.Hour); !allSay(s.Members) {
		t.Fatal("a stall was reported before the epoch was overdue")
	}
	s.AwaitThat("the alarm", 3*time.Minute, func() bool { return allSay(s.Members, "has seen none", "tideline members") })
}

func TestRequestsThatKeepComingDoNotHideAStall(t *testing.T) {
	s := newSwarm(t, 1, 5, simnet.LEO, 0)
	for _, d := range s.Members[2:] {
		d.powerOff()
	}
	for i := range 30 {
		s.Members[i%2].request()
		s.Run(time.Second)
		if i >= 10 && !allSay(s.Members, "2 of 5 voters") {
			t.Fatalf("after %d s a depot says %q", i, s.Members[0].compact.Status().Stall)
		}
	}
}
