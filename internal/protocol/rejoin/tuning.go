package rejoin

import "time"

// Building.
const (
	// rangesPerJob spreads a job's cost, yet keeps others from waiting long for
	// a range that has been verified. See journal 11.
	rangesPerJob = 8
	// recordEvery bounds the verified ranges that a crash can take. The builder goes by bytes, which are hours of a thin link.
	recordEvery = 5 * time.Second
	// lead is how far requests run ahead of the builder. Receiving is the kernel's work,
	// and gives way to nobody: a fetch that outran the builder would finish no sooner,
	// and meanwhile take the core from clients. See journal 40.
	lead = 3 * time.Second
	// stock is enough waiting work to say that the builder, and not the links, sets the pace.
	stock = 500 * time.Millisecond
	// maxHeldBytes bounds the pieces that have come and have yet to be built.
	maxHeldBytes = 48 << 20
	// badDifferencesToBlame is more than one, because a difference also fails if this
	// node's own base is not what it should be. See journal 11.
	badDifferencesToBlame = 3
	// A lean piece saves a quarter of the bytes or more, and one that fails wastes the rest. So a fetch
	// does without its tail if over one fails for every hitsPerMiss that do not, beyond the first few.
	hitsPerMiss, missesForgiven = 3, 8
	// A fetch does without its tail if the epoch has more writers than maxTailWriters. Each may have runs in the overlay, which
	// are searched for each range. Among 600 that tripled a rebuild, to save 8 MB of 53. Raise it once they are read in one pass. See journal 961.
	maxTailWriters = 64
	// After a local failure, such as a full disk, the build pauses for a time that doubles.
	firstRetry, longestRetry = 250 * time.Millisecond, 8 * time.Second
)

// Estimating the time left. Blocks come seconds apart on a thin link.
const steadyOver, longestEstimate = 15 * time.Second, 30 * 24 * time.Hour

// Serving.
const (
	// A job that makes differences ends after this many ranges or bytes.
	differencesPerJob, differenceBytesPerJob = 16, 1 << 20
	// maxCacheBytes bounds the differences kept for other fetchers, and cacheLife
	// frees that memory once a storm is over.
	maxCacheBytes, cacheLife = 48 << 20, time.Minute
	// idleTimeout lets go of a snapshot that nobody reads, and ends a bulk link that asks for nothing.
	idleTimeout = time.Minute
	// A node accepts one bulk link for each guestBytesPerSec of its uplink, and at least minGuests.
	guestBytesPerSec, minGuests = 128 << 10, 4
)

// Finding holders beyond the neighbours. See journal 75.
const (
	// wantedSeeders is how many of its links a fetch would like to hold the whole snapshot.
	wantedSeeders = 6
	// dialTimeout ends a dialled link that offers nothing, or owes a block and sends none.
	dialTimeout = 15 * time.Second
	// A dial this slow may be to a dead depot, and another starts beside it.
	slowDial = 4 * time.Second
	// maxDialled bounds the links, up or not, that a fetch has dialled.
	maxDialled = 32
	seekEvery  = 100 * time.Millisecond
	// A fetch of widenRanges or more is widened if a round trip takes widenTrip, and the uplink could send widenBytes in one.
	widenRanges, widenTrip, widenBytes = 16, 400 * time.Millisecond, 128 << 10
	// An address rests after a link to it ends. The rest stays short even after
	// hours of failure, since it delays noticing that a cut has healed.
	firstRest, longestRest = 500 * time.Millisecond, 4 * time.Second
)
