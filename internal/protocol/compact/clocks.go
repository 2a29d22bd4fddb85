package compact

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Every epoch has an agreed time, which the fold uses to expire documents and to
// correct timestamps from the future. One depot's clock must not decide it. So each
// node that hears of a new round reads its clock, the readings spread with the
// promises, and the proposer takes their median.

// maxReadings is how many readings are kept. Up to four of them may be wrong.
const maxReadings = 9

// reading is what one node's clock showed when the node first heard of a round.
type reading struct {
	writer clock.WriterID
	time   int64 // Unix milliseconds
}

// clockSample holds the readings of the nodes with the lowest writer ids, for the
// highest round heard of. Writer ids are random, so this is a fair sample, and nodes
// reach the same one whatever the order in which they merge.
type clockSample struct {
	round    uint64
	readings []reading // in rising order of writer
}

// merge adds another sample, and returns the part of it that was new and is kept.
func (s *clockSample) merge(other clockSample) (added clockSample) {
	if other.round < s.round {
		return added
	}
	if other.round > s.round {
		*s = clockSample{round: other.round}
	}
	for _, r := range other.readings {
		at, known := slices.BinarySearchFunc(s.readings, r, func(a, b reading) int { return cmp.Compare(a.writer, b.writer) })
		if known || at == maxReadings {
			continue
		}
		s.readings = slices.Insert(s.readings, at, r)
		s.readings = s.readings[:min(len(s.readings), maxReadings)]
		added.round = s.round
		added.readings = append(added.readings, r)
	}
	return added
}

// middle returns the two middle readings, which are one and the same if the number
// of readings is odd. The sample must not be empty.
func (s *clockSample) middle() (low, high int64) {
	times := s.times()
	return times[(len(times)-1)/2], times[len(times)/2]
}

// times is the readings in rising order.
func (s *clockSample) times() []int64 {
	times := make([]int64, len(s.readings))
	for i, r := range s.readings {
		times[i] = r.time
	}
	slices.Sort(times)
	return times
}

// conclusive reports whether the median would be right even if any one clock is wrong.
func (s *clockSample) conclusive() bool {
	if len(s.readings) < 2 {
		return false
	}
	low, high := s.middle()
	return high-low <= clocksAgreeWithin.Milliseconds()
}

// agreedTime is the median, with the parent epoch's time to break a tie. Of two
// clocks that disagree, the earlier wins: an epoch that is too early only delays
// expiry, whereas one that is too late expires documents for good.
//
// The time goes back only if most readings are well before the parent's. Then the
// parent's time was wrong, say because the founder's clock was, and keeping it would
// expire every new document until the calendar caught up.
func (s *clockSample) agreedTime(parent int64) int64 {
	low, high := s.middle()
	if high < parent-clocksAgreeWithin.Milliseconds() {
		return high
	}
	return max(low, parent)
}

// borneOut reports whether two clocks agree that it is about this time.
func (s *clockSample) borneOut(at int64) bool {
	witnesses := 0
	for _, r := range s.readings {
		if max(r.time-at, at-r.time) <= clocksAgreeWithin.Milliseconds() {
			witnesses++
		}
	}
	return witnesses >= 2
}

// reckoning is a time of day, and a moment of the steady clock at which it had passed.
type reckoning struct {
	time int64
	at   time.Time
}

// chooseTime returns the time for a new value, and how much later it may really be. A fold must not
// take the writes of the later of two clocks that disagree for ones from the future.
//
// No clock is believed by itself that more time has passed since the parent than the steady clock has counted.
// It may have leapt ahead, even while the node was stopped, and the fold would then delete live documents.
// Nor are several, against another clock's word, unless they are most of the voters.
func (c *Compact) chooseTime(now time.Time) (agreed, doubt int64) {
	median, counted, leapt := c.medianAndCount(now)
	agreed = median
	if leapt && !c.clocks.borneOut(median) {
		agreed = counted
	} else if earliest, contested := c.contests(median); leapt && contested {
		agreed = max(earliest, counted)
	}
	if _, high := c.clocks.middle(); agreed != median || !c.clocks.conclusive() {
		doubt = max(high-agreed, 0)
	}
	c.proposed = reckoning{agreed, now}
	return agreed, doubt
}

// spareDeadlines keeps a time short of [Config.SparedFrom]. The doubt takes up the difference.
func (c *Compact) spareDeadlines(agreed, doubt int64) (int64, int64) {
	if c.cfg.SparedFrom == nil || c.cfg.SparedFrom() == 0 {
		return agreed, doubt
	}
	held := min(agreed, max(c.cfg.SparedFrom()-1, c.time))
	return held, agreed + doubt - held
}

// medianAndCount returns the time by the readings and by the steady clock, and whether the first is well past the second.
func (c *Compact) medianAndCount(now time.Time) (median, counted int64, leapt bool) {
	median = c.clocks.agreedTime(c.time)
	counted = c.counted.time + now.Sub(c.counted.at).Milliseconds()
	return median, counted, c.time > 0 && median > counted+clocksAgreeWithin.Milliseconds()
}

// contests reports whether a clock that may be right is well behind the median, while too few voters have
// reached the median to outvote it and all who are silent. It returns the earliest such reading.
// One from before the parent's time is known to be slow, so a clock that stands still holds nothing back for long.
func (c *Compact) contests(median int64) (earliest int64, contested bool) {
	times, slack := c.clocks.times(), clocksAgreeWithin.Milliseconds()
	slow, _ := slices.BinarySearch(times, c.time-slack)
	behind, _ := slices.BinarySearch(times, median-slack)
	if slow >= behind {
		return 0, false
	}
	// Readings do not say who votes, so each that is behind is taken for a voter's, or for its share of them in a sample.
	promised := c.node.Gossip().Promises.Count()
	reached := promised - behind*max(promised, len(times))/len(times)
	// A sample can make a minority look like a majority, so two of its readings are enough.
	return times[slow], 2*reached <= len(c.voters) || len(c.voters) > maxReadings && behind-slow >= 2
}

// leapIsContested reports whether more voters' word could move the time on.
func (c *Compact) leapIsContested(now time.Time) bool {
	median, _, leapt := c.medianAndCount(now)
	_, contested := c.contests(median)
	return leapt && contested
}

// reckonFrom starts the count for a new parent. If this node proposed that one, the time that its fold took counts too.
func (c *Compact) reckonFrom(parent int64) reckoning {
	if c.proposed.time == parent && !c.proposed.at.IsZero() {
		return c.proposed
	}
	return reckoning{parent, c.host.Now()}
}

// readClock adds this node's reading to the sample for the present round.
func (c *Compact) readClock() {
	if round := c.seen.Ballot.Round; round != c.heardRound {
		c.heardRound, c.heardRoundAt = round, c.host.Now()
	}
	own := reading{writer: c.cfg.Writer, time: c.cfg.Wall().UnixMilli()}
	c.clocks.merge(clockSample{round: c.seen.Ballot.Round, readings: []reading{own}})
}

// upperQuartile is a time that at most a quarter of the readings are ahead of. Where every voter's fits in the sample, those that
// are not ahead must also be most of the voters. Otherwise three slow clocks of seven, and one right one, would bear the slow time out.
func (s *clockSample) upperQuartile(voters int) int64 {
	times := s.times()
	at := len(times) - 1 - len(times)/4
	if voters <= maxReadings {
		at = max(at, min(voters/2, len(times)-1))
	}
	return times[at]
}

// noteVotersTime is for the proposer, once a majority has answered. Other nodes cannot tell how old the readings are.
func (c *Compact) noteVotersTime() {
	if 2*c.seen.Promises.Count() > len(c.voters) && c.clocks.round == c.heardRound {
		c.votersTime = reckoning{c.clocks.upperQuartile(len(c.voters)), c.heardRoundAt}
	}
}

// VotersTime is the time of day by the clocks that answered this node's last ballot with a majority, or zero. It errs on the late side.
func (c *Compact) VotersTime() time.Time {
	if c.votersTime.at.IsZero() {
		return time.Time{}
	}
	return time.UnixMilli(c.votersTime.time).Add(c.host.Now().Sub(c.votersTime.at))
}

// awaitsClocks reports whether the proposer should wait for more readings. It stops
// waiting when no more are coming, as in a swarm of two.
func (c *Compact) awaitsClocks(now time.Time) bool {
	return (!c.clocks.conclusive() || c.leapIsContested(now)) && !c.alone() && c.silence(now) < c.witnessTimeout()
}

// alone reports that no neighbour is on this node's epoch.
func (c *Compact) alone() bool { return !slices.ContainsFunc(c.links, c.onSameEpoch) }
