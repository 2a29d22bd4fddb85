package crdt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func withoutEpitaph(entries []Entry) []Entry {
	if len(entries) > 0 && isEpitaph(&entries[0]) {
		return entries[1:]
	}
	return entries
}

// expireAtHome makes an epoch after the deadline, with nothing from the other depots.
func (o outage) expireAtHome() {
	o.now += 2 * minute
	o.compact(o.home)
}

// confirmations are the ways to make a booking under a hold.
var confirmations = map[string]func(o outage, r *replica, booking string){
	"released": func(o outage, r *replica, booking string) {
		o.batch(r, o.edit("k", Delete, ``, true, 0), o.edit(booking, Put, `{"ship":"Ada"}`, false, 0))
	},
	"checked": func(o outage, r *replica, booking string) {
		o.batch(r, o.edit("k", Patch, `{"used":true}`, true, 0), o.edit(booking, Put, `{"ship":"Ada"}`, false, 0))
	},
	"noted": func(o outage, r *replica, booking string) {
		o.batch(r, o.edit("k", Patch, `{"used":true}`, false, 0), o.edit(booking, Put, `{"ship":"Ada"}`, true, 0))
	},
}

// booked requires that a booking stands or not, before and after each of two epochs.
func (o outage) booked(booking string, want bool) {
	o.t.Helper()
	o.heal()
	for range 3 {
		if s := o.home.stateOf(booking); s.Exists() != want || s.HasQuarantine() == want {
			o.t.Fatalf("on epoch %d, %s is: %s", o.home.epoch.number, booking, describe(s))
		}
		o.compact(o.home)
	}
}

func TestABatchStandsThoughItsHoldExpiredAfterwards(t *testing.T) {
	for name, confirm := range confirmations {
		for _, claimedAgain := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				o := newOutage(t, `{"by":"Ada"}`, true, minute)
				confirm(o, o.away, "booking")
				o.expireAtHome()
				o.now += 30 * day
				o.compact(o.home)
				want := ``
				if claimedAgain {
					want = `{"by":"Brage"}`
					o.writeFor(o.home, Put, want, true, day)
				}
				o.heal()
				o.shows(want)
				o.booked("booking", true)
				o.shows(want)
			})
		}
	}
}

func TestALateBatchStillFallsToWhatItHadNotSeen(t *testing.T) {
	for name, race := range map[string]func(o outage){
		"a release":          func(o outage) { confirmations["released"](o, o.home, "other") },
		"a delete":           func(o outage) { o.writeFor(o.home, Delete, ``, false, 0) },
		"a late delete":      func(o outage) { o.writeFor(o.office, Delete, ``, false, 0) },
		"a claim":            func(o outage) { confirmations["checked"](o, o.home, "other") },
		"a shorter ttl":      func(o outage) { o.writeFor(o.home, Patch, `{}`, false, 1000) },
		"a late shorter ttl": func(o outage) { o.writeFor(o.office, Patch, `{}`, false, 1000) },
		"a later hold": func(o outage) {
			o.expireAtHome()
			o.writeFor(o.home, Put, `{"by":"Brage"}`, true, minute)
			confirmations["released"](o, o.home, "other")
		},
		"too long an outage": func(o outage) { o.now += 43 * day },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, `{"by":"Ada"}`, true, minute)
			confirmations["checked"](o, o.away, "booking")
			race(o)
			o.expireAtHome()
			o.sync(o.away, o.home)
			o.booked("booking", false)
		})
	}
}

func TestOfTwoLateConfirmationsOneStands(t *testing.T) {
	for _, how := range []string{"released", "checked"} {
		for _, epochBetween := range []bool{false, true} {
			o := newOutage(t, `{"by":"Ada"}`, true, minute)
			confirmations[how](o, o.away, "earlier")
			o.now += 1000
			confirmations[how](o, o.office, "later")
			o.expireAtHome()
			o.office.adopt(o.newest)
			o.sync(o.office, o.home)
			if epochBetween {
				o.compact(o.home)
			}
			o.booked("later", epochBetween)
			o.booked("earlier", !epochBetween)
		}
	}
}

func TestALateReleaseDoesNotTearAFinalBatch(t *testing.T) {
	for _, sealedBefore := range []bool{false, true} {
		o := newOutage(t, `{"by":"Ada"}`, true, minute)
		confirmations["released"](o, o.away, "booking")
		confirmations["noted"](o, o.home, "other")
		if sealedBefore {
			o.compact(o.home)
		}
		o.expireAtHome()
		o.booked("booking", false)
	}
}

func TestABatchUnderALateRenewalFalls(t *testing.T) {
	for _, confirm := range confirmations {
		for _, claim := range []bool{false, true} {
			o := newOutage(t, `{"by":"Ada"}`, true, minute)
			o.writeFor(o.away, Patch, `{}`, claim, day)
			o.expireAtHome()
			confirm(o, o.away, "booking")
			o.booked("booking", false)
		}
	}
}

func TestADueWriteIsNotListedForComingLate(t *testing.T) {
	for name, meanwhile := range map[string]struct {
		happens func(o outage)
		want    string
	}{
		"nothing":             {func(outage) {}, ``},
		"put again at home":   {func(o outage) { o.writeFor(o.home, Put, `{"new":1}`, false, 0); o.compact(o.home) }, `{"new":1}`},
		"put again in outage": {func(o outage) { o.writeFor(o.away, Put, `{"new":1}`, false, 0) }, `{"new":1}`},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, `{"n":0}`, false, minute)
			o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
			o.heal()
			o.writeFor(o.away, Increment, `{"n":1,"m":1}`, false, 0)
			o.writeFor(o.away, Patch, `{"v":1}`, false, 0)
			o.expireAtHome()
			meanwhile.happens(o)
			o.ends(meanwhile.want)
		})
	}
}

func TestALateWriteThatRacedSomethingIsStillListed(t *testing.T) {
	for name, race := range map[string]func(o outage){
		"a delete":           func(o outage) { o.writeFor(o.home, Delete, ``, false, 0) },
		"a late delete":      func(o outage) { o.writeFor(o.office, Delete, ``, false, 0) },
		"a shorter ttl":      func(o outage) { o.writeFor(o.home, Patch, `{}`, false, 1000) },
		"a late shorter ttl": func(o outage) { o.writeFor(o.office, Patch, `{}`, false, 1000) },
		"a longer ttl":       func(o outage) { o.writeFor(o.home, Patch, `{}`, false, day); o.writeFor(o.home, Delete, ``, false, 0) },
		"a late renewal":     func(o outage) { o.writeFor(o.office, Patch, `{}`, false, day) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, `{}`, false, minute)
			o.writeFor(o.away, Patch, `{"v":1}`, false, 0)
			race(o)
			o.expireAtHome()
			o.heal()
			for range 3 {
				if !slices.ContainsFunc(o.home.state().Quarantine(), func(h Held) bool { return string(h.JSON()) == `{"v":1}` }) {
					t.Fatalf("epoch %d has: %s", o.home.epoch.number, describe(o.home.state()))
				}
				o.compact(o.home)
			}
		})
	}
}

func TestAnEpitaphForgetsTheNamesOfFieldsWhenTheirLapsedValuesGo(t *testing.T) {
	o := newOutage(t, `{}`, true, minute)
	o.writeFor(o.home, Patch, `{"secret":1}`, true, 0)
	o.expireAtHome()
	for _, wanted := range []bool{true, false} {
		if kept := o.newest.docs["k"]; len(kept) != 1 || strings.Contains(kept[0].Value, "secret") != wanted {
			t.Errorf("epoch %d keeps %+v", o.newest.number, kept)
		}
		o.now += 7 * day
		o.compact(o.home)
	}
}

func TestEpitaphsAreFewAndGoInTime(t *testing.T) {
	var folded [][]Entry
	cut, now, most := clock.Vector{1: 1}, int64(day), 0
	for hours := int64(1); hours <= 2048; hours *= 2 {
		for i := 0; i < 2*epitaphsPerAge && hours <= 8; i++ {
			entries, err := ImportOversized(fmt.Appendf(nil, `{"n":%d}`, i), 1, clock.Dot{Writer: 1, Seq: 1}, now-1)
			if err != nil {
				t.Fatal(err)
			}
			folded = append(folded, entries)
		}
		at, kept := &Folding{Parent: cut, Cut: cut, Time: now}, folded[:0]
		for _, entries := range folded {
			if entries = new(State).Fold(nil, entries, at); len(entries) > 1 || len(entries) == 1 && !Resolve(entries, Committed(cut)).Unsettled() {
				t.Fatalf("the fold keeps %+v", entries)
			} else if len(entries) == 1 {
				kept = append(kept, entries)
			}
		}
		folded, now, most = kept, now+hours*hourMs, max(most, len(kept))
	}
	if len(folded) > 0 || most < 2*epitaphsPerAge || most > 4*epitaphsPerAge {
		t.Errorf("%d epitaphs are left, of at most %d", len(folded), most)
	}
}

func TestALateClaimFallsWithADiscardedBatchThoughItsHoldHasExpired(t *testing.T) {
	for _, epochBetween := range []bool{false, true} {
		o := newOutage(t, `{"by":"Ada"}`, true, minute)
		o.batch(o.home, o.edit("booking", Put, `{"ship":"Bea"}`, true, 0))
		o.now += 1000
		confirmations["noted"](o, o.away, "booking")
		o.sync(o.away, o.home)
		confirmations["checked"](o, o.away, "later")
		o.compact(o.home)
		for _, key := range []string{"k", "booking"} {
			for _, held := range o.home.stateOf(key).Quarantine() {
				o.settle(o.home, key, &held, false)
			}
		}
		if epochBetween {
			o.compact(o.home)
		}
		o.expireAtHome()
		o.booked("later", false)
	}
}

func TestNoCrowdTakesTheRoomOfAHoldsEpitaph(t *testing.T) {
	for _, claimed := range []bool{false, true} {
		crowd, hold := newOutage(t, `{}`, claimed, minute), newOutage(t, `{}`, true, minute)
		at := &Folding{Parent: hold.newest.cut, Cut: hold.home.clock, Time: hold.now + day}
		for range 2 * epitaphsPerAge {
			new(State).Fold(nil, crowd.home.entries("k"), at)
		}
		if kept := new(State).Fold(nil, hold.home.entries("k"), at); len(kept) != 1 {
			t.Errorf("the fold keeps %+v", kept)
		}
		if read := ReadEpitaphCounts(wire.NewReader(string(at.epitaphs.Append(nil)))); read != at.epitaphs {
			t.Errorf("the counts %v are read as %v", at.epitaphs, read)
		}
	}
}

func TestALateBookingFallsToOneOnTheKeysNextDocument(t *testing.T) {
	o := newOutage(t, `{"by":"Ada"}`, true, minute)
	confirmations["released"](o, o.away, "booking")
	o.now += 2 * minute
	o.writeFor(o.home, Put, `{"by":"Brage"}`, false, 0)
	o.compact(o.home)
	confirmations["released"](o, o.home, "other")
	o.booked("booking", false)
	o.booked("other", true)
}

func TestALateReleaseDoesNotFreeTheNextHold(t *testing.T) {
	for _, claims := range []bool{false, true} {
		o := newOutage(t, `{"by":"Ada"}`, true, minute)
		confirmations["released"](o, o.away, "booking")
		o.writeFor(o.away, Put, `{"by":"Cato"}`, true, day)
		confirmations["released"](o, o.office, "rival")
		o.now += 2 * minute
		o.writeFor(o.home, Put, `{"by":"Brage"}`, claims, day)
		o.compact(o.home)
		o.ends(`lost-claim 2 {}; lost-claim 3 {"by":"Cato"}; lost-claim 3 {}; {"by":"Brage"}`)
		o.booked("rival", false)
	}
}
