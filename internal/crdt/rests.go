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
// the document just after the edit. The epoch's are left out, since no replica gets the edit before those.
func (s *State) RestsOn(edit *Edit, by clock.Dot, rests func(clock.Dot)) {
	isNews := func(e *Entry) bool { return e.Writer != by.Writer && e.Writer != 0 && !s.outlook.Committed(e.Dot()) }
	var removed []Path
	if edit.op != Put {
		removed = removedPaths(nil, "", edit.fields)
		slices.Sort(removed)
	}
	for k := range s.incarnations {
		l := &s.incarnations[k]
		for lo := l.lo; lo < l.hi; {
			hi := fieldEnd(s.entries, lo)
			// The edit says what the whole field is to show, and not just what is added to it.
			decided := l.fate == standing && (edit.op == Put || withinAny(s.entries[lo].Path, removed))
			shown := s.latestValue(lo, hi)
			written := shown != nil && shown.Dot() == by
			for i := lo; i < hi; i++ {
				if e := &s.entries[i]; isNews(e) && s.inForce(i) && matters(e, l.fate == standing, decided && !written, shown) {
					rests(e.Dot())
				}
			}
			lo = hi
		}
	}
}

// matters reports whether an outcome would be another without an entry. LeftAlone says
// that the edit wanted the entry's field as it was, and shown is the value that won there.
func matters(e *Entry, stands, leftAlone bool, shown *Entry) bool {
	switch e.Kind.class() {
	case End, Lost, Settle:
		return true
	case Create, Expiry:
		return stands
	case Value:
		return leftAlone && shown != nil && e.Time == shown.Time
	case Removal, Shard, Reset, Taken:
		return leftAlone
	default:
		return false
	}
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

func removedPaths(dst []Path, parent Path, fields []field) []Path {
	for i := range fields {
		if f := &fields[i]; f.form == formAbsent {
			dst = append(dst, parent.Member(f.name))
		} else if len(f.members) > 0 {
			dst = removedPaths(dst, parent.Member(f.name), f.members)
		}
	}
	return dst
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
