package leafsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/homecoming"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

func TestLeavesOnBothSidesComeThroughAHomecoming(t *testing.T) {
	t.Parallel()
	const counters = 3000
	s := newSwarm(t, 1, simnet.Config{TickEvery: 50 * time.Millisecond})
	s.homecomings = homecoming.Options{LeastRows: counters, ShardRows: counters}
	s.found(7)
	stayers, returners := s.hubs[3:], s.hubs[:3]
	for _, up := range []*depot{stayers[0], returners[0]} {
		s.addLeaf("whole-"+up.Name, simnet.LEO, 0, up)
		s.addLeaf("partial-"+up.Name, simnet.LEO, 0, up).enroll(in, in)
	}
	count := func(d *depot) {
		for from := 0; from < counters; from += 500 {
			var edits []api.Edit
			for i := range 500 {
				edits = append(edits, api.Edit{Op: api.Increment, Key: fmt.Sprint("in/", from+i), Doc: []byte(`{"n":1}`)})
			}
			_, err := d.r.Front().Write(ctx, edits, "")
			s.must(err)
		}
		s.Run(2 * time.Second)
	}
	count(stayers[0])
	s.converge()
	s.Partition(simnet.Machines(stayers...), simnet.Machines(returners...))
	s.Run(20 * time.Second)
	for _, d := range s.all() {
		count(d)
	}
	s.compact()
	s.Run(2 * time.Minute)
	s.Heal()
	s.converge()
	if _, m := stayers[0].r.Store().Epoch(); len(m.OwnBacklogs()) == 0 {
		s.fatalf("there was no homecoming")
	}
	want := fmt.Sprintf(`{"n":%d}`, len(s.all())+1)
	for _, d := range s.all() {
		for i := range counters {
			if got := d.get(fmt.Sprint("in/", i)).Doc; string(got) != want {
				s.fatalf("%s has %s for counter %d", d.Name, got, i)
			}
		}
	}
}
