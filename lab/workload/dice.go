package workload

import "math/bits"

// dice is SplitMix64. Unlike math/rand's generators it costs nothing to seed,
// so each write and each document can have one of its own.
type dice uint64

// A purpose keeps the draws for one thing apart from those for another.
type purpose uint64

const (
	forLayout purpose = iota
	forWrite
	forRead
	forDocument
	forValue
	forWeight
	forShape
	forKey
	forScan
	forClaim
)

func (w *Workload) dice(p purpose, depot int, index int64) dice {
	d := dice(w.Seed)
	d = dice(d.next() ^ uint64(p)<<32 ^ uint64(depot))
	d = dice(d.next() ^ uint64(index))
	return dice(d.next())
}

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (d *dice) intN(n int) int {
	hi, _ := bits.Mul64(d.next(), uint64(n))
	return int(hi)
}

// float is uniform in [0, 1).
func (d *dice) float() float64 { return float64(d.next()>>11) / (1 << 53) }
