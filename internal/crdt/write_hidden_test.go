package crdt

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestAPlainDeleteHoldsThoughAnEarlierOneLoses(t *testing.T) {
	playStory(t, `
		1 put {"passport":1,"berth":1}
		heal
		1 claim-patch {"berth":2}
		2 claim-delete
		2 delete
		heal => deleted 1 {"berth":2}; lost-claim 2 {}`)
}

func TestAPlainDeleteHoldsThoughItMissedARenewal(t *testing.T) {
	for _, putFirst := range []bool{false, true} {
		o := newOutage(t, `{"holder":1}`, false, minute)
		o.writeFor(o.home, Patch, `{}`, false, day)
		if o.now += 2 * minute; putFirst {
			o.must(o.away, Put, `{"holder":2}`)
		}
		o.must(o.away, Delete, ``)
		o.ends(`expired 1 {"holder":1}`)
	}
}

func TestAWriteReplacesWhatALostBatchHadDeleted(t *testing.T) {
	for op, want := range map[Op]string{Put: `{"berth":4,"draft":null}`, Patch: `{"berth":4,"n":5}`} {
		o := newOutage(t, `{"draft":true,"berth":1}`, false, day)
		o.must(o.away, Increment, `{"n":5}`)
		o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
		o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
		o.must(o.away, op, `{"berth":4,"draft":null}`)
		if o.ends(`lost-claim 3 {}; ` + want); (o.home.state().Expires() == 0) != (op == Put) {
			t.Errorf("after edit %d, the deadline is %d", op, o.home.state().Expires())
		}
	}
}

func TestACounterStaysResetThoughARenewalWasMissed(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.must(o.home, Increment, `{"n":100}`)
	o.writeFor(o.home, Patch, `{"n":0}`, false, minute)
	o.heal()
	o.writeFor(o.home, Increment, `{"n":1}`, false, day)
	o.now += 2 * minute
	o.writeFor(o.away, Put, `{"n":0}`, false, day)
	o.ends(`conflict /n=0; {"n":1}`)
}

func TestALostClaimKeepsItsReasonWhenItsKeyIsUsedAgain(t *testing.T) {
	for _, claim := range []bool{false, true} {
		o := newOutage(t, `{}`, false, minute)
		o.mustClaim(o.home, Patch, `{"by":1}`)
		o.mustClaim(o.away, Patch, `{"by":3}`)
		o.sync(o.away, o.home)
		o.now += 2 * minute
		o.writeFor(o.home, Put, `{}`, claim, 0)
		o.ends(`lost-claim 3 {"by":3}; {}`)
	}
}

func TestAWriteLeavesWhatRacedTheDeleteBeforeIt(t *testing.T) {
	playStory(t, `
		1 increment {"n":1}
		heal
		2 put {"n":20}
		1 claim-delete
		1 hears 2
		1 patch {"n":30}
		heal => deleted 2 {"n":20}; {"n":30}`)
}

func TestALaterWriteReplacesWhatALostBatchHadDeleted(t *testing.T) {
	for _, c := range []struct {
		deletes    int
		op         Op
		body, want string
	}{
		{1, Put, `{"n":100}`, `{"n":100}`},
		{1, Put, `{"n":1}`, `{"n":1}`},
		{1, Patch, `{"n":100}`, `{"n":100,"note":"old"}`},
		{1, Patch, `{"note":null}`, `{"n":8}`},
		{3, Put, `{"n":100}`, `{"n":100}`},
	} {
		o := newOutage(t, `{"note":"old"}`, false, 0)
		o.must(o.away, Increment, `{"n":7}`)
		o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
		for range c.deletes {
			o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
			o.must(o.away, Increment, `{"n":1}`)
		}
		o.must(o.away, c.op, c.body)
		o.must(o.away, c.op, c.body)
		o.ends(strings.Repeat(`lost-claim 3 {}; `, c.deletes) + c.want)
	}
}

func TestAPutKeepsTheSetThatItLeavesAloneThoughADeleteLoses(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
	o.must(o.away, Increment, `{"n":7}`)
	o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
	o.must(o.office, Put, `{"n":100}`)
	o.sync(o.office, o.away)
	o.must(o.away, Put, `{"n":100}`)
	o.ends(`lost-claim 3 {}; {"n":100}`)
}

func TestARemovedIncrementAddsToASetThatKnewNothingOfItsDocument(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
	o.must(o.away, Increment, `{"n":7}`)
	o.must(o.away, Patch, `{"n":null}`)
	o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Patch, `{}`, false, minute))
	o.must(o.home, Patch, `{"n":100}`)
	o.now += 2 * minute
	o.writeFor(o.away, Patch, `{}`, false, 0)
	o.ends(`lost-claim 3 {}; {"n":107}`)
}

func TestAPutGetsNoIncrementsFromBeforeAnotherDepotsPut(t *testing.T) {
	o := newOutage(t, "", false, 0)
	o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
	o.must(o.away, Increment, `{"n":7}`)
	o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
	o.must(o.away, Put, `{}`)
	o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
	o.sync(o.away, o.office)
	o.must(o.office, Put, `{"n":100}`)
	o.ends(`lost-claim 3 {}; lost-claim 3 {}; {"n":100}`)
}

func TestAPutDoesNotReplaceAHiddenCounterTwice(t *testing.T) {
	o := newOutage(t, "", false, 0)
	var wrote []int
	for n := range 6 {
		o.must(o.away, Increment, `{"n":1}`)
		o.batch(o.away, o.edit(fmt.Sprint("done/", n), Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
		for _, body := range []string{`{"n":0}`, `{"n":7}`} {
			o.must(o.away, Put, body)
			wrote = append(wrote, len(o.changes[clock.Dot{Writer: o.away.writer, Seq: o.away.clock[o.away.writer]}]["k"]))
		}
	}
	if !slices.Equal(wrote, slices.Repeat([]int{wrote[0], 1}, 6)) {
		t.Errorf("the puts wrote %v entries", wrote)
	}
}

func TestAPutLeavesAloneInAHiddenDocumentWhatItDoesNotChange(t *testing.T) {
	playStories(t, map[string]string{
		"a retried value": `
			only format10
			1 put {}
			heal
			1 claim-delete
			2 patch {"n":5}
			heal
			1 retry
			1 increment {"m":1}
			1 put {"n":5}
			heal => {"n":5}`,
		"a counter that another depot sets": `
			only format10
			1 increment {"n":16}
			heal
			1 claim-patch {"a":1}
			2 claim-delete
			2 increment {"n":4}
			1 patch {"n":100}
			2 put {"n":4}
			heal => lost-claim 2 {}; {"a":1,"n":104}`,
	})
}

func TestASetBySlowClockReplacesARemovalThoughADeleteLoses(t *testing.T) {
	for _, op := range []Op{Patch, Put} {
		o := newOutage(t, `{}`, false, 0)
		o.must(o.away, Increment, `{"n":7}`)
		o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
		o.batch(o.away, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
		o.must(o.away, Increment, `{"n":20}`)
		o.must(o.away, Patch, `{"n":null}`)
		o.sync(o.away, o.office)
		o.office.skew = -20_000
		o.must(o.office, op, `{"n":100}`)
		o.must(o.away, Increment, `{"n":1}`)
		o.ends(`lost-claim 3 {}; {"n":101}`)
	}
}

// The set raced a delete, and its retry replaced an increment of the next document.
func TestAPutThatRepeatsARetriedSetKeepsIncrementsFromItsOriginal(t *testing.T) {
	for variant := range 4 {
		o := newOutage(t, "", false, 0)
		racer, deleter := o.office, o.away
		if variant&1 != 0 {
			racer, deleter = deleter, racer
		}
		o.batch(o.home, o.edit("crane", Put, `{}`, true, 0))
		o.must(o.away, Put, `{}`)
		o.sync(o.away, o.office)
		o.must(racer, Patch, `{"n":2}`)
		listed := ""
		remove := func() {
			o.batch(deleter, o.edit("crane", Put, `{}`, true, 0), o.edit("k", Delete, ``, false, 0))
			o.sync(o.office, o.away)
			o.sync(o.away, o.office)
			listed += fmt.Sprintf(`lost-claim %d {}; `, deleter.writer)
		}
		remove()
		o.must(o.away, Increment, `{"n":4}`)
		if variant&2 != 0 { // a put has taken it for good already
			o.sync(o.away, o.office)
			remove()
			o.must(o.away, Put, `{}`)
		}
		o.settle(o.away, "k", &o.away.state().Quarantine()[0], true)
		o.must(o.away, Put, `{"n":2}`)
		o.ends(listed + `{"n":2}`)
	}
}
