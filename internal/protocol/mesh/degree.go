package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// degrees says how many links to hubs a node keeps. Links from dial-only depots are
// counted apart, against hubLoad.share.
type degrees struct {
	want   int // dial while below this
	easy   int // accept a casual link while below this; shed slowly while above
	max    int // accept a wanted link while below this
	newest int // how many neighbours should be on the newest epoch
}

func (m *Mesh) degrees() degrees {
	if m.Reachable() {
		return degrees{want: wantDegree, easy: easyDegree, max: maxDegree, newest: wantNewest}
	}
	return degrees{want: hubsPerDepot, easy: hubsPerDepot + 1, max: 2 * hubsPerDepot, newest: hubsPerDepot - 1}
}

// need says how much the sender of a hello needs the link.
type need uint8

const (
	// casual: it has enough neighbours, and was only looking for a missing node.
	casual need = iota
	// wanted: it has too few neighbours.
	wanted
	// vital: it has no other way to the swarm. Such a link is never refused.
	vital
)

// toHub gives the neighbour the benefit of the doubt while it is first being dialled back.
func (l *link) toHub() bool { return l.status.isHub() && (l.twoWay || l.dialsBack <= trustedDialsBack) }

func (l *link) toProvenHub() bool { return l.status.isHub() && l.twoWay }
func (l *link) toDialOnly() bool  { return !l.status.isHub() }

// mayBeOnlyWayOut reports whether the neighbour is a hub for some, but perhaps not for this node. Its
// other neighbours may then all be behind the same NAT, which it cannot tell. So neither end gives up the link.
func (l *link) mayBeOnlyWayOut() bool { return l.status.isHub() && !l.twoWay }

// lasting reports whether the link leads to a hub that has not asked this node to move.
func (l *link) lasting() bool { return l.toHub() && !l.askedToMove }

// steady reports whether this node has been with the majority for some time.
func (m *Mesh) steady(now time.Time) bool {
	return m.lease.holds(now) && now.Sub(m.lease.regained) > healTime
}

// stranded reports whether this node has no neighbours, or only some that are cut off
// with it, such as two depots behind one NAT.
func (m *Mesh) stranded(now time.Time) bool { return len(m.neighbours) == 0 || !m.lease.holds(now) }

// onNewest counts the neighbours that are on the newest epoch.
func (m *Mesh) onNewest() int {
	return countLinks(m.neighbours, func(l *link) bool { return l.status.epoch == m.announced.newest })
}

// needFor is what to say in the hello on a link that this node has dialled.
func (m *Mesh) needFor(l *link, now time.Time) need {
	switch {
	case m.stranded(now) && !slices.ContainsFunc(m.pending, (*link).greeting):
		return vital
	case l.probe && m.steady(now):
		return casual
	}
	return wanted
}

// stillWants reports whether a dial that has just connected is still of use.
// After a heal, many that were stuck connect together.
func (m *Mesh) stillWants(l *link) bool {
	limits := m.degrees()
	degree := countLinks(m.neighbours, (*link).lasting) + countLinks(m.pending, (*link).greeting)
	lacksNewest := m.onNewest() < limits.newest && degree < limits.max+limits.newest
	return l.probe || degree < limits.want || lacksNewest
}

// findRoom reports whether l may become a neighbour. The only link that is ever
// given up for it is to a node on an old epoch, and only for one that live sync needs.
func (m *Mesh) findRoom(l *link, h *hello, now time.Time) bool {
	if h.need == vital || l.ownNeed == vital {
		return true
	}
	if !h.status.isHub() {
		return countLinks(m.neighbours, (*link).toDialOnly) < m.load.share
	}
	limits := m.degrees()
	limit := limits.max
	if !l.peer.Dialled && h.need == casual && m.steady(now) {
		limit = limits.easy
	}
	if countLinks(m.neighbours, (*link).lasting) < limit {
		return true
	}

	newest := m.announced.newest.Number
	if h.status.epoch.Number < newest || m.onNewest() >= limits.newest {
		return false
	}
	behind := slices.IndexFunc(m.neighbours, func(o *link) bool {
		return o.toProvenHub() && o.wellConnected() && o.status.epoch.Number < newest
	})
	if behind < 0 {
		return false
	}
	m.dismiss(m.neighbours[behind], now)
	return true
}

// wellConnected reports whether the neighbour has enough links to be a way to the whole swarm.
func (l *link) wellConnected() bool { return l.degree >= wantDegree }

// balance moves load off crowded hubs, and sheds links that nobody needs.
//
// A crowded hub never hangs up, since it cannot know whether a neighbour has anywhere
// else to go. It asks some to move, and each leaves once it has another way to the swarm.
func (m *Mesh) balance(now time.Time) {
	limit := maxDegree
	if m.onNewest() < len(m.neighbours) {
		limit += roomForReturns
	}
	m.askToMove((*link).toProvenHub, limit)
	m.askToMove((*link).mayBeOnlyWayOut, len(m.neighbours))
	m.askToMove((*link).toDialOnly, m.load.share)

	hasAnotherWay := slices.ContainsFunc(m.neighbours, func(l *link) bool {
		return l.lasting() && !l.askingToMove && l.wellConnected()
	})
	if hasAnotherWay {
		for _, l := range slices.Clone(m.neighbours) {
			if l.askedToMove && l.stage == established {
				m.dismiss(l, now)
			}
		}
	}
	m.trim(now)
}

// askToMove marks as many links of one kind as there are beyond the limit. It takes the
// oldest, because the youngest may be what joins two halves of the swarm.
func (m *Mesh) askToMove(ofKind func(*link) bool, limit int) {
	excess := countLinks(m.neighbours, ofKind) - limit
	for _, l := range m.neighbours {
		if ofKind(l) {
			l.askingToMove = excess > 0
			excess--
		}
	}
}

// trim sheds the oldest surplus link to a hub on the same epoch that can spare it.
func (m *Mesh) trim(now time.Time) {
	inStep := func(l *link) bool { return l.lasting() && l.status.epoch == m.self.Epoch }
	if now.Before(m.nextTrim) || countLinks(m.neighbours, inStep) <= m.degrees().easy {
		return
	}
	// In a storm every link has runs on their way, and a new source would have to spell out every key again. See journal 201.
	if slices.ContainsFunc(m.neighbours, func(l *link) bool { return l.toHub() && l.status.state == api.StateRejoining }) || m.self.State == api.StateRejoining {
		return
	}
	m.nextTrim = now.Add(m.jitter(trimEvery))
	// No hub depends on a link from a dial-only depot.
	spare := slices.IndexFunc(m.neighbours, func(l *link) bool {
		return inStep(l) && !l.mayBeOnlyWayOut() && (l.hasSurplus || !m.Reachable())
	})
	if spare >= 0 {
		m.dismiss(m.neighbours[spare], now)
	}
}
