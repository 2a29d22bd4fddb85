package relay

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// stream is one writer's changes, as this node sees them. A writer that the cut
// covers needs none until somebody mentions it.
type stream struct {
	writer clock.WriterID
	// have is the store's clock for the writer. Invariant: at least the cut.
	have clock.Seq
	ties []*tie
	// incoming is what have will be if the batch with this number is applied.
	incoming clock.Seq
	batch    uint64

	// What can be served without a scan.
	history    history
	runs       []*run
	coming     *run   // promised, and not yet applied
	tailNumber uint32 // its place in tail.streams, plus one

	source  *tie // nil if nobody has been asked
	askedAt time.Time
	// fedAt is when the source last brought a run. A large backlog is many.
	fedAt time.Time
	// former is the working source that was given up for this cheaper one, if any.
	former *tie
	// reaskedIn is the last epoch whose arrival made this node drop the source's frames.
	reaskedIn uint64
	// fetching says that the source was asked to fetch, and has not finished.
	fetching bool
	// brokePromise says that the last run that it promised did not all come.
	brokePromise bool
	// lapsed says that following has failed, so the next request is a fetch.
	lapsed bool
	// parked has its runs that wait, oldest first. It asks for nothing meanwhile.
	parked []*parkedRun
	// moves counts how often the open fetch was taken away from a slow source.
	moves int
	// distance estimates how long the writer's changes take to come here.
	distance time.Duration

	// wanted is what some neighbour was known to have at wantedAt. It moves only
	// once it is reached, so its age shows a slow source as well as a dead one.
	wanted   clock.Seq
	wantedAt time.Time
	isBehind bool // listed in Relay.behind

	surveyedAt time.Time // by chooseSources
}

// tie is one stream on one link, in both directions.
type tie struct {
	peer   *peer
	stream *stream

	// What the neighbour has reported.
	has       clock.Seq
	promised  clock.Seq // the end of a run that it is receiving, or zero
	withheld  clock.Seq // how many of the last of those it does not show
	unread    bool      // it would have to scan its store to serve this node
	hadFirst  clock.Seq // in its first whole clock
	lastShown clock.Seq // in its latest
	distance  time.Duration
	isNamed   bool // listed in peer.theirNames

	// What it has been told.
	number       int // in this node's reports, plus one; zero if it has none
	told         clock.Seq
	toldWithheld clock.Seq
	toldUnread   bool
	toldPromise  bool
	toldDistance uint64
	// owesRequest and notice wait for the next report. The request is made up
	// only then, so that it is never out of date.
	owesRequest bool
	notice      verb
	isPending   bool // listed in peer.pending

	// What it has asked for. It holds, or has been sent, everything up to cursor.
	feed     feed
	cursor   clock.Seq
	run      *run      // being sent, or set aside for this fetch by a scan
	hadRun   bool      // since it last asked
	servedAt time.Time // when it asked, or was last sent a run
	isReady  bool      // listed in peer.ready
}

// shown is the last change that the neighbour shows.
func (t *tie) shown() clock.Seq { return t.has - min(t.has, t.withheld) }

// feed is what a neighbour is getting of a stream.
type feed uint8

const (
	feedNothing feed = iota
	feedLive
	feedFetch // listed in peer.fetches
)

func (r *Relay) stream(w clock.WriterID) *stream {
	s := r.byWriter[w]
	if s == nil {
		s = &stream{writer: w, have: r.cut[w]}
		r.streams, r.byWriter[w] = append(r.streams, s), s
	}
	return s
}

func (s *stream) tie(p *peer) *tie {
	for _, t := range s.ties {
		if t.peer == p {
			return t
		}
	}
	t := &tie{peer: p, stream: s}
	s.ties = append(s.ties, t)
	return t
}

// extend records a span that the store has taken.
func (r *Relay) extend(s *stream, span crdt.Span) {
	if codec.Size(span) <= maxLiveBytes {
		r.tail.addSpan(s, span)
	} else {
		// It is too long for a live frame. Followers lapse, and fetch it in chunks.
		r.tail.addRun(&run{stream: s, from: span.From, to: span.To, packed: mustEncode(codec.Pack(span))})
		r.announce(s)
	}
	r.advance(s, span.To)
	r.uplink.changes.add(1)
}

// mustEncode is for spans that the store has taken. Only a bug in a local write
// could make one break the rules: all others have come through a decoder.
func mustEncode(b []byte, err error) []byte {
	if err != nil {
		panic("relay: " + err.Error())
	}
	return b
}

func (r *Relay) advance(s *stream, to clock.Seq) {
	if s.have <= r.cut[s.writer] {
		// The stream is new or has been quiet, so it may have no tree yet.
		r.announce(s)
	}
	if s.have = to; !s.coming.serves(to) {
		s.coming.withdraw()
	}
	s.wake()
	r.news++
}

// announce reports the stream at once, without waiting for the rest of the clock.
func (r *Relay) announce(s *stream) {
	for _, p := range r.peers {
		if r.inStep(p) {
			s.tie(p).mention()
		}
	}
}

// wake queues the stream for its followers.
func (s *stream) wake() {
	for _, t := range s.ties {
		t.wake()
	}
}

func (t *tie) wake() {
	if t.feed == feedLive && !t.isReady && t.cursor < t.stream.have {
		t.isReady, t.peer.ready = true, append(t.peer.ready, t)
	}
}

// mention puts the tie in the next report, and has that sent at the next tick.
func (t *tie) mention() {
	if !t.isPending {
		t.isPending, t.peer.pending = true, append(t.peer.pending, t)
	}
}

// ask makes t the stream's source.
func (s *stream) ask(t *tie, fetch bool, now time.Time) {
	s.leave()
	s.source, s.fetching, s.askedAt = t, fetch, now
	s.distance = t.distance + t.peer.hop()
	if fetch {
		t.peer.fetching++
	}
	t.request()
}

// leave tells the source, if there is one, to stop.
func (s *stream) leave() {
	if s.coming.withdraw(); s.source == nil {
		return
	}
	if s.fetching {
		s.source.peer.fetching--
	}
	s.source.request()
	s.source, s.former, s.fetching = nil, nil, false
}

func (t *tie) request() {
	t.owesRequest = true
	t.mention()
}

// retireIdleStreams is called at each swap, while r.cut is still the old one.
// A stream that has not moved for a whole epoch first gives up its source, and
// is forgotten at a later swap, once no neighbour refers to it any more.
func (r *Relay) retireIdleStreams() {
	inUse := func(t *tie) bool { return t.feed != feedNothing || t.isNamed || t.isPending || t.number != 0 }
	r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool {
		if s.have > r.cut[s.writer] || s.isBehind || len(s.parked) > 0 {
			return false
		}
		s.leave()
		if slices.ContainsFunc(s.ties, inUse) {
			return false
		}
		delete(r.byWriter, s.writer)
		return true
	})
}
