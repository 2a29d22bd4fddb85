package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// LinkUp handles a new live link. The side that dialled says hello, and the
// other answers with its own hello, or with a goodbye that names other nodes.
func (m *Mesh) LinkUp(id host.Link, peer host.Peer) {
	now := m.host.Now()
	l := m.links[id]
	if l == nil {
		if peer.Dialled {
			return // given up already
		}
		l = m.open(id, now)
	}
	if l.target != nil {
		l.target.answersAs = peer.Name
		l.roundTrip = min(now.Sub(l.since)/2, maxRoundTrip) // TCP and TLS take a round trip each
		// A dial that waited out a cut says nothing about the path.
		if m.roundTrip > 0 {
			l.roundTrip = min(l.roundTrip, 2*m.roundTrip)
		}
	}
	redundant := peer.Dialled && (m.linkedTo(peer.Name) || !m.stillWants(l))
	if !peer.Dialled && !m.credentialStands(peer) {
		m.send(l, &goodbye{reason: shutOut}) // it has no other way to learn this
	}
	if peer.Name == m.cfg.Name || !m.credentialStands(peer) || redundant {
		m.drop(l)
		return
	}
	l.peer, l.since, m.lastAnswer = peer, now, now
	if peer.Dialled {
		m.sendHello(l, nil, now)
	}
}

func (m *Mesh) open(id host.Link, now time.Time) *link {
	l := &link{id: id, since: now, sentRoll: -1}
	m.links[id] = l
	m.pending = append(m.pending, l)
	return l
}

func (m *Mesh) linkedTo(name string) bool {
	return slices.ContainsFunc(m.neighbours, func(l *link) bool { return l.peer.Name == name }) ||
		slices.ContainsFunc(m.pending, func(l *link) bool { return l.greeting() && l.peer.Name == name })
}

func (m *Mesh) sendHello(l *link, referrals []record, now time.Time) {
	l.status = m.announced // see promote
	m.send(l, &hello{
		version: protocolVersion, instance: m.instance,
		addr: m.cfg.Advertise, seenAs: hostOf(l.peer.Addr), roundTrip: l.roundTrip,
		casual:    (l.probe && m.steady(now)) || !l.peer.Dialled,
		status:    m.announced,
		referrals: referrals,
	})
}

func (m *Mesh) onHello(l *link, h *hello, now time.Time) {
	if why := m.objection(h); why != 0 {
		m.send(l, &goodbye{reason: why})
		m.refuse(l, why, now)
		return
	}
	m.learnOwnHost(h.seenAs)
	l.instance, l.addr = h.instance, withHost(h.addr, hostOf(l.peer.Addr))
	if !l.peer.Dialled {
		l.roundTrip = min(h.roundTrip, maxRoundTrip)
	}
	if l.depot = m.meet(l.peer.Name, l.addr, h.status, now); l.depot == nil {
		m.drop(l)
		return
	}
	m.absorb(h.referrals, l.roundTrip, now)
	if !m.displaceRivals(l, now) || !m.findRoom(l, h, now) {
		m.dismiss(l, now)
		m.learnNewest(h.status, now)
		return
	}
	if !l.peer.Dialled {
		m.sendHello(l, m.referrals(now), now)
	}
	m.promote(l, h, now)
}

// promote makes a neighbour of a link on which both hellos have been sent.
func (m *Mesh) promote(l *link, h *hello, now time.Time) {
	// Until now l.status has held what our hello said. A dialler may send
	// nothing while it waits, so a change since then goes out here, still
	// ahead of any other protocol's frame.
	if l.status != m.announced {
		m.send(l, &m.announced)
	}
	m.pending = without(m.pending, l)
	m.neighbours = append(m.neighbours, l)
	l.neighbour, l.since, l.status, l.bestTrip = true, now, h.status, l.roundTrip
	l.depot.links++
	m.roundTrip = max(m.roundTrip, l.roundTrip)
	m.nextDial = now
	m.sendBeat(l, now)
	if !h.casual || !m.steady(now) {
		m.send(l, m.newsFor(l, now)) // one of the two has been away
	}
	m.learnNewest(h.status, now)
	m.log.Debug("neighbour up", "peer", l.peer.Name, "epoch", l.status.epoch)
	m.observer.NeighbourChanged(l.describe())
}

// displaceRivals settles which link to a peer stays: it either drops the others
// and returns true, or returns false. Both ends reach the same answer.
//
// A node dials only when it has no link, so a new link beats an old one, unless
// the two nodes dialled each other at once; then the lesser name's dial wins.
func (m *Mesh) displaceRivals(l *link, now time.Time) bool {
	name := l.peer.Name
	crossed := func(o *link) bool {
		return o != l && o.peer.Name == name && o.peer.Dialled && (o.greeting() || o.instance == l.instance) &&
			now.Sub(o.since) < time.Second+2*l.roundTrip
	}
	if !l.peer.Dialled && m.cfg.Name < name &&
		(slices.ContainsFunc(m.pending, crossed) || slices.ContainsFunc(m.neighbours, crossed)) {
		return false
	}
	m.dropIf(func(o *link) bool {
		switch {
		case o == l || o.peer.Name != name:
			return false
		case !o.neighbour:
			return o.greeting()
		case o.instance == l.instance:
			return true
		}
		// Another instance at the same address is a restart. But one that comes
		// back after being replaced is a live clone: keep both, or they would
		// oust each other for ever.
		restarted := o.addr == l.addr && l.instance != l.depot.replacedInstance
		if restarted {
			l.depot.replacedInstance = o.instance
		}
		return restarted
	})
	return true
}

// dismiss ends a link politely, and tells the peer whom else to try.
func (m *Mesh) dismiss(l *link, now time.Time) {
	m.send(l, &goodbye{reason: noRoom, status: m.announced, referrals: m.referrals(now)})
	l.depot.nextDial = now.Add(m.jitter(retryFull))
	m.drop(l)
}

func (m *Mesh) onGoodbye(l *link, g *goodbye, now time.Time) {
	if g.reason == noRoom && m.foreign(g.status) {
		g.reason = otherSwarm
	}
	if g.reason == shutOut {
		m.turnedAway = refusal{l.peer.Name, shutOut, now}
		m.drop(l)
		return
	}
	if g.reason != noRoom {
		m.refuse(l, g.reason, now)
		return
	}
	again := now.Add(m.jitter(retryFull))
	if l.target != nil {
		l.target.nextDial = again
	}
	if d := m.meet(l.peer.Name, "", g.status, now); d != nil {
		d.nextDial = again
	}
	m.drop(l)
	m.absorb(g.referrals, l.roundTrip, now)
	m.learnNewest(g.status, now)
	m.nextDial = now
}
