package docket

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Verdict is what has become of a transaction so far. Package crdt says what each means.
type Verdict uint8

// The verdicts.
const (
	Stands Verdict = iota
	Waits
	Falls
	Landed
)

// Verdicts is a [Table] at one moment. It never changes. In its zero value every transaction stands.
type Verdicts struct {
	groups *verdictGroups
}

// verdictGroups has the rows, by their writers' hashes. So a change copies little, however many writers there are.
type verdictGroups struct {
	edition uint64
	rows    [32]*verdictList[verdictRow] // by writer
}

func (g *verdictGroups) of(w clock.WriterID) **verdictList[verdictRow] {
	return &g.rows[int(hashOf(uint64(w))>>8)%len(g.rows)]
}

func (v Verdicts) row(w clock.WriterID) *verdictRow {
	if v.groups == nil {
		return nil
	}
	return (*v.groups.of(w)).find(uint64(w))
}

// Of returns a transaction's.
func (v Verdicts) Of(txn clock.Dot) Verdict {
	page := v.row(txn.Writer).find(uint64(txn.Seq / pageChanges))
	if page == nil {
		return Stands
	}
	return page.verdict(txn.Seq)
}

// AnyWaits reports whether one of a writer's transactions does, up to a change.
func (v Verdicts) AnyWaits(last clock.Dot) bool {
	row := v.row(last.Writer)
	if row == nil {
		return false
	}
	for i, page := range row.items {
		first := clock.Seq(row.keys[i] * pageChanges)
		for seq := first; seq < first+pageChanges && seq <= last.Seq; seq++ {
			if page.verdict(seq) == Waits {
				return true
			}
		}
	}
	return false
}

// Table has two bits for each change, in pages, in a row for each writer. Only a
// page that has had some other verdict than Stands exists. A million verdicts so fit in
// the processor's cache, which matters because a read looks up several for each claim.
//
// What has been published is copied before it is changed.
type Table struct {
	groups  *verdictGroups
	edition uint64 // what has this edition is not published yet
}

const pageChanges = 2048

type verdictRow = verdictList[verdictPage]

type verdictPage struct {
	edition uint64
	bits    [pageChanges / 4]byte
}

func (p *verdictPage) verdict(seq clock.Seq) Verdict {
	return Verdict(p.bits[seq%pageChanges/4] >> (seq % 4 * 2) & 3)
}

// verdictList is a sorted map. Nil is an empty one.
type verdictList[T any] struct {
	edition uint64
	keys    []uint64
	items   []*T
}

func (l *verdictList[T]) find(key uint64) *T {
	if l == nil {
		return nil
	}
	if i, found := slices.BinarySearch(l.keys, key); found {
		return l.items[i]
	}
	return nil
}

// slotIn returns where a list keeps a key's item, having made the list safe to change.
func slotIn[T any](list **verdictList[T], key, edition uint64) **T {
	l := *list
	if l == nil {
		l = &verdictList[T]{edition: edition}
	} else if l.edition != edition {
		l = &verdictList[T]{edition, slices.Clip(l.keys), slices.Clone(l.items)}
	}
	*list = l
	i, found := slices.BinarySearch(l.keys, key)
	if !found {
		l.keys, l.items = slices.Insert(l.keys, i, key), slices.Insert(l.items, i, nil)
	}
	return &l.items[i]
}

// Get returns a transaction's verdict.
func (t *Table) Get(txn clock.Dot) Verdict { return Verdicts{t.groups}.Of(txn) }

// Set changes it.
func (t *Table) Set(txn clock.Dot, verdict Verdict) {
	if t.Get(txn) != verdict {
		four, shift := &t.pageToEdit(txn.Writer, uint64(txn.Seq/pageChanges)).bits[txn.Seq%pageChanges/4], txn.Seq%4*2
		*four = *four&^(3<<shift) | byte(verdict)<<shift
	}
}

func (t *Table) pageToEdit(w clock.WriterID, number uint64) *verdictPage {
	if t.groups == nil {
		t.groups = &verdictGroups{edition: t.edition}
	} else if t.groups.edition != t.edition {
		t.groups = &verdictGroups{t.edition, t.groups.rows}
	}
	page := slotIn(slotIn(t.groups.of(w), uint64(w), t.edition), number, t.edition)
	if *page == nil {
		*page = &verdictPage{edition: t.edition}
	} else if (*page).edition != t.edition {
		*page = &verdictPage{t.edition, (*page).bits}
	}
	return *page
}

// Append adds all of the table to b.
func (t *Table) Append(b []byte) []byte {
	for g := 0; t.groups != nil && g < len(t.groups.rows); g++ {
		for i, rows := 0, t.groups.rows[g]; rows != nil && i < len(rows.keys); i++ {
			for k, page := range rows.items[i].items {
				b = wire.AppendUvarint(wire.AppendUint64(wire.AppendBool(b, true), rows.keys[i]), rows.items[i].keys[k])
				b = append(b, page.bits[:]...)
			}
		}
	}
	return wire.AppendBool(b, false)
}

// Read is the inverse of Append, for an empty table.
func (t *Table) Read(r *wire.Reader) {
	for r.Bool() {
		page := t.pageToEdit(clock.WriterID(r.Uint64()), r.Uvarint())
		copy(page.bits[:], r.Fixed(len(page.bits)))
	}
}

// editions are never used twice, so that a table and its fork cannot mistake each other's pages for their own.
var editions atomic.Uint64

// Publish copies nothing.
func (t *Table) Publish() Verdicts {
	t.edition = editions.Add(1)
	return Verdicts{t.groups}
}

// Fork returns a copy in constant time.
func (t *Table) Fork() Table { return Table{t.Publish().groups, editions.Add(1)} }
