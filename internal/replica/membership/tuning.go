package membership

import "time"

const (
	// AnnounceEvery spaces a node's attempts to correct its listing on the roster.
	AnnounceEvery = 10 * time.Second
	// rollCallEvery is how often a node looks again for depots that are missing.
	rollCallEvery = time.Second
	// rosterPausePerMember, times the number of members, passes between readings of the roster.
	rosterPausePerMember = time.Millisecond
	// rollAnswerWithin is how long a sole voter looks for a depot, before it waits for new word of that one.
	rollAnswerWithin = 20 * time.Second
	// removeWithin is how long a removal waits for the voters. It asks those of which there has been word within pollHeardWithin.
	removeWithin    = 25 * time.Second
	pollHeardWithin = 2 * time.Minute
	// minPollPause is the least time between two of its questions to one voter.
	minPollPause = 100 * time.Millisecond
	// vacateWithin is how long the answer to a removal then waits for the seat to be vacated.
	vacateWithin = 5 * time.Second
	// UnfinishedAfter is how long the intent to remove a depot may stand without an alarm. Its remover has long given up by then.
	UnfinishedAfter = 2 * time.Minute
	// deferNewcomersAfter is how long a majority of the voters stays stale for want of newcomers.
	deferNewcomersAfter = 30 * time.Second
	// namesShown is how many depots an alarm lists.
	namesShown = 16
)
