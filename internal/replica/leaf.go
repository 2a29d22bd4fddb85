package replica

import (
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/handin"
	"github.com/tidewater-freight/tideline/internal/protocol/leaf"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// A leaf is a replica whose mesh, relay and vote have no neighbours. This file gives it an upstream in
// their place, and leafstate.go decides what it is. The other end of its link is in upstream.go.

// company is whom a node is in touch with. That is the mesh's to say, or on a leaf, its link's.
type company interface {
	Neighbours() []mesh.Neighbour
	InMajority() bool
	InTouch(depot string) bool
	// Newest is the epoch to move to.
	Newest() epoch.ID
}

// leafEnd is either end of leaves' links.
type leafEnd interface {
	LinkUp(host.Link, host.Peer)
	LinkDown(host.Link)
	route(host.Link, host.Frame) error
}

// leafing is the part of a replica that only a leaf has.
type leafing struct {
	*leaf.Client
	r      *Replica
	target epoch.ID
	// These are as of the last tick.
	epoch   epoch.ID
	writer  clock.WriterID
	falls   uint64 // see [store.Store.Falls]
	alarms  []api.AlarmCode
	age     ageRecord
	homesAt time.Time // see [leafing.hurryForHomes]
	entrance
	following
	guessing
	tokens     tokenDoubt
	unbudgeted bool // see [Replica.LiftBudget]

	// listingAfter, unless it is zero, is the epoch whose successor is to list the leaf's edits of a revoked depot's documents.
	listingAfter    epoch.ID
	askedForEpochAt time.Time
}

// A leaf fetches in small blocks unless its link is known to be fast. Two of the usual size are a queue of 4 s at 64 kbit/s.
const leafBlockBytes, fastLeafBytesPerSec = 2 << 10, 1 << 20

func (c *Config) isLeaf() bool { return len(c.Leaf.Upstreams) > 0 }

func (r *Replica) becomeLeaf() {
	l := &leafing{r: r, falls: r.store.Falls()}
	l.joiningSince = r.host.Now()
	opts := r.cfg.Leaf
	if opts.Pace == 0 && r.holder != nil {
		opts.Pace = leaf.DefaultPartialPace
	}
	l.Client = leaf.NewClient(r.host, opts, l, r.newSink(), r.log)
	l.Outlast(r.transfer.Disk)
	if l.loadAge(); r.holder != nil {
		l.forwarder = l.newForwarder()
	}
	r.front.BecomeLeaf()
	r.leaf, r.leafEnd, r.company = l, l, l
	r.giver = handin.NewLeafGiver(r.host, handingBack{handing{r}}, r.transfer.Uplink, r.log)
}

// tick stands in for [Replica.Tick].
func (l *leafing) tick() {
	r := l.r
	r.publishOwn()
	r.relay.Tick() // whose tail the hand-in reads
	if falls := r.store.Falls(); falls != l.falls {
		l.falls = falls
		l.doubt()
	}
	if l.epoch != r.epoch || l.writer != r.sync.self {
		l.epoch, l.writer = r.epoch, r.sync.self
		l.Moved()
	}
	r.transfer.Tick()
	r.giver.Tick()
	l.Tick()
	l.target = l.Target()
	l.noteRemoval()
	r.closeTotals()
	r.copies.Tick()
	r.tendSpreads()
	l.checkTokens()
	l.tendSources()
	r.tendHeard()
	r.aside.Tick()
	r.homes.Tick()
	l.hurryForHomes()
	r.reporter.Tick()
	r.tendFiles()
	r.ask.Tick()
	r.rejoin.Tick()
	if r.holder != nil {
		l.followHolder()
	} else {
		r.advance()
		l.tendGuess()
	}
	r.members.Tick(false)
	r.tendClock()
	r.tendDeadlines()
	r.tendDisk()
	r.watchLeaving()
	l.join()
	l.saveAge()
	r.saveOrigin()
	r.updateState()
	l.tellFleet()
	r.transfer.Uplink.Serve()
}

func (l *leafing) noteRemoval() {
	if l.IsRemoved() {
		l.r.members.NoteRemoval()
	}
}

func (l *leafing) route(link host.Link, frame host.Frame) error {
	switch r, up := l.r, l.Upstream(); {
	case leaf.Owns(frame):
		defer l.noteRemoval() // no write may be taken once the alarm shows
		return l.Receive(link, frame.Body)
	case up == nil || up.Link != link:
		if frame.Topic == host.TopicCopies { // a request may come before the upstream's first word, and will come again
			return nil
		}
	case frame.Topic == host.TopicRelay && handin.ForGiver(frame.Body):
		return r.giver.Receive(link, frame.Body)
	case frame.Topic == host.TopicRejoin:
		return r.rejoin.Receive(link, frame.Body)
	case frame.Topic == host.TopicCopies:
		return r.receiveQuestion(link, frame.Body)
	}
	return errMisplaced(frame)
}

func errMisplaced(f host.Frame) error {
	return fmt.Errorf("topic %d does not belong on this link", f.Topic)
}

// Self implements [leaf.Node].
func (l *leafing) Self() leaf.Self {
	r := l.r
	_, behind := r.store.Behind()
	return leaf.Self{
		Genesis: r.genesis(), Epoch: r.epoch, HeldAsOf: l.heldAsOf(), TimeOfDay: r.TimeOfDay(),
		Joining: behind != nil || r.damaged() || l.unbudgeted || r.cfg.Follow.leadsFrom(r.manifest),
		Midway:  r.giver.IsMidway(), Alarms: l.alarms, Bans: r.heard.Bans(),
	}
}

// Owes implements [leaf.Node].
func (l *leafing) Owes() bool {
	unsent, _ := l.r.Unsent()
	return unsent > 0
}

// Follows implements [leaf.Node].
func (l *leafing) Follows(id epoch.ID) bool {
	return id.Number > 0 && (id == l.r.epoch || id.Number > l.r.epoch.Number && l.r.epochs.rejected[id] == "")
}

// UpstreamChanged implements [leaf.Node].
func (l *leafing) UpstreamChanged(up *leaf.Upstream) {
	r := l.r
	if r.holder == nil {
		r.heard.NoteSource(sourceOf(up))
		r.rejoin.SetNeighbour(up.Link, up.Name, up.Addr, up.Epoch)
	}
	if up.Current {
		r.heard.ForgetRemoval(up.Name)
	}
	r.giver.SetNeighbour(up.Link, up.Epoch)
	r.copies.SetNeighbour(up.Link)
	r.ask.SetNeighbour(up.Link, up.Name)
	if up.Epoch.Number > r.epoch.Number && r.sync.published > 0 { // it hears of no ballot, and may not be able to afford the swap
		r.tidying.ballotHeard(epoch.ID{Number: up.Epoch.Number - 1})
	}
}

// UpstreamDown implements [leaf.Node].
func (l *leafing) UpstreamDown(link host.Link) { neighbours{l.r}.NeighbourDown(link) }

// Neighbours implements [company]. The upstream gives the time that it goes by, so that is right if it is sure.
func (l *leafing) Neighbours() []mesh.Neighbour {
	up := l.Upstream()
	if up == nil {
		return nil
	}
	n := mesh.Neighbour{
		Link: up.Link, Name: up.Name, Addr: up.Addr, Epoch: up.Epoch, State: api.StateRejoining, Version: l.r.links[up.Link].Version,
		ClockOffset: up.TimeOfDay.Add(l.r.host.Now().Sub(up.TimeAt)).Sub(l.r.cfg.Store.Wall()), ClockError: up.TimeError,
		ClockKnown: true, ClockRight: up.SureOfTime, ClockSure: up.SureOfTime, ClockLeaps: up.Leaps,
	}
	if up.Current {
		n.State = api.StateCurrent
	}
	return []mesh.Neighbour{n}
}

// InMajority implements [company].
func (l *leafing) InMajority() bool { return l.Upstream() != nil && l.Upstream().Current }

// InTouch implements [company]. Only a question can show that the upstream does not reach a depot.
func (l *leafing) InTouch(string) bool { return l.Upstream() != nil }

// Newest implements [company].
func (l *leafing) Newest() epoch.ID { return l.target }
