package mesh

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// Word of the newest epoch comes with no proof, and a node keeps only the highest. So false word, from a
// depot that has forked or been stolen, would hide every true epoch below it for ever. A node therefore
// gives up word that it has found to be false, or that nobody has borne out for long.

// rumours is what a node remembers of such word.
type rumours struct {
	// refused are never believed again, and vanished only if a node that is in touch is on them.
	refused, vanished []epoch.ID
	// borneOutAt is when there was last no reason to doubt the newest epoch.
	borneOutAt time.Time
}

// Refuse says that an epoch does not belong to this node's chain. Word of it is no longer passed on.
func (m *Mesh) Refuse(id epoch.ID) {
	m.rumours.refused = remember(m.rumours.refused, id)
	s := m.announced
	s.refused = id // the side that is ahead could not otherwise tell this node from a laggard
	m.announce(s)
	if id == m.announced.newest {
		m.dropNewest(m.host.Now())
	}
}

func remember(list []epoch.ID, id epoch.ID) []epoch.ID {
	list = slices.DeleteFunc(list, func(o epoch.ID) bool { return o == id })
	return append(list[max(0, len(list)+1-maxRumours):], id)
}

func (m *Mesh) believes(id epoch.ID, now time.Time) bool {
	return !slices.Contains(m.rumours.refused, id) && (!slices.Contains(m.rumours.vanished, id) || m.anyoneOn(id.Number, now))
}

// anyoneOn reports whether a node that is in touch is said to be on that epoch, or a later one.
func (m *Mesh) anyoneOn(number uint64, now time.Time) bool {
	horizon := m.horizon()
	return slices.ContainsFunc(m.directory.all, func(d *depot) bool { return !d.removed && d.epoch >= number && d.present(now, horizon) })
}

// reviewNewest gives up word that nobody bears out. While a voter is away that one may
// have the epoch, so the node then stays stale for much longer.
func (m *Mesh) reviewNewest(now time.Time) {
	newest := m.announced.newest
	if newest == m.self.Epoch || !m.InMajority() || m.anyoneOn(newest.Number, now) {
		m.rumours.borneOutAt = now
	} else if waited := now.Sub(m.rumours.borneOutAt); waited >= maxRumourLife || waited >= rumourLife && m.hearsEveryVoter(now) {
		m.log.Warn("giving up word of an epoch that no node in touch has", "epoch", newest)
		m.rumours.vanished = remember(m.rumours.vanished, newest)
		m.dropNewest(now)
	}
	m.relearnNewest(now)
}

// hearsEveryVoter is true of a node with no epoch, which serves nobody whatever it believes.
func (m *Mesh) hearsEveryVoter(now time.Time) bool {
	horizon := m.horizon()
	return !slices.ContainsFunc(m.self.Voters, func(v epoch.Voter) bool {
		d := m.directory.byName[v.Name]
		return v.Name != m.cfg.Name && (d == nil || !d.removed && !d.present(now, horizon))
	})
}

func (m *Mesh) dropNewest(now time.Time) {
	s := m.announced
	s.newest = m.self.Epoch
	m.announce(s)
	m.rumours.borneOutAt = now
	m.relearnNewest(now)
}

// relearnNewest takes in whatever the neighbours have said that false word was hiding.
func (m *Mesh) relearnNewest(now time.Time) {
	for _, l := range m.neighbours {
		said := l.status
		m.learnNewest(said, now)
		said.newest = said.epoch
		m.learnNewest(said, now)
	}
}
