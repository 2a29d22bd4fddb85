package bundle

import (
	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// groups divides keys into those that transactions tie together. A group that has keys in two places *crosses*.
// It goes by the keys' hashes. Two that share one are taken to be tied, which only costs time.
type groups struct {
	placeOf func(key string) int
	reader  crdt.ReachReader
	byKey   map[uint64]int32
	members []member
}

// member is one key.
type member struct {
	parent int32 // its own position, if it stands for its group
	// first and last bound the group's places, if it does.
	first, last int32
	// claimed says that a transaction with a condition writes it.
	claimed bool
}

func (m *member) crosses() bool { return m != nil && m.first != m.last }

func newGroups(placeOf func(key string) int) *groups {
	return &groups{placeOf: placeOf, byKey: map[uint64]int32{}}
}

// tie takes a transaction's record.
func (g *groups) tie(record *crdt.Entry) {
	reach, root := g.reader.Read(record), int32(-1)
	for _, key := range reach.Keys {
		hash := xxh3.HashString(key)
		i, found := g.byKey[hash]
		if !found {
			i = int32(len(g.members))
			place := int32(g.placeOf(key))
			g.byKey[hash], g.members = i, append(g.members, member{parent: i, first: place, last: place})
		}
		g.members[i].claimed = g.members[i].claimed || reach.Conditional
		if i = g.root(i); root < 0 {
			root = i
		}
		all, its := &g.members[root], &g.members[i]
		its.parent, all.first, all.last = root, min(all.first, its.first), max(all.last, its.last)
	}
}

func (g *groups) root(i int32) int32 {
	for m := &g.members[i]; m.parent != i; m = &g.members[i] {
		m.parent = g.members[m.parent].parent
		i = m.parent
	}
	return i
}

// of returns the group of a record that has been tied, which is nil if it has no keys, and whether it reaches beyond that.
func (g *groups) of(record *crdt.Entry) (_ *member, everywhere bool) {
	reach := g.reader.Read(record)
	if len(reach.Keys) == 0 {
		return nil, true
	}
	return &g.members[g.root(g.byKey[xxh3.HashString(reach.Keys[0])])], reach.Everywhere
}

// isNeededElsewhere reports whether a row may bear on a verdict in another place than its own.
func (g *groups) isNeededElsewhere(key string, e *crdt.Entry) bool {
	if crdt.IsRecord(key, e) {
		group, everywhere := g.of(e)
		return everywhere || group.crosses()
	}
	if !e.BearsOnBatches() {
		return false
	}
	i, found := g.byKey[xxh3.HashString(key)]
	return found && g.members[i].claimed && g.members[g.root(i)].crosses()
}

func (g *groups) anyCrosses() bool {
	for i := range g.members {
		if g.members[i].crosses() {
			return true
		}
	}
	return false
}
