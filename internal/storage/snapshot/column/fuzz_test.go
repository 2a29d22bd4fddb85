package column

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
)

var (
	tides  = strings.Repeat("the tide comes in, the tide goes out. ", 200)
	cranes = strings.Repeat("CRANE#7:HOISTING/CRANE#9:PARKED/", 200)
)

func phrasesOf(list []string, sample string) []string {
	return must(ExtendPhrases(context.Background(), list, sample))
}

func TestPhrasesGrowOnlyForANewKindOfText(t *testing.T) {
	first := phrasesOf(nil, tides)
	if again := phrasesOf(first, tides[7:]); len(first) == 0 || !ValidPhrases(first) || len(again) != len(first) {
		t.Fatalf("the same kind of text took the list from %d phrases to %d", len(first), len(again))
	}
	stored := Compress(nil, []byte(tides), Sliceable, NewPhrases(first))
	second := phrasesOf(first, cranes)
	if raw, err := Decompress(nil, stored, len(tides), NewPhrases(second)); len(second) == len(first) || err != nil || raw != tides {
		t.Fatalf("with %d phrases for %d, the old text reads %q, %v", len(second), len(first), raw, err)
	}
	var noise []byte
	for i := range uint64(5000) {
		noise = append(noise, byte(i*i*0x9e3779b97f4a7c15>>56))
	}
	if list := phrasesOf(nil, string(noise)); len(list) > 0 {
		t.Fatalf("noise gave %d phrases", len(list))
	}
}

func FuzzDecompress(f *testing.F) {
	phrases := NewPhrases(phrasesOf(nil, tides))
	methods := []Method{Plain, Fast, Dense, Entropy, Text, Sliceable}
	for i, how := range methods {
		for _, text := range []string{tides[:600+i], cranes[:600+i], strings.Repeat("x", 600+i)} {
			f.Add(Compress(nil, []byte(text), how, phrases), uint16(len(text)))
			f.Add([]byte(text), uint16(len(text)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		if raw, err := Decompress(nil, data, int(size), phrases); err == nil && len(raw) != int(size) {
			t.Fatalf("got %d bytes, want %d", len(raw), size)
		}
		phrases.AppendSlice(nil, data, phrases, int(size/2), int(size)+1)
		// The coders are shared, so they must be none the worse for that.
		how := methods[int(size)%len(methods)]
		if raw, err := Decompress(nil, Compress(nil, data, how, phrases), len(data), phrases); err != nil || raw != string(data) {
			t.Fatalf("method %d gave back %q, %v", how, raw, err)
		}
	})
}

func TestEverySliceOfAStoredText(t *testing.T) {
	phrases, text := NewPhrases(phrasesOf(nil, tides)), tides[3:150]+"\x00\xff"+tides[:100]
	stored := phrases.appendSliceable(nil, text)
	for end := range len(text) + 2 {
		for from := range end {
			slice, ok := phrases.AppendSlice([]byte{byte(Sliceable)}, stored, phrases, from, end)
			if ok != (end <= len(text)) {
				t.Fatalf("slicing [%d:%d] of %d bytes gave %t", from, end, len(text), ok)
			}
			if raw, err := Decompress(nil, slice, end-from, phrases); ok && (err != nil || raw != text[from:end]) {
				t.Fatalf("[%d:%d] is %q, %v", from, end, raw, err)
			}
		}
	}
}

func FuzzShape(f *testing.F) {
	for _, value := range []string{"", "0", "007", "120", "-5", "1.05", "1e09", `"B0042"`, `"held"`, "12345678901234567890", "[1,20]"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		if s, number := shapeOf(value); string(s.append(nil, uint64(number))) != value || s.digits == 0 && s.after != value {
			t.Fatalf("%q is not %+v with %d", value, s, number)
		}
	})
}

func FuzzBinary(f *testing.F) {
	for _, value := range []string{"", "\x00\x00", "\x03\x06", "\x83\x00\x06", "\x01", "\x01\x02\x03", string(appendPair(nil, math.MaxUint64, math.MinInt64))} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		var cols [ValueColumns]Writer
		var bits BitWriter
		PutBinary(cols[:], &bits, value)
		var in [ValueColumns]wire.Reader
		for i, col := range cols {
			in[i] = *wire.NewReader(string(col.Bytes))
		}
		if got := AppendBinary(nil, in[:], &BitReader{in: bits.Finish()}); string(got) != value {
			t.Fatalf("%q came back as %q", value, got)
		}
	})
}

func TestAMatcherAgreesWithItsTrie(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, alphabet := range []int{2, 20, 256} {
		text := make([]byte, 200_000)
		for i := range text {
			text[i] = byte(255 * random.IntN(alphabet) / (alphabet - 1))
		}
		var list []string
		for i := range MaxPhrases {
			if list = append(list, string([]byte{byte(i)})); i >= 256 {
				list[i] = string(text[random.IntN(len(text)-maxPhraseBytes):][:random.IntN(16)])
			}
		}
		trie := newTrie(list, len(list))
		m := newMatcher(trie)
		for at := range text {
			want, wantSize := trie.match(StringOf(text[at:]))
			if got, size := m.match(StringOf(text[at:])); got != want || size != wantSize {
				t.Fatalf("of %d letters, byte %d starts phrase %d, and not %d", alphabet, at, got, want)
			}
		}
	}
}
