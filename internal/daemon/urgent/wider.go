package urgent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/derived"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

// tellWiderWatches names the lane's changes in the bulk's hub, until ctx ends. A watch of both kinds of key is the bulk's, and reads urgent ones from the lane.
//
// The lane's hub is reset at each epoch. To pass that on would have every client and index read all the bulk's keys again, so the lane's are compared instead.
func (l *Leaf) tellWiderWatches(ctx context.Context, lane *node.Node) {
	watcher, _, _ := lane.Watch().Subscribe("", "") // it fails only if there are thousands
	defer watcher.Close()
	versions, wasReset := map[string]string{}, true
	for {
		switch event, _ := watcher.Poll(); event.Type {
		case api.EventReset:
			wasReset = true
		default:
			l.Watch().Publish(slices.Values(event.Keys))
			for _, key := range event.Keys {
				versions[key] = ""
			}
		}
		if wasReset {
			if now, err := versionsAt(ctx, lane); err == nil {
				l.Watch().Publish(slices.Values(differing(versions, now)))
				versions, wasReset = now, false
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-watcher.Woken():
		case <-time.After(time.Second):
		}
	}
}

// versionsAt says of each key all that a watch would.
func versionsAt(ctx context.Context, n *node.Node) (map[string]string, error) {
	versions := map[string]string{}
	for after := new(""); after != nil; {
		page, err := n.Scan(ctx, api.Query{After: *after, Limit: api.MaxPageLimit})
		if err != nil {
			return nil, err
		}
		for _, doc := range page.Docs {
			versions[doc.Key] = fmt.Sprint(doc.Version, len(doc.Conflicts), doc.Quarantined, doc.Expires)
		}
		after = page.Next
	}
	return versions, nil
}

func differing(before, after map[string]string) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	return slices.DeleteFunc(keys, func(key string) bool { return before[key] == after[key] && after[key] != "" })
}

// Changes is [node.Node.Changes].
func (l *Leaf) Changes(ctx context.Context, q api.Query) (api.Changes, error) {
	switch s := l.state.Load(); {
	case !s.prefixes.Meets(q.Prefix):
		return l.Node.Changes(ctx, q)
	case s.served.Has(q.Prefix):
		return s.lane.Changes(ctx, q)
	case s.changing:
		return api.Changes{}, errChanging
	default:
		return l.changesOfBoth(ctx, s, q)
	}
}

// changesOfBoth follows a feed at each node, in turn, so that each page is of one view. Its cursor has a hash of the
// urgent prefixes that it meets, whose turn it is, and the two nodes' cursors.
func (l *Leaf) changesOfBoth(ctx context.Context, s *state, q api.Query) (page api.Changes, err error) {
	const division, turn, atLane, atBulk, lanes, bulks = 0, 1, 2, 3, "u", "o"
	met := slices.DeleteFunc(slices.Clone(s.prefixes), func(prefix string) bool { return !strings.HasPrefix(prefix, q.Prefix) })
	cursor := []string{division: fmt.Sprintf("%x", xxh3.HashString(fmt.Sprintf("%q", met))), turn: lanes, atBulk: ""}
	if given := strings.Split(q.After, derived.CursorJoint); len(given) == len(cursor) && given[division] == cursor[division] {
		cursor = given
	} else if q.After != "" {
		return page, derived.RefuseCursor(q.After)
	}
	if cursor[turn] == lanes {
		q.After = cursor[atLane]
		if page, err = s.lane.Changes(ctx, q); err != nil {
			return page, err
		}
		if cursor[atLane] = page.Next; !page.More {
			cursor[turn] = bulks
		}
	} else if page.View, err = s.lane.Look(nil); err != nil {
		return page, err
	}
	if page.More = page.More || len(page.Changes) > 0; !page.More {
		stale := page.Stale
		q.After = cursor[atBulk]
		if page, err = l.Node.Changes(ctx, q); err != nil {
			return page, err
		}
		page.Changes = slices.DeleteFunc(page.Changes, func(c api.Change) bool { return s.prefixes.Has(c.Key) })
		cursor[atBulk], cursor[turn], page.Stale = page.Next, lanes, page.Stale || stale
	}
	page.Next = strings.Join(cursor, derived.CursorJoint)
	return page, nil
}
