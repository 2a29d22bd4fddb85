package crdt

import (
	"strings"
	"testing"
)

// The office's batch stands only while the renewal yields, and then beats the takeover. So the renewal stands, until the log is deleted.
func TestBugAPlainWriteShowsAtItsOwnDepot(t *testing.T) {
	s := newSwarm(t, 1, 3)
	s.keys = []string{"k", "log", "berth", "quay"}
	home, office, away := s.replicas[0], s.replicas[1], s.replicas[2]
	s.batch(home, s.edit("k", Put, `{"ship":"Ada"}`, true, minute))
	s.plainly(home, "log", Put, `{}`)
	s.heal()
	s.batch(home, s.edit("k", Patch, `{}`, true, day), s.edit("quay", Put, `{}`, true, 0))
	s.batch(office, s.edit("berth", Put, `{}`, true, 0), s.edit("quay", Put, `{}`, true, 0), s.edit("log", Patch, `{"a":1}`, false, 0))
	s.now += 2 * minute
	s.batch(away, s.edit("k", Put, `{"ship":"Bea"}`, true, 0), s.edit("berth", Put, `{}`, true, 0))
	s.heal()
	if _, err := s.run(home, false, s.edit("log", Delete, "", false, 0), s.edit("k", Patch, `{"crane":4}`, false, 0)); err != nil {
		t.Fatal(err)
	}
	if hold := home.state().At(s.now); !strings.Contains(string(hold.JSON()), "crane") {
		t.Fatalf("the write does not show at its own depot: %s", describe(hold))
	}
}
