// Package codectest makes spans that look like a freight depot's, for tests and
// measurements of what carries them.
package codectest

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

const (
	docsPerDepot = 5000
	busyDocs     = 500
	importer     = clock.WriterID(0x9e3779b97f4a7c15)
	startMs      = 1_799_000_000_000
)

var statuses = []string{`"in_transit"`, `"loading"`, `"docked"`, `"held"`, `"cleared"`, `"delivered"`}

// zipf holds the running sums of Zipf 0.99 over the busy documents.
var zipf = func() (sums [busyDocs]float64) {
	sum := 0.0
	for i := range sums {
		sum += math.Pow(float64(i+1), -0.99)
		sums[i] = sum
	}
	return sums
}()

// Depot is one writer among several. Seven of its edits in ten patch a field or
// two and the rest increment; one in a hundred goes to another depot's document.
type Depot struct {
	Habits
	// Seq is the last change made.
	Seq clock.Seq

	number, of int
	rand       *rand.Rand
	shards     map[int]uint64
	rivals     map[[2]int][]clock.Dot // by document and field, oldest first
}

// Habits are ways in which a depot may differ.
type Habits struct {
	// Scatter sends every edit to any document of any depot.
	Scatter bool
	// RandomKeys ends each key with 64 random bits.
	RandomKeys bool
	// Rivals has each value name the last few visitors to its field, as it would half an hour into an epoch.
	Rivals bool
}

// rivalsOf returns the causal context of a new value in a field of the depot's own.
func (d *Depot) rivalsOf(doc, rank, field int) []clock.Dot {
	const visitsSoFar, mostNamed = 260, 4 // to each field of all its documents
	named, begun := d.rivals[[2]int{doc, field}]
	visits := 0.01
	if !begun {
		visits = visitsSoFar / zipf[busyDocs-1] / float64(rank+1)
	}
	for visits -= d.rand.ExpFloat64(); visits > 0; visits -= d.rand.ExpFloat64() {
		visitor := Writer(d.rand.IntN(d.of))
		named = slices.DeleteFunc(named, func(n clock.Dot) bool { return n.Writer == visitor })
		named = append(named[max(0, len(named)+1-mostNamed):], clock.Dot{Writer: visitor, Seq: clock.Seq(1 + d.rand.IntN(90_000))})
	}
	d.rivals[[2]int{doc, field}] = named
	return slices.SortedFunc(slices.Values(named), clock.Dot.Compare)
}

// NewDepot returns the depot with that number, out of so many.
func NewDepot(number, of int) *Depot {
	return &Depot{number: number, of: of, rand: rand.New(rand.NewPCG(uint64(number), 1)), shards: map[int]uint64{}, rivals: map[[2]int][]clock.Dot{}}
}

// Writer is the id of the depot with that number.
func Writer(number int) clock.WriterID { return clock.WriterID(number+1) * 0xbf58476d1ce4e5b9 }

// Edit makes the depot's next change, ms milliseconds after the start.
func (d *Depot) Edit(ms int64) crdt.Span {
	d.Seq++
	owner := d.number
	if d.Scatter || d.rand.IntN(100) == 0 {
		owner = d.rand.IntN(d.of)
	}
	rank := sort.SearchFloat64s(zipf[:], d.rand.Float64()*zipf[busyDocs-1])
	doc := owner*docsPerDepot + rank*7%busyDocs
	if d.Scatter {
		doc = owner*docsPerDepot + d.rand.IntN(docsPerDepot)
	}
	key := fmt.Sprintf("depot/%04d/manifest/%08d", owner, doc)
	if d.RandomKeys {
		key += fmt.Sprintf("-%016x", rand.NewPCG(uint64(doc), 0).Uint64())
	}
	e := crdt.Entry{Incarnation: clock.Dot{Writer: importer, Seq: clock.Seq(doc + 1)}, Writer: Writer(d.number), Seq: d.Seq, Time: startMs + ms}
	span := crdt.Span{Writer: e.Writer, From: d.Seq - 1, To: d.Seq}
	if d.rand.IntN(10) < 3 {
		d.shards[doc]++
		e.Kind, e.Path, e.Tag = crdt.Shard, "\x00moves", 7
		e.Value = string(wire.AppendVarint(wire.AppendUvarint(nil, d.shards[doc]), int64(d.shards[doc])))
		span.Rows = string(crdt.AppendRow(nil, key, &e))
		return span
	}
	if owner != d.number {
		e.CausalContext = []clock.Dot{{Writer: Writer(owner), Seq: d.Seq}}
	}
	var rows []byte
	e.Kind = crdt.Value
	for field, n := d.rand.IntN(3), 1+d.rand.IntN(2); n > 0; field, n = (field+1)%3, n-1 {
		switch field {
		case 0:
			e.Path, e.Value = "\x00dock", fmt.Sprintf(`"D%02d-B%d"`, d.rand.IntN(40), d.rand.IntN(8))
		case 1:
			e.Path, e.Value = "\x00eta", strconv.FormatInt(e.Time/1000+d.rand.Int64N(86400), 10)
		case 2:
			e.Path, e.Value = "\x00status", statuses[d.rand.IntN(len(statuses))]
		}
		if d.Rivals && owner == d.number {
			e.CausalContext = d.rivalsOf(doc, rank, field)
		}
		rows = crdt.AppendRow(rows, key, &e)
	}
	span.Rows = string(rows)
	return span
}

// Run is the net effect of consecutive spans of one writer, in key order.
func Run(spans []crdt.Span) crdt.Span {
	type row struct {
		key string
		crdt.Entry
	}
	var rows []row
	for _, s := range spans {
		for r := wire.NewReader(s.Rows); r.Len() > 0; {
			var next row
			next.key = crdt.ReadRow(r, &next.Entry)
			rows = append(rows, next)
		}
	}
	bySlot := func(a, b row) int {
		return cmp.Or(strings.Compare(a.key, b.key), crdt.CompareSlot(&a.Entry, &b.Entry))
	}
	slices.SortStableFunc(rows, bySlot)
	var b []byte
	for i := range rows {
		if i == len(rows)-1 || bySlot(rows[i], rows[i+1]) != 0 {
			b = crdt.AppendRow(b, rows[i].key, &rows[i].Entry)
		}
	}
	return crdt.Span{Writer: spans[0].Writer, From: spans[0].From, To: spans[len(spans)-1].To, Rows: string(b)}
}
