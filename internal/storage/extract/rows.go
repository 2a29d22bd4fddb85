package extract

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A told layer that is too large for one part goes as *rows*: pieces in key order, whose amendments only add entries. So neither end
// holds more than a piece, however much one writer has written. The leaf keeps them on disk until it has them all, through any break of the link.

// stage says which rows a leaf has kept.
type stage struct {
	// epoch is zero if there are none. They lie beyond its cut, and if keeps is set, beyond the layer that shows.
	epoch epoch.ID
	keeps bool
	// It has every row of the keys up to last, as far as holds. No row is beyond has.
	last       string
	holds, has clock.Vector
}

func (s *stage) append(b []byte) []byte {
	if b = wire.AppendBool(b, s.epoch.Number > 0); s.epoch.Number == 0 {
		return b
	}
	return s.has.Append(s.holds.Append(wire.AppendString(wire.AppendBool(s.epoch.Append(b), s.keeps), s.last)))
}

func readStage(r *wire.Reader) stage {
	if !r.Bool() {
		return stage{}
	}
	return stage{epoch.ReadID(r), r.Bool(), r.Text(), clock.ReadVector(r), clock.ReadVector(r)}
}

// A part of rows has these flags, and then a piece.
const (
	keepsLayer = 1 << iota
	resumesStage
)

// rowsDue is the upstream's place in the rows that it is sending.
type rowsDue struct {
	// from is what the leaf had kept, if that is of use.
	from  stage
	keeps bool
	last  string // the last key that has been passed
}

// resumable returns the leaf's stage, unless the view lacks some of it, or a sift may have withdrawn some.
func (s *Source) resumable(g *gathering, keeps bool) stage {
	st := s.leaf.stage
	if st.epoch != g.view.Epoch() || st.keeps != keeps || slices.ContainsFunc(st.has.Dots(), func(d clock.Dot) bool { return !g.view.Covers(d) }) {
		return stage{}
	}
	for w, sifts := range g.view.Overlay.Sifts() {
		if slices.ContainsFunc(sifts, func(sift *crdt.Sift) bool { return sift.From < st.has[w] }) {
			return stage{}
		}
	}
	return st
}

// next returns a part of about so many bytes before compression, and notes in g what the news after the last must say.
func (r *rowsDue) next(g *gathering, docs iter.Seq2[crdt.Doc, error], bytes int) ([]byte, error) {
	var piece pieceWriter
	var a amendment
	head, last := []byte{partRows, byte(flagIf(r.keeps, keepsLayer) | flagIf(r.from.epoch.Number > 0, resumesStage))}, pastAllKeys
	for doc, err := range docs {
		if err != nil {
			return nil, err
		} else if piece.bytes() >= bytes {
			last = r.last
			break
		}
		g.note(doc)
		a.key, a.entries = strings.Clone(doc.Key), a.entries[:0]
		for _, e := range doc.Entries {
			if e.Seq > g.held(e.Writer) {
				if g.name(e.Writer); doc.Key > r.from.last || e.Seq > r.from.holds[e.Writer] {
					a.entries = append(a.entries, e)
				}
			}
		}
		if a.kept, r.last = make([]bool, len(a.entries)), a.key; len(a.entries) > 0 {
			piece.add(&a)
		}
	}
	r.last = last
	return append(head, piece.finish(last)...), nil
}

// staging is the rows that a leaf has kept.
type staging struct {
	stage
	disk vfs.FS
	// starts has the first piece of each try, and pieces counts them all.
	starts []int
	pieces int
	// isOpen says that the last try is under way.
	isOpen bool
}

const rowsDir = dir + "/rows"

func rowsName(number int) string { return fmt.Sprint(rowsDir, "/", number) }

// forget does no I/O. The files are written over, or go at the next [staging.clear].
func (s *staging) forget() { *s = staging{disk: s.disk} }

func (s *staging) clear() error {
	s.forget()
	return removeDir(s.disk, rowsDir)
}

func (s *staging) add(of epoch.ID, part string) error {
	r := wire.NewReader(part[1:])
	flags := r.Byte()
	piece, err := openPiece(r.Rest())
	if err != nil {
		return err
	}
	if !s.isOpen {
		if flags&resumesStage == 0 {
			s.forget()
			s.stage = stage{epoch: of, keeps: flags&keepsLayer != 0, has: clock.Vector{}}
		} else if s.epoch != of {
			return errOutOfTurn
		}
		s.starts, s.isOpen = append(s.starts, s.pieces), true
	}
	has := s.has.Clone()
	for a, err := piece.next(); a != nil || err != nil; a, err = piece.next() {
		if err != nil || slices.ContainsFunc(a.entries, func(e crdt.Entry) bool { return e.Writer == 0 || e.Seq == 0 }) {
			return errBadPiece
		}
		for i := range a.entries {
			has.Raise(a.entries[i].Dot())
		}
	}
	if err := s.disk.MkdirAll(rowsDir); err != nil {
		return err
	}
	if err := vfs.Save(s.disk, rowsName(s.pieces), version, []byte(r.Rest())); err != nil {
		return err
	}
	if s.has, s.pieces = has, s.pieces+1; piece.last >= s.last {
		s.last, s.holds = strings.Clone(piece.last), has
	}
	return nil
}

// load fills a new layer with the rows, and with those of the one that shows, if it is to be kept. That may be nil.
func (s *staging) load(ctx context.Context, into *layer, shown *layer) error {
	s.isOpen = false
	upto, next := s.has.Clone(), nextDoc(func() (crdt.Doc, error) { return crdt.Doc{Key: pastAllKeys}, nil })
	var kept iter.Seq2[crdt.Doc, error] = func(func(crdt.Doc, error) bool) {}
	if s.keeps {
		if shown == nil {
			return errOutOfTurn
		}
		v := shown.changes.View()
		defer v.Close()
		kept = v.Docs(ctx, "")
		upto.Merge(v.Clock())
	}
	for i, first := range s.starts {
		end := append(slices.Clip(s.starts), s.pieces)[i+1]
		next = (&amender{pieces: pieces{s.disk, rowsName, first, end}, source: next, joins: true}).next
	}
	return into.changes.Load(ctx, upto, joined(kept, next))
}

// joined merges two series of documents.
func joined(docs iter.Seq2[crdt.Doc, error], next nextDoc) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		other, failure := next()
		passBefore := func(key string) bool {
			for ; failure == nil && other.Key < key; other, failure = next() {
				if !yield(other, nil) {
					return false
				}
			}
			if failure != nil {
				yield(crdt.Doc{}, failure)
			}
			return failure == nil
		}
		for doc, err := range docs {
			if failure = cmp.Or(failure, err); !passBefore(doc.Key) {
				return
			}
			if doc.Key == other.Key {
				doc.Entries = crdt.Join(nil, doc.Entries, other.Entries)
				other, failure = next()
			}
			if !yield(doc, nil) {
				return
			}
		}
		passBefore(pastAllKeys)
	}
}
