package relay

import (
	"math"
	"time"
)

const (
	// usableShare of the uplink is payload. Headers take 5%, resending 1% or more,
	// and acknowledging a download as fast as the upload up to 5%. Live changes
	// share their links with fetches, so any overrun is added to their lag.
	usableShare = 0.85
	// farShare is for a long path, where each packet that an overrun loses holds its link up for seconds.
	farShare = 0.82
	// leastShare goes to fetches however heavy the live traffic is.
	leastShare = 0.1
	// Fetches leave snapshots what they have been taking, and room to take more:
	// bulkGrowth times as much again, up to bulkRoom of the uplink. A snapshot must
	// still be built once it has come, and its fetcher's writes wait for that.
	bulkGrowth, bulkRoom = 2, 0.15
	// burst is how much unused time fetches may make up for.
	burst = 60 * time.Millisecond

	// maxHold is the longest that live changes wait for company. It is reached
	// when they would fill heavyShare of the uplink, at bytesPerChange each.
	maxHold        = 200 * time.Millisecond
	heavyShare     = 0.1
	bytesPerChange = 10
	// typicalCapacity, 15 Mbit/s, stands in for an uplink that is not known. It
	// also caps a faster one when batching, which saves CPU as well as bytes.
	typicalCapacity = 15e6 / 8

	// A node's price is evenPrice times its load, which evens out the relaying.
	// Past crowdedLoad it rises by crowdedPrice too, which sheds followers.
	evenPrice    = 600 * time.Millisecond
	crowdedLoad  = 0.6
	crowdedPrice = 5 * time.Second

	meterWindow = time.Second
)

// uplink shares out the node's upload.
type uplink struct {
	capacity float64 // bytes a second; zero if unknown
	live     meter   // bytes sent, other than for fetches
	bulk     meter   // bytes of snapshots sent
	changes  meter   // that have entered the tail
	credit   float64 // bytes that fetches may send now
	tickedAt time.Time
}

// meter is a rate per second, smoothed over meterWindow.
type meter struct{ rate, count float64 }

func (m *meter) add(n int) { m.count += float64(n) }

func (m *meter) tick(elapsed time.Duration) {
	m.rate = (m.rate*meterWindow.Seconds() + m.count) / (meterWindow + elapsed).Seconds()
	m.count = 0
}

func (u *uplink) tick(now time.Time, far bool) {
	elapsed := now.Sub(u.tickedAt)
	u.tickedAt = now
	u.live.tick(elapsed)
	u.changes.tick(elapsed)
	u.bulk.tick(elapsed)
	bulk := u.bulk.rate + min(bulkGrowth*u.bulk.rate, bulkRoom*u.capacity)
	share := usableShare
	if far {
		share = farShare
	}
	spare := max(share*u.capacity-u.live.rate-bulk, leastShare*u.capacity)
	u.credit = min(u.credit+spare*elapsed.Seconds(), spare*max(burst, min(elapsed, meterWindow)).Seconds())
}

// chunkBytesFor is about 10 ms of the uplink. Two chunks may wait on every link, and
// what waits there may all leave at once, whatever the pace at which it was sent.
func chunkBytesFor(uplinkBytesPerSec int64) int {
	if uplinkBytesPerSec == 0 {
		return defaultChunkBytes
	}
	return int(min(max(uplinkBytesPerSec/100, defaultChunkBytes/4), defaultChunkBytes))
}

func (u *uplink) hasSpare() bool { return u.capacity == 0 || u.credit > 0 }

func (u *uplink) spend(bytes int) {
	if u.capacity != 0 {
		u.credit -= float64(bytes)
	}
}

func (u *uplink) assumedCapacity() float64 {
	if u.capacity == 0 {
		return typicalCapacity
	}
	return u.capacity
}

// hold is the time between live frames on a link. A frame costs a hundred bytes
// and more before its first change, and a system call at each end. The square root
// shares a rise in traffic evenly between more frames and fuller ones.
func (u *uplink) hold() time.Duration {
	heavy := heavyShare * min(u.assumedCapacity(), typicalCapacity) / bytesPerChange
	return time.Duration(float64(maxHold) * math.Sqrt(min(1, u.changes.rate/heavy)))
}

// price is the delay that neighbours should accept to spare this node.
func (u *uplink) price() time.Duration {
	load := min(u.live.rate/u.assumedCapacity(), 2)
	return time.Duration(load*float64(evenPrice) + max(0, load-crowdedLoad)*float64(crowdedPrice))
}
