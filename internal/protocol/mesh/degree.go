package mesh

import (
	"slices"
	"time"
)

// How many neighbours a node has. The gaps between these are what keeps links
// still: nobody dials above the first, and nobody drops at or below the second.
const (
	wantDegree = 8  // dial while below this
	easyDegree = 12 // accept anyone while below this; shed slowly while above
	maxDegree  = 16 // the rest is room for nodes in need
	wantNewest = 4  // of the neighbours, how many should be on the newest epoch

	trimEvery = 4 * time.Second
	// settleTime is how long nothing is shed after this node or a neighbour has swapped. Links
	// between epochs then become surplus all at once, just as they begin to carry a backlog.
	settleTime = 45 * time.Second
	// healTime is how long after regaining a majority a node takes all the
	// links that it is offered, so that two halves are joined by many.
	healTime = 10 * time.Second
)

// steady reports whether this node has been with the majority for some time.
func (m *Mesh) steady(now time.Time) bool {
	return m.roll.holds(now) && now.Sub(m.roll.regained) > healTime
}

// onNewest counts the neighbours that are on the newest epoch.
func (m *Mesh) onNewest() (n int) {
	for _, l := range m.neighbours {
		if l.status.epoch == m.announced.newest {
			n++
		}
	}
	return n
}

// stillWants reports whether a dial that has just connected is still of use.
// After a heal, many that were stuck connect together.
func (m *Mesh) stillWants(l *link) bool {
	degree := len(m.neighbours)
	for _, o := range m.pending {
		if o.greeting() {
			degree++
		}
	}
	return l.probe || degree < wantDegree || m.onNewest() < wantNewest && degree < maxDegree+wantNewest
}

// findRoom reports whether l may become a neighbour. The only link that is
// ever given up for it is a laggard's, and only for one that live sync needs.
func (m *Mesh) findRoom(l *link, h *hello, now time.Time) bool {
	limit := maxDegree
	if !l.peer.Dialled && h.casual && m.steady(now) {
		limit = easyDegree
	}
	if len(m.neighbours) < limit {
		return true
	}
	newest := m.announced.newest
	if h.status.epoch.Number < newest.Number || m.onNewest() >= wantNewest {
		return false
	}
	i := slices.IndexFunc(m.neighbours, func(o *link) bool { return o.status.epoch.Number < newest.Number })
	if i >= 0 {
		m.dismiss(m.neighbours[i], now)
	}
	return i >= 0
}

// trim sheds one surplus link to a node on the same epoch that can spare it.
// The oldest goes, because the youngest may be what joins two halves.
func (m *Mesh) trim(now time.Time) {
	if len(m.neighbours) <= easyDegree || now.Before(m.nextTrim) {
		return
	}
	m.nextTrim = now.Add(m.jitter(trimEvery))
	var spare *link
	peers := 0
	for _, l := range m.neighbours {
		if l.status.epoch == m.self.Epoch {
			if peers++; spare == nil && l.degree > wantDegree {
				spare = l
			}
		}
	}
	if peers > easyDegree && spare != nil {
		m.dismiss(spare, now)
	}
}
