package crdt

import (
	"math"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Relisted returns an entry's values as [Change.Recover] takes them, to list them under another key. Long values must be loaded.
func (h *Held) Relisted() (left []Entry) {
	for _, c := range h.cells {
		if c.Kind != Shard {
			left = append(left, *c.Entry)
		}
	}
	for _, c := range h.totals {
		e := *c.Entry
		if e.Writer == 0 { // a sum is listed as a total that its document's creator never had
			e.Writer, e.Seq, e.Tag, e.Value = e.Incarnation.Writer, e.Incarnation.Seq, math.MaxInt64, string(total(c.Entry).append(nil))
		}
		e.Value = shardOf([]parcel{parcelOfTotal(e.Incarnation, readingOf(&e), total(&e).beyond(c.added))})
		left = append(left, e)
	}
	return left
}

// Removals returns the fields that were removed and not filled again, likewise, though their document may have been deleted since.
// A counter that was removed and then begun afresh is set to zero. It leaves out what a writer removed before its own delete.
func (s *State) Removals() (left []Entry) {
	for k := range s.incarnations {
		l := &s.incarnations[k]
		var removals []Entry
		var ends []clock.Dot
		for i := l.lo; i < l.hi; i++ { // Ends come first
			if e := &s.entries[i]; s.inForce(i) && e.Kind == End {
				ends = raise(ends, e.Dot())
			} else if s.inForce(i) && (e.Kind == Removal || e.Kind == Reset) && e.Writer != 0 && e.Path.isField() && !covers(ends, e.Dot()) {
				removals = append(removals, Entry{Path: e.Path, Kind: Removal, Writer: e.Writer, Seq: e.Seq, Time: e.Time})
			}
		}
		if len(removals) > 0 {
			left = s.appendUnfilled(left, l, removals)
		}
	}
	return left
}

func (s *State) appendUnfilled(left []Entry, l *incarnation, removals []Entry) []Entry {
	type field struct {
		Path
		clock.WriterID
	}
	filled, counted := map[field]clock.Seq{}, map[field]clock.Seq{}
	note := func(last map[field]clock.Seq, p Path, e *Entry) {
		last[field{p, e.Writer}] = max(last[field{p, e.Writer}], e.Seq)
	}
	for i := l.lo; i < l.hi; i++ {
		switch e := &s.entries[i]; e.Kind.class() {
		case Value:
			note(filled, e.Path, e)
		case Shard:
			note(counted, e.Path, e)
		default:
			continue
		}
		for above := range s.entries[i].Path.parents() {
			note(filled, above, &s.entries[i])
		}
	}
	for _, e := range removals {
		if counted[field{e.Path, e.Writer}] > e.Seq {
			e.Kind, e.Value = Value, afresh
		}
		if filled[field{e.Path, e.Writer}] < e.Seq {
			left = append(left, e)
		}
	}
	return left
}

// Renewal is an [Edit.TTL] that was asked for at some time, as [Change.Recover] takes it.
func Renewal(at, ttl int64) Entry {
	var t lifetime
	if ttl > 0 {
		t = lifetime{deadline: at + ttl, ttl: ttl}
	}
	return Entry{Kind: Expiry, Time: at, Value: t.encode()}
}
