package home

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A node answers its client only once it shows the grant. The relay gathers changes at each hop, and
// need not take the shortest way. So the home's answer carries those of its changes that the asker lacks, if they are few.
// A change means the same on every later epoch, so a home that is still fetching the asker's epoch does that too.

const (
	// maxCarriedBytes bounds those before they are compressed, and maxPackedBytes after.
	maxCarriedBytes, maxPackedBytes = 64 << 10, 8 << 10
	// relayWithin is how long the relay is given to bring the same changes, which it can then pass on as they came.
	relayWithin = 10 * time.Second
)

// tail is the latest spans of this node's writer, with no gap.
type tail struct {
	mu    sync.Mutex
	spans []crdt.Span
	bytes int
}

// spanBytes is about what a span takes beside its rows.
const spanBytes = 16

func (t *tail) add(span crdt.Span) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := len(t.spans); n > 0 && (t.spans[n-1].Writer != span.Writer || t.spans[n-1].To != span.From) {
		t.spans, t.bytes = nil, 0
	}
	t.spans, t.bytes = append(t.spans, span), t.bytes+len(span.Rows)+spanBytes
	for t.bytes > maxCarriedBytes {
		t.bytes -= len(t.spans[0].Rows) + spanBytes
		t.spans[0] = crdt.Span{}
		t.spans = t.spans[1:]
	}
}

// pack returns all that follows a change, up to last, or nothing.
func (t *tail) pack(after clock.Dot) (packed []byte, last clock.Dot) {
	var plain []byte
	t.mu.Lock()
	if first := slices.IndexFunc(t.spans, func(s crdt.Span) bool { return s.Writer == after.Writer && s.From == after.Seq }); first >= 0 {
		for _, span := range t.spans[first:] {
			plain, last = span.Append(plain), clock.Dot{Writer: span.Writer, Seq: span.To}
		}
	}
	t.mu.Unlock()
	if packed := s2.EncodeBetter(nil, plain); plain != nil && len(packed) <= maxPackedBytes {
		return packed, last
	}
	return nil, after
}

// carry adds those changes to an answer. None may reach an earlier epoch than it was made on, so the epoch is read after them.
func (h *Homes) carry(a *Answer, q request) {
	packed, last := h.tail.pack(q.held)
	on, _ := h.Store.Epoch()
	if packed == nil || on != q.on && on.Number >= q.on.Number {
		return
	}
	h.Store.NoteSent(last)
	if a.Carried = packed; on != q.on {
		a.CarriedFrom = on.Append(nil)
	}
}

// unpack returns nothing for bytes that are malformed.
func unpack(packed []byte) (spans []crdt.Span) {
	if size, err := s2.DecodedLen(packed); err != nil || size > 2*maxCarriedBytes {
		return nil
	}
	plain, err := s2.Decode(nil, packed)
	r := wire.NewReader(string(plain))
	for r.Len() > 0 {
		spans = append(spans, crdt.ReadSpan(r))
	}
	if err != nil || r.Err() != nil {
		return nil
	}
	return spans
}

// Applied hears of every span that has become visible.
func (h *Homes) Applied(spans []crdt.Span) {
	var own clock.WriterID
	if h.permit.held.Load() != nil {
		own = h.Store.Writer()
	}
	for i := range spans {
		if spans[i].Writer == own {
			h.tail.add(spans[i])
		}
		if spans[i].MayName(zone.RecordPrefix) {
			h.noteRecordsIn(spans[i])
		}
	}
}

// applyCarried applies what an answer has carried to a request that was made on some epoch, and then calls done. It belongs to the loop.
func (h *Homes) applyCarried(a *Answer, on epoch.ID, done func()) {
	spans := unpack(a.Carried)
	if len(spans) == 0 || a.CarriedFrom != nil && !h.Accepts(epoch.ReadID(wire.NewReader(string(a.CarriedFrom)))) {
		done()
		return
	}
	h.host.GoUrgently(func(context.Context) {
		_ = h.Store.ApplyOn(on, spans) // the relay brings them anyway
	}, func() {
		last := clock.Dot{Writer: spans[0].Writer, Seq: spans[len(spans)-1].To}
		h.after(relayWithin, func() { h.Offer(last) })
		done()
	})
}
