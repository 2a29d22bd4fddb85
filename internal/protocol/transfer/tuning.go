package transfer

import "time"

// Journal 75 measures these together. Few of them have been measured alone.
const (
	// A link's window is how many bytes are asked of it at a time. It is what the link
	// delivers in windowTrips round trips and queueAllowance. A lost packet holds up all
	// behind it for a round trip more, so a smaller window keeps collapsing (journal 46).
	// A larger one commits this node to a source that may slow down.
	windowTrips    = 2.5
	queueAllowance = 200 * time.Millisecond
	// longestRise is how far a round trip may be taken to have grown. The window then still covers a fail-over to a geostationary path.
	longestRise = 1200 * time.Millisecond
	// A window starts at firstWindowBlocks, and grows at most maxGrowth times in a round trip.
	firstWindowBlocks, minWindowBlocks, maxGrowth = 4, 2, 4
	// firstGuessShare says that a piece of unknown size is at first taken for this part of a block.
	firstGuessShare = 4

	// moveAfter, with twice the time that another link would take, is how long a request
	// waits before it is moved there. The wait doubles with each move.
	moveAfter = 300 * time.Millisecond
	// assumedWait stands in for that time on a link that has yet to send a block.
	assumedWait = 300 * time.Millisecond
	// maxMoveCredit bounds how many moves may be under way on the strength of earlier ones.
	maxMoveCredit = 16
	// retryLackAfter is how long a link is not asked for a piece that it failed to give.
	retryLackAfter = time.Second
	// A seeder refuses to repeat a piece for holdBackFor, while it has minUnsent others that nobody has had.
	holdBackFor, minUnsent = 3 * time.Second, 8
	// restartAfter is how long a piece may stand still, or take over its first quarter,
	// before it is begun again on a peer that has a different copy. It doubles each time.
	restartAfter = 10 * time.Second
	// starvedShare of the uplink is the inflow under which a node counts as starved.
	starvedShare = 0.1

	// leastFlyingBytes may always be on their way, and a set that is no larger is never rationed. They are flyingTime of 64 kbit/s.
	leastFlyingBytes = 32 << 10
	// An uplink that has delivered ampleBytesPerSec within proofLasts is not rationed. Any other has flyingTime of blocks on their way.
	ampleBytesPerSec, proofLasts, flyingTime = 32 << 10, 5 * time.Minute, 4 * time.Second
	// One that has delivered wideBytesPerSec may be given any stream of changes. Below that, a stream to eight neighbours can fall minutes behind.
	wideBytesPerSec = 192 << 10
	// An uplink counts as full for fullLasts after flights have queued for fullQueueing. That is more than lost packets add on a geostationary path.
	fullQueueing, fullLasts = 1500 * time.Millisecond, 30 * time.Second
	// proveWithin is how long a request for a repeat waits for such a proof, before it is refused.
	proveWithin = 1500 * time.Millisecond
	// longestFlight is how long a block counts as on its way, so that a stuck neighbour does not hold up the others.
	longestFlight = 2 * flyingTime
	// No delivery counts as quicker than shortestProof. A shaper lets the first few kilobytes through at once, however thin the link.
	shortestProof = time.Second
	// A flight is overtaken when one lands that left overtakenAfter later.
	overtakenAfter = time.Second

	// A piece of over fewBlocks is worth resuming. Once it has taken slowPiece it is worth finishing for an epoch
	// that has been overtaken, and worth keeping at a source that has sent it for slowlyServed.
	fewBlocks, slowPiece, slowlyServed = 4, 8 * time.Second, 2 * time.Second
	// The blocks of pieces that have been given up are kept up to maxRemnantBytes, and until the node's links have been idle for remnantLife.
	maxRemnantBytes, remnantLife = 64 << 20, 10 * time.Minute
	// maxServing is how many pieces a source remembers for each peer.
	maxServing = 8

	// pingEvery is how often a link is timed while blocks are being asked of it.
	pingEvery = 2 * time.Second
	// A link whose sets had nothing to ask for is left alone for restPerSet each, unless it has news.
	restPerSet, longestRest = 2 * time.Millisecond, 200 * time.Millisecond
	// A downloader that knows only fewSeeders may be one of a crowd that has yet to meet.
	fewSeeders = 2
	// pickAmong is how many of a set's pieces are compared to find a rare one.
	pickAmong = 64

	// lookAhead is how many of a link's requests are read ahead of being sent.
	lookAhead = 16
	// leastShare keeps a link's requests from seeming overdue, however little it is given. See journal 247.
	leastShare = 1.0 / 16

	// A depot that sent bad data is asked for no pieces during a pause that grows fourfold
	// with each offence. The pause has a limit, because the fault may pass and the
	// depot may hold the only copy of some writes. See journal 75.
	firstBackOff, longestBackOff = time.Second, 16 * time.Second
	// suspicionLasts is how long after its last offence a depot stays in the alarm.
	suspicionLasts = 10 * time.Minute
)

// These bound what a peer can make this node hold. A frame that passes one closes the link.
const (
	// MaxPieces bounds a set.
	MaxPieces = 1 << 18
	// maxPieceBytes is the most that a snapshot allows a range, which ends only between documents.
	maxPieceBytes = 1 << 30
	// MaxBlockBytes bounds a block.
	MaxBlockBytes = 256 << 10
	// MaxFirstRequests fill a link's first window, and bound the pieces that are volunteered.
	MaxFirstRequests = firstWindowBlocks * firstGuessShare
	maxNameBytes     = 200
	// maxRequests may be unanswered on a link.
	maxRequests = 256
	// maxJoined bounds the sets that a peer has joined on one link.
	maxJoined = 1 << 17
)
