package urgent

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/lists"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/replica/watch"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

var errChanging = api.Errorf(api.CodeJoining, "this leaf's urgent prefixes are new or have changed, and it answers for them once it has caught up with an upstream")

// nodeFor returns the one that has some keys, or every key under a prefix.
func (l *Leaf) nodeFor(keys ...string) (*node.Node, error) {
	s := l.state.Load()
	urgent, other := slices.IndexFunc(keys, s.prefixes.Has), slices.IndexFunc(keys, func(key string) bool { return !s.prefixes.Has(key) })
	switch {
	case urgent < 0:
		return l.Node, nil
	case other >= 0:
		return l.Node, api.Errorf(api.CodeBadRequest, "%.200q is urgent at this leaf and %.200q is not, so one request cannot have both", keys[urgent], keys[other])
	case slices.ContainsFunc(keys, func(key string) bool { return !s.served.Has(key) }):
		return l.Node, errChanging
	}
	return s.lane, nil
}

// at has a request answered by the node for its keys.
func at[T any](l *Leaf, keys []string, answer func(*node.Node) (T, error)) (none T, err error) {
	n, err := l.nodeFor(keys...)
	if err != nil {
		return none, err
	}
	return answer(n)
}

func keysOf(edits []api.Edit) (keys []string) {
	for i := range edits {
		keys = append(keys, edits[i].Key)
	}
	return keys
}

func keysOfSteps(steps []store.Step) (keys []string) {
	for i := range steps {
		keys = append(keys, steps[i].Key)
	}
	return keys
}

// Get is [node.Node.Get].
func (l *Leaf) Get(ctx context.Context, key string) (api.Doc, api.View, error) {
	n, err := l.nodeFor(key)
	if err != nil {
		return api.Doc{}, api.View{}, err
	}
	return n.Get(ctx, key)
}

// GetAtHome is [node.Node.GetAtHome].
func (l *Leaf) GetAtHome(ctx context.Context, key string, wait time.Duration) (api.Doc, api.View, error) {
	n, err := l.nodeFor(key)
	if err != nil {
		return api.Doc{}, api.View{}, err
	}
	return n.GetAtHome(ctx, key, wait)
}

// Look is [front.Front.Look].
func (l *Leaf) Look(steps []store.Step) (api.View, error) {
	return at(l, keysOfSteps(steps), func(n *node.Node) (api.View, error) { return n.Look(steps) })
}

// Write is [node.Node.Write].
func (l *Leaf) Write(ctx context.Context, edits []api.Edit, idempotencyKey string) (r api.Receipt, _ error) {
	defer func() { l.wrote(r.Change, keysOf(edits)...) }()
	return at(l, keysOf(edits), func(n *node.Node) (api.Receipt, error) { return n.Write(ctx, edits, idempotencyKey) })
}

// Forward is [node.Node.Forward].
func (l *Leaf) Forward(ctx context.Context, to *home.Elsewhere, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, _ bool, _ error) {
	defer func() { l.wrote(r.Change, keysOf(edits)...) }()
	n, _ := l.nodeFor(keysOf(edits)...) // as it has for the write
	return n.Forward(ctx, to, edits, idempotencyKey, wait)
}

// IsPartial is true of the lane.
func (l *Leaf) IsPartial() bool { return true }

// ForwardToDepot is [node.Node.ForwardToDepot].
func (l *Leaf) ForwardToDepot(ctx context.Context, edits []api.Edit, idempotencyKey string, wait time.Duration) (r api.Receipt, _ bool, _ error) {
	defer func() { l.wrote(r.Change, keysOf(edits)...) }()
	n, _ := l.nodeFor(keysOf(edits)...) // as it has for the write
	return n.ForwardToDepot(ctx, edits, idempotencyKey, wait)
}

// Transact is [node.Node.Transact]. Those in a row that are for one node still share its sync.
func (l *Leaf) Transact(transactions []*store.Transaction) (views []api.View) {
	for len(transactions) > 0 {
		n, err := l.nodeFor(keysOfSteps(transactions[0].Steps)...)
		if err != nil {
			transactions[0].Err, transactions, views = err, transactions[1:], append(views, api.View{})
			continue
		}
		end := 1
		for ; end < len(transactions); end++ {
			if next, err := l.nodeFor(keysOfSteps(transactions[end].Steps)...); next != n || err != nil {
				break
			}
		}
		views = append(views, n.Transact(transactions[:end])...)
		for _, t := range transactions[:end] {
			l.wrote("", keysOfSteps(t.Steps)...)
		}
		transactions = transactions[end:]
	}
	return views
}

type settlement func(n *node.Node, ctx context.Context, id, idempotencyKey string) (api.Receipt, error)

func (l *Leaf) settle(ctx context.Context, how settlement, id, idempotencyKey string) (r api.Receipt, _ error) {
	entry, _ := view.ParseQuarantineID(id) // the bulk refuses a bad one
	defer func() { l.wrote(r.Change, entry.Key) }()
	return at(l, []string{entry.Key}, func(n *node.Node) (api.Receipt, error) { return how(n, ctx, id, idempotencyKey) })
}

// retry refuses a value that is kept aside: only the bulk can fetch it, and only the lane may write it.
func (l *Leaf) retry(ctx context.Context, how settlement, id, idempotencyKey string) (api.Receipt, error) {
	if value, ok := lists.ParseID(id); ok && l.state.Load().prefixes.Has(value.Key()) {
		return api.Receipt{}, api.Errorf(api.CodeOutsideShare, "its key is urgent at this leaf, so retry it at a depot")
	}
	return l.settle(ctx, how, id, idempotencyKey)
}

// Retry is [node.Node.Retry].
func (l *Leaf) Retry(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return l.retry(ctx, (*node.Node).Retry, id, idempotencyKey)
}

// RetryInBulk is [node.Node.RetryInBulk].
func (l *Leaf) RetryInBulk(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return l.retry(ctx, (*node.Node).RetryInBulk, id, idempotencyKey)
}

// Discard is [node.Node.Discard].
func (l *Leaf) Discard(ctx context.Context, id, idempotencyKey string) (api.Receipt, error) {
	return l.settle(ctx, (*node.Node).Discard, id, idempotencyKey)
}

// Quarantine is [node.Node.Quarantine].
func (l *Leaf) Quarantine(ctx context.Context, q api.Query) (api.QuarantinePage, error) {
	if api.IsKeptAside(q.Reason) {
		return l.Node.Quarantine(ctx, q)
	}
	return at(l, []string{q.Prefix}, func(n *node.Node) (api.QuarantinePage, error) { return n.Quarantine(ctx, q) })
}

// Outcome is [node.Node.Outcome]. Only the bulk can fetch what is kept aside.
func (l *Leaf) Outcome(ctx context.Context, q api.OutcomeQuery) (api.OutcomePage, error) {
	if q.Outcome != api.OutcomeKept {
		return l.Node.Outcome(ctx, q)
	}
	return at(l, []string{q.Prefix}, func(n *node.Node) (api.OutcomePage, error) { return n.Outcome(ctx, q) })
}

// WatchOf returns the hub for a prefix.
func (l *Leaf) WatchOf(prefix string) (*watch.Hub, error) {
	return at(l, []string{prefix}, func(n *node.Node) (*watch.Hub, error) { return n.Watch(), nil })
}

// AsOfKeys is [front.Front.AsOf], of the older view if the scope may have keys of both.
func (l *Leaf) AsOfKeys(scope front.Scope) time.Time {
	s := l.state.Load()
	if n, _ := l.nodeFor(scope.Key); n != l.Node || s.lane == nil || s.changing || !s.prefixes.Meets(scope.Key) {
		return n.AsOf()
	}
	return slices.MinFunc([]time.Time{l.AsOf(), s.lane.AsOf()}, time.Time.Compare)
}

// AwaitChange is [node.Node.AwaitChange], at each node that has keys of the scope.
func (l *Leaf) AwaitChange(ctx context.Context, change string, scope front.Scope, wait time.Duration) error {
	s, deadline := l.state.Load(), time.Now().Add(wait)
	n, err := l.nodeFor(scope.Parts()[0].Key)
	if err == nil && n == l.Node && scope.IsPrefix && s.prefixes.Meets(scope.Key) && !s.changing {
		err = s.lane.AwaitChange(ctx, change, scope, wait)
	}
	if err != nil {
		return err
	}
	return n.AwaitChange(ctx, change, scope, time.Until(deadline))
}

// AwaitCopies is [node.Node.AwaitCopies].
func (l *Leaf) AwaitCopies(ctx context.Context, change string, want int, wait time.Duration) (int, error) {
	s := l.state.Load()
	if s.lane == nil || change != "" && l.Node.AwaitChange(ctx, change, front.Scope{}, 0) == nil {
		return l.Node.AwaitCopies(ctx, change, want, wait)
	} else if change != "" {
		return s.lane.AwaitCopies(ctx, change, want, wait)
	}
	var others int
	var both errgroup.Group
	both.Go(func() (err error) {
		others, err = l.Node.AwaitCopies(ctx, change, want, wait)
		return err
	})
	copies, err := s.lane.AwaitCopies(ctx, change, want, wait)
	err = cmp.Or(err, both.Wait())
	return min(copies, others), err
}

// ConfirmHandover is [node.Node.ConfirmHandover].
func (l *Leaf) ConfirmHandover(ctx context.Context, wait time.Duration) (bool, error) {
	if lane := l.state.Load().lane; lane != nil {
		if confirmed, err := lane.ConfirmHandover(ctx, wait); !confirmed {
			return false, err
		}
	}
	return l.Node.ConfirmHandover(ctx, wait)
}

// Backup is [node.Node.Backup], once the bulk has the lane's writes too.
func (l *Leaf) Backup(ctx context.Context, w io.Writer) error {
	if lane := l.state.Load().lane; lane != nil {
		if err := l.AwaitWrites(ctx, append(l.written.under(""), lane.Writes()), tryFor); err != nil {
			return err
		}
	}
	return l.Node.Backup(ctx, w)
}

// Zones is [node.Node.Zones].
func (l *Leaf) Zones(ctx context.Context) (api.Zones, error) {
	s := l.state.Load()
	zones, err := l.Node.Zones(ctx)
	if err != nil || len(s.served) == 0 {
		return zones, err
	}
	urgent, err := s.lane.Zones(ctx)
	isUrgent := func(z api.Zone) bool { return s.served.Has(api.ZonePrefix(z.Name)) }
	zones.Homes = slices.Concat(slices.DeleteFunc(zones.Homes, isUrgent), slices.DeleteFunc(urgent.Homes, func(z api.Zone) bool { return !isUrgent(z) }))
	slices.SortFunc(zones.Homes, func(a, b api.Zone) int { return cmp.Compare(a.Name, b.Name) })
	return zones, err
}

// OpenZone is [node.Node.OpenZone].
func (l *Leaf) OpenZone(ctx context.Context, name string, takeOver bool) (api.Zone, error) {
	return at(l, []string{api.ZonePrefix(name)}, func(n *node.Node) (api.Zone, error) { return n.OpenZone(ctx, name, takeOver) })
}

// MoveZone is [node.Node.MoveZone].
func (l *Leaf) MoveZone(ctx context.Context, name, to string) (api.Zone, error) {
	return at(l, []string{api.ZonePrefix(name)}, func(n *node.Node) (api.Zone, error) { return n.MoveZone(ctx, name, to) })
}

// Vouch is [front.Front.Vouch], for both.
func (l *Leaf) Vouch(ctx context.Context, name string) error {
	if lane := l.state.Load().lane; lane != nil && name == l.Name() {
		if err := lane.Vouch(ctx, name); err != nil {
			return err
		}
	}
	return l.Node.Vouch(ctx, name)
}
