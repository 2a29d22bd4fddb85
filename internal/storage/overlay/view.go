package overlay

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// View is the overlay at one moment. It never changes, and keeps alive all that
// it refers to. It is safe for concurrent use. Its iterators die when it is
// closed, but the strings and causal contexts that they gave stay valid.
//
// Any read that meets damage returns an error wrapping vfs.ErrDamaged.
type View struct {
	overlay *Overlay
	version *version
	active  *memtable
	limit   position
	// settled is where the oldest unfinished Apply began, or else limit.
	settled      position
	start, clock frontier
	rank         rank
	freezes      uint64
	dead         *deadRanges
	closed       atomic.Bool
	sifts        sifts
	beside       *View                 // see [View.Join]
	hides        func(key string) bool // see [View.Hide]
}

// Close releases the view. Calling it again does nothing.
func (v *View) Close() {
	if !v.closed.Swap(true) {
		v.version.release()
		if v.beside != nil {
			v.beside.version.release()
		}
	}
}

// Seq is the writer's last change, whether in the overlay or in the cut.
func (v *View) Seq(w clock.WriterID) clock.Seq {
	if v.beside != nil {
		return max(v.clock.seq(w), v.beside.clock.seq(w))
	}
	return v.clock.seq(w)
}

// Covers reports whether the change is in the overlay or in the cut.
func (v *View) Covers(d clock.Dot) bool { return d.Seq <= v.Seq(d.Writer) }

// Clock returns a fresh copy of the clock, which includes the cut.
func (v *View) Clock() clock.Vector {
	all := v.clock.vector()
	if v.beside != nil {
		all.Merge(v.beside.Clock())
	}
	return all
}

// BeyondCut is the part of [View.Clock] that the cut lacks, without any overlay beside it. An old swarm's cut has far more writers.
func (v *View) BeyondCut() clock.Vector {
	beyond := make(clock.Vector, len(v.clock.slots))
	for w := range v.clock.slots {
		beyond[w] = v.clock.seq(w)
	}
	return beyond
}

// getter is the scratch space of one Get.
type getter struct {
	joiner joiner
	block  []byte
	layers []crdt.Entry // the entries of each, end to end
	joined pile
	kept   keptGetter
	// These are the entry that is being visited: see each.go.
	entry    crdt.Entry
	contexts crdt.Contexts
}

var getters = sync.Pool{New: func() any { return new(getter) }}

// Get returns a key's entries in slot order, in a fresh slice.
func (v *View) Get(key string) ([]crdt.Entry, error) {
	if v.version.err != nil {
		return nil, v.version.err
	}
	return v.get(key, v.excerpts)
}

func (v *View) get(key string, excerpts iter.Seq[excerpt]) ([]crdt.Entry, error) {
	if v.hides != nil && v.hides(key) {
		return nil, nil
	}
	g := getters.Get().(*getter)
	g.layers = g.layers[:0]
	g.joined.reset()
	for s := range excerpts {
		if len(g.layers) > crdt.BulkyEntries { // to grow it would leave the pile with two copies
			g.layers = nil
		}
		start := len(g.layers)
		if s.table == nil {
			g.layers = append(g.layers, s.mem.get(&g.joiner, key, s.window)...)
		} else if err := s.table.get(g, key, &s.window); err != nil {
			return nil, err
		} else if err := g.kept.add(&s, key); err != nil {
			return nil, err
		}
		g.joined.add(g.layers[start:])
	}
	g.joined.add(g.kept.take())
	joined := v.sifts.late.Filter(key, g.joined.join())
	if crdt.Bulky(joined) {
		return joined, nil
	}
	defer getters.Put(g)
	return append([]crdt.Entry(nil), joined...), nil
}

// MayExceed reports whether a table may have over so many bytes for a key. It reads nothing.
func (v *View) MayExceed(key string, bytes int) bool {
	return slices.ContainsFunc(v.version.layers, func(l layer) bool {
		return !l.frozen() && l.table.mayExceed(key, bytes)
	})
}

// bound narrows a window on the active memtable to what the view shows.
func (v *View) bound(w window) window {
	w.limit = v.limit
	if v.settled < v.limit {
		w.unsettled, w.shown = v.settled, &v.clock
	}
	return w
}

// excerpts yields everything beyond the cut, oldest first.
func (v *View) excerpts(yield func(excerpt) bool) {
	_ = v.ownExcerpts(yield) && v.beside != nil && v.beside.ownExcerpts(yield)
}

func (v *View) ownExcerpts(yield func(excerpt) bool) bool {
	for _, s := range v.version.beyondCut() {
		if !yield(s) {
			return false
		}
	}
	return yield(excerpt{mem: v.active, window: v.bound(window{cut: v.clock.cut})})
}

// Docs yields the documents from a key on, in key order. Each slice of entries
// is valid until the next iteration.
func (v *View) Docs(ctx context.Context, from string) iter.Seq2[crdt.Doc, error] {
	if err := v.version.err; err != nil {
		return func(yield func(crdt.Doc, error) bool) { yield(crdt.Doc{}, err) }
	}
	return v.unhidden(scan(ctx, slices.Collect(v.excerpts), v.sifts.late, from))
}

// Keys is like Docs, but stops before end, unless that is empty. It also yields the keys whose
// entries the cut covers, with none.
// A caller that must bound its work can then count every key that is passed.
func (v *View) Keys(ctx context.Context, from, end string) iter.Seq2[crdt.Doc, error] {
	if v.version.err != nil {
		return v.Docs(ctx, from)
	}
	return v.unhidden(scanKeys(ctx, slices.Collect(v.excerpts), v.sifts.late, keyRange{from, end}))
}

// Upto is like Docs, but with exactly the changes that lie beyond the view's
// cut and within the given one. It fails with ErrBehind if some have yet to
// arrive, and with ErrInexact if some have been joined with later ones: in a
// span, or in a table whose memtable is gone.
func (v *View) Upto(ctx context.Context, cut clock.Vector) (iter.Seq2[crdt.Doc, error], error) {
	return v.UptoFrom(ctx, cut, "")
}

// UptoFrom is Upto, from a key on.
func (v *View) UptoFrom(ctx context.Context, cut clock.Vector, from string) (iter.Seq2[crdt.Doc, error], error) {
	excerpts, sifts, err := v.upto(cut)
	if err != nil {
		return nil, err
	}
	return scan(ctx, excerpts, sifts, from), nil
}

// Between is like Upto, but may leave out any change that an earlier clock covers.
func (v *View) Between(ctx context.Context, had, cut clock.Vector) (iter.Seq2[crdt.Doc, error], error) {
	excerpts, sifts, err := v.upto(cut)
	if err != nil {
		return nil, err
	}
	return scan(ctx, slices.DeleteFunc(excerpts, func(s excerpt) bool { return s.isWithin(had) }), sifts, ""), nil
}

func (v *View) upto(cut clock.Vector) ([]excerpt, crdt.Sifts, error) {
	wanted := extent{}
	for _, d := range cut.Beyond(v.clock.cut).Dots() {
		if !v.Covers(d) {
			return nil, nil, fmt.Errorf("changes up to %s: %w", d, ErrBehind)
		}
		wanted[d.Writer] = interval{v.clock.cut[d.Writer], d.Seq}
	}
	excerpts, err := v.exactly(wanted)
	return excerpts, v.sifts.among(wanted), err
}

// layers returns them all, oldest first, with the active memtable.
func (v *View) layers() []layer {
	return append(slices.Clip(v.version.layers), layer{mem: v.active, extent: v.clock.since(v.start)})
}

// exactly returns the excerpts that together hold the wanted changes, with no
// trace of later ones.
func (v *View) exactly(wanted extent) ([]excerpt, error) {
	if v.version.err != nil {
		return nil, v.version.err
	}
	excerpts, err := v.nearly(wanted)
	if err != nil {
		return nil, err
	}
	return excerpts, nil
}

// nearly is exactly, but makes do with a layer in which wanted changes have been joined with later ones, and only says so.
func (v *View) nearly(wanted extent) (excerpts []excerpt, inexact error) {
	for _, l := range v.layers() {
		if !l.extent.overlaps(wanted) {
			continue
		}
		s := l.excerpt(window{wanted: wanted})
		if at, splits := l.extent.splits(wanted); splits {
			if l.mem == nil {
				inexact = fmt.Errorf("%w: at %s, in a table that goes on to %d", ErrInexact, at, l.extent[at.Writer].to)
			} else if run, splits := l.mem.splits(wanted); splits {
				inexact = fmt.Errorf("%w: in a run of writer %s, from %d to %d", ErrInexact, run.writer, run.from, run.to)
			} else {
				s = excerpt{mem: l.mem, window: window{wanted: wanted, limit: noLimit, raw: true}}
			}
		}
		if l.mem == v.active {
			s.window = v.bound(s.window)
		}
		excerpts = append(excerpts, s)
	}
	return excerpts, inexact
}

// FitsOneRun reports whether [View.Runs] would give all of a writer's changes beyond the cut at once.
func (v *View) FitsOneRun(w clock.WriterID) bool {
	return v.WeighsUnder(w, v.overlay.opts.PieceBytes)
}

// Runs returns, in one scan, a span for each writer in after that brings it
// from there (or from the cut, if that is later) to the view's clock. One that
// would pass [Options.PieceBytes] ends sooner, with a layer, and the caller asks
// again from there; that reads none of the earlier layers. But none ends short of a sift of its changes.
//
// The spans come in the order asked. Writers with nothing new are left out. So are
// the last few, whenever the runs pass [Options.RunBytes]; but never the first.
func (v *View) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	return v.RunsUpto(ctx, after, nil)
}

// RunsUpto is [View.Runs], but no run passes the cut, unless that is nil. It may fail as [View.Upto] does.
func (v *View) RunsUpto(ctx context.Context, after []clock.Dot, cut clock.Vector) ([]crdt.Span, error) {
	last := v.Seq
	if cut != nil {
		last = func(w clock.WriterID) clock.Seq { return min(v.Seq(w), cut[w]) }
	}
	wanted := extent{}
	var writers []clock.WriterID
	for _, d := range after {
		if i := (interval{max(d.Seq, v.clock.cut[d.Writer]), last(d.Writer)}); i.from < i.to {
			wanted[d.Writer], writers = i, append(writers, d.Writer)
		}
	}
	wanted = firstPieces(v.layers(), wanted, v.overlay.opts.PieceBytes)
	reachSifts(wanted, v.layers(), v.sifts.late)
	for w, i := range wanted {
		wanted[w] = interval{i.from, min(i.to, last(w))}
	}
	excerpts, err := v.exactly(wanted) // only a cut can be inexact: the other intervals end with layers
	if err != nil || len(wanted) == 0 {
		return nil, err
	}
	return gatherRuns(pruned(scan(ctx, excerpts, v.sifts.among(wanted), "")), writers, wanted, v.overlay.opts.RunBytes)
}

// gatherRuns sorts a scan of the wanted changes by writer. It gives up the last writers to stay within maxBytes.
func gatherRuns(docs iter.Seq2[crdt.Doc, error], writers []clock.WriterID, wanted extent, maxBytes int) ([]crdt.Span, error) {
	rows := make(map[clock.WriterID]*[]byte, len(writers))
	for _, w := range writers {
		rows[w] = new([]byte)
	}
	total := 0
	for doc, err := range docs {
		if err != nil {
			return nil, err
		}
		for i := range doc.Entries {
			b := rows[doc.Entries[i].Writer]
			if b == nil { // the reader of a kept run goes on with a writer that has been given up
				continue
			}
			total -= cap(*b)
			*b = crdt.AppendRow(*b, doc.Key, &doc.Entries[i])
			total += cap(*b)
		}
		for total > maxBytes && len(writers) > 1 {
			last := writers[len(writers)-1]
			writers, total = writers[:len(writers)-1], total-cap(*rows[last])
			delete(rows, last)
			delete(wanted, last) // the scan's windows share this map
		}
	}

	runs := make([]crdt.Span, len(writers))
	for i, w := range writers {
		runs[i] = crdt.Span{Writer: w, From: wanted[w].from, To: wanted[w].to, Rows: share(*rows[w])}
	}
	return runs, nil
}
