package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// leaves is the node's copy of the leaves' names.
type leaves struct {
	names   []string
	read    bool
	changed atomic.Bool
	// met have linked to this node, and may have yet to be introduced.
	met   []string
	chore host.Chore
}

// Leaves lists those that have ever linked to any depot, in order.
func (m *Members) Leaves() []string { return m.leaves.names }

// KnowsLeaves reports whether those have been read since the start.
func (m *Members) KnowsLeaves() bool { return m.leaves.read }

// IsLeaf reports whether a name is among those, and has not become a member's since.
func (m *Members) IsLeaf(name string) bool {
	_, found := slices.BinarySearch(m.leaves.names, name)
	return found && !m.list.Find(name).HasJoined()
}

// HasUnlistedLeaves reports that some have linked to this node, and that the swarm may have yet to be told of them.
func (m *Members) HasUnlistedLeaves() bool { return len(m.leaves.met) > 0 }

// TouchLeaves says that there may be more. Any goroutine may call it.
func (m *Members) TouchLeaves() { m.leaves.changed.Store(true) }

// MeetLeaf has a leaf introduced to the swarm, unless it is known.
func (m *Members) MeetLeaf(name string) {
	if !m.IsLeaf(name) && !slices.Contains(m.leaves.met, name) {
		m.leaves.met = append(m.leaves.met, name)
	}
}

func (m *Members) tendLeaves(current bool) {
	l := &m.leaves
	var met, names []string
	if m.manifest == nil || !l.chore.Ready() || !l.changed.Swap(false) && (len(l.met) == 0 || !current) {
		return
	} else if current {
		met = slices.Clone(l.met)
	}
	l.chore.Start("list the leaves", func(ctx context.Context) error {
		v, err := m.store.RawView()
		if err != nil {
			return err
		}
		names, err = roster.ReadLeaves(ctx, v)
		v.Close()
		for _, name := range met {
			if _, known := slices.BinarySearch(names, name); !known && err == nil {
				_, err = m.store.WriteSystem(roster.LeafIntroduction(name))
			}
		}
		return err
	}, func(err error) {
		if err != nil {
			m.TouchLeaves()
			return
		}
		l.names, l.read, l.met = names, true, l.met[len(met):]
		l.chore.Pause(time.Duration(len(names)) * rosterPausePerMember)
	})
}
