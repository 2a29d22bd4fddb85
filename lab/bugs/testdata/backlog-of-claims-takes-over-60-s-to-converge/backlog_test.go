package crdt

import (
	"fmt"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Two depots have each made 5,000 claims on the same keys, and meet. The script counts the statements that this takes.
func TestJudgeTenThousandClaims(t *testing.T) {
	const txns = 5000
	replay, known := NewReplay(clock.Vector{}), clock.Vector{}
	for _, w := range []clock.WriterID{2, 1} {
		var backlog []Entry
		last := map[int]clock.Dot{}
		for i := range clock.Seq(txns) {
			rec := record{id: clock.Dot{Writer: w, Seq: i + 1}, last: i + 1, time: int64(i)}
			for _, k := range []int{int(i) % 1000, int(i*7+1) % 1000} {
				p := part{key: fmt.Sprint("key/", k), paths: []Path{""}}
				if before, ok := last[k]; ok {
					p.follows = []clock.Dot{before}
					rec.after = append(rec.after, dependency{before, before.Seq, mustStand})
				}
				rec.parts, last[k] = append(rec.parts, p), rec.id
			}
			backlog = append(backlog, rec.entry())
		}
		known[w] = txns
		if _, err := replay.Add(backlog, known, func(string) ([]Entry, error) { return nil, nil }); err != nil {
			t.Fatal(err)
		}
	}
	if replay.Len() != 2*txns {
		t.Fatalf("it took %d claims", replay.Len())
	}
}
