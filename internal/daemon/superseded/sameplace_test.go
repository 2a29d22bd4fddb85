package superseded

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func lostBy(change string, time int64) Value {
	return Value{Key: "k", Field: "/f", Value: []byte("1"), Change: change, Time: time}
}

// A depot writes one value again and again, over restarts, and some of its entries are settled.
// Whichever of its records then meet, in whatever order, the last of them decides.
func TestRecordsOfOnePlaceJoinToTheLastOfThem(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var history []Value
		writer := 1
		for seq := 1; seq <= 12; seq++ {
			writer += random.IntN(2)
			v := lostBy(fmt.Sprintf("%x-%d", writer, seq), int64(seq))
			if len(history) > 0 {
				v, _ = join(history[len(history)-1], v)
			}
			if history = append(history, v); random.IntN(2) == 0 {
				history = append(history, v.departure())
			}
		}
		met := random.Perm(len(history))[:1+random.IntN(5)]
		got, want := history[met[0]], history[slices.Max(met)]
		for _, i := range met[1:] {
			stored, err := decodeRecord((&record{Value: history[i]}).encode())
			if err != nil {
				t.Fatal(err)
			}
			got, _ = join(got, stored.Value)
		}
		if got.gone() != want.gone() || got.Change != want.Change {
			t.Fatalf("seed %d: the records %v join to %+v, and the last is %+v", seed, met, got, want)
		}
	}
}

func TestARecordOfLeavingTakesNoValueThatItDidNotReplace(t *testing.T) {
	settled := lostBy("a-5", 100)
	for name, v := range map[string]Value{
		"a later change":                         lostBy("a-10", 100),
		"a later change under an earlier time":   lostBy("a-10", 50),
		"another writer's, however old":          lostBy("b-1", 50),
		"a lower number that was used once more": lostBy("a-3", 200),
	} {
		one, _ := join(settled.departure(), v)
		other, _ := join(v, settled.departure())
		if again, _ := join(other, settled.departure()); one.gone() || other.gone() || again.gone() {
			t.Errorf("%s is taken for settled", name)
		}
	}
}

func TestARecordRemembersOnlySoManyWriters(t *testing.T) {
	v := lostBy("0-1", 0)
	for i := 1; i < 100; i++ {
		v, _ = join(v.departure(), lostBy(fmt.Sprint(i, "-1"), int64(i)))
	}
	if len(v.Earlier) != maxEarlier || !v.covers(lostBy("98-1", 98)) {
		t.Errorf("it remembers %v", v.Earlier)
	}
}

func TestEditionsTogetherListNoValueThatOneKnowsToHaveLeft(t *testing.T) {
	old, again := lostBy("a-1", 1), lostBy("b-1", 2)
	left := answer{Values: []Value{old.departure()}}
	if a := merge([]answer{{Values: []Value{old}}, left}, 10); len(a.Values) != 0 {
		t.Errorf("they list %+v", a.Values)
	}
	if a := merge([]answer{{Values: []Value{again}}, left}, 10); len(a.Values) != 1 || a.Values[0].gone() {
		t.Errorf("for a value that has lost again, they list %+v", a.Values)
	}
}
