package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A Schedule drives a Load by the wall clock, which is all that depots on
// separate machines have in common.
type Schedule struct {
	QuietAt time.Time // when the writes stop; zero for Until
	HealAt  time.Time // only recorded; zero if not known
	Until   time.Time
}

// Run applies the load on a schedule. If ctx ends first it returns the record so far.
func (d *Depot) Run(ctx context.Context, cfg LoadConfig, plan Schedule) (*Part, error) {
	if plan.QuietAt.IsZero() || plan.QuietAt.After(plan.Until) {
		plan.QuietAt = plan.Until
	}
	if cfg.Poll <= 0 || !plan.Until.After(cfg.Start) || !plan.Until.After(time.Now()) {
		return nil, errors.New("a run needs a time between polls, and must end in the future and after it starts")
	}
	if cfg.Batch < 0 || cfg.Batch > api.MaxBatchEdits {
		return nil, fmt.Errorf("a batch has 1 to %d writes, not %d", api.MaxBatchEdits, cfg.Batch)
	}
	load := d.Start(ctx, cfg)
	err := sleepUntil(ctx, plan.QuietAt)
	if err == nil {
		load.Quiet(ctx)
		err = sleepUntil(ctx, plan.Until)
	}
	part := load.Stop()
	if !plan.HealAt.IsZero() {
		part.Run.HealMs = load.since(plan.HealAt)
	}
	return part, err
}

// sleepUntil waits for a moment on the wall clock.
func sleepUntil(ctx context.Context, t time.Time) error {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err()
}
