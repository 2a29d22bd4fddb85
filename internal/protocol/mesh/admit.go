package mesh

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

const (
	refusalLasts = 2 * retryAlien // so that one which is repeated never lapses
	maxRefusals  = 64             // one more replaces the oldest
)

// refusal remembers a peer that holds a good certificate but does not belong.
type refusal struct {
	name   string
	reason reason
	at     time.Time
}

// Admits reports whether a peer may be served: it is not removed, its
// certificate is not revoked, and it was not lately found to be of another
// swarm or protocol version.
func (m *Mesh) Admits(peer host.Peer) bool {
	now := m.host.Now()
	return m.credentialStands(peer) && !slices.ContainsFunc(m.refusals, func(r refusal) bool {
		return r.name == peer.Name && now.Sub(r.at) < refusalLasts
	})
}

func (m *Mesh) credentialStands(peer host.Peer) bool {
	d := m.directory.byName[peer.Name]
	return d == nil || !d.removed && !slices.Contains(d.revoked, peer.Serial)
}

func (m *Mesh) foreign(s status) bool {
	var none epoch.Hash
	return s.genesis != m.announced.genesis && s.genesis != none && m.announced.genesis != none
}

// objection is why a hello must be refused, or zero.
func (m *Mesh) objection(h *hello) reason {
	switch {
	case h.version != protocolVersion:
		return otherVersion
	case m.foreign(h.status):
		return otherSwarm
	}
	return 0
}

func (m *Mesh) refuse(l *link, why reason, now time.Time) {
	r := refusal{l.peer.Name, why, now}
	if m.Admits(l.peer) {
		m.log.Warn(r.String(), "peer", r.name)
	}
	m.pardon(r.name)
	if len(m.refusals) == maxRefusals {
		m.refusals = slices.Delete(m.refusals, 0, 1)
	}
	m.refusals = append(m.refusals, r)
	if l.target != nil {
		l.target.nextDial = now.Add(m.jitter(retryAlien))
	}
	m.drop(l)
}

func (m *Mesh) pardon(name string) {
	m.refusals = slices.DeleteFunc(m.refusals, func(r refusal) bool { return r.name == name })
}

func (r refusal) String() string {
	switch r.reason {
	case shutOut:
		return r.name + " says that this node has been removed, or its certificate revoked. Its new writes reach nobody."
	case otherSwarm:
		return r.name + " belongs to another swarm. Check the peer addresses, and that init was run only once."
	}
	return r.name + " speaks another version of the peer protocol. Upgrade the older of the two."
}

// Alarms lists what an operator must look into, in plain words.
func (m *Mesh) Alarms() (alarms []string) {
	now := m.host.Now()
	for i, l := range m.neighbours {
		if theirs, ours := l.status.epoch, m.self.Epoch; theirs.Number == ours.Number && theirs != ours {
			alarms = append(alarms, fmt.Sprintf(
				"fork: %s is on epoch %s and this node on %s, so they exchange no changes. Back up both before mending either.",
				l.peer.Name, theirs, ours))
		}
		// An older link that is still heard well after this one came up is no dead instance's.
		if slices.ContainsFunc(m.neighbours[:i], func(o *link) bool {
			return o.depot == l.depot && o.beatAt.Sub(l.since) > silenceLimit
		}) {
			alarms = append(alarms, fmt.Sprintf("two running nodes are named %s. Enroll one under a name of its own.", l.peer.Name))
		}
	}
	if r := m.turnedAway; r.reason != 0 && now.Sub(r.at) < refusalLasts {
		alarms = append(alarms, r.String())
	}
	for _, r := range m.refusals {
		if now.Sub(r.at) < refusalLasts {
			alarms = append(alarms, r.String())
		}
	}
	return alarms
}
