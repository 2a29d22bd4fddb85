package aside

import (
	"context"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Named is a segment that a view's catalog names. A backup of the view needs them all.
type Named struct {
	List List
	ID   segment.ID
	// Needed says that the backup is short without it.
	Needed bool
}

// NamedIn lists a view's segments. It also names the owners whose lists lack values that
// are still in the old format. It may be called on any goroutine.
func (a *Aside) NamedIn(ctx context.Context, v *view.View) (named []Named, short []string, err error) {
	var then catalog
	then.init()
	keys, err := scanKeys(ctx, v, listPrefix)
	if err == nil {
		err = then.read(v, append(keys, editionsKey), 1)
	}
	for _, r := range then.all() {
		for _, e := range r.segments {
			if e.stage != merged {
				named = append(named, Named{r.List, e.id, e.isOwed() || e.stage == unshared && r.Owner == a.name && a.has(e.id)})
			}
		}
	}
	for _, owner := range then.ownersOfEditions() {
		if len(then.uncarried(then.cached(List{api.ReasonSuperseded, owner}))) > 0 {
			short = append(short, owner)
		}
	}
	if a.incomplete.Load() != nil {
		short = append(short, a.name)
	}
	return named, short, err
}

// Fetch gets a segment's bytes from this disk, or else from any holder.
func (a *Aside) Fetch(n Named, done func([]byte, error)) {
	a.noteMembers()
	d := &download{id: n.ID}
	var try func(depots []string, why error)
	try = func(depots []string, why error) {
		if why == nil || len(depots) == 0 {
			done(d.blob, why)
			return
		}
		a.pull(depots[0], d, func(err error) { try(depots[1:], err) })
	}
	a.promptly(func(ctx context.Context) (err error) {
		if a.sizeOf(n.ID) > 0 {
			d.blob, err = a.readSegment(n.ID)
			return err
		}
		return errors.Join(errShort, a.catalog.refreshAll(ctx))
	}, func(err error) {
		try(slices.DeleteFunc(a.inTouch(a.catalog.cached(n.List)), func(name string) bool { return name == a.name }), err)
	})
}
