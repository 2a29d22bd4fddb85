package arith

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// codeAll runs the values through each kind of odds in turn, and returns what was coded.
func codeAll(c *Coder, values []uint64) (coded []uint64) {
	var (
		flag   Flag
		number Number
		signed Signed
		series Series
		last   uint64
	)
	for i, v := range values {
		switch i % 5 {
		case 0:
			if v = min(v, 1); c.Flag(&flag, v == 1) != (v == 1) {
				v ^= 1
			}
		case 1:
			v = c.Number(&number, v)
		case 2:
			v = uint64(c.Signed(&signed, int64(v)))
		case 3:
			v = c.Series(&series, last, v)
		case 4:
			v = c.Bits(uint(i%64+1), v)
		}
		coded, last = append(coded, v), v
	}
	return coded
}

func roundTrip(t *testing.T, values []uint64) {
	t.Helper()
	want := slices.Clone(values)
	for i := range want {
		switch i % 5 {
		case 0:
			want[i] = min(want[i], 1)
		case 4:
			want[i] &= math.MaxUint64 >> (63 - i%64)
		}
	}
	enc := NewEncoder()
	encoded := codeAll(enc, values)
	dec := NewDecoder(wire.NewReader(string(enc.Append(nil))))
	if decoded := codeAll(dec, make([]uint64, len(values))); !slices.Equal(encoded, want) || !slices.Equal(decoded, want) || !dec.UsedUp() {
		t.Fatalf("%d values came back changed, or left bytes over", len(values))
	}
}

func TestEverythingComesBack(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values, rarity := make([]uint64, r.IntN(1<<r.IntN(13))), 1<<r.IntN(10)
		for i := range values {
			if r.IntN(rarity) == 0 {
				values[i] = []uint64{r.Uint64() >> r.IntN(64), -(r.Uint64() >> r.IntN(64)), 1 << r.IntN(64)}[r.IntN(3)]
			}
		}
		roundTrip(t, values)
	}
}

// Lanes that fill at different rates turn their pages in an order that only the message knows.
func TestManyPagesComeBack(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 3))
	for _, pages := range []int{1, 3} {
		for _, over := range []int{-5, 0, 5} {
			values := make([]uint64, 5*pages*pageSymbols+over)
			for i := range values {
				values[i] = r.Uint64() >> r.IntN(64)
			}
			roundTrip(t, values)
		}
	}
}

func TestPagesMustBeUsedUpAndNoMore(t *testing.T) {
	t.Parallel()
	enc := NewEncoder()
	var odds Number
	for range 3 {
		enc.Number(&odds, 7)
	}
	message := string(enc.Append(nil))
	for n := range 5 {
		dec, odds := NewDecoder(wire.NewReader(message)), new(Number)
		for range n {
			dec.Number(odds, 0)
		}
		if dec.UsedUp() != (n == 3) {
			t.Errorf("%d numbers read of 3: UsedUp is %v", n, dec.UsedUp())
		}
	}
}

// A page that the library could not read back would stop a run for good. Those with
// a few symbols, or with nearly all alike, are where its tables are at their limits.
func TestAnyPageComesBack(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 4))
	for range 20_000 {
		page := bytes.Repeat([]byte{byte(r.IntN(1 << r.IntN(9)))}, 1+r.IntN(pageSymbols>>r.IntN(12)))
		for n, kinds := r.IntN(1+len(page)>>r.IntN(12))+1, 2<<r.IntN(8); n > 0; n-- {
			page[r.IntN(len(page))] = byte(r.IntN(1 + r.IntN(kinds)))
		}
		c, l := Coder{paged: *wire.NewReader(string(appendPage(nil, page)))}, lane{}
		if c.turn(&l); c.paged.Done() != nil || !bytes.Equal(l.symbols, page) {
			t.Fatalf("%x came back as %x", page, l.symbols)
		}
	}
}

func TestOnlyALanesLastPageMayBeShort(t *testing.T) {
	t.Parallel()
	c, l := Coder{paged: *wire.NewReader(string(appendPage(appendPage(nil, []byte{1}), []byte{2})))}, lane{}
	if first, second := c.take(&l), c.take(&l); first != 1 || second != 0 || c.paged.Err() == nil {
		t.Errorf("read %d and %d, with the error %v", first, second, c.paged.Err())
	}
}

// Each case returns the information in the value that it drew, so that a lucky or
// unlucky sample moves the limit with it. The cost of learning counts.
func TestCostIsNearTheEntropy(t *testing.T) {
	t.Parallel()
	const n = 20_000
	r := rand.New(rand.NewPCG(1, 2))
	var (
		flag            Flag
		number          Number
		weights, serial Series
		last            uint64
	)
	for _, c := range []struct {
		name string
		code func(c *Coder) (chance float64)
	}{
		{"one in ten", func(c *Coder) float64 {
			if c.Flag(&flag, r.IntN(10) == 0) {
				return 0.1
			}
			return 0.9
		}},
		{"any of twelve", func(c *Coder) float64 { c.Number(&number, r.Uint64N(12)); return 1. / 12 }},
		{"weights", func(c *Coder) float64 { last = c.Series(&weights, last, r.Uint64N(30_000)); return 1. / 30_000 }},
		{"serial numbers", func(c *Coder) float64 { last = c.Series(&serial, last, last+r.Uint64N(8)); return 1. / 8 }},
	} {
		enc, entropy := NewEncoder(), 0.0
		for range n {
			entropy -= math.Log2(c.code(enc)) / n
		}
		if bits := 8 * float64(len(enc.Append(nil))) / n; bits > 1.02*entropy {
			t.Errorf("%s: %.3f bits each, for an entropy of %.3f", c.name, bits, entropy)
		}
	}
}

// FuzzDecode decodes any bytes, and checks that the result can be coded again.
func FuzzDecode(f *testing.F) {
	f.Add([]byte("\x04\xff\xff\xff\xff\x00\x02\x01\x02"))
	f.Add([]byte("\x08\x80\x13\xfe\x07\x55\xaa\x00\x01\x05\x04\x6f\xff\x7d\x20\x00"))
	enc, values := NewEncoder(), make([]uint64, 500)
	for i := range values {
		values[i] = uint64(i % 3)
	}
	codeAll(enc, values)
	f.Add(enc.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		roundTrip(t, codeAll(NewDecoder(wire.NewReader(string(b))), make([]uint64, 100)))
	})
}
