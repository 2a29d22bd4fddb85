package derived

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/replica/front"
)

// This file says who may start a feed, and ends them.

// A FeedLimit is how many feeds a node may have for a request to start no more. So no client can take all from those above it.
type FeedLimit int

const (
	// LimitedFeeds is for a token that is limited to prefixes, beneath which there is no end of others.
	LimitedFeeds FeedLimit = api.MaxFeeds - sparedFeeds
	// AdminsFeeds is for an admin.
	AdminsFeeds FeedLimit = api.MaxFeeds + sparedFeeds
)

type feedLimitKey struct{}

// WithFeedLimit gives a request a limit other than [api.MaxFeeds].
func WithFeedLimit(ctx context.Context, limit FeedLimit) context.Context {
	return context.WithValue(ctx, feedLimitKey{}, limit)
}

func mostFeeds(ctx context.Context) int {
	if limit, ok := ctx.Value(feedLimitKey{}).(FeedLimit); ok {
		return int(limit)
	}
	return api.MaxFeeds
}

// feed finds the feed that a cursor belongs to, or with no cursor makes one if need be.
func (ts *tables) feed(prefix string, since *cursor, most int) (*feed, error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	f := ts.feeds[prefix]
	if since != nil && (f == nil || f.id != since.feed) {
		for _, other := range ts.feeds {
			if other.id == since.feed {
				return nil, api.Errorf(api.CodeBadRequest, "this cursor was issued for another prefix")
			}
		}
		return nil, errGone
	}
	if f == nil {
		if len(ts.feeds) >= most {
			return nil, api.Errorf(api.CodeConflict, "this node keeps change feeds for %d prefixes already. One is dropped after %d days unread, or by an admin with `tideline changes --drop`", len(ts.feeds), cursorDays+1)
		}
		f = newFeed(ts, newID(), feedState{Prefix: prefix})
		ts.feeds[prefix] = f
	}
	return f, nil
}

// DropFeeds ends this node's feeds of a prefix and of those beneath it, with their cursors. It returns their prefixes.
func (t *Tables) DropFeeds(ctx context.Context, prefix string, dryRun bool) ([]string, error) {
	dropped, err := unlessHung(ctx, t.cfg.calls, func(ctx context.Context) (dropped []string, err error) {
		err = t.use(func(open *tables) error {
			if !dryRun && open.db.Forked() {
				return api.Errorf(api.CodeUnavailable, "%v", errFilesFailed)
			}
			for _, f := range open.allFeeds() {
				if !strings.HasPrefix(f.prefix, prefix) {
					continue
				}
				if !dryRun {
					if err := f.end(ctx); err != nil {
						return err
					}
				}
				dropped = append(dropped, f.prefix)
			}
			return nil
		})
		return dropped, err
	})
	slices.Sort(dropped)
	return dropped, front.Problem(err)
}

func (f *feed) end(ctx context.Context) error {
	release, err := f.takeTurn(ctx)
	if err != nil {
		return err
	}
	defer release()
	if f.retired {
		return nil
	}
	return f.retire()
}

// retire needs the turn.
func (f *feed) retire() error {
	f.retired, f.state.Leases = true, nil
	f.endBypass()
	f.tables.mu.Lock()
	delete(f.feeds, f.prefix)
	f.tables.mu.Unlock()
	return f.drop(&f.table)
}
