package snapshot

import (
	"context"
	"errors"
	"iter"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// An epoch's *tail* is those of its changes that spread before it was folded: all but a homecoming's bundles.
// A node that stayed on the parent holds them already, and so most of the values that it would fetch.
//
// So a difference from the parent keeps apart each cell that is just one value of the tail, in a last part that can be cut off.
// The receiver then takes the field's latest value among its own changes. That is no merge, and now and then
// it is wrong, which the range's hash shows. The sender needs only the snapshot, so any holder can serve either kind of receiver.
// See journal 831.

// Tail reads a node's changes within an epoch's cut, for the keys from one up to another. They may have [crdt.Doc.Encoded].
type Tail func(ctx context.Context, from, end string) iter.Seq2[crdt.Doc, error]

// ofTail marks such a cell, in place of how much older it is than the last. In a difference from the parent none is older.
const ofTail = -1

// Tail is the cut, without the writers whose changes a homecoming took from bundles.
func (m *Manifest) Tail() clock.Vector {
	tail := m.Cut.Clone()
	for _, b := range m.DropIn(m.Number).Backlogs {
		if !b.Shared {
			delete(tail, b.Writer)
		}
	}
	return tail
}

// HasTailPart reports whether a difference since an epoch has one.
func (m *Manifest) HasTailPart(since uint64) bool {
	return since > 0 && since+1 == m.Number && !m.Format.Before(epoch.Format11)
}

// WithoutTail cuts the tail's values off one of an epoch's differences, if it has them apart.
func WithoutTail(m *Manifest, difference string) string {
	in := wire.NewReader(difference)
	if in.Byte(); !m.HasTailPart(in.Uvarint()) {
		return difference
	}
	column.Skip(in) // the cells
	column.Skip(in) // the records
	return difference[:len(difference)-in.Len()]
}

// isOfTail is for a cell that has the epoch's own stamp.
func (w *primedWriters) isOfTail(c cell) bool {
	r := c.entries()
	if r.Byte() != byte(crdt.Value) {
		return false
	}
	writer := r.Uvarint()
	return 0 < writer && writer < uint64(len(w.tailAfter)) && clock.Seq(r.Uvarint()) > w.tailAfter[writer]
}

// startTail takes what follows the records, or with a tail reads the range's keys there.
func (dec *cellDecoder) startTail(ctx context.Context, part string, rng int, tail Tail) error {
	p := dec.primer
	dec.hasTail = p.HasTailPart(dec.since)
	dec.guessing = dec.hasTail && tail != nil && part == ""
	switch {
	case dec.guessing:
		if err := dec.guesses.read(tail(ctx, p.after(rng)+"\x00", p.Ranges[rng].Last+"\x00")); err != nil {
			return errors.Join(ctx.Err(), ErrMismatch) // whatever ails the changes, the snapshot is not at fault
		}
	case dec.hasTail:
		in := wire.NewReader(part)
		if dec.tail.start(in, p, p.Ranges[rng], dec.since); in.Done() != nil {
			return ErrMismatch
		}
	}
	return nil
}

func (dec *cellDecoder) needsKeys() bool { return dec != nil && dec.guessing }

// guess appends the entry of a cell that is of the tail.
func (dec *cellDecoder) guess(b []byte, key string, l label) []byte {
	var g *guess
	if paths := dec.primer.Paths; 0 < l.path() && l.path() <= len(paths) {
		g = dec.guesses.find(key, paths[l.path()-1])
	}
	if g == nil {
		dec.failed = true
		return b
	}
	b = appendChange(append(b, byte(crdt.Value)), dec.common.dots.writers.positions[g.Writer], g.Seq, g.time)
	return wire.AppendString(b, dec.guesses.at(g.value))
}

// guesses is the latest value of each field that the tail sets in one range. Its memory serves one range after another.
type guesses struct {
	list   []guess // in order of key
	next   int     // the first whose key has not been passed
	text   []byte
	latest crdt.LatestValues
}

type guess struct {
	key, path, value stretch // of the text
	clock.Dot
	time int64
}

// maxGuesses is about as many cells as a range can hold. The tail may have any number of fields that the epoch lacks.
const maxGuesses = 1 << 18

func (g *guesses) read(docs iter.Seq2[crdt.Doc, error]) error {
	g.list, g.next, g.text = g.list[:0], 0, emptied(g.text)
	for doc, err := range docs {
		if err != nil {
			return err
		}
		if len(g.list) > maxGuesses {
			break
		}
		values := g.latest.Of(doc)
		if len(values) == 0 {
			continue
		}
		key := g.keep(doc.Key)
		for i := range values {
			if e := &values[i]; len(e.Value) < maxCellBytes && len(e.Path) <= maxPathBytes {
				g.list = append(g.list, guess{key, g.keep(string(e.Path)), g.keep(e.Value), e.Dot, e.Time})
			}
		}
	}
	return nil
}

func (g *guesses) keep(s string) stretch {
	g.text = append(g.text, s...)
	return stretch{int32(len(g.text) - len(s)), int32(len(g.text))}
}

func (g *guesses) at(s stretch) string { return column.StringOf(g.text[s.start:s.end]) }

// find must be given keys in order.
func (g *guesses) find(key string, path crdt.Path) *guess {
	for g.next < len(g.list) && g.at(g.list[g.next].key) < key {
		g.next++
	}
	for i := g.next; i < len(g.list) && g.list[i].key == g.list[g.next].key; i++ {
		if g.at(g.list[i].path) == string(path) {
			return &g.list[i]
		}
	}
	return nil
}
