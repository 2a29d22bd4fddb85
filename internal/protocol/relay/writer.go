package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
)

// writerState is one writer's changes, as this node sees them. A writer that the cut
// covers needs none until somebody mentions it.
type writerState struct {
	id    clock.WriterID
	index int // in shared.writers
	// movedAt is shared.advances as of when have last rose.
	movedAt uint64
	isOwn   bool // its changes come by [Relay.Publish]
	// have is the store's clock for the writer. Invariant: at least the cut.
	have          clock.Seq
	subscriptions []*subscription // at most one for each neighbour

	// What can be served without a scan.
	history
	runs    []*run // with those that are on offer, or on their way in
	carried []*run // for the next epoch, and in no other list but [cargo.runs]
	// sequels are where runs that were packed here ended early, the longest waiting first. Neighbours that are far apart each have one.
	sequels []clock.Seq
	// A run that begins before spellUpTo is not abridged.
	spellUpTo clock.Seq
	// Runs that reached droppedUpTo were dropped when the node left the epoch droppedOn.
	droppedUpTo clock.Seq
	droppedOn   uint64
	unsendable  unsendable
	// Changes up to lostUpTo were streamed on a link that fell before they had arrived. See [server.frameBytes].
	lostUpTo clock.Seq
	// Changes up to hurryUpTo do not wait for company.
	hurryUpTo clock.Seq

	reception
}

// subscription is one writer on one link, in both directions.
type subscription struct {
	peer   *peer
	writer *writerState

	// What the neighbour has reported.
	has      clock.Seq
	hadFirst clock.Seq     // in its first whole clock
	distance time.Duration // how long the writer's changes take to reach it
	isNamed  bool          // listed in peer.theirNames

	// What it has been told.
	number       int // in this node's reports, counting from 1; zero if it has none
	told         clock.Seq
	toldDistance uint64
	// owesRequest and notice wait for the next report. The request is made up
	// only then, so that it is never out of date.
	owesRequest bool
	notice      notice
	isPending   bool // listed in peer.pending
	// shortcutTo is the furthest that it has been asked for beside a run: see [receiver.takesShortcut].
	shortcutTo clock.Seq

	// What it has asked for. It holds, or has been sent, everything up to cursor.
	state    sendState
	cursor   clock.Seq
	liveFrom clock.Seq // what this node had when it was asked
	bookmark bookmark
	streamed clock.Seq // the furthest that this link has been sent, though it may have asked again since
	isQueued bool      // listed in peer.live, peer.catchingUp or burst.held
}

// peer is a neighbour.
type peer struct {
	link    host.Link
	depot   string
	version host.Version
	epoch   epoch.ID
	// metAt is when the link came up, and so is metApartAt if the two ends were then on different epochs.
	metAt, metApartAt time.Time
	heardAt           time.Time
	resumedAt         time.Time // after a silence of lateAfter
	// subscriptions is by their writers' indexes. It may be short, and have gaps.
	subscriptions []*subscription

	approach
	// offers are of runs for a later epoch than this node's.
	offers []runName
	straggler

	// Its reports.
	theirNames []*subscription // by the numbers that it uses
	clockEpoch uint64          // on which it last sent its whole clock
	price      time.Duration   // how busy it says that it is
	unechoed   uint64          // when its last report was sent, if that has not been echoed
	unechoedAt time.Time
	// roundTrip is smoothed and includes queues; bestTrip is the path alone.
	roundTrip, bestTrip time.Duration
	measured            bool

	// This node's reports.
	names        int
	pending      []*subscription
	owesClock    bool // whole, and with all numbers assigned afresh
	greeted      bool // it has had its chance of a first report
	owesEcho     bool
	toldAdvances uint64
	reportedAt   time.Time
	clockDueAt   time.Time
	hasPacket    bool // something else leaves on the link in this tick

	// The receiving half's.
	decoder      decoder
	inInbox      int  // batches
	isSpoilt     bool // one of those was bad, so the rest cannot be decoded
	backOffUntil time.Time
	heavyAt      time.Time // see [receiver.isOwnQueue]
	// overtaken came after this node had left the epoch that they were sent on. See [receiver.setAside].
	// They go with the link, like its buffers: a node closes links to be sure that no lost write is still on its way.
	overtaken      []crdt.Span
	overtakenBytes int

	// The serving half's. Live and catchingUp list the subscriptions that may have something to be sent.
	encoder          encoder
	live, catchingUp []*subscription
	spareSpans       []crdt.Span // the room of its last batch
	catchUpQueue     *uplink.Queue
	liveDueAt        time.Time
}

func newPeer(link host.Link, depot string, version host.Version) *peer {
	p := &peer{link: link, depot: depot, version: version, owesClock: true, roundTrip: assumedRoundTrip, bestTrip: assumedRoundTrip}
	p.encoder, p.decoder = codersFor(version)
	return p
}

func (c *shared) writer(id clock.WriterID) *writerState {
	w := c.byWriter[id]
	if w == nil {
		w = &writerState{id: id, index: len(c.writers), have: c.cut[id]}
		c.writers = append(c.writers, w)
		c.byWriter[id] = w
	}
	return w
}

// on returns the writer's subscription on a link, which it makes if need be.
func (w *writerState) on(p *peer) *subscription {
	if w.index < len(p.subscriptions) && p.subscriptions[w.index] != nil {
		return p.subscriptions[w.index]
	}
	s := &subscription{peer: p, writer: w}
	w.subscriptions = append(w.subscriptions, s)
	s.index()
	return s
}

func (s *subscription) index() {
	p, i := s.peer, s.writer.index
	p.subscriptions = append(p.subscriptions, make([]*subscription, max(0, i+1-len(p.subscriptions)))...)
	p.subscriptions[i] = s
}

// position is the last of the writer's changes that a neighbour on this epoch is known to hold.
func (c *shared) position(s *subscription) clock.Seq { return max(s.has, c.cut[s.writer.id]) }

// extend records a span that the store has taken, and keeps it for subscribers.
func (c *shared) extend(w *writerState, span crdt.Span) {
	c.tail.add(w, span)
	c.advance(w, span.To)
	c.transfer.Uplink.NoteChange()
}

func (c *shared) advance(w *writerState, to clock.Seq) {
	if to <= w.have {
		panic("relay: a writer's clock must only advance")
	}
	if w.have <= c.cut[w.id] {
		// The writer is new or has been quiet, so it may have no tree yet.
		c.announce(w)
	}
	w.have = to
	c.advances++
	w.movedAt = c.advances
	c.wakeSubscribers(w)
}

// catchUp takes account of changes that the store holds, though the relay did not see it take them.
func (c *shared) catchUp(w *writerState, held clock.Vector) {
	if held[w.id] > w.have {
		c.advance(w, held[w.id])
		c.announce(w)
	}
}

// announce reports the writer at once, without waiting for the rest of the clock.
func (c *shared) announce(w *writerState) {
	for _, p := range c.peers {
		if c.inStep(p) {
			w.on(p).mention()
		}
	}
}

// mention puts the writer in the link's next report, and has that sent soon.
func (s *subscription) mention() {
	if !s.isPending {
		s.isPending = true
		s.peer.pending = append(s.peer.pending, s)
	}
}

// retireIdleWriters is called at each swap, while the cut is still the old one.
// A writer that has not moved for a whole epoch first gives up its source, and
// is forgotten at a later swap, once no neighbour refers to it any more.
func (c *shared) retireIdleWriters() {
	inUse := func(s *subscription) bool {
		return s.state != unsubscribed || s.isNamed || s.isPending || s.number != 0
	}
	c.writers = slices.DeleteFunc(c.writers, func(w *writerState) bool {
		if w.have > c.cut[w.id] || w.isBehind || w.awaitsOffer || len(w.runs)+len(w.carried) > 0 {
			return false
		}
		w.becomeIdle()
		if slices.ContainsFunc(w.subscriptions, inUse) {
			return false
		}
		delete(c.byWriter, w.id)
		return true
	})
	for _, p := range c.peers {
		p.subscriptions = nil
	}
	for i, w := range c.writers {
		w.index = i
		for _, s := range w.subscriptions {
			s.index()
		}
	}
}
