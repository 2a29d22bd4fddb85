package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// stage is how far a link has come. One that this node dials goes from dialling through
// awaitingAnswer to established, and one that it accepts from awaitingHello to established.
type stage uint8

const (
	dialling       stage = iota // no connection yet
	awaitingAnswer              // this node has said hello
	awaitingHello               // the peer has dialled, and has yet to speak
	established                 // the peer is a neighbour
	ended                       // the mesh has forgotten the link
)

// neverSent is a link's sentSignatures until it has been sent any.
const neverSent = -1

// link is a live link at any stage.
type link struct {
	id    host.Link
	stage stage
	since time.Time // when the present stage began
	heard time.Time // when the last frame came
	peer  host.Peer // zero while dialling

	// If this node dialled.
	target   *depot
	probe    bool // to find a missing node, not for want of neighbours
	ownNeed  need
	isOpened bool // see [Config.Open]
	dialTook time.Duration

	// What this node has sent.
	helloStatus    status
	helloAt        time.Time
	sentSignatures int       // the lease's revision when its bitmap was last sent
	sentFlow       int       // and the flow's
	nextWallClock  time.Time // when a heartbeat should next carry the time of day
	sentSure       bool      // what the last of those said of it
	sentSetting    clockSetting
	sentAlarms     alarmSet
	sentAlarmTable alarmTable
	toldOfHubs     int // how many this node knew of when it last named some
	nextDialBack   time.Time
	dialsBack      int
	twoWay         bool // this node has dialled the neighbour: by this link, or while it stood
	askingToMove   bool // this node is crowded, and would like the neighbour to leave

	// What the neighbour has said.
	depot         *depot
	addr          string
	instance      uint64
	status        status
	alarms        alarmSet
	alarmTable    alarmTable
	degree        int
	hasSurplus    bool // it has more links to hubs than it wants
	askedToMove   bool // it is crowded, and would like this node to leave
	heardMajority time.Time
	waiting       *slowWord
	timeOfDay     time.Time     // on its wall clock, when this node started
	clockError    time.Duration // see [Neighbour.ClockError]
	clockRight    bool          // its own neighbours bore that out
	clockSure     bool          // see [Config.ClockSure]
	setting       clockSetting
	started       time.Time     // see [Neighbour.Started]
	heartbeatSent time.Duration // on its clock, of the last heartbeat
	heartbeatAt   time.Time     // when that came

	roundTrip time.Duration // smoothed
	bestTrip  time.Duration // the path alone, without queues or a busy core
	lastTrip  time.Duration // the latest sample: no frame just read is older
}

func (l *link) describe() Neighbour {
	n := Neighbour{
		Link:      l.id,
		Name:      l.peer.Name,
		Addr:      l.addr,
		Epoch:     l.status.epoch,
		State:     l.status.state,
		Joining:   l.status.joining,
		Reachable: l.toHub(),
		Version:   l.peer.Version,
	}
	if !n.Joining {
		n.HeardMajority = l.heardMajority
	}
	return n
}

func (l *link) greeting() bool { return l.stage == awaitingAnswer }

// send returns the size of the frame.
func (m *Mesh) send(l *link, msg message) int {
	body := msg.appendTo(nil)
	m.host.Send(l.id, host.Frame{Topic: host.TopicMesh, Body: body})
	return len(body)
}

// AllSilent reports that every neighbour is overdue. That is the first sign of a cut, seconds before a link is given up, and may be false.
func (m *Mesh) AllSilent() bool {
	limit := heartbeatEvery * 3 / 2
	if len(m.neighbours) >= wantDegree/2 { // their heartbeats are not in step
		limit = heartbeatEvery / 2
	}
	return len(m.neighbours) > 0 && !slices.ContainsFunc(m.neighbours, func(l *link) bool { return m.host.Quiet(l.id) <= limit })
}

// Heard notes that a frame of another protocol came on the link. Heartbeats
// queue behind such frames, so without this a busy link could seem silent.
func (m *Mesh) Heard(id host.Link) {
	if l := m.links[id]; l != nil {
		l.heard = m.host.Now()
	}
}

// IsNeighbour reports whether other protocols may use a link.
func (m *Mesh) IsNeighbour(id host.Link) bool {
	l := m.links[id]
	return l != nil && l.stage == established
}

// LinkDown handles the end of a link or a dial. It ignores other protocols'.
func (m *Mesh) LinkDown(id host.Link) {
	if l := m.links[id]; l != nil {
		m.suspect(l)
		m.forget(l)
	}
}

// suspect notes that a neighbour went without a goodbye.
func (m *Mesh) suspect(l *link) {
	if l.stage != established {
		return
	}
	l.depot.lost = m.host.Now()
	if l.toHub() {
		// The network has changed, and the other hubs' shares have grown.
		for _, d := range slices.Concat(m.directory.all, m.directory.seeds) {
			d.resetBackOff()
		}
	}
}

func (m *Mesh) drop(l *link) {
	if l.stage != ended {
		m.host.Close(l.id)
		m.forget(l)
	}
}

// dropIf drops each link for which bad is true.
func (m *Mesh) dropIf(bad func(*link) bool) {
	for _, l := range slices.Concat(m.pending, m.neighbours) {
		if l.stage != ended && bad(l) {
			m.drop(l)
		}
	}
}

func (m *Mesh) forget(l *link) {
	was := l.stage
	l.stage = ended
	delete(m.links, l.id)
	if was == dialling {
		m.backOff(l.target, m.host.Now())
	}
	if was != established {
		m.pending = without(m.pending, l)
		return
	}
	m.neighbours = without(m.neighbours, l)
	l.depot.links--
	m.pause.vainSince = time.Time{}
	if l.depot.links < 0 {
		panic("mesh: more links to " + l.peer.Name + " have ended than were made")
	}
	m.log.Debug("neighbour down", "peer", l.peer.Name)
	m.observer.NeighbourDown(l.id)
}

func without(links []*link, l *link) []*link {
	return slices.DeleteFunc(links, func(o *link) bool { return o == l })
}

func (m *Mesh) dropSilent(now time.Time) {
	m.dropIf(func(l *link) bool {
		if l.stage == dialling { // the host ends a dial that makes no progress
			return false
		} else if l.stage != established {
			return now.Sub(l.since) > helloTimeout+2*l.dialTook
		}
		// Part of a frame is a sign of life too. Otherwise a frame that takes longer than
		// the limit would be asked for again on each new link, and never arrive.
		limit := silenceLimit + silentTrips*l.roundTrip
		silent := now.Sub(l.heard) > limit && m.host.Quiet(l.id) > limit
		if silent {
			m.suspect(l)
		}
		return silent
	})
}

// excuseOwnStall keeps a node that was paused or starved from blaming its
// neighbours, whose frames may be waiting to be read.
func (m *Mesh) excuseOwnStall(now time.Time) {
	stall := now.Sub(m.lastTick) - heartbeatEvery
	m.lastTick = now
	if stall <= 0 {
		return
	}
	for _, l := range m.neighbours {
		l.heard = earlier(l.heard.Add(stall), now)
	}
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (m *Mesh) sendHeartbeats(now time.Time) {
	if len(m.neighbours) > 0 {
		m.roundTrip = 0
	}
	for _, l := range m.neighbours {
		m.roundTrip = max(m.roundTrip, l.roundTrip)
		m.sendHeartbeat(l, now)
	}
	m.observer.NoteHeartbeat()
}

func (m *Mesh) sendHeartbeat(l *link, now time.Time) {
	h := heartbeat{
		sent:       now.Sub(m.started),
		degree:     len(m.neighbours),
		hasSurplus: countLinks(m.neighbours, (*link).lasting) > m.degrees().want && !l.mayBeOnlyWayOut(),
		pleaseMove: l.askingToMove,
		lag:        m.self.Lag,
		lease:      m.reportTo(l, &m.lease, &l.sentSignatures, now),
	}
	if !l.heartbeatAt.IsZero() {
		h.echo = l.heartbeatSent + now.Sub(l.heartbeatAt)
	}
	wall := m.cfg.Wall()
	setting := clockSetting{atStart: wall.Round(0).Add(-h.sent)}
	if m.cfg.ClockCorrection != nil {
		setting.correction = m.cfg.ClockCorrection()
	}
	if m.cfg.ClockLeaps != nil && l.peer.Version >= host.Version12 {
		setting.leaps = m.cfg.ClockLeaps()
	}
	if sure := m.cfg.ClockSure != nil && m.cfg.ClockSure(); sure != l.sentSure || setting.differs(l.sentSetting) || !now.Before(l.nextWallClock) {
		h.wallClock, h.clockSure, l.sentSure = wall, sure, sure
		h.correction, h.leaps, l.sentSetting = setting.correction, setting.leaps, setting
		h.clockRight = m.cfg.ClockRight != nil && m.cfg.ClockRight()
		l.nextWallClock = now.Add(wallClockEvery)
	}
	m.reportFlow(l, &h, now)
	m.tellAlarms(l)
	m.send(l, &h)
}

// clockSetting stays the same while a node's clock just runs. Neighbours are told at once if it changes.
type clockSetting struct {
	atStart    time.Time     // see [Neighbour.ClockAtStart]
	correction time.Duration // see [Config.ClockCorrection]
	leaps      string        // see [Config.ClockLeaps]
}

func (s clockSetting) differs(other clockSetting) bool {
	return s.atStart.Sub(other.atStart).Abs() > time.Second || (s.correction-other.correction).Abs() > time.Second || s.leaps != other.leaps
}

// reportTo leaves out signatures that the neighbour has been sent already, or cannot read.
func (m *Mesh) reportTo(l *link, q *lease, sent *int, now time.Time) leaseReport {
	r := q.report(now)
	if *sent == q.revision || l.status.voters != m.announced.voters {
		r.signed = nil
	}
	*sent = q.revision
	return r
}

func (m *Mesh) onHeartbeat(l *link, h *heartbeat, now time.Time) {
	l.heartbeatSent = h.sent
	l.heartbeatAt = now
	l.degree = h.degree
	l.hasSurplus = h.hasSurplus
	l.askedToMove = h.pleaseMove
	l.depot.sighting = sighting{profile: l.status.profile(), lag: h.lag, alarms: l.alarms, heard: now}
	l.depot.noteAlarms(l.alarms, now)

	// The heartbeat left after the neighbour had read what it echoes, or else our hello.
	// Everything in it is dated from then, which can only make it seem older than it is.
	notBefore := l.helloAt
	if h.echo > 0 {
		l.sampleRoundTrip(max(0, now.Sub(m.started)-h.echo))
		notBefore = now.Add(-l.lastTrip)
	}
	if h.lease.heardMajority {
		l.heardMajority = later(l.heardMajority, notBefore.Add(-h.lease.majorityAge))
	}
	if !h.wallClock.IsZero() && now.Sub(notBefore) <= maxRoundTrip {
		l.clockError = now.Sub(notBefore) / 2
		l.timeOfDay = h.wallClock.Add(l.clockError - now.Sub(m.started))
		l.clockRight, l.clockSure = h.clockRight, h.clockSure
		l.setting, l.started = clockSetting{h.wallClock.Add(-h.sent), h.correction, h.leaps}, now.Add(-l.clockError-h.sent)
	}
	m.renewLease(l, h, notBefore, now)
}

func (l *link) sampleRoundTrip(sample time.Duration) {
	if l.lastTrip == 0 && !l.peer.Dialled { // it had only the dialler's guess, which goes by paths that may have changed
		l.bestTrip = sample
	}
	l.lastTrip = sample
	l.bestTrip = min(l.bestTrip, sample)
	// One stall must not stretch every limit, so a sample counts as at most about twice the estimate.
	bounded := min(sample, 2*l.roundTrip+100*time.Millisecond, maxRoundTrip)
	l.roundTrip += (bounded - l.roundTrip) / 8
}

// renewLease takes in what a neighbour says of the majority, in a heartbeat made after notBefore.
func (m *Mesh) renewLease(l *link, h *heartbeat, notBefore, now time.Time) {
	if l.lastTrip > m.pace().duration {
		return // held up by a cut or a pause: it says nothing about the present
	}
	if l.status.stuck {
		return // those whom it hears are out of this node's reach, for their changes stop there
	}
	held := m.lease.holds(now)
	m.lease.heardAnyone = now
	m.takeWord(l, h.lease, notBefore, now)
	m.renewFlow(l, h, notBefore, now)
	if !held && m.lease.holds(now) {
		m.lease.resumed = now
		m.nextHeartbeat = now // those behind this node are waiting for the same word
	}
}

func (m *Mesh) takeReport(l *link, q *lease, report leaseReport, notBefore, now time.Time) {
	pace := m.pace()
	report.proofAge += max(0, l.lastTrip-l.roundTrip)
	switch {
	case l.status.voters == m.announced.voters:
		q.merge(report, notBefore, now, pace)
	case l.status.epoch.Number > m.self.Epoch.Number:
		q.borrow(report, notBefore, now, pace)
	}
}

// signFor signs a lease in the name of a neighbour that has just been heard.
func (m *Mesh) signFor(l *link, q *lease, notBefore, now time.Time) {
	if !l.status.joining {
		q.sign(epoch.Seat(q.voters, l.peer.Name), notBefore, now, m.pace())
	}
}
