package overlay

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// layer is one stretch of history. It begins as a frozen memtable, gains a
// table when it is flushed, and loses the memtable once newer ones have been.
// Both hold the same changes, but only the memtable can be cut in the middle.
type layer struct {
	mem    *memtable
	table  *table
	extent extent
	logPos uint64 // given to Freeze
	// applies is the [rank] by which all of its changes had come.
	applies uint64
	// freezes is how many memtables were frozen before its own. It is set only until the flush.
	freezes uint64
}

func (l layer) frozen() bool  { return l.table == nil }
func (l layer) damaged() bool { return l.table != nil && l.table.damaged.Load() }

// reach is the last change of each writer in the layers.
func reach(layers []layer) clock.Vector {
	v := clock.Vector{}
	for _, l := range layers {
		l.extent.raise(v)
	}
	return v
}

// version is an immutable list of layers, which keeps their tables open.
type version struct {
	cut clock.Vector
	// layers is oldest first. Invariant: the cut and any prefix of the layers
	// together hold each writer's changes without a gap. Layers that have only
	// a table come first, and those that have only a memtable last.
	layers []layer
	err    error // ErrClosed, or nil
	refs   atomic.Int32

	// These two are the overlay's, as they were when it was installed.
	expected clock.Vector
	cuts     uint64

	planned sync.Once
	plan    []layer // see nextMerge

	searched sync.Once
	covered  int // see firstCovered

	excerpted sync.Once
	excerpts  []excerpt // see beyondCut
}

// beyondCut leaves out the layers that the cut covers, and spares the entries of those that it does not touch a look at it.
func (v *version) beyondCut() []excerpt {
	v.excerpted.Do(func() {
		for _, l := range v.layers {
			if !l.frozen() && !l.extent.begunBy(frontier{cut: v.cut}) {
				v.excerpts = append(v.excerpts, l.excerpt(window{}))
			} else if l.frozen() || len(beyond(v.cut, l)) > 0 {
				v.excerpts = append(v.excerpts, l.excerpt(window{cut: v.cut}))
			}
		}
	})
	return v.excerpts
}

func newVersion(cut clock.Vector, layers []layer, err error) *version {
	v := &version{cut: cut, layers: layers, err: err}
	v.refs.Store(1)
	for _, l := range layers {
		if l.table != nil {
			l.table.refs.Add(1)
		}
	}
	return v
}

func (v *version) release() {
	if v.refs.Add(-1) > 0 {
		return
	}
	for _, l := range v.layers {
		if l.table != nil {
			l.table.release()
		}
	}
}

// acquire returns the current version, which the caller must release.
func (o *Overlay) acquire() *version {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.version.refs.Add(1)
	return o.version
}

// install makes the layers current, letting go of all but the newest flushed
// memtables. It needs mu. A caller that drops tables should hold a reference
// to them, or else their files are closed under the lock.
func (o *Overlay) install(layers []layer) {
	keep := 1
	if o.pins > 0 {
		keep += o.opts.PinnedMemtables
	}
	o.installKeeping(layers, keep)
}

func (o *Overlay) installKeeping(layers []layer, keep int) {
	layers = slices.Clone(layers)
	for i, l := range slices.Backward(layers) {
		if !l.frozen() {
			keep--
			if keep < 0 {
				layers[i].mem = nil
			}
		}
	}
	old := o.version
	o.version = newVersion(o.clock.cut, layers, old.err)
	o.version.expected, o.version.cuts = o.expected, o.cuts.Load()
	old.release()
}
