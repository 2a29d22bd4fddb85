package httpapi

import (
	"context"
	"net/url"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/daemon/derived"
	"github.com/tidewater-freight/tideline/internal/server/budget"
)

// maxRemembered bounds the keys that one live query remembers having sent.
const maxRemembered = 10_000

// perKeyBytes is what remembering a key takes, besides its text.
const perKeyBytes = 40

// selectorGrowth is about how many times as large a selector is once it is parsed.
const selectorGrowth = 32

// liveQuery is a watch with a selector. Its client must hear when a document stops
// matching, so the server has to know what the client holds. That is why the server
// sends the matching documents itself, at the start and after each reset: a client
// that ran the query on its own could hold a document that the server never saw match.
type liveQuery struct {
	search api.Search
	where  *selector.Selector
	// sent is the keys that the client holds. If there come to be too many it is nil,
	// and then the client is told of every changed document that does not match.
	sent map[string]struct{}
	// remembering pays for sent, as if each key were as long as the longest.
	remembering budget.Share
	longestKey  int
}

// parseLiveQuery returns nil if the watch has no selector.
func parseLiveQuery(params url.Values) (*liveQuery, error) {
	if !params.Has("where") {
		return nil, nil
	}
	text := []byte(params.Get("where"))
	where, err := selector.Parse(text)
	if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, "where: %v", err)
	}
	return &liveQuery{search: api.Search{Prefix: params.Get("prefix"), Where: text, Limit: api.MaxPageLimit}, where: where}, nil
}

func parseFields(params url.Values) (*selector.Projection, error) {
	if !params.Has("fields") {
		return nil, nil
	}
	fields, err := selector.ParseProjection(strings.Split(params.Get("fields"), ","))
	if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, "fields: %v", err)
	}
	return fields, nil
}

// judge reports whether a changed document matches, and whether the client must be told of it.
func (l *liveQuery) judge(ctx context.Context, doc api.Doc) (matches, tell bool, err error) {
	matches, err = derived.Match(ctx, l.where, doc)
	if err != nil || l.sent == nil {
		return matches, true, err
	}
	_, held := l.sent[doc.Key]
	l.longestKey = max(l.longestKey, len(doc.Key))
	switch {
	case !matches:
		delete(l.sent, doc.Key)
	case len(l.sent) < maxRemembered && l.remembering.Grow(len(l.sent)*(l.longestKey+perKeyBytes)) == nil:
		l.sent[doc.Key] = struct{}{}
	case !held:
		l.sent = nil
		l.remembering.Release()
	}
	return matches, matches || held, nil
}

// sendMatching sends all that a live query matches now, to a client that holds nothing.
func (f *eventStream) sendMatching(ctx context.Context) error {
	f.live.sent = map[string]struct{}{}
	for q := f.live.search; ; {
		page, err := f.backend.Query(ctx, q)
		if err != nil {
			return err
		}
		event := api.Event{ID: f.lastID}
		for _, doc := range page.Docs {
			event.Keys = append(event.Keys, strings.Clone(doc.Key))
		}
		// Nothing of the page is kept while the client is waited for.
		more := page.Next != nil
		if more {
			q.After = strings.Clone(*page.Next)
		}
		if err := f.sendWithDocs(ctx, event); err != nil || !more {
			return err
		}
	}
}
