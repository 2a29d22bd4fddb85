package crdt

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// When damage takes every known copy of some changes, their depot gives them up: it fills their numbers with a
// span that has only marks. The real changes may yet turn up, at a depot that was away or in a backup. Two
// nodes with equal clocks then differ, until an epoch holds one version or the other. If it holds
// a mark, whoever has the real changes beneath that mark lists them in the quarantine: see [State.Recoverable].

// GivenUpPrefix starts the key of each mark, and GivenUpEnd is the first key past those.
const GivenUpPrefix, GivenUpEnd = SystemPrefix + "given-up/", SystemPrefix + "given-up0"

// maxMarks bounds what one hole leaves in every snapshot. In a longer one, a mark stands for several changes.
const maxMarks = 1024

// Mark says that a writer's changes from+1 through to were given up. It is itself the change To.
type Mark struct {
	Writer   clock.WriterID
	From, To clock.Seq
}

// Dot is the change that made the mark.
func (m Mark) Dot() clock.Dot { return clock.Dot{Writer: m.Writer, Seq: m.To} }

func (m Mark) key() string {
	b := []byte(GivenUpPrefix)
	for _, n := range []uint64{uint64(m.Writer), uint64(m.To), uint64(m.From)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return string(b)
}

// Filler returns the span that takes the place of a writer's changes from+1 through to.
func Filler(w clock.WriterID, from, to clock.Seq) Span {
	var rows []byte
	step := (to - from + maxMarks - 1) / maxMarks
	for at := from; at < to; at += step {
		m := Mark{w, at, min(at+step, to)}
		rows = AppendRow(rows, m.key(), &Entry{Incarnation: m.Dot(), Kind: Create, Writer: w, Seq: m.To})
	}
	return Span{Writer: w, From: from, To: to, Rows: string(rows)}
}

// Marks is in the order of their keys.
type Marks []Mark

// With adds the mark that a key names, if any.
func (all Marks) With(key string) Marks {
	name, ok := strings.CutPrefix(key, GivenUpPrefix)
	if !ok || len(name) != 24 {
		return all
	}
	number := func(i int) uint64 { return binary.BigEndian.Uint64([]byte(name[8*i:])) }
	return append(all, Mark{Writer: clock.WriterID(number(0)), To: clock.Seq(number(1)), From: clock.Seq(number(2))})
}

// Overlap reports whether any of a writer's changes from+1 through to were given up.
func (all Marks) Overlap(w clock.WriterID, from, to clock.Seq) bool {
	first := clock.Dot{Writer: w, Seq: from + 1}
	i := sort.Search(len(all), func(i int) bool { return all[i].Dot().Compare(first) >= 0 })
	for ; i < len(all) && all[i].Writer == w; i++ {
		if all[i].From < to {
			return true
		}
	}
	return false
}

// Covers implements [Known].
func (all Marks) Covers(d clock.Dot) bool { return d.Seq > 0 && all.Overlap(d.Writer, d.Seq-1, d.Seq) }

// recovered is the Value of a Create that [Change.Recover] made.
const recovered = "r"

// Recoverable returns the net effect of some changes of one writer that were given up, less whatever
// this document has made moot since. They must be in slot order. The result is for [Change.Recover].
func (s *State) Recoverable(givenUp []Entry) []Entry {
	var deleted *Entry
	var retries []clock.Seq // the entries that those copied are still listed
	for i := range givenUp {
		switch e := &givenUp[i]; {
		case e.Kind == Settle:
			retries = append(retries, e.Seq)
		case e.Kind == End && !isClearing(e) && (deleted == nil || e.Seq > deleted.Seq):
			deleted = e
		}
	}
	var left []Entry
	for _, e := range givenUp {
		if deleted != nil && e.Seq < deleted.Seq || slices.Contains(retries, e.Seq) || overwritten(s.entries, &e) {
			continue
		}
		switch e.Kind {
		case Shard:
			added := s.uncounted(givenUp, &e)
			if e.Value = string(added.append(nil)); added.count > 0 {
				left = append(left, e)
			}
		case Removal:
			if s.wouldRemove(&e) {
				left = append(left, e)
			}
		case Create, Expiry, Value, Object:
			if !overwritten(givenUp, &e) {
				left = append(left, e)
			}
		}
	}
	if len(left) == 0 && deleted != nil && s.isRoot(deleted.Incarnation) && !slices.Contains(retries, deleted.Seq) {
		return []Entry{*deleted}
	}
	return left
}

// overwritten reports whether an entry's own writer went on to set or remove its field, or to delete its incarnation.
func overwritten(among []Entry, e *Entry) bool {
	for _, later := range []Entry{{Kind: End}, {Kind: Value, Path: e.Path}, {Kind: Removal, Path: e.Path}} {
		later.Incarnation, later.Writer = e.Incarnation, e.Writer
		if i, found := findSlot(among, &later); found && among[i].Seq > e.Seq && !isClearing(&among[i]) {
			return true
		}
	}
	return false
}

// uncounted is the part of a running total that neither the document has, nor its writer had set aside.
func (s *State) uncounted(givenUp []Entry, shard *Entry) amount {
	if overwritten(givenUp, shard) {
		return amount{}
	}
	var counted amount
	if i, found := s.slot(shard); found {
		counted = total(&s.entries[i])
	}
	if i, found := findSlot(givenUp, &Entry{Incarnation: shard.Incarnation, Path: shard.Path, Kind: Reset, Writer: shard.Writer}); found {
		if seen := sightingOf(&givenUp[i]); seen.of(shard).count > counted.count {
			counted = seen.of(shard)
		}
	}
	return total(shard).beyond(counted)
}

// wouldRemove reports whether a tombstone names what its field shows. One that withdrew a beaten value does not.
func (s *State) wouldRemove(removal *Entry) bool {
	return slices.ContainsFunc(s.leaves, func(l leaf) bool {
		return l.path == removal.Path && !l.beaten && (l.form == formCount || covers(removal.CausalContext, l.from.Dot()))
	})
}

// Recover returns the entries that list what [State.Recoverable] gave. They are a transaction that
// creates a document and always falls, so the quarantine lists, retries and discards them as it does any other.
func (c *Change) Recover(key string, s *State, left []Entry, by Author) []Entry {
	ed := c.editor(key, s, by)
	ed.draft.flags = recovers
	var at int64
	latest, added := map[Path]*Entry{}, map[Path]amount{}
	for i := range left {
		e := &left[i]
		at = max(at, e.Time)
		if known := latest[e.Path]; e.Kind == Shard {
			added[e.Path] = added[e.Path].plus(total(e))
		} else if e.Kind != Create && (known == nil || e.Seq > known.Seq) {
			latest[e.Path] = e
		}
	}
	ed.emit(Entry{Incarnation: by.Dot, Kind: Create, Time: at, Value: recovered})
	for path, e := range latest {
		copied := Entry{Incarnation: by.Dot, Path: path, Kind: e.Kind, Time: e.Time}
		switch e.Kind {
		case End:
			copied.CausalContext = []clock.Dot{by.Dot}
		case Expiry:
			t := lifetimeOf(e)
			copied.Value = lifetime{deadline: t.deadline, ttl: t.ttl}.encode()
		case Value:
			copied.Value = e.Value
		}
		ed.emit(copied)
	}
	for path, sum := range added {
		ed.emit(Entry{Incarnation: by.Dot, Path: path, Kind: Shard, Time: at, Value: string(sum.append(nil))})
	}
	return Squash(ed.out)
}

// recovers reports whether the transaction is one that [Change.Recover] made.
func (r *record) recovers() bool { return len(r.parts) > 0 && r.parts[0].is(recovers) }
