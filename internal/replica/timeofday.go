package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/replica/walltime"
)

// Clock is the node's time of day.
func (r *Replica) Clock() *walltime.Clock { return r.clock }

// TimeOfDay is the time by which the node stamps writes and judges deadlines. It is safe for concurrent use.
func (r *Replica) TimeOfDay() time.Time { return r.clock.Read().Trimmed() }

func (r *Replica) tendClock() {
	if len(r.clock.Grace()) > 0 && r.vouched() {
		r.clock.Vouch()
	}
	r.clock.Tick(r.surveyClocks)
}

// awaitPassed is [store.Config.AwaitPassed].
func (r *Replica) awaitPassed(deadline time.Time) {
	t := r.clock.Read()
	r.cfg.Sleep(t.Uncertainty - max(t.Trimmed().Sub(deadline), 0))
}

func (r *Replica) surveyClocks() walltime.Survey {
	return walltime.Survey{Neighbours: r.company.Neighbours(), Voters: r.members.Counted(), InMajority: r.company.InMajority(), Ballot: r.compact.VotersTime()}
}

// rebutFastClocks fells the claims that have taken over a hold which is still live. A slow clock would
// fell honest ones, so it must be sure of the time and have a witness, and goes by the later of that one's time and the machine's.
func (r *Replica) rebutFastClocks() {
	if t := r.clock.Read(); t.Source != walltime.Neighbours || t.Trust != walltime.Sure {
		return
	}
	latest := func() time.Time { return r.clock.Read().Latest }
	if r.rebut.ready(r) && r.store.NeedsRebuttal(latest()) {
		r.rebut.urgent = true
		r.rebut.start(r, "rebut claims from a fast clock", func(context.Context) error { return r.store.Rebut(latest) }, nil)
	}
}
