package relay

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
)

const (
	// hopOverhead is what each hop is reckoned to add in batching and work.
	hopOverhead = 100 * time.Millisecond
	// basePatience outlasts a batch and a retransmission on a fast link.
	basePatience = time.Second
	// assumedRoundTrip stands in until the first has been measured.
	assumedRoundTrip = 500 * time.Millisecond
	maxRoundTrip     = time.Minute
	farTrip          = 500 * time.Millisecond
	// shunPrice puts a neighbour that has let this node down behind all others.
	shunPrice = 10 * time.Second
)

// peer is a neighbour.
type peer struct {
	link    host.Link
	name    string
	epoch   epoch.ID
	heardAt time.Time

	// Its reports.
	theirNames []*tie        // by the numbers that it uses
	clockEpoch uint64        // on which it last sent its whole clock
	price      time.Duration // how busy it says that it is
	line       uint64        // how many fetches it has waiting, from anyone
	unechoed   uint64        // when its last report was sent, if that has not been echoed
	unechoedAt time.Time
	// roundTrip is smoothed and includes queues; bestTrip is the path alone.
	roundTrip, bestTrip time.Duration
	measured            bool

	// This node's reports.
	names      int
	pending    []*tie
	owesClock  bool // whole, and with all numbers assigned afresh
	owesEcho   bool
	toldNews   uint64
	clockDueAt time.Time
	reportedAt time.Time

	// What it sends.
	decoder      codec.Decoder
	arriving     []byte // the chunks so far of a packed run
	arrivingSize uint64
	arrivingFrom clock.WriterID
	coming       *run // the same, if it has been promised
	// fetching counts this node's open fetches. New ones keep within window.
	fetching, window int
	shunnedUntil     time.Time

	// What it is sent.
	encoder   codec.Encoder
	ready     []*tie // followers that may have something to be sent
	liveDueAt time.Time
	fetches   []*tie // in the order asked
	sending   *tie   // whose run is part sent, up to sentBytes
	sentBytes int
	// Fetches may fill the link's queue up to room. They left it at queued.
	room, queued int
	waits        bool   // nothing more can be sent for its fetches in this tick
	turn         uint64 // when its last turn ended; the lowest is served next
}

func newPeer(link host.Link) *peer {
	return &peer{link: link, owesClock: true, window: minWindow, roundTrip: assumedRoundTrip, bestTrip: assumedRoundTrip}
}

func (p *peer) measure(trip time.Duration) {
	if !p.measured {
		p.roundTrip, p.bestTrip, p.measured = trip, trip, true
	}
	p.roundTrip += (trip - p.roundTrip) / 4
	p.bestTrip = min(trip, p.bestTrip+(trip-p.bestTrip)/64)
}

func (p *peer) isFar() bool { return p.measured && p.bestTrip > farTrip }

// hop is how long a change takes to cross the link when all is well.
func (p *peer) hop() time.Duration { return hopOverhead + p.bestTrip/2 }

// patience is how much later than another neighbour p may be. It goes by the
// path and not by the queues: a neighbour must not earn patience by being slow.
func (p *peer) patience() time.Duration { return basePatience + 2*p.bestTrip }

// cost ranks the neighbours that could supply a stream: by how soon they have
// it, and then by how busy they say they are and how full the link proves to be.
func (t *tie) cost(now time.Time) time.Duration {
	p := t.peer
	cost := t.distance + p.hop() + p.price + max(0, p.roundTrip-p.bestTrip)/2
	if now.Before(p.shunnedUntil) {
		cost += shunPrice
	}
	return cost
}
