package extract

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/codec/stream"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Holder is a partial leaf's extract and told layer. It implements [store.Partial], whose methods may be
// called at any time. The others are for one goroutine at a time.
type Holder struct {
	name string
	disk vfs.FS
	keys keys
	// encoded is the share, as an extract of it names it.
	encoded string
	sizes   Sizes
	store   *store.Store
	// follows is the genesis of a refounded swarm, if the operator has named one.
	follows epoch.Hash

	lastNumber uint64 // of any layer
	live       stream.Decoder
	refill     *refill
	drafts     drafts
	staging    staging
	spellsOut  bool // see [errNotHeld]
	// distrusts says that a difference from the extract has failed, so the next must be from nothing.
	distrusts bool
	// headInDoubt says that a restart may find a newer layer than the one shown, so that news must not be added to this one.
	headInDoubt bool

	// extracted is the keys of the extract that shows. They are not the share's until a refill has followed a change to that.
	extracted atomic.Pointer[keys]
	refills   atomic.Uint64

	mu sync.Mutex
	// shown has the layer of the store's extract, if that is sound. At a start or a swap it has the other one too.
	shown []shown
	// See [Holder.TakeNeeds] and [Holder.GiveUp].
	needs []store.Need
	lost  clock.Vector
	expectations
}

// shown is a layer as of its last whole update.
type shown struct {
	layer   *layer
	changes *overlay.View
	told    *view.Told
	// reversals counts the updates that may have changed a verdict.
	reversals uint64
}

// Open opens a partial leaf's store, and its holder. The caller must close the store first, and then that.
func Open(ctx context.Context, cfg store.Config, of share.Share, sizes Sizes) (*store.Store, *Holder, error) {
	disk := vfs.SparingReserve(cfg.FS)
	h := &Holder{name: cfg.Name, disk: disk, keys: keysOf(of), encoded: of.Encode(), sizes: sizes.withDefaults(), drafts: drafts{disk: disk}, staging: staging{disk: disk}, lost: clock.Vector{}}
	h.extracted.Store(&h.keys)
	err := h.openLayers()
	if cfg.Partial = h; err == nil {
		h.store, err = store.Open(ctx, cfg)
	}
	if err != nil {
		h.Close()
		return nil, nil, err
	}
	h.noteExtracted()
	id := h.store.SnapshotID()
	if h.keepOnly(h.find(id).layer); id.Number > 0 && len(h.shown) == 0 {
		h.raiseDamage()
	}
	if err := cmp.Or(h.drafts.clear(), h.staging.clear(), h.sweep()); err != nil {
		cfg.Log.Warn("could not delete what the last refill left", "error", err)
	}
	return h.store, h, nil
}

func (h *Holder) openLayers() error {
	numbers, err := h.layerNumbers()
	for _, number := range numbers {
		h.lastNumber = number
		l, err := openLayer(h.disk, number, h.sizes)
		if err == nil {
			h.show(l, false)
		} else if !errors.Is(err, vfs.ErrDamaged) && !errors.Is(err, fs.ErrNotExist) && !vfs.Refused(err) {
			return err
		}
	}
	return err
}

func (h *Holder) layerNumbers() (numbers []uint64, err error) {
	names, err := h.disk.List(dir)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	if slices.Sort(numbers); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return numbers, err
}

func (h *Holder) raiseDamage() {
	h.store.Raise(api.Alarm{Code: api.AlarmDamageFound, Text: "damage was found in the other depots' changes, which will be fetched again. Check this leaf's disk"})
}

// MayCrossTo lets the leaf take the epochs of a refounded swarm.
func (h *Holder) MayCrossTo(genesis epoch.Hash) { h.follows = genesis }

// Refills counts those that have shown. It may be called beside any other method.
func (h *Holder) Refills() uint64 { return h.refills.Load() }

// Close releases the files.
func (h *Holder) Close() {
	h.abandon()
	h.keepOnly(nil)
}

// Complete implements [store.Partial].
func (h *Holder) Complete(v *view.View) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.find(v.Snapshot.ID())
	if s.layer == nil {
		return store.ErrRepairing
	}
	v.Told = s.told
	v.Overlay.Join(s.changes, s.layer.number, s.reversals)
	if h.isForShare(v.Snapshot.Manifest()) { // of a prefix that it has lost, only its own changes are left, until an epoch has them
		v.Overlay.Hide(func(key string) bool { return key < crdt.SystemPrefix && !h.keys.Read.Has(key) })
	}
	return nil
}

// find returns the newest layer of an extract, if it has any.
func (h *Holder) find(extract epoch.ID) shown {
	for _, s := range slices.Backward(h.shown) {
		if s.layer.extract == extract {
			return s
		}
	}
	return shown{}
}

// show lets views have all that a layer now holds.
func (h *Holder) show(l *layer, reverses bool) {
	next := shown{layer: l, changes: l.changes.View(), told: l.told}
	i := slices.IndexFunc(h.shown, func(s shown) bool { return s.layer == l })
	if i >= 0 {
		defer h.shown[i].changes.Close() // which may delete tables
		next.reversals = h.shown[i].reversals + flagIf(reverses, 1)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if i < 0 {
		h.shown = append(h.shown, next)
	} else {
		h.shown[i] = next
	}
}

// keepOnly closes every other layer that is shown.
func (h *Holder) keepOnly(l *layer) {
	all := h.shown
	h.mu.Lock()
	h.shown = slices.DeleteFunc(slices.Clone(all), func(s shown) bool { return s.layer != l })
	h.mu.Unlock()
	for _, s := range all {
		if s.layer != l {
			s.changes.Close()
			s.layer.close()
		}
	}
}

// sweep deletes the layers that are not in use, and the extracts that have none and that nobody is reading.
func (h *Holder) sweep() error {
	numbers, err := h.layerNumbers()
	for _, number := range numbers {
		isShown := slices.ContainsFunc(h.shown, func(s shown) bool { return s.layer.number == number })
		if old := (layer{number: number}); !isShown && (h.refill == nil || h.refill.layer.number != number) {
			err = cmp.Or(err, vfs.Discard(h.disk, old.path("/head")), removeDir(h.disk, old.path("/tables")), removeDir(h.disk, old.path("")))
		}
	}
	return cmp.Or(err, h.store.Shelf().Keep(func(id epoch.ID) bool { return id == h.store.SnapshotID() || h.find(id).layer != nil }))
}

// layer is that of the store's extract, or nil. It may be called beside any other method.
func (h *Holder) layer() *layer {
	id := h.store.SnapshotID()
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.find(id).layer
}

// Verify implements [store.Partial].
func (h *Holder) Verify(ctx context.Context) error {
	if l := h.layer(); l != nil {
		if err := l.changes.Verify(ctx); h.layer() == l { // or else it has been deleted meanwhile
			return err
		}
	}
	return nil
}

// Damaged reports that the extract or the told layer needs a refill, of which a source must hear by a new position.
// It does no I/O, and may be called beside any other method.
func (h *Holder) Damaged() bool {
	extractDamaged, _ := h.store.Repairs.Damage()
	l := h.layer()
	return extractDamaged || l != nil && l.changes.Damaged()
}

// soundLayer is nil if there is none that news can be added to.
func (h *Holder) soundLayer() *layer {
	if l := h.layer(); l != nil && !l.changes.Damaged() && !h.headInDoubt {
		return l
	}
	return nil
}

// Position says what the leaf holds, for [Source.Seek]. It gives up any refill that is under way, but keeps its pieces.
// A full one is for an upstream that speaks protocol 12.
func (h *Holder) Position(isFull bool) []byte {
	h.abandon()
	if len(h.drafts.list) >= maxDrafts {
		h.drafts.forget()
	}
	if len(h.staging.starts) >= maxDrafts {
		h.staging.forget()
	}
	id, m := h.store.Epoch()
	p := position{epoch: id, own: clock.Vector{}, drafts: h.drafts.ends()}
	if m != nil {
		p.cuts, p.own = pastCutsOf(h.pastCuts()), h.store.Clock().Beyond(m.Cut)
		if damaged, _ := h.store.Repairs.Damage(); damaged && !h.distrusts {
			h.distrust()
			p.drafts = nil
		}
		if !h.distrusts {
			p.extracted = *h.extracted.Load()
		}
	}
	p.own[h.store.Writer()] = math.MaxUint64
	if l := h.layer(); l != nil {
		if p.told, p.sound = l.clock(), h.soundLayer() != nil; l.changes.Damaged() {
			h.raiseDamage()
		}
	}
	if p.isFull = isFull; isFull {
		p.courses, p.allCourses = h.heldCourses(m)
		p.drafted, p.expected = coursesReaching(h.drafts.cuts, h.drafts.known.courses), h.takeExpected()
		p.stage, p.spellsOut, p.isLean = h.staging.stage, h.spellsOut, isLean(m)
	}
	return p.encode()
}

func (h *Holder) heldCourses(m *snapshot.Manifest) (_ heldCourses, all int) {
	if m == nil {
		return nil, 0
	} else if !isLean(m) {
		return nil, m.Cuts.Len()
	}
	cuts := m.Cuts
	if l := h.layer(); l != nil && l.told.Writers != nil {
		cuts = l.told.Writers.Cuts
	}
	return coursesReaching(cuts.Len(), cuts.Courses()), 0
}

func (h *Holder) distrust() {
	h.distrusts = true
	h.drafts.forget()
}

func (h *Holder) pastCuts() string {
	if _, m := h.store.Epoch(); m != nil && !isLean(m) {
		return m.Cuts.Encoded(m.Cuts.Len())
	}
	return ""
}
