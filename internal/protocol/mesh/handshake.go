package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// LinkUp handles a new live link. The side that dialled says hello, and the
// other answers with its own hello, or with a goodbye that names other nodes.
// So two nodes are neighbours three round trips after a dial, TCP and TLS included.
func (m *Mesh) LinkUp(id host.Link, peer host.Peer) {
	now := m.host.Now()
	l := m.links[id]
	if peer.Dialled {
		m.noteReached(peer.Name)
	}
	if l == nil && peer.Dialled {
		m.host.Close(id) // a dial back, which has now done its work
		return
	}
	if l == nil {
		l = m.open(id, awaitingHello, now)
	} else {
		m.noteAnswer(l.target, peer.Name, m.credentialFault(peer) != 0 || peer.Name == m.cfg.Name || m.linkedTo(peer.Name), now)
		l.dialTook = now.Sub(l.since)
		l.roundTrip = m.roundTripOfDial(l)
	}

	fault := m.credentialFault(peer)
	if fault != 0 && !peer.Dialled && peer.Version != host.NoVersion {
		m.send(l, &goodbye{reason: fault, genesis: m.announced.genesis}) // it has no other way to learn this
	}
	redundant := peer.Dialled && (m.linkedTo(peer.Name) || !m.stillWants(l))
	if fault != 0 || peer.Name == m.cfg.Name || redundant {
		m.drop(l)
		return
	}

	l.peer = peer
	l.twoWay = peer.Dialled
	l.since = now
	if peer.Version == host.NoVersion {
		m.refuse(l, otherVersion, now)
		return
	}
	m.lastAnswer = now
	if !peer.Dialled {
		m.becomeHub()
		return
	}
	l.ownNeed = m.needFor(l, now)
	l.stage = awaitingAnswer
	m.sendHello(l, nil, now)
	isOpened := func(o *link) bool { return o.isOpened }
	if m.cfg.Open != nil && peer.Version >= host.Version12 && len(m.neighbours) == 0 && !slices.ContainsFunc(m.pending, isOpened) {
		l.isOpened = true
		m.cfg.Open(id)
	}
}

// roundTripOfDial estimates a round trip from how long a dial took to connect.
func (m *Mesh) roundTripOfDial(l *link) time.Duration {
	estimate := min(l.dialTook/2, maxRoundTrip) // TCP and TLS take a round trip each
	if m.roundTrip > 0 {
		// A dial that waited out a cut says nothing about the path. But if the last hello was as slow, the path has grown
		// long. The other end would then give up each link before its first heartbeat, were it not told.
		estimate = min(estimate, max(2*m.roundTrip, l.target.helloTook))
	}
	return estimate
}

func (m *Mesh) open(id host.Link, stage stage, now time.Time) *link {
	l := &link{id: id, stage: stage, since: now, sentSignatures: neverSent, sentFlow: neverSent}
	m.links[id] = l
	m.pending = append(m.pending, l)
	return l
}

func (m *Mesh) linkedTo(name string) bool {
	named := func(l *link) bool { return l.peer.Name == name }
	greeted := func(l *link) bool { return l.greeting() && named(l) }
	return slices.ContainsFunc(m.neighbours, named) || slices.ContainsFunc(m.pending, greeted)
}

func (m *Mesh) sendHello(l *link, referrals []record, now time.Time) {
	l.helloStatus = m.announced
	l.helloAt = now
	l.toldOfHubs = len(referrals)
	m.send(l, &hello{
		instance:  m.instance,
		addr:      m.cfg.Advertise,
		seenAs:    hostOf(l.peer.Addr),
		roundTrip: l.roundTrip,
		need:      l.ownNeed,
		status:    m.announced,
		referrals: referrals,
	})
}

func (m *Mesh) onHello(l *link, h *hello, now time.Time) {
	if m.foreign(h.status.genesis) {
		m.send(l, &goodbye{reason: otherSwarm})
		m.refuse(l, otherSwarm, now)
		return
	}
	m.learnOwnHost(h.seenAs)
	l.instance = h.instance
	l.addr = withHost(h.addr, hostOf(l.peer.Addr))
	if !l.peer.Dialled {
		l.roundTrip = min(h.roundTrip, maxRoundTrip)
	}
	l.depot = m.meet(l.peer.Name, l.addr, h.status, now)
	if l.depot == nil {
		m.drop(l)
		return
	}
	m.absorb(h.referrals, l.roundTrip, now)

	accepted := m.displaceRivals(l, now)
	if accepted {
		accepted = m.findRoom(l, h, now)
	}
	if !accepted {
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
	// A dialler sends nothing more while it waits for the answer, so a change since
	// its hello goes out here, still ahead of any other protocol's frame.
	if l.helloStatus != m.announced {
		m.send(l, &m.announced)
	}
	m.pending = without(m.pending, l)
	m.neighbours = append(m.neighbours, l)
	l.stage = established
	l.since = now
	l.status = h.status
	if l.bestTrip = l.roundTrip; l.peer.Dialled {
		l.bestTrip = now.Sub(l.helloAt)
		l.target.helloTook = l.bestTrip
	}
	l.depot.links++
	m.pause.vainSince = time.Time{}
	l.depot.resetBackOff()
	if m.shutOutBy.reason == certificateRevoked && m.shutOutBy.serial != l.peer.OwnSerial {
		m.shutOutBy = refusal{} // a link under the same certificate shows only that the peer has not heard
	}
	m.roundTrip = max(m.roundTrip, l.roundTrip)
	m.nextFill = now

	m.sendHeartbeat(l, now)
	oneWasAway := h.need != casual || !m.steady(now)
	if oneWasAway {
		m.send(l, m.gossipFor(l, now))
	}
	m.dialBackIfDue(l, now)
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
		ourDial := o != l && o.peer.Name == name && o.peer.Dialled
		sameProcess := o.greeting() || o.instance == l.instance
		// The estimate is too low if this path is much longer than the node's others.
		twoTrips := max(2*l.roundTrip, min(o.dialTook, 2*maxRoundTrip))
		return ourDial && sameProcess && now.Sub(o.since) < crossingTime+twoTrips
	}
	oursWouldWin := !l.peer.Dialled && m.cfg.Name < name
	if oursWouldWin && (slices.ContainsFunc(m.pending, crossed) || slices.ContainsFunc(m.neighbours, crossed)) {
		return false
	}
	m.dropIf(func(o *link) bool {
		switch {
		case o == l || o.peer.Name != name:
			return false
		case o.stage != established:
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
	switch {
	case g.reason == otherSwarm || m.foreign(g.status.genesis) || m.foreign(g.genesis):
		m.refuse(l, otherSwarm, now)
	case g.reason == noRoom:
		m.onNoRoom(l, g, now)
	default:
		if !m.shutOutBy.inForce(now) {
			m.pause.shutOutSince = now
		}
		m.shutOutBy = refusal{name: l.peer.Name, reason: g.reason, at: now, serial: l.peer.OwnSerial}
		if g.reason == nameRemoved && g.genesis == m.announced.genesis && !slices.Contains(m.removedAt, l.peer.Name) {
			m.removedAt = append(m.removedAt, l.peer.Name)
		}
		m.drop(l)
	}
}

func (m *Mesh) onNoRoom(l *link, g *goodbye, now time.Time) {
	m.drop(l)
	// The two differ if the address that we dialled was a seed.
	for _, d := range []*depot{m.meet(l.peer.Name, "", g.status, now), l.target} {
		if d != nil {
			d.nextDial = now.Add(m.jitter(retryFull))
			m.backOff(d, now)
		}
	}
	m.absorb(g.referrals, l.roundTrip, now)
	m.learnNewest(g.status, now)
	m.nextFill = now
}
