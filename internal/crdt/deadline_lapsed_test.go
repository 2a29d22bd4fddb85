package crdt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// lapses brings all depots together, folds, and requires what that fold hands out.
func (o outage) lapses(want string) {
	o.t.Helper()
	o.heal()
	o.compact(o.home)
	o.heal()
	var lines []string
	for _, l := range o.newest.lapsed["k"] {
		line := fmt.Sprintf("%d %s", l.Change.Writer, l.Doc)
		for _, p := range l.Counters {
			line += " +" + p.Pointer()
		}
		if !l.Retracts {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	if got := strings.Join(lines, "; "); got != want {
		o.t.Errorf("epoch %d hands out\n\t%s\nbut want\n\t%s", o.newest.number, got, want)
	}
}

// hiddenAt is the values that deadlines hide from a reader.
func hiddenAt(s *State, now int64) (docs string) {
	lapses := Lapses{Wanted: func(clock.WriterID) bool { return true }}
	s.At(now).HandOutHidden(&lapses)
	hidden, _ := lapses.Take(nil)
	for _, l := range hidden {
		docs += string(l.Doc)
	}
	return docs
}

func TestWhatADeadlineTakesLapsesOnceByWriter(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada","route":{"from":"Oslo","to":"Hull"},"gone":1}`, false, day)
	o.writeFor(o.office, Patch, `{"route":{"to":"Leith"},"gone":null}`, false, 0)
	o.lapses("")
	o.now += day
	o.lapses(`1 {"route":{"from":"Oslo"},"ship":"Ada"}; 2 {"route":{"to":"Leith"}}`)
	if l := o.newest.lapsed["k"][0]; l.TTL != day || l.Deadline != l.Time+day {
		t.Errorf("it lapsed as %+v", l)
	}
	o.lapses("")
}

func TestADocumentWithNoValuesLapses(t *testing.T) {
	o := newOutage(t, `{}`, true, minute)
	o.now += minute
	o.lapses(`1 {}`)
}

func TestABeatenValueLapsesWithItsRival(t *testing.T) {
	o := newOutage(t, `{}`, false, day)
	o.writeFor(o.office, Patch, `{"ship":"Ada"}`, false, 0)
	o.writeFor(o.away, Patch, `{"ship":"Bea"}`, false, 0)
	o.now += day
	o.lapses(`2 {"ship":"Ada"}; 3 {"ship":"Bea"}`)
}

func TestIncrementsDoNotLapseWithASetThatLostToARemoval(t *testing.T) {
	o := newOutage(t, `{}`, false, day)
	o.writeFor(o.office, Increment, `{"n":7}`, false, 0)
	o.heal()
	o.writeFor(o.office, Patch, `{"n":400}`, false, 0)
	o.writeFor(o.away, Patch, `{"n":null}`, false, 0)
	o.heal()
	o.writeFor(o.office, Increment, `{"n":2}`, false, 0)
	o.now += day
	o.lapses(`2 {"n":2} +/n; 2 {"n":400}`)
}

func TestACounterThatTwoDepotsSetLapsesAsItShowed(t *testing.T) {
	o := newOutage(t, `{"n":0}`, false, day)
	o.writeFor(o.office, Increment, `{"n":30}`, false, 0)
	o.writeFor(o.office, Patch, `{"n":7}`, false, 0)
	o.writeFor(o.away, Patch, `{"n":100}`, false, 0)
	o.now += day
	o.lapses(`2 {"n":7}; 3 {"n":130}`)
}

func TestACounterLapsesAsOneNumber(t *testing.T) {
	for _, summed := range []bool{false, true} {
		o := newOutage(t, `{"set":100}`, false, day)
		o.writeFor(o.office, Increment, `{"set":1,"bare":2}`, false, 0)
		o.writeFor(o.away, Increment, `{"set":10,"bare":20}`, false, 0)
		want := `1 {"set":111}; 3 {"bare":22} +/bare`
		if summed {
			o.closeTotals(o.office)
			o.closeTotals(o.away)
			o.lapses("")
			want = `1 {"bare":22,"set":111} +/bare`
		}
		o.now += day
		o.lapses(want)
	}
}

func TestWhatIsQuarantinedDoesNotLapseToo(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, false, 0)
	o.writeFor(o.away, Increment, `{"n":1}`, false, 0)
	o.heal()
	o.writeFor(o.home, Patch, `{}`, false, minute)
	o.writeFor(o.away, Increment, `{"n":10}`, false, 0)
	o.writeFor(o.away, Patch, `{"cargo":"cod"}`, false, 0)
	o.now += minute
	o.lapses(`1 {"ship":"Ada"}; 3 {"n":1} +/n`)
	o.shows(`expired 3 {"cargo":"cod","n":10}`)
}

func TestADocumentThatIsClearedAwayOrTakenOverLapses(t *testing.T) {
	for _, claim := range []bool{false, true} {
		o := newOutage(t, `{"by":"home"}`, true, minute)
		o.now += minute
		o.writeFor(o.office, Put, `{"by":"office"}`, claim, 0)
		o.lapses(`1 {"by":"home"}`)
		o.shows(`{"by":"office"}`)
	}
}

// The claim's clock is ahead by less than any fold could prove.
func TestAHoldLapsesAsSoonAsItsTakeoverIsFinal(t *testing.T) {
	o := newOutage(t, `{"by":"home"}`, true, minute/2)
	o.office.skew = minute / 2
	o.writeFor(o.office, Put, `{"by":"office"}`, true, 0)
	o.lapses(`1 {"by":"home"}`)
	o.shows(`{"by":"office"}`)
}

func TestAWriteThatComesAfterItsEpitaphLapses(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, false, minute)
	o.writeFor(o.away, Patch, `{"cargo":"cod"}`, false, 0)
	o.now += minute
	o.compact(o.home)
	o.lapses(`3 {"cargo":"cod"}`)
	o.shows("")
}

func TestIncrementsThatWereRetriedTwiceLapseOnce(t *testing.T) {
	o := newOutage(t, `{}`, false, 0)
	o.writeFor(o.away, Increment, `{"n":8}`, false, minute)
	o.writeFor(o.home, Delete, ``, false, 0)
	held := o.heal().Quarantine()
	o.settle(o.home, "k", &held[0], true)
	o.settle(o.office, "k", &held[0], true)
	o.now += day
	o.lapses(`1 {"n":8} +/n`)
}

func TestOnlyTheWantedWritersValuesAreHandedOut(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, false, minute)
	o.writeFor(o.office, Patch, `{"cargo":"cod"}`, false, 0)
	o.heal()
	for wanted, want := range map[clock.WriterID]int{2: 1, 3: 0} {
		at := &Folding{Cut: o.home.clock, Time: o.now + minute}
		at.Lapses.Wanted = func(w clock.WriterID) bool { return w == wanted }
		new(State).Fold(nil, o.home.entries("k"), at)
		if got, _ := at.Lapses.Take(nil); len(got) != want {
			t.Errorf("writer %d is given %+v", wanted, got)
		}
	}
}

// The first creation is cleared by the second's deadline, which a renewal has replaced.
func TestAFoldListsNoCopyOfADeadline(t *testing.T) {
	o := newOutage(t, "", false, 0)
	first, second := o.replicas[1], o.replicas[2]
	o.writeUnsure(first, Put, `{"ship":"Ada"}`, false, 1000)
	o.writeUnsure(second, Put, `{"ship":"Bea"}`, false, 15_000)
	o.sync(second, first)
	o.writeUnsure(second, Put, `{"ship":"Cleo"}`, true, 15_000)
	o.now += 15_000
	o.writeUnsure(first, Put, `{"ship":"Dora"}`, true, 1000)
	o.heal()
	o.ends(describe(o.home.state().At(o.now)))
}

// revivedClaim has the away depot claim k, unaware of home's deadline, and lose to a batch that is itself yet to lose.
func revivedClaim(t *testing.T, op Op, body string) outage {
	o := newOutage(t, `{"by":"nobody","n":0}`, false, 0)
	o.batch(o.office, o.edit("crane", Put, `{"by":"office"}`, true, 0))
	o.batch(o.home, o.edit("crane", Put, `{"by":"home"}`, true, 0), o.edit("k", Patch, `{"by":"home","n":1}`, true, 0))
	o.writeFor(o.home, Patch, `{"note":1}`, false, day)
	o.writeFor(o.away, op, body, true, 0)
	o.sync(o.home, o.away)
	if !o.away.state().HasQuarantine() {
		t.Fatal("the claim has not lost")
	}
	return o
}

func TestAClaimThatStandsAgainIsQuarantinedByADeadlineThatItHadNotHeardOf(t *testing.T) {
	for op, body := range map[Op]string{Patch: `{"by":"away"}`, Increment: `{"n":5}`} {
		o := revivedClaim(t, op, body)
		o.writeFor(o.away, Patch, `{"later":1}`, false, 0)
		o.now += day
		o.ends(`expired 3 ` + body + `; lost-claim 1 {"by":"home","n":1}`)
	}
}

func TestATouchDoesNotGrowWithItsWritersLostClaims(t *testing.T) {
	size := func(claims int) int {
		o := newOutage(t, `{"by":"nobody"}`, false, 0)
		o.writeFor(o.home, Patch, `{"by":"home"}`, true, day)
		for i := range claims {
			o.batch(o.away, o.edit("k", Patch, fmt.Sprintf(`{"by":%d}`, i), true, 0), o.edit("other", Patch, `{}`, false, 0))
		}
		o.heal()
		o.writeFor(o.away, Patch, `{"later":1}`, false, 0)
		return len(lifetimeOf(o.away.state().lastWord(&Entry{Incarnation: clock.Dot{Writer: 1, Seq: 1}, Writer: 3}, Touch)).spared)
	}
	if few, many := size(2), size(50); few != 1 || many != 1 {
		t.Errorf("a Touch names %d of 2 lost claims, and %d of 50", few, many)
	}
}

func TestAWriteThatWaitsForGoodDoesNotKeepADocumentFromLapsing(t *testing.T) {
	for name, waitForOffice := range map[string]func(o outage){
		"a retry": func(o outage) {
			o.mustClaim(o.office, Patch, `{"by":2}`)
			o.mustClaim(o.away, Patch, `{"by":3}`)
			o.sync(o.office, o.away)
			o.batch(o.office, o.edit("k", Patch, `{}`, false, minute))
			o.sync(o.office, o.away)
			o.now += 2 * minute
			o.settle(o.away, "k", &o.away.state().At(o.now).Quarantine()[0], true)
			o.send(o.away, o.home, o.away.writer, true)
		},
		"a claim that is discarded": func(o outage) {
			o.mustClaim(o.office, Patch, `{"by":2}`)
			o.sync(o.office, o.away)
			o.mustClaim(o.away, Patch, `{"by":3}`)
			o.send(o.away, o.home, o.away.writer, true)
			o.now += 2 * minute
			if o.compact(o.home); len(o.newest.lapsed["k"]) > 0 {
				o.t.Error("the document lapsed while a claim on it was listed as waiting")
			}
			o.settle(o.home, "k", &o.home.state().At(o.now).Quarantine()[0], false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOutage(t, `{"ship":"Ada"}`, false, minute)
			waitForOffice(o)
			if o.compact(o.home); !o.home.state().hasWaiting() || len(o.newest.lapsed["k"]) == 0 {
				t.Errorf("a write waits: %t; the epoch took %v", o.home.state().hasWaiting(), o.newest.lapsed["k"])
			}
			o.heal()
		})
	}
}

// No folder knows the name of a writer that the cut lacks, so its retraction would go on the wrong list.
func TestALateDeleteRetractsNothingOfAWriterThatNoEpochHasHeld(t *testing.T) {
	o := newOutage(t, `{"ship":"Ada"}`, false, minute)
	o.must(o.office, Patch, `{"berth":4}`)
	o.sync(o.office, o.away)
	o.must(o.away, Delete, ``)
	o.now += 2 * minute
	o.compact(o.home)
	o.away.adopt(o.newest)
	o.send(o.away, o.home, o.away.writer, true)
	o.compact(o.home)
	if got := o.newest.lapsed["k"]; len(got) != 1 || !got[0].Retracts || got[0].Change.Writer != o.home.writer {
		t.Errorf("the fold hands out %+v", got)
	}
}
