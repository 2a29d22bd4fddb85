package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/steps"
)

func (b booking) give(r *replica, op Op, claim bool, ttl int64) {
	b.t.Helper()
	if _, err := b.run(r, claim, b.edit("slot", op, `{"state":"closing"}`, claim, ttl)); err != nil {
		b.t.Fatal(err)
	}
}

// wantBooked checks every replica once the deadlines have passed, before an epoch holds all the writes and after.
// A batch that stands must not be listed.
func (b booking) wantBooked(stands bool) {
	b.t.Helper()
	b.now += 2 * minute
	for range 2 {
		b.heal()
		for _, r := range b.replicas {
			b.audit(r)
			slot, crane := r.stateOf("slot").At(b.now), r.stateOf("crane")
			listed := false
			for _, h := range slot.Quarantine() {
				listed = listed || h.Writer == b.booker.writer
			}
			if crane.Exists() != stands || listed == stands {
				b.t.Fatalf("on epoch %d the slot is [%s], and the crane [%s]", r.epoch.number, describe(slot), describe(crane))
			}
		}
		b.compact(b.other)
	}
}

func TestABatchFallsWholeToADeadlineThatItHadNotSeen(t *testing.T) {
	for name, race := range map[string]func(b booking, book func()){
		"set before it":  func(b booking, book func()) { b.give(b.deleter, Patch, false, minute); book() },
		"set after it":   func(b booking, book func()) { book(); b.give(b.deleter, Patch, false, minute) },
		"set by a claim": func(b booking, book func()) { b.give(b.deleter, Patch, true, minute); book() },
		"that an epoch holds": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.compact(b.deleter)
			book()
		},
		"by which the slot was cleared": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			book()
			b.now += 2 * minute
			b.give(b.deleter, Put, false, day)
		},
		"shorter than the one that it saw": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, day)
			b.heal()
			book()
			b.give(b.deleter, Patch, false, minute)
		},
		"that is back, since a renewal lost": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.heal()
			b.batch(b.other, b.edit("slot", Patch, `{"by":1}`, true, 0))
			b.give(b.deleter, Patch, true, day)
			b.sync(b.deleter, b.booker)
			book()
		},
		"though a depot that saw it fall takes that away": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			book()
			b.heal()
			b.give(b.deleter, Patch, false, never)
		},
		"of a creation that merges with its own": func(b booking, book func()) {
			b.plainly(b.deleter, "slot", Delete, "")
			b.heal()
			b.give(b.deleter, Put, false, minute)
			book()
		},
		"of the document that it had deleted, which is back": func(b booking, book func()) {
			b.batch(b.other, b.edit("slot", Patch, `{"by":1}`, true, 0))
			b.batch(b.booker, b.edit("slot", Delete, "", true, 0))
			b.give(b.booker, Put, false, 0)
			book()
			b.give(b.deleter, Patch, false, minute)
		},
		"of a document that it takes over, which had merged with its own": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.heal()
			b.give(b.deleter, Patch, false, day)
			b.now += 2 * minute
			b.give(b.booker, Put, false, 0)
			b.sync(b.booker, b.deleter)
			b.give(b.deleter, Patch, false, minute)
			book()
		},
		"of a document that it takes over, which had merged with a third": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.heal()
			b.give(b.deleter, Patch, false, day)
			b.now += 2 * minute
			b.give(b.other, Put, false, 0)
			b.sync(b.other, b.deleter)
			b.give(b.deleter, Patch, false, minute)
			book()
		},
		"in a creation that had yet to arrive": func(b booking, book func()) {
			b.plainly(b.deleter, "slot", Delete, "")
			b.compact(b.deleter)
			b.heal()
			b.give(b.deleter, Put, false, 0)
			b.sync(b.deleter, b.other)
			b.give(b.other, Patch, false, minute)
			b.send(b.other, b.booker, b.other.writer, true)
			book()
			b.wantAt(b.booker, "crane", `{"ship":"Ada"}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBooking(t)
			race(b, func() { b.book(Patch, `{"ship":"Ada"}`, false) })
			b.wantBooked(false)
		})
	}
}

func TestABatchStandsBesideADeadlineThatCannotTearIt(t *testing.T) {
	for name, race := range map[string]func(b booking, book func()){
		"that saw it": func(b booking, book func()) {
			book()
			b.heal()
			b.give(b.deleter, Patch, false, minute)
		},
		"that saw it, and that an epoch holds first": func(b booking, book func()) {
			book()
			b.sync(b.booker, b.deleter)
			b.give(b.deleter, Patch, false, minute)
			b.send(b.deleter, b.other, b.deleter.writer, true)
			b.compact(b.other)
			b.compact(b.other)
		},
		"that renews the one that it saw": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.heal()
			b.give(b.deleter, Patch, false, minute)
			book()
		},
		"that has been taken away again": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			book()
			b.sync(b.deleter, b.other)
			b.sync(b.deleter, b.booker)
			b.give(b.other, Patch, false, never)
		},
		"of a later claim, which loses": func(b booking, book func()) { book(); b.give(b.deleter, Patch, true, minute) },
		"of a document that it saw expire": func(b booking, book func()) {
			b.give(b.deleter, Patch, false, minute)
			b.now += 2 * minute
			b.give(b.deleter, Put, false, 0)
			b.heal()
			book()
		},
		"of a creation that loses to a claim": func(b booking, book func()) {
			b.plainly(b.deleter, "slot", Delete, "")
			b.heal()
			b.give(b.other, Put, true, 0)
			b.sync(b.other, b.booker)
			b.give(b.deleter, Put, false, minute)
			book()
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBooking(t)
			race(b, func() { b.book(Patch, `{"ship":"Ada"}`, false) })
			b.wantBooked(true)
		})
	}
}

// Each has the earlier deadline in turn, and neither has seen the other's.
func TestDepotsThatRenewOneDocumentAlikeFellNoBatch(t *testing.T) {
	b := newBooking(t)
	for i := range 6 {
		r := b.replicas[i%2]
		b.batch(r, b.edit("slot", Patch, `{}`, false, minute), b.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0))
		b.give(r, Patch, false, minute)
	}
	b.heal()
	for i := range 6 {
		b.wantAt(b.other, fmt.Sprint("crane", i), `{}`)
	}
}

// One depot renews a hold again and again, while another that is cut off edits it in batches.
func TestABatchDoesNotLookAtEveryRenewal(t *testing.T) {
	steps.LinearIn(t, "internal/crdt/shortening", 110, func(size int) {
		for _, claim := range []bool{false, true} {
			b := newBooking(t)
			b.give(b.deleter, Patch, false, day)
			b.heal()
			for i := range size {
				b.give(b.deleter, Patch, claim, day)
				b.batch(b.booker, b.edit("slot", Patch, `{"ship":"Ada"}`, false, 0), b.edit(fmt.Sprint("crane", i), Put, `{}`, true, 0))
			}
			b.booker.receive(clock.Dot{Writer: b.deleter.writer, Seq: b.deleter.clock[b.deleter.writer]}, b.deleter.overlay)
			b.wantAt(b.booker, fmt.Sprint("crane", size-1), `{}`)
		}
	})
}

// By the slow clock the old slot has not expired, and has merged with its successor, whose deadline is later.
func TestABatchFromASlowClockWritesToTheDocumentThatLasts(t *testing.T) {
	b := newBooking(t)
	b.give(b.deleter, Patch, false, minute)
	b.now += 2 * minute
	b.give(b.deleter, Put, false, day)
	b.heal()
	b.booker.skew = -10 * minute
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.heal()
	if got := describe(b.other.stateOf("slot").At(b.now)); got != `{"ship":"Ada","state":"closing"}` {
		t.Errorf("the slot is [%s]", got)
	}
}

// The booker's renewal lies in a creation of its own, and hides another depot's deadline. A replay that starts afresh meets only the renewal.
func TestABatchHasOneVerdictWhicheverDeadlinesAReplayMeets(t *testing.T) {
	b := newBooking(t)
	b.batch(b.other, b.edit("crane", Put, `{}`, true, 0))
	b.sync(b.other, b.booker)
	b.book(Patch, `{"ship":"Ada"}`, false)
	b.plainly(b.booker, "slot", Delete, "")
	b.give(b.booker, Put, false, 0)
	b.send(b.booker, b.deleter, b.booker.writer, true) // the batch waits there for the first claim
	b.give(b.deleter, Patch, false, minute)
	b.sync(b.deleter, b.booker)
	b.wantAt(b.booker, "crane", `lost-claim 1 {"ship":"Ada"}; {}`)
	b.give(b.booker, Patch, false, day)
	b.audit(b.booker)
	b.compact(b.booker)
	b.wantAt(b.booker, "crane", `lost-claim 1 {"ship":"Ada"}; {}`)
}

// The booker's delete loses, and so the document with twenty minutes to live comes back. The batch set fifteen, and later.
func TestABatchOutlastsADeleteThatHidALaterDeadline(t *testing.T) {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"k", "crane"}
	home, booker, other := s.replicas[0], s.replicas[1], s.replicas[2]
	_, _ = s.run(home, false, s.edit("k", Put, `{"a":1}`, false, 20*minute))
	s.sync(home, booker)
	s.mustClaim(booker, Delete, ``)
	s.must(other, Put, `{"c":1}`)
	s.sync(other, booker)
	s.batch(booker, s.edit("k", Patch, `{"b":1}`, false, 15*minute), s.edit("crane", Put, `{}`, true, 0))
	s.compact(other)
	if got := describe(s.heal()); !home.stateOf("crane").Exists() {
		t.Errorf("the batch was quarantined: %s", got)
	}
}
