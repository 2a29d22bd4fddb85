package leaf

import "time"

// These are promised in docs/leaves.md.
const (
	// DefaultPace is long enough for a leaf to cost far less than a full node, and leaves most of [FreshFor] for the transfer.
	// A partial leaf's news is a stream, which a longer pace would make little cheaper. See journal 325.
	DefaultPace, DefaultPartialPace = 5 * time.Second, time.Second
	// A pace may be from LeastPace to LongestPace.
	LeastPace, LongestPace = 100 * time.Millisecond, 24 * time.Hour
	// FreshFor is how old a leaf's view may be before its answers are stale.
	FreshFor = 12 * time.Second
)

// Journal 270 explains the rest.
const (
	// pulseEvery leaves a geostationary link time to lose a pulse, and still deliver it within FreshFor.
	pulseEvery = 8 * time.Second
	// confirmSlack keeps a beat from just missing the pulse that it would replace.
	confirmSlack = 500 * time.Millisecond
	// A leaf repeats its want every keepAliveEvery. Each end gives the other up after a silence.
	keepAliveEvery, upstreamSilence, leafSilence = 45 * time.Second, 14 * time.Second, 2 * time.Minute

	// Dials begin dialEvery apart, or slowDial once they have been in vain for longOutage. An upstream that has refused rests for refusedPause.
	dialEvery, slowDial, longOutage, refusedPause = time.Second, 3 * time.Second, 2 * time.Minute, 20 * time.Second
	// maxPassedOver bounds the links that a leaf gives up, in the hope of resuming a transfer.
	maxPassedOver = 3
	// An upstream that is of no use is left for the next after firstPatience, which doubles each time that all have been tried.
	// One that has served well gets usualPatience, which is also the most for one that cannot even take the leaf's writes.
	firstPatience, usualPatience, longestPatience = time.Second, 10 * time.Second, 2 * time.Minute
	// One that is only catching up gets catchingUpPatience. In a large return all are, and leaves that went round them would never hand in. See journal 1032.
	catchingUpPatience = time.Minute

	// From epochsAlone on, a pace is met by the hourly epochs, each of which may be epochGrace late.
	epochsAlone, epochGrace = time.Hour, 5 * time.Minute
	// promptSlack is how old an update may be that a leaf has asked for at once, so that others can share it.
	promptSlack = time.Second
	// yieldFor is how long after a link's start a long position may wait for the leaf's writes.
	yieldFor = 10 * time.Second
	// lookAgain spaces the tries at an update that cannot begin, or be applied.
	lookAgain = 200 * time.Millisecond
	// gatherFor is how long the parts of an update wait for more, since each application costs some syncs of the disk.
	gatherFor = 2 * time.Second
	// keepOpenFor is how long a lane's update stays open after its last part.
	keepOpenFor = 3 * time.Second
	// brokeFor is how long a leaf waits before it asks again for what it could not afford. Some of that may have been overwritten by then.
	brokeFor = time.Hour
	// aheadAlarmAfter is how long a current upstream may be on an earlier epoch than its leaf.
	aheadAlarmAfter = time.Minute
	// lagAlarmAfter is how far a leaf may fall behind its pace, while it has an upstream.
	lagAlarmAfter = 15 * time.Minute

	// bansPerFrame keeps a frame of them under 64 KiB.
	bansPerFrame = 900
	// An update of up to smallBytes does not wait for spare bandwidth.
	smallBytes = 4 << 10
	// maxUpdateBytes is what a leaf may have to hold unapplied, give or take a part.
	maxUpdateBytes, maxPartBytes = 32 << 20, 1 << 30
)
