package membership

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
)

// leaves is the node's copy of the leaves' names.
type leaves struct {
	names   []string
	all     []roster.Leaf // in the same order
	read    bool
	changed atomic.Bool
	// met have linked to this node, and may have yet to be introduced.
	met   []roster.Leaf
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

// WritesOf is [roster.Leaf.Writes].
func (m *Members) WritesOf(leaf string) (prefixes []string, isKnown bool) {
	if i, found := slices.BinarySearch(m.leaves.names, leaf); found {
		prefixes = m.leaves.all[i].Writes
	}
	return prefixes, prefixes != nil
}

// MeetLeaf has a leaf introduced to the swarm, unless it is known with that share.
func (m *Members) MeetLeaf(name string, keys share.Share) {
	leaf := roster.Leaf{Name: name, Writes: append([]string{}, keys.Write...)}
	if !keys.IsPartial() {
		leaf.Writes = []string{""}
	}
	if !(m.IsLeaf(name) && lists(m.leaves.all, leaf)) && !lists(m.leaves.met, leaf) {
		m.leaves.met = append(m.leaves.met, leaf)
	}
}

func lists(all []roster.Leaf, leaf roster.Leaf) bool {
	return slices.ContainsFunc(all, func(l roster.Leaf) bool {
		return l.Name == leaf.Name && l.Writes != nil && slices.Equal(l.Writes, leaf.Writes)
	})
}

func (m *Members) tendLeaves(current bool) {
	l := &m.leaves
	var met, all []roster.Leaf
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
		all, err = roster.ReadLeaves(ctx, v)
		v.Close()
		for _, leaf := range met {
			if err == nil && !lists(all, leaf) {
				_, err = m.store.WriteSystem(leaf.Introduction())
			}
		}
		return err
	}, func(err error) {
		if err != nil {
			m.TouchLeaves()
			return
		}
		l.names, l.all, l.read, l.met = nil, all, true, l.met[len(met):]
		for _, leaf := range all {
			l.names = append(l.names, leaf.Name)
		}
		l.chore.Pause(time.Duration(len(all)) * rosterPausePerMember)
	})
}
