package crdt

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// compareWays fails if the short cut applies to a document, and gives another result than the long way.
func compareWays(t *testing.T, key string, old, changes []Entry, at *Folding) (want Folded, short bool) {
	t.Helper()
	load := func(pointer uint32) (string, error) { return fmt.Sprintf(`"long %d"`, pointer), nil }
	got, short := new(Folder).foldPlain(old, Doc{Key: key, Entries: changes}, at, load)
	dropped := slices.Clone(at.Lapses.TakeBeaten())
	want, _ = new(Folder).foldAny(key, old, changes, at, load)
	if beaten := at.Lapses.TakeBeaten(); (short || len(dropped) > 0) && !slices.EqualFunc(dropped, beaten, func(a, b Conflict) bool { return reflect.DeepEqual(a, b) }) {
		t.Fatalf("folding\n%+v\ninto\n%+v\nthe short cut dropped %+v, and the long way %+v", changes, old, dropped, beaten)
	}
	suspects := at.Backlogs.Unreplaced(nil, Join(nil, old, changes), changes, at.Cut)
	for _, c := range dropped {
		if !slices.ContainsFunc(suspects, func(e Entry) bool { return e.Path == c.Path && e.Dot() == c.Dot }) {
			t.Fatalf("folding\n%+v\ninto\n%+v\ndropped %+v, which its depot would not find", changes, old, c)
		}
	}
	if short && !reflect.DeepEqual(got, want) {
		t.Fatalf("folding\n%+v\ninto\n%+v\nthe short cut gave\n%+v\nand the long way\n%+v", changes, old, got, want)
	}
	compareEncoded(t, old, Doc{Key: key, Entries: changes}, at, load, want, dropped, short)
	return want, short
}

// layers is an [Encoded].
type layers [][]Entry

func (all layers) Lists() (lists []string) {
	for _, layer := range all {
		var list []byte
		for i := range layer {
			list = AppendEntry(list, &layer[i])
		}
		lists = append(lists, string(list))
	}
	return lists
}

func (all layers) JoinWith(entries []Entry) ([]Entry, error) {
	for _, layer := range all {
		entries = Join(nil, entries, layer)
	}
	return entries, nil
}

// inLayers deals changes out among three layers and a list. It adds what later ones have written over, and splits Removals.
func inLayers(changes Doc) Doc {
	random := rand.New(rand.NewPCG(uint64(len(changes.Entries)), uint64(Footprint(changes.Entries))))
	all := make(layers, 4)
	for _, e := range changes.Entries {
		at, earlier := random.IntN(4), e
		if e.ValuePointer != 0 {
			all[3] = append(all[3], e)
			continue
		}
		earlier.Seq--
		switch half := len(e.CausalContext) / 2; e.Kind {
		case Removal:
			earlier.CausalContext, e.CausalContext = e.CausalContext[:half], e.CausalContext[half:]
		case Value:
			earlier.Value, earlier.CausalContext = "1", []clock.Dot{{Writer: e.Writer + 1, Seq: 1000}}
		case Shard:
			earlier.Value = string(AppendShard(nil, 1, 77))
		}
		if all[at] = append(all[at], e); e.Seq == 0 {
			all[at][len(all[at])-1].CausalContext = joinContexts(earlier.CausalContext, e.CausalContext)
		} else if e.Kind == Removal || random.IntN(3) == 0 {
			other := (at + 1 + random.IntN(3)) % 4
			all[other] = append(all[other], earlier)
		}
	}
	return Doc{Key: changes.Key, Entries: all[3], Encoded: all[:3]}
}

// encodedShortCuts counts the documents that took the short cut in layers.
var encodedShortCuts atomic.Int64

func compareEncoded(t *testing.T, old []Entry, changes Doc, at *Folding, load func(uint32) (string, error), want Folded, dropped []Conflict, short bool) {
	t.Helper()
	if len(old) == 0 {
		return
	}
	changes = inLayers(changes)
	got, alsoShort := new(Folder).foldPlain(old, changes, at, load)
	beaten := at.Lapses.TakeBeaten()
	if !alsoShort {
		return
	}
	encodedShortCuts.Add(1)
	if !short || !reflect.DeepEqual(got, want) || !slices.EqualFunc(dropped, beaten, func(a, b Conflict) bool { return reflect.DeepEqual(a, b) }) {
		t.Fatalf("folding\n%+v\ninto\n%+v\nthe short cut gave\n%+v\nand dropped %+v. The long way gave\n%+v\nand dropped %+v", changes, old, got, beaten, want, dropped)
	}
}

// foldBothWays is how every history in these tests is folded.
func foldBothWays(t *testing.T, key string, old, changes []Entry, at *Folding) []Entry {
	folded, _ := compareWays(t, key, old, changes, at)
	return folded.Entries
}

// The entries are made up, and now and then spoilt in some way, so that each reason
// to give up is met. Many are not what any writer would have made.
func TestTheShortCutAgreesWithTheLongWay(t *testing.T) {
	const documents = 100_000
	incarnation := clock.Dot{Writer: 1, Seq: 1}
	paths := []Path{"\x00a", "\x00a\x00x", "\x00b", "\x00n"}
	shortCuts, encodedBefore := 0, encodedShortCuts.Load()
	for seed := range uint64(documents) {
		random := rand.New(rand.NewPCG(seed, 0))
		rarely := func() bool { return random.IntN(60) == 0 }
		sometimes := func() bool { return random.IntN(6) == 0 }
		at := &Folding{Parent: clock.Vector{}, Cut: clock.Vector{}, Closes: Closes{}, Backlogs: Backlogs{}, Time: 1000 * random.Int64N(2)}
		for w := range clock.WriterID(8) {
			at.Parent[w+1], at.Cut[w+1] = 10, 20
			at.Closes[w+1] = random.Uint64N(3)
			if rarely() {
				at.Closes[w+1] = Frozen
			}
			if seed%2 == 0 && !sometimes() {
				at.Backlogs.Add(Backlog{Writer: w + 1, From: clock.Seq(random.IntN(14)), To: 20})
			}
		}
		if !sometimes() {
			at.ParentCuts = at.ParentCuts.Then(at.Parent, nil)
			at.NewCuts = at.ParentCuts.Then(at.Cut, at.Closes)
		}
		writer := func() clock.WriterID { return clock.WriterID(1 + random.IntN(8)) }
		entry := func(path Path, kind Kind, after clock.Seq) Entry {
			e := Entry{Incarnation: incarnation, Path: path, Kind: kind, Writer: writer(), Seq: after + 1 + clock.Seq(random.IntN(10)), Time: random.Int64N(1000)}
			switch {
			case rarely():
				e.Kind = Kind(random.IntN(int(Kinds)))
			case rarely():
				e.Time = 10 * clockSlack
			case rarely():
				e.Guarded, e.Tag = true, uint64(e.Seq)
			case rarely():
				e.Incarnation.Writer = writer()
			case rarely():
				e.CausalContext = []clock.Dot{{Writer: writer(), Seq: 15 + clock.Seq(random.IntN(10))}}
			}
			if e.Kind == Value {
				e.Value = []string{"0", "-0", "7", "9223372036854775807", `"text"`, `"` + strings.Repeat("long", 25) + `"`}[random.IntN(6)]
			} else if e.Kind == Shard {
				e.Tag = max(e.Tag, random.Uint64N(2))
				e.Value = string(AppendShard(nil, uint64(random.IntN(40)), random.Int64N(9)-4))
			} else if e.Kind < Claim {
				e.Path = ""
			}
			return e
		}

		old := []Entry{{Incarnation: incarnation, Kind: Create, Writer: incarnation.Writer, Seq: incarnation.Seq}}
		var changes []Entry
		for _, path := range paths {
			last := entry(path, Value, 0)
			if path == paths[0] && !rarely() {
				last.Kind, last.Path = Object, path
				last.Value = ""
			} else if last.Kind == Value && rarely() {
				last.Value, last.ValuePointer = "", 1
			}
			if path != paths[3] && !sometimes() || random.IntN(2) == 0 {
				old = append(old, last)
			} else if last.Kind == Object && random.IntN(2) == 0 { // its members may be older
				last.Seq += 10
				changes = append(changes, last)
			}
			for path == paths[2] && sometimes() || rarely() {
				old = append(old, entry(path, Value, 0))
			}
			if rarely() {
				old = append(old, Entry{Incarnation: incarnation, Path: path, Kind: Removal, CausalContext: []clock.Dot{{Writer: writer(), Seq: 9 + clock.Seq(random.IntN(15))}}})
			}
			switch {
			case path == paths[3] || rarely():
				for range random.IntN(3) {
					old = append(old, entry(path, Shard, 0))
				}
				for range random.IntN(9) {
					changes = append(changes, entry(path, Shard, 10))
				}
			case path != paths[0] || rarely():
				apart := sometimes()
				for range random.IntN(4) + random.IntN(2)*random.IntN(6) {
					e := entry(path, Value, 10)
					if e.Writer != last.Writer && e.CausalContext == nil && !apart {
						e.CausalContext = []clock.Dot{last.Dot()}
					}
					if sometimes() {
						removal := entry(path, Removal, 10)
						if removal.CausalContext = []clock.Dot{last.Dot()}; random.IntN(2) == 0 {
							removal.Writer = last.Writer
						}
						changes = append(changes, removal)
					}
					changes, last = append(changes, e), e
				}
			}
		}
		if sometimes() { // it is created in this epoch
			old, changes = nil, append(changes, old...)
		}
		if _, short := compareWays(t, "k", Squash(old), Squash(slices.Clip(changes)), at); short {
			shortCuts++
		}
	}
	if encoded := encodedShortCuts.Load() - encodedBefore; encoded < documents/25 {
		t.Errorf("only %d of %d documents took the short cut in layers", encoded, documents)
	}
	if shortCuts < documents/20 {
		t.Errorf("only %d of %d documents took the short cut", shortCuts, documents)
	}
}
