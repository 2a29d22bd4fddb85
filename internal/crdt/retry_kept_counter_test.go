package crdt

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// retryHidden has a depot retry the first value that a deadline hides from another.
func (o outage) retryHidden(r, lister *replica) error {
	lapses := Lapses{Wanted: func(clock.WriterID) bool { return true }}
	lister.state().At(o.now).HandOutHidden(&lapses)
	hidden, _ := lapses.Take(nil)
	l := hidden[0]
	k := Kept{Doc: l.Doc, Change: l.Change, Time: l.Time, Lapsed: true, Deadline: l.Deadline, TTL: day, HidesIncrements: l.Counts}
	_, err := o.run(r, true, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		return c.RetryKept("k", s.At(o.now), k, true, by)
	}})
	return err
}

func TestACounterThatIsRetriedBeforeItIsFinalCountsEachIncrementOnce(t *testing.T) {
	const renewed, byItsWriter, twice, summed, folded, setTwice = 1, 2, 4, 8, 16, 32
	for variant := range 64 {
		has := func(bit int) bool { return variant&bit != 0 }
		t.Run(fmt.Sprintf("%06b", variant), func(t *testing.T) {
			inBothFormats(t, func(t *testing.T) {
				o := newOutage(t, `{"n":100}`, false, minute)
				if has(setTwice) {
					o.must(o.home, Increment, `{"n":1000}`)
					o.must(o.home, Patch, `{"n":100}`)
				}
				o.must(o.home, Increment, `{"n":-20}`)
				o.heal()
				o.must(o.office, Increment, `{"n":-10}`)
				if o.heal(); has(summed) {
					o.closeTotals(o.home)
					o.compact(o.home)
					o.heal()
				}
				want, retriers := `{"n":71}`, []*replica{o.office, o.home}
				if has(renewed) {
					o.writeFor(o.away, Increment, `{"n":5}`, false, day)
					want = `{"n":76}`
				}
				if has(renewed) && has(folded) {
					o.compact(o.away)
				}
				if o.now += 2 * minute; has(byItsWriter) {
					retriers = []*replica{o.home, o.office}
				}
				if !has(twice) {
					retriers = retriers[:1]
				}
				for _, r := range retriers {
					if err := o.retryHidden(r, r); err != nil {
						t.Fatal(err)
					}
					if hidden := hiddenAt(r.state(), o.now); hidden != `{"n":70}` {
						t.Errorf("the retry has changed what is listed to %s", hidden)
					}
				}
				o.must(retriers[0], Increment, `{"n":1}`)
				if !has(renewed) {
					o.lapses(`1 {"n":70}`)
				}
				o.heal()
				for range 3 {
					if s := o.home.state().At(o.now); string(s.JSON()) != want || s.HasQuarantine() {
						t.Errorf("epoch %d shows %s, and should %s", o.home.epoch.number, describe(s), want)
					}
					o.compact(o.home)
				}
			})
		})
	}
}

func TestACounterIsNotRetriedByANodeThatLacksSomeOfItsIncrements(t *testing.T) {
	o := newOutage(t, `{"n":100}`, false, minute)
	o.must(o.office, Increment, `{"n":-10}`)
	o.now += 2 * minute
	if err := o.retryHidden(o.home, o.office); !errors.Is(err, ErrMayComeBack) {
		t.Errorf("the retry gives %v", err)
	}
}
