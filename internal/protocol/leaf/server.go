package leaf

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/protocol/uplink"
	"github.com/tidewater-freight/tideline/internal/protocol/window"
)

// ServerConfig is what an upstream needs of its node. All of it is called on the loop.
type ServerConfig struct {
	// Feed admits a leaf. Its error becomes the leaf's alarm, and may be a [Refusal].
	Feed func(link host.Link, peer host.Peer, lane string) (Feed, error)
	Self func() Source
	// IsShutOut reports that this node has been removed, or that the certificate which it has shown a leaf has been revoked.
	IsShutOut func(ownSerial string) bool
	// WrittenBy is the last change that the node knows of each writer that has had a name.
	WrittenBy func(name string) []clock.Dot
	Uplink    *uplink.Uplink
}

// Source is what an upstream tells its leaves of itself.
type Source struct {
	Genesis epoch.Hash
	Epoch   epoch.ID
	// Current says that its answers are not stale, and that it takes changes.
	Current bool
	// CatchingUp says that it is stale, but sound, in touch and on the newest epoch. Leaves are told from [host.Version12] on.
	CatchingUp bool
	TimeOfDay  time.Time
	SureOfTime bool
	// Leaps is an account of how that time has leapt, for leaves from [host.Version12] on.
	Leaps string
	// Tokens rises whenever a token may have been revoked.
	Tokens uint64
	Bans   Bans
	Writer clock.WriterID
}

// Server is a full node's end of all its leaves' links.
type Server struct {
	host     host.Host
	cfg      ServerConfig
	sessions []*session // oldest first
	byLink   map[host.Link]*session
	// Updates fall due at multiples of their pace from started, so that leaves can share them.
	started time.Time
	self    Source
	// currentSince is zero unless the node is current.
	currentSince time.Time
	stats        ServerStats
}

// ServerStats counts from the node's start.
type ServerStats struct {
	Leaves             int // that are linked now
	Updates, SentBytes uint64
}

// session is one leaf's link.
type session struct {
	link     host.Link
	peer     host.Peer
	instance uint64
	isLane   bool
	feed     Feed // nil until the hello
	upAt     time.Time
	// origin is when the leaf's link came up, and errs late. It is zero until the first want.
	origin time.Time
	want   want
	wantAt time.Time

	// welcomedAsCurrent says that the leaf has had a welcome that can be relied on.
	welcomedAsCurrent bool
	told              Source
	bansSum           uint64 // of those that the leaf knows
	pulseAt           time.Time
	lacks             []clock.Dot // as of lacksAt
	lacksAt           time.Time
	outflow
}

// NewServer returns one with no leaves.
func NewServer(h host.Host, cfg ServerConfig) *Server {
	return &Server{host: h, cfg: cfg, byLink: map[host.Link]*session{}, started: h.Now()}
}

// LinkUp takes a link that a leaf has dialled.
func (sv *Server) LinkUp(link host.Link, peer host.Peer) {
	s := &session{link: link, peer: peer, upAt: sv.host.Now()}
	s.queue = sv.cfg.Uplink.Queue(link, uplink.Updates, func(most int) (int, bool) { return sv.sendPiece(s, most) })
	s.queue.Window = &window.Window{}
	sv.sessions, sv.byLink[link] = append(sv.sessions, s), s
}

// LinkDown takes the end of any link.
func (sv *Server) LinkDown(link host.Link) {
	s := sv.byLink[link]
	if s == nil {
		return
	}
	if s.feed != nil {
		s.feed.Close()
	}
	s.queue.Sleep()
	delete(sv.byLink, link)
	sv.sessions = slices.DeleteFunc(sv.sessions, func(other *session) bool { return other == s })
}

// FeedOf returns the feed of a leaf that has been admitted, or nil. Until then no other protocol may use its link.
func (sv *Server) FeedOf(link host.Link) Feed {
	if s := sv.byLink[link]; s != nil {
		return s.feed
	}
	return nil
}

// Receive handles a frame that the package [Owns].
func (sv *Server) Receive(link host.Link, body []byte) error {
	s := sv.byLink[link]
	f, err := decode(body)
	if err != nil || s == nil {
		return err
	}
	if h, ok := f.(hello); ok && s.feed == nil {
		sv.admit(s, h)
		return nil
	} else if w, ok := f.(want); ok && s.feed != nil {
		return sv.takeWant(s, w)
	} else if r, ok := f.(receipt); ok {
		s.queue.Window.NoteReceived(r.bytes, sv.host.Now())
		return nil
	}
	return outOfTurn(f)
}

func (sv *Server) admit(s *session, h hello) {
	var err error
	if ours := sv.cfg.Self().Genesis; h.genesis != ours && h.genesis != (epoch.Hash{}) && ours != (epoch.Hash{}) {
		err = errOtherSwarm
	} else if sv.cfg.IsShutOut(s.peer.OwnSerial) {
		err = errShutOut
	} else {
		s.feed, err = sv.cfg.Feed(s.link, s.peer, h.lane)
	}
	if err != nil {
		s.feed = nil
		sv.Refuse(s.link, err)
		return
	}
	s.instance, s.isLane, s.bansSum = h.instance, h.lane != "", h.bansSum
	for _, old := range slices.Clone(sv.sessions) {
		if old != s && old.peer.Name == s.peer.Name && old.instance == s.instance {
			sv.close(old)
		}
	}
}

// Refuse ends a leaf's link, for a reason that becomes its alarm.
func (sv *Server) Refuse(link host.Link, why error) {
	if s := sv.byLink[link]; s != nil {
		send(sv.host, link, goodbyeFor(why))
		sv.close(s)
	}
}

func (sv *Server) close(s *session) {
	sv.host.Close(s.link)
	sv.LinkDown(s.link)
}

// HangUp closes every link, so that each leaf finds out afresh what this node holds.
func (sv *Server) HangUp() {
	for len(sv.sessions) > 0 {
		sv.close(sv.sessions[0])
	}
}

// Tick sends what is due.
func (sv *Server) Tick() {
	if len(sv.sessions) == 0 {
		sv.currentSince = time.Time{}
		return
	}
	now := sv.host.Now()
	if sv.self = sv.cfg.Self(); !sv.self.Current {
		sv.currentSince = time.Time{}
	} else if sv.currentSince.IsZero() {
		sv.currentSince = now
	}
	for _, s := range slices.Clone(sv.sessions) {
		switch {
		case now.Sub(cmp.Or(s.wantAt, s.upAt)) > leafSilence && sv.host.Quiet(s.link) > leafSilence:
			sv.close(s)
		case s.origin.IsZero():
		case sv.cfg.IsShutOut(s.peer.OwnSerial):
			sv.tellBans(s)
			sv.Refuse(s.link, errShutOut)
		default:
			sv.tellBans(s)
			sv.tell(s, now)
			sv.update(s, now)
		}
	}
}

// tell sends a pulse if one is due, or there is news.
func (sv *Server) tell(s *session, now time.Time) {
	self, isFirst := sv.self, s.pulseAt.IsZero()
	if isFirst || self.Current && !s.welcomedAsCurrent {
		s.welcomedAsCurrent = self.Current
		send(sv.host, s.link, welcome{sv.cfg.WrittenBy(s.peer.Name), self.Writer})
	}
	hasNews := self.Epoch != s.told.Epoch || self.Current != s.told.Current || self.Tokens != s.told.Tokens || self.Leaps != s.told.Leaps ||
		self.CatchingUp != s.told.CatchingUp
	if hasNews || !now.Before(s.pulseAt) {
		sv.pulse(s, now, s.waiting && s.feed.Lag() == Level)
	}
}

// pulse says how the node stands, and whether the leaf had all that the node held for it at the given time.
func (sv *Server) pulse(s *session, at time.Time, isLevel bool) {
	self, now := sv.self, sv.host.Now()
	p := pulse{
		at: at.Sub(s.origin), timeOfDay: self.TimeOfDay.Add(at.Sub(now)).UnixMilli(), current: self.Current, sureOfTime: self.SureOfTime,
		level: isLevel, updates: s.updates, tokens: self.Tokens,
	}
	if self.Epoch != s.told.Epoch {
		p.epoch = self.Epoch
	}
	if s.peer.Version >= host.Version12 {
		p.leaps, p.catchingUp = self.Leaps, self.CatchingUp
	}
	if self.Current && now.Sub(s.lacksAt) >= pulseEvery { // whatever has not moved since the last look is not on its way here
		before := s.lacks
		s.lacks, s.lacksAt = s.feed.Lacks(), now
		p.hasAll = s.placed && len(s.lacks) == 0
		p.lacks = slices.DeleteFunc(before, func(d clock.Dot) bool { return !slices.Contains(s.lacks, d) })
	}
	s.told, s.pulseAt = self, now.Add(pulseEvery)
	send(sv.host, s.link, p)
}

// Stats returns the present figures.
func (sv *Server) Stats() ServerStats {
	sv.stats.Leaves = len(slices.DeleteFunc(slices.Clone(sv.sessions), func(s *session) bool { return s.isLane }))
	return sv.stats
}

// Leaves describes the links, newest first.
func (sv *Server) Leaves() (leaves []api.Leaf) {
	now := sv.host.Now()
	for _, s := range slices.Backward(sv.sessions) {
		if s.origin.IsZero() || s.isLane {
			continue
		}
		l := api.Leaf{
			Name: s.peer.Name, Linked: true, Addr: s.peer.Addr, Epoch: s.want.epoch, PaceSeconds: s.want.pace.Seconds(),
			LinkedSeconds: now.Sub(s.upAt).Seconds(), SentBytes: sv.host.Departed(s.link),
		}
		keys, _ := share.Parse(s.peer.Share) // the handshake has checked it
		l.Share = api.Share{Read: keys.Read, Write: keys.Write}
		if s.want.age >= 0 {
			l.AgeSeconds = new((s.want.age + s.unconfirmedFor(now)).Seconds())
		}
		for _, code := range s.want.alarms {
			l.AlarmCodes = append(l.AlarmCodes, api.AlarmCode(code).Known())
		}
		leaves = append(leaves, l)
	}
	return leaves
}

// unconfirmedFor is how much the leaf's view may have aged since it gave its age. Pulses keep a level leaf's new, but only
// its next want shows that they have come.
func (s *session) unconfirmedFor(now time.Time) time.Duration {
	switch since := now.Sub(s.wantAt); {
	case !s.waiting || since > keepAliveEvery+pulseEvery:
		return since
	case s.feed.Lag() != Level:
		return min(since, now.Sub(s.confirmedAt))
	}
	return 0
}
