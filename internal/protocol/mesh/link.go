package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	beatEvery = 500 * time.Millisecond
	// A link is dropped after this much silence plus silentTrips round trips:
	// enough for TCP to lose one packet twice.
	silenceLimit = 4 * time.Second
	silentTrips  = 4
	// handshakeLimit ends a link that has not become a neighbour.
	handshakeLimit = 15 * time.Second
	maxRoundTrip   = 5 * time.Second
)

// link is a live link at any stage: dialling, greeting, or a neighbour.
type link struct {
	id        host.Link
	target    *depot    // whom this node dialled; nil if it was dialled
	probe     bool      // dialled to find the missing, not for want of neighbours
	peer      host.Peer // zero until the link is up
	neighbour bool
	since     time.Time // start of the present stage
	heard     time.Time

	// What a neighbour has said.
	depot    *depot
	addr     string
	instance uint64
	status   status
	degree   int
	beatSent time.Duration // of its last beat, which came at beatAt

	beatAt    time.Time
	roundTrip time.Duration // smoothed
	bestTrip  time.Duration // the path alone, without queues or a busy core
	lastTrip  time.Duration // the latest sample: no frame just read is older
	sentRoll  int           // the roll's revision when its bitmap was last sent
}

func (l *link) describe() Neighbour { return Neighbour{l.id, l.peer.Name, l.addr, l.status.epoch} }

// greeting reports whether this node has sent its hello and awaits the answer.
func (l *link) greeting() bool { return l.peer.Dialled && !l.neighbour }

func (m *Mesh) send(l *link, msg message) int {
	body := msg.appendTo(nil)
	m.host.Send(l.id, host.Frame{Topic: host.TopicMesh, Body: body})
	return len(body)
}

// Heard notes that a frame of another protocol came on the link. Heartbeats
// queue behind such frames, so without this a busy link could seem silent.
func (m *Mesh) Heard(id host.Link) {
	if l := m.links[id]; l != nil {
		l.heard = m.host.Now()
	}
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
	if l.neighbour {
		l.depot.lost = m.host.Now()
	}
}

func (m *Mesh) drop(l *link) {
	if m.links[l.id] != nil {
		m.host.Close(l.id)
		m.forget(l)
	}
}

// dropIf drops each link for which bad is true.
func (m *Mesh) dropIf(bad func(*link) bool) {
	for _, l := range slices.Concat(m.pending, m.neighbours) {
		if bad(l) {
			m.drop(l)
		}
	}
}

func (m *Mesh) forget(l *link) {
	delete(m.links, l.id)
	if !l.neighbour {
		m.pending = without(m.pending, l)
		return
	}
	m.neighbours = without(m.neighbours, l)
	l.depot.links--
	m.log.Debug("neighbour down", "peer", l.peer.Name)
	m.observer.NeighbourDown(l.id)
}

func without(links []*link, l *link) []*link {
	return slices.DeleteFunc(links, func(o *link) bool { return o == l })
}

func (m *Mesh) dropSilent(now time.Time) {
	m.dropIf(func(l *link) bool {
		if !l.neighbour {
			return now.Sub(l.since) > handshakeLimit
		}
		silent := now.Sub(l.heard) > silenceLimit+silentTrips*l.roundTrip
		if silent {
			m.suspect(l)
		}
		return silent
	})
}

// excuseOwnStall keeps a node that was paused or starved from blaming its
// neighbours, whose frames may be waiting to be read.
func (m *Mesh) excuseOwnStall(now time.Time) {
	stall := now.Sub(m.lastTick) - beatEvery
	m.lastTick = now
	if stall <= 0 {
		return
	}
	for _, l := range m.neighbours {
		if l.heard = l.heard.Add(stall); l.heard.After(now) {
			l.heard = now
		}
	}
}

func (m *Mesh) beatAll(now time.Time) {
	if len(m.neighbours) > 0 {
		m.roundTrip = 0
	}
	for _, l := range m.neighbours {
		m.roundTrip = max(m.roundTrip, l.roundTrip)
		m.sendBeat(l, now)
	}
}

func (m *Mesh) sendBeat(l *link, now time.Time) {
	b := beat{
		sent:   now.Sub(m.started),
		degree: len(m.neighbours),
		lag:    m.self.Lag,
		call:   m.roll.report(now),
	}
	if !l.beatAt.IsZero() {
		b.echo = l.beatSent + now.Sub(l.beatAt)
	}
	if l.sentRoll == m.roll.revision || l.status.voters != m.announced.voters {
		b.call.signed = nil
	}
	l.sentRoll = m.roll.revision
	m.send(l, &b)
}

func (m *Mesh) onBeat(l *link, b *beat, now time.Time) {
	l.beatSent, l.beatAt, l.degree = b.sent, now, b.degree
	if b.echo > 0 {
		l.lastTrip = max(0, now.Sub(m.started)-b.echo)
		l.bestTrip = min(l.bestTrip, l.lastTrip)
		// One stall must not stretch every limit, so a sample can only double the estimate.
		l.roundTrip += (min(l.lastTrip, 2*l.roundTrip+100*time.Millisecond, maxRoundTrip) - l.roundTrip) / 8
	}
	l.depot.sighting = sighting{l.status.epoch.Number, l.status.state, b.lag, now}

	pace := m.pace()
	if l.lastTrip > pace.window {
		return // held up by a cut or a pause: it says nothing about the present
	}
	held := m.roll.holds(now)
	b.call.proofAge += max(0, l.lastTrip-l.roundTrip)
	switch {
	case l.status.voters == m.announced.voters:
		m.roll.merge(b.call, now, pace)
	case l.status.epoch.Number > m.self.Epoch.Number:
		m.roll.borrow(b.call, now, pace)
	}
	m.roll.sign(epoch.Seat(m.roll.voters, l.peer.Name), now, pace)
	if !held && m.roll.holds(now) {
		m.nextBeat = now // those behind this node are waiting for the same news
	}
}
