package replica

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// mayHaveLeftOut reports whether the leaf wrote to a lasting document after a stray did. A put leaves out the fields that it does not change.
func mayHaveLeftOut(entries []crdt.Entry, isOwn func(crdt.Entry) bool, isStray func(clock.Dot) bool) bool {
	var wroteAt int64
	for _, e := range entries {
		if isOwn(e) && !isStray(e.Incarnation) {
			wroteAt = max(wroteAt, e.Time)
		}
	}
	return slices.ContainsFunc(entries, func(e crdt.Entry) bool { return isStray(e.Dot()) && 0 < e.Time && e.Time <= wroteAt })
}

// hasPutOverAStray is for the entries that [mayHaveLeftOut] cannot see, since their writers have replaced them. A put's Touch names what it found.
func hasPutOverAStray(entries []crdt.Entry, isOwn func(crdt.Entry) bool, isStray func(clock.Dot) bool) bool {
	return slices.ContainsFunc(entries, func(e crdt.Entry) bool {
		return e.Kind == crdt.Touch && isOwn(e) && !isStray(e.Incarnation) && slices.ContainsFunc(e.CausalContext, isStray)
	})
}

// strayTimes stands in for that before format 11, where a Touch names nothing.
type strayTimes map[clock.WriterID]*strayTime

type strayTime struct {
	first clock.Seq
	// firstAt is the time of that change, or zero if nothing is left to tell it.
	firstAt int64
	// putAt is that of the leaf's last Touch in a document with one of this writer's strays. A put leaves one if it finds another's news.
	putAt int64
}

func newStrayTimes(after []clock.Dot) strayTimes {
	times := strayTimes{}
	for _, last := range after {
		times[last.Writer] = &strayTime{first: last.Seq + 1}
	}
	return times
}

func (times strayTimes) note(entries []crdt.Entry, isOwn func(crdt.Entry) bool, isStray func(clock.Dot) bool) {
	var putAt int64
	for _, e := range entries {
		if e.Kind == crdt.Touch && isOwn(e) && !isStray(e.Incarnation) {
			putAt = max(putAt, e.Time)
		}
	}
	for _, e := range entries {
		if t := times[e.Writer]; t != nil && e.Seq >= t.first {
			if t.putAt = max(t.putAt, putAt); e.Seq == t.first && e.Time > 0 {
				t.firstAt = min(e.Time, cmp.Or(t.firstAt, e.Time))
			}
		}
	}
}

// mayPrecedeAPut reports whether some writer's strays may have begun before the leaf put a document that they have edited.
func (times strayTimes) mayPrecedeAPut() bool {
	for _, t := range times {
		if t.putAt != 0 && t.firstAt <= t.putAt {
			return true
		}
	}
	return false
}
