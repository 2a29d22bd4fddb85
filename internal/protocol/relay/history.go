package relay

import (
	"iter"
	"sort"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// history is the spans that the tail keeps of one stream, rising by To. It holds
// no pointer for each: the tail has most of a million, and following them was
// most of the collector's work, which a client on the same core waits for.
type history struct {
	spans []keptSpan
	// pages hold their rows. No page is ever overwritten, so strings can share it.
	pages     [][]byte
	firstPage uint32 // how many have been dropped
	added     uint32 // bytes of rows, ever; only differences count, so it may wrap
}

// Pages double up to this size, so that a stream that seldom writes wastes little.
const pageBytes = 8 << 10

type keptSpan struct {
	from, to        clock.Seq
	page, at, bytes uint32
	before          uint32 // what added was
}

func (h *history) add(span crdt.Span) {
	var page []byte
	if len(h.pages) > 0 {
		page = h.pages[len(h.pages)-1]
	}
	if page == nil || len(span.Rows) > cap(page)-len(page) {
		page = make([]byte, 0, max(len(span.Rows), min(2*cap(page), pageBytes)))
		h.pages = append(h.pages, page)
	}
	last := len(h.pages) - 1
	h.spans = append(h.spans, keptSpan{span.From, span.To, h.firstPage + uint32(last), uint32(len(page)), uint32(len(span.Rows)), h.added})
	h.added += uint32(len(span.Rows))
	h.pages[last] = append(page, span.Rows...)
}

func (h *history) span(w clock.WriterID, k keptSpan) crdt.Span {
	rows := h.pages[k.page-h.firstPage][k.at:]
	return crdt.Span{Writer: w, From: k.from, To: k.to, Rows: unsafe.String(unsafe.SliceData(rows), k.bytes)}
}

// dropOldest returns the span that it drops.
func (s *stream) dropOldest() crdt.Span {
	h := &s.history
	span := h.span(s.writer, h.spans[0])
	if h.spans = h.spans[1:]; len(h.spans) == 0 {
		*h = history{}
	} else if h.spans[0].page != h.firstPage {
		h.pages[0], h.pages, h.firstPage = nil, h.pages[1:], h.firstPage+1
	}
	return span
}

// beyond returns the kept spans that end beyond cursor.
func (s *stream) beyond(cursor clock.Seq) []keptSpan {
	// Followers are near the end, and a span has at least one change.
	all := s.history.spans
	near := all[len(all)-int(min(s.have-min(cursor, s.have), clock.Seq(len(all)))):]
	return near[sort.Search(len(near), func(i int) bool { return near[i].to > cursor }):]
}

// keptAfter returns the kept spans beyond cursor, provided that the first of
// them joins on. There may be holes further along.
func (s *stream) keptAfter(cursor clock.Seq) []keptSpan {
	if kept := s.beyond(cursor); len(kept) > 0 && kept[0].from <= cursor {
		return kept
	}
	return nil
}

// historyBytesAfter weighs the changes beyond cursor that are kept one by one.
func (s *stream) historyBytesAfter(cursor clock.Seq) (bytes int) {
	if kept := s.beyond(cursor); len(kept) > 0 {
		bytes = int(s.history.added - kept[0].before)
	}
	for _, u := range s.runs {
		if u.to > cursor && u.isOneChange() {
			bytes += u.size()
		}
	}
	return bytes
}

// spansAfter is keptAfter, with the rows.
func (s *stream) spansAfter(cursor clock.Seq) iter.Seq[crdt.Span] {
	return func(yield func(crdt.Span) bool) {
		for _, k := range s.keptAfter(cursor) {
			if !yield(s.history.span(s.writer, k)) {
				return
			}
		}
	}
}
