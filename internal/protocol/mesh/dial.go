package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// dialTimeout is how long a dial is counted on. It is left running after that,
// but TCP backs off, so only a fresh dial finds a healed path at once. A node
// with no neighbour has nothing better to do, however slow its path.
func (m *Mesh) dialTimeout() time.Duration {
	if len(m.neighbours) == 0 {
		return retryDial
	}
	return retryDial + 2*m.roundTrip
}

// fill dials for the neighbours that this node lacks.
func (m *Mesh) fill(now time.Time) {
	limits := m.degrees()
	underWay := countLinks(m.pending, func(l *link) bool {
		return l.target != nil && !l.probe && now.Sub(l.since) < m.dialTimeout()
	})
	// lack is how many more neighbours of any kind are wanted, and dials how many to start.
	lack := limits.want - countLinks(m.neighbours, (*link).lasting) - underWay
	dials := lack
	if now.After(m.rolloutEnds) {
		dials = max(dials, limits.newest-m.onNewest()-underWay)
	}
	if now.Sub(m.lastAnswer) > outageAfter {
		dials = min(dials, outageDials-underWay)
	}
	if dials = m.allowDials(dials, m.pause.lastFill, now); dials <= 0 {
		return
	}

	c := m.takeCensus(now)
	// If the newest epoch is rare, its holders have no room for all who lag.
	holdersHaveRoom := c.holderCount*wantDegree >= c.hubCount
	if m.self.Epoch == m.announced.newest || holdersHaveRoom {
		started := m.dialSome(c.holders, dials, now)
		dials -= started
		lack -= started
	}
	dials = min(dials, lack)

	// Nobody knows which side of a heal it will be, so a node that is alone
	// draws from all the hubs. Otherwise those in touch are the better bet.
	choices := [][]*depot{c.presentHubs, c.missingHubs}
	if len(m.neighbours) == 0 {
		choices = [][]*depot{slices.Concat(c.presentHubs, c.missingHubs)}
	}
	if m.stranded(now) {
		choices = append(choices, c.others)
	}
	for _, group := range choices {
		dials -= m.dialSome(group, dials, now)
	}
}

// dialSome dials up to n of a group, drawn at random, and says how many.
func (m *Mesh) dialSome(group []*depot, n int, now time.Time) int {
	justDialled := func(d *depot) bool { return now.Before(d.nextDial) }
	chosen := pick(m, slices.DeleteFunc(group, justDialled), n)
	for _, d := range chosen {
		m.dial(d, false, now)
	}
	return len(chosen)
}

// probe looks for the missing, however well connected this node is.
//
// It dials with a chance of missing/present each time, so that each missing
// node is tried about once a second by the whole swarm: a lone node is not
// stampeded when it returns, while two halves are tried by nearly everyone. In
// a large swarm it takes a minute to know who is missing, so till then a node
// tries the neighbours that it lost itself. Depots that seemed dial-only are tried
// too, since one may have been lost before anybody had dialled it back.
func (m *Mesh) probe(now time.Time) {
	if m.allowDials(1, m.pause.lastProbe, now) == 0 {
		return
	}
	c := m.takeCensus(now)
	group := c.lost
	if m.host.Rand().IntN(c.presentCount+1) < len(c.missing) {
		group = c.missing
	}
	if m.stranded(now) && len(c.dialable) > 0 {
		// Most of the missing may be behind NAT, so these are tried in turn.
		group = []*depot{slices.MinFunc(c.dialable, func(a, b *depot) int { return a.dialledAt.Compare(b.dialledAt) })}
	}
	for _, d := range pick(m, group, 1) {
		m.dial(d, true, now)
	}
}

// census sorts the depots that may be dialled now. A depot is present if it has been
// heard of lately, and missing otherwise.
type census struct {
	// For fill, each depot is in one of these three.
	presentHubs []*depot
	missingHubs []*depot // and seeds, which an operator named because they can be dialled
	others      []*depot // never heard of, or dial-only
	holders     []*depot // of presentHubs, those on the newest epoch

	// For probe.
	missing  []*depot
	lost     []*depot // of the missing, recent neighbours
	dialable []*depot // of the missing, the seeds and those that this node has reached

	// Of the present, whether or not they may be dialled now.
	presentCount, hubCount, holderCount int
}

func (m *Mesh) takeCensus(now time.Time) census {
	var c census
	horizon := m.horizon()
	stranded := m.stranded(now)
	m.countSeeds(&c, now)
	for _, d := range m.directory.all {
		if d.removed || d.name == m.cfg.Name {
			continue
		}
		present := d.present(now, horizon)
		presentHub := present && d.isHub()
		holds := presentHub && d.epoch == m.announced.newest.Number
		if present {
			c.presentCount++
		}
		if presentHub {
			c.hubCount++
		}
		if holds {
			c.holderCount++
		}

		resting := present && !stranded && now.Before(d.restUntil)
		if d.links > 0 || d.addr == "" || now.Before(d.nextDial) || resting {
			continue
		}
		switch {
		case presentHub:
			c.presentHubs = append(c.presentHubs, d)
		case !present && (d.isHub() || d.wasHub || d.seeded):
			c.missingHubs = append(c.missingHubs, d)
		default:
			c.others = append(c.others, d)
		}
		if holds {
			c.holders = append(c.holders, d)
		}
		// Word of a hub may still come by way of a sick depot that passes on nothing else.
		if !present || presentHub && d.state == api.StateOffline && !stranded {
			c.missing = append(c.missing, d)
		}
		if !present && (d.reached || d.seeded) {
			c.dialable = append(c.dialable, d)
		}
		if d.lost.After(d.heard) && now.Sub(d.lost) < horizon {
			c.lost = append(c.lost, d)
		}
	}
	return c
}

func (m *Mesh) dial(d *depot, probe bool, now time.Time) {
	unanswered := func(l *link) bool { return l.stage == dialling }
	if countLinks(m.pending, unanswered) >= maxDials {
		m.drop(m.pending[slices.IndexFunc(m.pending, unanswered)])
	}
	m.pause.noteDial(probe, now)
	d.dialledAt = now
	d.nextDial = now.Add(m.jitter(m.dialTimeout()))
	if !d.failingSince.IsZero() {
		m.backOff(d, now) // this dial will take many seconds to fail, and is likely to
	}
	l := m.open(m.host.Dial(d.addr, host.Live), dialling, now)
	l.target = d
	l.probe = probe
}

// backOff notes that a node did not take our link. If it is known to be alive, it is
// full or cannot be dialled from here, and neither changes quickly. A node that is
// missing never rests, since each second's rest would delay a heal.
func (m *Mesh) backOff(d *depot, now time.Time) {
	node := d
	if d.name == "" {
		node = m.directory.behind(d)
	}
	if node == nil || node.links > 0 || !node.present(now, m.horizon()) {
		d.resetBackOff()
		return
	}
	if d.failingSince.IsZero() {
		d.failingSince = now
	}
	failingFor := max(now.Sub(d.failingSince), 0) // a caller's now may be a moment old
	d.restUntil = now.Add(m.jitter(min(failingFor/restDivisor, maxRest)))
}

func (d *depot) resetBackOff() {
	d.failingSince = time.Time{}
	d.restUntil = time.Time{}
}
