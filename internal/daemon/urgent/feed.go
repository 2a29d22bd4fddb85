package urgent

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/share"
	"github.com/tidewater-freight/tideline/internal/daemon/node"
)

// feedWait is several round trips of a geostationary link.
const feedWait = 5 * time.Second

// laneWrites has, for each urgent prefix, the lane's writes as of the last that it answered there.
type laneWrites struct {
	mu       sync.Mutex
	byPrefix map[string]*node.Writes
}

// note takes the "change" of an answer too, if there is one, since another node may have made that for the lane.
func (w *laneWrites) note(lane *node.Node, change string, prefixes []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, prefix := range prefixes {
		w.byPrefix[prefix] = lane.Writes().With(w.byPrefix[prefix], change)
	}
}

// formerPrefixes stands for those that the lane had before a change, which may be unknown. So every feed meets it.
const formerPrefixes = ""

// begin takes the lane's earlier runs to have written under every prefix.
func (w *laneWrites) begin(s *state) {
	w.mu.Lock()
	defer w.mu.Unlock()
	earlier := s.lane.EarlierWrites()
	for _, prefix := range s.served {
		w.byPrefix[prefix] = earlier
	}
	if s.changing {
		w.byPrefix[formerPrefixes] = earlier
	}
}

// handedOver says that the bulk has the writes under those.
func (w *laneWrites) handedOver() {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.byPrefix, formerPrefixes)
}

// under returns those that a feed of a prefix must have.
func (w *laneWrites) under(prefix string) (needed []*node.Writes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, urgent := range slices.Sorted(maps.Keys(w.byPrefix)) {
		if (share.Prefixes{urgent}).Meets(prefix) {
			needed = append(needed, w.byPrefix[urgent])
		}
	}
	return needed
}

// wrote must come between a write of some keys and its answer.
func (l *Leaf) wrote(change string, keys ...string) {
	s := l.state.Load()
	written := slices.DeleteFunc(slices.Clone(s.served), func(prefix string) bool {
		return !slices.ContainsFunc(keys, func(key string) bool { return strings.HasPrefix(key, prefix) })
	})
	if len(written) > 0 {
		l.written.note(s.lane, change, written)
	}
}

// Changes is [node.Node.Changes]. A feed with both kinds of key is the bulk's alone, since only one view has each batch whole.
// So it ends only once the leaf's urgent writes have come back there. Until then it passes on the other changes.
func (l *Leaf) Changes(ctx context.Context, q api.Query) (api.Changes, error) {
	n, err := l.nodeFor(q.Prefix)
	if err != nil {
		return api.Changes{}, err
	} else if n != l.Node {
		return n.Changes(ctx, q)
	}
	others, urgent := l.Writes(), l.written.under(q.Prefix)
	lacking := l.AwaitWithinBudget(ctx, urgent, feedWait)
	page, err := n.Changes(ctx, q)
	switch {
	case err != nil || page.More:
	case lacking != nil && len(page.Changes) == 0 && q.After != "":
		err = api.Errorf(api.CodeUnavailable, "this feed lacks writes under the leaf's urgent prefixes until they have come back from its upstream. "+
			"It has given all its other changes. Ask again with the same cursor, or follow an urgent prefix by itself")
	default: // a write of the other kind may have followed an urgent one meanwhile
		page.More = lacking != nil || !slices.Equal(urgent, l.written.under(q.Prefix)) && !others.Include(l.Writes())
	}
	return page, err
}

// DropFeeds is [node.Node.DropFeeds], at the bulk and at the lane.
func (l *Leaf) DropFeeds(ctx context.Context, prefix string, dryRun bool) ([]string, error) {
	dropped, err := l.Node.DropFeeds(ctx, prefix, dryRun)
	if lane := l.state.Load().lane; err == nil && lane != nil {
		var urgent []string
		urgent, err = lane.DropFeeds(ctx, prefix, dryRun)
		dropped = slices.Compact(slices.Sorted(slices.Values(append(dropped, urgent...))))
	}
	return dropped, err
}
