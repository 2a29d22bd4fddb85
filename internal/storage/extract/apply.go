package extract

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// refill is one that has begun. Nothing of it shows until it is committed.
type refill struct {
	layer   *layer
	outline *snapshot.Manifest // of a new extract, or nil if the present one stays
	// epoch is that of the extract that the layer is for.
	epoch epoch.ID
	// known is for both, and cuts the number of the epoch's. Its maps are nil before format 11.
	known acquaintance
	cuts  int
}

var (
	errOutOfTurn = fmt.Errorf("a part has come out of turn: %w", wire.ErrMalformed)
	errRefilled  = errors.New("a refill may have changed any key")
)

// Apply takes the next of a source's parts. It may swap the store to another epoch. After an error the source needs a new position.
func (h *Holder) Apply(ctx context.Context, part string) (err error) {
	met, part, err := splitMeeting(part)
	if err == nil {
		err = h.apply(ctx, met, part)
	}
	if err != nil {
		h.abandon()
	}
	return err
}

func (h *Holder) apply(ctx context.Context, met meeting, part string) error {
	r := wire.NewReader(part)
	kind := r.Byte()
	switch isNews := kind == partNews || kind == partLive; {
	case kind == partBegin:
		if err := h.begin(r); err != nil {
			return err
		}
	case h.refill == nil && isNews:
		return h.takeNews(ctx, met, part)
	case h.refill == nil:
		return errOutOfTurn
	}
	if err := h.refill.meet(met); err != nil {
		return err
	}
	if kind != partRows && h.staging.isOpen {
		if err := h.staging.load(ctx, h.refill.layer, h.soundLayer()); err != nil {
			h.staging.forget()
			return fmt.Errorf("put together the rows of a told layer: %w", err)
		}
	}
	switch kind {
	case partBegin:
		return nil
	case partNews, partLive:
		return h.refillWith(ctx, part)
	case partRows:
		return h.staging.add(h.refill.epoch, part)
	case partPiece, partSpare:
		return h.takePiece(part)
	case partCommit:
		return h.commit(ctx, r)
	}
	return errOutOfTurn
}

func (r *refill) meet(met meeting) error {
	if len(met.cut) == 0 {
		return nil
	} else if r.known.cut == nil {
		return errOutOfTurn
	}
	for w, seq := range met.cut {
		if r.outline != nil && seq < r.known.cut[w] {
			return errNotFollowing(r.outline)
		}
	}
	return r.known.add(met)
}

func (h *Holder) abandon() {
	if h.refill != nil {
		h.refill.layer.close()
	}
	h.refill, h.staging.isOpen = nil, false
}

func (h *Holder) refillWith(ctx context.Context, part string) error {
	n, err := decodeLive(&h.live, part)
	if err != nil {
		return err
	}
	l := h.refill.layer
	if _, err := l.add(&n); err != nil || !l.changes.Full() {
		return err
	}
	return l.flush(ctx)
}

func (h *Holder) takeNews(ctx context.Context, met meeting, part string) error {
	n, err := decodeLive(&h.live, part)
	if n.met = met; err != nil {
		return err
	}
	l := h.soundLayer()
	if l == nil {
		return store.ErrRepairing
	}
	held := h.find(l.extract).changes
	if slices.ContainsFunc(n.spans, func(s crdt.Span) bool {
		return s.From > max(held.Seq(s.Writer), h.store.Seq(s.Writer), met.cut[s.Writer])
	}) {
		return overlay.ErrGap
	} else if _, err := l.knowing(met); err != nil { // or a restart could not replay it
		return err
	}
	logged := []byte(part)
	if part[0] == partLive { // which a restart could not read
		if logged, err = n.encode(); err != nil {
			return err
		}
	}
	if err := l.record(ctx, met.before(logged)); err != nil {
		return err
	}
	doubted := h.doubtedOwn(n.told.Rulings)
	reversed, err := l.add(&n)
	if err != nil {
		return err
	}
	h.staging.forget()
	reversed = append(reversed, doubted...)
	if h.show(l, len(reversed) > 0); n.told.Rules != "" {
		h.store.NoteRules(n.told.Rules)
	}
	rejudged, err := h.keysWith(ctx, reversed)
	h.store.AnnounceTold(n.spans, rejudged, err)
	return nil
}

// doubtedOwn picks the leaf's own transactions that it may have taken to have landed, and that have not.
func (h *Holder) doubtedOwn(rulings []view.Ruling) (txns []clock.Dot) {
	own := h.store.OwnChanges()
	for _, r := range rulings {
		if own.Covers(r.Txn) && r.Verdict != crdt.Landed {
			txns = append(txns, r.Txn)
		}
	}
	return txns
}

// keysWith finds the keys that some transactions have written.
func (h *Holder) keysWith(ctx context.Context, txns []clock.Dot) (found []string, err error) {
	if len(txns) == 0 {
		return nil, nil
	}
	v, err := h.store.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	slices.SortFunc(txns, clock.Dot.Compare)
	visit := func(key string, txn clock.Dot) {
		if _, is := slices.BinarySearchFunc(txns, txn, clock.Dot.Compare); is && (len(found) == 0 || found[len(found)-1] != key) {
			found = append(found, strings.Clone(key))
		}
	}
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil {
			return found, err
		}
		visitTxns(doc, visit)
	}
	return found, h.keys.carried(v, visit)
}

func (h *Holder) begin(r *wire.Reader) (err error) {
	h.abandon()
	next := new(refill)
	_, m := h.store.Epoch()
	var told *view.Told
	if shown := h.layer(); shown != nil {
		told = shown.told
	}
	target := m
	if r.Len() > 0 {
		if next.outline, err = readOutline(r, h.pastCuts()); err != nil {
			return fmt.Errorf("the outline of an extract: %w", err)
		} else if !h.mayMoveTo(next.outline, m) {
			return errNotFollowing(next.outline)
		}
		target = next.outline
	} else if m == nil {
		return errOutOfTurn
	}
	cut := target.Cut
	if next.epoch = target.Epoch(epoch.ID{Number: target.Number}); isLean(target) {
		next.known, next.cuts = acquaintanceOf(told, m), target.Cuts.Len()
		if cut = next.known.cut.Clone(); next.outline != nil {
			h.drafts.share(next.known, next.cuts)
		}
	}
	if err := h.sweep(); err != nil {
		return err
	}
	h.lastNumber++
	next.layer, err = newLayer(h.disk, h.lastNumber, cut, h.sizes)
	if told != nil { // an upstream on an earlier release tells of no rules, and they still hold
		next.layer.told.Rules = told.Rules
	}
	h.refill = next
	return err
}

// mayMoveTo is given the leaf's own manifest, or nil. A lean outline has a cut only if its upstream doubts that it follows on.
func (h *Holder) mayMoveTo(o, m *snapshot.Manifest) bool {
	hasCut := !isLean(o) || len(o.Cut) > 0
	return h.isForShare(o) &&
		(m == nil || (o.Genesis == m.Genesis || o.Genesis == h.follows) && o.Number >= m.Number && (!hasCut || o.Cut.Includes(m.Cut)))
}

func errNotFollowing(outline *snapshot.Manifest) error {
	return fmt.Errorf("the extract of epoch %d does not follow on from this leaf's", outline.Number)
}

func (h *Holder) takePiece(part string) error {
	if h.refill.outline == nil {
		return errOutOfTurn
	}
	if part[0] == partSpare {
		v, err := h.store.RawView()
		if err == nil {
			part, err = fillIn(v, part)
			v.Close()
		}
		if err != nil {
			h.spellsOut = true
			return err
		}
	}
	return h.drafts.add(h.refill.epoch, part)
}

func (h *Holder) commit(ctx context.Context, r *wire.Reader) (err error) {
	l, o := h.refill.layer, h.refill.outline
	if l.extract = h.store.SnapshotID(); h.refill.known.cut != nil {
		known := h.refill.known.writers(h.refill.cuts)
		if l.told.Writers, l.cut = known, known.Cut; o != nil {
			o.Cut, o.Cuts, o.Extract.Names = known.Cut, known.Cuts, known.Names
		}
		if err := l.changes.Apply(spansUpto(known.Cut)); err != nil {
			return err
		}
	}
	var built *snapshot.Snapshot
	if o != nil {
		if built, err = h.build(ctx, epoch.ReadHash(r)); err != nil {
			return err
		}
		defer built.Close()
		l.extract = built.ID()
	}
	return h.unlessNeeded(ctx, l, func() error { return h.moveTo(ctx, l, built) })
}

// moveTo shows a new layer, on a new extract unless built is nil.
func (h *Holder) moveTo(ctx context.Context, l *layer, built *snapshot.Snapshot) error {
	h.headInDoubt = true
	if err := l.checkpoint(ctx); err != nil {
		return err
	}
	h.refill = nil
	defer h.store.HoldView()()
	h.show(l, false)
	if h.store.NoteRules(l.told.Rules); built != nil {
		if err := h.store.Adopt(built); err != nil {
			return err
		}
		h.store.Swap(built.Retain())
		h.distrusts, h.spellsOut = false, false
		h.noteExtracted()
	}
	h.headInDoubt = false
	h.keepOnly(l)
	h.refills.Add(1)
	var ends []crdt.Span
	for _, d := range l.clock().Dots() {
		ends = append(ends, crdt.Span{Writer: d.Writer, From: d.Seq, To: d.Seq})
	}
	h.store.AnnounceTold(ends, nil, errRefilled)
	return cmp.Or(h.drafts.clear(), h.staging.clear(), h.sweep())
}

// build makes the new extract from the old one and the drafts, and reads it back to check its hash.
func (h *Holder) build(ctx context.Context, want epoch.Hash) (*snapshot.Snapshot, error) {
	var base *snapshot.Snapshot
	if !h.distrusts {
		if base = h.store.Snapshot(); base != nil {
			defer base.Close()
		}
	}
	built, err := h.store.Shelf().BuildExtract(ctx, h.refill.outline, h.drafts.over(ctx, base))
	if err == nil {
		var hash epoch.Hash
		keys := h.keys.withFiles(h.refill.outline.Extract.Keys != h.encoded)
		if hash, err = keys.in(built.Manifest()).hash(ctx, built); err == nil && hash == want {
			return built, nil
		}
		built.Close()
		err = cmp.Or(err, snapshot.ErrMismatch)
	}
	for _, bad := range []error{snapshot.ErrMismatch, wire.ErrMalformed, vfs.ErrDamaged, fs.ErrNotExist} {
		if errors.Is(err, bad) {
			h.distrust()
		}
	}
	return nil, fmt.Errorf("build the extract of epoch %d: %w", h.refill.outline.Number, err)
}
