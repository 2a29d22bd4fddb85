package aside

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// announce tells [Node.Changed] of the values that other depots have added to the lists which this one's reads show.
// It leaves out what the node had at its start, what has only been merged, and what it has listed itself.
func (a *Aside) announce() {
	present := map[segment.ID]bool{}
	for _, l := range append(a.parts(a.Superseded()), a.parts(a.Own(api.ReasonReleased))...) {
		for _, e := range a.catalog.cached(l).segments {
			s := a.folder.Get(e.id)
			if present[e.id] = s != nil; s == nil || a.announced == nil || a.announced[e.id] || a.wasMade(e.id) || e.stage == merged {
				continue
			}
			a.run("tell watchers of values kept aside", func(context.Context) error {
				values, err := s.All()
				for i := range values {
					a.node.Changed(values[i].Key)
				}
				return err
			}, func(err error) { a.announced[e.id] = err == nil })
		}
	}
	a.announced = present
}
