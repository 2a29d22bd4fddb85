package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
)

// refusal remembers a peer that holds a good certificate but does not belong.
type refusal struct {
	name   string
	reason reason
	at     time.Time
	serial string // of this node's certificate, if the peer refused that
}

func (r refusal) inForce(now time.Time) bool { return r.reason != 0 && now.Sub(r.at) < refusalLasts }

// Admits reports whether a peer may be served: it is not removed, its
// certificate is not revoked, and it was not lately found to be of another
// swarm or protocol version.
func (m *Mesh) Admits(peer host.Peer) bool {
	now := m.host.Now()
	refused := slices.ContainsFunc(m.refusals, func(r refusal) bool { return r.name == peer.Name && r.inForce(now) })
	return !refused && m.credentialStands(peer)
}

// Removed reports whether a node of this swarm has turned this one away because its
// name is removed from the roster. Once true, it stays so until the node stops.
func (m *Mesh) Removed() bool { return len(m.removedAt) > 0 }

// IsRevoked reports whether a certificate of this node's is, by the roster or by a peer's word.
func (m *Mesh) IsRevoked(ownSerial string) bool {
	return m.directory.revoked[ownSerial] || m.shutOutBy.reason == certificateRevoked && m.shutOutBy.serial == ownSerial && m.shutOutBy.inForce(m.host.Now())
}

// RemovedAt lists the nodes that have done so.
func (m *Mesh) RemovedAt() []string { return m.removedAt }

func (m *Mesh) credentialStands(peer host.Peer) bool { return m.credentialFault(peer) == 0 }

// credentialFault is why the roster shuts a peer out, or zero.
func (m *Mesh) credentialFault(peer host.Peer) reason {
	d := m.directory.byName[peer.Name]
	switch {
	case d != nil && d.removed:
		return nameRemoved
	case m.directory.revoked[peer.Serial]:
		return certificateRevoked
	}
	return 0
}

// foreign reports whether a genesis is known to be another swarm's.
func (m *Mesh) foreign(genesis epoch.Hash) bool {
	var unknown epoch.Hash
	ours := m.announced.genesis
	return genesis != ours && genesis != unknown && ours != unknown
}

// refuse ends a link for a reason that only an operator can mend.
func (m *Mesh) refuse(l *link, why reason, now time.Time) {
	r := refusal{name: l.peer.Name, reason: why, at: now}
	if m.Admits(l.peer) { // log it only the first time
		m.log.Warn(r.alarm().Text, "peer", r.name)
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

func (r refusal) alarm() api.Alarm {
	switch r.reason {
	case nameRemoved:
		return api.Alarm{Code: api.AlarmRemoved, Text: r.name + " says that this node has been removed from the swarm. Its new writes reach nobody."}
	case certificateRevoked:
		return api.Alarm{Code: api.AlarmCertificateRevoked, Text: r.name + " says that this node's certificate has been revoked. Its new writes reach nobody until it is enrolled again."}
	case otherSwarm:
		return api.Alarm{Code: api.AlarmOtherSwarm, Text: r.name + " belongs to another swarm. Check the peer addresses, and that init was run only once."}
	}
	return otherProtocolAlarm(r.name)
}

func otherProtocolAlarm(peer string) api.Alarm {
	return api.Alarmf(api.AlarmOtherProtocol, "%s speaks another version of the peer protocol than this node's %d to %d, "+
		"so the two cannot link. Upgrade the older of the two. Nothing is lost meanwhile.", peer, host.OldestVersion, host.NewestVersion)
}

// Alarms lists what an operator must look into, in plain words.
func (m *Mesh) Alarms() []api.Alarm {
	var alarms []api.Alarm
	now := m.host.Now()
	for i, l := range m.neighbours {
		theirs, ours := l.status.epoch, m.self.Epoch
		if theirs.Number == ours.Number && theirs != ours || ours.Number > 0 && l.status.refused == ours {
			alarms = append(alarms, api.Alarmf(api.AlarmFork,
				"fork: %s is on epoch %s and this node on %s, so they exchange no changes. See the runbook for a fork.",
				l.peer.Name, theirs, ours))
		}
		// An older link that is still heard well after this one came up is no dead instance's.
		liveDuplicate := func(o *link) bool { return o.depot == l.depot && o.heartbeatAt.Sub(l.since) > silenceLimit }
		if l.depot.links > 1 && slices.ContainsFunc(m.neighbours[:i], liveDuplicate) {
			alarms = append(alarms, api.Alarmf(api.AlarmDuplicateName, "two running nodes are named %s. Enroll one under a name of its own.", l.peer.Name))
		}
	}
	if m.shutOutBy.inForce(now) {
		alarms = append(alarms, m.shutOutBy.alarm())
	}
	for _, r := range m.refusals {
		if r.inForce(now) {
			alarms = append(alarms, r.alarm())
		}
	}
	horizon := m.horizon()
	for _, d := range m.directory.all {
		if d.isTooOld() && !d.removed && d.present(now, horizon) && !slices.Contains(alarms, otherProtocolAlarm(d.name)) {
			alarms = append(alarms, otherProtocolAlarm(d.name))
		}
	}
	if shortage := m.shortageAlarm(now); shortage.Code != "" {
		alarms = append(alarms, shortage)
	}
	return alarms
}
