package busy

import (
	"os"
	"strings"
	"testing"
	"time"
)

func TestASwarmThatCannotBeRunIsRefusedBeforeAnythingIsImported(t *testing.T) {
	dir := t.TempDir()
	b, err := New(t.Context(), Spec{Workload: "scatter", Writers: 600, Rate: 600, Docs: 30_000, Lag: time.Second, Measured: 60}, dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*Swarm){
		"3 to 64 nodes": func(s *Swarm) { s.Nodes = 2 },
		"can be slow":   func(s *Swarm) { s.Slow = s.Nodes },
		"of a core":     func(s *Swarm) { s.Core = 0 },
		"held back":     func(s *Swarm) { s.Held = 60 },
		"processors":    func(s *Swarm) { s.CPUs = nil },
	} {
		s := Swarm{Nodes: 4, CPUs: []int{0}, Core: 1, Held: 10}
		spoil(&s)
		if _, err := b.Recover(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, which should say %q", s, err, want)
		}
	}
	if made, _ := os.ReadDir(dir); len(made) > 0 {
		t.Errorf("it has made %v", made)
	}
}
