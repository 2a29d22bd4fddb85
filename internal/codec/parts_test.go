package codec

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/codec/inplace"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/lab/codectest"
	"github.com/tidewater-freight/tideline/lab/golden"
)

func docsOf(run crdt.Span) map[string][]crdt.Entry {
	docs := map[string][]crdt.Entry{}
	for r := wire.NewReader(run.Rows); r.Len() > 0; {
		var e crdt.Entry
		key := crdt.ReadRow(r, &e)
		docs[key] = append(docs[key], e)
	}
	return docs
}

// randomEdits is a [randomRun] in order, in which most entries are plain edits.
func randomEdits(r *rand.Rand, rows int) crdt.Span {
	run := randomRun(r, rows)
	docs := docsOf(run)
	var b []byte
	for _, key := range slices.Sorted(maps.Keys(docs)) {
		for i := range docs[key] {
			if e := &docs[key][i]; r.IntN(50) > 0 {
				e.Kind, e.Path, e.Guarded = crdt.Value+crdt.Kind(r.IntN(5)), crdt.Path("").Member(fmt.Sprint(r.IntN(1+r.IntN(rows)))), false
				e.Value = e.Value[:min(len(e.Value), 96)]
			}
		}
		for _, e := range crdt.Squash(docs[key]) {
			b = crdt.AppendRow(b, "k"+key, &e)
		}
	}
	run.Rows = string(b)
	return run
}

func unpackAbridged(packed string, keys Keys) (crdt.Span, error) {
	whole, err := Expand(packed, keys)
	if err != nil {
		return crdt.Span{}, err
	}
	return UnpackWith(whole, keys)
}

func TestARunThatIsReadInPlaceComesBackExactly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	runs := []crdt.Span{otherFleet(1, uuid, date), otherFleet(70_000, uuid, reading), otherFleet(3000, uuid, uuid), otherFleet(3000, uuid, product)}
	for range 300 {
		runs = append(runs, randomEdits(r, 1+r.IntN(400)))
	}
	tried := 0
	for _, run := range runs {
		keys := codectest.NewKeys{Keys: keysAround(run, 1000)}
		packed, _, err := Abridge(run, keys)
		if !IsInPlace(string(must(packed, err))) {
			continue
		}
		tried++
		if got, err := unpackAbridged(string(packed), keys); err != nil || got != run {
			t.Fatalf("it came back changed; error: %v", err)
		}

		part, docs := Split(string(packed)).InPlace, docsOf(run)
		opened := must(inplace.Open(part))
		places, reader, decoder := opened.AppendPlaces(nil, part), opened.Reader(), inplace.Decoder{Writers: keys.Writers()}
		for _, place := range r.Perm(len(keys.Keys)) {
			var want []crdt.Entry
			if _, has := slices.BinarySearch(places, uint32(place)); has {
				want = docs[keys.Keys[place]]
			}
			if got := must(reader.Append(nil, place, inplace.Packed(part), &decoder)); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("read out of order, place %d has %v; want %v", place, got, want)
			}
		}
	}
	if tried < len(runs)/2 {
		t.Errorf("only %d of %d runs were packed to be read in place", tried, len(runs))
	}
}

func TestReadingInPlaceCostsFewBytes(t *testing.T) {
	for i, value := range []func(*rand.Rand) string{reading, product, date, uuid} {
		run := otherFleet(10_000, uuid, value)
		keys := keysAround(run, 100_000)
		if old, now := len(abridged(t, run, keys)), len(abridged(t, run, codectest.NewKeys{Keys: keys})); now > old*11/10 {
			t.Errorf("values %d: %d bytes, against %d", i, now, old)
		}
	}
}

func TestTheTimesOfBatchesCostFewBytesInPlace(t *testing.T) {
	run := otherFleet(10_000, uuid, reading)
	var rows []byte
	for r := wire.NewReader(run.Rows); r.Len() > 0; {
		var e crdt.Entry
		key := crdt.ReadRow(r, &e)
		e.Time = startMillis + int64(e.Seq/100%70)*60_000 // the clock is put back once
		rows = crdt.AppendRow(rows, key, &e)
	}
	run.Rows = string(rows)
	keys := codectest.NewKeys{Keys: keysAround(run, 100_000)}
	packed := abridged(t, run, keys)
	if got, err := unpackAbridged(packed, keys); err != nil || got != run {
		t.Fatalf("it came back changed; error: %v", err)
	}
	if old := len(abridged(t, run, keys.Keys)); len(packed) > old*11/10 {
		t.Errorf("%d bytes, against %d", len(packed), old)
	}
}

func TestARivalCostsABacklogLittleMoreThanItsWriter(t *testing.T) {
	run, random := otherFleet(10_000, uuid, reading), rand.New(rand.NewPCG(1, 1))
	keys := codectest.NewKeys{Keys: keysAround(run, 100_000)}
	without, dots := len(abridged(t, run, keys)), 0
	var rows []byte
	for r := wire.NewReader(run.Rows); r.Len() > 0; dots++ {
		var e crdt.Entry
		key, rival := crdt.ReadRow(r, &e), codectest.Writer(random.IntN(600))
		e.CausalContext = []clock.Dot{{Writer: rival, Seq: clock.Seq(rival%1_000_000) + clock.Seq(random.IntN(100)/99)}}
		rows = crdt.AppendRow(rows, key, &e)
	}
	run.Rows = string(rows)
	packed := abridged(t, run, keys)
	if got, err := unpackAbridged(packed, keys); err != nil || got != run {
		t.Fatalf("it came back changed; error: %v", err)
	}
	each := float64(len(packed)-without) / float64(dots)
	if t.Logf("%.2f bytes for each", each); each > 1.9 {
		t.Error("that is too many")
	}
}

func TestNewDocumentsTravelAsTheEpochsPhrases(t *testing.T) {
	run := otherFleet(100, uuid, reading)
	keys := codectest.NewKeys{Keys: keysAround(run, 1000)}
	created := crdt.Entry{Writer: run.Writer, Seq: run.To, Kind: crdt.Value, Path: "\x00goods", Value: `"~ ` + codectest.Phrase + `"`}
	run.Rows += string(crdt.AppendRow(nil, "~new", &created))
	packed := abridged(t, run, keys)
	if got, err := unpackAbridged(packed, keys); err != nil || got != run || strings.Contains(packed, "general cargo") {
		t.Errorf("it came back changed, or was spelt out; error: %v", err)
	}
}

func TestAQueuesFinishedJobsCostUnderAByteEach(t *testing.T) {
	const jobs, perBatch, waiting = 20_000, 50, 3000
	for _, workers := range []int{1, 5} {
		run := crdt.Span{Writer: 1, To: 3 * jobs}
		var rows []byte
		for job := range jobs {
			round, within := job/(workers*perBatch), job%(workers*perBatch)
			made := clock.Dot{Writer: 1, Seq: clock.Seq(1 + 2*((round*workers+within%workers)*perBatch+within/workers))}
			key := fmt.Sprintf("job/%08d", job)
			rows = crdt.AppendRow(rows, key, &crdt.Entry{Incarnation: made, Writer: 1, Seq: made.Seq})
			rows = crdt.AppendRow(rows, key, &crdt.Entry{Incarnation: made, Writer: 1, Seq: made.Seq + 2*waiting + 1, Kind: crdt.End})
		}
		run.Rows = string(rows)
		packed, _, _ := Abridge(run, codectest.NewKeys{})
		if got, err := Unpack(string(packed), MaxRunBytes); err != nil || got.Rows != run.Rows || len(packed) > jobs {
			t.Errorf("%d workers: %d bytes, or it came back changed; error: %v", workers, len(packed), err)
		}
		t.Log(workers, "workers:", len(packed), "bytes, and in version 7", len(must(Pack(run))))
	}
}

type nextEpoch struct{ codectest.NewKeys }

func (nextEpoch) ID() epoch.ID { return epoch.ID{Number: 2} }

func TestARunIsReadInPlaceOnlyByItsOwnEpochsDocuments(t *testing.T) {
	run := otherFleet(100, uuid, reading)
	keys := codectest.Keys(slices.Sorted(maps.Keys(docsOf(run))))
	packed := abridged(t, run, codectest.NewKeys{Keys: keys})
	for name, other := range map[string]Keys{
		"the next epoch": nextEpoch{codectest.NewKeys{Keys: keys}},
		"format 8":       keys,
		"too few keys":   codectest.NewKeys{Keys: keys[:99]},
		"a system key":   codectest.NewKeys{Keys: append(keys[:99:99], crdt.SystemPrefix+"roster")},
	} {
		if _, err := unpackAbridged(packed, other); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if IsInPlace(abridged(t, run, keys)) {
		t.Error("the release before could not read this run")
	}
}

func TestGoldenRunInPlace(t *testing.T) {
	run := otherFleet(20, uuid, reading)
	var file golden.File
	file.Add("in place", []byte(abridged(t, run, codectest.NewKeys{Keys: keysAround(run, 100)})))
	file.Check(t, "in-place")
}

// expectSoundOrRefused checks the invariants of a span.
func expectSoundOrRefused(t *testing.T, packed string, keys Keys) {
	run, _ := unpackAbridged(packed, keys)
	for r := wire.NewReader(run.Rows); r.Len() > 0; {
		var e crdt.Entry
		if crdt.ReadRow(r, &e); r.Err() != nil || e.Writer != run.Writer || e.Seq <= run.From || e.Seq > run.To {
			t.Fatalf("it gave the row %v", e)
		}
	}
}

func smallRunInPlace(t testing.TB) (string, Keys) {
	for r := rand.New(rand.NewPCG(2, 2)); ; {
		run := randomEdits(r, 40)
		keys := codectest.NewKeys{Keys: keysAround(run, 100)}
		if packed := abridged(t, run, keys); IsInPlace(packed) {
			return packed, keys
		}
	}
}

func TestNoBitOfARunInPlaceCanMakeItsRowsMalformed(t *testing.T) {
	packed, keys := smallRunInPlace(t)
	for bit := range 8 * (len(packed) - len(Split(packed).Rest)) {
		forged := []byte(packed)
		forged[bit/8] ^= 1 << (bit % 8)
		expectSoundOrRefused(t, string(forged), keys)
	}
}

func FuzzRunInPlace(f *testing.F) {
	packed, keys := smallRunInPlace(f)
	parts := Split(packed)
	f.Add(slices.Clone(parts.InPlace))
	f.Fuzz(func(t *testing.T, part []byte) {
		expectSoundOrRefused(t, string(wire.AppendString(parts.Epoch.Append([]byte{inPlaceVersion}), part))+parts.Rest, keys)
	})
}
