package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A deadline is a time of day, so it comes too soon if that time leaps ahead. Its writer puts it off: see deadline_postpone.go.
// But that depot may be away, and after a reboot nobody may know whether there was a leap. So a reader goes by a *grace*
// meanwhile: time that may never have passed counts against no time to live. It is one node's own, and no fold or verdict goes by it.
//
// Every write finds the document as a read shows it. But the time may have passed after all, and an epoch have taken the document.
// So a put leaves no field to it. In a write with no condition it makes a new document, which stands either way.
// A write with one would have to take the key over for that, and would fall if the document had been renewed.

// Leap is a jump in a node's time of day, in milliseconds. By is negative if it went back.
type Leap struct {
	From, By int64
	// WentBack is how far the time had been set back before a leap ahead. Undone is a first part of the leap, which From and By leave out,
	// since it counts only for deadlines that have been brought forward: a leap back that is not noted for the rest, or what makes up for one.
	WentBack, Undone int64
	// Only, unless it is zero, makes it a *lag*: the node's clock was slow by so much when it made these changes, and no others.
	// From is then the present.
	Only ChangeRange
}

// ChangeRange is one writer's changes, after one and up to another.
type ChangeRange struct {
	After clock.Dot
	Upto  clock.Seq
}

// Covers reports whether a change is one of them.
func (c ChangeRange) Covers(change clock.Dot) bool {
	return c.After.Writer == change.Writer && c.After.Seq < change.Seq && change.Seq <= c.Upto
}

// Start is the time that it leapt from, counting the part that From leaves out.
func (l Leap) Start() int64 { return l.From - l.Undone }

// Grace is a node's leaps, the oldest first, and then its lags.
type Grace []Leap

const (
	// leapSlack is how long after From a leap may really have come. The time is noted only now and then before a crash.
	leapSlack = 30_000
	// sameLeapWithin is how far two depots may differ on the length of one.
	sameLeapWithin = 2000
)

// End is when an entry's deadline has surely passed, or zero if it has none. One that has been put off for those leaps gains nothing more.
func (g Grace) End(e *Entry) int64 {
	deadline := e.Deadline()
	if deadline == 0 || len(g) == 0 {
		return deadline
	}
	t := lifetimeOf(e)
	end := g.leaps().endAfterLeaps(e, t)
	if e.IsUnsure() {
		end = max(end, g.Mended(e.Dot(), deadline, t.ttl))
	}
	return end
}

func (g Grace) leaps() Grace {
	for len(g) > 0 && g[len(g)-1].Only != (ChangeRange{}) {
		g = g[:len(g)-1]
	}
	return g
}

// Mended is what a deadline that a change has set would have been, but for a lag. It never leaves more than the time to live.
func (g Grace) Mended(change clock.Dot, deadline, ttl int64) int64 {
	for _, lag := range g[len(g.leaps()):] {
		if end := min(deadline+lag.By, lag.From+ttl); lag.Only.Covers(change) && end-deadline > sameLeapWithin {
			return end
		}
	}
	return deadline
}

func (g Grace) endAfterLeaps(e *Entry, t lifetime) int64 {
	deadline := e.Deadline()
	end, wasSet := min(deadline, e.Time+t.ttl), false
	for _, leap := range g {
		if wasSet = wasSet || e.Time <= leap.From+min(max(leap.By/2, 0), leapSlack); wasSet && end > leap.From {
			end += leap.By
		}
	}
	if t.putOff < 0 {
		end = max(end, g.endOfBroughtForward(e.Time, t))
	}
	if end-deadline <= sameLeapWithin {
		return deadline
	}
	return end
}

// endOfBroughtForward is for a deadline that has followed the clocks back. A leap that undoes that does not cancel out for it.
func (g Grace) endOfBroughtForward(setAt int64, t lifetime) int64 {
	first := slices.IndexFunc(g, func(l Leap) bool { return l.WentBack > 0 && setAt <= l.Start()+l.WentBack })
	if first < 0 {
		return t.deadline
	}
	end := min(t.deadline, t.deadline-t.putOff-g[first].WentBack) // its depot may have followed some of the leaps ahead too
	for _, leap := range g[first:] {
		if end > leap.Start() {
			end += leap.Undone + leap.By
		}
	}
	return end
}

// ExpiresWith is [State.Expires] for a reader with a grace.
func (s *State) ExpiresWith(g Grace) int64 {
	if e := s.latestExpiry(); e != nil {
		return g.End(e)
	}
	return 0
}

// ExpiredBy is the Expiry for which [State.At] has hidden the document, or nil.
func (s *State) ExpiredBy() *Entry {
	if !s.expired {
		return nil
	}
	return s.latestExpiry()
}

// TakesInFull reports whether an edit is a put, made under a grace, of a document that an epoch may have taken by now.
func (s *State) TakesInFull(edit *Edit, now int64) bool {
	if len(s.grace) == 0 || edit.op != Put {
		return false
	}
	earliest := s.earliestDeadline()
	return earliest != 0 && earliest <= now
}

// emptySpared is for a put that clears away a document which it was shown. If the clearing proves void, the two merge, and only the put must show.
// It would lose to a claim's document instead.
func (ed *editor) emptySpared(shown *State) {
	if slices.ContainsFunc(shown.roots, (*incarnation).isExclusive) {
		return
	}
	old := *ed
	old.State = shown
	old.put("", nil)
	ed.out, ed.hidesADeadline = old.out, true
}
