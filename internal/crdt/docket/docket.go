// Package docket keeps the undecided transactions in the order of their turns, and says which is to be judged next.
// It knows nothing of why one stands or falls: crdt.Replay has the rules, and tells it each verdict.
//
// All that it keeps is flat: records of a fixed size with no pointers, which name one another by a [Ref] and lie
// in [spill.Pages]. So a record takes no search to reach and no decoding, the collector has little to look at,
// a [Docket.Fork] takes constant time, and what outgrows memory goes to disk.
//
//	txn.go       transactions and their parts, by name
//	key.go       keys, and the lives of their documents
//	lineup.go    who contends for what, in order, and whom a changed verdict concerns
//	queue.go     the turns that are due
//	verdicts.go  the result
//	tree.go      the ordered set beneath most of those, with table.go
//	lists.go     whatever else the caller keeps
//	foresee.go   waiting for memory less
//	saved.go     all of it on disk, for a fold or a restart
//
// A method that is named for a record returns it to be read. It is not to be changed, and may or may not show later edits.
// It is good until the next fork.
// One whose name starts with Edit returns it to be changed at once: nothing else may be called in between.
//
// If a scratch file is lost, every record reads as zeros and every list as empty. The caller must then heed [Docket.Err].
package docket

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"sync"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/spill"
)

// Docket is not safe for concurrent use, but it and its forks may each have a goroutine.
type Docket struct {
	// Ready has the transactions that may be due a turn, by their timestamps, and Due those that are due a verdict.
	Ready, Due *Queue

	pages *spill.Pages
	roots
	*scratch
}

// layout must change with any record, and with what the caller keeps in one or in the lists. A saved docket with another is not used.
const layout = 1

// roots is what a fork starts from, besides the pages.
type roots struct {
	layout         uint32
	writers, lines table
	lists          [64]Ref // by their letters
	freeNodes      Ref     // of those
	lastWriter     Ref
	// Records that are used alike share pages, so that the past can go to disk while the present stays.
	present, nodes, history region
	isFull                  bool
}

// scratch is memory that a docket hands on when it is closed. Most last for only a few transactions.
type scratch struct {
	queues  [2]Queue
	lately  [latelyFound]foundTxn
	passing map[passage]passes
	key     []byte // see [Lists.spell]
	// These are for foresee.go.
	wanted, hashes []uint32
	refs           []Ref
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// New returns an empty docket within a pool's budget. The caller should close it.
func New(pool *spill.Pool) *Docket {
	d := open(pool.NewPages(), mostQueued(pool))
	d.layout = layout
	d.history.next = d.newPages(1) + nodeBytes/wordBytes // so that the zero Ref is a record of zeros, of any type
	return d
}

func mostQueued(pool *spill.Pool) int { return pool.Budget() / queuesPerBudget / dueBytes }

func open(pages *spill.Pages, mostQueued int) *Docket {
	d := &Docket{pages: pages, scratch: scratches.Get().(*scratch)}
	d.Ready, d.Due = d.queues[0].open(d.Lists(), "[", mostQueued), d.queues[1].open(d.Lists(), "]", mostQueued)
	return d
}

// Lists returns its own.
func (d *Docket) Lists() *Lists { return (*Lists)(d) }

// Fork returns a copy, which the caller should close. Its queues must be empty.
func (d *Docket) Fork() *Docket {
	if !d.Ready.IsEmpty() || !d.Due.IsEmpty() {
		panic("docket: forked with transactions still to be judged")
	}
	fork := open(d.pages.Copy(), d.Due.most)
	fork.roots = d.roots
	return fork
}

// Close gives back the docket's part of its pool.
func (d *Docket) Close() {
	d.pages.Close()
	d.Ready.close()
	d.Due.close()
	d.lately, d.passing = [latelyFound]foundTxn{}, nil
	scratches.Put(d.scratch)
	d.scratch = nil
}

// Pause is for between two steps of some work. It brings the memory within its budget.
func (d *Docket) Pause() { d.pages.Trim() }

// Hurry is [spill.Pages.Hurry].
func (d *Docket) Hurry() { d.pages.Hurry() }

// Tidy is [spill.Pages.Tidy].
func (d *Docket) Tidy() { d.pages.Tidy() }

// IsOverBudget reports whether a fork would write to disk at its first [Docket.Pause].
func (d *Docket) IsOverBudget() bool { return d.pages.IsOverBudget() }

var errFull = errors.New("the undecided transactions have filled 32 GiB of scratch files")

// Err says why the docket is of no more use, if it is not.
func (d *Docket) Err() error {
	if d.isFull {
		return errFull
	}
	return d.pages.Err()
}

// Ref is where a record lies, in words. Zero is none.
type Ref uint32

const wordBytes, pageWords = 8, spill.PageBytes / 8

// read and edit are only for types that have no pointers.
func read[T any](d *Docket, at Ref) *T { return within[T](d.pages.Read(uint32(at/pageWords)), at) }

func edit[T any](d *Docket, at Ref) *T {
	if at == 0 { // a record has been lost
		return new(T)
	}
	return within[T](d.pages.Edit(uint32(at/pageWords)), at)
}

func within[T any](pg *spill.Page, at Ref) *T {
	return (*T)(unsafe.Add(unsafe.Pointer(pg), at%pageWords*wordBytes))
}

func add[T any](d *Docket, in *region, record T) Ref {
	at := d.reserve(in, int(unsafe.Sizeof(record)))
	*edit[T](d, at) = record
	return at
}

// region is the rest of a page, from which records are cut.
type region struct{ next Ref }

// reserve finds room within one page if it can, and otherwise in consecutive ones.
func (d *Docket) reserve(in *region, bytes int) (at Ref) {
	words := Ref((bytes + wordBytes - 1) / wordBytes)
	if used := in.next % pageWords; used == 0 || used+words > pageWords {
		in.next = d.newPages((words + pageWords - 1) / pageWords)
	}
	if d.isFull {
		return 0
	}
	at, in.next = in.next, in.next+words
	return at
}

func (d *Docket) newPages(count Ref) (first Ref) {
	n := Ref(d.pages.Len())
	if d.isFull = d.isFull || n+count > math.MaxUint32/pageWords; d.isFull {
		return 0
	}
	d.pages.Add(uint32(count))
	return n * pageWords
}

// Bytes is the size of all its records.
func (d *Docket) Bytes() int { return int(d.pages.Len()) * spill.PageBytes }

// Text is a string in a docket. It is stored after its length.
type Text Ref

const lengthBytes = 4

// Text returns a string that may share a page's memory. It is good until that text is rewritten, or the next fork.
func (d *Docket) Text(t Text) string {
	n := uint32(t / pageWords)
	b := d.pages.Read(n).Bytes()[t%pageWords*wordBytes:]
	size, b := int(binary.LittleEndian.Uint32(b)), b[lengthBytes:]
	if size > len(b) {
		for b = append(make([]byte, 0, size+spill.PageBytes), b...); len(b) < size; {
			n++
			b = append(b, d.pages.Read(n).Bytes()...)
		}
	}
	return unsafe.String(unsafe.SliceData(b), size)
}

// write uses the room of an earlier text, if there is one and it is large enough.
func (d *Docket) write(in *region, earlier Text, s string) Text {
	at := Ref(earlier)
	if words := func(size int) int { return (lengthBytes + size + wordBytes - 1) / wordBytes }; at == 0 || words(len(s)) > words(len(d.Text(earlier))) {
		if at = d.reserve(in, lengthBytes+len(s)); at == 0 {
			return 0
		}
	}
	n := uint32(at / pageWords)
	b := d.pages.Edit(n).Bytes()[at%pageWords*wordBytes:]
	binary.LittleEndian.PutUint32(b, uint32(len(s)))
	for s = s[copy(b[lengthBytes:], s):]; s != ""; {
		n++
		s = s[copy(d.pages.Edit(n).Bytes(), s):]
	}
	return Text(at)
}

// list is some records, the newest first.
type list Ref

type link struct {
	record Ref
	rest   list
}

func (d *Docket) prepend(record Ref, rest list) list {
	return list(add(d, &d.history, link{record, rest}))
}

func (d *Docket) each(l list) iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for l != 0 {
			d.Pause()
			first := *read[link](d, Ref(l))
			if l = first.rest; !yield(first.record) {
				return
			}
		}
	}
}
