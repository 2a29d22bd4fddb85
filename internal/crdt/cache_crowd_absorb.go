package crdt

import (
	"iter"
	"math"
	"slices"
	"strings"
)

// Absorbed is what [Abridgement.Absorb] has made of some entries.
type Absorbed struct {
	Rest   []Entry // those that are in no table, in slot order. They share no memory with what was given
	Tabled int     // how many went into tables, repeats included
}

// So many entries, with so much text, are copied and kept in order by insertion. For more, it pays to have the layers joined.
const mostUntabled, mostUntabledBytes = 512, 256 << 10

// Absorb puts new entries straight into a whole document's tables. They may come in any order, and may repeat slots. It is
// quickest if the newest come first, since idle names are then dropped as they are read. The rest must go on to [Abridgement.Take].
//
// It starts a table for a field that gets so many of them, unless that is zero. The document's own entries must then all go on to Take too, as news.
// It gives up, and changes nothing, if too many are for no table. It does so too if one does not fit its field's table,
// since a name that has passed for idle may cover that one.
func (a *Abridgement) Absorb(entries []Entry, news iter.Seq[*Entry], fewest int) (_ Absorbed, ok bool) {
	in := absorber{builder: builders.Get().(*builder), entries: entries, fewest: fewest}
	defer in.release()
	in.start(a.crowd)
	for e := range news {
		if !in.take(e) || len(in.Rest) > mostUntabled {
			return Absorbed{}, false
		}
	}
	if len(in.writers) > math.MaxUint16 {
		return Absorbed{}, false
	}
	a.crowd = in.finish()
	a.thinned = a.thinned || in.thinned
	return in.Absorbed, true
}

type absorber struct {
	*builder
	Absorbed
	entries []Entry // the document's own
	bytes   int     // of the values that were for no table
	fewest  int
	last    int // the table that took the last entry
}

func (in *absorber) take(e *Entry) (ok bool) {
	found := in.last < len(in.fields) && CompareField(e, &in.fields[in.last].field) == 0
	if !found {
		in.last, found = in.find(e)
	}
	if found {
		if ok = fitsATable(e); ok {
			in.add(in.last, e)
			in.Tabled++
		}
		return ok
	}
	if in.bytes += len(e.Value); in.bytes > mostUntabledBytes {
		return false
	}
	at := in.keep(e)
	lo, hi := fieldAround(in.Rest, at)
	if field := in.Rest[lo:hi]; len(field) == in.fewest && allFitATable(field) && allFitATable(fieldIn(in.entries, e.Incarnation, e.Path)) {
		in.startTable(in.last, field)
		in.Rest, in.Tabled = slices.Replace(in.Rest, lo, hi, appendSums(nil, field)...), in.Tabled+len(field)
	}
	return true
}

// keep joins a copy of an entry to the rest, and returns its place there.
func (in *absorber) keep(e *Entry) int {
	at, found := findSlot(in.Rest, e)
	if found && e.Kind != Removal && in.Rest[at].Seq >= e.Seq {
		return at
	}
	copied := *e
	copied.Value, copied.CausalContext = strings.Clone(e.Value), slices.Clone(e.CausalContext)
	if at > 0 && in.Rest[at-1].Path == e.Path {
		copied.Path = in.Rest[at-1].Path
	} else {
		copied.Path = Path(strings.Clone(string(e.Path)))
	}
	if found {
		in.Rest[at] = join(&copied, &in.Rest[at])
	} else {
		in.Rest = slices.Insert(in.Rest, at, copied)
	}
	return at
}
