package urgent

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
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
