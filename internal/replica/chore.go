package replica

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/host"
)

// chore is a background job of which one runs at a time.
type chore struct {
	urgent    bool // writes or live sync may come to wait for it
	upkeep    bool // it waits while [Replica.isRushed]
	running   bool
	notBefore time.Time
	ended     time.Time
}

func (c *chore) ready(r *Replica) bool {
	return !c.running && !r.host.Now().Before(c.notBefore) && !(c.upkeep && r.isRushed())
}

// start runs work off the loop, and then done, if there is one. A failure is logged as
// "could not <what>", and the chore is not ready again for a while.
func (c *chore) start(r *Replica, what string, work func(context.Context) error, done func(error)) {
	var err error
	c.running = true
	run := r.host.Go
	if c.urgent {
		run = r.host.GoUrgently
	}
	run(func(ctx context.Context) { err = work(ctx) }, func() {
		c.running = false
		c.ended = r.host.Now()
		if err != nil {
			c.notBefore = c.ended.Add(retryChoreAfter)
			r.log.Warn("could not "+what+"; will try again", "error", err)
		}
		if done != nil {
			done(err)
		}
	})
}

// lentChore is a [chore] for a part that does not know the replica.
type lentChore struct {
	chore
	r *Replica
}

func (r *Replica) newChore() host.Chore { return &lentChore{r: r} }

func (c *lentChore) Ready() bool           { return c.ready(c.r) }
func (c *lentChore) Running() bool         { return c.running }
func (c *lentChore) Pause(d time.Duration) { c.notBefore = c.r.host.Now().Add(d) }

func (c *lentChore) Start(what string, work func(context.Context) error, done func(error)) {
	c.start(c.r, what, work, done)
}
