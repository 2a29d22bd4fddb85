package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/golden"
)

// keysAround returns most of a run's keys, among so many others.
func keysAround(run crdt.Span, others int) (keys codectest.Keys) {
	random := rand.New(rand.NewPCG(1, 2))
	for r := wire.NewReader(run.Rows); r.Len() > 0; {
		if key := crdt.ReadRow(r, new(crdt.Entry)); random.IntN(50) > 0 {
			keys = append(keys, key)
		}
	}
	for range others {
		keys = append(keys, uuid(random))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func abridged(t testing.TB, run crdt.Span, keys Keys) string {
	t.Helper()
	packed, ok, err := Abridge(run, keys)
	if !ok || err != nil {
		t.Fatalf("it was not abridged: %v", err)
	}
	return string(packed)
}

func TestAnAbridgedRunComesBackExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	runs := []crdt.Span{otherFleet(2*blockRows+5, uuid, reading)}
	for range 50 {
		runs = append(runs, randomRun(r, 1+r.IntN(300)))
	}
	for _, run := range runs {
		keys := keysAround(run, 1000)
		packed, isAbridged, err := Abridge(run, keys)
		whole := string(must(packed, err))
		if isAbridged {
			whole = must(Expand(whole, keys))
		}
		if got, err := Unpack(whole, MaxRunBytes); err != nil || !cameBack(got, run, whole) {
			t.Fatalf("it came back changed; error: %v", err)
		}
	}
}

func TestARandomKeyCostsUnderTwoBytesByItsPlace(t *testing.T) {
	const rows = 3000
	run := otherFleet(rows, uuid, reading)
	spelling, keys := SpellingBytes(run)
	rest := len(must(Pack(run))) - spelling
	if cost := len(abridged(t, run, keysAround(run, 100*rows))) - rest; keys != rows || spelling < 12*rows || cost > 2*rows {
		t.Errorf("%d keys took %d bytes by place, and %d spelt out", keys, cost, spelling)
	}
}

func TestARunOfNewKeysIsNotAbridged(t *testing.T) {
	run := otherFleet(100, uuid, reading)
	packed, isAbridged, err := Abridge(run, keysAround(run, 0)[:5])
	if isAbridged || err != nil || !slices.Equal(packed, must(Pack(run))) {
		t.Errorf("abridged: %v, error: %v", isAbridged, err)
	}
}

func TestAnAbridgedRunIsRefusedWithOtherKeys(t *testing.T) {
	run := otherFleet(100, uuid, reading)
	keys := keysAround(run, 1000)
	packed := abridged(t, run, keys)
	if _, err := Expand(packed, append(keys[1:], "z")); err == nil {
		t.Error("it was expanded with other keys")
	}
	if _, err := Unpack(packed, MaxRunBytes); err == nil {
		t.Error("it was unpacked with no keys")
	}
}

func TestGoldenAbridgedRun(t *testing.T) {
	run := otherFleet(5, uuid, reading)
	keys := keysAround(run, 100)
	packed := abridged(t, run, keys)
	var file golden.File
	file.Add("abridged", []byte(packed))
	file.Add("expanded", []byte(must(Expand(packed, keys))))
	file.Check(t, "abridged")
}

func FuzzExpand(f *testing.F) {
	run := otherFleet(20, uuid, reading)
	keys := keysAround(run, 100)
	packed := abridged(f, run, keys)
	f.Add(packed)
	f.Add(must(Expand(packed, keys)))
	f.Fuzz(func(_ *testing.T, packed string) {
		if whole, err := Expand(packed, keys); err == nil {
			packed = whole
		}
		_, _ = Unpack(packed, blockBytes) // it need only not panic
	})
}
