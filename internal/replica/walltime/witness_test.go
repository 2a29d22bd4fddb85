package walltime

import (
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/internal/protocol/mesh"
)

// Ten seconds of the steady clock after the node last heard it, a neighbour's clock is an hour further on.
func TestDeadlinesFollowClocksThatAreSetButNoPause(t *testing.T) {
	began := time.Unix(1e9, 0)
	first := mesh.Neighbour{Name: "b", Run: 1, Started: began, ClockAtStart: began}
	for name, test := range map[string]struct {
		change func(n *mesh.Neighbour)
		want   int64
	}{
		"its clock was set":        {func(n *mesh.Neighbour) { n.ClockAtStart = began.Add(time.Hour) }, hourMs},
		"this machine was paused":  {func(n *mesh.Neighbour) { n.Started = began.Add(-time.Hour) }, 0},
		"it has restarted":         {func(n *mesh.Neighbour) { n.Run, n.ClockAtStart = 2, began.Add(time.Hour) }, 0},
		"it is another neighbour":  {func(n *mesh.Neighbour) { n.Name = "c" }, 0},
		"half was one, half other": {func(n *mesh.Neighbour) { n.Started, n.ClockAtStart = began.Add(-time.Hour/2), began.Add(time.Hour/2) }, hourMs / 2},
	} {
		known, next, now := acquaintances{}, first, began.Add(time.Hour)
		known.meet(poll{Survey: Survey{Neighbours: []mesh.Neighbour{first}}, wall: began}, began)
		known.meet(poll{Survey: Survey{Neighbours: []mesh.Neighbour{first}}, wall: now}, now)
		now, next.ClockOffset = now.Add(10*time.Second), time.Hour
		test.change(&next)
		known.meet(poll{Survey: Survey{Neighbours: []mesh.Neighbour{next}}, wall: now}, now)
		paused, explained := known.explain(time.Hour, now.Add(time.Hour), now)
		if got := new(bootRecord).toFollow(hourMs, paused.Milliseconds(), explained); got != test.want {
			t.Errorf("%s: deadlines move by %d ms", name, got)
		}
	}
}

func TestALeapThatUndoesAnotherIsTreatedAsThatWasAcrossARestart(t *testing.T) {
	for first, want := range map[int64]int64{hourMs: 0, -hourMs: hourMs} {
		var r record
		r.boot.toFollow(first, 0, false)
		r, err := decodeRecord(string(r.encode()))
		if got := r.boot.toFollow(-first, 0, false); got != want || err != nil {
			t.Errorf("after a leap of %d ms, deadlines move by %d: %v", first, got, err)
		}
	}
}
