package docket

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// Keys and values are of every size from nothing to a few pages. The lists fill and then empty, twice, and fork as they go.
func TestListsAgreeWithASortedMap(t *testing.T) {
	d, dice, want := New(smallPool()), rand.New(rand.NewPCG(1, 0)), map[string]string{}
	defer func() { d.Close() }()
	text := func() string {
		return strings.Repeat("k", []int{0, 0, 30, 97, 140, 900}[dice.IntN(6)]) + string([]byte{"\x00a\xff"[dice.IntN(3)], byte(dice.IntN(40))}[:dice.IntN(3)])
	}
	for step := range 12_000 {
		list, rest := string("eE"[dice.IntN(2)]), text()
		if isFilling := step/3000%2 == 0; isFilling && dice.IntN(5) > 0 {
			want[list+rest] = text()
			d.Lists().SetIn(list, rest, want[list+rest])
		} else {
			delete(want, list+rest)
			d.Lists().Delete(list, rest)
		}
		if step%100 == 0 {
			old := d
			d = old.Fork()
			old.Lists().Set("e"+text(), "only the parent's")
			old.Close()
		}
		probe := list + text()
		wanted, has := want[probe]
		if got, found := d.Lists().Get(probe); got != wanted || found != has {
			t.Fatalf("at step %d, %q has %q; want %q", step, probe, got, wanted)
		}
		if step%5 == 0 {
			checkNeighbours(t, d.Lists(), want, probe[:1+dice.IntN(len(probe))], probe)
		}
	}
}

func checkNeighbours(t *testing.T, lists *Lists, all map[string]string, prefix, key string) {
	keys := slices.Sorted(maps.Keys(all))
	before, isAt := slices.BinarySearch(keys, key)
	after := before
	if isAt {
		after++
	}
	for i, look := range []func(prefix, bound string) (string, string, bool){lists.Before, lists.After} {
		at := []int{before - 1, after}[i]
		has := at >= 0 && at < len(keys) && strings.HasPrefix(keys[at], prefix)
		if rest, value, found := look(prefix, key[len(prefix):]); found != has || has && (prefix+rest != keys[at] || value != all[keys[at]]) {
			t.Fatalf("on side %d of %q under %q it found %q (%t); want one: %t", i, key, prefix, rest, found, has)
		}
	}
}

func TestAListThatIsEmptiedAgainAndAgainTakesNoMoreRoom(t *testing.T) {
	d := New(smallPool())
	defer d.Close()
	var sizes []int
	for round := range 3 {
		for n := range 500 {
			d.Lists().Set("p"+Turn{Rank: int64(500*round + n)}.Key(), "")
		}
		if round == 1 {
			d.Lists().Clear("p")
		}
		for rest, _, found := d.Lists().After("p", ""); found; rest, _, found = d.Lists().After("p", "") {
			d.Lists().Delete("p", rest)
		}
		sizes = append(sizes, d.Bytes())
	}
	if sizes[2] > sizes[0] {
		t.Errorf("its sizes were %v", sizes)
	}
}
