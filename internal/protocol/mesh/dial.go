package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	planEvery  = 100 * time.Millisecond
	probeEvery = time.Second
	retryDial  = time.Second      // the same address, after no answer
	retryFull  = 5 * time.Second  // after "no room"
	retryAlien = 30 * time.Second // after a refusal that an operator must mend

	// maxDials bounds the unanswered dials; one more replaces the oldest.
	maxDials = 32
	// Once nobody has answered for outageAfter, only outageDials are started
	// in each retryDial, however many neighbours are wanted.
	outageAfter = 3 * time.Second
	outageDials = 3
)

// patience is how long a dial is counted on. It is left running after that,
// but TCP backs off, so only a fresh dial finds a healed path at once. A node
// with no neighbour has nothing better to do, however slow its path.
func (m *Mesh) patience() time.Duration {
	if len(m.neighbours) == 0 {
		return retryDial
	}
	return retryDial + 2*m.roundTrip
}

// fill dials for the neighbours that this node lacks.
func (m *Mesh) fill(now time.Time) {
	lack, lackNewest := wantDegree-len(m.neighbours), 0
	if now.After(m.rolloutEnds) {
		lackNewest = wantNewest - m.onNewest()
	}
	want := max(lack, lackNewest)
	if now.Sub(m.lastAnswer) > outageAfter {
		want = min(want, outageDials)
	}
	for _, l := range m.pending {
		if l.target != nil && !l.probe && now.Sub(l.since) < m.patience() {
			want, lack = want-1, lack-1
		}
	}
	if want <= 0 {
		return
	}

	c := m.takeCensus(now)
	// If the newest epoch is rare, its holders have no room for all who lag.
	if m.self.Epoch == m.announced.newest || c.holderCount*wantDegree >= c.presentCount {
		for _, d := range pick(m, c.holders, want) {
			m.dial(d, false, now)
			want, lack = want-1, lack-1
		}
	}
	// Nobody knows which side of a heal it will be, so a node that is alone
	// draws from everyone. Otherwise the present are the better bet.
	if len(m.neighbours) == 0 {
		c.present, c.missing = append(c.present, c.missing...), nil
	}
	want = min(want, lack)
	for _, group := range [][]*depot{c.present, c.missing} {
		group = slices.DeleteFunc(group, func(d *depot) bool { return now.Before(d.nextDial) })
		for _, d := range pick(m, group, want) {
			m.dial(d, false, now)
			want--
		}
	}
}

// probe looks for the missing, however well connected this node is.
//
// It dials with a chance of missing/present each time, so that each missing
// node is tried about once a second by the whole swarm: a lone node is not
// stampeded when it returns, while two halves are tried by nearly everyone. In
// a large swarm it takes a minute to know who is missing, so till then a node
// tries the neighbours that it lost itself.
func (m *Mesh) probe(now time.Time) {
	c := m.takeCensus(now)
	group := c.lost
	if m.host.Rand().IntN(c.presentCount+1) < len(c.missing) {
		group = c.missing
	}
	for _, d := range pick(m, group, 1) {
		m.dial(d, true, now)
	}
}

// census sorts the depots that may be dialled now.
type census struct {
	present, missing []*depot
	holders          []*depot // of the present, those on the newest epoch
	lost             []*depot // of the missing, recent neighbours

	presentCount, holderCount int // whether or not they may be dialled
}

func (m *Mesh) takeCensus(now time.Time) (c census) {
	horizon := m.horizon()
	for _, d := range m.directory.all {
		if d.removed || d.name == m.cfg.Name {
			continue
		}
		present := d.present(now, horizon)
		holds := present && d.epoch == m.announced.newest.Number
		if present {
			c.presentCount++
		}
		if holds {
			c.holderCount++
		}
		switch {
		case d.links > 0 || now.Before(d.nextDial) || d.addr == "":
		case holds:
			c.holders, c.present = append(c.holders, d), append(c.present, d)
		case present:
			c.present = append(c.present, d)
		case d.lost.After(d.heard) && now.Sub(d.lost) < horizon:
			c.lost, c.missing = append(c.lost, d), append(c.missing, d)
		default:
			c.missing = append(c.missing, d)
		}
	}
	// A seed is worth trying unless it is just a way to a node that is in touch.
	for _, s := range m.directory.seeds {
		d := m.directory.behind(s)
		known := d != nil && (d.removed || d.name == m.cfg.Name || d.links > 0 || d.addr == s.addr ||
			len(m.neighbours) > 0 && d.present(now, horizon))
		if !known && !now.Before(s.nextDial) {
			c.missing = append(c.missing, s)
		}
	}
	return c
}

func (m *Mesh) dial(d *depot, probe bool, now time.Time) {
	unanswered := func(l *link) bool { return l.peer.Name == "" }
	dials := 0
	for _, l := range m.pending {
		if unanswered(l) {
			dials++
		}
	}
	if dials >= maxDials {
		m.drop(m.pending[slices.IndexFunc(m.pending, unanswered)])
	}
	d.nextDial = now.Add(m.jitter(m.patience()))
	l := m.open(m.host.Dial(d.addr, host.Live), now)
	l.target, l.probe = d, probe
}
