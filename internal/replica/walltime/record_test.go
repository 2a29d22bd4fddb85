package walltime

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const hourMs = int64(time.Hour / time.Millisecond)

var firstChange = clock.Dot{Writer: 1, Seq: 1}

// stoodStill is the record of a node that has made its first change by a clock which seems not to have moved since it stopped.
func stoodStill() *record {
	r := &record{ranUntil: hourMs, reading: hourMs}
	r.restart(hourMs, true)
	r.doubtAfter(clock.Dot{Writer: 1})
	return r
}

func TestAClockThatStoodStillIsDoubtedThroughLaterStarts(t *testing.T) {
	r := stoodStill()
	for _, now := range []int64{2 * hourMs, 5 * hourMs} {
		r.restart(now, true)
		r.advance(now, true, 0)
	}
	if got, want := r.slowness(firstChange), (crdt.Slowness{Possible: 4 * hourMs}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAnErrorThatHasBeenCheckedStaysAsItIs(t *testing.T) {
	r := stoodStill()
	r.leapt(r.advance(4*hourMs, true, 0), firstChange)
	r.check(firstChange)
	r.leapt(r.advance(5*hourMs, true, 0), firstChange)
	r.restart(hourMs, true)
	if got, want := r.slowness(firstChange), (crdt.Slowness{Known: 3 * hourMs}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// The depot was outvoted by clocks that were an hour slow. It learns better while it runs, or when it has rebooted.
func TestAClockSeemsFastOnlyUntilTheTimeLeapsAheadAgain(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		r := stoodStill()
		r.leapt(r.advance(0, true, 0), firstChange)
		r.check(firstChange)
		if reboots {
			r.restart(hourMs, true)
		}
		r.leapt(r.advance(hourMs, true, 0), firstChange)
		if got := r.slowness(firstChange); got != (crdt.Slowness{}) {
			t.Errorf("reboots: %v: got %+v", reboots, got)
		}
	}
}

// The clock was an hour fast, and is then set back by years. So the node goes by its epoch's time, which is 11 s slow, until it stops.
func TestATimeThatHasSurelyPassedBringsNoDeadlineTooFarForward(t *testing.T) {
	const slow, stop = 11_000, 15_000
	for _, reboots := range []bool{false, true} {
		r := &record{ranUntil: 2 * hourMs, reading: 2 * hourMs}
		r.doubtAfter(clock.Dot{Writer: 1})
		r.leapt(r.advance(hourMs-slow, false, 0), firstChange)
		loaded, err := decodeRecord(string(r.encode()))
		if r = &loaded; err != nil {
			t.Fatal(err)
		}
		passed := stop * time.Millisecond
		if reboots {
			r.restart(hourMs+stop, true)
			passed = 0
		}
		r.leapt(r.advance(hourMs+stop, true, passed), firstChange)
		r.check(firstChange)
		if got := r.slowness(firstChange).Known; got < -hourMs || got > -hourMs+stop {
			t.Errorf("reboots: %v: the deadline moves by %d ms", reboots, got)
		}
	}
}

// It became sure, and so marked no more deadlines, but was killed before its record said so.
func TestALoneDepotsLeapCountsForChangesThatItsRecordStillDoubts(t *testing.T) {
	r := stoodStill()
	r.boot.writers = []clock.WriterID{firstChange.Writer}
	next, leap := clock.Dot{Writer: 2}, r.advance(2*hourMs, true, 0)
	r.leapt(leap, next)
	r.follow(leap, next)
	if got, want := r.slowness(firstChange), (crdt.Slowness{Known: hourMs, EvenIfSure: true}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

// The clock leaps ahead after the first change, and back and ahead again after the second.
func TestALoneDepotFollowsTheSumOfTheLeapsSinceEachChange(t *testing.T) {
	r, second := &record{boot: bootRecord{writers: []clock.WriterID{1}}}, clock.Dot{Writer: 1, Seq: 2}
	r.follow(hourMs, firstChange)
	r.follow(-hourMs, second)
	r.check(second)
	r.follow(hourMs, second)
	if a, b := r.slowness(firstChange), r.slowness(second); a.Known != hourMs || b.Known != 0 {
		t.Errorf("got %+v and %+v", a, b)
	}
}

// The machine's clock was an hour ahead of the time that the first change went by.
func TestWhatARebootDoesToOutvotedChanges(t *testing.T) {
	const minute = hourMs / 60
	for name, test := range map[string]struct {
		later, lead int64
		want        crdt.Slowness
	}{
		"it is still outvoted":     {3 * hourMs, hourMs, crdt.Slowness{}},
		"its clock has gone back":  {5 * minute, 0, crdt.Slowness{}},
		"either has been set":      {65 * minute, 0, crdt.Slowness{Possible: hourMs}},
		"either has been half set": {65 * minute, 30 * minute, crdt.Slowness{Possible: 30 * minute}},
		"its clock has been reset": {65 * minute, -9 * hourMs, crdt.Slowness{Possible: hourMs}},
	} {
		r := &record{reading: hourMs, boot: bootRecord{id: 1, heard: true, ahead: hourMs}}
		r.outvoted.addAfter(clock.Dot{Writer: 1})
		r.resume(2, 0)
		r.resume(3, 0) // it has heard nobody in between
		r.outvoted.leapt(-test.lead, clock.Dot{Writer: 2})
		r.outvoted.regainTrack(hourMs+test.later, test.lead)
		if got := r.slowness(firstChange); got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}

// The time goes back further before it is mended, and the check of the first change had found no error.
func TestOutvotedChangesFollowTheSumOfTheLeaps(t *testing.T) {
	r, second := stoodStill(), clock.Dot{Writer: 1, Seq: 2}
	r.outvoted.addAfter(clock.Dot{Writer: 1})
	r.check(firstChange)
	r.outvoted.leapt(-hourMs, firstChange)
	r.outvoted.addAfter(firstChange)
	if got := r.slowness(firstChange); got != (crdt.Slowness{}) {
		t.Errorf("after a leap back, got %+v", got)
	}
	r.outvoted.leapt(3*hourMs, second)
	for seq, want := range []int64{2 * hourMs, 3 * hourMs, 0} {
		if got := r.slowness(clock.Dot{Writer: 1, Seq: clock.Seq(seq + 1)}); got != (crdt.Slowness{Known: want}) {
			t.Errorf("change %d: got %+v", seq+1, got)
		}
	}
}

// The clock is set back by an hour, and the machine reboots. It is put right while the machine is off, or afterwards.
func TestALeapBackThatIsUndoneAfterARebootBringsNoDeadlineForward(t *testing.T) {
	for _, atBoot := range []int64{2 * hourMs, hourMs} {
		r := &record{reading: hourMs, boot: bootRecord{id: 1, writers: []clock.WriterID{firstChange.Writer}}}
		r.follow(-hourMs, firstChange)
		r.resume(2, 0)
		r.restart(atBoot, true)
		next := clock.Dot{Writer: 2}
		r.leapt(r.advance(2*hourMs, true, 0), next)
		r.check(next)
		if got := r.slowness(firstChange).Known; got != 0 {
			t.Errorf("booting at %d ms, the deadline moves by %d ms", atBoot, got)
		}
	}
}
