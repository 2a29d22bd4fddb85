package transport

import (
	"math"
	"slices"
	"time"
)

// A queue in the node's own modem delays all its links, and while it lasts, the link carries all that it can. So the governor takes
// what was carried then for the link's speed. But the queue may be in either direction, or another program's. A *trial* tells: bulk
// is slowed in the likelier direction, then in both, and the rates stand only if the queue goes. If it stays, the node paces nothing for a while,
// and its connections take their share as TCP gives it. A rate that is in use rises slowly, and then fast, until there is a queue again.
//
// Unlike LEDBAT (RFC 6817), it therefore never gives the link up to other traffic. See journal 872.

// The directions.
const (
	up = iota
	down
)

// look is what the node's distant links have done since the last.
type look struct {
	bytesPerSec [2]float64
	unsentBytes float64 // that wait in this node
	// queue is the least delay of so many links, and roundTrip that link's without it.
	queue, roundTrip time.Duration
	samples          int
}

// governor finds a rate for each direction that the node has not been told of.
type governor struct {
	ways [2]way
	// full has the last few looks, as far as they found a queue.
	full      []look
	trial     *trial
	restUntil time.Time
	rest      time.Duration
}

type way struct {
	isTold bool
	found  float64 // bytes a second, or zero
	// usual is what it has carried over the last few looks.
	usual float64
	// steps counts the times that found has risen since there was a queue, last at grownAt.
	steps     int
	grownAt   time.Time
	unusedFor time.Duration
}

type trial struct {
	// carried is what each direction did when it began. Slowed has those that are held back, and next the one that may follow.
	carried      [2]float64
	slowed, next []int
	// hasSlowed says that less has been carried since. Otherwise the queue has gone by chance.
	hasSlowed [2]bool
	// backlog is the least that the queue has been, in seconds, as of fellAt.
	backlog float64
	fellAt  time.Time
}

func newGovernor(isUpTold, isDownTold bool) *governor {
	return &governor{ways: [2]way{up: {isTold: isUpTold}, down: {isTold: isDownTold}}}
}

// limit is the rate to go by, or zero.
func (g *governor) limit(way int) float64 {
	if g.trial != nil && slices.Contains(g.trial.slowed, way) {
		return trialShare * g.trial.carried[way]
	}
	return g.ways[way].found
}

func (g *governor) take(l look, now time.Time) {
	if l.samples == 0 { // an outage shows nothing
		g.full, g.trial = nil, nil
		return
	}
	for i := range g.ways {
		g.ways[i].usual += (l.bytesPerSec[i] - g.ways[i].usual) / fullLooks
	}
	switch isQueued := l.queue > g.leastQueue(l); {
	case g.trial != nil:
		g.judge(l, isQueued, now)
	case !isQueued:
		if g.full = nil; l.queue < g.leastQueue(l)/2 {
			g.ways[up].grow(l, now)
			g.ways[down].grow(l, now)
		}
	case now.After(g.restUntil):
		if g.full = append(g.full, l); len(g.full) == fullLooks {
			g.beginTrial(now)
		}
	}
}

// leastQueue is the least delay that counts as one.
func (g *governor) leastQueue(l look) time.Duration {
	busier := max(g.ways[up].usual, g.ways[down].usual, leastBytesPerSec)
	limit := maxQueueing + time.Duration(burstBytes/busier*float64(time.Second))
	if l.samples < amplySampled {
		limit += fewSamplesQueueing
	}
	return limit
}

func (g *governor) beginTrial(now time.Time) {
	var carried [2]float64
	for _, l := range g.full {
		carried[up], carried[down] = carried[up]+l.bytesPerSec[up]/fullLooks, carried[down]+l.bytesPerSec[down]/fullLooks
	}
	g.full = nil
	suspects := []int{down, up}
	upUse, downUse := g.ways[up].use(carried[up]), g.ways[down].use(carried[down])
	if upUse > downUse || upUse == downUse && mostAsymmetry*carried[up] > carried[down] {
		slices.Reverse(suspects)
	}
	suspects = slices.DeleteFunc(suspects, func(way int) bool { // a downlink is seldom much thinner than its uplink
		return g.ways[way].isTold || carried[way] < leastBytesPerSec || way == down && carried[down] < carried[up]/2
	})
	if len(suspects) > 0 {
		g.trial = &trial{carried: carried, slowed: suspects[:1], next: suspects[1:], backlog: math.Inf(1), fellAt: now}
	}
}

// use is how near a direction is to the rate that has been found, or zero if it is far from any.
func (w *way) use(bytesPerSec float64) float64 {
	if w.found == 0 || bytesPerSec < w.found/2 {
		return 0
	}
	return bytesPerSec / w.found
}

func (g *governor) judge(l look, isQueued bool, now time.Time) {
	t, backlog := g.trial, l.queue.Seconds()
	for _, way := range t.slowed {
		if t.hasSlowed[way] = t.hasSlowed[way] || l.bytesPerSec[way] < (1+trialShare)/2*t.carried[way]; way == up {
			backlog += l.unsentBytes / t.carried[up]
		}
	}
	last := t.slowed[len(t.slowed)-1]
	switch {
	case !isQueued && (t.hasSlowed[last] || g.ways[last].found > 0):
		for _, way := range t.slowed {
			if way == last || t.hasSlowed[way] {
				g.ways[way].settle(t.carried[way], now)
			}
		}
		g.trial, g.rest = nil, 0
	case isQueued && backlog < fallenShare*t.backlog:
		t.backlog, t.fellAt = backlog, now
	case now.Sub(t.fellAt) <= trialPatience+2*l.roundTrip+l.queue:
	case !isQueued:
		g.trial = nil
	case len(t.next) > 0:
		t.slowed, t.next, t.backlog, t.fellAt = slices.Concat(t.slowed, t.next), nil, math.Inf(1), now
	default: // the queue is not this node's
		g.trial, g.ways[up].found, g.ways[down].found = nil, 0, 0
		g.rest = min(max(2*g.rest, firstRest), longestRest)
		g.restUntil = now.Add(g.rest)
	}
}

// settle takes what a full link has carried. A rate that has filled it must fall in any case, since headers may take more than the protocols allow for.
func (w *way) settle(carried float64, now time.Time) {
	if w.found > 0 {
		carried = min(carried, settledShare*w.found)
	}
	w.found, w.steps, w.grownAt, w.unusedFor = carried, 0, now, 0
}

// grow is called while there is no queue.
func (w *way) grow(l look, now time.Time) {
	switch {
	case w.usual < boundShare*w.found:
		if w.unusedFor += governEvery; w.unusedFor > rateLasts {
			w.found = 0
		}
	case w.found > 0 && now.Sub(w.grownAt) >= l.roundTrip:
		w.steps++
		w.found *= 1 + min(math.Ldexp(creep, max(w.steps-calmSteps, 0)), 1)
		w.grownAt, w.unusedFor = now, 0
	}
}
