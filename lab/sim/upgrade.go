package sim

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// A depot on the previous release is this tree's code, held to that one's protocol. The golden files tie that to
// the real release, and package e2e runs its program. In some histories the swarm is still in an older snapshot format.

const (
	markConverted      = "upgrade: an epoch converted the snapshot"
	markCrossedFormats = "upgrade: a fetched difference crossed formats"
	markStayedMixed    = "upgrade: the swarm settled with both releases"
)

// beginOnThePreviousRelease must come before the swarm is founded. Depots that are added later run the new one.
func (s *swarm) beginOnThePreviousRelease(depots int) {
	s.unupgraded = map[string]bool{}
	for i := range depots {
		s.unupgraded[string(rune('a'+i))] = true
	}
}

// takeRelease is for a depot that is about to start. It returns the newest format that it may build.
func (d *depot) takeRelease() epoch.Format {
	if d.s.unupgraded[d.Name] {
		d.NewestVersion = host.OldestVersion
		return d.s.firstFormat
	}
	d.NewestVersion = host.NewestVersion
	return snapshot.NewestFormat
}

// startUpgrades has the depots upgraded one at a time, whatever else befalls them. In some
// histories the last one never is. In the rest, some depot is often away as the snapshot is converted.
func (s *swarm) startUpgrades(length time.Duration) {
	order := s.rng.Perm(len(s.depots))
	if s.oneIn(5) {
		order = order[1:]
	}
	var at time.Duration
	for _, i := range order {
		name := s.depots[i].Name
		at += s.between(0, length/time.Duration(len(order)))
		s.after(at, func() { s.upgrade(name) })
	}
	if s.oneIn(2) {
		s.after(at+s.between(time.Second, 3*time.Second), func() {
			away := pick(s, s.depots...)
			s.partitionFor(s.between(3*time.Second, 10*time.Second), away)
			s.compact(pick(s, s.others(away)...))
		})
	}
}

func (s *swarm) upgrade(name string) {
	s.tracef("%s is upgraded", name)
	delete(s.unupgraded, name)
	for _, d := range s.depots {
		if d.Name == name {
			d.stop(false, s.between(0, time.Second))
		}
	}
}

// checkFormat is told of each new epoch, which no member may be unable to read.
func (s *swarm) checkFormat(m *snapshot.Manifest) {
	if m.Number == 1 {
		return
	}
	was := s.model.epochs[m.Number-2].Format
	if m.Format < was {
		s.failf("epoch %d went back from format %d to %d", m.Number, was, m.Format)
	}
	if m.Format > was {
		s.marks[markConverted]++
		for _, d := range s.depots {
			if s.unupgraded[d.Name] && m.Format > s.firstFormat {
				s.failf("epoch %d is in format %d, and %s has not been upgraded", m.Number, m.Format, d.Name)
			}
		}
	}
}

// noteFetch is told that the depot has fetched a snapshot.
func (d *depot) noteFetch() {
	if on := d.disk.epoch; on > 0 && d.s.model.epochs[on-1].Format < d.s.model.newest().Format {
		d.s.marks[markCrossedFormats]++
	}
}

// checkTheUpgradeEnded is for a swarm that has settled, and compacted once more.
func (s *swarm) checkTheUpgradeEnded() {
	if len(s.unupgraded) > 0 {
		s.marks[markStayedMixed]++
		return
	}
	if s.model.newest().Format == snapshot.NewestFormat || s.mayListAnOldRelease() {
		return
	}
	s.compactAtLast() // the last ballot may have had to finish a proposal from before the upgrade
	s.await("promise 5: the swarm did not converge after its upgrade", s.converged)
	if format := s.model.newest().Format; format != snapshot.NewestFormat {
		s.failf("every depot has been upgraded, and the swarm is still in format %d:%s", format, s.describe())
	}
}

// mayListAnOldRelease reports whether a member has been destroyed, perhaps before its upgrade was heard of.
func (s *swarm) mayListAnOldRelease() bool { return s.marks[markDestroyed] > 0 }
