package node

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/credential"
	"github.com/tidewater-freight/tideline/internal/daemon/memory"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

var errOnlyALeaf = errors.New("the credential is a leaf's, which can only be used with: tideline serve --upstream ADDRESS")

var errListsElsewhere = api.Errorf(api.CodeOutsideShare, "a partial leaf cannot read the lists of values that are kept aside; ask a depot")

// ForwardToDepot has a depot make a write that [Node.Write] has refused with [store.ErrCannotJudge]. It is otherwise like [Node.Forward].
func (n *Node) ForwardToDepot(ctx context.Context, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, shown bool, err error) {
	return n.forward(ctx, proxy.Request{Verb: proxy.Write, Edits: edits, IdempotencyKey: idempotencyKey}, wait)
}

func (n *Node) forward(ctx context.Context, q proxy.Request, wait time.Duration) (r api.Receipt, shown bool, err error) {
	var refusal error
	q.Guard, q.Author = store.GuardOf(ctx), n.authorOf(ctx)
	r, err = await(ctx, n, func(done func(api.Receipt, error)) {
		n.replica.Forward(q, wait, func(r api.Receipt, err error) {
			refusal = err
			done(r, nil)
		})
	})
	if err != nil {
		return r, false, proxy.Unknown("The wait for a depot ended: " + err.Error())
	}
	if refusal == nil {
		defer n.whileWaiting(ctx, n.replica.Hurry)()
		shown = n.awaitChange(ctx, r.Change, front.Scope{Keys: q.Keys()}, wait) == nil
	}
	r.View, _ = n.Look(nil) // the answer stands, even if this node has no view just now
	return r, shown, refusal
}

// settle retries or discards a quarantine entry by one of the front's methods, or else at a depot.
func (n *Node) settle(ctx context.Context, here func(context.Context, string, string) (api.Receipt, error), verb proxy.Verb, id, idempotencyKey string) (api.Receipt, error) {
	r, err := here(ctx, id, idempotencyKey)
	if !errors.Is(err, store.ErrCannotJudge) {
		return r, err
	}
	r, shown, err := n.forward(ctx, proxy.Request{Verb: verb, ID: id, IdempotencyKey: idempotencyKey}, api.DefaultWait)
	if err == nil && !shown {
		err = proxy.Unknown("A depot has made it, but it has yet to show here")
	}
	return r, err
}

// keepShowing makes sure that a grant which this node shows will outlast a restart, and at a partial leaf a change of upstream.
func (n *Node) keepShowing(ctx context.Context, change, home string) error {
	if !n.IsPartial() {
		return n.replica.KeepGrant(change)
	}
	_, err := await(ctx, n, func(done func(struct{}, error)) {
		n.replica.PledgeGrant(change, home, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// CheckRead is [store.Store.CheckRead].
func (n *Node) CheckRead(key string, isPrefix bool) error {
	return n.replica.Store().CheckRead(key, isPrefix)
}

// IsPartial reports whether the node is a partial leaf.
func (n *Node) IsPartial() bool { return n.replica.Store().IsPartial() }

// askAgainEvery spaces what a partial leaf asks of its upstream while a client waits for a write to show.
const askAgainEvery = 250 * time.Millisecond

// whileWaiting has a partial leaf's loop do that, until stop is called.
func (n *Node) whileWaiting(ctx context.Context, ask func()) (stop func()) {
	if !n.IsPartial() {
		return func() {}
	}
	ctx, stop = context.WithCancel(ctx)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(askAgainEvery):
				_ = n.onLoop(ctx, ask) // if the node is stopping, the wait ends by itself
			}
		}
	}()
	return stop
}

// DefaultMemory is the budget of a node that has been given none. It leaves a bad credential for [Start] to report.
func DefaultMemory(credentialFile string) memory.Budget {
	if cred, err := credential.Load(credentialFile); err == nil && cred.Share().IsPartial() {
		return memory.OfPartialLeaf
	}
	return memory.OfMachine()
}
