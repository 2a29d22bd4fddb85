package ans

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// link has the odds of both ends.
type link struct{ sending, receiving [3]Odds }

// code says each value in every way, and returns what was said.
func code(c *Coder, odds *[3]Odds, values []uint64) (said []uint64) {
	for i, v := range values {
		said = append(said, uint64(c.Symbol(&odds[0], byte(v))), c.Number(&odds[1], v), uint64(c.Signed(&odds[2], int64(v))), c.Bits(uint(i%65), v))
	}
	return said
}

func (l *link) carry(t *testing.T, values []uint64) {
	t.Helper()
	var c Coder
	c.Encode()
	said := code(&c, &l.sending, values)
	for i, v := range values {
		if want := []uint64{v % 256, v, v, v & (1<<(i%65) - 1)}; !slices.Equal(said[4*i:][:4], want) {
			t.Fatalf("an encoder was given %v, and said %v", want, said[4*i:][:4])
		}
	}
	r := wire.NewReader(string(c.Append(nil)))
	c.Decode(r)
	if heard := code(&c, &l.receiving, make([]uint64, len(values))); !slices.Equal(heard, said) || !c.UsedUp() || r.Done() != nil {
		t.Fatalf("%d values did not come back", len(values))
	}
}

func TestValuesComeBackAsTheirOddsChange(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	draws := []func() uint64{
		func() uint64 { return 7 },
		r.Uint64,
		func() uint64 { return r.Uint64() >> r.IntN(65) },
		func() uint64 { return uint64(int64(r.Uint64()) >> r.IntN(64)) },
		func() uint64 { return uint64(r.ExpFloat64()) },
	}
	for range 20 {
		var l link
		for range 30 {
			values, draw := make([]uint64, r.IntN(1<<r.IntN(14))), draws[r.IntN(len(draws))]
			for i := range values {
				values[i] = draw()
			}
			l.carry(t, values)
		}
	}
}

func TestSymbolsCostLittleMoreThanTheirEntropy(t *testing.T) {
	const count = 100_000
	for _, among := range []int{1, 2, 10, 256} {
		r := rand.New(rand.NewPCG(1, 2))
		var c Coder
		var odds Odds
		for range count {
			c.Symbol(&odds, byte(r.IntN(among)))
		}
		least := math.Log2(float64(among))
		if bits := 8 * float64(len(c.Append(nil))) / count; bits > 1.02*least+0.005 {
			t.Errorf("one of %d takes %.3f bits", among, bits)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("\xff\xff\x03\x04abcd\x02ef"))
	f.Fuzz(func(t *testing.T, message []byte) {
		var c Coder
		c.Decode(wire.NewReader(string(message)))
		new(link).carry(t, code(&c, new([3]Odds), make([]uint64, 300)))
	})
}
