package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
)

// clocks is what the depot's machine says of itself. Half the machines say nothing, as on other systems than Linux.
func (d *depot) clocks() walltime.Machine {
	if d.Name[0]%2 == 0 {
		return walltime.Machine{}
	}
	machine := uint64(slices.Index(d.s.world.Nodes(), d.Node)+1) << 32
	return walltime.Machine{
		Slept:  func() time.Duration { return 0 },
		Uptime: func() (uint64, time.Duration) { return machine + d.boots, d.s.now() },
	}
}

// markPostponed counts the deadlines that depots have written again, because their clocks were or may have been slow.
const markPostponed = "time: a deadline was postponed"

// notePostponement is told of each of a depot's own changes. Package model knows only clients' writes, so it cannot
// say what a key must show once its deadline has been postponed. It still requires in the end that no value has been lost.
func (d *depot) notePostponement(w *write) {
	for _, c := range w.changes {
		if w.request != nil || !slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind == crdt.Expiry }) || c.isRecovery() {
			continue
		}
		d.s.marks[markPostponed]++
		d.s.clients.postponed[c.key] = true
		for _, e := range c.entries {
			if e.Kind == crdt.Expiry {
				d.s.rules.MoveDeadline(c.key, d.Name, e.Deadline())
			}
		}
	}
}

// noteGrace does the same for a deadline that a depot puts off only as it reads. Its answers must still equal the reference's.
func (d *depot) noteGrace(o outlook) {
	if len(o.grace) > 0 && d.s.wrongClockIn == 0 {
		d.checkGrace(o)
	}
	for i := 0; i < len(d.s.model.keys) && len(o.grace) > 0; i++ {
		key := d.s.model.keys[i]
		if s := o.stored(key); s.ExpiresWith(o.grace) > max(s.Expires(), o.now) {
			d.s.clients.postponed[key] = true
		}
	}
}

// checkGrace requires that right clocks give one only for the time before a start, and only until the depot has heard a neighbour.
func (d *depot) checkGrace(o outlook) {
	sum := int64(0)
	for _, leap := range o.grace {
		sum += leap.By
	}
	if sum > d.s.now().Milliseconds() || d.replica.Clock().Read().Source != walltime.Nobody {
		d.s.failf("%s has the grace %v, though no clock has been wrong", d.Name, o.grace)
	}
}

// setDeadline is an Expiry that a depot has written, with the true time at which its client's time to live runs out.
type setDeadline struct {
	crdt.Entry
	depot, key string
	trueEnd    int64
}

// deadlineSlack is the most that a depot can be wrong about its own clock's error: a leap that it ignores, and a slow round trip.
const deadlineSlack = 4 * time.Second

// checkDeadlines requires that a deadline which a depot brings forward leaves, by the time that it now goes by, all of the time to live.
func (d *depot) checkDeadlines(w *write) {
	ahead, set := d.replica.TimeOfDay().Sub(d.Now()).Milliseconds(), &d.s.clients.deadlines
	for _, c := range w.changes {
		for _, e := range c.entries {
			if e.Deadline() == 0 || c.isRecovery() {
				continue
			}
			next := setDeadline{e, d.Name, c.key, e.Deadline() - ahead}
			if was := next.originalAmong(*set); w.request == nil && was != nil {
				if next.shortOf(was) > deadlineSlack {
					was = cmp.Or(next.originalInForce(*set, d.deadlineOf(c.key)), was)
				}
				if short := next.shortOf(was); short > deadlineSlack {
					d.s.failf("%s brought the deadline of %s forward by %d ms, which is %v too far", d.Name, c.key, was.Deadline()-e.Deadline(), short)
				}
				next.trueEnd = was.trueEnd
			}
			*set = append(*set, next)
		}
	}
}

// originalAmong returns the latest that this may be a copy of, or nil. A copy keeps its original's timestamp, to a millisecond if it has another writer.
func (c *setDeadline) originalAmong(earlier []setDeadline) *setDeadline {
	for _, was := range slices.Backward(earlier) {
		keepsItsTime := was.Time == c.Time || was.Writer != c.Writer && max(was.Time-c.Time, c.Time-was.Time) <= 1
		if was.depot == c.depot && was.key == c.key && was.Incarnation == c.Incarnation && keepsItsTime {
			return &was
		}
	}
	return nil
}

// originalInForce is for a copy whose timestamp fits several deadlines, as when a claim that has since lost came just after the original.
// Only the one that the document goes by is ever brought forward.
func (c *setDeadline) originalInForce(earlier []setDeadline, goesBy int64) *setDeadline {
	return c.originalAmong(slices.DeleteFunc(slices.Clone(earlier), func(was setDeadline) bool { return was.Deadline() != goesBy }))
}

// deadlineOf is what the reference says that a document goes by, before the change that the depot is staging.
func (d *depot) deadlineOf(key string) int64 {
	return d.s.model.outlook(d.s.model.epochs[d.disk.epoch-1], d.replica.Store().Clock()).stored(key).Expires()
}

// shortOf is how much of a time to live has gone, if the deadline has been brought forward.
func (c *setDeadline) shortOf(was *setDeadline) time.Duration {
	if c.Deadline() >= was.Deadline() {
		return 0
	}
	return time.Duration(was.trueEnd-c.trueEnd) * time.Millisecond
}
