package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/client"
)

// A crane is held while its document under this prefix exists.
const holds = "hold/"

// depot is the application: one depot's software, talking to its own node.
type depot struct {
	name string
	node *client.Client
}

// reserve asks for one of a depot's own cranes. That depot is its home, so yes and no are both final.
func (d depot) reserve(ctx context.Context, owner, crane, ship string) (answer string, err error) {
	key := api.ZonePrefix(owner) + holds + crane
	_, err = d.node.Put(ctx, key, map[string]string{"depot": d.name, "ship": ship}, client.IfAbsent(), client.TTL(time.Hour))
	switch api.CodeOf(err) {
	case api.CodePreconditionFailed:
		return "no", nil
	case api.CodeHomeUnreachable:
		return "its home is out of touch", nil
	}
	return "yes", err
}

// hold claims a floating crane, which has no home, and reports false if this depot can see that it is taken.
// True is provisional: a depot that is out of reach may be claiming it too.
func (d depot) hold(ctx context.Context, crane, ship string) (bool, error) {
	_, err := d.node.Put(ctx, holds+crane, map[string]string{"depot": d.name, "ship": ship}, client.IfAbsent())
	if api.CodeOf(err) == api.CodePreconditionFailed {
		return false, nil
	}
	return err == nil, err
}

// describe says who has a crane, and how sure that is.
func (d depot) describe(ctx context.Context, crane string) (string, error) {
	doc, view, err := d.node.Get(ctx, holds+crane)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s final=%t stale=%t quarantined=%d", doc.Doc, doc.Final, view.Stale, len(doc.Quarantined)), nil
}

// watchLosses calls lost for each of this depot's claims that a rival has beaten,
// perhaps more than once. It runs until ctx ends, and calls ready once it has begun.
func (d depot) watchLosses(ctx context.Context, ready func(), lost func(api.QuarantineEntry)) error {
	for event, err := range d.node.Watch(ctx, client.WatchOptions{Prefix: holds, Docs: true}) {
		if err != nil {
			return err
		}
		switch event.Type {
		case api.EventReady:
			ready()
			fallthrough
		case api.EventReset: // anything may have happened
			err = d.findLosses(ctx, "", lost)
		case api.EventChange:
			for _, doc := range event.Docs {
				if len(doc.Quarantined) > 0 {
					err = errors.Join(err, d.findLosses(ctx, doc.Key, lost))
				}
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findLosses looks at one key, or with "" at all. A hold that another depot took for expired is lost too.
func (d depot) findLosses(ctx context.Context, key string, lost func(api.QuarantineEntry)) error {
	for q := (api.Query{Prefix: cmp.Or(key, holds)}); ; {
		page, err := d.node.QuarantinePage(ctx, q)
		for _, entry := range page.Entries {
			beaten := entry.Reason == api.ReasonLostClaim || entry.Reason == api.ReasonExpired
			if beaten && entry.Node == d.name && (key == "" || entry.Key == key) {
				lost(entry)
			}
		}
		if err != nil || page.Next == nil {
			return err
		}
		q.After = *page.Next
	}
}
