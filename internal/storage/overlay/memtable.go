package overlay

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// memtable holds recent rows as they arrived, chained by key. Adding one is a
// hash lookup and an append: joining is left to whoever reads. Since nothing is
// overwritten, a view is just a position, and any recent cut can be taken.
type memtable struct {
	chainRows int
	cut       atomic.Pointer[clock.Vector] // the overlay's, for as long as rows are added

	// mu guards the index and the lengths of the lists. Readers hold it only to
	// find the heads of chains, and walk those without it.
	mu         sync.RWMutex
	arena      arena
	keys       keyIndex
	wide       []wideSpan
	milestones []milestone
	rows       int
	changes    int
	rowBytes   map[clock.WriterID]int
	heaviest   int // of rowBytes
	scratch    joiner

	// summary is as the last Apply left it. Every write asks for it, and must not wait for mu.
	summary atomic.Pointer[summary]
}

type summary struct {
	size       memtableSize
	milestones []milestone
}

// summarise ends an Apply. It needs mu.
func (m *memtable) summarise() {
	bytes := m.arena.bytes + m.keys.bytes() + cap(m.wide)*int(unsafe.Sizeof(wideSpan{}))
	m.summary.Store(&summary{memtableSize{bytes, m.rows, m.changes, m.heaviest}, m.milestones})
}

// wideSpan is a span of several changes, which no cut may divide.
type wideSpan struct {
	writer clock.WriterID
	interval
}

// milestone says that the clock covers every row below a position.
type milestone struct {
	at    position
	clock frontier
}

func newMemtable(cut clock.Vector, chainRows int) *memtable {
	m := &memtable{chainRows: chainRows, rowBytes: map[clock.WriterID]int{}, scratch: joiner{contexts: new(crdt.Contexts)}}
	m.cut.Store(&cut)
	m.summarise()
	return m
}

// add appends a row. It needs mu.
func (m *memtable) add(r *row) {
	c := m.keys.ensure(r.key, r.hash)
	c.head = m.arena.append(record{prev: c.head, entries: r.entry})
	c.rows++
	m.rows++

	// Cap a long chain with the join of all that is in it, where readers can
	// stop. Waiting for four times as many rows as the last join had entries keeps
	// the cost for each row small, however large the document is.
	if int(c.rows) < max(m.chainRows, 4*int(c.joined)) {
		return
	}
	// A swap may have left a gap between the rows that it covers and later ones.
	entries := m.scratch.chain(&m.arena, c.head, window{cut: *m.cut.Load(), limit: noLimit})
	b := m.scratch.bytes[:0]
	for i := range entries {
		b = crdt.AppendEntry(b, &entries[i])
	}
	m.scratch.bytes = b
	c.head = m.arena.append(record{prev: c.head, joined: true, entries: share(b)})
	c.rows, c.joined = 0, uint32(len(entries))
}

// noteSpan records a span whose rows have been added. It needs mu.
func (m *memtable) noteSpan(w clock.WriterID, i interval, rows, bytes int) {
	bytes += m.rowBytes[w]
	m.rowBytes[w], m.heaviest = bytes, max(m.heaviest, bytes)
	// A run may stand for far more changes than it costs to replay.
	m.changes += int(min(i.to-i.from, clock.Seq(max(1, rows))))
	if i.to-i.from > 1 {
		m.wide = append(m.wide, wideSpan{w, i})
	}
}

// milestone notes a clock that covers all below at, once for each chunk. It needs mu.
func (m *memtable) milestone(at position, now frontier) {
	if n := len(m.milestones); n == 0 || m.milestones[n-1].at>>chunkBits < at>>chunkBits {
		m.milestones = append(m.milestones, milestone{at, now})
	}
}

// floor returns a position below which there are none of the wanted changes.
func (m *memtable) floor(wanted extent) position {
	for _, s := range slices.Backward(m.summary.Load().milestones) {
		if !wanted.begunBy(s.clock) {
			return s.at
		}
	}
	return 0
}

// splits finds a span inside which an interval of wanted ends.
func (m *memtable) splits(wanted extent) (_ wideSpan, splits bool) {
	m.mu.RLock()
	wide := m.wide
	m.mu.RUnlock()
	if i := slices.IndexFunc(wide, func(s wideSpan) bool { return s.straddles(wanted[s.writer].to) }); i >= 0 {
		return wide[i], true
	}
	return wideSpan{}, false
}

type memtableSize struct{ bytes, rows, changes, heaviest int }

func (m *memtable) size() memtableSize { return m.summary.Load().size }

// weights returns the bytes of each writer's rows.
func (m *memtable) weights() map[clock.WriterID]int {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return maps.Clone(m.rowBytes)
}

// get returns a key's entries, in the joiner's memory.
func (m *memtable) get(j *joiner, key string, w window) []crdt.Entry {
	arena, head := m.chainOf(key)
	return j.chain(&arena, head, w)
}

func (m *memtable) chainOf(key string) (_ arena, head position) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.arena, m.keys.head(key)
}

// A cursor looks up, and warms, a batch of chains at once. Batches start small
// and double, so that a short page does not pay for a long one.
const (
	firstBatchKeys = 8
	keysPerBatch   = 256
)

// memCursor is a [cursor] over a memtable, which may still be growing.
type memCursor struct {
	mem    *memtable
	window window
	keys   keyWalk

	arena  arena
	batch  []keyHead
	next   int
	joiner *joiner
}

type keyHead struct {
	listedKey
	head position
}

func (m *memtable) cursor(keys keyRange, w window, room *joiner) *memCursor {
	if w.wanted != nil {
		w.floor = m.floor(w.wanted)
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return &memCursor{mem: m, window: w, keys: m.keys.walk(keys), joiner: room}
}

func (c *memCursor) advance() (string, bool, error) {
	if c.next == len(c.batch) {
		if c.keys.done() {
			return "", false, nil
		}
		c.refill()
	}
	c.next++
	return c.keys.text.at(c.batch[c.next-1].key), true, nil
}

func (c *memCursor) refill() {
	size := min(max(2*len(c.batch), firstBatchKeys), keysPerBatch)
	c.batch, c.next = c.batch[:0], 0
	for len(c.batch) < size && !c.keys.done() {
		c.batch = append(c.batch, keyHead{listedKey: c.keys.next()})
	}
	c.mem.mu.RLock()
	c.arena = c.mem.arena
	for i := range c.batch {
		c.batch[i].head = c.mem.keys.chain(c.batch[i].chain).head
	}
	c.mem.mu.RUnlock()

	heads := make([]position, 0, keysPerBatch)
	for _, k := range c.batch {
		if k.head >= c.window.floor {
			heads = append(heads, k.head)
		}
	}
	c.arena.warm(heads, c.window.floor)
}

func (c *memCursor) entries() ([]crdt.Entry, int, error) {
	entries := c.joiner.chain(&c.arena, c.batch[c.next-1].head, c.window)
	return entries, len(c.joiner.records) + len(entries), nil
}
