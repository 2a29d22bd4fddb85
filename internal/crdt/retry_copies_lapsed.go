package crdt

import "slices"

// Two retries' copies of one increment must lapse once, and a retry of the lapsed value has no tie to either. So from format 10 on,
// increments that lapse with one copy are listed with no other. The fold says so in the Settle, for the twins that come later.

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

// markLapsed returns a fold's entries with those Settles marked, for the incarnations that it ends.
func (s *State) markLapsed(at *Folding) []Entry {
	entries := slices.Clone(s.entries)
	for _, by := range s.copies.settles {
		if !by.is(incrementsLapsed) && s.lapsesWhole(by) && s.incarnation(by.into).endsBy(at) {
			d := by.settling
			d.flags |= incrementsLapsed
			entries[by.at].Value = d.encode()
		}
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
