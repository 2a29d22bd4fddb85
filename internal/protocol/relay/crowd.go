package relay

import (
	"math"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// When many depots return together, they all lack the same writers' changes. If each asked its neighbours for
// all of those, every node that stayed would scan its store several times, and pack its own copy of most runs.
//
// So a node in a crowd asks only the writers themselves. Each packs its own run once, and the crowd passes
// those bytes round. When new offers stop coming, the node asks anybody for what is left, such as an absent writer's changes.
// See journal 200.
type crowd struct {
	// waiting has the writers with a long gap and no run on offer, each once.
	waiting []*writerState
	// offered counts the writers whose runs are on their way, as of this tick.
	offered, mostOffered int
	// until is when offers count as having stopped. It is zero until the node has decided whether it is in a crowd.
	until time.Time
}

// seek finds a source for a writer that has none, and of which some neighbour has that much.
func (in *receiver) seek(w *writerState, most clock.Seq, now time.Time) {
	if !in.mayNeedRun(w, w.have, most) {
		in.subscribe(w, in.cheapest(w, now, nil), requestBackfill, now)
	} else if !w.awaitsOffer {
		w.awaitsOffer = true
		in.crowd.waiting = append(in.crowd.waiting, w)
	} else {
		in.askWriter(w, now)
	}
}

// mayNeedRun guesses whether a gap is beyond the tails. One that goes back to the cut may be so though its changes are few, if they are batches.
func (c *shared) mayNeedRun(w *writerState, from, to clock.Seq) bool {
	return to > from+longGap*c.cfg.SmallGap || from <= c.cut[w.id] && to > from+c.cfg.SmallGap/longGap
}

func (in *receiver) askWriter(w *writerState, now time.Time) {
	in.subscribe(w, in.cheapest(w, now, func(s *subscription) bool { return s.distance > 0 }), requestBackfill, now)
}

// reviewCrowd follows the tick's reviews of writers.
func (in *receiver) reviewCrowd(now time.Time) {
	c := &in.crowd
	if c.until.IsZero() && len(c.waiting) > 0 && len(c.waiting)+c.offered >= crowdWriters && in.isInCrowd() {
		c.until = now.Add(in.lull() + in.longestTimeout())
		for _, w := range c.waiting {
			in.askWriter(w, now)
		}
	}
	// A lull is no reason to ask while the links are busy, and will be for longer than a scan takes.
	c.mostOffered = max(c.mostOffered, c.offered)
	hasPlenty := !c.until.IsZero() && 2*c.offered > c.mostOffered && !in.transfer.Starved() && now.Sub(c.until) < longestLull
	waits := now.Before(c.until) || hasPlenty
	c.waiting = slices.DeleteFunc(c.waiting, func(w *writerState) bool {
		if w.state == idle && !waits && !now.Before(in.askAfter) {
			in.subscribe(w, in.cheapest(w, now, nil), requestBackfill, now)
		}
		w.awaitsOffer = w.state == idle && w.isBehind && waits
		return !w.awaitsOffer
	})
	if len(c.waiting) == 0 {
		c.until, c.mostOffered = time.Time{}, 0
	}
}

// isInCrowd reports whether some neighbour needs, or has lately needed, most of the runs that this node does.
func (in *receiver) isInCrowd() bool {
	return in.crowd.offered > len(in.crowd.waiting)/sharesOfCrowd || slices.ContainsFunc(in.peers, func(p *peer) bool {
		if !in.inStep(p) {
			return 0 < p.epoch.Number && p.epoch.Number < in.epoch.Number
		}
		lacks := 0
		for _, w := range in.crowd.waiting {
			if w.on(p).has <= w.have+in.cfg.SmallGap {
				lacks++
			}
		}
		return p.clockEpoch == in.epoch.Number && 2*lacks > len(in.crowd.waiting)
	})
}

// noteOffer prolongs the wait, but only for a run that ends one writer's part in it. So the wait is bounded.
// Short runs, which mend holes in neighbours' streams, never stop coming in a large swarm. See journal 320.
func (in *receiver) noteOffer(w *writerState, name runName, now time.Time) {
	if c := &in.crowd; w.awaitsOffer && !c.until.IsZero() && name.suits(w.have) && in.mayNeedRun(w, w.have, name.to) {
		if until := now.Add(in.lull()); until.After(c.until) {
			c.until = until
		}
	}
}

// lull is how long offers may pause before they count as having stopped. It is drawn at
// random, so that what the first few nodes then ask for can reach the rest before they ask too.
func (in *receiver) lull() time.Duration {
	timeout := in.longestTimeout()
	return timeout/2 + time.Duration(in.host.Rand().Int64N(int64(timeout)+1))
}

// withShare adds a few other writers, drawn at random, to a scan for this node's own changes, if the neighbour
// that asked lacks theirs too. The scan costs no more for that. Otherwise only the crowd would hold those
// runs, and its uplinks would have to carry every copy.
func (o *server) withShare(after []clock.Dot) []clock.Dot {
	i := slices.IndexFunc(o.packer.waiting, func(s *subscription) bool { return s.writer.id == o.cfg.Self && o.mayOffer(s.peer) })
	if i < 0 {
		return after
	}
	var lacked []clock.Dot
	for _, w := range o.writers {
		at := o.position(w.on(o.packer.waiting[i].peer))
		isListed := func(d clock.Dot) bool { return d.Writer == w.id }
		if o.mayNeedRun(w, at, w.have) && len(w.runs) == 0 && w.unsendable.upTo == 0 && !slices.ContainsFunc(after, isListed) {
			lacked = append(lacked, clock.Dot{Writer: w.id, Seq: at})
		}
	}
	for _, j := range o.host.Rand().Perm(len(lacked))[:max(0, len(lacked)/sharesOfCrowd+1-len(after))] {
		after = append(after, lacked[j])
	}
	return after
}

// favourLaggards shares out the uplink by how many runs each neighbour lacks. With equal shares, a node
// that has half as many links as the others would get half as much, and finish long after them. See journal 247.
func (o *server) favourLaggards(now time.Time) {
	if now.Sub(o.favouredAt) < reviewEvery || len(o.peers) == 0 {
		return
	}
	o.favouredAt = now
	lacks := make([]int, len(o.peers))
	for i := 0; i < len(o.writers) && len(o.runs.all) >= crowdWriters && now.Sub(o.runs.movedAt) < baseTimeout; i++ {
		w := o.writers[i]
		known := w.have
		for _, u := range w.runs {
			known = max(known, u.to)
		}
		for j, p := range o.peers {
			if o.mayOffer(p) && o.mayNeedRun(w, o.position(w.on(p)), known) {
				lacks[j]++
			}
		}
	}
	most := slices.Max(lacks)
	for i, p := range o.peers {
		o.transfer.SetShare(p.link, math.Pow(float64(lacks[i]+1)/float64(most+1), lackPower))
	}
}

// InStorm reports that this node is in a large swarm, and that it or several of its neighbours have just returned.
// Traffic that can wait should do so.
func (c *shared) InStorm() bool {
	met, now := 0, c.host.Now()
	for _, p := range c.peers {
		if now.Sub(p.metApartAt) < stormLasts {
			met++
		}
	}
	return len(c.writers) >= crowdWriters && met >= max(2, len(c.peers)/sharesOfCrowd)
}
