package crdt

import (
	"fmt"
	"strings"
	"testing"
)

func TestACreationLivesAsLongAsOneThatItMergedWith(t *testing.T) {
	for _, ttl := range []int64{day, never} {
		for _, epoch := range []bool{false, true} {
			o := newOutage(t, "", false, 0)
			o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
			o.writeFor(o.home, Put, `{"quay":"B"}`, false, ttl)
			if epoch {
				o.sync(o.away, o.home)
				o.compact(o.home)
			}
			o.now += 2 * minute
			o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
			o.writeFor(o.home, Patch, `{}`, false, ttl) // which writes over the Expiry that came in time
			o.ends(`{"cargo":"cod","quay":"B","seen":true}`)
		}
	}
}

func TestACreationMadeTooLateRevivesNothingUnlessAnEpochHasShownBoth(t *testing.T) {
	for epoch, want := range map[bool]string{false: `{"quay":"B","seen":true}`, true: `{"cargo":"cod","quay":"B","seen":true}`} {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
		o.now += 2 * minute
		o.writeFor(o.home, Put, `{"quay":"B"}`, false, day)
		if epoch {
			o.sync(o.away, o.home)
			o.compact(o.home)
		}
		o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
		o.ends(want)
	}
}

func TestAClearedCreationIsListedIfItsDeadlineRacedALongerOne(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, day)
	o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
	o.now += 2 * minute
	o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
	o.ends(`expired 3 {"cargo":"cod"}; {"quay":"B","seen":true}`)
}

// Away has heard of home's creation, but not of its renewal, and renews the document that it takes to have replaced its own.
func TestARenewalThatSawACreationClearedDoesNotUndoAnother(t *testing.T) {
	for _, epoch := range []bool{false, true} {
		o := newOutage(t, "", false, 0)
		o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
		o.writeFor(o.home, Put, `{"quay":"B"}`, false, 0)
		o.sync(o.home, o.office)
		o.writeFor(o.home, Patch, `{}`, false, day)
		if epoch {
			o.sync(o.away, o.home)
			o.compact(o.home)
		}
		o.now += 2 * minute
		o.writeFor(o.away, Patch, `{"seen":true}`, false, 0)
		o.sync(o.office, o.away)
		o.writeFor(o.away, Patch, `{}`, false, day)
		o.ends(`{"cargo":"cod","quay":"B","seen":true}`)
	}
}

func TestADocumentThatWasOncePermanentContestsNoLaterOne(t *testing.T) {
	o := newOutage(t, `{}`, false, never)
	for range 3 {
		o.writeFor(o.away, Put, `{"cargo":"cod"}`, false, minute)
		o.now += 2 * minute
	}
	o.ends("")
}

// Each of two depots that are apart replaces its own document as it expires. Together they have kept one document alive, but only so long.
func TestCreationsThatOverlapLiveAndExpireTogether(t *testing.T) {
	for expired, want := range map[bool]string{false: `{"away0":1,"away1":1,"home0":1,"home1":1}`, true: `{"last":1}`} {
		o := newOutage(t, "", false, 0)
		for i := range 2 {
			o.writeFor(o.home, Put, fmt.Sprintf(`{"home%d":1}`, i), false, minute)
			o.now += minute / 2
			o.writeFor(o.away, Put, fmt.Sprintf(`{"away%d":1}`, i), false, minute)
			o.now += minute / 2
		}
		if expired {
			o.now += minute
			o.writeFor(o.home, Put, `{"last":1}`, false, day)
			o.writeFor(o.away, Delete, ``, false, 0)
		}
		o.ends(want)
	}
}

// Home has made its own creation and the office's permanent. Away finds its own and home's expired.
func TestACreationKeepsADeadlineThatLayInOneThatIsCleared(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Put, `{"quay":"B"}`, false, never)
	o.writeFor(o.office, Put, `{"cargo":"cod"}`, false, minute)
	o.sync(o.office, o.home)
	o.writeFor(o.home, Patch, `{}`, false, never)
	o.writeFor(o.away, Patch, `{}`, false, minute)
	o.send(o.home, o.away, o.home.writer, true)
	o.now += 2 * minute
	o.writeFor(o.away, Delete, ``, false, 0)
	o.heal()
	o.writeFor(o.home, Patch, `{"v":1}`, false, 0)
	for range 3 {
		if got := describe(o.home.state().At(o.now)); !strings.HasSuffix(got, `; {"cargo":"cod","v":1}`) {
			t.Errorf("on epoch %d, the document is %s", o.home.epoch.number, got)
		}
		o.compact(o.home)
	}
}

func TestAClaimIsNotRefutedByARenewalThatItSawDeleted(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.writeFor(o.home, Put, `{}`, false, 0)
	o.sync(o.home, o.away)
	o.writeFor(o.office, Put, `{"cargo":"cod"}`, false, minute)
	o.sync(o.office, o.home)
	o.writeFor(o.home, Patch, `{}`, false, never)
	o.compact(o.home)
	o.writeFor(o.away, Delete, ``, false, 0)
	o.heal()
	o.now += 2 * minute
	o.writeFor(o.home, Put, `{"ship":"Ada"}`, true, 0)
	o.ends(`deleted 1 {}; expired 2 {"cargo":"cod"}; {"ship":"Ada"}`)
}

// An epoch holds both creations. A renewal then brings back the first, to which the second loses, and runs out in its turn.
func TestAFoldKeepsTheReasonOfACreationThatLostToAnExpiredHold(t *testing.T) {
	s := newSwarm(t, 1, 2)
	home, away := s.replicas[0], s.replicas[1]
	_, _ = s.run(home, true, s.edit("k", Put, `{"x":1}`, true, 3000))
	s.heal()
	_, _ = s.run(away, false, s.edit("k", Patch, `{"x":2}`, false, 5*minute))
	home.skew = 2000
	s.must(home, Put, `{"y":3}`)
	s.compact(home)
	s.now += 10 * minute
	before := describe(s.heal().At(s.now))
	if !strings.HasPrefix(before, "lost-claim") {
		t.Fatalf("the second creation is listed as [%s]", before)
	}
	for range 2 {
		s.compact(home)
		if after := describe(s.heal().At(s.now)); before != after {
			t.Fatalf("the fold changed [%s] to [%s]", before, after)
		}
	}
}
