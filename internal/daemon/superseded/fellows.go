package superseded

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// An owner tells its keepers what has been settled. While it is away, or once it has been removed, they must
// tell one another: one may have been away at a discard, or may have been restored from a backup.
// A backup may also bring back an edition that the owner has since replaced, so the keepers of all its editions are fellows.

// pairing is one of this depot's copies, and a fellow keeper's copy of the same owner's list.
type pairing struct {
	own    string
	theirs holding
}

// comparison is the fellow's [List.sumOfLeft] when this depot's copy was last made to agree with it.
type comparison struct {
	left uint64
	at   time.Time
}

// compareWithFellows asks each when it comes into touch, and then now and again.
func (k *keeping) compareWithFellows(ctx context.Context, sv survey, own edition) (err error) {
	for _, e := range append(sv.editionsOf(own.owner), k.namesakes(sv, own)...) {
		for _, fellow := range e.keepers {
			p := pairing{own.id, holding{e.id, fellow}}
			switch last := k.compared[p]; {
			case fellow == k.cfg.Name && e.id == own.id:
			case sv.inTouch(e.owner) || !sv.inTouch(fellow):
				k.compared[p] = comparison{left: last.left}
			case time.Since(last.at) >= k.cfg.CopyEvery:
				left, failure := k.compareWith(ctx, own.id, e, fellow, last.left)
				if err = errors.Join(err, failure); failure == nil {
					k.compared[p] = comparison{left, time.Now()}
				}
			}
		}
	}
	return err
}

// namesakes returns the lists that may be a removed depot's under another name, each with one keeper to ask.
// Nothing says which they are, and once that name has been removed too, no owner is left to pass on what is settled.
func (k *keeping) namesakes(sv survey, own edition) (others []edition) {
	if !sv.removed(own.owner) {
		return nil
	}
	for _, e := range sv.editions {
		if near := k.nearestFirst(sv, e.keepers); e.owner != own.owner && sv.removed(e.owner) && len(near) > 0 {
			e.keepers = near[:1]
			others = append(others, e)
		}
	}
	return others
}

// compareWith fetches a fellow's records of the values that have left, unless it can have none that are news to a copy.
func (k *keeping) compareWith(ctx context.Context, id string, e edition, fellow string, last uint64) (uint64, error) {
	own, err := k.sumOfLeft(id)
	if err != nil {
		return last, err
	}
	a, err := k.askHolder(ctx, fellow, e, request{Op: opCheck, Left: true})
	if err != nil || a.Discards == 0 || a.Discards == own || a.Discards == last {
		return a.Discards, err
	}
	_, err = k.readPages(ctx, fellow, e, request{Left: true, OnlyLeft: true}, func(left []Value) error { return k.settle(id, left) })
	return a.Discards, err
}

// sumOfLeft sums up a copy's records of the values that have left. It is zero if there are none.
// It reads the whole copy, so the answer is kept until that changes.
func (l *List) sumOfLeft(id string) (uint64, error) {
	l.writing.Lock()
	once := l.leftSums[id]
	if once == nil {
		once = sync.OnceValues(func() (sum uint64, err error) {
			err = l.read(func(db *localdb.DB) error {
				return eachRecord(db, localdb.WithPrefix(copyPrefix+id), func(r record) bool {
					if r.gone() {
						sum += xxh3.HashString(r.place() + r.Change)
					}
					return true
				})
			})
			return sum, err
		})
		if l.leftSums == nil {
			l.leftSums = map[string]func() (uint64, error){}
		}
		l.leftSums[id] = once
	}
	l.writing.Unlock()
	sum, err := once()
	if err != nil {
		l.writing.Lock()
		defer l.writing.Unlock()
		delete(l.leftSums, id)
	}
	return sum, err
}
