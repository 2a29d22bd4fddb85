package relay

import (
	"iter"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// tail is the recent changes of all writers, which subscribers are served from.
//
// It holds most of a million spans, of which only the newest are ever likely to be
// read. So each writer's spans lie end to end in pages, with no pointer or index
// entry of their own, and all but its last two pages are compressed. When the tail
// is full, the oldest page goes, unless it is pinned.
//
// Pinned pages are then spared, in room of their own. If they took the others' room, those writers' subscribers would lapse and need
// runs, which pin in turn. A swarm could stay in that state, with cuts that few nodes can fold. See journal 850.
type tail struct {
	queue             []*writerState // lists a writer once for each page that has not been spared, oldest first
	bytes, limitBytes int
	spared            []*writerState // that have such pages, each once
	sparedBytes       int            // a part of bytes
	opened            uint64         // pages
	scratch           []byte
}

// history is one writer's part of the tail.
type history struct {
	pages  []*page
	spared int // the first so many
	// The changes beyond pinnedFrom are kept until pinnedUntil, if there is any room.
	pinnedFrom  clock.Seq
	pinnedUntil time.Time
}

// page is some spans of one writer, rising by To. There may be holes between them.
type page struct {
	serial   uint64    // counts from 1
	to       clock.Seq // of its last span
	rowBytes int
	// data has, for each span, its To, its number of changes and its rows. Bytes are
	// never overwritten, so the rows that are handed out can share them.
	data       []byte
	compressed bool
	grown      bool // since it took its place in the queue
}

const pageOverheadBytes = 96

func (p *page) size() int { return cap(p.data) + pageOverheadBytes }

func (t *tail) add(w *writerState, span crdt.Span, now time.Time) {
	fullBytes := min(pageBytes, t.limitBytes/16)
	if len(w.pages) == w.spared || len(w.lastPage().data)+len(span.Rows) > fullBytes {
		t.openPage(w)
	} else {
		w.lastPage().grown = true
	}
	p := w.lastPage()
	t.bytes -= p.size()
	p.data = wire.AppendUvarint(p.data, uint64(span.To))
	p.data = wire.AppendUvarint(p.data, uint64(span.To-span.From))
	p.data = wire.AppendString(p.data, span.Rows)
	p.to = span.To
	p.rowBytes += len(span.Rows)
	t.bytes += p.size()
	t.trim(now)
}

func (w *writerState) lastPage() *page { return w.pages[len(w.pages)-1] }

func (t *tail) openPage(w *writerState) {
	t.opened++
	p := &page{serial: t.opened}
	if n := len(w.pages); n >= w.spared+2 {
		t.compress(w.pages[n-2])
		p.data = make([]byte, 0, min(pageBytes, t.limitBytes/16)) // a busy writer, which will fill it
	}
	w.pages = append(w.pages, p)
	t.queue = append(t.queue, w)
	t.bytes += p.size()
}

// compress leaves a very large span as it is, which would hold up the loop.
func (t *tail) compress(p *page) {
	if p.compressed || len(p.data) > maxLiveBytes {
		return
	}
	t.bytes -= p.size()
	t.scratch = s2.Encode(t.scratch[:cap(t.scratch)], p.data)
	p.data = append([]byte(nil), t.scratch...)
	p.compressed = true
	t.bytes += p.size()
}

// trim drops or spares old pages while the tail is over its limit. Those that are spared may take half as much again.
func (t *tail) trim(now time.Time) {
	for t.bytes-t.sparedBytes > t.limitBytes {
		w := t.queue[0]
		t.queue[0] = nil
		t.queue = t.queue[1:]
		p := w.pages[w.spared]
		switch {
		case p.grown && p == w.lastPage(): // a slow writer's only page may be old and still hold its newest span
			p.grown, t.queue = false, append(t.queue, w)
		case p.to > w.pinnedFrom && now.Before(w.pinnedUntil):
			t.spare(w, p)
		default:
			t.dropSpared(w)
			t.dropOldest(w)
		}
	}
	// All of one writer's go together, since a neighbour that lacks the first needs a run in any case.
	for len(t.spared) > 0 && (t.sparedBytes > max(t.limitBytes/2, leastWorkingBytes) || !now.Before(t.spared[0].pinnedUntil)) {
		t.dropSpared(t.spared[0])
	}
}

func (t *tail) spare(w *writerState, p *page) {
	t.compress(p)
	if w.spared++; w.spared == 1 {
		t.spared = append(t.spared, w)
	}
	t.sparedBytes += p.size()
}

func (t *tail) dropSpared(w *writerState) {
	if w.spared > 0 {
		t.spared = slices.DeleteFunc(t.spared, func(other *writerState) bool { return other == w })
	}
	for ; w.spared > 0; w.spared-- {
		t.sparedBytes -= w.pages[0].size()
		t.dropOldest(w)
	}
}

func (t *tail) dropOldest(w *writerState) {
	t.bytes -= w.pages[0].size()
	w.pages[0] = nil
	w.pages = w.pages[1:]
}

// pinTail keeps the changes beyond from for a while. A neighbour that is getting
// a run will ask for those that follow it, and would otherwise need a second run.
func (w *writerState) pinTail(from clock.Seq, now time.Time) {
	if now.After(w.pinnedUntil) || from < w.pinnedFrom {
		w.pinnedFrom = from
	}
	w.pinnedUntil = now.Add(pinTime)
}

func (t *tail) clear() {
	for _, w := range slices.Concat(t.queue, t.spared) {
		w.pages, w.spared = nil, 0
	}
	*t = tail{limitBytes: t.limitBytes, opened: t.opened}
}

func (w *writerState) pagesBeyond(cursor clock.Seq) []*page {
	return w.pages[sort.Search(len(w.pages), func(i int) bool { return w.pages[i].to > cursor }):]
}

// spansAfter yields the kept spans that go on from cursor, as far as the first hole.
func (w *writerState) spansAfter(cursor clock.Seq) iter.Seq[crdt.Span] {
	return w.spansFrom(cursor, new(bookmark))
}

// bookmark is where a reader of the tail stopped, so that it need not go through that page again.
type bookmark struct {
	page   uint64 // its serial
	offset int
	after  clock.Seq // the To of the span before the offset
}

// spansFrom is [writerState.spansAfter] for a reader that keeps a bookmark.
func (w *writerState) spansFrom(cursor clock.Seq, mark *bookmark) iter.Seq[crdt.Span] {
	return func(yield func(crdt.Span) bool) {
		for _, p := range w.pagesBeyond(cursor) {
			data := p.plain()
			in := wire.NewReader(data)
			if mark.page == p.serial && mark.after <= cursor {
				in.Fixed(mark.offset)
			}
			for in.Len() > 0 {
				span := crdt.Span{Writer: w.id, To: clock.Seq(in.Uvarint())}
				span.From = span.To - clock.Seq(in.Uvarint())
				span.Rows = in.Text()
				if span.To <= cursor {
					continue
				}
				if span.From > cursor || !yield(span) {
					return
				}
				cursor = span.To
				*mark = bookmark{p.serial, len(data) - in.Len(), cursor}
			}
		}
	}
}

// spanAfter is the first of [writerState.spansAfter].
func (w *writerState) spanAfter(cursor clock.Seq) (span crdt.Span, ok bool) {
	for span := range w.spansAfter(cursor) {
		return span, true
	}
	return crdt.Span{}, false
}

// tailFrom is where the oldest kept span begins.
func (w *writerState) tailFrom() clock.Seq {
	if len(w.pages) == 0 {
		return w.have
	}
	in := wire.NewReader(w.pages[0].plain())
	to := in.Uvarint()
	return clock.Seq(to - in.Uvarint())
}

func (p *page) plain() string {
	data := p.data
	if p.compressed {
		var err error
		data, err = s2.Decode(nil, data)
		if err != nil {
			panic("relay: the tail is damaged in memory: " + err.Error())
		}
	}
	return unsafe.String(unsafe.SliceData(data), len(data))
}

// keepsOver reports whether the kept rows beyond cursor come to more than that, give or take a page.
func (w *writerState) keepsOver(bytes int, cursor clock.Seq) bool {
	for _, p := range w.pagesBeyond(cursor) {
		bytes -= p.rowBytes
		if bytes < 0 {
			return true
		}
	}
	return false
}
