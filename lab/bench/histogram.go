package bench

import (
	"maps"
	"math"
	"slices"
	"time"
)

// Bucket i holds waits of up to leastWait * 10^(i/bucketsPerDecade). Each is
// 2.3% wider than the last, and the bounds that matter, 50 ms and 5 s, are edges.
const (
	leastWait        = 50 * time.Microsecond
	bucketsPerDecade = 100
)

// A Histogram counts waits by bucket. Those of separate machines add up exactly.
type Histogram map[int]int64

// Add counts one.
func (h *Histogram) Add(wait time.Duration) {
	decades := math.Log10(float64(max(wait, leastWait)) / float64(leastWait))
	h.addTo(int(math.Ceil(decades*bucketsPerDecade-1e-9)), 1)
}

func (h *Histogram) addTo(bucket int, n int64) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bucket] += n
}

// Merge counts all of another's.
func (h *Histogram) Merge(other Histogram) {
	for bucket, n := range other {
		h.addTo(bucket, n)
	}
}

// Quantile returns, in milliseconds, a wait that the share q did not exceed.
// It rounds up to the bucket's edge, and is 0 if nothing was counted.
func (h Histogram) Quantile(q float64) float64 {
	var count int64
	for _, n := range h {
		count += n
	}
	left := int64(math.Ceil(q*float64(count) - 1e-9))
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		left -= h[bucket]
		if left <= 0 {
			return math.Round(float64(leastWait.Microseconds())*math.Pow(10, float64(bucket)/bucketsPerDecade)) / 1000
		}
	}
	return 0
}
