package sim

import (
	"context"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/lab/simnet"
)

// script plays a story on a quiet LAN, with a few seeds for the sizes and the
// timing, and then settles the swarm. All the usual checks apply throughout.
func script(t *testing.T, tell func(s *swarm)) {
	t.Parallel()
	for seed := range uint64(4) {
		whole := func(s *swarm) {
			s.path, s.compactEvery = simnet.LAN, 0
			tell(s)
			s.settle()
		}
		if err := play(seed, nil, whole).Err; err != nil {
			if *story {
				play(seed, os.Stdout, whole)
			}
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// three returns a formed swarm's voters.
func (s *swarm) three() (a, b, c *depot) {
	s.found(3)
	s.form()
	s.await("the swarm did not converge", s.converged)
	return s.depots[0], s.depots[1], s.depots[2]
}

func increment(key string) *request {
	return &request{edits: []api.Edit{{Op: api.Increment, Key: counter + key, Doc: []byte(`{"n":1}`)}}}
}

func (d *depot) mustSend(r *request) {
	if r.disk = d.disk; !d.send(r) {
		d.s.failf("%s did not take %v", d.Name, r)
	}
}

func (s *swarm) mustCompact(d *depot) {
	s.world.Run(2 * time.Second) // for the roster to spread
	if err := s.compactAndWait(d); err != nil {
		s.failf("%s cannot compact: %v%s", d.Name, err, s.describe())
	}
}

func (d *depot) restart(powerCut bool) {
	d.stop(powerCut, forGood)
	d.start()
}

// flipIn damages every file whose name starts so.
func (s *swarm) flipIn(d *depot, prefix string) {
	for _, name := range d.disk.filesIn(prefix) {
		s.flip(d, name, 8*40)
	}
}

// feedFrom hands over another depot's own changes, whatever the network says.
func (d *depot) feedFrom(o *depot) {
	for at := d.replica.Store().Clock()[o.writer]; ; {
		runs, err := o.replica.Store().Runs(context.Background(), []clock.Dot{{Writer: o.writer, Seq: at}})
		if err = errors.Join(err, d.replica.Feed(runs)); err != nil {
			d.s.failf("feed %s: %v", d.Name, err)
		}
		if len(runs) == 0 {
			return
		}
		at = runs[0].To
	}
}

const forGood = time.Hour
