package derived

import "time"

// Journal 84 has the reasons for these.
const (
	// tendEvery is how soon a node notices an index that another depot declared.
	tendEvery = time.Second
	// verifyEvery is how often the files are read through, to find rot before a client does.
	verifyEvery = 4 * time.Hour
	// retryAfter is the wait before tables whose files failed are opened again.
	retryAfter = 10 * time.Second

	// stepTime bounds one step of work, and so how long it keeps a view open.
	stepTime = 25 * time.Millisecond
	// gatherTime lets changes collect, so that a busy key is read once for many of them.
	gatherTime = 20 * time.Millisecond
	// upkeepRest is how many times as long as its pending keys took an index then rests. That holds it to a
	// quarter of the spare processor, and lets more changes to a busy key be read as one.
	upkeepRest = 3
	// rejoinRest is how many times as long as a step took its table then rests, while
	// the node is rejoining. That leaves the rejoin nine tenths of the spare processor.
	rejoinRest = 9

	// maxPendingBytes bounds one table's pending keys. Beyond it they are forgotten,
	// and an audit finds them again. All tables together have maxAllPendingBytes.
	maxPendingBytes    = 16 << 20
	maxAllPendingBytes = 64 << 20

	// maxExamined bounds the documents that one page of a query or a feed reads.
	maxExamined = 5_000
	// maxPassed does the same for keys that have no document, which cost less.
	maxPassed = 50_000
	// maxLongReads is how many totals may be under way at once, and how many sorted pages. Each keeps a view open between its turns.
	maxLongReads = 4
	// maxIndexEntries bounds what one page reads of an index. If a range has more, then
	// matches are common enough for a scan to find a page of them soon.
	maxIndexEntries = 100_000
	// maxPageBytes ends a page of large documents early.
	maxPageBytes = 16 << 20
	// maxPageWork ends a page whose selector is costly, so that other pages get their turn. It takes
	// under a second, unless the meter has misjudged the work, and then maxPageTime ends it.
	maxPageWork, maxPageTime = 1 << 26, time.Second
	// leastTimedWork is the work below which time says more of the machine than of the selector.
	leastTimedWork = maxPageWork / 64
	// maxMatchTime bounds the work on one document, since a page cannot end within one.
	maxMatchTime = 5 * time.Second

	// sparedFeeds lie between one [FeedLimit] and the next.
	sparedFeeds = 64

	// A cursor lasts cursorDays days of the node's running time. That is counted in
	// steps of ageStep on the steady clock, so that a wrong wall clock expires nothing.
	cursorDays = 7
	ageStep    = 10 * time.Minute
)

// publishPatience is how long a reader waits for the hub to name the keys of a
// change that its view already shows. It usually takes microseconds. A query that
// gives up scans, and a feed says that there is more; neither answer is wrong.
var publishPatience = 50 * time.Millisecond
