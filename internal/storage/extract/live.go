package extract

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A second's news is too short to pack well alone. So it is coded as a link's live changes are, by what earlier news has
// said of the same documents. See journal 277.
const (
	// maxLiveBytes bounds the spans of news that goes so. Longer ones pack better as runs.
	maxLiveBytes = 1 << 20
	// maxRememberedBytes bounds what an upstream remembers for each of its leaves.
	maxRememberedBytes = 1 << 20
)

// encodeLive is [news.encode] for a leaf that has read all else that e has made.
func (n *news) encodeLive(e *stream.Encoder) ([]byte, error) {
	var changes []crdt.Span
	room := maxLiveBytes
	for _, span := range n.spans {
		if room -= codec.Size(span); room < 0 {
			return n.encode()
		}
		changes = appendChanges(changes, span)
	}
	if e.Remembered() > maxRememberedBytes {
		*e = stream.Encoder{}
	}
	return e.Append(wire.AppendUint64(n.appendTold([]byte{partLive}), checksum(changes)), changes)
}

// appendChanges cuts a span after each change that has rows, since times and numbers cost least in that order.
func appendChanges(changes []crdt.Span, span crdt.Span) []crdt.Span {
	type row struct {
		seq  clock.Seq
		text string
	}
	var rows []row
	var e crdt.Entry
	for r := wire.NewReader(span.Rows); r.Len() > 0; {
		rest := r.Rest()
		crdt.ReadRow(r, &e)
		rows = append(rows, row{e.Seq, rest[:len(rest)-r.Len()]})
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.seq, b.seq) })
	var sorted strings.Builder
	sorted.Grow(len(span.Rows))
	from, start := span.From, 0
	cut := func(to clock.Seq) {
		changes = append(changes, crdt.Span{Writer: span.Writer, From: from, To: to, Rows: sorted.String()[start:]})
		from, start = to, sorted.Len()
	}
	for i, r := range rows {
		if i > 0 && r.seq != rows[i-1].seq {
			cut(rows[i-1].seq)
		}
		sorted.WriteString(r.text)
	}
	cut(span.To)
	return changes
}

// checksum shows whether the two ends remember the same. If they did not, the leaf would read other rows than were sent.
func checksum(changes []crdt.Span) (sum uint64) {
	for _, c := range changes {
		sum = xxh3.HashStringSeed(c.Rows, sum^uint64(c.Writer)^uint64(c.To))
	}
	return sum
}

// decodeLive takes news in either form, in the order in which one source has made them.
func decodeLive(d *stream.Decoder, part string) (n news, err error) {
	r := wire.NewReader(part)
	if r.Byte() != partLive {
		return decodeNews(part)
	}
	n.readTold(r)
	sum := r.Uint64()
	changes, err := d.Decode(r.Rest())
	if err != nil || r.Err() != nil || checksum(changes) != sum {
		*d = stream.Decoder{}
		return news{}, fmt.Errorf("live news for a partial leaf: %w", wire.ErrMalformed)
	}
	for len(changes) > 0 {
		span := crdt.Span{Writer: changes[0].Writer, From: changes[0].From, To: changes[0].From}
		var rows strings.Builder
		for ; len(changes) > 0 && changes[0].Writer == span.Writer && changes[0].From == span.To; changes = changes[1:] {
			span.To = changes[0].To
			rows.WriteString(changes[0].Rows)
		}
		span.Rows = rows.String()
		n.spans = append(n.spans, span)
	}
	return n, nil
}
