package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/client"
	"github.com/tidewater-freight/tideline/lab/bench/link"
)

// An Outage says who is cut off from whom. The depots that leave are those with
// the highest numbers.
type Outage string

// The kinds of outage.
const (
	Alone     Outage = "alone"     // each depot that leaves is by itself
	Together  Outage = "together"  // those that leave still reach one another
	Staggered Outage = "staggered" // as Alone, but they leave in different epochs
	Split     Outage = "split"     // two equal halves, so that neither can compact
)

// Outages lists the kinds of outage.
var Outages = []Outage{Alone, Together, Staggered, Split}

func (s *Scenario) validate() error {
	depots := s.Spec.Depots
	switch {
	case !slices.Contains(Outages, s.Outage):
		return fmt.Errorf("unknown outage %q: choose from %v", s.Outage, Outages)
	case s.Outage == Split && depots%2 == 1:
		return errors.New("a split needs an even number of depots")
	case s.Outage != Split && (s.Away < 1 || s.Leaves == 0 && 2*s.Away >= depots):
		return fmt.Errorf("cannot cut off %d of %d depots: one must leave, and a majority must stay", s.Away, depots)
	case s.Spec.Rate > s.ownRate() && s.batchTakers() == 0:
		return errors.New("two depots cannot stand for more than two")
	case s.Hours < 1 || s.Moment < 0 || s.Moment > 1:
		return errors.New("an outage lasts at least an hour, and its moment is from 0 to 1")
	case s.Hubs > 0 && (s.Outage == Together || s.Outage == Split || s.Hubs > s.firstAway()):
		return errors.New("hubs must stay, and depots that leave have no way to reach one another")
	case s.HubsMbit < 0 || s.HubsMbit > 0 && s.Hubs < 1:
		return errors.New("a speed for the hubs needs --hubs, and cannot be negative")
	case s.Wipe && (s.Kill || s.Stopped || s.Apps || s.Join || s.Outage == Split):
		return errors.New("wipe does not go with kill, stopped, split, --apps or --join")
	case s.Takeover && s.Outage == Split:
		return errors.New("a takeover must become final, so it does not go with split")
	case s.Condense && s.Outage == Staggered:
		return errors.New("staggered depots keep the outage's earlier epochs, so those cannot be condensed")
	case s.Replies && s.Stopped:
		return errors.New("replies are writes, so they do not go with stopped")
	case s.CompactAfter < 0 || s.CompactAfter > 0 && s.Stopped:
		return errors.New("--compact-after needs the load, so it does not go with stopped, and cannot be negative")
	}
	return s.validateLeaves()
}

func (s *Scenario) firstAway() int {
	if s.Outage == Split {
		return s.Spec.Depots / 2
	}
	return s.Spec.Depots - s.Away
}

func (s *Scenario) leaves(depot int) bool { return depot >= s.firstAway() }

// leavesInHour returns the hour of the outage, from 0, in which a depot leaves.
func (s *Scenario) leavesInHour(depot int) int {
	if s.Outage == Staggered {
		return (depot - s.firstAway()) % s.Hours
	}
	return 0
}

// groups returns a number for each depot, which is equal for depots that are in
// touch in an hour of the outage. Those that stay have 0. Hour -1 is before it.
func (s *Scenario) groups(hour int) []int {
	groups := make([]int, s.Spec.Depots)
	for depot := range groups {
		switch {
		case !s.leaves(depot) || hour < s.leavesInHour(depot):
		case s.Outage == Together || s.Outage == Split:
			groups[depot] = 1
		default:
			groups[depot] = 1 + depot
		}
	}
	return groups
}

// inTouch lists the depots that one can reach in an hour of the outage, itself included.
func (s *Scenario) inTouch(depot, hour int) []int {
	var reached []int
	groups := s.groups(hour)
	for other, group := range groups {
		if group == groups[depot] {
			reached = append(reached, other)
		}
	}
	return reached
}

// victim is the depot that stayed and is killed or wiped. It is a hub if there are two or more.
const victim = 1

// isKilled picks a third of the depots that return, and one that stayed.
func (s *Scenario) isKilled(depot int) bool {
	if s.leaves(depot) {
		return s.Kill && (depot-s.firstAway())%3 == 0
	}
	return s.Kill && depot == victim
}

func (s *Scenario) isWiped(depot int) bool { return s.Wipe && depot == victim }

// staysUp reports whether a depot is one of those that live lag is measured among.
func (s *Scenario) staysUp(depot int) bool {
	return !s.leaves(depot) && !s.isKilled(depot) && !s.isWiped(depot)
}

func (s *Scenario) hasWrongClock(depot int) bool {
	return s.WrongClocks && (s.Spec.Depots-1-depot)%5 == 0
}

// linkOf returns a depot's link. A hub is in a data centre, so its link is some
// times faster than a satellite's: a gigabit each way, in the case of leo.
func (s *Scenario) linkOf(depot int) link.Shape {
	shape := s.Link
	if depot < s.Hubs || s.Leaves > 0 && depot < s.firstLeaf() {
		if shape.DownBytesPerSec *= 10; s.HubsMbit > 0 {
			shape.DownBytesPerSec = s.HubsMbit * 1e6 / 8 / int64(s.Hubs)
		}
		shape.UpBytesPerSec = shape.DownBytesPerSec
	}
	return shape
}

// flap takes the depot's link up and down at random until a moment, and leaves it up.
func (d *depot) flap(a *activity, until time.Time) {
	r := rand.New(rand.NewPCG(d.Spec.Seed, uint64(d.index)))
	for down := false; time.Now().Before(until) && a.ctx.Err() == nil; down = !down {
		d.port.Change(func(c *link.Conditions) { c.Down = down })
		spell := time.Duration((0.03 + 0.2*r.Float64()) * float64(d.FaultsFor))
		sleep(a.ctx, min(spell, time.Until(until)))
	}
	d.port.Change(func(c *link.Conditions) { c.Down = false })
}

// crash kills the depot's node at a random moment, and starts it again.
func (d *depot) crash(a *activity) {
	r := rand.New(rand.NewPCG(d.Spec.Seed, ^uint64(d.index)))
	share := func(most float64) time.Duration { return time.Duration(most * r.Float64() * float64(d.FaultsFor)) }
	if !sleep(a.ctx, share(0.6)) {
		return
	}
	d.whileDown(func() {
		d.stopNode(false)
		sleep(a.ctx, share(0.15))
		if err := d.startNode(d.ctx, true); err != nil {
			d.abandon(err)
		}
	})
}

// handOver ends the writes of a depot that is to lose its disk, and sees that
// another has them all. The run can then insist that none of them is lost.
func (d *depot) handOver() error {
	if !d.isWiped(d.index) {
		return nil
	}
	d.writers.end()
	d.beacons.end()
	if err := d.mark(); err != nil { // the heal's mark, made early
		return err
	}
	written, err := d.api.Patch(d.ctx, beaconKey(d.index), map[string]bool{"last": true}, client.Copies(2, time.Minute))
	if err == nil && written.Copies < 2 {
		return errors.New("no other depot took its last write")
	}
	return err
}

// loseDisk has the depot's machine die without closing its connections, and
// later return with an empty disk.
func (d *depot) loseDisk(a *activity) {
	if !sleep(a.ctx, d.FaultsFor/6) {
		return
	}
	d.whileDown(func() {
		d.port.Change(func(c *link.Conditions) { c.Down = true })
		d.stopNode(false)
		sleep(a.ctx, d.FaultsFor/3)
		d.port.Change(func(c *link.Conditions) { c.Down = false })
		if err := d.startEmpty(d.ctx); err != nil {
			d.abandon(err)
		}
	})
}

// startDownload has another program at the depot compete for its link, until the activity ends.
func (d *depot) startDownload() *activity {
	a := newActivity(d.until.load)
	if !d.Download || d.halted != nil {
		return a
	}
	a.Go(func() {
		began := time.Now()
		bytes, err := d.port.Download(a.ctx)
		if err != nil {
			d.abandon(fmt.Errorf("%s's download: %w", nameOf(d.index), err))
		}
		d.note(func(r *Record) { r.DownloadBytesPerSec = int64(float64(bytes) / time.Since(began).Seconds()) })
	})
	return a
}
