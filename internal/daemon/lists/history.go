package lists

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// outcomesWithin bounds the wait for other depots' lists.
const outcomesWithin = time.Second

// AddOutcomes gives each of one key's records, as it is shown, the quarantine entries that hold its values.
// It returns the nodes whose lists it could not read. A partial leaf can read none.
func (l *Lists) AddOutcomes(ctx context.Context, records []record.Record, shown []api.Record, isPartial bool) (unknown []string, err error) {
	key, byEdit, makers := records[0].Key, map[clock.Dot]int{}, []string{}
	for i, r := range records {
		byEdit[r.Edit], makers = i, append(makers, cmp.Or(r.Via, r.Node))
	}
	var mu sync.Mutex
	add := func(change clock.Dot, lost api.LostTo) {
		if i, ok := byEdit[change]; ok && !slices.Contains(shown[i].Lost, lost) {
			shown[i].Lost = append(shown[i].Lost, lost)
		}
	}
	_, err = l.Front.Read(func(v *view.View) error {
		return v.Examine(key, func(s *crdt.State) {
			for _, h := range s.Quarantine() {
				for _, r := range records {
					if h.Spans(r.Edit) {
						add(r.Edit, api.LostTo{ID: view.QuarantineID{Key: key, Incarnation: h.Incarnation, Writer: h.Writer, Apart: h.Apart}.String(), Reason: h.Reason.String()})
					}
				}
			}
			for _, c := range s.Conflicts() {
				if i, ok := byEdit[c.Dot]; ok {
					value := segment.Value{Key: key, Field: c.Path.Pointer(), Value: c.Value}
					add(c.Dot, api.LostTo{ID: ID{superseded(makers[i]), value.Place()}.String(), Reason: api.ReasonSuperseded})
				}
			}
		})
	})
	owners := slices.Compact(slices.Sorted(slices.Values(makers)))
	if err != nil || isPartial {
		return owners, err
	}
	ctx, cancel := context.WithTimeout(ctx, outcomesWithin)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(fetchAtOnce)
	for _, owner := range owners {
		for _, reason := range slices.DeleteFunc(slices.Clone(api.Reasons), func(reason string) bool { return !api.IsKeptAside(reason) }) {
			group.Go(func() error {
				values, err := l.listedOf(ctx, aside.List{Reason: reason, Owner: owner}, key)
				mu.Lock()
				defer mu.Unlock()
				for _, v := range values {
					add(v.Change, api.LostTo{ID: ID{v.List, v.Place}.String(), Reason: reason})
				}
				if err != nil && api.CodeOf(err) != api.CodeNotFound { // a leaf has no lists
					unknown = append(unknown, owner)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // none fails
	for i := range shown {
		slices.SortFunc(shown[i].Lost, func(a, b api.LostTo) int { return cmp.Compare(a.ID, b.ID) })
	}
	return slices.Compact(slices.Sorted(slices.Values(unknown))), nil
}

// listedOf returns a list's values of one key. They come before those of longer keys.
func (l *Lists) listedOf(ctx context.Context, list aside.List, key string) (values []aside.Listed, _ error) {
	for q := (aside.Query{Prefix: key, Limit: api.DefaultPageLimit, IfNamed: true}); ; {
		page, err := l.page(ctx, list, q)
		for _, v := range page.Values {
			if v.Key == key {
				v.List = list
				values = append(values, v)
			}
		}
		if q.After = page.Next; err != nil || page.Next == "" || page.Next.Key() != key {
			return values, err
		}
	}
}
