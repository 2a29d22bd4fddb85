package superseded

import (
	"context"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// An owner tells its keepers what has been settled. While it is away, or once it has been removed, they must
// tell one another: one may have been away at a discard, or may have been restored from a backup.

// comparison is what a fellow keeper last said of its copy, once this depot's had been made to agree.
type comparison struct {
	kept, discards uint64
	at             time.Time
}

// compareWithFellows asks each when it comes into touch, and then now and again.
func (k *keeping) compareWithFellows(ctx context.Context, sv survey, e edition, p progress) (err error) {
	for _, fellow := range e.keepers {
		h := holding{e.id, fellow}
		switch last := k.compared[h]; {
		case fellow == k.cfg.Name:
		case sv.inTouch(e.owner) || !sv.inTouch(fellow):
			k.compared[h] = comparison{kept: last.kept, discards: last.discards}
		case time.Since(last.at) >= k.cfg.CopyEvery:
			now, failure := k.compareWith(ctx, e, fellow, p, last)
			if err = errors.Join(err, failure); failure == nil {
				k.compared[h] = now
			}
		}
	}
	return err
}

// compareWith fetches a fellow's records of the values that have left, unless it can have none that are news.
func (k *keeping) compareWith(ctx context.Context, e edition, fellow string, p progress, last comparison) (comparison, error) {
	own, err := k.discardsOf(e.id)
	if err != nil {
		return last, err
	}
	a, err := k.askHolder(ctx, fellow, e, request{Op: opCheck, Left: true})
	now := comparison{a.Kept, a.Discards, time.Now()}
	if err != nil || a.Kept <= max(p.Kept, last.kept) && (a.Discards == 0 || a.Discards == own || a.Discards == last.discards) {
		return now, err
	}
	_, err = k.readPages(ctx, fellow, e, request{Left: true, OnlyLeft: true}, func(left []Value) error { return k.settle(e.id, left) })
	return now, err
}

// discardsOf sums up the discards from a copy that its owner has not been told of. It is zero if there are none.
func (l *List) discardsOf(id string) (sum uint64, err error) {
	err = l.read(func(db *localdb.DB) error {
		return eachRecord(db, localdb.WithPrefix(discardPrefix+id), func(r record) bool {
			sum += xxh3.HashString(r.place() + r.Change)
			return true
		})
	})
	return sum, err
}
