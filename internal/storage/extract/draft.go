package extract

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// drafts keeps pieces on disk until an extract can be built from them. A thin link may fail many times before that, and
// the swarm may move on meanwhile. The next refill then brings only what has changed in the keys that were done.
type drafts struct {
	disk   vfs.FS
	list   []draft // oldest first
	pieces int     // in all. They are numbered in order
	// known has the names and courses that came with them, on an epoch with so many cuts. Its maps are nil if there are none.
	known acquaintance
	cuts  int
}

type draft struct {
	draftEnd
	first, end int // its pieces
}

const draftDir = dir + "/draft"

func pieceName(number int) string { return fmt.Sprint(draftDir, "/", number) }

func (d *drafts) ends() (ends []draftEnd) {
	for _, one := range d.list {
		ends = append(ends, one.draftEnd)
	}
	return ends
}

// add takes the next piece of a refill.
func (d *drafts) add(of epoch.ID, part string) error {
	if err := d.disk.MkdirAll(draftDir); err != nil {
		return err
	}
	if err := vfs.Save(d.disk, pieceName(d.pieces), version, []byte(part)); err != nil {
		return err
	}
	if len(d.list) == 0 || d.list[len(d.list)-1].epoch != of {
		d.list = append(d.list, draft{draftEnd: draftEnd{epoch: of}, first: d.pieces})
	}
	d.pieces++
	newest := &d.list[len(d.list)-1]
	newest.last, newest.end = strings.Clone(wire.NewReader(part[1:]).Text()), d.pieces
	return nil
}

// share adds what came with the drafts to what a new refill knows, and from then on goes by that.
func (d *drafts) share(known acquaintance, cuts int) {
	maps.Copy(known.names, d.known.names)
	for w, course := range d.known.courses {
		if course.To > known.courses[w].To {
			known.courses[w] = course
		}
	}
	d.known, d.cuts = known, cuts
}

// forget does no I/O. The files are written over, or go at the next [drafts.clear].
func (d *drafts) forget() { *d = drafts{disk: d.disk} }

func (d *drafts) clear() error {
	d.forget()
	return removeDir(d.disk, draftDir)
}

// nextDoc gives documents in key order, with all their values, and then one with the key [pastAllKeys].
type nextDoc func() (crdt.Doc, error)

// over yields the documents of an extract, which may be nil, as all the drafts leave them.
func (d *drafts) over(ctx context.Context, base *snapshot.Snapshot) iter.Seq2[crdt.Doc, error] {
	next := docsOf(ctx, base)
	for _, one := range d.list {
		next = (&amender{pieces: pieces{d.disk, pieceName, one.first, one.end}, source: next}).next
	}
	return func(yield func(crdt.Doc, error) bool) {
		for {
			if doc, err := next(); err == nil && doc.Key == pastAllKeys || !yield(doc, err) || err != nil {
				return
			}
		}
	}
}

func docsOf(ctx context.Context, snap *snapshot.Snapshot) nextDoc {
	if snap == nil {
		return func() (crdt.Doc, error) { return crdt.Doc{Key: pastAllKeys}, nil }
	}
	w := snap.Walker(ctx)
	var lastBytes int
	return func() (crdt.Doc, error) {
		if !w.Seek("") {
			return crdt.Doc{Key: pastAllKeys}, w.Err()
		}
		var room strings.Builder // one allocation for most documents
		room.Grow(lastBytes + lastBytes/4)
		keep := func(s string) string {
			room.WriteString(s)
			return room.String()[room.Len()-len(s):]
		}
		doc := crdt.Doc{Key: keep(w.Doc().Key), Entries: slices.Clone(w.Doc().Entries)}
		for i := range doc.Entries {
			e := &doc.Entries[i]
			e.Path, e.Value, e.ValuePointer = crdt.Path(keep(string(e.Path))), keep(w.Load(e)), 0
		}
		if lastBytes = room.Len(); w.Err() == nil {
			w.Pass()
		}
		return doc, w.Err()
	}
}

// pieces are some numbered files.
type pieces struct {
	disk       vfs.FS
	name       func(int) string
	first, end int
}

// amender applies some pieces to the documents that pass through it.
type amender struct {
	pieces // without those that have been opened
	source nextDoc
	// joins says that they are rows, which only add entries.
	joins bool

	piece *pieceReader
	// These two have been read and not used, unless they are zero.
	doc       crdt.Doc
	amendment *amendment
}

func (m *amender) next() (crdt.Doc, error) {
	for {
		if err := m.readAhead(); err != nil {
			return crdt.Doc{}, err
		}
		doc, a := m.doc, m.amendment
		if a == nil || doc.Key < a.key {
			if m.doc = (crdt.Doc{}); a == nil || !a.follows || doc.Key <= a.previous || doc.Key == pastAllKeys {
				return doc, nil
			}
			continue
		}
		var old []crdt.Entry
		if m.amendment = nil; doc.Key == a.key {
			old, m.doc = doc.Entries, crdt.Doc{}
		}
		if m.joins {
			return crdt.Doc{Key: a.key, Entries: crdt.Join(nil, old, a.entries)}, nil
		}
		return crdt.Doc{Key: a.key, Entries: a.applyTo(old)}, nil
	}
}

func (m *amender) readAhead() (err error) {
	if m.doc.Key == "" {
		m.doc, err = m.source()
	}
	for err == nil && m.amendment == nil && (m.piece != nil || m.first < m.end) {
		if m.piece == nil {
			m.piece, err = m.openNext()
		} else if m.amendment, err = m.piece.next(); m.amendment == nil {
			m.piece = nil
		}
	}
	return err
}

func (m *amender) openNext() (*pieceReader, error) {
	part, err := vfs.Load(m.disk, m.name(m.first), version)
	if err != nil {
		return nil, err
	}
	m.first++
	return openPiece(string(part))
}
