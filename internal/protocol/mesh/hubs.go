package mesh

import (
	"math"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// A node cannot tell by itself whether others can dial it. So it starts out as
// dial-only, and whoever it links to dials it back, as libp2p's AutoNAT does. The first
// connection that comes in makes it a hub until it stops. It then announces its capacity,
// which gossip carries to everyone, and each hub works out its own share of the load.
//
// A hub need not be one for everybody: the depots of one private network can dial each
// other, and nobody else can dial them. So a node also dials back each hub that dialled
// it. Until that works, the link may be the only way out of such a network, and is kept.

// Reachable reports whether a peer has managed to dial this node since it started,
// which makes it a hub.
func (m *Mesh) Reachable() bool { return m.announced.isHub() }

func (s status) isHub() bool { return s.capacity > 0 }

func (m *Mesh) becomeHub() {
	if m.Reachable() {
		return
	}
	s := m.announced
	s.capacity = capacityOf(m.cfg)
	m.announce(s)
	m.load.share = minShare
	m.log.Debug("a peer has dialled this node, so it is a hub")
}

// capacityOf is how many bytes a second a node can send, in whole capacityUnits.
func capacityOf(cfg Config) int64 {
	capacity := int64(max(cfg.Cores, 1)) * bytesPerSecPerCore
	if cfg.UplinkBytesPerSec > 0 {
		capacity = min(capacity, cfg.UplinkBytesPerSec)
	}
	return max(capacity/capacityUnit, 1) * capacityUnit
}

// dialBack dials each neighbour that this node has not dialled yet. The mesh keeps no
// record of such a dial: if it connects, LinkUp notes whom it reached, and closes it.
func (m *Mesh) dialBack(now time.Time) {
	for _, l := range m.neighbours {
		m.dialBackIfDue(l, now)
	}
}

func (m *Mesh) dialBackIfDue(l *link, now time.Time) {
	if l.twoWay || l.addr == "" || now.Before(l.nextDialBack) {
		return
	}
	age := now.Sub(l.since)
	l.nextDialBack = now.Add(min(max(age, minDialBackPause+3*l.roundTrip), maxDialBackPause))
	l.dialsBack++
	m.host.Dial(l.addr, host.Live)
}

// noteReached is called whenever a dial connects.
func (m *Mesh) noteReached(name string) {
	if d := m.directory.byName[name]; d != nil {
		d.reached = true
	}
	for _, l := range m.neighbours {
		l.twoWay = l.twoWay || l.peer.Name == name
	}
}

// hubLoad is a hub's reckoning of what the dial-only depots need, and of what it and the
// other hubs can give.
type hubLoad struct {
	// share is the most links from dial-only depots that this hub should have.
	share int

	// streamBytesPerSec is the average rate of live sync, which every node must receive.
	streamBytesPerSec float64
	liveBytes         uint64 // Self.LiveBytes when it was last sampled
	sampled           time.Time

	// Of the nodes that are in touch, this one included:
	hubs, dialOnly int
	capacity       int64     // the hubs' added up
	shortSince     time.Time // when the hubs became too few; zero if they are enough
}

// weighLoad brings m.load up to date.
func (m *Mesh) weighLoad(now time.Time) {
	load := &m.load
	load.sampleStream(m.self.LiveBytes, now)
	if !m.Reachable() {
		return
	}

	load.hubs = 1
	load.capacity = m.announced.capacity
	load.dialOnly = 0
	expected := 0 // also counts the depots that are away, so that there is room when they return
	horizon := m.horizon()
	for _, d := range m.directory.all {
		if d.removed || d.name == m.cfg.Name {
			continue
		}
		present := d.present(now, horizon)
		if !d.isHub() {
			expected++
		}
		switch {
		case present && d.isHub():
			load.hubs++
			load.capacity += d.capacity
		case present:
			load.dialOnly++
		}
	}
	fairShare := float64(hubsPerDepot*expected) * float64(m.announced.capacity) / float64(load.capacity)
	load.share = minShare + int(shareSlack*fairShare)
	if all := float64(expected); fairShare < all {
		// With few hubs the slack could cover every depot, and none would ever move to a new hub.
		load.share = min(load.share, max(2*minShare, int(math.Ceil((fairShare+all)/2))))
	}

	if m.hubsLacking() == 0 {
		load.shortSince = time.Time{}
	} else if load.shortSince.IsZero() {
		load.shortSince = now
	}
}

func (load *hubLoad) sampleStream(liveBytes uint64, now time.Time) {
	elapsed := now.Sub(load.sampled)
	if elapsed <= 0 {
		return
	}
	rate := float64(max(liveBytes, load.liveBytes)-load.liveBytes) / elapsed.Seconds()
	weight := min(float64(elapsed)/float64(rateMemory), 1)
	load.streamBytesPerSec += weight * (rate - load.streamBytesPerSec)
	load.liveBytes = liveBytes
	load.sampled = now
}

func (load *hubLoad) bytesPerSecPerDepot() float64 {
	return max(load.streamBytesPerSec, minDepotBytesPerSec)
}

// hubsLacking is how many more hubs like this one it would take to send live sync to
// every dial-only depot that is in touch.
func (m *Mesh) hubsLacking() int {
	load := &m.load
	needed := float64(load.dialOnly) * load.bytesPerSecPerDepot()
	shortfall := needed - usableShare*float64(load.capacity)
	if shortfall <= 0 {
		return 0
	}
	return int(math.Ceil(shortfall / (usableShare * float64(m.announced.capacity))))
}

// shortageAlarm is empty unless the hubs have been too few for some time.
func (m *Mesh) shortageAlarm(now time.Time) api.Alarm {
	load := &m.load
	if load.shortSince.IsZero() || now.Sub(load.shortSince) < shortageLasts {
		return api.Alarm{}
	}
	megabits := func(bytesPerSec float64) float64 { return bytesPerSec * 8 / 1e6 }
	return api.Alarmf(api.AlarmTooFewHubs, "too few hubs: %d depots can only dial out, and need %.1f Mbit/s between them to keep up. "+
		"The nodes that they can dial (%d) have %.1f Mbit/s to spare. Add %d more like this one, or give the hubs faster uplinks and more cores.",
		load.dialOnly, megabits(float64(load.dialOnly)*load.bytesPerSecPerDepot()),
		load.hubs, megabits(usableShare*float64(load.capacity)), m.hubsLacking())
}
