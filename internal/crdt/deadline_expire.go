package crdt

import (
	"cmp"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// expire ends the incarnations whose time has run out, unless a renewal may be waiting. It returns the epitaph of the last, if any.
func (s *State) expire(at *Folding) (last *epitaph) {
	if deadline := s.Expires(); !s.clears && (deadline == 0 || deadline > at.Time) {
		return nil
	}
	mayBeRenewed := s.awaitsAWrite(at) || s.hasOrphanedDeadline()
	if mayBeRenewed && at.NewFormat == epoch.Format8 {
		return nil
	}
	if mayBeRenewed || s.mayBeTooSoon(at) {
		s.leaveTheCleared(at)
		return nil
	}
	if !s.dependsOnTheTime(at.Time) { // or else an older document may yet come back, with another deadline
		s.hideIfExpired(at.Time)
	}
	ed := editor{State: s, found: s, change: new(Change), draft: new(draft)}
	var ended, alone []clock.Dot
	for i := range s.incarnations {
		switch l := &s.incarnations[i]; {
		case l.endsBy(at):
			ed.by.Time = min(l.over.deadline, at.Time)
			ed.endByDeadline(l, &at.Lapses)
			if t := s.epitaphOf(l, at); t != nil && (last == nil || t.deadline > last.deadline) {
				last = t
			}
			if !l.cleared {
				ended = append(ended, l.id)
			} else if l.mayStandAgain() {
				alone = append(alone, l.id)
			}
		case s.expired && s.lostToRoot(l): // a creation that lost to this one must not stand in its place
			ed.by.Time = s.Expires()
			ed.keepDown(l)
		case l.expiry != nil && l.fate != lost && s.incarnation(l.expiry.Incarnation).endsBy(at): // it outlives the one that holds its deadline
			ed.out = append(ed.out, s.inheritedBy(l, l.expiry, at))
		}
		if l := &s.incarnations[i]; l.cleared && !l.endsBy(at) && s.isContestedByAnother(l) {
			ed.recordContest(l)
		}
	}
	marked := s.markLapsed(at)
	valid := marked[:0] // a void clearing must not come to hold, for want of what has now been ended
	for i, e := range marked {
		if !s.status[i].void {
			valid = append(valid, e)
		}
	}
	s.weigh(Join(nil, valid, Squash(ed.out)), at, at.present())
	for _, id := range ended {
		s.incarnation(id).justExpired = true
	}
	for _, id := range alone {
		s.incarnation(id).ranOutAlone = true
	}
	return last
}

// awaitsAWrite reports whether a transaction that waits keeps a fold from ending the key's documents. What it lacks may never come, so there
// must be a way out. A client's is listed, and counts until it is settled. A retry may not be listed, and counts only while its own time to live lasts.
func (s *State) awaitsAWrite(at *Folding) bool {
	if !s.hasWaiting() || at.NewFormat.Before(epoch.Format10) {
		return s.hasWaiting()
	}
	const ifItLifts = 24 * hourMs
	for i := range s.entries {
		switch e, st := &s.entries[i], s.status[i]; {
		case st.verdict != Waits || st.wear != live:
		case !s.guards.list[st.guard].settling, e.Kind == Expiry && cmp.Or(e.Deadline(), e.Time+ifItLifts) > at.Time:
			return true
		}
	}
	return false
}

// endsBy reports whether a fold ends an incarnation. One that has been taken over can never show again, even if
// a fast clock did that. Format 8 leaves it hidden until its deadline all the same, and so only then do its values lapse.
func (l *incarnation) endsBy(at *Folding) bool {
	return l.over != nil && (l.over.overruled || l.over.deadline <= at.Time || l.takenOver && at.NewFormat != epoch.Format8)
}

// hasOrphanedDeadline reports whether a deadline was set in a creation that has yet to arrive, and may merge with this document.
func (s *State) hasOrphanedDeadline() bool {
	for _, l := range s.incarnations {
		for i := l.lo; i < l.hi && l.fate == orphaned && s.entries[i].Kind <= Expiry; i++ {
			if s.entries[i].Kind == Expiry && s.isLive(i) {
				return true
			}
		}
	}
	return false
}
