package overlay

import (
	"math"
	"slices"
)

// placeIndex says which of some kept runs have each place, in two bytes for each key of each run.
type placeIndex struct {
	runs []*keptRun
	// A bucket is 256 places. Starts has each one's first link, and then the number of links.
	starts []uint32
	// A link is the low byte of a place, and then a run's number. Each bucket's are in order.
	links  []uint16
	shared sharedRows
}

const noPlace = math.MaxInt

func (x *placeIndex) memBytes() int { return 4*len(x.starts) + 2*len(x.links) }

// indexer makes a [placeIndex].
type indexer struct {
	runs   []*keptRun
	places []uint32 // of each run in turn
}

func (b *indexer) add(k *keptRun, packed []byte) {
	b.runs, b.places = append(b.runs, k), k.AppendPlaces(slices.Grow(b.places, k.Keys()), packed)
}

// isFull also bounds the memory that sorting takes.
func (b *indexer) isFull() bool { return len(b.runs) == 256 || len(b.places) >= 2<<20 }

// finish is a radix sort, by the low byte of the place and then by bucket. It empties the indexer.
func (b *indexer) finish() *placeIndex {
	end := 0
	for _, k := range b.runs {
		end = max(end, k.End())
	}
	// Each count lies two beyond its bucket. Summing and then filling leave each start in its own.
	starts := make([]uint32, (end+255)>>8+2)
	var lows [257]uint32
	for _, place := range b.places {
		lows[place&255+1]++
		starts[place>>8+2]++
	}
	for _, counts := range [][]uint32{lows[:], starts} {
		for i := 1; i < len(counts); i++ {
			counts[i] += counts[i-1]
		}
	}
	byLow, places := make([]uint32, len(b.places)), b.places
	for run, k := range b.runs {
		for _, place := range places[:k.Keys()] {
			byLow[lows[place&255]] = place&^255 | uint32(run)
			lows[place&255]++
		}
		places = places[k.Keys():]
	}
	x := &placeIndex{runs: b.runs, starts: starts[:len(starts)-1], links: make([]uint16, len(byLow))}
	at := uint32(0)
	for low, end := range lows[:256] {
		for _, v := range byLow[at:end] {
			x.links[starts[v>>8+1]] = uint16(low<<8) | uint16(v&255)
			starts[v>>8+1]++
		}
		at = end
	}
	b.runs, b.places = nil, b.places[:0]
	return x
}

// placeWalk goes through an index's links in order.
type placeWalk struct {
	*placeIndex
	bucket, link int
	place        int // of that link, or noPlace
}

// from starts at the first link of a place, or of a later one.
func (x *placeIndex) from(place int) placeWalk {
	w := placeWalk{placeIndex: x, bucket: place >> 8, link: len(x.links)}
	if w.bucket < len(x.starts)-1 {
		first := x.starts[w.bucket]
		i, _ := slices.BinarySearch(x.links[first:x.starts[w.bucket+1]], uint16(place&255)<<8)
		w.link = int(first) + i
	}
	w.settle()
	return w
}

// take returns the number of the present link's run, and moves on.
func (w *placeWalk) take() (run int) {
	run = int(w.links[w.link] & 255)
	w.link++
	w.settle()
	return run
}

func (w *placeWalk) settle() {
	if w.link == len(w.links) {
		w.place = noPlace
		return
	}
	if int(w.starts[w.bucket+1]) <= w.link {
		empty, _ := slices.BinarySearch(w.starts[w.bucket+1:], uint32(w.link+1))
		w.bucket += empty
	}
	w.place = w.bucket<<8 | int(w.links[w.link]>>8)
}
