package crdt

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// No clock can be trusted, so no deadline destroys anything. There is one rule: when a fold ends an incarnation
// by a deadline, every value in it that no write has replaced is either left in the quarantine or handed out as lapsed.
//
// Nothing else takes a value by a deadline. A reader, a clearing and a takeover only hide an incarnation until a fold
// ends it, and can say what they hide. What is handed out is no part of the epoch, so the rule is the same in every format.

// Lapsed is one writer's values that a deadline has taken from one incarnation of a document.
type Lapsed struct {
	Incarnation clock.Dot
	// Change is the latest that wrote any of them, and Time its timestamp. A counter lapses as one number,
	// among the values of whoever set it. If nobody did, it goes to its last adder that is known, or else to the document's creator.
	Change clock.Dot
	Time   int64
	// Awaited may be set by whoever lists it, and says that it may be an absent site's.
	Awaited bool
	// Doc is a JSON object.
	Doc []byte
	// Counters has the fields of Doc that are increments alone, with no value set beneath them.
	Counters []Path
	// Counts says that some field has increments in it, and Beaten has those that did not show, since a rival did.
	// It also has the empty path if its one value lost to a removal, which no retry would put over it.
	Counts bool
	Beaten []Path
	// Pooled says that it has other writers' increments too, so that a delete which had seen Change may not have seen it all.
	Pooled bool
	// Taken is the time of the fold that took it, in Unix milliseconds. It is for that fold to set, from format 11 on.
	Taken int64
	// Retracts says that these are no values. A delete that came late had taken that writer's, up to the change, before the deadline did.
	Retracts bool
	// Deadline is the one that took them, in Unix milliseconds. TTL is the longest that any write asked for, in milliseconds.
	Deadline, TTL int64
}

// Lapses gathers what a fold's deadlines take.
type Lapses struct {
	// Wanted chooses the writers whose values are handed out. It is asked only of what a fold takes. If it is nil, none are.
	Wanted func(clock.WriterID) bool

	pending  []lapsing
	beaten   []Conflict
	released []Released
}

// lapsing is a [Lapsed] whose values have yet to be laid out.
type lapsing struct {
	Lapsed
	cells []cell
	base  baseReader
}

// Take returns what has lapsed of the last document. It must be called before
// the next is folded or resolved. Load fetches a long value, as in [Folder.Fold].
func (p *Lapses) Take(load func(valuePointer uint32) (string, error)) (taken []Lapsed, err error) {
	pending := p.pending
	p.pending = nil
	for _, one := range pending {
		leaves := one.base.layout(nil, one.cells)
		for i := range leaves {
			if l := &leaves[i]; l.valuePointer != 0 && l.text == "" {
				if l.text, err = load(l.valuePointer); err != nil {
					return nil, err
				}
			}
		}
		taken = append(taken, one.showing(leaves))
		for _, l := range leaves {
			if l.beaten { // one document cannot hold both it and its rival
				rival := one.base.layout(nil, []cell{{Entry: &Entry{Path: l.path, Kind: Value, Value: l.text}}})
				rival[len(rival)-1].form = l.form
				taken = append(taken, one.showing(rival))
			}
		}
	}
	return taken, nil
}

func (one Lapsed) showing(leaves []leaf) Lapsed {
	one.Doc = render(leaves)
	for _, l := range leaves {
		one.Counts = one.Counts || l.added.count > 0
		if l.form == formCount && !l.beaten {
			one.Counters = append(one.Counters, l.path)
		}
	}
	return one
}

// endByDeadline is how a fold ends an incarnation whose time is over.
func (ed *editor) endByDeadline(l *incarnation, lapses *Lapses) {
	ed.end(l, false)
	ed.handOut(l, lapses)
}

// HandOutHidden gives what deadlines hide in a state that has been read [State.At] some time. That is what would lapse, if a fold ended it all now.
func (s *State) HandOutHidden(lapses *Lapses) {
	s.retract(lapses, s.outlook)
	for i := range s.incarnations {
		if l := &s.incarnations[i]; l.over != nil {
			s.handOut(l, lapses)
		}
	}
}

// BearsOnExpiry is true of some entry of every document in which a deadline hides anything, or that has a retraction.
func (e Entry) BearsOnExpiry() bool { return e.Kind == Expiry || isEpitaph(&e) || e.Kind == End }

func (s *State) handOut(l *incarnation, lapses *Lapses) {
	isWanted := func(e Entry) bool { return lapses.Wanted(cmp.Or(e.Writer, l.id.Writer)) }
	if lapses.Wanted == nil || !slices.ContainsFunc(s.entries[l.lo:l.hi], isWanted) {
		return
	}
	term := Lapsed{Incarnation: l.id, Deadline: l.over.deadline, TTL: l.over.ttl}
	for e := range s.expiriesIn([]*incarnation{l}) {
		term.TTL = max(term.TTL, lifetimeOf(e).ttl)
	}
	for _, one := range s.sharesOf(l, term) {
		if lapses.Wanted(one.Change.Writer) {
			one.TTL = cmp.Or(one.TTL, max(one.Deadline-one.Time, 1)) // an epitaph does not say
			one.base, one.Pooled = s.baseReader(), s.isPooled(one)
			lapses.pending = append(lapses.pending, one)
		}
	}
}

// dueIn returns, in path order, the values of such an incarnation that are neither replaced nor left in the quarantine.
// A counter has one cell. An incarnation that has no values at all has its Create.
func (s *State) dueIn(l *incarnation) (due []cell) {
	add := func(c cell) {
		for len(due) > 0 && due[len(due)-1].Kind == Object && c.Path != due[len(due)-1].Path && c.Path.within(due[len(due)-1].Path) {
			due = due[:len(due)-1] // its member implies it
		}
		due = append(due, c)
	}
	for lo := l.lo; lo < l.hi; {
		hi := fieldEnd(s.entries, lo)
		for i := lo; i < hi; i++ {
			if e := &s.entries[i]; e.Kind.class() == Value && s.isLive(i) && !s.status[i].repeats && !s.outlives(l, e) && !s.isDueBehindATwin(e) {
				add(cell{Entry: e})
			}
		}
		if count := s.dueCount(l, lo, hi); count.added.count > 0 {
			add(count)
		}
		lo = hi
	}
	wasMadeForTwins := slices.ContainsFunc(s.copies.list, func(c *copied) bool { return c.by.dot == l.id })
	if len(due) == 0 && l.created != nil && s.isLive(l.createdAt) && !wasMadeForTwins && len(s.leftIn(nil, l)) == 0 {
		return []cell{{Entry: l.created}}
	}
	return due
}

// dueCount is the increments of that kind in the field from lo to hi, under the latest shard that has a writer.
func (s *State) dueCount(l *incarnation, lo, hi int) (count cell) {
	if !s.isCounter(hi) {
		return count
	}
	taken, notListed := s.notInCounter(l, lo, hi), s.notLeft(l, lo, hi)
	for i := lo; i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard || !s.isLive(i) {
			continue
		}
		due := taken.leaves(e).beyond(notListed.leaves(e))
		if c := s.copies.of(e); c != nil && due.count > 0 {
			due = s.onlyIn(c)
		}
		if count.added = count.added.plus(due); due.count > 0 && (count.Entry == nil || count.Writer == 0 || later(e, count.Entry)) {
			count.Entry = e
		}
	}
	return count
}

// byWriter shares those cells out, in the order in which their writers first appear.
func byWriter(term Lapsed, due []cell) (shares []lapsing) {
	positions := map[clock.WriterID]int{}
	var set *Entry // the latest in the field in hand
	for _, c := range due {
		if set != nil && set.Path != c.Path {
			set = nil
		}
		by := c.Dot()
		switch {
		case c.Kind == Value && later(c.Entry, set):
			set = c.Entry
		case c.Kind == Shard && set != nil && set.Writer != c.Writer:
			by = set.Dot()
		case c.Writer == 0:
			by = term.Incarnation
		}
		at, found := positions[by.Writer]
		if !found {
			at, positions[by.Writer] = len(shares), len(shares)
			shares = append(shares, lapsing{Lapsed: term})
		}
		share := &shares[at]
		share.Change, share.Time = clock.Dot{Writer: by.Writer, Seq: max(share.Change.Seq, by.Seq)}, max(share.Time, c.Time)
		if c.Kind != Create {
			share.cells = append(share.cells, c)
		}
	}
	return shares
}
