package aside

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// The old release's copies of a list stop at its owner's upgrade, and it reads those while the owner is away. Package oldlist
// tells it of settled values by notices. Once the list has changed in any other way, the copies are declared outdated.

// LaterEdition is the id of an edition that stands for a list as it now is, and that only its owner keeps.
// The old release reads every edition of an absent depot's list or none, so it then refuses the list.
func (l List) LaterEdition() string { return l.Tag() } // which is as long as that release needs

// hasOldCopies reports whether the old release would take some copies of a list for whole.
func (c *catalog) hasOldCopies(l List) bool {
	editions := c.editionsOf(l)
	return len(editions) > 0 && !slices.Contains(editions, Edition{ID: l.LaterEdition()})
}

// Outdate declares that edition, for a list whose owner has been upgraded. It is called off the loop.
func (a *Aside) Outdate(l List) error {
	if _, err := a.catalog.get(l); err != nil || !a.catalog.hasOldCopies(l) {
		return err
	}
	return a.tellOfKeeper(l, Edition{ID: l.LaterEdition()}, l.Owner)
}

func (a *Aside) tellOfKeeper(l List, e Edition, keeper string) error {
	patch, _ := json.Marshal(map[string]string{l.Owner + " " + e.ID + " " + keeper: strconv.FormatUint(e.Serial, 10)}) // strings always encode
	_, err := a.node.Store.WriteSystem(editionsKey, patch)
	return err
}

// needsItsMarks reports that notices may still have to be made from them, which a tombstone is too little for.
func (a *Aside) needsItsMarks(l List) bool {
	return l.Owner == a.name && a.catalog.hasOldCopies(l) && a.isUpgrading()
}

func (a *Aside) isUpgrading() bool {
	return slices.ContainsFunc(a.members, func(m Member) bool { return m.Old && !m.Removed })
}

// Untold returns this depot's superseded values that have a mark, and that old copies may still show. It leaves out those in told.
// It also returns all the marks' serials. It is called off the loop.
func (a *Aside) Untold(ctx context.Context, told map[segment.Serial]bool) (values []Listed, marked map[segment.Serial]bool, err error) {
	r, err := a.catalog.get(a.Superseded())
	if err != nil || !a.catalog.hasOldCopies(r.List) {
		return nil, nil, err
	}
	marks, err := a.marksOf(ctx, r.List)
	marked, anyNew := map[segment.Serial]bool{}, false
	for _, mark := range marks {
		if serial, ok := serialOfMark(mark); ok {
			marked[serial], anyNew = true, anyNew || !told[serial]
		}
	}
	segments := a.sourceOf(r).segments
	for i := 0; i < len(segments) && anyNew && err == nil; i++ {
		var all []segment.Value
		all, err = segments[i].All()
		for _, v := range all {
			if serial := v.Serial(); marked[serial] && !told[serial] {
				values = append(values, Listed{v, r.List, v.Place()})
			}
		}
	}
	return values, marked, err
}

// HoldsSuperseded reports whether this disk has any depot's. It may be called on any goroutine.
func (a *Aside) HoldsSuperseded() bool {
	return slices.ContainsFunc(a.catalog.all(), func(r *record) bool {
		return r.Reason == api.ReasonSuperseded && (a.hasAny(r) || slices.ContainsFunc(r.standby, a.has))
	})
}
