package docket

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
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
	rows *verdictList[verdictRow] // by writer
}

// Of returns a transaction's.
func (v Verdicts) Of(txn clock.Dot) Verdict {
	page := v.rows.find(uint64(txn.Writer)).find(uint64(txn.Seq / pageChanges))
	if page == nil {
		return Stands
	}
	return page.verdict(txn.Seq)
}

// AnyWaits reports whether one of a writer's transactions does, up to a change.
func (v Verdicts) AnyWaits(last clock.Dot) bool {
	row := v.rows.find(uint64(last.Writer))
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
	rows    *verdictList[verdictRow]
	edition uint64 // what has this edition is not published yet
}

const pageChanges = 4096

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
func (t *Table) Get(txn clock.Dot) Verdict { return Verdicts{t.rows}.Of(txn) }

// Set changes it.
func (t *Table) Set(txn clock.Dot, verdict Verdict) {
	if t.Get(txn) == verdict {
		return
	}
	row := slotIn(&t.rows, uint64(txn.Writer), t.edition)
	page := slotIn(row, uint64(txn.Seq/pageChanges), t.edition)
	if *page == nil {
		*page = &verdictPage{edition: t.edition}
	} else if (*page).edition != t.edition {
		*page = &verdictPage{t.edition, (*page).bits}
	}
	four, shift := &(*page).bits[txn.Seq%pageChanges/4], txn.Seq%4*2
	*four = *four&^(3<<shift) | byte(verdict)<<shift
}

// editions are never used twice, so that a table and its fork cannot mistake each other's pages for their own.
var editions atomic.Uint64

// Publish copies nothing.
func (t *Table) Publish() Verdicts {
	t.edition = editions.Add(1)
	return Verdicts{t.rows}
}

// Fork returns a copy in constant time.
func (t *Table) Fork() Table { return Table{t.Publish().rows, editions.Add(1)} }
