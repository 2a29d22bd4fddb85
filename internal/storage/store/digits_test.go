package store_test

import (
	"strings"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// The array is long enough to be left on disk. The other depot gets each put by a link, and then in an epoch.
func TestAPutsDigitsReachEveryDepot(t *testing.T) {
	t.Parallel()
	s := newSiftSwarm(t, 1, new(siftCases))
	first, other := s.depots[0], s.depots[1]
	for _, digits := range []string{"1.5", "1.50", "15e-1", "1.5"} {
		doc := `{"price":` + digits + `,"sizes":[` + strings.Repeat(digits+",", 2000) + `1]}`
		_, err := first.Write([]api.Edit{{Op: api.Put, Key: "a", Doc: []byte(doc)}}, "")
		noError(t, err)
		s.record(first, nil)
		s.hear(other, first)
		for range 2 {
			for _, d := range []*paired{first, other} {
				if got := string(s.answers(d.depot).docs["a"].Doc); got != doc {
					t.Fatalf("put %s, and read %.40s", digits, got)
				}
				s.compare(d)
			}
			s.compact(first)
			s.rejoin(other)
		}
	}
}
