package proxy

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// keyInUse is an idempotency key that some unanswered requests have.
type keyInUse struct {
	requests int
	// shared says that there have been two at once, so that the refusal of one says nothing of the other.
	shared bool
	// Those that come while it is being freed wait.
	freeing bool
	waiting []func()
}

// Forward has a write made that the store has refused with [store.ErrCannotJudge]. It may call done at once.
// The receipt has no view, since the write shows only with the next update.
func (f *Forwarder) Forward(q Request, wait time.Duration, done func(api.Receipt, error)) {
	k := f.keys[q.IdempotencyKey]
	if k == nil {
		k = new(keyInUse)
		f.keys[q.IdempotencyKey] = k
	} else if k.freeing {
		k.waiting = append(k.waiting, func() { f.Forward(q, wait, done) })
		return
	}
	k.requests++
	k.shared = k.shared || k.requests > 1
	f.begin(q, wait, func(r api.Receipt, err error) {
		if k.requests--; k.requests == 0 {
			delete(f.keys, q.IdempotencyKey)
		}
		done(r, err)
		for _, resume := range k.waiting {
			resume()
		}
	})
}

// refuse passes on a depot's refusal of every sending of a call. Unless another call has had its key, nothing was written, so it frees that first.
func (f *Forwarder) refuse(c *call, refusal error) {
	k := f.keys[c.IdempotencyKey]
	if c.errand == nil || c.isRepeat || k.shared {
		c.fail(refusal)
		return
	}
	k.freeing = true
	f.host.GoUrgently(func(ctx context.Context) {
		_ = f.cfg.Store.ForgetErrand(ctx, *c.errand) // a key that stays in use does no harm
	}, func() { c.fail(refusal) })
}
