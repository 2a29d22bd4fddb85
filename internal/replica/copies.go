package replica

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/copies"
)

func (r *Replica) newCopies() *copies.Copies {
	return copies.New(r.host, copies.Config{Name: r.cfg.Store.Name, Seq: r.store.Seq, Sync: func() error {
		if err := r.store.Sync(); err != nil {
			return err
		}
		return r.store.Health().Failure // after one failed sync, a later success proves nothing
	}})
}

// AwaitCopies is [copies.Copies.Await]. The zero change stands for this writer's latest.
func (r *Replica) AwaitCopies(change clock.Dot, want int, wait time.Duration, done func(copies int)) {
	if change == (clock.Dot{}) {
		change.Writer = r.store.Writer()
		change.Seq = r.store.Seq(change.Writer)
	}
	r.copies.Await(change, want, wait, done)
}

// Ask is [ask.Ask.Ask].
func (r *Replica) Ask(depot string, request []byte, wait time.Duration, done func(answer []byte, err error)) {
	r.ask.Ask(depot, request, wait, done)
}
