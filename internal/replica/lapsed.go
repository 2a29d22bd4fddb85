package replica

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/replica/home"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Lapsed is the node's part in keeping the values that deadlines take.
func (r *Replica) Lapsed() *lapsed.Keeper { return r.lapsed }

func (r *Replica) openLapsed() (err error) {
	r.lapsed, err = lapsed.Open(r.host, r.cfg.Store.Name, r.cfg.Store.FS, r.log, r.cfg.Lapsed, lapsing{r})
	return err
}

// foldKeeping returns the work of a fold, and what must follow it on the loop. That calls
// done only once what has lapsed is safe, or else has the node fold again: see package lapsed.
func (r *Replica) foldKeeping(f *store.Folding, refold bool) (
	fold func(context.Context) (epoch.ID, error), ended func(id epoch.ID, took time.Duration, done func(refold bool)),
) {
	spool := r.lapsed.Begin(f.Number(), refold)
	fold = func(ctx context.Context) (epoch.ID, error) {
		id, err := f.Fold(ctx, spool)
		if err = spool.End(id, err); err != nil {
			return epoch.ID{}, err
		}
		return id, nil
	}
	return fold, func(id epoch.ID, took time.Duration, done func(bool)) { r.lapsed.Folded(spool, id, took, done) }
}

// keptShard is a shard whose fold keeps what lapses.
type keptShard struct {
	*store.Shard
	keeper *lapsed.Keeper
	id     lapsed.ID
	// mayDrop is false for an ordinary plan, since no later manifest would say whether its spools are wanted.
	mayDrop bool
	// folding is held by an answer. failed is why the fold's spool could not be finished, which no later answer can mend.
	folding sync.Mutex
	failed  error
	spool   atomic.Pointer[lapsed.Spool] // once it is durable
	// The rest belongs to the loop.
	folded func(*lapsed.Spool) func() bool
	isSafe func() bool
	safe   bool
}

// openShard takes the shard's team, in an order that its folders share.
func (r *Replica) openShard(parent epoch.ID, plan epoch.Plan, keys bundle.Keys, team homecoming.Team, bundles []bundle.ID) (*keptShard, error) {
	s, err := r.store.OpenShard(parent, plan, keys, bundles...)
	id, began := lapsed.ShardID(parent.Number+1, plan, keys.From, keys.To), r.host.Now()
	return &keptShard{Shard: s, keeper: r.lapsed, id: id, mayDrop: len(plan.Dropping) > 0, folded: func(spool *lapsed.Spool) func() bool {
		return r.lapsed.ShardFolded(spool, id, team.Folders, team.Keepers, r.host.Now().Sub(began))
	}}, err
}

// Answer is [store.Shard.Answer]. No hash may be proposed by an answer until the shard is [keptShard.Safe].
func (s *keptShard) Answer(ctx context.Context, question []byte) ([]byte, error) {
	s.folding.Lock()
	defer s.folding.Unlock()
	if s.spool.Load() == nil && s.failed == nil {
		spool := s.keeper.BeginShard()
		if survey, err := s.Shard.Answer(ctx, store.FirstOf(question), spool); err != nil || !s.Folded() {
			return survey, spool.End(s.id, err)
		}
		if !s.mayDrop && !spool.IsEmpty() {
			s.failed = errors.New("values have lapsed, which only a whole fold can keep")
		}
		if s.failed = spool.End(s.id, s.failed); s.failed == nil {
			s.spool.Store(spool)
		}
	}
	if s.failed != nil {
		return nil, s.failed
	}
	return s.Shard.Answer(ctx, question, nil)
}

// Safe reports that what the fold has taken is on enough disks. The loop must keep asking until it is.
func (s *keptShard) Safe() bool {
	if spool := s.spool.Load(); spool != nil && s.isSafe == nil {
		s.isSafe = s.folded(spool)
	}
	s.safe = s.safe || s.isSafe != nil && s.isSafe()
	return s.safe || !s.Folded()
}

// lapsing is the replica as package lapsed sees it.
type lapsing struct{ *Replica }

func (r lapsing) Peers() (peers []lapsed.Peer) {
	for _, m := range r.holders() {
		if m.Name != r.cfg.Store.Name && !m.Removed {
			peers = append(peers, lapsed.Peer{Name: m.Name, InTouch: m.InTouch})
		}
	}
	return peers
}

func (r lapsing) Ask(depot string, request []byte, wait time.Duration, done func([]byte, error)) {
	if !r.homecoming.Consult(depot, request, done) {
		r.ask.Ask(depot, append([]byte{askLapsed}, request...), wait, done)
	}
}

func (r lapsing) Epoch() (epoch.ID, *snapshot.Manifest) { return r.epoch, r.manifest }
func (r lapsing) Proposed(id epoch.ID) bool             { return r.compact.Needs(id) || r.newest() == id }
func (r lapsing) OthersFold() bool                      { return r.compact.OthersAtWork() }
func (r lapsing) InMajority() bool                      { return r.inMajority() }
func (r lapsing) Kept(owner string) bool                { return r.aside.Kept(listOf(owner)) }

// Lost is told only once, and a home adds to its depot's list too.
func (r lapsing) Lost(owner string) bool {
	lost := r.aside.Lost(listOf(owner))
	if lost && (owner == r.cfg.Store.Name || r.members.IsLeaf(owner)) {
		r.homes.ListLost()
	}
	return lost
}

func (r lapsing) Add(owner string, values []segment.Value) error {
	list := listOf(owner)
	for i := 0; i < len(values) && list.Reason != api.ReasonLapsed; i++ {
		values[i].Keep = r.aside.KeepFor
	}
	var keys []string // whose reads here will show them
	for i := 0; i < len(values) && list.Reason != api.ReasonLapsed && list == r.aside.Own(list.Reason); i++ {
		keys = append(keys, values[i].Key)
	}
	err := r.aside.Add(list, values)
	if len(keys) > 0 {
		r.rejudged(keys, nil)
	}
	return err
}

func (r lapsing) WordOf(depot string, number uint64) store.Word { return r.store.WordOf(depot, number) }

func (r lapsing) SayStoodIn(depot string, number uint64, shard string, count uint64) error {
	return r.store.SayStoodIn(depot, number, shard, count)
}

func (r lapsing) LacksDropped(depot string) bool { return r.store.LacksDropped(depot) }
func (r lapsing) IsOnlyDepot() bool              { return r.isOnlyDepot() }
func (r lapsing) Lose(owner string) error        { return r.aside.Lose(listOf(owner)) }

func listOf(owner string) aside.List {
	if depot, beaten := lapsed.DepotOf(owner); beaten {
		return aside.List{Reason: api.ReasonSuperseded, Owner: depot}
	}
	if depot, released := lapsed.ReleasedBy(owner); released {
		return aside.List{Reason: api.ReasonReleased, Owner: depot}
	}
	return aside.List{Reason: api.ReasonLapsed, Owner: owner}
}

// pendingValues is [aside.Pending]. A value counts as lapsed from its deadline on, so that none is ever out of every read and every list.
func pendingValues(v *view.View, l aside.List, prefix, from string, limit, bytes int) (values []segment.Value, last string, err error) {
	if l.Reason != api.ReasonLapsed {
		return nil, "", nil
	}
	found, last, err := v.Lapsing(context.Background(), l.Owner, prefix, from, limit, bytes) // it is bounded
	for _, one := range found {
		values = append(values, lapsed.ValueOf(one.Key, one.Lapsed, false))
	}
	homed, lastHomed, homedErr := home.Pending(v, l.Owner, prefix, from, limit, bytes)
	return append(values, homed...), cmp.Or(min(last, lastHomed), last, lastHomed), cmp.Or(err, homedErr)
}
