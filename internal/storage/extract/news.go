package extract

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// news is an addition to a told layer.
type news struct {
	// spans have only the rows of the leaf's keys, and may have none.
	spans []crdt.Span
	// told has the rulings that are new or changed. The rest of it counts only if restates is set, and its rules only if it has any.
	told     view.Told
	restates bool
	met      meeting
}

func (n *news) isEmpty() bool {
	return len(n.spans)+len(n.told.Rulings)+len(n.met.cut) == 0 && !n.restates
}

// after returns what a leaf has been told once it has the news. Reversed is the transactions whose rulings have changed.
func (n *news) after(before *view.Told) (_ *view.Told, reversed []clock.Dot) {
	told := *before
	if n.restates {
		told.Takeovers, told.Indexes = n.told.Takeovers, n.told.Indexes
		told.Rules = cmp.Or(n.told.Rules, told.Rules)
	}
	if len(n.told.Rulings) == 0 {
		return &told, nil
	}
	old := before.Rulings
	told.Rulings = make([]view.Ruling, 0, len(old)+len(n.told.Rulings))
	for _, r := range n.told.Rulings {
		for ; len(old) > 0 && old[0].Txn.Compare(r.Txn) <= 0; old = old[1:] {
			if old[0].Txn != r.Txn {
				told.Rulings = append(told.Rulings, old[0])
			} else if old[0] != r {
				reversed = append(reversed, r.Txn)
			}
		}
		told.Rulings = append(told.Rulings, r)
	}
	told.Rulings = append(told.Rulings, old...)
	return &told, reversed
}

// A span is packed as a run if it has minRunBytes. Shorter ones share a batch, which has less to learn before it saves anything.
const minRunBytes = 512

func (n *news) encode() ([]byte, error) {
	var runs []string
	var short []crdt.Span
	room := codec.MaxBatchBytes
	for _, span := range n.spans {
		if size := codec.Size(span); len(span.Rows) < minRunBytes && size <= room {
			short, room = append(short, span), room-size
			continue
		}
		run, err := codec.Pack(span)
		if err != nil {
			return nil, err
		}
		runs = append(runs, string(run))
	}
	b := wire.AppendStrings(n.appendTold([]byte{partNews}), runs)
	if len(short) == 0 {
		return b, nil
	}
	return new(codec.Encoder).Append(b, short)
}

// A ruling's first number has its verdict, these flags, and above them how far its transaction is from the last.
const (
	isDelayed = 1 << (2 + iota)
	isShortened
	hasWriter
	rulingBits = 2 + iota
)

func flagIf(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

func (n *news) appendTold(b []byte) []byte {
	b = wire.AppendUvarint(b, uint64(len(n.told.Rulings)))
	var last clock.Dot
	for _, r := range n.told.Rulings {
		head := uint64(r.Verdict) | flagIf(r.Delayed, isDelayed) | flagIf(r.Shortened, isShortened)
		if step := uint64(r.Txn.Seq - last.Seq); r.Txn.Writer == last.Writer && step < 1<<32 {
			b = wire.AppendUvarint(b, step<<rulingBits|head)
		} else {
			b = r.Txn.Append(wire.AppendUvarint(b, hasWriter|head))
		}
		last = r.Txn
	}
	switch {
	case !n.restates:
		return append(b, restatesNothing)
	case n.told.Rules == "":
		return n.appendRestated(append(b, restatesSome))
	}
	return wire.AppendString(n.appendRestated(append(b, restatesRulesToo)), n.told.Rules)
}

// The byte that follows the rulings.
const (
	restatesNothing = iota
	restatesSome
	restatesRulesToo // from protocol 12
)

func (n *news) appendRestated(b []byte) []byte {
	return wire.AppendString(clock.AppendDots(b, n.told.Takeovers), n.told.Indexes)
}

func (n *news) readTold(r *wire.Reader) {
	var last clock.Dot
	for range r.Count(1) {
		head := r.Uvarint()
		txn := clock.Dot{Writer: last.Writer, Seq: last.Seq + clock.Seq(head>>rulingBits)}
		if head&hasWriter != 0 {
			txn = clock.ReadDot(r)
		}
		if txn.Compare(last) <= 0 {
			r.Fail()
			return
		}
		last = txn
		n.told.Rulings = append(n.told.Rulings, view.Ruling{Txn: txn, Verdict: crdt.Verdict(head & 3), Delayed: head&isDelayed != 0, Shortened: head&isShortened != 0})
	}
	restated := r.Byte()
	if n.restates = restated != restatesNothing; n.restates {
		n.told.Takeovers, n.told.Indexes = clock.ReadDots(r), strings.Clone(r.Text())
	}
	if restated == restatesRulesToo {
		n.told.Rules = strings.Clone(r.Text())
	} else if restated > restatesRulesToo {
		r.Fail()
	}
}

func decodeNews(part string) (n news, err error) {
	r := wire.NewReader(part)
	if r.Byte() != partNews {
		r.Fail()
	}
	n.readTold(r)
	runs := r.Texts()
	if err = r.Err(); err == nil && r.Len() > 0 {
		n.spans, err = new(codec.Decoder).Decode(r.Rest())
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		var run crdt.Span
		run, err = codec.Unpack(runs[i], maxPartBytes)
		n.spans = append(n.spans, run)
	}
	if err != nil {
		return news{}, fmt.Errorf("news for a partial leaf: %w", err)
	}
	return n, nil
}

// fromTheStart returns the spans as a told layer takes them. The leaf may hold a writer's earlier changes as its own.
func (n *news) fromTheStart() []crdt.Span {
	spans := slices.Clone(n.spans)
	for i := range spans {
		spans[i].From = 0
	}
	return append(spans, spansUpto(n.met.cut)...)
}

// spansUpto bring a layer's clock to a cut.
func spansUpto(cut clock.Vector) (spans []crdt.Span) {
	for _, d := range cut.Dots() {
		spans = append(spans, crdt.Span{Writer: d.Writer, To: d.Seq})
	}
	return spans
}
