package crdt

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// slowDepot plays histories in which one depot's clock is slow, or only may have been, until it goes over its deadlines.
type slowDepot struct {
	*swarm
	first, now *replica // the depot's writer while it is unsure, and its present one
	slow       Slowness
	sure       bool
	lastUnsure clock.Dot
	// leap is how much of its error the clock made up while it was still unsure, after some change.
	leap       int64
	beforeLeap clock.Seq
	// owed has each value that nobody has written over, and the true time until which it must show or be listed.
	owed map[string]int64
}

func (d *slowDepot) write(r *replica, claims bool) {
	// What a fast clock does to a document that it finds expired is for the tests of clearings.
	if found := r.state().At(d.swarm.now + r.skew + 1000); r.skew > 0 && (found.expired || found.clears) {
		return
	}
	op := []Op{Put, Patch, Patch, Patch, Patch, Patch, Patch, Delete}[d.rng.IntN(8)]
	ttl := []int64{0, 0, never, 5000, 20_000, 20_000, day, day}[d.rng.IntN(8)]
	value, claim := fmt.Sprintf(`"v%d"`, d.swarm.now), claims && d.rng.IntN(3) == 0
	plain := d.edit("k", op, "{"+value+":1}", claim, ttl)
	var saw string
	steps := []step{{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		by.Unsure, saw = r == d.first && !d.sure, describe(s)
		return plain.make(c, s, by)
	}}}
	if claim && d.rng.IntN(2) == 0 {
		steps = append(steps, d.edit("other", Patch, "{"+value+":1}", false, 0))
	}
	by, err := d.run(r, claim, steps...)
	if err != nil {
		d.t.Fatal(err)
	}
	setBy := r.state().At(by.Time).latestExpiry()
	until := endOfLife(setBy)
	if r == d.first && !d.sure {
		d.lastUnsure = by.Dot
		if setBy != nil && setBy.IsUnsure() && r.skew > 0 { // a fast clock's write meant only what was left of the time to live
			until -= lifetimeOf(setBy).putOff - d.slow.Known
		}
	}
	if ttl > 0 {
		until = d.swarm.now + ttl
	}
	for seen, was := range d.owed {
		if !strings.Contains(saw, seen) {
			continue
		}
		if d.owed[seen] = min(was, until); op != Patch {
			delete(d.owed, seen)
		}
	}
	if op != Delete {
		d.owed[value] = until
	}
}

func (d *slowDepot) slowness(change clock.Dot) Slowness {
	if change.Writer != d.lastUnsure.Writer || change.Seq > d.lastUnsure.Seq {
		return Slowness{}
	}
	if d.leap != 0 && change.Seq > d.beforeLeap {
		return Slowness{Known: d.slow.Known - d.leap}
	}
	return d.slow
}

// leapAhead mends some or all of the clock's error, and puts the deadlines off by that. The depot stays unsure.
func (d *slowDepot) leapAhead(leap int64) {
	r := d.first
	d.leap, d.beforeLeap, r.skew = leap, d.lastUnsure.Seq, r.skew+leap
	slow := func(change clock.Dot) Slowness {
		if change.Seq > d.beforeLeap {
			return Slowness{}
		}
		return Slowness{Known: leap}
	}
	by, err := d.run(r, false, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		by.Unsure = true
		return c.Postpone("k", s, func(w clock.WriterID) bool { return w == r.writer }, slow, by), nil
	}})
	if err == nil {
		d.lastUnsure = by.Dot
	}
}

// postpone requires that this fells nothing, overrules nobody else's deadline, and revives nothing on a mere doubt.
func (d *slowDepot) postpone() {
	r := d.now
	if r != d.first && !d.sure { // it has restarted
		r.adopt(d.first.epoch)
		d.sync(d.first, r)
		d.closeTotals(r)
	}
	d.sure, d.first.skew = true, 0
	own := func(w clock.WriterID) bool { return w == r.writer || w == d.first.writer }
	at := d.swarm.now + 1000
	before, batches := r.state().At(at), string(r.stateOf("other").JSON())
	_, _ = d.run(r, false, step{"k", func(c *Change, s *State, by Author) ([]Entry, error) {
		return c.Postpone("k", s, own, d.slowness, by), nil
	}})
	after := r.state().At(at)
	if left := string(r.stateOf("other").JSON()); left != batches {
		d.t.Fatalf("the postponement felled a batch: %s became %s", batches, left)
	}
	if d.slow.Known == 0 && d.leap == 0 && (string(before.JSON()) != string(after.JSON()) || before.Exists() && before.Expires() != after.Expires()) {
		d.t.Fatalf("a doubt changed the document:\n%s\n%s", describe(before), describe(after))
	}
	if e := before.latestExpiry(); before.Exists() && e != nil && !own(e.Writer) && len(before.roots) == len(after.roots) && before.roots[0].id == after.roots[0].id && before.Expires() != after.Expires() {
		d.t.Fatalf("the postponement overruled a later deadline: %d became %d", before.Expires(), after.Expires())
	}
}

func (d *slowDepot) play(steps int, claims bool) {
	for range steps {
		r, dice := d.anyone(), d.rng.IntN(100)
		if d.now != d.first && (r == d.now) != d.sure && (r == d.now || r == d.first) && dice < 30 {
			continue // one depot has one writer at a time
		}
		switch d.audit(r); {
		case dice < 3:
			d.swarm.now += 10_000
		case dice < 30:
			d.write(r, claims)
		case dice < 60:
			d.send(d.anyone(), r, d.anyone().writer, false)
		case dice < 78 && (r != d.now || r == d.first || d.sure):
			d.sync(d.anyone(), r)
		case dice < 88 && r.epoch == d.newest:
			d.compact(r)
		case r != d.now || r == d.first || d.sure:
			r.adopt(d.newest)
		}
	}
}

// playOut requires that no value goes unlisted before its true time.
func (d *slowDepot) playOut(claims bool) {
	s, t := d.swarm, d.t
	d.play(5+s.rng.IntN(40), claims)
	d.postpone()
	d.play(s.rng.IntN(15), claims)
	for range 3 {
		s.heal()
		d.postpone()
		end := describe(s.heal().At(s.now))
		if d.slow.Possible > 0 && d.now.format != epoch.Format8 { // it need only be listed, and not have been taken
			end += hiddenAt(s.heal(), s.now)
		}
		for _, value := range slices.Sorted(maps.Keys(d.owed)) {
			if until := d.owed[value]; until > s.now && !strings.Contains(end, value) {
				t.Fatalf("%s went %d ms early: %s", value, until-s.now, end)
			}
		}
		s.compact(s.replicas[0])
		s.now += 10_000
	}
}

func TestASlowClockTakesNoValueBeforeItsTime(t *testing.T) {
	for _, format := range []epoch.Format{epoch.Format8, epoch.Format9, epoch.Format10, epoch.Format11} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { playSlowClocks(t, format) })
	}
}

func playSlowClocks(t *testing.T, format epoch.Format) {
	play := func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "other"}
		d := &slowDepot{swarm: s, first: s.replicas[2], now: s.replicas[2+s.rng.IntN(2)], owed: map[string]int64{}}
		claims := seed%2 == 1
		by := []int64{10_000, 2 * day}[s.rng.IntN(2)]
		if d.slow, d.first.skew = (Slowness{Known: by}), -by; d.now != d.first && seed%3 == 0 {
			d.slow, d.first.skew = Slowness{Possible: by}, -by*s.rng.Int64N(2)
		}
		for _, r := range s.replicas {
			r.format = format
		}
		d.playOut(claims)
	}
	seeds(t, 1000, play)
	t.Run("a fold keeps the deadline that two creations shared", func(t *testing.T) { play(t, 230285) })
}

func TestAClockThatIsMendedInTwoStepsTakesNoValueBeforeItsTime(t *testing.T) {
	play := func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "other"}
		d := &slowDepot{swarm: s, first: s.replicas[2], now: s.replicas[2+s.rng.IntN(2)], owed: map[string]int64{}}
		by := []int64{10_000, 3_600_000}[s.rng.IntN(2)]
		d.slow, d.first.skew = Slowness{Known: by}, -by
		d.play(5+s.rng.IntN(30), seed%2 == 1)
		d.leapAhead(by / (1 + s.rng.Int64N(2)))
		d.playOut(seed%2 == 1)
	}
	seeds(t, 1000, play)
	t.Run("a fold keeps the void clearing that gave a creation its deadline", func(t *testing.T) { play(t, 5004276) })
}

func TestBringingADeadlineForwardTakesNoValueBeforeItsTime(t *testing.T) {
	seeds(t, 1000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "other"}
		d := &slowDepot{swarm: s, first: s.replicas[2], now: s.replicas[2+s.rng.IntN(2)], owed: map[string]int64{}}
		by := []int64{10_000, 3_600_000}[s.rng.IntN(2)]
		d.play(5+s.rng.IntN(30), seed%2 == 1)
		d.leapAhead(by) // its clock was right
		d.playOut(seed%2 == 1)
	})
}

func TestAFastClocksDeadlineThatIsBroughtForwardTakesNoValueBeforeItsTime(t *testing.T) {
	seeds(t, 1000, func(t *testing.T, seed uint64) {
		s := newSwarm(t, seed, 4)
		s.keys = []string{"k", "other"}
		d := &slowDepot{swarm: s, first: s.replicas[2], now: s.replicas[2+s.rng.IntN(2)], owed: map[string]int64{}}
		d.first.skew = []int64{10_000, 3_600_000}[s.rng.IntN(2)]
		d.slow.Known = -d.first.skew
		d.playOut(seed%2 == 1)
	})
}
