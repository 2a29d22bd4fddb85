package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Two retries' copies of one write must lapse once, and a retry of the lapsed value has no tie to either. So what lapses with one copy
// is listed with no other: increments from format 10 on, and values from 11. The fold says so in the Settle, for the twins that come later.

// lapsesWhole reports whether a deadline takes all of a retry's increments that no write has. It does not while a twin shows.
func (s *State) lapsesWhole(by *retried) bool {
	if by.is(incrementsLapsed) {
		return true
	}
	if l := s.incarnation(by.into); l == nil || l.over == nil || l.hasEpitaph || !by.stands || !by.is(hadIncrements) || s.isBeforeFormat10() {
		return false
	}
	return s.hasLapsed(by) && !slices.ContainsFunc(by.notes, func(n note) bool {
		c := s.copies.byPlace[copyPlace{by.dot, n.path, true}]
		shows := func(twin *copied) bool {
			return twin.by.stands && s.isInDocument(twin) && overlap(c.increments, twin.increments, s.outlook.Cuts())
		}
		return n.form == formCount && (c.at < 0 || !s.isLive(c.at) || s.isHeldBack(c) || s.Exists() && slices.ContainsFunc(s.copies.counters[n.path], shows))
	})
}

// isDueCopy reports whether a deadline hides a copied value that nothing has replaced.
func (s *State) isDueCopy(c *copied) bool {
	l := s.incarnation(c.by.into)
	if l == nil || l.over == nil || l.hasEpitaph || !c.isField() || !c.carries() || c.at < 0 || !s.follows(twinsLapseOnce) {
		return false
	}
	return s.isLive(c.at) && !s.outlives(l, &s.entries[c.at]) && s.hasLapsed(c.by)
}

// isDueBehindATwin reports whether a value or its Reset did not show before its deadline, because an earlier twin stood for it.
func (s *State) isDueBehindATwin(e *Entry) bool {
	c := s.copies.of(e)
	if c == nil || !s.isDueCopy(c) {
		return false
	}
	twins := s.copies.twins[originOf(&c.note)]
	return c != twins[slices.IndexFunc(twins, func(twin *copied) bool {
		return s.isDueCopy(twin) && s.incarnation(twin.by.into).expiredWith(s.incarnation(c.by.into))
	})]
}

// lapsedTwinsOf returns the retries that made documents of nothing but values which have lapsed, and whose twins an End took.
func (s *State) lapsedTwinsOf(end *Entry) (retries []clock.Dot) {
	wasTaken := func(twin *copied) bool { return twin.carries() && slices.Contains(endingOf(end).took, twin.by.dot) }
	stays := func(n note) bool { return !n.lapsed || !slices.ContainsFunc(s.copies.twins[originOf(&n)], wasTaken) }
	for _, by := range s.copies.settles {
		if by.into == by.dot && len(by.notes) > 0 && !slices.ContainsFunc(by.notes, stays) {
			retries = append(retries, by.dot)
		}
	}
	return retries
}

// twinThatLapses returns the copy of a value that has lapsed or is about to, unless the first that is in sight is in the document.
func (s *State) twinThatLapses(twins []*copied, inSight *copied) *copied {
	if inSight == nil || s.isInDocument(inSight) || !s.follows(twinsLapseOnce) {
		return nil
	}
	racedADeadline := func(c *copied) bool {
		l := s.incarnation(c.by.into)
		return s.isInSight(c) && (l.over != nil || s.ranOut(l))
	}
	if slices.ContainsFunc(twins, racedADeadline) { // it was written for good, and the lapsed list keeps nothing for long
		return nil
	}
	var due *copied
	for _, c := range twins {
		if c.lapsed && c.carries() {
			return c
		}
		if due == nil && s.isDueCopy(c) {
			due = c
		}
	}
	return due
}

// dropSpentTwins has a fold drop the values that only the lapse of a twin keeps from being listed.
func (s *State) dropSpentTwins() {
	drops := false
	for _, c := range s.copies.list {
		if c.isField() && c.at >= 0 && s.status[c.at].spent {
			c.wentWithTwin, drops = true, true
			s.wearCopy(c)
		}
	}
	if drops {
		s.hideEmptyRetries()
	}
}

// markLapsed returns a fold's entries with those Settles marked, for the incarnations that it ends.
func (s *State) markLapsed(at *Folding) []Entry {
	entries := slices.Clone(s.entries)
	for _, by := range s.copies.settles {
		if l := s.incarnation(by.into); l == nil || !l.endsBy(at) || s.isBeforeFormat10() {
			continue
		}
		d := by.settling
		if s.lapsesWhole(by) {
			d.flags |= incrementsLapsed
		}
		d.notes = slices.Clone(d.notes)
		for i := range d.notes {
			if c := s.copies.byPlace[copyPlace{retry: by.dot, path: d.notes[i].path}]; d.notes[i].isField() && s.isDueCopy(c) {
				d.notes[i].lapsed = !s.status[c.at].repeats
			}
		}
		entries[by.at].Value = d.encode()
	}
	return entries
}

// onlyIn is those of a retry's increments that go with it, and with no other retry of them. It leaves
// out those that another still has, or has had replaced. Of several that are due, the first has them.
func (s *State) onlyIn(c *copied) amount {
	cc, elsewhere, precedes := s.newCopiedCounter(s.copies.counters[c.path]), increments{}, true
	takesListed := s.lapsesWhole(c.by)
	for _, twin := range cc.family {
		if precedes = precedes && twin != c; twin == c || !twin.by.stands {
			continue
		}
		if twin.at >= 0 && s.isHeldBack(twin) && takesListed {
			continue
		}
		if !s.hasLapsed(twin.by) || twin.by.is(incrementsLapsed) || twin.at >= 0 && (precedes && s.isLive(twin.at) || s.isHeldBack(twin) || s.wasResetInTime(twin)) {
			elsewhere.add(cc.holds[twin])
		}
	}
	return cc.holds[c].without(elsewhere).amount()
}

// wasResetInTime reports whether a set or a removal had taken a copy before its document expired.
func (s *State) wasResetInTime(c *copied) bool {
	l := s.incarnation(c.by.into)
	if l.over == nil || s.isBeforeFormat10() {
		return false
	}
	lo, hi := s.field(l.id, c.path)
	taken := s.notInCounter(l, lo, hi)
	return taken.leaves(&s.entries[c.at]).count == 0
}
