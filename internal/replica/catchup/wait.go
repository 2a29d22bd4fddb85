package catchup

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// maxMarks bounds a [wait]. Its age then errs by about a sixteenth at most, and on the long side.
const maxMarks = 32

// longestSurveyGap is the most by which a busy loop spaces its surveys. A longer gap was a break in the offer.
const longestSurveyGap = 2 * time.Second

// wait remembers since when each of one writer's changes has been waiting to cross one link. A single mark
// that moves once it is reached will not do: the age would drop to nothing while changes just as old were still to come.
type wait struct {
	marks []mark // in rising order of both fields
	// seenAt is when changes were last on offer, and inTouch is for how long they have been in all.
	seenAt  time.Time
	inTouch time.Duration
}

// mark says that the changes up to seq, back to the mark before, have been waiting since a moment.
type mark struct {
	seq     clock.Seq
	since   time.Time
	inTouch time.Duration // that of the wait, at that moment
}

// update drops the marks that have been reached, and notes that the changes up to last are waiting now.
func (w *wait) update(reached func(clock.Seq) bool, last clock.Seq, now time.Time) {
	if passed := now.Sub(w.seenAt); passed <= longestSurveyGap {
		w.inTouch += passed
	}
	w.seenAt = now
	w.marks = slices.DeleteFunc(w.marks, func(m mark) bool { return reached(m.seq) })
	if n := len(w.marks); n > 0 && last <= w.marks[n-1].seq || reached(last) {
		return
	}
	if w.marks = append(w.marks, mark{last, now, w.inTouch}); len(w.marks) > maxMarks {
		w.joinClosestMarks()
	}
}

func (w *wait) joinClosestMarks() {
	apart := func(i int) time.Duration { return w.marks[i+1].since.Sub(w.marks[i-1].since) }
	closest := 1
	for i := 2; i < len(w.marks)-1; i++ {
		if apart(i) < apart(closest) {
			closest = i
		}
	}
	w.marks[closest-1].seq = w.marks[closest].seq
	w.marks = slices.Delete(w.marks, closest, closest+1)
}

// age is that of the oldest change that still waits, when last seen.
func (w *wait) age() time.Duration {
	if len(w.marks) == 0 {
		return 0
	}
	return w.seenAt.Sub(w.marks[0].since)
}

// ageInTouch leaves out outages and time on different epochs, which say nothing of the link's width.
func (w *wait) ageInTouch() time.Duration {
	if len(w.marks) == 0 {
		return 0
	}
	return w.inTouch - w.marks[0].inTouch
}
