package front

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Write makes the edits, all or none, durably.
func (f *Front) Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	return f.Commit(func() (store.Receipt, error) { return f.store.WriteFor(ctx, edits, idempotencyKey) })
}

// Retry writes a quarantine entry afresh.
func (f *Front) Retry(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return f.Commit(func() (store.Receipt, error) { return f.store.Retry(ctx, id, idempotencyKey) })
}

// RetryInBulk is [store.Store.RetryInBulk].
func (f *Front) RetryInBulk(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return f.Commit(func() (store.Receipt, error) { return f.store.RetryInBulk(ctx, id, idempotencyKey) })
}

// Discard drops a quarantine entry.
func (f *Front) Discard(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return f.Commit(func() (store.Receipt, error) { return f.store.Discard(ctx, id, idempotencyKey) })
}

// RetryKept is [store.Store.RetryKept].
func (f *Front) RetryKept(ctx context.Context, r store.KeptRetry) (api.Receipt, error) {
	return f.Commit(func() (store.Receipt, error) { return f.store.RetryKept(ctx, r) })
}

// NoteErrand is [store.Store.NoteErrand]. It returns the subject that the errand was first noted with.
func (f *Front) NoteErrand(ctx context.Context, e store.Errand, subject uint64) (first uint64, err error) {
	_, err = f.Commit(func() (store.Receipt, error) {
		r, err := f.store.NoteErrand(ctx, e, subject)
		first = r.Version
		return r, err
	})
	return first, err
}

// RecallErrand is [store.Store.RecallErrand]. If it settles the errand, the other results are the answer.
func (f *Front) RecallErrand(ctx context.Context, e store.Errand) (answer api.Receipt, settled bool, err error) {
	if e.IdempotencyKey == "" {
		return answer, false, nil
	}
	answer, err = f.Commit(func() (store.Receipt, error) { return f.store.RecallErrand(ctx, e) })
	if errors.Is(err, store.ErrNewErrand) {
		return answer, false, nil
	}
	return answer, true, err
}

// Commit makes a write to the store, unless the depot has been removed.
func (f *Front) Commit(do func() (store.Receipt, error)) (api.Receipt, error) {
	if f.retired.Load() {
		return api.Receipt{}, errRemoved()
	}
	r, err := do()
	out := api.Receipt{View: f.Describe(r.Epoch)}
	if err != nil {
		return out, Problem(err)
	}
	out.Change = r.Name()
	if r.Version != 0 {
		out.Version = view.FormatVersion(r.Version)
	}
	return out, nil
}

// Transact runs transactions as [store.Store.Transact] does, and returns the
// view that each was checked against.
func (f *Front) Transact(transactions []*store.Transaction) []api.View {
	if f.retired.Load() {
		for _, t := range transactions {
			t.Err = errRemoved()
		}
	} else {
		f.store.Transact(transactions)
	}
	views := make([]api.View, len(transactions))
	for i, t := range transactions {
		views[i], t.Err = f.Describe(t.Epoch), Problem(t.Err)
	}
	return views
}
