package aside

import (
	"context"
	"math"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// No value ages out unannounced: whoever counts a list's age raises an alarm for the last quarter of any value's time.
// Lapsed values are exempt, since their writers asked for them to go.

// ageing is what a list's leader knows of the values whose time is nearly up.
type ageing struct {
	someAreOld bool
	lookedAt   time.Time
	lookedAge  int64 // the list's, then
	// shortestKeep spares a segment from being read again until it matters. Only the job uses it.
	shortestKeep map[segment.ID]time.Duration
}

// notice is how long the alarm comes before the loss.
func (a *Aside) notice() time.Duration { return a.KeepFor / 4 }

// lookForOld does so whenever the list has aged. While the alarm is up it looks oftener, so that settling the values ends it.
func (a *Aside) lookForOld(d *duty) {
	now, r := a.host.Now(), d.record
	isYoung := time.Duration(r.age)*time.Hour < a.KeepFor-a.notice()
	isDue := r.age != d.lookedAge || d.someAreOld && now.Sub(d.lookedAt) >= lookAgainAfter
	if isYoung || !isDue || r.Reason == api.ReasonLapsed {
		return
	}
	src, found := a.sourceOf(r), false
	a.run("look for values kept aside whose time is nearly up", func(ctx context.Context) (err error) {
		found, err = a.hasOld(ctx, &src, &d.ageing)
		return err
	}, func(err error) {
		if d.lookedAt, d.lookedAge = now, r.age; err == nil {
			d.someAreOld = found
		}
	})
}

func (a *Aside) hasOld(ctx context.Context, src *source, g *ageing) (found bool, _ error) {
	known := g.shortestKeep
	g.shortestKeep = map[segment.ID]time.Duration{}
	for i, s := range src.segments {
		isOld := func(keep time.Duration) bool { return keep-src.elapsed[i] <= a.notice() }
		if keep, isKnown := known[s.ID]; isKnown && (found || !isOld(keep)) {
			g.shortestKeep[s.ID] = keep
			continue
		}
		values, err := s.All()
		if err != nil {
			return false, err
		}
		shortest := time.Duration(math.MaxInt64)
		var old []Listed
		for j := range values {
			if shortest = min(shortest, values[j].Keep); isOld(values[j].Keep) {
				old = src.appendLive(old, i, &values[j])
			}
		}
		g.shortestKeep[s.ID] = shortest
		if old, err = a.Unsettled(old); err != nil {
			return false, err
		}
		found = found || len(old) > 0
		if err := ctx.Err(); err != nil {
			return false, err
		}
	}
	return found, nil
}

func (a *Aside) ageingAlarm(l List) api.Alarm {
	return api.Alarmf(api.AlarmListAgeing, "some of %s's %s values will be dropped within %d hours, and nobody has retried or discarded them. "+
		"See: tideline quarantine --reason %[2]s --node %[1]s", l.Owner, l.Reason, segment.Hours(a.notice()))
}
