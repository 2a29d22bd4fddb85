package overlay

import (
	"context"
	"iter"
	"sync"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// cursor walks one layer in key order. It starts before its first key.
type cursor interface {
	// advance moves to the next key, if there is one.
	advance() (key string, ok bool, err error)
	// entries returns that key's entries, which may be none and are valid until
	// the next call, and roughly how many it looked at to find them.
	entries() (entries []crdt.Entry, work int, err error)
}

// excerpt is a layer as one read sees it: a table or a memtable, and a window. Or else it is a run.
type excerpt struct {
	table  *table
	mem    *memtable
	window window
	run    *runCursor
	// skips, if not nil, picks some of the table's kept runs to leave out. With onlyRuns, its blocks are left out.
	skips    func(*keptRun) bool
	onlyRuns bool
	// lists, if not nil, is given the entries in the table's blocks, still encoded. The window must keep them all.
	lists *encodedLists
}

// excerpt prefers the table, in which the joining has been done already.
func (l layer) excerpt(w window) excerpt {
	if l.frozen() {
		w.limit = noLimit
		return excerpt{mem: l.mem, window: w}
	}
	return excerpt{table: l.table, window: w}
}

// keyRange is the keys from one on, and before another unless that is empty.
type keyRange struct{ from, end string }

func (k keyRange) endsBy(key string) bool { return k.end != "" && key >= k.end }

// cursor works in the joiner's memory.
func (s excerpt) cursor(keys keyRange, room *joiner) cursor {
	if s.run != nil {
		return s.run
	}
	if s.lists != nil {
		return &listCursor{tableCursor: s.table.cursor(keys, window{}, new(joiner)), lists: s.lists, stored: &room.bytes}
	}
	if s.table != nil {
		return s.table.cursor(keys, s.window, room)
	}
	return s.mem.cursor(keys, s.window, room)
}

// workPerCheck is about a millisecond of entries, after which a scan looks at its context.
const workPerCheck = 4096

// scan joins the excerpts into documents, in key order, leaving out those that
// have no entries. Each document's slice is valid until the loop goes on or ends; the
// strings and causal contexts in it are for keeps. An error is the last thing that it yields.
func scan(ctx context.Context, excerpts []excerpt, sifts crdt.Sifts, from string) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range scanKeys(ctx, excerpts, sifts, keyRange{from: from}) {
			if (err != nil || len(doc.Entries) > 0) && !yield(doc, err) {
				return
			}
		}
	}
}

// scanKeys is a scan that leaves out no key of the excerpts.
func scanKeys(ctx context.Context, excerpts []excerpt, sifts crdt.Sifts, keys keyRange) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		room := scanRooms.Get().(*scanRoom)
		s := scanner{ctx: ctx, work: workPerCheck, room: room}
		defer func() {
			if !s.metBulk {
				scanRooms.Put(room)
			}
		}()
		for i, excerpt := range excerpts {
			if i == len(room.cursors) {
				room.cursors = append(room.cursors, &joiner{contexts: new(crdt.Contexts)})
			}
			if !excerpt.onlyRuns {
				s.heads = append(s.heads, head{cursor: excerpt.cursor(keys, room.cursors[i]), spent: true})
			}
		}
		for _, c := range keptCursors(excerpts, keys) {
			defer c.close()
			s.heads = append(s.heads, head{cursor: c, spent: true})
		}
		for {
			doc, ok, err := s.next()
			if err != nil {
				yield(crdt.Doc{}, err)
			}
			doc.Entries = sifts.Filter(doc.Key, doc.Entries)
			if !ok || !yield(doc, nil) {
				return
			}
		}
	}
}

// scanRoom is a scan's buffers. Growing them afresh took most of a short scan of crowded documents.
type scanRoom struct {
	cursors []*joiner
	joined  pile
}

var scanRooms = sync.Pool{New: func() any { return new(scanRoom) }}

// pruned is a scan for excerpts that will be read only up to their end, and can
// therefore do without what their writers deleted. See [crdt.Prune]. Whoever decodes an encoded document must prune it.
func pruned(docs iter.Seq2[crdt.Doc, error]) iter.Seq2[crdt.Doc, error] {
	return func(yield func(crdt.Doc, error) bool) {
		for doc, err := range docs {
			if doc.Encoded == nil {
				doc.Entries = crdt.Prune(doc.Entries)
			}
			if !yield(doc, err) {
				return
			}
		}
	}
}

// scanner merges cursors. They are few, so it does without a heap.
type scanner struct {
	ctx   context.Context
	heads []head
	work  int
	room  *scanRoom
	// metBulk says that the buffers have held a bulky document, and are not to be used again.
	metBulk bool
}

type head struct {
	cursor
	key   string
	spent bool // the key has been used
}

func (s *scanner) next() (doc crdt.Doc, ok bool, err error) {
	if s.work >= workPerCheck {
		if err := s.ctx.Err(); err != nil {
			return doc, false, err
		}
		s.work = 0
	}

	live := s.heads[:0]
	for _, h := range s.heads {
		if h.spent {
			if h.key, ok, err = h.advance(); err != nil {
				return doc, false, err
			} else if !ok {
				continue
			}
		}
		if len(live) == 0 || h.key < doc.Key {
			doc.Key = h.key
		}
		live = append(live, h)
	}
	s.heads = live

	s.room.joined.reset()
	for i := range s.heads {
		h := &s.heads[i]
		h.spent = h.key == doc.Key
		if h.spent {
			entries, work, err := h.entries()
			if err != nil {
				return doc, false, err
			}
			s.room.joined.add(entries)
			s.work += 1 + work
		}
	}
	doc.Entries = s.room.joined.join()
	if crdt.Bulky(doc.Entries) {
		s.metBulk, s.room.joined = true, pile{}
		for _, layer := range s.room.cursors { // each has its part of the document still
			*layer = joiner{}
		}
	}
	return doc, len(s.heads) > 0, nil
}
