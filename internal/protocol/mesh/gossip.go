package mesh

import (
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// Presence is the latest word of one node.
type Presence struct {
	Name, Addr  string
	EpochNumber uint64
	State       string
	Lag         time.Duration
	LastHeard   time.Time // on the host's clock; zero if never
	Neighbour   bool
	// InTouch says that the word is no older than gossip can explain, and that the node speaks a protocol that this one does.
	InTouch bool
	// Awaited says that a member has only just joined, and that gossip has yet to have time to bring word of it.
	Awaited bool
	// Reachable says that the node is a hub.
	Reachable bool
	// Version is the newest of the peer protocol that the node speaks; zero if never heard.
	Version host.Version
	// Alarms is nil if they are not known.
	Alarms []api.AlarmCode
}

// Presence lists every node known and not removed, this one too, by name. The
// word is about a second old in a small swarm, and tens of seconds in a large.
func (m *Mesh) Presence() []Presence {
	now := m.host.Now()
	horizon := m.horizon()
	m.sightSelf(now)
	list := make([]Presence, 0, len(m.directory.all))
	for _, d := range m.directory.all {
		if d.removed {
			continue
		}
		list = append(list, Presence{
			Name:        d.name,
			Addr:        d.addr,
			EpochNumber: d.epoch,
			State:       d.state,
			Lag:         d.lag,
			LastHeard:   d.heard,
			Neighbour:   d.links > 0,
			InTouch:     d.isInTouch(now, horizon),
			Awaited:     d.heard.IsZero() && now.Sub(d.joinedAt) < horizon,
			Reachable:   d.isHub(),
			Version:     d.version,
			Alarms:      d.knownAlarms(horizon),
		})
	}
	slices.SortFunc(list, func(a, b Presence) int { return strings.Compare(a.Name, b.Name) })
	return list
}

// Touch returns a look-up of [Presence.InTouch] and [Presence.Neighbour], for use at once. It spares the making of the whole list.
func (m *Mesh) Touch() func(name string) (inTouch, neighbour bool) {
	now, horizon := m.host.Now(), m.horizon()
	m.sightSelf(now)
	return func(name string) (inTouch, neighbour bool) {
		d := m.directory.byName[name]
		if d == nil || d.removed {
			return false, false
		}
		return d.isInTouch(now, horizon), d.links > 0
	}
}

func (d *depot) isInTouch(now time.Time, horizon time.Duration) bool {
	return d.present(now, horizon) && !d.isTooOld()
}

// isTooOld reports a release that this node cannot link to. Word of it still comes through nodes that speak to both.
func (d *depot) isTooOld() bool { return d.version != host.NoVersion && d.version < host.OldestVersion }

// LastHeard is that of one node's [Presence].
func (m *Mesh) LastHeard(name string) (at time.Time) {
	if d := m.directory.byName[name]; d != nil {
		at = d.heard
	}
	return at
}

func (m *Mesh) sightSelf(now time.Time) {
	d := m.directory.byName[m.cfg.Name]
	d.moveTo(m.addr)
	d.sighting = sighting{profile: m.announced.profile(), lag: m.self.Lag, alarms: m.alarms, heard: now}
	d.noteAlarms(m.alarms, now)
}

// horizon is how long a member can go unheard before it counts as missing.
func (m *Mesh) horizon() time.Duration {
	timePerTable := time.Duration(len(m.directory.all)*rowBytes) * time.Second / gossipBytesPerSec
	return m.pace().duration + horizonTables*timePerTable
}

// gossip tells the neighbours in turn what this node has heard of all the others, as
// far as its budget goes. A hub's budget grows with its neighbours, so that each hears
// from it as often as from any other node.
func (m *Mesh) gossip(now time.Time) {
	shares := max(len(m.neighbours), m.degrees().easy)
	budget := int(gossipBytesPerSec*heartbeatEvery/time.Second) * shares / easyDegree
	m.gossipCredit = min(m.gossipCredit+budget, budget)
	if m.allAreNeighbours() {
		return // heartbeats already say all there is to say
	}
	for range min(len(m.neighbours), gossipsPerHeartbeat*shares/easyDegree) {
		if m.gossipCredit <= 0 {
			return
		}
		m.gossipTurn = (m.gossipTurn + 1) % len(m.neighbours)
		l := m.neighbours[m.gossipTurn]
		g := m.gossipFor(l, now)
		m.gossipCredit -= m.tellAlarmChanges(l, g)
		m.gossipCredit -= m.send(l, g)
	}
}

// allAreNeighbours reports whether every node seems to be linked to every other.
func (m *Mesh) allAreNeighbours() bool {
	hasFewer := func(l *link) bool { return l.degree < len(m.neighbours) }
	return len(m.neighbours) >= len(m.directory.all)-1 && !slices.ContainsFunc(m.neighbours, hasFewer)
}

// gossipFor is a table of all members if the neighbour has the same roster, and
// a sample, by name, of whomever that leaves out.
func (m *Mesh) gossipFor(l *link, now time.Time) *gossip {
	m.sightSelf(now)
	g := &gossip{}
	sameRoster := l.status.roster == m.announced.roster
	if sameRoster {
		g.roster = m.announced.roster
		g.table = make([]row, len(m.directory.members))
		for i, d := range m.directory.members {
			g.table[i] = d.row(now)
		}
	}
	leftOut := m.present(now, func(d *depot) bool { return !sameRoster || !d.member })
	g.records = m.records(pick(m, leftOut, maxRecords), now)
	return g
}

// introduceHubs tells each neighbour that may have too few links of the hubs that have
// turned up since it was last told. Gossip would too, but in a large swarm only after a minute.
func (m *Mesh) introduceHubs(now time.Time) {
	worthTelling := min(m.load.hubs, maxRecords)
	for _, l := range m.neighbours {
		mayLack := l.degree < hubsPerDepot || (l.toHub() && !l.hasSurplus)
		if mayLack && l.toldOfHubs < worthTelling {
			l.toldOfHubs = worthTelling
			m.send(l, &gossip{records: m.referrals(now)})
		}
	}
}

// referrals are hubs for a newcomer to dial or fetch from: some neighbours, of
// whom the word is exact, and some others, which keeps the graph random.
func (m *Mesh) referrals(now time.Time) []record {
	linked := m.present(now, func(d *depot) bool { return d.isHub() && d.links > 0 })
	others := m.present(now, func(d *depot) bool { return d.isHub() && d.links == 0 })
	return m.records(slices.Concat(pick(m, linked, maxRecords), pick(m, others, maxRecords)), now)
}

func (m *Mesh) records(depots []*depot, now time.Time) []record {
	records := make([]record, len(depots))
	for i, d := range depots {
		records[i] = record{name: d.name, addr: d.addr, row: d.row(now)}
	}
	return records
}

func (d *depot) row(now time.Time) row {
	if d.heard.IsZero() {
		return row{}
	}
	return row{known: true, profile: d.profile, age: now.Sub(d.heard), lag: d.lag}
}

func (m *Mesh) onGossip(l *link, g *gossip, now time.Time) {
	delay := max(l.roundTrip, l.lastTrip)
	members := m.directory.members
	if g.roster == m.announced.roster && len(g.table) == len(members) {
		for i, r := range g.table {
			members[i].update(r, l.alarmTable.at(g.roster, i), delay, now)
		}
	}
	m.absorb(g.records, delay, now)
}

func (m *Mesh) absorb(records []record, delay time.Duration, now time.Time) {
	for _, r := range records {
		d := m.directory.find(r.name)
		if d == nil {
			continue
		}
		fresher := d.update(r.row, 0, delay, now)
		if fresher || d.addr == "" {
			d.moveTo(r.addr)
		}
	}
}

// update takes a row if it is the fresher word. Ages are rounded up and charged
// a whole round trip, so that word of a dead node cannot stay young by travelling.
func (d *depot) update(r row, alarms alarmSet, delay time.Duration, now time.Time) bool {
	heard := now.Add(-r.age - delay)
	fresher := r.known && d.links == 0 && heard.After(d.heard)
	if fresher {
		d.sighting = sighting{profile: r.profile, lag: r.lag, alarms: alarms, heard: heard}
	}
	if r.known {
		d.noteAlarms(alarms, heard)
	}
	return fresher
}
