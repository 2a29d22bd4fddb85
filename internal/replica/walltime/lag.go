package walltime

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// It takes a while to put off the deadlines that a slow clock has set. The node goes by what they will be, from the moment that its time leaps.

// followed is a copy of the record's unsure changes, for other goroutines.
type followed struct {
	unsure  []unsureChanges
	reading int64
	at      time.Time
	slept   time.Duration
}

func (c *Clock) publish() {
	unsure := slices.DeleteFunc(slices.Clone(c.record.unsure), func(u unsureChanges) bool { return u.EvenIfSure })
	if len(unsure) == 0 {
		c.followed.Store(nil)
	} else {
		c.followed.Store(&followed{unsure, c.record.reading, c.followedAt, c.hadSlept})
	}
}

// Lags says how far the time of the node's unsure changes was behind a reading that has just been taken.
// That may show a leap which the record has yet to follow. It is safe for concurrent use.
func (c *Clock) Lags(now int64) (lags crdt.Grace) {
	f := c.followed.Load()
	if f == nil {
		return nil
	}
	rec := record{unsure: f.unsure, reading: f.reading}
	if step := rec.stepTo(now, c.cfg.Steady().Sub(f.at)+c.slept()-f.slept); max(step, -step) > leastLeap {
		rec.unsure = slices.Clone(rec.unsure)
		rec.leapt(step, clock.Dot{})
	}
	for _, u := range rec.unsure {
		if by := u.slowness(); by.Known > 0 {
			lags = append(lags, crdt.Leap{From: now, By: by.Known + by.Possible, Only: crdt.ChangeRange{After: u.after, Upto: u.upto}})
		}
	}
	return lags
}
