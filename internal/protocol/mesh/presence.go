package mesh

import (
	"slices"
	"strings"
	"time"
)

const (
	// gossipBytesPerSec is the most that a node spends on presence. A larger swarm
	// gets older news, not more traffic.
	gossipBytesPerSec = 1500
	maxNewsPerBeat    = 3 // a small swarm needs less than the budget
	rowBytes          = 4 // a typical member's share of a table
	// horizonTables is how many tables a node sends before it takes silence
	// for absence. News reaches 1,000 nodes in about 17 rounds of pushing.
	horizonTables    = 30
	strangerHorizons = 10
	maxRecords       = 24 // named in one frame, besides the sender's neighbours
)

// Presence is the latest word of one node.
type Presence struct {
	Name, Addr  string
	EpochNumber uint64
	State       string
	Lag         time.Duration
	LastHeard   time.Time // on the host's clock; zero if never
	Neighbour   bool
	// InTouch says that the word is no older than gossip can explain.
	InTouch bool
}

// Presence lists every node known and not removed, this one too, by name. The
// word is about a second old in a small swarm, and tens of seconds in a large.
func (m *Mesh) Presence() []Presence {
	now, horizon := m.host.Now(), m.horizon()
	m.sightSelf(now)
	list := make([]Presence, 0, len(m.directory.all))
	for _, d := range m.directory.all {
		if !d.removed {
			list = append(list, Presence{d.name, d.addr, d.epoch, d.state, d.lag, d.heard, d.links > 0, d.present(now, horizon)})
		}
	}
	slices.SortFunc(list, func(a, b Presence) int { return strings.Compare(a.Name, b.Name) })
	return list
}

func (m *Mesh) sightSelf(now time.Time) {
	d := m.directory.byName[m.cfg.Name]
	d.moveTo(m.addr)
	d.sighting = sighting{m.self.Epoch.Number, m.self.State, m.self.Lag, now}
}

// horizon is how long a member can go unheard before it counts as missing.
func (m *Mesh) horizon() time.Duration {
	table := time.Duration(len(m.directory.all)*rowBytes) * time.Second / gossipBytesPerSec
	return m.pace().window + horizonTables*table
}

// gossip sends news to the neighbours in turn, as far as the budget goes.
func (m *Mesh) gossip(now time.Time) {
	const perBeat = int(gossipBytesPerSec * beatEvery / time.Second)
	m.gossipCredit = min(m.gossipCredit+perBeat, perBeat)
	// Beats already tell a node all about its neighbours.
	if len(m.neighbours) >= len(m.directory.all)-1 && m.neighboursAreFullyLinked() {
		return
	}
	for i := 0; i < min(len(m.neighbours), maxNewsPerBeat) && m.gossipCredit > 0; i++ {
		m.gossipTurn = (m.gossipTurn + 1) % len(m.neighbours)
		l := m.neighbours[m.gossipTurn]
		m.gossipCredit -= m.send(l, m.newsFor(l, now))
	}
}

func (m *Mesh) neighboursAreFullyLinked() bool {
	return !slices.ContainsFunc(m.neighbours, func(l *link) bool { return l.degree < len(m.neighbours) })
}

// newsFor is a table of all members if the neighbour has the same roster, and
// a sample, by name, of whomever that leaves out.
func (m *Mesh) newsFor(l *link, now time.Time) *news {
	m.sightSelf(now)
	n, shared := &news{}, l.status.roster == m.announced.roster
	if shared {
		n.roster, n.table = m.announced.roster, make([]row, len(m.directory.members))
		for i, d := range m.directory.members {
			n.table[i] = d.row(now)
		}
	}
	rest := m.present(now, func(d *depot) bool { return !shared || !d.member })
	n.records = m.records(pick(m, rest, maxRecords), now)
	return n
}

// referrals are nodes for a newcomer to dial or fetch from: the neighbours, of
// whom the word is exact, and a random few, which keeps the graph random.
func (m *Mesh) referrals(now time.Time) []record {
	depots := pick(m, m.present(now, func(d *depot) bool { return d.links == 0 }), maxRecords)
	for _, l := range m.neighbours {
		depots = append(depots, l.depot)
	}
	return m.records(depots, now)
}

func (m *Mesh) records(depots []*depot, now time.Time) []record {
	records := make([]record, len(depots))
	for i, d := range depots {
		records[i] = record{d.name, d.addr, d.row(now)}
	}
	return records
}

func (d *depot) row(now time.Time) row {
	if d.heard.IsZero() {
		return row{}
	}
	return row{true, epochState{d.epoch, d.state}, now.Sub(d.heard), d.lag}
}

func (m *Mesh) onNews(l *link, n *news, now time.Time) {
	delay := max(l.roundTrip, l.lastTrip)
	if members := m.directory.members; n.roster == m.announced.roster && len(n.table) == len(members) {
		for i, r := range n.table {
			members[i].update(r, delay, now)
		}
	}
	m.absorb(n.records, delay, now)
}

func (m *Mesh) absorb(records []record, delay time.Duration, now time.Time) {
	for _, r := range records {
		if d := m.directory.find(r.name); d != nil && (d.update(r.row, delay, now) || d.addr == "") {
			d.moveTo(r.addr)
		}
	}
}

// update takes a row if it is the fresher word. Ages are rounded up and charged
// a whole round trip, so that word of a dead node cannot stay young by travelling.
func (d *depot) update(r row, delay time.Duration, now time.Time) bool {
	heard := now.Add(-r.age - delay)
	fresher := r.known && d.links == 0 && heard.After(d.heard)
	if fresher {
		d.sighting = sighting{r.epoch, r.state, r.lag, heard}
	}
	return fresher
}
