package crdt

import (
	"slices"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Verdicts is a replay's result at one moment. It never changes. In its zero value
// every transaction stands.
type Verdicts struct {
	rows, delays, resumes, shortenings, wholes *verdictList[verdictRow] // by writer
	falls                                      *fallLog
	overturned                                 []clock.Dot
	// Carried says that the snapshot holds transactions that it left undecided. Their
	// documents can change without any entry for them arriving.
	Carried bool
	// Spoilt lists, in order, the keys whose verdicts are only guesses: see [Replay.Despite].
	Spoilt []string
	parked bool // some transaction lacks a change. Otherwise none waits
}

// Verdict implements part of [Outlook].
func (v Verdicts) Verdict(txn clock.Dot) Verdict {
	page := v.rows.find(uint64(txn.Writer)).find(uint64(txn.Seq / pageChanges))
	if page == nil {
		return Stands
	}
	return page.verdict(txn.Seq)
}

// AnyWaits reports whether one of a writer's transactions, up to a change, waits for something that has not arrived.
func (v Verdicts) AnyWaits(last clock.Dot) bool {
	row := v.rows.find(uint64(last.Writer))
	if !v.parked || row == nil {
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

// Delayed implements part of [Outlook].
func (v Verdicts) Delayed(txn clock.Dot) bool { return Verdicts{rows: v.delays}.Verdict(txn) == Waits }

// Shortened implements part of [Outlook].
func (v Verdicts) Shortened(txn clock.Dot) bool {
	return Verdicts{rows: v.shortenings}.Verdict(txn) == Falls
}

// Overturned implements part of [Outlook].
func (v Verdicts) Overturned() []clock.Dot { return v.overturned }

// isWhole reports whether a transaction is a batch with a condition, which edits some document that it did not create.
func (v Verdicts) isWhole(txn clock.Dot) bool { return Verdicts{rows: v.wholes}.Verdict(txn) == Landed }

// resumed reports whether the snapshot has decided the first part of a transaction, so that the verdict is on the rest.
func (v Verdicts) resumed(txn clock.Dot) bool { return Verdicts{rows: v.resumes}.Verdict(txn) == Waits }

// verdictTable has two bits for each change, in pages, in a row for each writer. Only a
// page that has had some other verdict than Stands exists. A million verdicts so fit in
// the processor's cache, which matters because a read looks up several for each claim.
//
// What has been published is copied before it is changed.
type verdictTable struct {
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

func (t *verdictTable) get(txn clock.Dot) Verdict { return Verdicts{rows: t.rows}.Verdict(txn) }

func (t *verdictTable) set(txn clock.Dot, verdict Verdict) {
	if t.get(txn) == verdict {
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

func (t *verdictTable) publish() *verdictList[verdictRow] {
	t.edition = editions.Add(1)
	return t.rows
}

func (t *verdictTable) fork() verdictTable { return verdictTable{t.publish(), editions.Add(1)} }
