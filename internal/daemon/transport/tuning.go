package transport

import "time"

// These are all the transport's timers and sizes. Each group names the journal
// entry that explains it.

// Making and ending connections (journal 10).
const (
	// longestRoundTrip is that of a modem's full queue. It is taken for granted until the path has been measured (journal 632).
	longestRoundTrip = 12 * time.Second
	// connectTimeout allows for that, and for two lost packets in a row. Nothing shows progress before the answer.
	// So after each that is in vain, the next is twice as long, up to mostConnectDoublings times, and then they start again.
	connectTimeout, mostConnectDoublings = longestRoundTrip + 4*time.Second, 2
	// A handshake ends after a silence of handshakeQuiet and handshakeTrips round trips, or after longestHandshake in any case.
	handshakeQuiet, handshakeTrips, longestHandshake = 15 * time.Second, 4, 2 * time.Minute
	// briefConnectTimeout is for live dials beside the first. It allows for one lost packet on that round trip (journal 162).
	briefConnectTimeout = 2900 * time.Millisecond
	// refusedPause is how long an address is left alone after a handshake in which one end would not have the other.
	refusedPause = 10 * time.Second
	// linger is how long a closed link may try to deliver what was queued.
	linger = 5 * time.Second
	// acceptPause follows a failed accept, such as for lack of file descriptors.
	acceptPause = 100 * time.Millisecond
	// maxHandshakes bounds the connections that have yet to prove who they are.
	// Beyond it the network that has most gives way: see [strangers].
	maxHandshakes = 512
	// maxAccepted bounds the accepted connections of each class, so that neither
	// class can shut the other out. It is far above the largest swarm that we have
	// run, because every depot may depend on one hub (journal 80).
	maxAccepted = 8192
)

// Queues (journal 10).
const (
	// maxQueuedBytes closes a link whose sender ignores Queued.
	maxQueuedBytes = 64 << 20
	// maxInboxBytes is how far a link's reader may run ahead of the consumer, give
	// or take one frame. Then it stops reading, and TCP holds the sender back.
	maxInboxBytes = 256 << 10
	// frameCostBytes is charged on top of each queued body, so that empty frames count.
	frameCostBytes = 128
	// notSentBytes is how much the kernel takes before it can send it. Left alone it
	// would take megabytes, which Queued could not see. The kernel may send that much
	// at once on every link, so a thin uplink gets less, down to minNotSentBytes (journal 32).
	notSentBytes    = 32 << 10
	minNotSentBytes = 6 << 10
)

// Pacing (journal 10).
const (
	// linkShare is how much of a link's capacity frames may use. The rest is for
	// packet headers (3.5%) and for sending lost packets again.
	linkShare = 0.9
	// burst is how much unused time bulk may catch up on, as after a late timer.
	burst = 50 * time.Millisecond
	// maxLiveDebt is how far ahead live traffic can book the link. If live sync
	// fills the link alone, each bulk link still sends a frame this often.
	maxLiveDebt = time.Second
	// requestBytes is the size up to which a bulk frame is taken for a request, and
	// does not wait. Holding requests behind our uploads would stall our downloads.
	requestBytes = 512
	// bytesPerAckByte accounts for TCP's acknowledgements: every two full packets draw
	// 66 bytes the other way. So a 100 Mbit/s download takes 2 Mbit/s of the uplink.
	bytesPerAckByte = 44
)

// The governor, which finds a rate when none is configured (journal 872).
const (
	governEvery = 500 * time.Millisecond
	// A link's delay counts for sampleLasts. It carries two heartbeats a second.
	sampleLasts = 1600 * time.Millisecond
	// A queue is a delay of over maxQueueing, which is more than delayed acknowledgements add, and of burstBytes, as when one block comes. With fewer
	// than amplySampled links to choose the least from, it must be fewSamplesQueueing more, for jitter.
	maxQueueing, fewSamplesQueueing, amplySampled = 50 * time.Millisecond, 50 * time.Millisecond, 3
	burstBytes                                    = 10 << 10
	// A trial follows fullLooks in a row that find one, and their average is the link's speed.
	fullLooks = 3
	// No direction is blamed that carries less than leastBytesPerSec. Nor is the uplink first, if the downlink carries mostAsymmetry times as much.
	leastBytesPerSec, mostAsymmetry = 4 << 10, 8
	// A trial holds bulk to trialShare of that speed. It fails if the backlog has not fallen to fallenShare for trialPatience, two round trips and the queue.
	trialShare, fallenShare, trialPatience = 0.6, 0.9, 2500 * time.Millisecond
	// A rate that has filled the link falls at least to settledShare of itself.
	settledShare = 0.95
	// After one has failed, nothing is tried for a time that doubles.
	firstRest, longestRest = 15 * time.Second, 2 * time.Minute
	// A rate that is used to boundShare rises by creep in each round trip. After calmSteps of those, each step is twice the last.
	boundShare, creep, calmSteps = 0.7, 0.01, 8
	// One that has not been used so is forgotten after rateLasts.
	rateLasts = 2 * time.Minute
)

// Restarting BBR (journals 46 and 101).
const (
	// restartTrips leaves BBR time to find the link's speed. On a geostationary
	// link it is just under the ten seconds after which BBR would pause.
	restartTrips = 6
	restartCheck = 500 * time.Millisecond
	// restartSlack is what delayed acknowledgements and a busy core add to a round trip.
	restartSlack = 50 * time.Millisecond
)

// Paths that drop large packets (journal 161).
const (
	stallCheck = 250 * time.Millisecond
	// A live link has stalled once a segment has timed out so often, or nothing has come for stallQuiet and a round trip.
	// Either leaves time to open a sounding before the mesh drops the link.
	stallTimeouts = 2
	stallQuiet    = 2 * time.Second
	// A leaf hears from its upstream only every 8 s, and gives it up after 14.
	leafStallQuiet = 10 * time.Second
	// smallSegmentBytes fits the 1,280 bytes that every IPv6 path carries, and leastSegmentBytes IPv4's 576.
	smallSegmentBytes, leastSegmentBytes = 1200, 536
	// A sounding has soundingBytes each way, which is two full packets. They get soundingTakes and two round trips, in which to be sent again.
	soundingBytes, soundingTakes = 2900, 1200 * time.Millisecond
	// smallSegmentsLast is how long new connections keep to a limit.
	smallSegmentsLast = 30 * time.Minute
)
