package rejoin

import (
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

var samples = []message{
	hello{epoch.ID{Number: 300, Hash: epoch.Hash{1, 2}}, "depot:7000"},
	answer{busy, []string{"a:1", "b:2"}},
	have{true, []int{0, maxRanges - 1}},
	want{manifestPiece, {0, 0}, {maxRanges - 1, 9}},
	chunk{piece{4, 2}, true, []byte("bytes")},
	lack{4, 2},
}

func TestMessagesRoundTrip(t *testing.T) {
	for _, m := range samples {
		if got, err := decode(m.encode()); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%#v came back as %#v, %v", m, got, err)
		}
	}
}

func TestBoundsAreEnforced(t *testing.T) {
	for _, m := range []message{
		hello{addr: string(make([]byte, maxAddrBytes+1))},
		answer{verdict: verdicts},
		answer{referrals: make([]string, maxReferrals+1)},
		have{ranges: []int{maxRanges}},
		make(want, maxWindow+1),
		lack{-1, 1},
	} {
		if _, err := decode(m.encode()); err == nil {
			t.Errorf("accepted %#v", m)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples {
		f.Add(m.encode())
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if m, err := decode(body); err == nil {
			if again, err := decode(m.encode()); err != nil || !reflect.DeepEqual(m, again) {
				t.Fatalf("%#v came back as %#v, %v", m, again, err)
			}
		}
	})
}

func TestDialable(t *testing.T) {
	for advertised, want := range map[string]string{
		"": "", ":7": "10.0.0.9:7", "0.0.0.0:7": "10.0.0.9:7", "[::]:7": "10.0.0.9:7", "depot:7": "depot:7", "10.1.1.1:7": "10.1.1.1:7",
	} {
		if got := dialable(advertised, "10.0.0.9:51000"); got != want {
			t.Errorf("%q became %q, want %q", advertised, got, want)
		}
	}
}

func TestBitsetWrapsRound(t *testing.T) {
	var set, mask bitset
	for _, i := range []int{1, 63, 64, 70, 200} {
		set.add(i)
	}
	mask.add(70)
	for start, want := range map[int][]int{0: {1, 63, 64, 70, 200}, 65: {70, 200, 1, 63, 64}, 900: {1, 63, 64, 70, 200}} {
		if got := slices.Collect(set.from(start, nil)); !slices.Equal(got, want) {
			t.Errorf("from %d: %v, want %v", start, got, want)
		}
		if got := slices.Collect(set.from(start, &mask)); !slices.Equal(got, []int{70}) {
			t.Errorf("from %d, masked: %v", start, got)
		}
	}
}
