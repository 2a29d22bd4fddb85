package bench

import "time"

// halfCoreSlice is how long a node with half a core runs, and is then paused.
const halfCoreSlice = 5 * time.Millisecond

// halveCore has the node paused for half of the time, until the activity ends. A hub is not, since it is no depot's machine.
func (d *depot) halveCore() *activity {
	a := newActivity(d.ctx)
	if !d.HalfCore || d.index < d.Hubs {
		return a
	}
	a.Go(func() {
		var paused time.Duration
		for began := time.Now(); sleep(a.ctx, halfCoreSlice+max(0, 2*paused-time.Since(began))); {
			// Timers are late, so each slice makes up for the error of those before it.
			from, p := time.Now(), d.process.Load()
			if p != nil {
				p.pause()
			}
			sleep(a.ctx, from.Sub(began)-2*paused)
			if p != nil {
				p.resume()
			}
			paused += time.Since(from)
		}
	})
	return a
}
