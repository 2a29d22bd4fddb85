package crdt

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestFewConflictsAreTheLatestOfEachFieldAndAllOfOneWriter(t *testing.T) {
	const enough, own = 100, 3
	created, cut := clock.Dot{Writer: 1, Seq: 1}, 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		entries := []Entry{{Incarnation: created, Kind: Create, Writer: 1, Seq: 1}}
		for field := range 1 + random.IntN(8) {
			for w := range 1 + random.IntN([]int{4, 40, 300}[random.IntN(3)]) {
				e := Entry{Incarnation: created, Path: Path("").Member(fmt.Sprint(field)), Kind: Value, Writer: clock.WriterID(w + 1), Seq: 2}
				e.Time, e.Value = random.Int64N(50), fmt.Sprint(random.IntN(10))
				entries = append(entries, e)
			}
		}
		s := Resolve(entries, Committed{1: 1})
		all := s.Conflicts()
		few, more := s.FewConflicts(enough, func(w clock.WriterID) bool { return w == own })
		if len(few)+more != len(all) || len(few) < min(enough, len(all)) || len(few) > enough+8*(fewestInAField+1) {
			t.Fatalf("seed %d: of %d conflicts, %d are listed and %d counted", seed, len(all), len(few), more)
		}
		cut += min(1, more)
		for _, c := range all {
			isLater := func(listed Conflict) bool {
				return listed.Path == c.Path && listed.Writer != own && listed.Time >= c.Time
			}
			isEarlier := func(listed Conflict) bool {
				return listed.Path == c.Path && listed.Writer != own && listed.Time < c.Time
			}
			isListed := slices.ContainsFunc(few, func(listed Conflict) bool { return reflect.DeepEqual(listed, c) })
			if !isListed && (c.Writer == own || slices.ContainsFunc(few, isEarlier) || !slices.ContainsFunc(few, isLater)) {
				t.Fatalf("seed %d: %+v is left out", seed, c)
			}
		}
	}
	if cut < 100 {
		t.Errorf("only %d documents had conflicts left out", cut)
	}
}
