package extract

import (
	"fmt"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A piece is some of the difference between two extracts: an amendment for each document that has changed, up to a key.
// It is made from the stamps of the newer snapshot alone, as a difference between whole epochs is.

// amendment is what a leaf must do to one document.
type amendment struct {
	key string
	// If follows is set, the leaf drops every key that lies between previous and this one.
	follows  bool
	previous string
	// reshaped says that the leaf drops every field that is not listed.
	reshaped bool
	// entries has all those of each field that has changed. One that is marked in kept only names a field that has not.
	entries []crdt.Entry
	kept    []bool
}

// pastAllKeys is the key of a difference's last amendment, which has no entries, and so only says where the extract ends.
const pastAllKeys = crdt.SystemPrefix + "\xff"

// The columns of a piece.
const (
	colCounts = iota
	colKeys
	colEntries // without the three things that follow
	colSeqs
	colTimes
	colValues
	columns
)

// An amendment starts with its number of entries, and these flags beneath that.
const (
	isReshaped = 1 << iota
	hasPrevious
	amendmentBits = iota
)

// latest is a writer's last entry in a piece. Its next is coded as a step from that.
type latest struct {
	seq  clock.Seq
	time int64
}

// pieceWriter gathers amendments. Its zero value is ready.
type pieceWriter struct {
	cols    [columns][]byte
	key     string
	created clock.Seq // the last entry's incarnation
	writers map[clock.WriterID]latest
}

func (w *pieceWriter) bytes() (n int) {
	for _, col := range w.cols {
		n += len(col)
	}
	return n
}

func (w *pieceWriter) add(a *amendment) {
	if w.writers == nil {
		w.writers = map[clock.WriterID]latest{}
	}
	c := &w.cols
	c[colCounts] = wire.AppendUvarint(c[colCounts], uint64(len(a.entries))<<amendmentBits|flagIf(a.reshaped, isReshaped)|flagIf(a.follows, hasPrevious))
	if a.follows {
		w.addKey(a.previous)
	}
	w.addKey(a.key)
	for i, e := range a.entries {
		c[colCounts] = wire.AppendUvarint(c[colCounts], flagIf(!a.kept[i], uint64(len(e.Value))+1))
		if last := w.writers[e.Writer]; !a.kept[i] {
			c[colSeqs] = wire.AppendVarint(c[colSeqs], int64(e.Seq-last.seq))
			c[colTimes] = wire.AppendVarint(c[colTimes], e.Time-last.time)
			c[colValues] = append(c[colValues], e.Value...)
			w.writers[e.Writer] = latest{e.Seq, e.Time}
		}
		e.Seq, e.Time, e.Value = 0, 0, ""
		e.Incarnation.Seq, w.created = e.Incarnation.Seq^w.created, e.Incarnation.Seq
		c[colEntries] = crdt.AppendEntry(c[colEntries], &e)
	}
}

func (w *pieceWriter) addKey(key string) {
	shared := codec.SharedPrefix(w.key, key)
	w.cols[colKeys], w.key = wire.AppendString(wire.AppendUvarint(w.cols[colKeys], uint64(shared)), key[shared:]), key
}

// finish returns a part that speaks for the keys up to one.
func (w *pieceWriter) finish(last string) []byte {
	b := wire.AppendString([]byte{partPiece}, last)
	for _, col := range w.cols {
		b = codec.AppendTextColumn(b, col)
	}
	return b
}

// pieceReader gives a piece's amendments one by one.
type pieceReader struct {
	last    string
	cols    [columns]*wire.Reader
	key     string
	created clock.Seq
	writers map[clock.WriterID]latest
}

var errBadPiece = fmt.Errorf("a piece of an extract: %w", wire.ErrMalformed)

func openPiece(part string) (*pieceReader, error) {
	r := wire.NewReader(part)
	kind := r.Byte()
	p := &pieceReader{last: r.Text(), writers: map[clock.WriterID]latest{}}
	for i := range p.cols {
		p.cols[i] = wire.NewReader(codec.ReadColumn(r, maxPartBytes))
	}
	if kind != partPiece && kind != partSpare || r.Done() != nil {
		return nil, errBadPiece
	}
	return p, nil
}

// next returns nil after the last.
func (p *pieceReader) next() (*amendment, error) {
	c := &p.cols
	if c[colCounts].Len() == 0 {
		return nil, nil
	}
	head := c[colCounts].Uvarint()
	count := head >> amendmentBits
	if count > uint64(min(c[colCounts].Len(), c[colEntries].Len())) {
		return nil, errBadPiece
	}
	a := &amendment{reshaped: head&isReshaped != 0, follows: head&hasPrevious != 0, entries: make([]crdt.Entry, count), kept: make([]bool, count)}
	if a.follows {
		a.previous = p.nextKey()
	}
	a.key = p.nextKey()
	for i := range a.entries {
		e := &a.entries[i]
		crdt.ReadEntry(c[colEntries], e)
		p.created ^= e.Incarnation.Seq
		e.Incarnation.Seq = p.created
		size := min(c[colCounts].Uvarint(), maxPartBytes)
		if a.kept[i] = size == 0; !a.kept[i] {
			last := p.writers[e.Writer]
			e.Seq, e.Time, e.Value = last.seq+clock.Seq(c[colSeqs].Varint()), last.time+c[colTimes].Varint(), c[colValues].Fixed(int(size-1))
			p.writers[e.Writer] = latest{e.Seq, e.Time}
		}
		if i > 0 && crdt.CompareSlot(&a.entries[i-1], e) >= 0 {
			return nil, errBadPiece
		}
	}
	for _, col := range c {
		if col.Err() != nil {
			return nil, errBadPiece
		}
	}
	return a, nil
}

func (p *pieceReader) nextKey() string {
	r := p.cols[colKeys]
	if shared := r.Uvarint(); shared <= uint64(len(p.key)) {
		p.key = p.key[:shared] + r.Text()
	} else {
		r.Fail()
	}
	return p.key
}

// applyTo returns a document's new entries, given its old ones.
func (a *amendment) applyTo(old []crdt.Entry) []crdt.Entry {
	out := make([]crdt.Entry, 0, len(old)+len(a.entries))
	for i := range a.entries {
		e := &a.entries[i]
		for ; len(old) > 0 && crdt.CompareField(&old[0], e) <= 0; old = old[1:] {
			if isListed := crdt.CompareField(&old[0], e) == 0; isListed && a.kept[i] || !isListed && !a.reshaped {
				out = append(out, old[0])
			}
		}
		if !a.kept[i] {
			out = append(out, *e)
		}
	}
	if a.reshaped {
		return out
	}
	return append(out, old...)
}
