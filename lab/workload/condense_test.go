package workload

import (
	"maps"
	"reflect"
	"testing"
)

// A cell is what an epoch holds of a field, or of a counter.
type cell struct {
	stretch int
	values  map[int]Value // by depot
	sum     int64
}

type cellKey struct {
	doc   Doc
	field Field // or Fields, for what is no patch
	op    Op
}

// epochAfter models the folds of some stretches. It also counts their writes.
func epochAfter(effects []map[int][]Write) (cells map[cellKey]cell, count int) {
	cells = map[cellKey]cell{}
	for i, effect := range effects {
		for depot, writes := range effect {
			for _, write := range writes {
				if write.Op == "" {
					continue
				}
				count++
				if key := (cellKey{write.Doc, Fields, write.Op}); write.Op != Patch {
					cells[key] = cell{stretch: i, sum: cells[key].sum + write.By}
				}
				for f, v := range write.Set {
					if key := (cellKey{write.Doc, Field(f), Patch}); v != 0 {
						if cells[key].values == nil || cells[key].stretch < i {
							cells[key] = cell{stretch: i, values: map[int]Value{}}
						}
						cells[key].values[depot] = v
					}
				}
			}
		}
	}
	return cells, count
}

func TestCondensedEffectsLeaveTheSameEpoch(t *testing.T) {
	group, bounds := []int{0, 1, 2, 4}, []int64{500, 3000, 9000, 15_000}
	for _, name := range []string{"freight", "scatter", "hotfield", "churn"} {
		w := mustNew(t, Spec{Name: name, Seed: 8, Depots: 6, Docs: 2000, Rate: 10})
		whole := []map[int][]Write{{}, {}, {}}
		condensed := w.CondensedEffects(group, group, bounds)
		for i := range whole {
			for _, depot := range group {
				if whole[i][depot] = w.GroupEffect(depot, group, bounds[i], bounds[i+1]); len(whole[i][depot]) != len(condensed[i][depot]) {
					t.Fatalf("%s: a dropped write did not keep its place", name)
				}
			}
		}
		want, before := epochAfter(whole)
		got, after := epochAfter(condensed)
		if !reflect.DeepEqual(got, want) || after > before*3/4 {
			t.Errorf("%s: %d writes of %d are left, or they leave another epoch", name, after, before)
		}
		_, before = epochAfter(whole[2:])
		if _, after = epochAfter(condensed[2:]); after != before {
			t.Errorf("%s: the last stretch has %d of its %d writes", name, after, before)
		}
	}
}

func TestCondensedHistoryKeepsThePatchesAndTheSizesOfSums(t *testing.T) {
	for _, name := range []string{"freight", "scatter"} {
		w := mustNew(t, Spec{Name: name, Seed: 8, Depots: 20, Docs: 200, Rate: 1})
		const depot = 3
		sumUp := func(writes []Write) (patches map[Write]bool, byPlace map[int32]int64, visits int) {
			patches, byPlace = map[Write]bool{}, map[int32]int64{}
			for _, write := range writes {
				if write.Op == Patch {
					patches[write] = true
				}
				if byPlace[w.unplaced(write.Doc)] += write.By; write.Op == Increment && write.Doc.Depot != depot {
					visits++
				}
			}
			return patches, byPlace, visits
		}
		wantPatches, wantSums, before := sumUp(w.History(depot, 0, 24))
		patches, sums, after := sumUp(w.CondensedHistory(depot, 24))
		if !maps.Equal(patches, wantPatches) || !maps.Equal(sums, wantSums) || before == 0 || after > 0 {
			t.Errorf("%s: %d of %d increments are still of others' documents, or the patches or sums differ", name, after, before)
		}
	}
}

func TestSlicesHaveTheNetEffectInTheOrderOfItsLastWrites(t *testing.T) {
	const depot, from, to, count = 2, 500, 30_500, 6
	w := mustNew(t, Spec{Name: "scatter", Seed: 8, Depots: 6, Docs: 2000, Rate: 10})
	var sliced, inRealTime []map[int][]Write
	for i, writes := range w.InSlices(depot, from, to, count) {
		start := int64(from + i*(to-from)/count)
		sliced = append(sliced, map[int][]Write{depot: writes})
		inRealTime = append(inRealTime, map[int][]Write{depot: w.NetEffectWithDeletes(depot, start, start+(to-from)/count)})
	}
	got, _ := epochAfter(sliced)
	if want, _ := epochAfter(inRealTime); !reflect.DeepEqual(got, want) {
		t.Error("the slices leave other values or sums, or leave them at other times")
	}
	rows := func(effects ...map[int][]Write) (n int) {
		for _, effect := range effects {
			cells, _ := epochAfter([]map[int][]Write{effect})
			n += len(cells)
		}
		return n
	}
	if got, want := rows(sliced...), rows(map[int][]Write{depot: w.NetEffectWithDeletes(depot, from, to)}); got != want {
		t.Errorf("the slices have %d rows, and the whole %d", got, want)
	}
}
