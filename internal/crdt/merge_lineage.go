package crdt

import (
	"math/big"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Lineage names the changes that a document owes its present form to. Held against
// the clock of another history, it tells which parts that one has never heard of.
type Lineage struct {
	Created    []clock.Dot
	Deadline   int64     // in Unix milliseconds, or zero
	DeadlineBy clock.Dot // that set it or took it away, unless a fold has forgotten that
	Fields     []Field   // in path order
	// Resets has the changes that removed each counter which does not show.
	Resets map[Path][]clock.Dot
	// Counters has the fields that have ever been incremented, whatever they show.
	Counters map[Path]bool
	// Hidden has the writes that are held and that show nothing.
	Hidden []HiddenWrite
}

// HiddenWrite is a removal, a put that set no value, or a write that has been replaced.
type HiddenWrite struct {
	clock.Dot
	Path    Path
	Removes bool
}

// Field is a value, a counter or an empty object that shows.
type Field struct {
	Path Path
	JSON string
	// Value is the write of the value, if there is one. Set has that, and those that have reset the counter.
	Value clock.Dot
	Set   []clock.Dot
	// Totals are a counter's increments, whether or not they still count.
	Totals []Total
}

// Total is one writer's running total, or a fold's sum of many.
type Total struct {
	Last []clock.Dot // each writer's latest increment in it
	// Unnamed says that it is a sum, and that Last may leave out any increment which the epoch's [Cuts] cover.
	Unnamed bool
	// Incarnation is where it lies. Unshared is for a caller to set, if it knows that another history has none of it.
	Incarnation clock.Dot
	Unshared    bool
	// From is a number that none of its increments is below. It is zero in a sum.
	From clock.Seq
	// Amount is what it adds to the field, or nil if it does not simply add all that it has.
	Amount *big.Int
	// Count is how many increments it has.
	Count uint64
	// Retried is empty unless a retry wrote it. It has a change that is no later than the increments which that took from the quarantine, for each run of those.
	Retried []clock.Dot
}

// Lineage needs long values to be loaded. It shares their memory.
func (s *State) Lineage() Lineage {
	lineage := Lineage{Counters: map[Path]bool{}}
	for _, l := range s.roots {
		lineage.Created = append(lineage.Created, l.id)
		for i := l.lo; i < l.hi; i++ {
			if e := &s.entries[i]; e.Kind == Shard {
				lineage.Counters[e.Path] = true
			}
			if e := &s.entries[i]; e.Kind == Reset && s.inForce(i) && s.shown(e.Path) == nil {
				if lineage.Resets == nil {
					lineage.Resets = map[Path][]clock.Dot{}
				}
				lineage.Resets[e.Path] = append(lineage.Resets[e.Path], e.Dot())
			}
		}
	}
	lineage.Hidden = s.hiddenWrites()
	if e := s.latestExpiry(); e != nil {
		lineage.Deadline, lineage.DeadlineBy = e.Deadline(), e.Dot()
	}
	for i := range s.leaves {
		l := &s.leaves[i]
		hasMembers := l.form == formObject && i+1 < len(s.leaves) && s.leaves[i+1].path.within(l.path) && s.leaves[i+1].path != l.path
		if l.beaten || hasMembers {
			continue
		}
		f := Field{Path: l.path, JSON: l.text}
		if l.form != formCount {
			f.Value, f.Set = l.from.Dot(), []clock.Dot{l.from.Dot()}
		}
		if l.added.count > 0 {
			s.addCounter(&f)
		}
		lineage.Fields = append(lineage.Fields, f)
	}
	return lineage
}

func (s *State) hiddenWrites() (hidden []HiddenWrite) {
	for _, l := range s.roots {
		for i := l.lo; i < l.hi; i++ {
			e := &s.entries[i]
			if s.inForce(i) && (e.Kind == Touch || e.Kind == Removal && e.Path.isField() || e.Kind == Value && !s.isLive(i)) {
				hidden = append(hidden, HiddenWrite{e.Dot(), e.Path, e.Kind == Removal && s.shown(e.Path) == nil})
			}
		}
	}
	return hidden
}

func (s *State) addCounter(f *Field) {
	for _, root := range s.roots {
		lo, _ := findSlot(s.entries, &Entry{Incarnation: root.id, Path: f.Path})
		if lo == len(s.entries) || s.entries[lo].Path != f.Path || s.entries[lo].Incarnation != root.id {
			continue
		}
		hi := fieldEnd(s.entries, lo)
		taken := s.accountedFor(lo, hi)
		for i := lo; i < hi; i++ {
			switch e := &s.entries[i]; {
			case e.Kind == Reset && s.inForce(i):
				f.Set = append(f.Set, e.Dot())
			case e.Kind == Shard && s.isLive(i):
				t := Total{Last: []clock.Dot{e.Dot()}, From: clock.Seq(e.Tag)}
				if e.Writer == 0 {
					cuts := s.outlook.Cuts() // a sum that names what those cover is as format 8 left it
					t = Total{Last: e.CausalContext, Unnamed: cuts.Len() > 0 && !slices.ContainsFunc(e.CausalContext, cuts.Covers), Incarnation: e.Incarnation}
				}
				if c := s.copies.of(e); c != nil {
					t.Retried = beginningsOf(c.increments)
				} else if taken.leaves(e) == total(e) {
					t.Amount = total(e).big()
				}
				t.Count = total(e).count
				f.Totals = append(f.Totals, t)
			}
		}
	}
	slices.SortFunc(f.Set, clock.Dot.Compare)
	f.Set = slices.Compact(f.Set)
}

func beginningsOf(parcels []parcel) (dots []clock.Dot) {
	for _, pc := range parcels {
		if pc.upto.sum.count > 0 {
			dots = append(dots, pc.lay)
		}
		for _, r := range pc.upto.open {
			dots = append(dots, clock.Dot{Writer: r.Writer, Seq: 1})
		}
	}
	return dots
}

// Names are the members that lead to a field.
func (p Path) Names() []string {
	names := strings.Split(string(p), "\x00")[1:]
	for i := range names {
		names[i] = unescapeName.Replace(names[i])
	}
	return names
}
