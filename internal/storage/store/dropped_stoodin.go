package store

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A custodian that has stood in for a depot says how many of its dropped values it has listed. The manifest
// says how many there are, so any node can tell whether that list is whole, without knowing who has which shard.

func stoodInKey(depot string) string { return crdt.SystemPrefix + "stood-in/" + depot }

// stoodInFor returns a depot's document, whose members are named by an epoch's number and a shard.
func stoodInFor(v *view.View, depot string) (counts map[string]uint64, err error) {
	return membersOf[string, uint64](v, stoodInKey(depot))
}

// SayStoodIn is for values that are in a list which has been copied. Only the node's own epoch is told of.
func (s *Store) SayStoodIn(depot string, number uint64, shard string, count uint64) error {
	v, err := s.layers()
	if err != nil {
		return err
	}
	defer v.Close()
	counts, err := stoodInFor(v, depot)
	if err != nil || v.Epoch().Number != number {
		return err
	}
	prefix := fmt.Sprint(number, " ")
	patch := map[string]*uint64{prefix + shard: &count}
	for name := range counts {
		var other uint64
		if _, _ = fmt.Sscan(name, &other); other < number { // one that does not parse goes too
			patch[name] = nil
		}
	}
	doc, _ := json.Marshal(patch) // numbers always encode
	_, err = s.WriteSystem(stoodInKey(depot), doc)
	return err
}

// LacksDropped reports whether a depot's list is not known to have all of its values that the node's epoch has dropped.
// Before format 10 it cannot tell, since a custodian may run a build that says nothing.
func (s *Store) LacksDropped(depot string) bool {
	v, err := s.layers()
	if err != nil {
		return false
	}
	defer v.Close()
	m := v.Snapshot.Manifest()
	return m.Format >= epoch.Format10 && s.lacksDropped(v, depot, m.Number)
}

// IsWholeWithout reports that this depot's list has all that was dropped of a surplus's backlogs, whatever its searches found.
// An earlier disk has said so, or custodians have.
func (s *Store) IsWholeWithout(surplus *Surplus) bool {
	v, err := s.layers()
	if err != nil {
		return false
	}
	defer v.Close()
	return !slices.ContainsFunc(surplus.Backlogs, func(b crdt.Backlog) bool {
		name, _ := v.NodeOf(b.Writer) // after an error it has none
		isRemembered := len(v.Snapshot.Manifest().DropIn(b.Epoch).Backlogs) > 0
		return name != s.cfg.Name || !isRemembered || s.lacksDropped(v, name, b.Epoch)
	})
}

func (s *Store) lacksDropped(v *view.View, depot string, number uint64) bool {
	var dropped, listed uint64
	for _, b := range v.Snapshot.Manifest().DropIn(number).Backlogs {
		if name, _ := v.NodeOf(b.Writer); name == depot { // after an error it has none
			dropped += b.Dropped.Count
		}
	}
	if dropped == 0 || s.WordOf(depot, number) == AllListed {
		return false
	}
	counts, _ := stoodInFor(v, depot) // after an error there are none
	for name, count := range counts {
		if strings.HasPrefix(name, fmt.Sprint(number, " ")) {
			listed += count
		}
	}
	return listed < dropped
}
