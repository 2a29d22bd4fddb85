package homecoming

import "time"

// None of these affects safety. Journal 216 explains them.
const (
	// DefaultLeastRows and shardRows are the defaults of [Options].
	DefaultLeastRows, shardRows = 4_000_000, 1_000_000
	// mostRowsPerChange bounds a usual backlog's weight, so that a small one need not be read.
	mostRowsPerChange = 64
	// All the offers together have about sampleKeys, and each at least leastSampleKeys.
	sampleKeys, leastSampleKeys = 4096, 8

	maxShards = 64
	// foldersPerShard has one to spare, beyond the four disks that must have what a fold drops.
	foldersPerShard = 5
	// corroboration is how many folders must hold a slice, and how many must give the same answer.
	corroboration = 2
	// maxSpares is how many more folders a shard may be given, when too few are left.
	maxSpares = 3

	// A folder passes on only whole slices, so even a small swarm has leastShards, if each would get leastShardRows.
	leastShards, leastShardRows = 8, 50_000

	// spreadEvery is how long notices gather before they are sent.
	spreadEvery = 40 * time.Millisecond
	// offerLife is how long an offer counts, unless it is made again, as it is every offerEvery.
	offerLife, offerEvery = 45 * time.Second, 30 * time.Second
	// The leader calls when no offer has come for offersSettle, or after offersWithin. In a storm it waits firstOfferWithin for any.
	offersSettle, offersWithin, firstOfferWithin = time.Second, 4 * time.Second, 2 * time.Second
	// It drafts when every offer is handed in, or none has made headway for bundlesWithin. Once
	// over half are in, the rest get as long again as those took, and at least stragglersWithin.
	stragglersWithin, bundlesWithin = 3 * time.Second, 10 * time.Second
	// It says that it is alive every pulseEvery, and is given up after pulseWithin.
	pulseEvery, pulseWithin = 2 * time.Second, 10 * time.Second
	// It gives a whole call up after longestCall, unless it has a manifest by then.
	longestCall = 5 * time.Minute
	// hedgeAfter is how long it waits for an answer that any folder can give, before it asks another too.
	hedgeAfter = 3 * time.Second

	// A returner gives up when the offers are too small and none has come for othersWithin, or are enough and no call comes in callWithin.
	othersWithin, callWithin = 4 * time.Second, 15 * time.Second
	// With no call, it swaps to the parent after lingerFor.
	lingerFor = 5 * time.Second
	// It also gives up after maxCalls in one return, or after leastHold and twice what the runs would have taken, at runBytesPerRow.
	maxCalls, leastHold, runBytesPerRow = 3, 20 * time.Second, 6
	// retryAfter is how long it waits before it sends a slice to another folder, and headwayEvery how often it says that it is getting on.
	retryAfter, headwayEvery = 300 * time.Millisecond, 4 * time.Second
	// dialWithin is how long it waits for a link to a folder, before it dials the shard's others too.
	dialWithin = 2 * time.Second

	// inputsWithin is how long a folder waits for the draft, and for the changes that it names.
	inputsWithin = 10 * time.Second
)
