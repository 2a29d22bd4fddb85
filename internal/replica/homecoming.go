package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/direct"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/internal/protocol/paxos"
	"github.com/tidewater-freight/tideline/internal/replica/catchup"
	"github.com/tidewater-freight/tideline/internal/replica/plan"
	"github.com/tidewater-freight/tideline/internal/storage/bundle"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// stayersFirst is how long a depot that is not current waits before it leads a homecoming. Its call would be general, which costs more.
// A weak one waits as long.
const stayersFirst = 2 * time.Second

// absence is what the node knows of its own time away.
type absence struct {
	// settled says that it has been current since it started, or was last offline.
	settled bool
	// shared is where its own writers were when it started, or was last current. It is nil while it
	// is current, and empty once it has heard of a newer epoch, whose cut says better what the swarm has.
	shared clock.Vector
	// roundTrip is as it was then. The first dial after an outage may have had to be repeated, and so seem slow.
	roundTrip time.Duration
	// sighted is the last manifest that it has begun to fetch.
	sighted   *snapshot.Manifest
	sightedID epoch.ID
	// parent is an epoch that it has fetched, and has put off swapping to. Later fetches build on it.
	parent *snapshot.Snapshot
	// pursued is the last candidate that it began to fetch from an earlier epoch.
	pursued epoch.ID
	// unwantedAt is when a homecoming last had no need of a ballot.
	unwantedAt time.Time
}

func (r *Replica) newHomecoming() *homecoming.Homecoming {
	cfg := homecoming.Config{Options: r.cfg.Homecoming, Name: r.cfg.Store.Name, Cores: r.cfg.Cores, Log: r.log}
	cfg.Off = cfg.Off || r.cfg.CompactEvery == 0 && cfg.LeastRows == 0 // it would make an epoch that nobody has asked for
	r.absence = absence{shared: r.ownClock(), unwantedAt: r.host.Now()}
	return homecoming.New(r.host, cfg, comingHome{r}, r.transfer.Uplink)
}

func (r *Replica) ownClock() clock.Vector {
	own := clock.Vector{}
	for _, w := range r.store.OwnWriters() {
		own.Raise(clock.Dot{Writer: w, Seq: r.store.Seq(w)})
	}
	return own
}

func (r *Replica) tendHomecoming() {
	a, now := &r.absence, r.host.Now()
	switch {
	case r.state == api.StateCurrent:
		a.settled, a.shared, a.roundTrip = true, nil, cmp.Or(r.mesh.RoundTrip(), a.roundTrip)
	case a.shared == nil:
		a.shared = r.ownClock()
	case r.newest() != r.epoch:
		clear(a.shared)
	}
	a.settled = a.settled && r.state != api.StateOffline
	r.observeHomecoming()
	r.homecoming.Tick()
	if r.epochs.folding && r.compact.FoldsInVain() {
		r.epochs.stopFold()
	}
	if !r.epochs.fetching && r.compact.GivesUpFetch(r.rejoin.Target()) {
		r.rejoin.Cancel()
	}
	r.attendVote()
	switch {
	case !r.homecoming.WantsBallot() || !r.catchup.InMajority() || !r.catchup.Stage().CaughtUp():
		a.unwantedAt = now
	case r.state != api.StateCurrent || r.homecoming.IsWeak():
		r.compact.Convene(now.Sub(a.unwantedAt) - stayersFirst)
	default:
		r.compact.Convene(now.Sub(a.unwantedAt))
	}
}

func (r *Replica) observeHomecoming() {
	f := homecoming.Facts{
		Parent: r.newest(), Away: !r.absence.settled, InMajority: r.catchup.InMajority(), Current: r.state == api.StateCurrent,
		Storm: r.epochs.storm, Imminent: r.compact.Imminent(), Advancing: r.compact.Advancing(), Spreading: r.compact.OthersAtWork(),
	}
	f.OnParent = f.Parent == r.epoch && r.manifest != nil
	f.Upgraded = r.manifest != nil && !r.manifest.Format.Before(epoch.Format11)
	if f.Folding = r.compact.Unhashed(); f.Folding != (paxos.ValueID{}) && r.epochs.race.ran >= judgeFoldAfter && !r.hasManyUndecided() { // every shard would judge them all
		f.FoldLeft = r.epochs.race.foldLeft()
	}
	if r.cfg.Busy != nil {
		f.BusyPercent = int(100 * r.cfg.Busy())
	}
	justMet := r.host.Now().Sub(r.staging.aloneAt) < plan.NewsWithin
	f.Back = f.Away && (f.Parent != r.epoch || f.InMajority || justMet && r.hasCurrentNeighbour())
	r.homecoming.Observe(f)
}

func (a *absence) keepParent(snap *snapshot.Snapshot) {
	if a.parent != nil {
		a.parent.Close()
	}
	a.parent = snap
}

// lingers also goes on for as long as the node holds its backlog back, if a swap to the parent would first judge a great many claims.
// It ends when the vote on the candidate has stalled, since on the parent this node can do more than accept.
func (r *Replica) lingers() bool {
	if id := r.homecoming.Candidate(); r.homecoming.Offering() && id != (epoch.ID{}) && r.holds(id) && r.homecoming.VoteStalled() {
		return false
	}
	return r.homecoming.Lingers() || r.homecoming.Offering() && r.newest() != r.epoch && r.hasManyUndecided()
}

// skipsParent has a returner go straight to a homecoming's candidate, and reports whether the parent must wait.
// The parent's ranges that it has built serve as a base. For any other, one difference is less than two.
func (r *Replica) skipsParent() bool {
	if !r.lingers() {
		return false
	}
	id := r.homecoming.Candidate()
	if id == (epoch.ID{}) {
		return r.holds(r.newest())
	}
	if id != r.absence.pursued {
		r.log.Info("fetching a homecoming's candidate", "epoch", id, "have", r.epoch)
		r.absence.pursued, r.epochs.fetching = id, false
		candidates{r, r.members}.Fetch(id, func(error) {}) // if it is committed, it is fetched again
	}
	return true
}

func (r *Replica) receiveHomecoming(link host.Link, body []byte) error {
	r.observeHomecoming() // word of its epoch may have come just before it
	switch {
	case r.links[link].Class != host.Bulk:
		return r.homecoming.Receive(link, body)
	case r.homecoming.Links.Owns(link):
		return r.homecoming.Links.Receive(link, body)
	}
	r.host.Close(link) // it was dialled while this node expected no homecoming, which is no fault of the peer's
	return nil
}

// bulkLinkUp finds a link its protocol. During a homecoming, only its first frame tells what a peer has dialled it for.
func (r *Replica) bulkLinkUp(link host.Link, peer host.Peer) {
	switch links := r.homecoming.Links; {
	case links.Owns(link):
		links.LinkUp(link, peer)
	case peer.Dialled || !r.homecoming.Expected() || !links.Welcome(link):
		r.rejoin.LinkUp(link, peer)
	}
}

// receiveRejoin first hands over the link, if it was being kept for a homecoming.
func (r *Replica) receiveRejoin(link host.Link, body []byte) error {
	if r.homecoming.Links.Release(link) {
		if r.rejoin.LinkUp(link, r.links[link]); !r.rejoin.IsGuest(link) {
			return nil
		}
	}
	return r.rejoin.Receive(link, body)
}

// comingHome is the replica as package homecoming sees it.
type comingHome struct{ *Replica }

// Backlog is not known to a newcomer. Its listing as a member is among its changes, and must not be held back.
func (r comingHome) Backlog() (b homecoming.Backlog, known bool) {
	parent, id := r.manifest, r.epoch
	if id != r.newest() {
		parent, id = r.absence.sighted, r.absence.sightedID
	}
	if parent == nil || id != r.newest() || parent.Format == epoch.Format8 || r.catchup.Stage() != catchup.Joined || r.losses.MayHoldAHole() {
		return b, false
	}
	b.Parent, b.Writer, b.Whole, b.RoundTrip = parent, r.store.Writer(), r.catchup.Whole(), cmp.Or(r.absence.roundTrip, r.mesh.RoundTrip())
	own := handing(r).Own()
	for _, last := range own {
		at := clock.Dot{Writer: last.Writer, Seq: parent.Cut[last.Writer]}
		if at.Seq < last.Seq {
			b.Cut = append(b.Cut, at)
		}
		if at.Seq = max(at.Seq, r.absence.shared[at.Writer]); at.Seq < last.Seq {
			b.Shared, b.Changes = append(b.Shared, at), b.Changes+int(last.Seq-at.Seq)
		}
	}
	return b, own != nil
}

func (r comingHome) Weigh(ctx context.Context, after []clock.Dot) (bundle.Offer, []crdt.Span, error) {
	return r.store.Weigh(ctx, after)
}

// Seal keeps sifts out, since they may take only what has never left the node.
func (r comingHome) Seal(ctx context.Context, after []clock.Dot, shards bundle.Shards, read ...crdt.Span) (bundle.Bundle, error) {
	r.sync.sifting.mu.Lock()
	defer r.sync.sifting.mu.Unlock()
	sealed, err := r.store.Seal(ctx, after, shards, read...)
	if w := r.store.Writer(); sealed.Upto[w] > 0 {
		r.store.NoteSent(clock.Dot{Writer: w, Seq: sealed.Upto[w]})
	}
	return sealed, err
}

// Folders goes by gossip, which in a large swarm may be from before the last swap.
func (r comingHome) Folders() (folders []homecoming.Folder) {
	if r.manifest == nil || r.manifest.Format == epoch.Format8 || r.losses.MayHoldAHole() {
		return nil
	}
	for _, p := range r.mesh.Presence() {
		onParent := p.EpochNumber == r.epoch.Number || p.EpochNumber+1 == r.epoch.Number && p.State == api.StateCurrent && !r.compact.Lagged(p.Name, r.epoch)
		if onParent && p.InTouch && p.Reachable && p.State != api.StateJoining {
			folders = append(folders, homecoming.Folder{Depot: direct.Depot{Name: p.Name, Addr: p.Addr}, Current: p.State == api.StateCurrent})
		}
	}
	return folders
}

func (r comingHome) Hubs() (n int) {
	for _, p := range r.mesh.Presence() {
		if p.Reachable {
			n++
		}
	}
	return n
}

func (r comingHome) Consulted(request []byte) []byte { return r.lapsed.Answer(request) }

func (r comingHome) Manifest() *snapshot.Manifest { return r.manifest }
func (r comingHome) Clock() clock.Vector          { return r.store.Clock() }
func (r comingHome) Slices() homecoming.Slices    { return r.store.Slices() }

func (r comingHome) Plan(value paxos.ValueID) (epoch.Plan, bool) { return r.compact.Plan(value) }

func (r comingHome) StartJoin(parent epoch.ID, plan epoch.Plan, shards bundle.Shards) (homecoming.Join, error) {
	return r.store.StartJoin(parent, plan, shards)
}

func (r comingHome) OpenShard(parent epoch.ID, plan epoch.Plan, keys bundle.Keys, team homecoming.Team, bundles []bundle.ID) (homecoming.Shard, error) {
	return r.openShard(parent, plan, keys, team, bundles)
}

func (r comingHome) ShardFolded() {
	if r.rejoin.Target() == r.homecoming.Joining() {
		r.rejoin.LookAgain()
	}
}
