package mesh

import "time"

// These are all the mesh's timers and sizes. Each group names the journal entry
// that explains it.

// How many links a hub keeps to other hubs (journal 9 and 82). The gaps between these numbers
// keep links still: nobody dials above the first, and nobody sheds at or below the second.
const (
	wantDegree = 8  // dial while below this
	easyDegree = 12 // accept anyone while below this; shed slowly while above
	maxDegree  = 16 // accept those who lack neighbours while below this
	wantNewest = 4  // of the neighbours, how many should be on the newest epoch
	// A hub passes maxDegree only by taking in nodes that had nowhere else to go, and then
	// asks its older neighbours to move. While some neighbours are on an old epoch it allows
	// roomForReturns more, so that their return does not break working links (journal 80).
	roomForReturns = 4

	// trimEvery is how often one surplus link is shed.
	trimEvery = 4 * time.Second
	// healTime is how long after regaining a majority a node takes all the
	// links that it is offered, so that two halves are joined by many.
	healTime = 10 * time.Second
	// rolloutTime, plus two round trips, is how long a new epoch is given to
	// reach the neighbours before a node looks for better ones.
	rolloutTime = 5 * time.Second
)

// Dial-only depots and their hubs (journal 80).
const (
	// hubsPerDepot is how many hubs a dial-only depot links to. With three, it still
	// has a choice of sources after one has failed.
	hubsPerDepot = 3
	// A hub takes up to shareSlack times its fair share of the dial-only depots' links,
	// and minShare more, so that chance alone does not make depots move.
	shareSlack = 1.25
	minShare   = 8
	// bytesPerSecPerCore is how much live sync one core is counted on to encode and send.
	bytesPerSecPerCore = 4_000_000
	// usableShare is how much of a hub's capacity live sync may take. The rest is for
	// packet headers, and for depots that are catching up.
	usableShare = 0.8
	// minDepotBytesPerSec is what a dial-only depot costs its hubs when nobody writes.
	minDepotBytesPerSec = 4000
	// rateMemory is the time over which the rate of live sync is averaged.
	rateMemory = time.Minute
	// shortageLasts is how long the hubs must have been too few before an alarm says so.
	// Every node seems dial-only for a moment after it starts.
	shortageLasts = 30 * time.Second
	// A neighbour that nobody has dialled is dialled back at once, and then after pauses
	// as long as the link's age, within these bounds.
	minDialBackPause = 2 * time.Second
	maxDialBackPause = 10 * time.Minute
	// trustedDialsBack is how many may be begun before a neighbour is taken to be no hub for this node.
	trustedDialsBack = 2
	// A node that is alive but will not take our link rests for this fraction of the
	// time that it has been so, up to maxRest.
	restDivisor = 4
	maxRest     = 5 * time.Minute
)

// Dialling (journal 9).
const (
	fillEvery  = 100 * time.Millisecond
	probeEvery = time.Second
	retryDial  = time.Second      // the same address, after no answer
	retryFull  = 5 * time.Second  // after "no room"
	retryAlien = 30 * time.Second // after a refusal that an operator must mend
	// refusalLasts is long enough that a refusal which is repeated never lapses.
	refusalLasts = 2 * retryAlien
	maxRefusals  = 64 // one more replaces the oldest

	// maxDials bounds the unanswered dials; one more replaces the oldest.
	maxDials = 32
	// Once nobody has answered for outageAfter, only outageDials are started
	// in each retryDial, however many neighbours are wanted.
	outageAfter = 3 * time.Second
	outageDials = 3
	// Once dials have been in vain for longOutage, fill and probe each begin one in every slowDial. The kernel
	// repeats each for about that long, so a healed path is still found within a second or two (journal 162).
	longOutage = 2 * time.Minute
	slowDial   = 3 * time.Second
	// longestShutOutPause is well under refusalLasts, so that the alarm stays up.
	longestShutOutPause = 20 * time.Second
	// helloTimeout, plus twice what the dial took, ends a link that is up and has not become a neighbour.
	helloTimeout = 15 * time.Second
	// crossingTime, plus two round trips, is how close together two nodes' dials to
	// each other must be to count as simultaneous.
	crossingTime = time.Second
)

// Heartbeats and the quorum lease (journal 9).
const (
	heartbeatEvery = 500 * time.Millisecond
	// A link is dropped after this much silence plus silentTrips round trips:
	// enough for TCP to lose one packet twice.
	silenceLimit = 4 * time.Second
	silentTrips  = 4
	// maxRoundTrip bounds every estimate of a round trip.
	maxRoundTrip = 5 * time.Second
	// leaseMargin is the part of a lease that does not depend on the swarm's size.
	leaseMargin = 2 * time.Second
	// maxLeaseRoundTrip bounds how long a node that is cut off can call itself current. An
	// estimate beyond it more likely comes from a burst of heartbeats that a cut held up.
	maxLeaseRoundTrip = 2 * time.Second
	// maxLease bounds it outright: no lease outlasts the last word from a majority by more than this.
	maxLease = 28 * time.Second
	// maxLeaseAlone ends it sooner for a node that hears nobody, which need not wait for word from far away.
	maxLeaseAlone = 12 * time.Second
	// wallClockEvery is how often a heartbeat carries the time of day.
	wallClockEvery = 5 * time.Second
)

// Word of an epoch that no node in touch is on.
const (
	// It lasts rumourLife if every voter is in touch, and otherwise maxRumourLife.
	rumourLife    = 15 * time.Second
	maxRumourLife = 10 * time.Minute
	maxRumours    = 64 // that are remembered as false, of each kind
)

// Gossip (journal 9).
const (
	// gossipBytesPerSec is the most that a node with up to easyDegree neighbours spends
	// on gossip. A larger swarm gets older word, not more traffic.
	gossipBytesPerSec = 1500
	// gossipsPerHeartbeat holds back a small swarm, which needs less than that.
	gossipsPerHeartbeat = 3
	rowBytes            = 4 // a typical member's share of a table
	// horizonTables is how many tables a node sends before it takes silence
	// for absence. Word reaches 1,000 nodes in about 17 rounds of pushing.
	horizonTables = 30
	// Gossip about nodes that are not on the roster is sparse, so it lasts this many times longer.
	strangerHorizons = 10
	maxRecords       = 24     // in one sample of nodes by name
	holderHints      = 8      // passed on with word of a newer epoch
	maxHolders       = 128    // that Holders takes from gossip
	maxDepots        = 20_000 // in the directory; beyond it, only members are added
)
