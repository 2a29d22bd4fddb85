package bench

import (
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"
)

// Bucket i holds waits of up to leastWait * 10^(i/bucketsPerDecade). Each is a
// fifth wider than the last, and the bounds that matter, 50 ms and 5 s, are edges.
const (
	leastWait        = 50 * time.Microsecond
	bucketsPerDecade = 12
	buckets          = 8 * bucketsPerDecade
)

// A Histogram counts waits. Those of separate machines add up exactly.
type Histogram []int64

func (h *Histogram) add(wait time.Duration) {
	decades := math.Log10(float64(max(wait, leastWait)) / float64(leastWait))
	i := min(int(math.Ceil(decades*bucketsPerDecade-1e-9)), buckets-1)
	h.grow(i + 1)
	(*h)[i]++
}

func (h *Histogram) merge(other Histogram) {
	h.grow(len(other))
	for i, n := range other {
		(*h)[i] += n
	}
}

func (h *Histogram) grow(n int) { *h = append(*h, make(Histogram, max(0, n-len(*h)))...) }

func (h Histogram) count() (n int64) {
	for _, c := range h {
		n += c
	}
	return n
}

// quantile returns, in milliseconds, a wait that the share q did not exceed.
// It rounds up to the bucket's edge, and is 0 if nothing was counted.
func (h Histogram) quantile(q float64) float64 {
	left := int64(math.Ceil(q*float64(h.count()) - 1e-9))
	for i, n := range h {
		if left -= n; left <= 0 && n > 0 {
			return math.Round(float64(leastWait.Microseconds())*math.Pow(10, float64(i)/bucketsPerDecade)) / 1000
		}
	}
	return 0
}

// MarshalJSON writes the number of empty buckets at the front, then the rest.
func (h Histogram) MarshalJSON() ([]byte, error) {
	first := max(0, slices.IndexFunc(h, func(n int64) bool { return n > 0 }))
	return json.Marshal(append([]int64{int64(first)}, h[first:]...))
}

// UnmarshalJSON undoes MarshalJSON.
func (h *Histogram) UnmarshalJSON(b []byte) error {
	var row []int64
	if err := json.Unmarshal(b, &row); err != nil {
		return err
	}
	if len(row) == 0 || row[0] < 0 || row[0] > buckets-int64(len(row)-1) {
		return errors.New("histogram is out of range")
	}
	*h = append(make(Histogram, row[0]), row[1:]...)
	return nil
}
