package aside

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/window"
)

// Journal 135 has the reasons for these.
const (
	// DefaultKeepFor is how long a superseded value stays listed, and the least for which a settled one is remembered.
	DefaultKeepFor = 30 * 24 * time.Hour
	// lookAgainAfter is how long the alarm about old values may outlast them.
	lookAgainAfter = 10 * time.Second
	// defaultKeepers puts a list on four disks. In a smallSwarm every depot has it, so that it outlives any disks but one.
	defaultKeepers, smallSwarm = 3, 7
	defaultPatience            = time.Minute
	defaultLinger              = time.Hour
	// lonePatience is all that a holder has while no other is in touch. It lets neighbours be found after a start.
	lonePatience = 5 * time.Second
	// slowPatiences is how many times its patience a node waits for a holder that answers, and reports no trouble, but gets no further.
	slowPatiences = 10

	// reviewEvery is how soon a node acts on news. After a failure it waits for retryAfter.
	reviewEvery, retryAfter = 200 * time.Millisecond, time.Second
	warnEvery               = time.Minute

	// A holder whose answer stays the same is asked half as often each time, down to once in lackingProbeEvery if
	// it lacks something, and otherwise in quietProbeEvery. It speaks up by itself when it has more.
	firstProbeAfter, lackingProbeEvery, quietProbeEvery = 500 * time.Millisecond, 20 * time.Second, 10 * time.Minute
	// maxCalls bounds the questions under way, as a restored backup has every list.
	maxCalls = 32
	// askWait allows for a search and a request, each over several geostationary hops.
	askWait = 20 * time.Second

	// A part is one frame, which live changes wait behind.
	firstPartBytes, maxPartBytes = window.FirstPartBytes, 128 << 10
	// A segment of fewValues is about one part, so its time goes on the round trip. Up to smallAtOnce are fetched together.
	fewValues, smallAtOnce = 200, 4
	// busyPause is how long a holder is left alone when its uplink has nothing to spare.
	busyPause = 100 * time.Millisecond

	// The files are read for rot at about this rate, and at least once an hour.
	scrubBytesPerSec, checkAtOnce = 10 << 10, 8

	// pageBytes is about how much one page of a list carries, before it is compressed, and maxExamined bounds the values that it looks at.
	pageBytes, maxExamined = 256 << 10, 10_000
	// maxPagesBytes bounds the long pages that wait to be fetched.
	maxPagesBytes = 16 << 20

	// Marks are on every depot, so they are folded once a list has manyMarks, or after markPatiences times the node's patience.
	manyMarks, markPatiences = 512, 10
	// mergeAtOnce is the fewest segments that are worth merging. One of largeBytes is left as it is.
	mergeAtOnce, largeBytes = 4, 1 << 20
	// Settled and expired values leave the disks every purgeHours, and at once from a list of under smallListBytes.
	purgeHours, smallListBytes = 20, 64 << 10
)
