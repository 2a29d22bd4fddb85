package lists

import (
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// A lapsed value is all that one writer had in a document when a deadline took it, as a JSON object.

// These bound how long a page and a backup wait for the values that folds have dropped. Those usually take under a second.
const listWait, backupWait = 5 * time.Second, 30 * time.Second

// awaitListed is [lapsed.Keeper.Unlisted] for the node's view, once that has nobody or the wait is over. The view is stale if there may be others.
func (l *Lists) awaitListed(ctx context.Context, owner string, wait time.Duration) (unlisted []string, about api.View, err error) {
	type finding struct {
		owners []string
		sure   bool
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	began := time.Now()
	until(waiting, func() bool {
		if about, err = l.Front.Look(nil); err != nil {
			return true
		}
		var found finding
		number := about.Epoch.Number
		found, err = await(ctx, l, func(done func(finding, error)) {
			owners, sure := l.Lapsed.Unlisted(owner, number)
			done(finding{owners, sure}, nil)
		})
		unlisted, about.Stale = found.owners, about.Stale || !found.sure
		return err != nil || len(unlisted) == 0 && (found.sure || time.Since(began) >= listWait)
	})
	return unlisted, about, err
}

// checkListed refuses a list that lacks some of those values.
func (l *Lists) checkListed(ctx context.Context, list aside.List) (api.View, error) {
	owner := list.Owner
	switch list.Reason {
	case api.ReasonSpent:
		return l.Front.Look(nil)
	case api.ReasonSuperseded:
		owner = lapsed.BeatenOf(owner)
	case api.ReasonReleased:
		owner = lapsed.ReleasedOf(owner)
	}
	unlisted, about, err := l.awaitListed(ctx, owner, listWait)
	if len(unlisted) > 0 {
		err = api.Errorf(api.CodeUnavailable, "%s's %s values cannot be listed just now: some that an epoch has just taken are still on their way to the list", list.Owner, list.Reason)
	}
	return about, err
}

func describeLapsed(entry *api.QuarantineEntry, v *segment.Value) {
	details := lapsed.DetailsOf(v)
	entry.TTL, entry.Expired, entry.Final = api.TTLOf(details.TTL.Milliseconds()), details.Deadline, details.Final
}
