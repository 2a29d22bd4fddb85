package front

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/roster"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// ClearLoss ends the alarm about a loss, on every node. Clearing one twice does no harm.
func (f *Front) ClearLoss(ctx context.Context, id string) error {
	_, err := f.Read(func(v *view.View) error {
		list, err := roster.Read(ctx, v)
		if err != nil {
			return err
		}
		for _, loss := range list.Losses() {
			if loss.ID() == id {
				_, err := f.store.WriteSystem(roster.LossPatch(loss.Member, loss.Writer, roster.Loss{Cleared: loss.Report.Round}))
				return err
			}
		}
		return api.Errorf(api.CodeNotFound, "this node knows of no loss with the id %q", id)
	})
	return err
}
