package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Which deadline does an incarnation really have? Merged creations share the latest Expiry among them, but
// a clearing may have been written before they met, and each may be renewed or cleared away by itself.
//
// An incarnation goes by the latest Expiry that some writer took to apply to it: one that lies in it, or names
// it, or that a clearing of it relied on. A reader goes by the latest that any standing incarnation does.
// So the clearings of a write always hold at its own depot.
//
// There may also be a companion: another plain creation that was alive when that deadline came, and so had
// merged with this one, whoever knew of it. If its Expiry is the later, then that was the document's. The clearings
// are judged by it for as long as the companion stands, and nothing is taken before it has passed.
// If it is the earlier, it only contests the deadline. So does that of a companion which an epoch has found to have
// lost to a claim, unless it too had passed when the document was cleared. But a reader leaves a loser out, and so
// it contests nothing if a clearing's writer had seen it lose.

// trial is what clearings are judged by.
type trial struct {
	now      present
	byChange map[clock.Dot]*Entry  // the Expiry entries that are in force
	denied   map[[2]clock.Dot]bool // by incarnation and clearing: see [lifetime.denies]
	shared   []*Entry              // see [State.sharedExpiries]
	// Incarnations are tried from the longest-lived down, since a key may have thousands and few overlap.
	// Lives that end too early for the one in hand are ahead, in that order too. The rest are open, until they begin too late.
	ahead, open []companion
}

// companion is an incarnation, and an Expiry by which it was to live until some time.
type companion struct {
	*incarnation
	by    *Entry
	until int64
}

// judgeClearings decides which clearings are void, and hides the incarnations that the rest clear.
func (s *State) judgeClearings(now present) {
	var unended []*incarnation
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if l.fate == standing {
			unended = append(unended, l)
		}
		for at := range s.clearings(l) { // what has been deleted needs no clearing
			s.status[at].void = l.fate == deleted && !endingOf(&s.entries[at]).takesOver
		}
	}
	tr := &trial{now: now, byChange: map[clock.Dot]*Entry{}, denied: map[[2]clock.Dot]bool{}, shared: s.sharedExpiries()}
	s.assignExpiries(unended, tr)
	s.findCompanions(tr)
	slices.SortStableFunc(unended, func(a, b *incarnation) int { return cmp.Compare(endOfLife(b.expiry), endOfLife(a.expiry)) })
	for _, l := range unended {
		if s.hasClearings(l) {
			s.judgeClearingsOf(l, tr)
		}
	}
}

// assignExpiries gives each incarnation the Expiry that it goes by, and notes the clearings that any denies.
func (s *State) assignExpiries(unended []*incarnation, tr *trial) {
	apply := func(e *Entry, l *incarnation) {
		if l != nil && l.fate == standing && later(e, l.expiry) {
			l.expiry = e
		}
	}
	for e := range withDisplaced(s.expiriesIn(unended)) {
		t := lifetimeOf(e)
		tr.byChange[e.Dot()] = e
		for _, id := range append(t.incarnations, e.Incarnation) {
			apply(e, s.incarnation(id))
			for _, clearing := range t.denies {
				tr.denied[[2]clock.Dot{id, clearing}] = true
			}
		}
	}
	for _, l := range unended {
		for at := range s.clearings(l) {
			relied := tr.byChange[endingOf(&s.entries[at]).setBy]
			if relied == nil {
				continue
			}
			apply(relied, l)
			if since := s.incarnation(relied.Incarnation).expiry; l.expiry == relied && !outlasts(since, endOfLife(relied)) { // a longer one is a companion's
				apply(since, l)
			}
		}
	}
}

// findCompanions lists those that may be some incarnation's. A creation that has lost to a claim
// still contests a deadline, as it did before a fold said that it had lost.
func (s *State) findCompanions(tr *trial) {
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if l.fate != standing && l.fate != lost || l.created == nil || l.created.Value == exclusive {
			continue
		}
		own := slices.Collect(s.expiriesIn([]*incarnation{l}))
		if l.fate == lost { // so it was assigned none, and a delete may have taken some
			own = slices.DeleteFunc(own, func(e *Entry) bool { i, _ := s.slot(e); return !s.isLive(i) })
			for _, e := range own {
				if later(e, l.expiry) {
					l.expiry = e
				}
			}
		}
		if l.expiry != nil {
			tr.ahead = append(tr.ahead, companion{l, l.expiry, endOfLife(l.expiry)})
		}
		for _, e := range own {
			wasShortened := outlasts(e, endOfLife(l.expiry)) && s.isDue(e, new(termOf(l.expiry)))
			if e != l.expiry && !wasShortened {
				tr.ahead = append(tr.ahead, companion{l, e, endOfLife(e)})
			}
		}
	}
	slices.SortStableFunc(tr.ahead, func(a, b companion) int { return cmp.Compare(b.until, a.until) })
}

func (s *State) hasClearings(l *incarnation) bool {
	for range s.clearings(l) {
		return true
	}
	return false
}

// companionsOf returns those that outlive an incarnation's own deadline.
func (s *State) companionsOf(l *incarnation, tr *trial) (found []companion) {
	deadline := endOfLife(l.expiry)
	for ; len(tr.ahead) > 0 && tr.ahead[0].until > deadline; tr.ahead = tr.ahead[1:] {
		tr.open = append(tr.open, tr.ahead[0])
	}
	tr.open = slices.DeleteFunc(tr.open, func(c companion) bool { return c.created.Time >= deadline && !s.outlook.Committed(c.creation()) })
	for _, c := range tr.open {
		if c.incarnation == l || endOfLife(c.expiry) <= l.created.Time || !s.hadMerged(l, c.incarnation) {
			continue
		}
		if s.mayRevive(c.by, l) {
			found = append(found, c)
		}
	}
	return found
}

// mayRevive reports whether a companion's Expiry was written before an incarnation was known to be cleared, or an epoch has gone by it.
func (s *State) mayRevive(e *Entry, l *incarnation) bool {
	return !covers(lifetimeOf(e).cleared, l.id) || s.standsInTheEpoch(l) && s.outlook.Committed(e.Dot())
}

// isLastWord reports whether a companion's Expiry is the latest of those that may revive an incarnation.
func (s *State) isLastWord(c companion, l *incarnation, tr *trial) bool {
	supersedes := func(e *Entry) bool { return later(e, c.by) && s.mayRevive(e, l) }
	for e := range s.expiriesIn([]*incarnation{c.incarnation}) {
		if supersedes(e) {
			return false
		}
	}
	// One that lies in a creation which had merged with it counts too. It would otherwise be forgotten at the next renewal.
	supersedesFromAnother := func(e *Entry) bool { return slices.Contains(lifetimeOf(e).incarnations, c.id) && supersedes(e) }
	if s.outlook.Format() != epoch.Format8 && slices.ContainsFunc(tr.shared, supersedesFromAnother) {
		return false
	}
	return !supersedes(c.expiry) && outlasts(c.expiry, endOfLife(l.expiry))
}

// hadMerged reports whether another creation was made before an incarnation's time ran out, or an epoch has shown them as one.
func (s *State) hadMerged(l, other *incarnation) bool {
	shownAsOne := s.standsInTheEpoch(l) && s.outlook.Committed(other.creation())
	return l.created.Value != exclusive && (shownAsOne || other.created.Time < endOfLife(l.expiry))
}

// standsInTheEpoch reports whether the epoch holds an unended incarnation, and none of its clearings.
func (s *State) standsInTheEpoch(l *incarnation) bool {
	for at := range s.clearings(l) {
		if s.outlook.Committed(s.entries[at].Dot()) {
			return false
		}
	}
	return s.outlook.Committed(l.creation())
}

func (s *State) judgeClearingsOf(l *incarnation, tr *trial) {
	companions := s.companionsOf(l, tr)
	judgedBy, endsBy := l.expiry, l.expiry
	var lastCleared int64
	var losers []clock.Dot
	for at := range s.clearings(l) {
		lastCleared, losers = max(lastCleared, s.entries[at].Time), joinContexts(losers, endingOf(&s.entries[at]).losers)
	}
	for _, c := range companions {
		if c.fate == lost && c.until > lastCleared || !s.isLastWord(c, l, tr) || c.cleared && (c.by != c.expiry || c.over.overruled) {
			continue
		}
		if !c.cleared && later(c.by, judgedBy) {
			judgedBy = c.by
		}
		if later(c.by, endsBy) {
			endsBy = c.by
		}
	}
	deadline, renewed, provisional, contested := endOfLife(judgedBy), true, true, false
	for at := range s.clearings(l) {
		e, st := &s.entries[at], &s.status[at]
		detail := endingOf(e)
		if contested = contested || detail.contested; detail.onlyRecordsAContest() {
			continue
		}
		st.void = !detail.takesOver && (deadline > e.Time || tr.denied[[2]clock.Dot{l.id, e.Dot()}] || tr.now.belies(e, deadline))
		if !st.void {
			l.cleared, provisional = true, provisional && st.mayFall
		}
		// A takeover's timestamp cannot say that a renewal had run out too. Its clock may be fast, and nothing would undo that.
		if relied := tr.byChange[detail.setBy]; detail.takesOver {
			isKept := relied != nil && s.lastWord(relied, Expiry) == relied
			l.takenOver, renewed = true, renewed && (!isKept || deadline > relied.Deadline())
		}
	}
	if !l.cleared {
		for at := range s.clearings(l) {
			s.status[at].void = true
		}
		return
	}
	t := s.termAmong(endsBy, []*incarnation{l}, tr.shared)
	contests := func(c companion) bool { return s.contests(c.by, t) && (c.fate != lost || !covers(losers, c.id)) }
	t.contested = t.contested || contested || slices.ContainsFunc(companions, contests)
	t.overruled = l.takenOver && renewed
	l.fate, l.provisional, l.over = deleted, provisional, t
}

// losersBeside is [ending.losers], for a clearing of an incarnation. It names only those that could have contested its deadline.
func (s *State) losersBeside(l *incarnation) (last []clock.Dot) {
	for i := range s.incarnations {
		other := &s.incarnations[i]
		if other.fate != lost || other.created == nil || other.isExclusive() || !s.hadMerged(l, other) {
			continue
		}
		for e := range s.expiriesIn([]*incarnation{other}) {
			if outlasts(e, l.over.deadline) {
				last = raise(last, other.id)
			}
		}
	}
	return last
}

// clearedBeside is [lifetime.cleared], for an Expiry that the edit writes.
func (ed *editor) clearedBeside() (last []clock.Dot) {
	s, document := ed.found, ed.roots
	if len(document) == 0 {
		document = []*incarnation{{id: ed.into, created: &Entry{Time: ed.by.Time}}}
	}
	for i := range s.incarnations {
		l := &s.incarnations[i]
		if l.cleared && slices.ContainsFunc(document, func(root *incarnation) bool { return s.hadMerged(l, root) }) {
			last = raise(last, l.id)
		}
	}
	return last
}
