package cli

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/cli/revert"
)

const (
	// revertGrace is how long writes that are on their way from other depots are given to arrive.
	revertGrace = 3 * time.Second
	// giveWayRounds bounds the looking again, since a value that is put back can itself beat a write on its way.
	giveWayRounds = 4
)

// lookAround refuses a node that is known to lack writes, and reads what has lost to the mistake, or to this node.
func (r *reversion) lookAround(ctx context.Context, roster []api.Member) error {
	status, err := r.node.Status(ctx)
	if err != nil {
		return err
	}
	if r.here, r.began = status.Node, status.Epoch.Number; status.Stale && r.yes {
		return api.Errorf(api.CodeUnavailable, "%s is stale, so it could undo good writes that it has not heard of. Name a depot that is current", r.here)
	}
	if away := outOfTouch(roster, r.here); len(away) > 0 {
		r.notef("Out of touch: %q. What they have written to the same fields will lose to this. Once they are back, `tideline outcome %s overwrote` lists it.", away, r.here)
	}
	return r.readSuperseded(ctx)
}

func outOfTouch(roster []api.Member, here string) (away []string) {
	for _, m := range roster {
		if m.Name != here && !m.Removed && !m.InTouch {
			away = append(away, m.Name)
		}
	}
	return away
}

// readSuperseded keeps the conflicts too, since they may move to a list before their document is read.
func (r *reversion) readSuperseded(ctx context.Context) error {
	r.superseded = map[string][]api.OutcomeValue{}
	for _, winner := range slices.Compact([]string{r.mistake.Node, r.here}) {
		for v, err := range outcomeValues(ctx, r.call, api.OutcomeQuery{Node: winner, Outcome: api.OutcomeOverwrote, Prefix: r.prefix}) {
			if err != nil {
				return err
			}
			r.superseded[v.Key] = append(r.superseded[v.Key], v)
		}
	}
	return nil
}

// giveWay puts back the good writes that were on their way while the revert wrote, and lost to it.
func (r *reversion) giveWay(ctx context.Context) error {
	for round, wrote := 0, len(r.written) > 0; wrote && round < giveWayRounds; round++ {
		time.Sleep(revertGrace)
		if err := r.readSuperseded(ctx); err != nil {
			return err
		}
		wrote = false
		for keys := range slices.Chunk(slices.Sorted(maps.Keys(r.written)), revertRound) {
			some, err := r.giveWayIn(ctx, keys)
			if err != nil {
				return err
			}
			wrote = wrote || some
		}
	}
	if len(r.written) == 0 {
		return nil
	}
	status, err := r.node.Status(ctx)
	if err == nil && status.Epoch.Number != r.began {
		r.notef("An epoch passed meanwhile. If a removal of a restored field was on its way before that, the epoch has forgotten it, and the field is back.")
	}
	return err
}

func (r *reversion) giveWayIn(ctx context.Context, keys []string) (wrote bool, _ error) {
	plans := make([]revert.Plan, len(keys))
	var writers errgroup.Group
	writers.SetLimit(revertWriters)
	for i, key := range keys {
		writers.Go(func() (err error) {
			plans[i], err = r.giveWayAt(ctx, key)
			return err
		})
	}
	failure := writers.Wait()
	for i, plan := range plans {
		r.written[keys[i]], wrote = plan.Written, wrote || plan.Edit != nil
		if err := r.print(keys[i], plan.Steps...); err != nil {
			return wrote, err
		}
	}
	return wrote, failure
}

func (r *reversion) giveWayAt(ctx context.Context, key string) (plan revert.Plan, _ error) {
	for range giveWayRounds {
		page, err := r.node.ScanPage(ctx, api.Query{Prefix: key, Limit: 1, Authors: true})
		if err != nil || len(page.Docs) == 0 || page.Docs[0].Key != key {
			return revert.Plan{}, err
		}
		live, err := r.live(&page.Docs[0])
		if err != nil {
			return revert.Plan{}, err
		}
		if plan = r.written[key].GiveWay(live); plan.Edit == nil {
			return plan, nil
		}
		if _, err = r.node.Batch(ctx, []api.Edit{*plan.Edit}); err == nil {
			return plan, nil
		} else if !concernsOneDocument(err) {
			return revert.Plan{}, err
		}
	}
	for i := range plan.Steps {
		plan.Steps[i].Action, plan.Steps[i].Why = revert.Unsure, "another depot's write of it lost meanwhile, and could not be made again"
	}
	return revert.Plan{Steps: plan.Steps}, nil
}
