package crdt

import (
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A field that 600 depots write has a value, a Removal and some running totals from each. As entries, those take
// a megabyte for one document, which every request would join, and resolve twice, and the collector would scan.
//
// So a cache keeps such a field as a table, with a row for each writer. An entry that arrives changes one row. A request
// is given only the entries that can bear on it (cache_crowd_entries.go), and [Resolve] and the editor do the rest as ever.
//
// The table has all that the entries had, but for idle names: see cache_thin.go. It takes only plain values, Removals and
// totals. A field that gets anything else, such as a claim's value or a counter's Reset, goes back among the entries.

// crowd is the tables of a document. It never changes, and nil is an empty one.
type crowd struct {
	writers []clock.WriterID // by number. The rows have these numbers, which are a quarter of the size
	order   []uint16         // the numbers, in the order of their writers
	fields  []*table         // in slot order
}

// table is one field. Its rows have no pointers.
type table struct {
	field  Entry      // has its incarnation and its path, and nothing else
	values []valueRow // by the writer's number
	text   string     // of the values
	names  []name     // those of the Removals, in the order of their writers, and then of the writers named
	totals []totalRow // in slot order
}

// valueRow is a writer's value, and its Removal less the names.
type valueRow struct {
	time, removalTime int64
	seq, removalSeq   uint32
	names             [maxRivalsNamed]uint32 // zero where there is none
	namesOf           [maxRivalsNamed]uint16
	at                uint32 // in the text
	length            uint16
	kind              Kind
	removes           bool
}

type name struct {
	by, of uint16
	seq    uint32
}

type totalRow struct {
	time, sum       int64
	count, tag, seq uint32
	writer          uint16
}

// maxRowText bounds a value in a table, since a change copies the text of all.
const maxRowText = 1024

// fitsATable reports whether a row could give the entry back as it is.
func fitsATable(e *Entry) bool {
	isOdd := func(d clock.Dot) bool { return d.Seq == 0 || d.Seq > math.MaxUint32 }
	if e.Guarded || e.StandsIn || e.Incarnation.Writer == 0 || e.Seq > math.MaxUint32 || slices.ContainsFunc(e.CausalContext, isOdd) {
		return false
	}
	switch e.Kind.class() {
	case Value:
		isLoaded := e.Value != "" || e.Kind == Object
		return e.Writer != 0 && e.Seq != 0 && e.Tag == 0 && isLoaded && len(e.Value) <= maxRowText && len(e.CausalContext) <= maxRivalsNamed
	case Removal:
		return isPlainRemoval(e)
	case Shard:
		count, _, isShort := ParseShard(e.Value)
		return isShort && count > 0 && max(count, e.Tag) <= math.MaxUint32 && len(e.CausalContext) == 0 && e.Writer != 0
	}
	return false
}

// isSum reports whether an entry is a fold's sum of a counter. That stays among the entries, whatever the rest of its field does.
func isSum(e *Entry) bool { return e.Kind == Shard && e.Writer == 0 }

func allFitATable(field []Entry) bool {
	for i := range field {
		if e := &field[i]; !isSum(e) && !fitsATable(e) {
			return false
		}
	}
	return true
}

// Take returns a document's entries joined with some new ones, less those that belong in tables, which it keeps.
// It starts a table for each field of so many entries, unless the document is abridged.
// It changes neither list, and may return the first only if the second is empty.
func (a *Abridgement) Take(entries, news []Entry, fewest int) []Entry {
	if len(news) == 0 && len(entries) < fewest {
		return entries
	}
	b := builders.Get().(*builder)
	defer b.release()
	b.start(a.crowd)
	rest := entries
	if len(news) > 0 {
		rest = b.update(entries, news)
	}
	if !a.abridged {
		rest = b.gather(rest, fewest)
	}
	if len(b.writers) > math.MaxUint16 {
		return Join(nil, a.Disperse(entries), news)
	}
	a.crowd = b.finish()
	a.thinned = a.thinned || b.thinned
	return rest
}

// Disperse returns all of a document's entries, and gives up its tables.
func (a *Abridgement) Disperse(entries []Entry) []Entry {
	entries, a.crowd = a.All(entries), nil
	return entries
}

// Tables is how many fields are kept as tables.
func (a Abridgement) Tables() int {
	if a.crowd == nil {
		return 0
	}
	return len(a.crowd.fields)
}

// TableBytes is the memory that those take.
func (a Abridgement) TableBytes() int {
	if a.crowd == nil {
		return 0
	}
	bytes := bytesOf(a.crowd.writers) + bytesOf(a.crowd.order)
	for _, t := range a.crowd.fields {
		bytes += int(unsafe.Sizeof(*t)) + len(t.field.Path) + bytesOf(t.values) + len(t.text) + bytesOf(t.names) + bytesOf(t.totals)
	}
	return bytes
}

func bytesOf[T any](list []T) int { return cap(list) * int(unsafe.Sizeof(*new(T))) }

func (c *crowd) find(e *Entry) (i int, found bool) {
	return sort.Find(len(c.fields), func(i int) int { return CompareField(e, &c.fields[i].field) })
}
