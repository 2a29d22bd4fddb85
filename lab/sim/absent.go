package sim

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// settleWithoutOne keeps a depot away for longer than the other faults last. In a large swarm
// somebody always is, and the rest must converge all the same.
func (s *swarm) settleWithoutOne() {
	away := s.harm.absent
	if away == nil && s.oneIn(4) {
		away = pick(s, s.depots...)
	}
	if s.harm.absent = nil; away == nil || !s.canDoWithout(away) {
		return
	}
	s.tracef("%s stays away", away.Name)
	s.marks[markOneAway]++
	s.harm.absent = away
	s.world.Isolate(away.Node)
	s.await("promise 5: the swarm did not converge while one depot was away", func() bool {
		rest := s.others(away)
		return s.areLevel(rest, rest[0].disk.epoch)
	})
	s.tracef("%s returns", away.Name)
	s.world.Heal()
	s.harm.absent, s.healedAt = nil, s.now()
}

// canDoWithout reports that the other depots have all joined, can reach each other, have a sound copy of the newest epoch, and are a majority
// on any epoch that one is on.
func (s *swarm) canDoWithout(away *depot) bool {
	rest := s.others(away)
	if !slices.Contains(s.depots, away) || !s.spareCopy(away) || slices.ContainsFunc(rest, func(d *depot) bool {
		return d.DialOnly || d.disk.mayBeOld || d.disk.empty
	}) {
		return false
	}
	if !slices.ContainsFunc(rest, (*depot).canSupplyNewest) {
		return false
	}
	return !slices.ContainsFunc(s.model.epochs[max(s.oldestEpoch(), 1)-1:], func(e *modelEpoch) bool {
		present := slices.DeleteFunc(slices.Clone(rest), func(d *depot) bool { return epoch.Seat(e.Voters, d.Name) < 0 })
		return 2*len(present) <= len(e.Voters)
	})
}

// canSupplyNewest reports that the depot is on the newest epoch, and has all of it undamaged. It reads a
// copy of the disk, so that the depot learns nothing by it.
func (d *depot) canSupplyNewest() bool {
	newest := d.s.model.newest()
	if d.disk.epoch != newest.Number {
		return false
	}
	if !slices.ContainsFunc(slices.Collect(maps.Keys(d.disk.wounds)), func(name string) bool { return strings.HasPrefix(name, "snapshots") }) {
		return true
	}
	readable := d.disk.Clone()
	for _, name := range d.disk.filesIn("snapshots") {
		if contents, refused, err := vfs.ReadSome(d.disk.FS, name); err != nil {
			readable.Lose(name)
		} else if refused { // a copy has no bad sectors, so it gets zeros in their place
			readable.Replace(name, contents)
		}
	}
	shelf, err := snapshot.OpenShelf(readable, "snapshots", snapshot.Options{})
	if err != nil {
		return false
	}
	defer shelf.Close()
	snap, err := shelf.Open(newest.id)
	if err != nil {
		return false
	}
	defer snap.Close()
	return snap.Verify(context.Background()) == nil
}
