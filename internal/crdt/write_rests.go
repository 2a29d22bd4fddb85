package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A write says only what it changes, and writers' changes travel by different routes. So a
// replica that has the write may not show its outcome: it may lack a value that a put left as
// it was, the removal or delete that left the write nothing to do, or the document's creation.
// Whoever waits for a write, to read it or to count its copies, must wait for those too.

// RestsOn passes on the changes of other writers that an edit's outcome rests on. The state is
// the document just after the edit. The epoch's are left out, since no replica gets the edit before those,
// but for the transactions that it left undecided, which may still wait there.
func (s *State) RestsOn(edit *Edit, by Author, rests func(clock.Dot)) {
	isNews := func(e *Entry) bool {
		return e.Writer != by.Writer && e.Writer != 0 && (e.Guarded || !s.outlook.Committed(e.Dot()))
	}
	var asked askedFields
	if edit.op != Put {
		asked.add("", edit.fields)
		asked.sort()
	}
	for k := range s.incarnations {
		l := &s.incarnations[k]
		for _, d := range s.annex().shares[l.id].emptiedBy {
			if edit.op == Put && l.fate == standing && d.Writer != by.Writer {
				rests(d)
			}
		}
		for lo := l.lo; lo < l.hi; {
			hi, p := fieldEnd(s.entries, lo), s.entries[lo].Path
			f := fieldOutcome{stands: l.fate == standing, shown: s.latestValue(lo, hi), time: by.Time}
			if decided := edit.op == Put || asked.decides(p); f.stands && (decided || withinAny(p, asked.counters)) {
				f.written = !decided || f.shown != nil && f.shown.Dot() == by.Dot
				f.leftAlone, f.addedTo = !f.written, !decided
			}
			if f.written {
				f.ahead = s.removedSince(lo, hi, by.Time)
			}
			for i := lo; i < hi; i++ {
				if e := &s.entries[i]; isNews(e) && s.inForce(i) && f.restsOn(e) {
					rests(e.Dot())
				}
			}
			lo = hi
		}
	}
}

// ShowsBy is [State.RestsOn] for a write that goes by all that the document shows, as one with a condition does. The state is the one that it found.
func (s *State) ShowsBy(by Author, rests func(clock.Dot)) {
	by.Seq = 0 // none of it is the write's own
	s.RestsOn(&Edit{op: Put}, by, rests)
}

// fieldOutcome is what an edit has made of one field of an incarnation.
type fieldOutcome struct {
	stands bool // the incarnation does
	// written says that the edit set the field or added to it, and leftAlone that it wanted the field as it was.
	written, leftAlone bool
	// addedTo says that it only added, and so rests on the set or removal that it counts from. Others' increments add up in any order.
	addedTo bool
	shown   *Entry // the value that won
	time    int64  // of the edit
	// ahead has the removed values that would beat the edit, since their writers' clocks were ahead of ours.
	ahead []clock.Dot
}

// restsOn reports whether the outcome would be another without an entry of the field.
func (f *fieldOutcome) restsOn(e *Entry) bool {
	switch e.Kind.class() {
	case End, Lost, Settle:
		return true
	case Create, Expiry:
		return f.stands
	case Value:
		return (f.leftAlone || f.addedTo) && f.shown != nil && e.Time == f.shown.Time
	case Removal:
		// A value that its own writer removed may have been dropped, and then only the removal's time tells of it.
		hides := func(d clock.Dot) bool { return covers(e.CausalContext, d) }
		return f.leftAlone || f.addedTo || f.written && (e.Time >= f.time || slices.ContainsFunc(f.ahead, hides))
	case Reset, Taken, Spelling:
		return f.leftAlone || f.addedTo
	case Shard:
		return f.leftAlone
	default:
		return false
	}
}

// removedSince lists the removed values from lo to hi that are not older than a time.
func (s *State) removedSince(lo, hi int, time int64) (dots []clock.Dot) {
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind.class() == Value && s.status[i].wear == removed && e.Time >= time {
			dots = append(dots, e.Dot())
		}
	}
	return dots
}

// latestValue returns the newest of the values from lo to hi that nothing has replaced, if there is one.
func (s *State) latestValue(lo, hi int) (latest *Entry) {
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind.class() == Value && s.isLive(i) && (latest == nil || e.Time > latest.Time) {
			latest = e
		}
	}
	return latest
}

// askedFields is the paths that a patch or an increment names, by what it asks of them.
type askedFields struct {
	replaced []Path // set or removed, with all that lies beneath
	objects  []Path // to be objects, whatever other members they have
	counters []Path
}

func (a *askedFields) add(parent Path, fields []field) {
	for i := range fields {
		f := &fields[i]
		switch p := parent.Member(f.name); f.form {
		case formObject:
			a.objects = append(a.objects, p)
			a.add(p, f.members)
		case formCount:
			a.counters = append(a.counters, p)
		default:
			a.replaced = append(a.replaced, p)
		}
	}
}

func (a *askedFields) sort() {
	slices.Sort(a.replaced)
	slices.Sort(a.objects)
	slices.Sort(a.counters)
}

// decides reports whether the edit says what a field is to show, and not just what is added to it.
func (a *askedFields) decides(p Path) bool {
	_, isObject := slices.BinarySearch(a.objects, p)
	return isObject || withinAny(p, a.replaced)
}

// withinAny takes paths in order, of which none lies within another.
func withinAny(p Path, paths []Path) bool {
	at, found := slices.BinarySearch(paths, p)
	return found || at > 0 && p.within(paths[at-1])
}

// Follows passes on the changes without which the write does not show at all.
func (c *Change) Follows(rests func(clock.Dot)) {
	for i := 0; c.txn && i < len(c.rec.after); i++ {
		rests(c.rec.after[i].Dot)
	}
}
