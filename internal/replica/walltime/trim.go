package walltime

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// A clock that is off by about a second is too nearly right to be called wrong, or to have its deadlines written again.
// Yet it would end a hold that much early. So the time is *trimmed* to the median of the neighbours', as far as their readings prove it off.
// What they cannot prove is the *uncertainty*, for which a claim's answer waits.

const (
	// leastTrim keeps the drift of clocks on a quick link from moving the time. Each step back starts a search for documents that are no longer expired.
	leastTrim = 100 * time.Millisecond
	// mostTrim is where [poll.showsWrong] has taken over, unless the links are too busy to tell. It bounds the uncertainty too.
	mostTrim = leastStep * time.Millisecond
)

// trim returns what to add to a time, given what has been added so far, and how far the sum may still be ahead of a neighbour's.
// Of two middle times the earlier wins, as in [poll.tiedBehind]. A node with no vote only follows.
func (p poll) trim(untrimmed time.Time, was time.Duration) (trim, uncertainty time.Duration) {
	var leads []time.Duration
	if epoch.Seat(p.Voters, p.self) >= 0 {
		leads = append(leads, 0)
	}
	for _, n := range p.Neighbours {
		lead, slack := p.wall.Add(n.ClockOffset+n.ClockCorrection).Sub(untrimmed), n.ClockError+leastTrim
		if lead.Abs() <= mostTrim {
			uncertainty = max(uncertainty, n.ClockError-lead)
		}
		switch moved := (lead - was).Abs(); {
		case lead.Abs() <= min(slack, moved):
			lead = 0
		case moved <= slack:
			lead = was
		}
		leads = append(leads, lead)
	}
	slices.Sort(leads)
	if median := leads[(len(leads)-1)/2]; median.Abs() <= mostTrim {
		trim = median
	}
	return trim, min(max(uncertainty+trim, 0), mostTrim)
}
