package crdt

import (
	"slices"
	"testing"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

func TestABeatenCounterKeepsItsWritersThroughEpochs(t *testing.T) {
	for name, c := range map[string]struct{ increment, winner string }{
		"by a string":          {`{"n":2}`, `{"n":"unknown"}`},
		"by an object":         {`{"n":2}`, `{"n":{"grain":1}}`},
		"with what it lies in": {`{"n":{"grain":2}}`, `{"n":"unknown"}`},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 1, 3)
			home, first, second := s.replicas[0], s.replicas[1], s.replicas[2]
			s.must(home, Put, `{}`)
			s.heal()
			s.must(first, Increment, c.increment)
			s.must(second, Increment, c.increment)
			s.must(home, Patch, c.winner)
			for range 3 {
				got, want := s.heal().Conflicts(), []clock.WriterID{first.writer, second.writer}
				if len(got) != 1 || got[0].Value != "4" || got[0].Writer != second.writer || !slices.Equal(got[0].Adders, want) {
					t.Fatalf("on epoch %d the conflicts are %+v", s.newest.number, got)
				}
				s.pool(home, s.replicas...)
			}

			s.must(home, Patch, `{"n":null}`)
			s.must(home, Increment, c.increment)
			s.pool(home, s.replicas...)
			end := s.heal()
			if isApart := func(e Entry) bool { return e.Kind == Shard && e.Writer != 0 }; string(end.JSON()) != c.increment || slices.ContainsFunc(end.entries, isApart) {
				t.Errorf("once the conflict is over, %s is kept as %+v", describe(end), end.entries)
			}
		})
	}
}

func TestABeatenCounterIsNoLostWriteOfADepotWhoseIncrementsASetHadSeen(t *testing.T) {
	s := newSwarm(t, 1, 4)
	home, early, setter, late := s.replicas[0], s.replicas[1], s.replicas[2], s.replicas[3]
	s.must(home, Put, `{}`)
	s.heal()
	s.must(early, Increment, `{"n":1}`)
	s.sync(early, setter)
	s.must(setter, Patch, `{"n":{"grain":1}}`)
	s.must(late, Increment, `{"n":2}`)
	s.must(setter, Patch, `{"n":"unknown"}`)
	if got := s.heal().Conflicts(); len(got) != 1 || !slices.Equal(got[0].Adders, []clock.WriterID{late.writer}) {
		t.Errorf("the conflicts are %+v", got)
	}
}
