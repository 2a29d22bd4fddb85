package extract

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// ErrNeeded refuses a refill: see [Holder.TakeNeeds].
var ErrNeeded = errors.New("the upstream lacks changes on which this leaf's puts rest")

// unlessNeeded calls move, which shows a new layer, unless that would take away part of one of the leaf's puts.
func (h *Holder) unlessNeeded(ctx context.Context, next *layer, move func() error) error {
	h.mu.Lock()
	lost := h.lost.Clone()
	h.mu.Unlock()
	needs, err := h.store.Without(ctx, h.lackedBy(next), lost, move)
	if len(needs) == 0 {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needs = needs
	return ErrNeeded
}

// lackedBy has a new layer's last change of each other node's writer of which the leaf has been told more.
func (h *Holder) lackedBy(next *layer) (after []clock.Dot) {
	present := h.layer()
	if present == nil || h.Damaged() {
		return nil
	}
	has := next.clock()
	for _, d := range present.clock().Dots() {
		if last := max(has[d.Writer], next.cut[d.Writer], h.store.Seq(d.Writer)); last < d.Seq {
			after = append(after, clock.Dot{Writer: d.Writer, Seq: last})
		}
	}
	return after
}

// TakeNeeds returns, once, the changes for whose lack the last refill was refused. It may be called beside any other method.
func (h *Holder) TakeNeeds() (needs []store.Need) {
	h.mu.Lock()
	defer h.mu.Unlock()
	needs, h.needs = h.needs, nil
	return needs
}

// GiveUp says that one of those will never turn up. It may be called beside any other method.
func (h *Holder) GiveUp(change clock.Dot) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lost.Raise(change)
}
