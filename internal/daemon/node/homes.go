package node

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/daemon/loop"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/proxy"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// await starts something on the loop, and waits for its result.
func await[T any](ctx context.Context, n *Node, start func(done func(T, error))) (T, error) {
	return loop.Await(ctx, n.onLoop, n.stopped, start)
}

// Write is [home.Homes.Write], but waits a while for a write that this one must follow.
func (n *Node) Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	r, err := n.replica.Homes().Write(ctx, edits, idempotencyKey)
	for began := time.Now(); errors.Is(err, store.ErrAwaited) && time.Since(began) < api.DefaultWait && ctx.Err() == nil; {
		time.Sleep(lookEvery)
		r, err = n.replica.Homes().Write(ctx, edits, idempotencyKey)
	}
	return r, err
}

// Transact is [home.Homes.Transact].
func (n *Node) Transact(transactions []*store.Transaction) []api.View {
	return n.replica.Homes().Transact(transactions)
}

// Forward has a write made by the home to which [Node.Write] has pointed. It then waits for this node to show the grant, durably.
// A negative wait leaves it to the node how long.
func (n *Node) Forward(ctx context.Context, to *home.Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, shown bool, err error) {
	began := time.Now()
	to.Guard, to.Author = store.GuardOf(ctx), n.authorOf(ctx)
	a, err := await(ctx, n, func(done func(home.Answer, error)) {
		n.replica.Homes().ForwardWrite(to, edits, idempotencyKey, wait, func(a home.Answer) { done(a, nil) })
	})
	if err != nil {
		return r, false, api.Errorf(api.CodeOutcomeUnknown, "the write may have been granted; send it again with the same Idempotency-Key. The wait for its home ended: %v", err)
	}
	if a.Problem == nil {
		r = api.Receipt{Change: a.Change, Version: a.Version, Final: true}
		shown = n.awaitGrant(ctx, &a, edits, began, wait) && n.keepShowing(ctx, a.Change, to.Home) == nil
	} else if n.IsPartial() && proxy.IsOutdated(edits, a.Problem) {
		_ = n.onLoop(ctx, n.replica.Hurry) // the answer stands, even if the node is stopping
	}
	r.View, _ = n.Look(nil) // the answer stands, even if this node has no view just now
	return r, shown, a.Err()
}

// shortFetch is how long a grant waits behind the fetch of an epoch, unless its client has asked for more.
const shortFetch = time.Second

func (n *Node) awaitGrant(ctx context.Context, granted *home.Answer, edits []api.Edit, began time.Time, wait time.Duration) (shown bool) {
	isBehindAFetch := func() bool { return false }
	if wait < 0 {
		wait, isBehindAFetch = api.DefaultWait, func() bool {
			var left time.Duration
			return n.onLoop(ctx, func() { left = n.replica.FetchLeft() }) != nil || left > shortFetch
		}
	}
	defer n.whileWaiting(ctx, n.replica.Hurry)()
	for ; !n.replica.Homes().Shows(ctx, granted, edits); time.Sleep(lookEvery) {
		if ctx.Err() != nil || time.Since(began) >= wait || isBehindAFetch() {
			return false
		}
	}
	return true
}

// writeAnywhere is [Node.Write], and forwards if it must.
func (n *Node) writeAnywhere(ctx context.Context, edits []api.Edit, idempotencyKey string) (api.Receipt, error) {
	r, err := n.Write(ctx, edits, idempotencyKey)
	if to, elsewhere := errors.AsType[*home.Elsewhere](err); elsewhere && store.IsDryRun(ctx) {
		err = store.ErrDryRun
	} else if elsewhere {
		r, _, err = n.Forward(ctx, to, edits, idempotencyKey, -1)
	}
	return r, err
}

// GetAtHome is [home.Homes.Read], wherever the key's home is.
func (n *Node) GetAtHome(ctx context.Context, key string, wait time.Duration) (api.Doc, api.View, error) {
	doc, about, err := n.replica.Homes().Read(ctx, key)
	to, elsewhere := errors.AsType[*home.Elsewhere](err)
	if !elsewhere {
		return doc, about, err
	}
	to.Guard = store.GuardOf(ctx)
	a, err := await(ctx, n, func(done func(home.Answer, error)) {
		n.replica.Homes().ForwardRead(to, key, wait, func(a home.Answer) { done(a, a.Err()) })
	})
	return a.Doc, a.View, err
}

// getUnexpired is [front.Front.Get], but a home does not show what it is about to expire.
func (n *Node) getUnexpired(ctx context.Context, key string) (api.Doc, api.View, error) {
	doc, about, err := n.Front.Get(ctx, key)
	if doc.Expires != nil && api.ZoneOf(key) != "" && !n.TimeOfDay().Before(*doc.Expires) {
		_, _, _ = n.replica.Homes().Read(ctx, key) // which expires it, if this is its home
		return n.Front.Get(ctx, key)
	}
	return doc, about, err
}

// expiryWithin bounds how long a read waits for that, since the disk may be slow or hung.
const expiryWithin = time.Second

// unexpiredPage reads a page of the keys under a prefix, once a home has expired what is due.
func (n *Node) unexpiredPage(ctx context.Context, prefix string, read func() (api.Page, error)) (api.Page, error) {
	if !strings.HasPrefix(prefix, api.HomePrefix) && !strings.HasPrefix(api.HomePrefix, prefix) {
		return read()
	}
	n.awaitExpiryJob(ctx)
	page, err := read()
	isShown := func(key string) bool {
		return slices.ContainsFunc(page.Docs, func(doc api.Doc) bool { return doc.Key == key })
	}
	if n.awaitOverdue(ctx, isShown) {
		return read()
	}
	return page, err
}

// awaitOverdue waits for a long write only if that keeps one of some keys from expiring, and reports whether it has.
func (n *Node) awaitOverdue(ctx context.Context, isRead func(key string) bool) (waited bool) {
	for _, key := range n.replica.Homes().Overdue() {
		if isRead(key) {
			_, _, _ = n.replica.Homes().Read(ctx, key) // which expires it
			waited = true
		}
	}
	return waited
}

func (n *Node) awaitExpiryJob(ctx context.Context) {
	homes, now := n.replica.Homes(), n.TimeOfDay()
	if !homes.HasDue(now) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, expiryWithin)
	defer cancel()
	for inHand := true; inHand && homes.HasDue(now) && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if n.onLoop(ctx, func() { inHand = homes.ExpireDue() }) != nil {
			return
		}
	}
}

// Look is [front.Front.Look].
func (n *Node) Look(steps []store.Step) (api.View, error) {
	if slices.ContainsFunc(steps, func(s store.Step) bool { return api.ZoneOf(s.Key) != "" }) {
		n.awaitExpiryJob(context.Background())
		n.awaitOverdue(context.Background(), func(key string) bool {
			return slices.ContainsFunc(steps, func(s store.Step) bool { return s.Key == key })
		})
	}
	return n.Front.Look(steps)
}

// Zones is [home.Homes.List].
func (n *Node) Zones(ctx context.Context) (api.Zones, error) {
	return await(ctx, n, n.replica.Homes().List)
}

// OpenZone is [home.Homes.OpenZone].
func (n *Node) OpenZone(ctx context.Context, name string, takeOver bool) (api.Zone, error) {
	return await(ctx, n, func(done func(api.Zone, error)) { n.replica.Homes().OpenZone(ctx, name, takeOver, done) })
}

// MoveZone is [home.Homes.Move].
func (n *Node) MoveZone(ctx context.Context, name, to string) (api.Zone, error) {
	return await(ctx, n, func(done func(api.Zone, error)) { n.replica.Homes().Move(ctx, name, to, done) })
}

// retryAtHome has the home of a zone write one of its quarantine entries, and then discards that.
func (n *Node) retryAtHome(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	entry, err := n.Entry(ctx, id)
	if api.CodeOf(err) == api.CodeNotFound {
		return n.Discard(ctx, id, idempotencyKey) // which knows a repeat
	} else if err != nil {
		return api.Receipt{}, err
	}
	edits, err := n.lists.EditsToRetry(ctx, &entry)
	if err != nil {
		return api.Receipt{}, err
	}
	if entry.Reason == crdt.Orphaned.String() { // it may be a grant that only this node cannot show yet
		doc, _, err := n.GetAtHome(ctx, entry.Key, api.DefaultWait)
		if err != nil && api.CodeOf(err) != api.CodeNotFound {
			return api.Receipt{}, err
		} else if !slices.Contains(doc.Quarantined, id) && doc.MoreQuarantined == 0 {
			return api.Receipt{}, api.Errorf(api.CodeConflict, "the zone's home does not list this entry. If it is one of its grants, it shows here once the earlier ones have come")
		}
	}
	// The home makes it once, whoever retries it, and wherever.
	r, err := n.writeAnywhere(ctx, edits, home.OnceOnly+id+" "+entry.Change)
	switch {
	case api.CodeOf(err) == api.CodeIdempotencyMismatch: // the edits depend on the document, which that retry changed
		err = api.Errorf(api.CodeConflict, "the zone's home has already made a retry of this entry; look at the document, and discard the entry if it is still listed")
	case api.CodeOf(err) == api.CodePreconditionFailed:
		err = lists.ErrWrittenMeanwhile
	case err == nil:
		_, _ = n.Discard(ctx, id, idempotencyKey) // if it fails, the entry merely stays listed too
	}
	return r, err
}

func isHomed(quarantineID string) bool {
	id, ok := view.ParseQuarantineID(quarantineID)
	return ok && api.ZoneOf(id.Key) != ""
}
