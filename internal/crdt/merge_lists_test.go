package crdt

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// crowdedList is some changes that keep coming back to a few slots.
func crowdedList(dice *rand.Rand, seqs []int) (entries []Entry) {
	for _, seq := range seqs {
		e := Entry{
			Incarnation: clock.Dot{Writer: 1, Seq: 1}, Writer: clock.WriterID(1 + dice.IntN(3)), Seq: clock.Seq(seq + 1),
			Kind: []Kind{Value, Object, Removal, Shard, End}[dice.IntN(5)], Value: string(rune(seq)),
		}
		if e.Kind != End {
			e.Path = Path("").Member(string(rune('a' + dice.IntN(2))))
		}
		for w := range clock.WriterID(6) {
			if dice.IntN(2) == 0 && (w+1 != e.Writer || dice.IntN(20) == 0) {
				e.CausalContext = append(e.CausalContext, clock.Dot{Writer: w + 1, Seq: clock.Seq(1 + dice.IntN(50))})
			}
		}
		entries = append(entries, e)
	}
	return Squash(entries)
}

func TestEncodedListsJoinAsEntriesDo(t *testing.T) {
	encode := func(entries []Entry) (b []byte) {
		for i := range entries {
			b = AppendEntry(b, &entries[i])
		}
		return b
	}
	const trials = 3000
	dice, joined := rand.New(rand.NewPCG(1, 1)), 0
	var j ListJoiner
	for range trials {
		var lists []string
		var all []Entry
		for seqs := dice.Perm(dice.IntN(60)); len(seqs) > 0; {
			n := 1 + dice.IntN(len(seqs))
			list := crowdedList(dice, seqs[:n])
			lists, all, seqs = append(lists, string(encode(list))), Join(nil, all, list), seqs[n:]
		}
		var visited []byte
		size := 0
		got, ok := j.Append(nil, lists, func(e *Entry, bytes int) { visited, size = AppendEntry(visited, e), size+bytes })
		if !ok {
			continue
		}
		if joined++; !bytes.Equal(got, encode(Prune(all))) || !bytes.Equal(visited, got) || size != len(got) {
			t.Fatalf("%q join to %q", lists, got)
		}
		if len(lists) > 0 {
			if _, ok := j.Append(nil, []string{lists[0][:len(lists[0])-1]}, func(*Entry, int) {}); ok {
				t.Fatalf("it took all but the last byte of %q", lists[0])
			}
		}
	}
	if joined < trials/2 {
		t.Errorf("it gave up on all but %d", joined)
	}
}
