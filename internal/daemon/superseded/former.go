package superseded

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// A removed depot that returns under a new name takes its values into its new list, and keeps a copy of the old.
// The old one stays, since operators look for the values there, and the folder may have been another depot's.
// So a value is in both, as the same change at the same place, and what settles it in one must settle it in the other.

// passing is how far this depot's own list has been gone through for one keeper of a removed depot's.
type passing struct {
	serial uint64
	shared bool // the two lists have had a value in common
	at     time.Time
}

// passOn tells the keepers of a removed depot's list which of its values have left this one's, and hears the same from them.
func (k *keeping) passOn(ctx context.Context, sv survey, e edition) (err error) {
	if !sv.removed(e.owner) {
		return nil
	}
	for _, keeper := range e.keepers {
		h := holding{e.id, keeper}
		p := k.passed[h]
		if sv.inTouch(keeper) {
			err = errors.Join(err, k.passTo(ctx, e, keeper, &p))
		} else {
			p.at = time.Time{} // it is asked as soon as it is back
		}
		k.passed[h] = p
	}
	return err
}

func (k *keeping) passTo(ctx context.Context, e edition, keeper string, p *passing) error {
	for p.serial < k.current().Serial {
		changes, err := k.changesAfter(p.serial)
		if err != nil {
			return err
		}
		settled, shared, err := k.inCommon(e.id, changes.Values)
		if err == nil && len(settled) > 0 {
			err = k.swapDiscards(ctx, e, keeper, settled)
		}
		if err != nil {
			return err
		}
		p.serial, p.shared = changes.To, p.shared || shared
	}
	if !p.shared || time.Since(p.at) < k.cfg.CopyEvery {
		return nil
	}
	err := k.swapDiscards(ctx, e, keeper, nil)
	if err == nil {
		p.at = time.Now()
	}
	return err
}

// inCommon looks for some of this depot's own records in a copy, and returns those found that say that a value has left.
func (l *List) inCommon(id string, own []Value) (settled []Value, shared bool, err error) {
	err = l.read(func(db *localdb.DB) error {
		for _, v := range own {
			r, found, err := find(db, copyPrefix+id+v.place())
			if err != nil {
				return err
			}
			if !found || !v.covers(r.Value) {
				continue
			}
			if shared = true; v.gone() {
				settled = append(settled, v)
			}
		}
		return nil
	})
	return settled, shared, err
}
