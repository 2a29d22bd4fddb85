package column

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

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

		source := NewDots(cuts, recent)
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
		receiver, bits := NewDots(cuts, recent), in.Bits(bitColumn)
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
		dots, cols := NewDots(cuts, recent), make([]Writer, DotColumns+1)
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
