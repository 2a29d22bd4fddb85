package walltime

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// hearEvery spaces the surveys while there are witnesses. Heartbeats bring little news in less, and a hub has hundreds of neighbours.
const hearEvery = time.Second

// Survey is what the node can see of other depots' clocks.
type Survey struct {
	Neighbours []mesh.Neighbour
	// Voters count toward a majority, and InMajority says that one is in touch.
	Voters     []epoch.Voter
	InMajority bool
	// Ballot, unless it is zero, is a time that most voters were not ahead of at this node's last ballot. That
	// does for a swarm in which no node has most of the voters for neighbours, and all have restarted.
	Ballot time.Time
}

// Offset is how far this node's clock is ahead of its neighbours', going by their median. Where there
// are two middle ones it goes by the nearer, so that it takes most neighbours to call a clock wrong.
func Offset(neighbours []mesh.Neighbour) time.Duration {
	var offsets []time.Duration
	for _, n := range neighbours {
		offsets = append(offsets, -n.ClockOffset)
	}
	if len(offsets) == 0 {
		return 0
	}
	slices.Sort(offsets)
	low, high := offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
	return max(low, min(high, 0))
}

// poll is a survey of the neighbours whose clocks have been read, together with this machine's.
type poll struct {
	Survey
	self string
	wall time.Time
}

// hear takes the time afresh from the neighbours.
func (c *Clock) hear(survey func() Survey) {
	b, now := *c.belief.Load(), c.cfg.Steady()
	last := b.agreed
	hadWitnesses := last != nil && last.witnesses > 0
	if hadWitnesses && now.Sub(c.heardAt) < hearEvery {
		return
	}
	c.heardAt = now
	p := poll{survey(), c.cfg.Name, c.cfg.Wall().Round(0)}
	if c.cfg.Steady().Sub(now) > atOnce { // the process was held up, which would pass for a leap
		return
	}
	p.Neighbours = slices.DeleteFunc(p.Neighbours, func(n mesh.Neighbour) bool { return !n.ClockKnown })
	c.known.meet(p, now)
	// One clock cannot say which of two is wrong, unless others bear it out.
	if n := p.Neighbours; len(n) == 0 || len(n) == 1 && !n[0].ClockRight && n[0].ClockOffset.Abs() > maxOffset {
		if hadWitnesses {
			b.agreed = new(*last)
			b.agreed.witnesses = 0
			c.belief.Store(&b)
		}
		return
	}

	f := &fix{timeOfDay: p.wall.Add(-Offset(p.Neighbours)), at: now, slept: c.slept(), witnesses: len(p.Neighbours)}
	f.firm = p.showsWrong(p.wall.Sub(f.timeOfDay))
	hub := p.onlyHub()
	if hub != nil {
		lead := hub.ClockOffset + hub.ClockCorrection
		f.timeOfDay, f.firm = p.wall.Add(lead), lead.Abs()-hub.ClockError > maxDrift
	} else if behind := p.tiedBehind(); !f.firm && behind > 0 {
		f.timeOfDay, f.firm, f.tied = p.wall.Add(-behind), true, true
	}
	putBack := false
	if last != nil {
		kept := last.then(now).Add(f.slept - last.slept)
		epochIsLater := b.past != nil && b.past.then(now).Sub(kept) > maxOffset
		switch moved := f.timeOfDay.Sub(kept); {
		case moved > maxOffset && last.settled && !epochIsLater && !p.overrules(kept):
			f.timeOfDay, f.firm = kept, true
		case moved.Abs() <= p.noise(): // each step back starts a search for documents that are no longer expired
			f.timeOfDay, f.tied = kept, f.tied && (last.tied || !last.firm)
			f.firm = f.firm || last.firm && !last.tied && (p.wall.Sub(kept)-last.ahead).Abs() <= maxDrift
		case moved < 0:
			c.wentBackAt = now
		case hub != nil && moved <= maxOffset && now.Sub(c.wentBackAt) < hubSettlesWithin:
			f.timeOfDay, f.firm = kept, last.firm
		}
		f.settled, putBack = last.settled && agree(f.timeOfDay, kept), kept.Sub(f.timeOfDay) > maxOffset
	}
	f.ahead = p.wall.Sub(f.timeOfDay)

	outvoted, goesBy := f.ahead.Abs() > maxOffset, p.wall
	if outvoted {
		goesBy = f.timeOfDay
	}
	switch borneOut := p.bearsOut(goesBy); {
	case borneOut && (outvoted || p.InMajority):
		b.borneOut, f.settled = true, true
	case !borneOut && (putBack || f.ahead > maxOffset): // those who have put it back may all be slow
		b.borneOut = false
	}
	b.agreed = f
	untrimmed, _ := c.readAgainst(p.wall, f.timeOfDay, f)
	b.trim, b.uncertainty = p.trim(untrimmed, b.trim)
	c.confirm(&b)
	c.hearLeaps(&b, p.Neighbours)
	c.belief.Store(&b)
}

// hubSettlesWithin is how long a node that has gone back waits before it follows its hub ahead again.
// A hub that sees a tie goes by such nodes in turn, and they could otherwise keep changing places.
const hubSettlesWithin = 5 * time.Second

// onlyHub returns the node's one neighbour, if that has others to check its time by. It then speaks for them, so there is no tie.
func (p poll) onlyHub() *mesh.Neighbour {
	if n := p.Neighbours; len(n) == 1 && n[0].ClockRight {
		return &n[0]
	}
	return nil
}

// mostVoters reports whether most of all the voters, counting this node, have clocks whose lead over a time passes a test.
func (p poll) mostVoters(over time.Time, passes func(lead time.Duration) bool) bool {
	count := 0
	add := func(name string, offset time.Duration) {
		if passes(p.wall.Add(offset).Sub(over)) && epoch.Seat(p.Voters, name) >= 0 {
			count++
		}
	}
	add(p.self, 0)
	for _, n := range p.Neighbours {
		add(n.Name, n.ClockOffset)
	}
	return 2*count > len(p.Voters)
}

// anySure reports whether some neighbour that is sure of its clock has a lead over a time that passes a test.
func (p poll) anySure(over time.Time, passes func(lead time.Duration) bool) bool {
	return slices.ContainsFunc(p.Neighbours, func(n mesh.Neighbour) bool { return n.ClockSure && passes(p.wall.Add(n.ClockOffset).Sub(over)) })
}

func isAhead(lead time.Duration) bool    { return lead > maxOffset }
func isNotAhead(lead time.Duration) bool { return lead <= maxOffset }
func isBehind(lead time.Duration) bool   { return lead < -maxOffset }
func isLevel(lead time.Duration) bool    { return lead.Abs() <= maxOffset }

// overrules reports whether a time that was sure must give way to later ones. Most of a node's neighbours are not enough:
// two fast clocks of five are that, once two right depots are away. A sure one is, since this machine may have been paused.
func (p poll) overrules(kept time.Time) bool {
	return p.mostVoters(kept, isAhead) || p.anySure(kept, isAhead)
}

// bearsOut reports whether others show that a time is not slow. Depots that lost their power together may agree, and all be
// slow. So they must be most of the voters, or one of them must be sure already. All such word goes back to a majority.
func (p poll) bearsOut(t time.Time) bool {
	switch {
	case p.anySure(t, isLevel) || p.mostVoters(t, isLevel):
		return true
	case p.anySure(t, isBehind): // a fast clock is not slow either, but once it was sure it would overrule that one
		return false
	}
	return p.mostVoters(t, isNotAhead) || !p.Ballot.IsZero() && isNotAhead(p.Ballot.Sub(t))
}

// showsWrong reports whether most clocks, counting this machine's, show it to be off in the
// direction in which it seems to be, and by more than the delays on their links could explain.
// Half that are ahead will do, if one of the rest goes by them already: they then see no tie.
func (p poll) showsWrong(ahead time.Duration) bool {
	against, joined := 0, false
	for _, n := range p.Neighbours {
		if n.ClockOffset.Abs()-n.ClockError > maxDrift && (n.ClockOffset < 0) == (ahead > 0) {
			against++
		} else if ahead < 0 && n.ClockCorrection > maxDrift {
			joined = true
		}
	}
	return 2*against > len(p.Neighbours)+1 || 2*against == len(p.Neighbours)+1 && joined
}

// tiedBehind is how far half of the clocks, counting this machine's, are behind it, if that raises no alarm. Nothing says which half
// is right, but a time to live needs only that they agree. The earlier time wins, since going back to that ends no hold early.
// A neighbour that does not go by its clock, having found it slow, counts by the time that it does go by.
func (p poll) tiedBehind() time.Duration {
	var lags []time.Duration
	for _, n := range p.Neighbours {
		if lag := -n.ClockOffset - max(n.ClockCorrection, 0); lag-n.ClockError > maxDrift && -n.ClockOffset <= maxOffset {
			lags = append(lags, lag)
		}
	}
	half := len(p.Neighbours)/2 + 1
	if len(lags) < half {
		return 0
	}
	slices.Sort(lags)
	return lags[len(lags)-half]
}

// noise is how far those delays can move the median.
func (p poll) noise() time.Duration {
	noise := maxDrift / 2
	for _, n := range p.Neighbours {
		noise = max(noise, n.ClockError)
	}
	return noise
}
