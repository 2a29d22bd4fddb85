// Package overlay holds every change that the adopted snapshot does not: for
// each writer, its latest word in each slot beyond the snapshot's cut.
//
// It is a small log-structured merge tree (O'Neil and others, 1996), like LevelDB,
// with [crdt.Join] as what RocksDB calls a merge operator. Changes land in a memtable.
// A full memtable is frozen, and then flushed to a sorted table. Neighbouring tables
// are merged when there are several of about one size.
//
// It differs from those in one way. Each memtable and table, called a layer, knows its
// extent: exactly which changes of which writers it accounts for. For example, a table
// may hold changes 101 to 250 of one writer and 7 to 9 of another. That gives us
// what a general store cannot:
//
//   - The swap to a new epoch, [Overlay.Advance], touches no entry. Readers
//     ignore what the cut covers, and a later merge deletes it.
//   - A fold can ask for exactly the changes up to a recent cut ([View.Upto]),
//     although newer ones have since been written over them.
//   - Damage costs only the layers from the bad one on, and leaves a clock that
//     says precisely what to fetch again.
//   - A writer's backlog of any size can be handed over in pieces ([View.Runs]),
//     each of which leaves its receiver in a state that the writer was once in.
//
// Long runs from neighbours skip the memtable, and most of their rows are kept as they came: see ingest.go and kept.go.
//
// A [View] never changes, and shows all of an [Overlay.Apply] or none of it.
// An entry may carry the causal contexts of earlier entries of its slot that the cut
// covers. That is harmless, as the snapshot has already obeyed them.
//
// The overlay starts no goroutines. Its caller must:
//
//   - run Freeze and Truncate alone, with no Apply or Advance, and never apply
//     one writer's new changes from two goroutines at once (everything else may
//     run at any time, on any goroutine);
//   - log spans before applying them, keep the log from the position that Flush
//     last returned, and apply it again after Open;
//   - make a cut durable before giving it to Advance;
//   - Freeze when Full, Flush after Freeze, and Merge when NeedsMerge; and stop
//     applying while frozen memtables pile up, for nothing else bounds them.
//
// docs/formats/overlay.md gives the bytes on disk.
package overlay

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

var (
	// ErrGap means that a span starts beyond what is held of its writer.
	ErrGap = errors.New("span leaves a gap")
	// ErrBehind means that a cut names changes that are not held yet.
	ErrBehind = errors.New("cut is ahead of the clock")
	// ErrInexact means that changes on both sides of a cut have been joined.
	ErrInexact = errors.New("cut falls among joined changes")
	// ErrClosed means that the overlay was closed.
	ErrClosed = errors.New("overlay is closed")
)

// Options are the overlay's size thresholds. Zero means the default.
type Options struct {
	// A memtable is full at either of these: by default 64 MiB or a million
	// changes. They bound memory, and how much log a restart must replay.
	MemtableBytes, MemtableChanges int
	// PinnedMemtables is how many more flushed memtables a Pin keeps (2).
	PinnedMemtables int
	// ChainRows is the fewest rows of one key that are worth joining in the
	// memtable, to spare its readers the work (256).
	ChainRows int
	// BlockBytes is the least size of a table's blocks, uncompressed (4 KiB).
	BlockBytes int
	// MergeTables is the fewest tables that are merged for their number (4).
	MergeTables int
	// RunBytes is the memory budget of one call of Runs (64 MiB).
	RunBytes int
	// PieceBytes is about the most of one writer that is joined, in a table or in
	// a run (32 MiB). Half of it, from one writer, fills a memtable.
	PieceBytes int
	// KeptBytes is the memory that runs may take to be kept as they came (192 MiB, or three memtables).
	KeptBytes int
	// Epochs is needed to read those.
	Epochs Epochs
}

func (o Options) withDefaults() Options {
	return Options{
		MemtableBytes:   cmp.Or(o.MemtableBytes, 64<<20),
		MemtableChanges: cmp.Or(o.MemtableChanges, 1_000_000),
		PinnedMemtables: cmp.Or(o.PinnedMemtables, 2),
		ChainRows:       cmp.Or(o.ChainRows, 256),
		BlockBytes:      cmp.Or(o.BlockBytes, 4<<10),
		MergeTables:     max(2, cmp.Or(o.MergeTables, 4)),
		RunBytes:        cmp.Or(o.RunBytes, 64<<20),
		PieceBytes:      cmp.Or(o.PieceBytes, 32<<20),
		KeptBytes:       cmp.Or(o.KeptBytes, keptMemtables*cmp.Or(o.MemtableBytes, 64<<20)),
		Epochs:          o.Epochs,
	}
}

// Overlay is the changes beyond a cut.
type Overlay struct {
	opts Options

	// Lock order: flushing or merging, then catalog.mu, then mu, then a
	// memtable's. The last two are never held while reading or writing.
	flushing, merging sync.Mutex
	catalog           catalog
	listRenewed       atomic.Bool
	folder            atomic.Uint64

	mu      sync.Mutex
	version *version
	active  *memtable
	start   frontier // the clock, less what the active memtable holds
	limit   position // no published record of the active memtable lies beyond it
	// underway has, for each unfinished Apply, the limit when it began. It is in order.
	underway []position
	clock    frontier // Invariant: its cut is the version's
	rank     rank
	freezes  uint64
	pins     int
	dead     *deadRanges // replaced by a swap, a repair or an ingestion
	sifts    sifts
	expected clock.Vector // see [Overlay.Expect]
	// cuts counts those that have been expected or adopted. It may be read without mu.
	cuts atomic.Uint64
}

// View returns the present state, in constant time. The caller must close it.
func (o *Overlay) View() *View {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.version.refs.Add(1)
	return &View{
		overlay: o, version: o.version, active: o.active, limit: o.limit, settled: o.settled(),
		start: o.start, clock: o.clock, rank: o.rank, freezes: o.freezes, dead: o.dead, sifts: o.sifts,
	}
}

// Advance adopts a later cut. The clock rises to include it, and later views
// ignore all that it covers. It does no I/O, and its cost depends only on the
// number of writers.
func (o *Overlay) Advance(cut clock.Vector) { o.PrepareAdvance(cut)() }

// PrepareAdvance does nearly all the work of [Overlay.Advance], holding no lock, and
// returns the rest. That takes about a microsecond, unless something was applied in between.
func (o *Overlay) PrepareAdvance(cut clock.Vector) (advance func()) {
	o.mu.Lock()
	before, rank := o.clock, o.rank
	o.mu.Unlock()
	after, dead := before.advance(cut), new(deadRanges)
	return func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.rank != rank {
			after = o.clock.advance(cut)
		}
		o.clock, o.dead, o.expected = after, dead, nil
		o.cuts.Add(1)
		o.sifts = o.sifts.within(o.clock)
		o.rank.swaps++
		o.active.cut.Store(&after.cut)
		o.install(o.version.layers)
	}
}

// Full reports whether it is time to Freeze.
func (o *Overlay) Full() bool {
	byMemory, byWriter := o.Fullness()
	return max(byMemory, byWriter) >= 1
}

// Fullness measures the memtable in two ways, each of which is 1 when it is Full: by the
// memory that it has used, and by its heaviest writer, whose runs cannot divide it.
func (o *Overlay) Fullness() (byMemory, byWriter float64) {
	size := o.activeSize()
	byMemory = max(float64(size.bytes)/float64(o.opts.MemtableBytes), float64(size.changes)/float64(o.opts.MemtableChanges))
	return byMemory, float64(2*size.heaviest) / float64(o.opts.PieceBytes)
}

// FullnessOf is the second measure of [Overlay.Fullness], for one writer.
func (o *Overlay) FullnessOf(w clock.WriterID) float64 {
	o.mu.Lock()
	active := o.active
	o.mu.Unlock()
	active.mu.RLock()
	defer active.mu.RUnlock()
	return float64(2*active.rowBytes[w]) / float64(o.opts.PieceBytes)
}

// Share is the part of the memtable's rows, by size, that are one writer's.
func (o *Overlay) Share(w clock.WriterID) float64 {
	o.mu.Lock()
	active := o.active
	o.mu.Unlock()
	weights, total := active.weights(), 0
	for _, bytes := range weights {
		total += bytes
	}
	return float64(weights[w]) / float64(max(total, 1))
}

func (o *Overlay) activeSize() memtableSize {
	o.mu.Lock()
	active := o.active
	o.mu.Unlock()
	return active.size()
}

// Freeze sets the memtable aside for Flush, and starts a new one. The log position is
// the caller's name for this point in its log.
func (o *Overlay) Freeze(logPos uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	frozen := layer{mem: o.active, extent: o.clock.since(o.start), logPos: logPos, applies: o.rank.applies, freezes: o.freezes}
	o.freezes++
	o.install(append(slices.Clone(o.version.layers), frozen))
	o.active, o.start, o.limit = newMemtable(o.clock.cut, o.opts.ChainRows), o.clock, 0
}

// Pin keeps the cuts that are exact now exact for later views too, until it is
// released or [Options.PinnedMemtables] more memtables have been flushed.
func (o *Overlay) Pin() (release func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.pins++
	return sync.OnceFunc(func() {
		o.mu.Lock()
		defer o.mu.Unlock()
		o.pins--
		o.install(o.version.layers)
	})
}

// Damaged reports whether a read has met damage in a table that is still in
// use. It stays true until [Overlay.Truncate].
func (o *Overlay) Damaged() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.version.layers, layer.damaged)
}

// Stats describes the overlay's size.
type Stats struct {
	MemBytes  int64 // memtables, and the indexes of tables
	DiskBytes int64
	Entries   int64 // a slot counts once for each time that it is stored
	Frozen    int   // memtables that wait for Flush
	Tables    int
	OfRuns    int // those of them that keep runs as they came
}

// Stats leaves out what only open views keep alive.
func (o *Overlay) Stats() Stats {
	o.mu.Lock()
	layers, active := o.version.layers, o.active
	o.mu.Unlock()

	size := active.size()
	s := Stats{MemBytes: int64(size.bytes), Entries: int64(size.rows)}
	for _, l := range layers {
		if l.mem != nil {
			size = l.mem.size()
			s.MemBytes += int64(size.bytes)
		}
		if l.table == nil {
			s.Frozen++
			s.Entries += int64(size.rows)
			continue
		}
		s.Tables++
		s.OfRuns += min(len(l.table.runs), 1)
		s.Entries += l.table.entries
		s.DiskBytes += l.table.fileBytes
		s.MemBytes += l.table.memBytes()
	}
	return s
}

// Close releases the tables, without flushing. Open views stay usable until
// they are closed; later ones fail with ErrClosed.
func (o *Overlay) Close() {
	o.catalog.mu.Lock()
	defer o.catalog.mu.Unlock()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.version.release()
	o.version = newVersion(o.clock.cut, nil, ErrClosed)
}

// Recovered is what Open found.
type Recovered struct {
	// LogPos is that of the last flushed memtable; zero if unknown.
	LogPos uint64
	// Damaged means that changes from before LogPos are lost. Every Open says so
	// again, until the first Flush or Merge.
	Damaged bool
	// Floor is the clock that the lost tables had reached; nil if unknown.
	Floor clock.Vector
}

// Open loads the overlay in dir, or starts an empty one. The cut is that of the
// adopted epoch, and may be ahead of the tables. Open checks each table's
// index, and keeps those before the first bad one; blocks are checked when
// they are read. A cut older than one given before counts as damage, since
// the changes between the two may have been deleted.
func Open(fs vfs.FS, dir string, cut clock.Vector, opts Options) (*Overlay, Recovered, error) {
	o := &Overlay{opts: opts.withDefaults(), catalog: catalog{fs: fs, dir: dir, epochs: opts.Epochs}}
	layers, sifts, recovered, err := o.catalog.load(cut)
	if err != nil {
		return nil, Recovered{}, err
	}
	o.version, o.sifts = newVersion(cut.Clone(), layers, nil), sifts
	o.restart()
	for _, l := range layers {
		l.table.release()
	}
	return o, recovered, nil
}

// restart sets the clock to what the tables hold, with an empty memtable.
func (o *Overlay) restart() {
	o.rank.swaps++
	o.dead = new(deadRanges)
	o.clock = frontier{}.advance(o.version.cut).raise(reach(o.version.layers).Dots())
	o.sifts = o.sifts.within(o.clock)
	o.active, o.start, o.limit = newMemtable(o.clock.cut, o.opts.ChainRows), o.clock, 0
}
