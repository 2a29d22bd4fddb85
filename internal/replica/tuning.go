package replica

import "time"

// These are the replica's timers. The numbers in brackets are those of the journal
// entries that set them.
const (
	// announceEvery spaces a node's attempts to correct its listing on the roster [13].
	announceEvery = 10 * time.Second
	// rosterPausePerMember, times the number of members, passes between readings of the roster.
	rosterPausePerMember = time.Millisecond
	// listingSpread, and a round trip, is how long a new member's listing is given to spread [55].
	listingSpread = 200 * time.Millisecond
	// askGoalEvery spaces a joining node's questions to one neighbour [55].
	askGoalEvery = 5 * time.Second
	// joinAlarmAfter is long enough to hear a majority over geostationary links [55].
	joinAlarmAfter = 30 * time.Second
	// maxClockOffset is the most that a clock may be off without an alarm. A reading
	// of a neighbour's clock can be some seconds old when its link is busy [56].
	maxClockOffset = 30 * time.Second
)
