package relay

import (
	"iter"
	"sort"
	"unsafe"

	"tideline/internal/clock"
	"tideline/internal/merge"
)

// history is the spans that the tail keeps of one stream, rising by To. It holds
// no pointer for each: the tail has most of a million, and following them was
// most of the collector's work, which a client on the same core waits for.
type history struct {
	spans []keptSpan
	rows  []byte // end to end. It only grows at the back, so strings can share it
	start int    // how many bytes have been dropped from its front
}

type keptSpan struct {
	from, to  clock.Seq
	at, bytes int
}

func (h *history) add(span merge.Span) {
	h.spans = append(h.spans, keptSpan{span.From, span.To, h.start + len(h.rows), len(span.Rows)})
	h.rows = append(h.rows, span.Rows...)
}

func (h *history) span(w clock.WriterID, k keptSpan) merge.Span {
	rows := h.rows[k.at-h.start:]
	return merge.Span{Writer: w, From: k.from, To: k.to, Rows: unsafe.String(unsafe.SliceData(rows), k.bytes)}
}

// dropOldest returns the span that it drops.
func (s *stream) dropOldest() merge.Span {
	h := &s.history
	span := h.span(s.writer, h.spans[0])
	h.spans, h.rows, h.start = h.spans[1:], h.rows[len(span.Rows):], h.start+len(span.Rows)
	if len(h.spans) == 0 {
		*h = history{}
	}
	return span
}

// keptAfter returns the kept spans beyond cursor, provided that the first of
// them joins on. There may be holes further along.
func (s *stream) keptAfter(cursor clock.Seq) []keptSpan {
	// Followers are near the end, and a span has at least one change.
	all := s.history.spans
	near := all[len(all)-int(min(s.have-min(cursor, s.have), clock.Seq(len(all)))):]
	near = near[sort.Search(len(near), func(i int) bool { return near[i].to > cursor }):]
	if len(near) == 0 || near[0].from > cursor {
		return nil
	}
	return near
}

// spansAfter is keptAfter, with the rows.
func (s *stream) spansAfter(cursor clock.Seq) iter.Seq[merge.Span] {
	return func(yield func(merge.Span) bool) {
		for _, k := range s.keptAfter(cursor) {
			if !yield(s.history.span(s.writer, k)) {
				return
			}
		}
	}
}
