package homecoming

import "time"

// None of these affects safety. Journals 216, 250 and 840 explain them.
const (
	// shardRows is the default of [Options].
	shardRows = 1_000_000
	// mostRowsPerChange bounds a usual backlog's weight, so that a small one need not be read.
	mostRowsPerChange = 256
	// An offer has no sample, if those before it have sampleKeys between them.
	sampleKeys = 1600

	// Release 0.4.0 reads a call of at most maxOldShards.
	maxShards, maxOldShards = 250, 100
	// A shard's team has one to spare, beyond the four disks that must have what a fold drops. So have those of it that fold, beyond the two that must agree.
	// In a call that is not early, they all fold.
	teamSize, disks, foldersPerTeam = 5, 4, 3
	// In a call with under fewFolders, the loss of three could be that of a shard's.
	fewFolders = 3 * teamSize
	// A weak depot counts as weakWeight of a core, and none as over maxCores. One whose loop takes up to idlePercent of its time is not weak for that.
	weakWeight, maxCores, idlePercent = 1.0 / 16, 64, 25
	// A shard gets another folder if it has taken lateBy times as long as it took half of them to answer.
	lateBy = 3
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
	// A depot has been away once it has heard no majority for leastOutage.
	leastOutage = 45 * time.Second
	// weighAheadEvery is how often a depot that is cut off looks at the size of its backlog.
	weighAheadEvery = 2 * time.Second
	// A returner that has been weighing its backlog for slowWeighing says so.
	slowWeighing = 250 * time.Millisecond
	// A ballot does without a homecoming when no offer has come for offersSettle and none is being weighed, or after offersWithin.
	// In a storm it waits firstOfferWithin for any.
	offersSettle, offersWithin, firstOfferWithin = time.Second, 10 * time.Second, 2 * time.Second
	// The leader gives the next bundle at least stragglersWithin, and stops waiting when none has made headway for bundlesWithin.
	stragglersWithin, bundlesWithin = 2 * stalledAfter, 12 * time.Second
	// A slice that takes stalledAfter goes to another folder too, and when the hand-ins stand still for as long, proxies step in.
	stalledAfter = 2 * time.Second
	// Proxies take turns of proxyTurn. One that has written little itself still bundles leastProxyChanges at a time.
	proxyTurn, leastProxyChanges = 500 * time.Millisecond, 1000
	// silentLink is the silence of all its neighbours from which a returner takes its own link to be down, and so expects no news.
	silentLink = 1500 * time.Millisecond
	// It says that it is alive every pulseEvery, and is given up after pulseWithin.
	pulseEvery, pulseWithin = 2 * time.Second, 10 * time.Second
	// It gives a whole call up after longestCall, or if the folds stand still for leastHold and twice what runs would take.
	longestCall = 5 * time.Minute
	// alarmLasts is how long it names a folder that others have contradicted.
	alarmLasts = 24 * time.Hour
	// hedgeAfter is how long it waits for an answer that any folder can give, before it asks another too.
	hedgeAfter = 3 * time.Second

	// A returner gives up when the offers are too small and none has come for othersWithin, or are enough and no call comes in callWithin.
	othersWithin, callWithin = 4 * time.Second, 15 * time.Second
	// With no call, it swaps to the parent after lingerFor.
	lingerFor = 5 * time.Second
	// It also gives up once it has handed in its bundle for maxCalls in one return, or if none is alive after leastHold and twice what the runs would have taken.
	maxCalls, leastHold = 3, 20 * time.Second
	// retryAfter is how long it waits before it sends a slice to another folder, and headwayEvery how often it says that it is getting on.
	retryAfter, headwayEvery = 300 * time.Millisecond, 4 * time.Second
	// It does so while it is sealing too, for up to longestSealing.
	longestSealing = time.Minute
	// dialWithin is how long it waits for a link to a folder, before it dials the shard's others too.
	dialWithin = 2 * time.Second

	// An ordinary fold is shared out if one voter in slowOneIn needs slowFold more for it. Its owner counts them every countSlowEvery. See journal 843.
	slowFold, slowOneIn, countSlowEvery = 45 * time.Second, 3, time.Second

	// inputsWithin is how long a folder waits for the draft, and for the changes that it names.
	inputsWithin = 10 * time.Second
)
