package cli

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

const (
	// revertGrace is how long writes that are on their way from other depots are given to arrive.
	revertGrace = 3 * time.Second
	// giveWayRounds bounds the looking again, since a value that is put back can itself beat a write on its way.
	giveWayRounds = 4
)

// lookAround refuses a node that is known to lack writes, and notes what it had beaten before the revert.
func (r *reversion) lookAround(ctx context.Context, roster []api.Member) error {
	status, err := r.node.Status(ctx)
	if err != nil {
		return err
	}
	if r.here = status.Node; status.Stale && r.yes {
		return api.Errorf(api.CodeUnavailable, "%s is stale, so it could undo good writes that it has not heard of. Name a depot that is current", r.here)
	}
	var away []string
	for _, m := range roster {
		if m.Name != r.here && !m.Removed {
			if r.hasOthers = true; !m.InTouch {
				away = append(away, m.Name)
			}
		}
	}
	if len(away) > 0 {
		r.notef("Out of touch: %q. What they have written to the same fields will lose to this. Once they are back, `tideline outcome %s overwrote` lists it.", away, r.here)
	}
	if r.yes && r.hasOthers {
		_, err = r.newlyBeaten(ctx)
	}
	return err
}

// newlyBeaten lists the values that have lost to this node's writes since the last call.
func (r *reversion) newlyBeaten(ctx context.Context) (values []api.OutcomeValue, _ error) {
	for v, err := range outcomeValues(ctx, r.call, api.OutcomeQuery{Node: r.here, Outcome: api.OutcomeOverwrote, Since: r.mistake.Since, Prefix: r.prefix}) {
		if err != nil {
			return nil, err
		}
		if !r.beaten[v.ID] {
			r.beaten[v.ID], values = true, append(values, v)
		}
	}
	return values, nil
}

// giveWay puts back the good writes that were on their way while the revert wrote, and lost to it.
func (r *reversion) giveWay(ctx context.Context) error {
	for round, wrote := 0, len(r.written) > 0; wrote && r.hasOthers && round < giveWayRounds; round++ {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(revertGrace):
		}
		values, err := r.newlyBeaten(ctx)
		if err != nil {
			return err
		}
		wrote = false
		for _, v := range values {
			putBack, err := r.giveWayTo(ctx, v)
			if err != nil {
				return err
			}
			wrote = wrote || putBack
		}
	}
	return nil
}

func (r *reversion) giveWayTo(ctx context.Context, v api.OutcomeValue) (wrote bool, _ error) {
	for r.written[v.Key] != nil {
		live, _, err := r.node.Get(ctx, v.Key)
		if api.CodeOf(err) == api.CodeNotFound {
			break
		} else if err != nil {
			return false, err
		}
		plan, after := r.written[v.Key].GiveWay(v, &live)
		if plan.Edit != nil {
			if _, err = r.node.Batch(ctx, []api.Edit{*plan.Edit}); api.CodeOf(err) == api.CodePreconditionFailed {
				continue
			} else if err != nil {
				return false, err
			}
		}
		r.written[v.Key] = after
		for _, step := range plan.Steps {
			err = errors.Join(err, r.print(v.Key, step))
		}
		return plan.Edit != nil, err
	}
	return false, nil
}
