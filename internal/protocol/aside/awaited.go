package aside

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// Awaited names the drafts of a list for which [Aside.Kept] waits. It may be called on any goroutine.
func (a *Aside) Awaited(l List) (ids []string) {
	for id, list := range a.awaited.Range {
		if list == l {
			ids = append(ids, id.(segment.ID).String())
		}
	}
	slices.Sort(ids)
	return ids
}

// Await takes those up after a restart, so that [Aside.Kept] and [Aside.Lost] go on as if this start had added them. It is called off the loop.
func (a *Aside) Await(l List, ids []string) error {
	if _, err := a.catalog.get(l); err != nil {
		return err
	}
	for _, text := range ids {
		id, _ := segment.ParseID(text) // one that is malformed counts as lost
		a.made.Store(id, true)
		a.awaited.Store(id, l)
	}
	return nil
}
