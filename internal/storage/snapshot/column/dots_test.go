package column

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

func inOrder(writers int) (ranked []uint32) {
	for i := range writers {
		ranked = append(ranked, uint32(i))
	}
	return ranked
}

// The two ends have coded different things before, as a source and a receiver have.
func TestChangesComeBackWhateverWasCodedBefore(t *testing.T) {
	const codeColumn, bitColumn = DotColumns, DotColumns + 1
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		cuts := make([]clock.Seq, 1+random.IntN(1+random.IntN(700)))
		for i := 1; i < len(cuts); i++ {
			cuts[i] = clock.Seq(random.IntN(100_000))
		}
		recent := Recent{Number: 2, Cuts: [][][]clock.Seq{nil, {cuts, make([]clock.Seq, len(cuts))}}[seed%2]}
		var changes []Change
		for range 3 * maxSamples {
			seq := random.Uint64() >> (64 - random.IntN(2)*47 - 17)
			c := Change{uint32(random.IntN(1 + random.IntN(2)*(len(cuts)-1))), clock.Seq(seq), int64(20*seq) + random.Int64N(50)}
			changes = append(changes, [][]Change{{c}, {c, c}, {{}}}[random.IntN(3)]...)
		}

		ranked := inOrder(len(cuts))
		random.Shuffle(len(ranked), reflect.Swapper(ranked))
		source := NewDots(cuts, ranked, recent)
		var cols []Writer
		for _, some := range [][]Change{changes[100:], changes} {
			var bits BitWriter
			source.Reset()
			cols = make([]Writer, bitColumn+1)
			for i, c := range some {
				source.Put(&cols[codeColumn], cols, &bits, c, uint64(i%3))
			}
			cols[bitColumn].Bytes = bits.Finish()
		}

		var in Readers
		in.Read(wire.NewReader(string(AppendAll(nil, cols, func(int) Method { return Entropy }, nil))), 1<<20, nil)
		receiver, bits := NewDots(cuts, ranked, recent), in.Bits(bitColumn)
		for i, want := range changes {
			if got := receiver.Get(&in.Cols[codeColumn], in.Cols[:], &bits, uint64(i%3)); got != want {
				t.Fatalf("seed %d: change %d came back as %v, want %v", seed, i, got, want)
			}
		}
		if !in.Done() || !bits.Done() {
			t.Fatalf("seed %d: bytes are left over", seed)
		}
	}
}

func TestAnEpochsCutMakesNoOrderOfChangesDearer(t *testing.T) {
	const changes, cut = 2000, 100_000
	random, cuts := rand.New(rand.NewPCG(1, 0)), []clock.Seq{0, cut}
	size := func(seqs []int, recent Recent) int {
		var bits BitWriter
		dots, cols := NewDots(cuts, inOrder(len(cuts)), recent), make([]Writer, DotColumns+1)
		for _, seq := range seqs {
			dots.Put(&cols[DotColumns], cols, &bits, Change{1, clock.Seq(seq), int64(20 * seq)}, 5)
		}
		return len(AppendAll(bits.Finish(), cols, func(int) Method { return Entropy }, nil))
	}
	recent, scattered := Recent{5, [][]clock.Seq{cuts}}, random.Perm(cut)[:changes]
	if with, without := size(scattered, recent), size(scattered, Recent{}); with >= without {
		t.Errorf("scattered changes take %d bytes, and %d without the cut", with, without)
	}
	slices.Sort(scattered)
	if with, without := size(scattered, recent), size(scattered, Recent{}); with > without+without/100 {
		t.Errorf("changes in order take %d bytes, and %d without the cut", with, without)
	}
}

// Each of 400 writers has only a few changes of each epoch in a range.
func TestManyWritersTimesAreGuessedFromOneAnothers(t *testing.T) {
	const writers, epochs, changes = 400, 3, 8000
	for _, c := range []struct {
		name           string
		fewest, most   int // changes of a writer in an epoch
		busyMs, idleMs int64
		mostBits       float64
	}{
		{"one pace", 5000, 5000, 3_600_000, 0, 38},
		{"many paces", 500, 9000, 3_600_000, 0, 38.5},
		{"bursts", 700, 800, 60_000, 200_000, 31},
	} {
		random, recent := rand.New(rand.NewPCG(1, 0)), Recent{Number: epochs, Cuts: [][]clock.Seq{make([]clock.Seq, writers+1)}}
		times := make([][]int64, writers+1)
		for e := range int64(epochs) {
			cut := make([]clock.Seq, writers+1)
			for w := 1; w <= writers; w++ {
				for range c.fewest + random.IntN(c.most-c.fewest+1) {
					times[w] = append(times[w], e*(c.busyMs+c.idleMs)+random.Int64N(c.busyMs))
				}
				slices.Sort(times[w][recent.Cuts[0][w]:])
				cut[w] = clock.Seq(len(times[w]))
			}
			recent.Cuts = slices.Insert(recent.Cuts, 0, cut)
		}
		var bits BitWriter
		dots, cols := NewDots(recent.Cuts[0], inOrder(writers+1), recent), make([]Writer, DotColumns+1)
		for range changes {
			w, age := 1+random.IntN(writers), random.IntN(epochs)
			seq := recent.Cuts[age][w] - clock.Seq(random.Uint64N(uint64(recent.Cuts[age][w]-recent.Cuts[age+1][w])))
			dots.Put(&cols[DotColumns], cols, &bits, Change{uint32(w), seq, times[w][seq-1]}, uint64(epochs-age))
		}
		if each := 8 * float64(len(AppendAll(bits.Finish(), cols, func(int) Method { return Entropy }, nil))) / changes; each > c.mostBits {
			t.Errorf("%s: a change takes %.1f bits, want at most %.1f", c.name, each, c.mostBits)
		}
	}
}
