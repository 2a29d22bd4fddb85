package replica

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/partial"
	"github.com/tidewater-freight/tideline/internal/protocol/rounds"
	"github.com/tidewater-freight/tideline/internal/replica/fleet"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
)

// upstream is the part of a full node that serves leaves.
type upstream struct {
	*leaf.Server
	r       *Replica
	rounds  *rounds.Rounds
	partial *partial.Feeds
	taker   *handin.Taker
	// fetching has the links that package transfer knows. The more it knows, the more slowly it spreads its news, so it forgets each after the swap.
	fetching []host.Link
	sources  []host.Link // see [upstream.fetchFrom]
	falls    uint64      // see [store.Store.Falls]
	// tokens counts the changes to those, once there has been a leaf.
	tokens  atomic.Uint64
	hadLeaf atomic.Bool
	bans    leaf.Bans // the roster's
}

// maxKeptEpochs bounds the disk that slow leaves can hold on to: the present epoch, and four more.
const maxKeptEpochs = 5

func (u *upstream) open(r *Replica) {
	u.r, u.falls, r.leafEnd, r.company = r, r.store.Falls(), u, r.mesh
	u.rounds, u.taker = rounds.New(r.host, feeding{handing{r}}, r.log), handin.NewLeafTaker(r.host, feeding{handing{r}}, r.log)
	u.taker.Outlast(r.transfer.Disk)
	u.partial, u.taker.Guard, u.taker.Failed = u.newFeeds(), u.guard, u.failed
	u.Server = leaf.NewServer(r.host, leaf.ServerConfig{Feed: u.feed, Self: u.self, IsShutOut: u.isShutOut, Uplink: r.transfer.Uplink, WrittenBy: func(name string) []clock.Dot {
		return r.catchup.KnownWritesOf(name).Dots()
	}})
}

func (u *upstream) feed(link host.Link, peer host.Peer, lane string) (_ leaf.Feed, err error) {
	switch listing := u.r.members.List().Find(peer.Name); {
	case listing.Removed:
		return nil, leaf.ErrRemoved
	case listing.Belongs() || peer.Name == u.r.cfg.Store.Name:
		return nil, leaf.ErrMember
	case !u.r.mesh.Admits(peer):
		return nil, leaf.ErrRevoked
	}
	u.hadLeaf.Store(true)
	keys := u.r.shareOn(link)
	u.r.members.MeetLeaf(peer.Name, keys)
	if lane == "" {
		u.r.ask.SetLeaf(link, peer.Name)
		u.r.fleet.SetLeaf(link, peer.Name)
	} else if keys, err = narrow(keys, lane); err != nil {
		return nil, err
	} else {
		u.r.ask.SetLeaf(link, "") // it asks, and is never asked
	}
	if keys.IsPartial() {
		u.r.ask.SetScreen(link, screenOf(peer.Name, keys))
		return u.partial.Feed(keys, peer), nil
	}
	return u.rounds.Feed(), nil
}

func (u *upstream) self() leaf.Source {
	r, now := u.r, u.r.clock.Read()
	self := leaf.Source{
		Genesis: r.genesis(), Current: !r.front.Describe(r.epoch).Stale && r.sync.storing.holds,
		TimeOfDay: now.Trimmed(), SureOfTime: now.Trust == walltime.Sure, Tokens: u.tokens.Load() + r.stats.Swaps + uint64(len(u.bans.Entries())),
		Leaps: r.clock.Leaps(), Bans: u.bans, Writer: r.sync.self,
	}
	if u.knowsWhoMayLink() {
		self.Epoch = r.epoch
		self.CatchingUp = r.state == api.StateRejoining && r.newest() == r.epoch && r.sync.storing.holds && !r.damaged()
	}
	return self
}

func (u *upstream) isShutOut(ownSerial string) bool {
	return u.r.members.ShutOut() || u.r.mesh.IsRevoked(ownSerial)
}

// knowsWhoMayLink is false while the node's roster may lack a revocation that this disk, or the one before, has had.
func (u *upstream) knowsWhoMayLink() bool { return (handing{u.r}).canHand() && !u.r.members.Unread() }

// mayReach reports whether a question for a leaf is worth sending. Only its own upstream knows where it is.
func (u *upstream) mayReach(name string) bool {
	return u.r.mesh.Degree() > 0 || slices.ContainsFunc(u.Leaves(), func(l api.Leaf) bool { return l.Name == name })
}

// applied hears, on any goroutine, of every span that has become visible.
func (u *upstream) applied(spans []crdt.Span) {
	if !u.hadLeaf.Load() {
		return
	}
	key := front.SettingsKey(front.TokenSettings)
	if slices.ContainsFunc(spans, func(s crdt.Span) bool { return s.MayName(key) }) {
		u.tokens.Add(1)
	}
}

func (u *upstream) tick() {
	if falls := u.r.store.Falls(); falls != u.falls { // it may have lost what leaves have handed in
		u.falls = falls
		u.HangUp()
		u.rounds.Forget()
	}
	u.Tick()
	u.callRoll()
	u.taker.Tick()
	u.fetching = slices.DeleteFunc(u.fetching, func(link host.Link) bool {
		f, _ := u.FeedOf(link).(*rounds.Feed)
		if f != nil && (!f.IsOnEpoch() || u.r.rejoin.Serves(link) || slices.Contains(u.sources, link)) {
			return false
		}
		u.r.rejoin.LinkDown(link)
		return true
	})
	if len(u.fetching) > 0 {
		u.r.rejoin.KeepFew(maxKeptEpochs)
	}
	u.rounds.Tick()
}

// LinkDown implements [leafEnd].
func (u *upstream) LinkDown(link host.Link) {
	u.Server.LinkDown(link)
	if i := slices.Index(u.sources, link); i >= 0 {
		u.sources = slices.Delete(u.sources, i, i+1)
		u.r.rejoin.LinkDown(link)
	}
	u.taker.DropNeighbour(link)
	u.r.ask.DropNeighbour(link)
	u.r.fleet.DropLeaf(link)
}

func (u *upstream) route(link host.Link, frame host.Frame) error {
	_, hasEveryKey := u.FeedOf(link).(*rounds.Feed)
	switch r := u.r; {
	case leaf.Owns(frame):
		return u.Receive(link, frame.Body)
	case u.FeedOf(link) == nil:
	case frame.Topic == host.TopicRelay && handin.ForTaker(frame.Body):
		return u.taker.Receive(link, frame.Body)
	case frame.Topic == host.TopicRejoin && hasEveryKey:
		if !slices.Contains(u.fetching, link) {
			u.fetching = append(u.fetching, link)
			r.transfer.AddLink(link, r.links[link].Name)
		}
		return r.rejoin.Receive(link, frame.Body)
	case fleet.Owns(frame):
		return r.fleet.Receive(link, frame.Body)
	case frame.Topic == host.TopicCopies:
		return r.receiveQuestion(link, frame.Body)
	}
	return errMisplaced(frame)
}

// Leaves lists all of the swarm's, in order of name.
func (r *Replica) Leaves() (leaves []api.Leaf) {
	if r.leaf == nil {
		leaves = r.upstream.Leaves()
	}
	for _, name := range r.members.Leaves() {
		if r.members.IsLeaf(name) {
			leaves = append(leaves, api.Leaf{Name: name, Removed: r.members.Removed(name)})
		}
	}
	slices.SortStableFunc(leaves, func(a, b api.Leaf) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(leaves, func(a, b api.Leaf) bool { return a.Name == b.Name })
}

// feeding is the replica as its leaves' protocols see it.
type feeding struct{ handing }

// Accepts implements [handin.Sink]. A leaf may be more epochs behind than a manifest lists, and unable to afford the one that would prove its descent.
func (r feeding) Accepts(id epoch.ID) bool {
	if !r.upstream.knowsWhoMayLink() {
		return false
	}
	isAncient := id.Number > 0 && id.Number+uint64(len(r.manifest.Ancestors)) < r.epoch.Number
	return r.handing.Accepts(id) || isAncient && r.handing.Accepts(r.epoch)
}

// Epoch implements [rounds.Source].
func (r feeding) Epoch() (id epoch.ID, cut clock.Vector, serves bool) {
	if r.manifest == nil {
		return id, nil, false
	}
	return r.epoch, r.manifest.Cut, r.upstream.knowsWhoMayLink() && r.may(plan.SendRuns)
}

// Clock implements [rounds.Source].
func (r feeding) Clock() clock.Vector {
	r.publishOwn()
	return r.sync.wholeClock()
}

// Runs implements [rounds.Source].
func (r feeding) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	return r.sync.Runs(ctx, after)
}

// UseKeys implements [rounds.Keys].
func (r feeding) UseKeys(ctx context.Context, id epoch.ID, use func(codec.Keys)) error {
	return r.sync.UseKeys(ctx, id, use)
}
