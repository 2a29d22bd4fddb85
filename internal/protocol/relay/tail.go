package relay

import (
	"iter"
	"slices"
	"sort"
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
// is full, the oldest page goes, unless a neighbour still lacks it.
//
// Such a page is spared, in room of its own. So a neighbour that lags, or has just had a run, can be streamed the rest. Otherwise it would
// need a run, which costs a scan here and leaves a hole in its own tail, so that its neighbours need runs too. See journals 850 and 1000.
type tail struct {
	// Each queue lists a writer once for each of its pages, oldest first. A writer's spared pages come before its others.
	queue, spared      []*writerState
	bytes, sparedBytes int // the second is a part of the first
	limitBytes         int
	isLacked           func(*writerState, clock.Seq) bool
	opened             uint64 // pages
	scratch            []byte
}

// history is one writer's part of the tail.
type history struct {
	pages  []*page
	spared int // the first so many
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

func (t *tail) add(w *writerState, span crdt.Span) {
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
	t.trim()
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

// trim drops or spares old pages while the tail is over its limit. It drops spared ones once they are not lacked, or are too many.
func (t *tail) trim() {
	for t.bytes-t.sparedBytes > t.limitBytes {
		w := takeFirst(&t.queue)
		p := w.pages[w.spared]
		switch {
		case p.grown && p == w.lastPage(): // a slow writer's only page may be old and still hold its newest span
			p.grown, t.queue = false, append(t.queue, w)
		case w.spared > 0 || t.isLacked(w, p.to):
			t.compress(p)
			t.spared, t.sparedBytes = append(t.spared, w), t.sparedBytes+p.size()
			w.spared++
		default:
			t.dropOldest(w)
		}
	}
	for len(t.spared) > 0 {
		w := t.spared[0]
		if t.sparedBytes <= max(sparedTails*t.limitBytes, leastWorkingBytes) && t.isLacked(w, w.pages[0].to) {
			return
		}
		takeFirst(&t.spared)
		t.sparedBytes -= w.pages[0].size()
		w.spared--
		t.dropOldest(w)
	}
}

func takeFirst(queue *[]*writerState) *writerState {
	w := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return w
}

// isLacked reports that some neighbour is not known to have a change, and will not get it with this epoch. The writer may have been retired.
func (c *shared) isLacked(w *writerState, seq clock.Seq) bool {
	lacks := func(s *subscription) bool { return s.has < seq }
	return c.cut[w.id] < seq && (len(w.subscriptions) < len(c.peers) || slices.ContainsFunc(w.subscriptions, lacks))
}

// hasSpared reports that a change is older than all but the spared pages.
func (w *writerState) hasSpared(seq clock.Seq) bool {
	return w.spared > 0 && seq <= w.pages[w.spared-1].to
}

func (t *tail) dropOldest(w *writerState) {
	t.bytes -= w.pages[0].size()
	w.pages[0] = nil
	w.pages = w.pages[1:]
}

func (t *tail) clear() {
	for _, w := range slices.Concat(t.queue, t.spared) {
		w.pages, w.spared = nil, 0
	}
	*t = tail{limitBytes: t.limitBytes, isLacked: t.isLacked, opened: t.opened}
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
