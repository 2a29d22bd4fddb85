package wire

import (
	"math"
	"strings"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	f.Add(uint64(0), int64(0), "", false)
	f.Add(uint64(127), int64(-64), strings.Repeat("x", 127), true)
	f.Add(uint64(128), int64(64), strings.Repeat("x", 128), true)
	f.Add(uint64(math.MaxUint64), int64(math.MinInt64), "\x00", false)
	f.Fuzz(func(t *testing.T, u uint64, i int64, s string, b bool) {
		whole := string(AppendString(AppendBool(AppendUint64(AppendVarint(AppendUvarint(nil, u), i), u), b), s))
		read := func(input string) (same bool, err error) {
			r := NewReader(input)
			same = r.Uvarint() == u && r.Varint() == i && r.Uint64() == u && r.Bool() == b && r.Text() == s
			return same, r.Done()
		}
		if same, err := read(whole); !same || err != nil {
			t.Fatalf("%q reads otherwise: %v", whole, err)
		}
		for n := range len(whole) {
			if _, err := read(whole[:n]); err == nil {
				t.Fatalf("%q passes for whole", whole[:n])
			}
		}
		if _, err := read(whole + "x"); err == nil {
			t.Fatal("a byte left over passes")
		}
	})
}

func TestMalformedInputFailsForGood(t *testing.T) {
	for input, read := range map[string]func(*Reader){
		"\x02":                              func(r *Reader) { r.Bool() },
		"\x03abcde":                         func(r *Reader) { r.Count(2) },
		"\x05abcd":                          func(r *Reader) { r.Text() },
		"a":                                 func(r *Reader) { r.Fixed(-1) },
		strings.Repeat("\x80", 10) + "\x01": func(r *Reader) { r.Uvarint() },
		string(AppendUvarint(nil, 1<<63)):   func(r *Reader) { r.Count(2) },
	} {
		r := NewReader(input)
		if read(r); r.Err() != ErrMalformed || r.Len() != 0 || r.Byte() != 0 || r.Text() != "" {
			t.Errorf("%q: %v, with %d bytes left", input, r.Err(), r.Len())
		}
	}
}
