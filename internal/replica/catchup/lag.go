package catchup

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/protocol/relay"
)

// Changes that are slow to come from a neighbour may be held up at either end of the link, and the other neighbours tell which.
//
//   - If most of them hold those changes, the fault is here. This node is behind, and so stale.
//   - If most lack them too, the fault is at the holder. The swarm is then no worse off than if that depot were cut off,
//     so this node treats it as that: it names the depot in an alarm, and takes no word of a majority from it.
//
// The second case is stale only if there is no majority without that depot, which the mesh's flow finds out. So it
// also covers a group of nodes that are level with each other, and all behind one thin link. See journal 155.
const (
	// A node is behind once it has waited behindAfter for what most neighbours hold, and until that is under trailAfter.
	// From trailAfter on, it takes no word of a majority from a holder.
	behindAfter = 15 * time.Second
	trailAfter  = 10 * time.Second
	// compareWithin is how long a node that has just started or returned waits for what only a few neighbours hold, or have yet to say.
	compareWithin = 5 * time.Second
	// lateAfter brings an alarm for a depot whose changes are slow to leave it, and behindAlarmAfter for a node
	// that is behind. The second is the time that is promised for a return.
	lateAfter        = 30 * time.Second
	behindAlarmAfter = time.Minute
	// surveyEvery spaces the looks at the gaps, of which a hub may have many thousands.
	// A node that is behind has the most, and the least time. So it rests surveyRest times as long as a look took, up to surveyWithin.
	surveyEvery, surveyRest, surveyWithin = 200 * time.Millisecond, 50, time.Second
	// A wait outlasts its link by between one and two times keepWaitsFor, so that a link which flaps hides no lag.
	keepWaitsFor = time.Minute
)

// waitKey names a writer's changes at a depot. That is this node's own for those that have yet to leave.
type waitKey struct {
	writer clock.WriterID
	depot  string
}

// lag is how far the node is from its neighbours, as of the last survey.
type lag struct {
	waits             map[waitKey]*wait
	surveyAt, sweptAt time.Time
	restFor           time.Duration
	relayWasCaughtUp  bool
	ages              []time.Duration // scratch

	// level says that it has compared itself with its neighbours, and is not behind. It last was at levelAt.
	level   bool
	levelAt time.Time
	// One that is not level is patient, at first, with every neighbour. That begins when the first has said what it holds.
	patient        bool
	comparingSince time.Time
	// longest is the wait for any change, and common for one that most neighbours hold.
	longest, common time.Duration
	// trailed has the links from which no word of a majority is taken.
	trailed map[host.Link]bool
	// olderSince has the links to neighbours on an older epoch, over which no relayed change comes.
	olderSince map[host.Link]time.Time
	// late has the wait at each depot, if that is over lateAfter, and leaving is how long this node's own changes wait.
	late    map[string]time.Duration
	leaving time.Duration
	// leavingInAll includes the time spent fetching epochs, which a full uplink makes long and frequent.
	leavingInAll time.Duration
}

func newLag() lag {
	return lag{waits: map[waitKey]*wait{}, trailed: map[host.Link]bool{}, late: map[string]time.Duration{}}
}

// compareAfresh has the node hear its neighbours' clocks, and get what they held, before it is level again.
func (l *lag) compareAfresh() {
	l.level = false
	l.surveyAt, l.comparingSince = time.Time{}, time.Time{}
}

func (l *lag) waitFor(writer clock.WriterID, depot string) *wait {
	w := l.waits[waitKey{writer, depot}]
	if w == nil {
		w = new(wait)
		l.waits[waitKey{writer, depot}] = w
	}
	return w
}

// Lag is how long the node has been waiting for the oldest change that it knows a neighbour on its epoch to have.
func (t *Tracker) Lag() time.Duration { return t.lag.longest }

// OwnLag is that for the changes which most neighbours have, so it leaves out what another depot's link holds up.
func (t *Tracker) OwnLag() time.Duration { return t.lag.common }

// AnyLate reports whether some neighbour's changes have been waiting for so long that nothing else should wait for them.
func (t *Tracker) AnyLate() bool { return len(t.lag.late) > 0 }

// Trails reports that changes do not keep up on a link: see [mesh.Mesh.MajorityFlows].
func (t *Tracker) Trails(link host.Link) bool { return t.lag.trailed[link] }

// surveyLag looks at the gaps if that is due, and at once if the relay's own view of them has changed.
func (t *Tracker) surveyLag() {
	l, now := &t.lag, t.host.Now()
	if !t.relay.InStep() {
		l.level = false
	}
	if caughtUp := t.relay.CaughtUp(); caughtUp != l.relayWasCaughtUp || now.Sub(l.surveyAt) >= max(surveyEvery, l.restFor) {
		l.relayWasCaughtUp, l.surveyAt = caughtUp, now
		some, all := t.relay.HasClocks()
		if l.level || !some || l.comparingSince.IsZero() {
			l.comparingSince = now
		}
		l.patient = !l.level && now.Sub(l.comparingSince) < compareWithin
		behind := t.surveyGaps(now)
		l.level = !behind && (all || !l.patient)
		t.surveyEpochs(now)
		t.surveyLeaving(now)
		l.restFor = min(surveyRest*t.host.Now().Sub(now), surveyWithin)
	}
	if l.level {
		l.levelAt = now
	}
	if now.Sub(l.sweptAt) >= keepWaitsFor {
		l.sweptAt = now
		maps.DeleteFunc(l.waits, func(_ waitKey, w *wait) bool { return now.Sub(w.seenAt) >= keepWaitsFor })
	}
}

func (t *Tracker) surveyGaps(now time.Time) (behind bool) {
	l := &t.lag
	most := t.relay.Stats().Neighbours/2 + 1
	if t.facts.CountsAlone { // a majority by itself is never behind one other depot
		most = max(most, 2)
	}
	l.longest, l.common = 0, 0
	clear(l.trailed)
	clear(l.late)
	for have, gaps := range t.relay.Gaps() {
		behind = l.weigh(have, gaps, most, now) || behind
	}
	return behind
}

// surveyEpochs takes no word of a majority from a neighbour that is slow to reach this node's epoch. It passes on heartbeats, but nobody's changes.
func (t *Tracker) surveyEpochs(now time.Time) {
	l, since := &t.lag, map[host.Link]time.Time{}
	for _, n := range t.mesh.Neighbours() {
		if n.Epoch.Number >= t.epoch.Number {
			continue
		}
		if since[n.Link] = cmp.Or(l.olderSince[n.Link], now); now.Sub(since[n.Link]) > trailAfter {
			l.trailed[n.Link] = true
		}
	}
	l.olderSince = since
}

// weigh takes in the neighbours that are ahead on one writer, and reports whether that leaves the node behind.
func (l *lag) weigh(have clock.Dot, gaps []relay.Gap, most int, now time.Time) (behind bool) {
	limit := trailAfter
	if l.level {
		limit = behindAfter
	}
	far := 0
	l.ages = l.ages[:0]
	for _, g := range gaps {
		w := l.waitFor(have.Writer, g.Depot)
		w.update(func(seq clock.Seq) bool { return seq <= have.Seq }, g.Has, now)
		age := w.age()
		if l.longest = max(l.longest, age); g.Unreadable {
			continue
		}
		l.ages = append(l.ages, age)
		if g.Long || age > limit || g.First && !l.level {
			far++
		}
		behind = behind || g.First && l.patient
		// A long gap counts at once only while the node calls itself level. Otherwise it is stale
		// in any case, and would still be waiting for the flow when it had caught up.
		if age > trailAfter || g.Long && l.level {
			l.trailed[g.Link] = true
		}
		if waited := w.ageInTouch(); waited > lateAfter {
			l.late[g.Depot] = max(l.late[g.Depot], waited)
		}
	}
	if len(l.ages) >= most {
		slices.Sort(l.ages)
		l.common = max(l.common, l.ages[len(l.ages)-most])
	}
	return behind || far >= most
}

// surveyLeaving times this disk's own changes until some neighbour has them.
func (t *Tracker) surveyLeaving(now time.Time) {
	l := &t.lag
	if l.leaving, l.leavingInAll = 0, 0; t.facts.CountsAlone || t.relay.Stats().Neighbours == 0 {
		return
	}
	for writer := range t.store.OwnChanges() {
		hasLeft := func(seq clock.Seq) bool { return t.relay.Acked(clock.Dot{Writer: writer, Seq: seq}) }
		if last := t.store.Seq(writer); last > 0 && !hasLeft(last) {
			w := l.waitFor(writer, t.cfg.Self.Name)
			w.update(hasLeft, last, now)
			l.leaving, l.leavingInAll = max(l.leaving, w.ageInTouch()), max(l.leavingInAll, w.age())
		}
	}
}

// lagAlarm names the depot whose link is too thin, as far as this node can tell.
func (t *Tracker) lagAlarm() api.Alarm {
	l := &t.lag
	if len(l.late) == 0 {
		return api.Alarm{}
	}
	depots := strings.Join(slices.Sorted(maps.Keys(l.late)), ", ")
	waited := slices.Max(slices.Collect(maps.Values(l.late))).Round(time.Second)
	switch {
	case l.level && t.mesh.MajorityFlows():
		return api.Alarmf(api.AlarmPeerWritesLate, "changes have been waiting for %v to leave %s, so this node lacks them. It keeps up with a majority, and is not stale. "+
			"Check the uplink there, and how much is written there", waited, depots)
	case waited > behindAlarmAfter:
		return api.Alarmf(api.AlarmLagging, "this depot, %s, is stale because it has been waiting for %v for changes that %s can supply. "+
			"Check its downlink, processor and disk; or, if other depots wait for the same ones, the uplink there", t.cfg.Self.Name, waited, depots)
	}
	return api.Alarm{}
}

func (t *Tracker) leavingAlarm() api.Alarm {
	if t.lag.leaving <= trailAfter || t.lag.leavingInAll <= lateAfter { // an outage alone says nothing of the link's width
		return api.Alarm{}
	}
	return api.Alarmf(api.AlarmWritesNotLeaving, "the writes of this depot, %s, have been waiting for %v to reach any other. Check its uplink, and how much is written here",
		t.cfg.Self.Name, t.lag.leavingInAll.Round(time.Second))
}
