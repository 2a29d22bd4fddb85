package superseded

import (
	"context"
	"errors"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// A keeper that is cut off discards from its copy. The owner may not have missed it, and then sees no reason
// to visit. Or it may have found another keeper, and never visit again. So the keeper speaks first.

// handBack tells the owners of some copies, if they are in touch, what has been discarded from them.
func (l *List) handBack(ctx context.Context, sv survey, held map[string]progress) (err error) {
	for id, p := range held {
		if p.Owner != l.cfg.Name && sv.inTouch(p.Owner) {
			err = errors.Join(err, l.handBackTo(ctx, p.Owner, id))
		}
	}
	return err
}

// handBackTo forgets a discard only once the owner has it on disk.
func (l *List) handBackTo(ctx context.Context, owner, id string) error {
	for {
		discards, err := l.untoldDiscards(id)
		if err != nil || len(discards) == 0 {
			return err
		}
		if _, err := l.ask(ctx, owner, request{Op: opSettle, Values: discards}); err != nil {
			return err
		}
		if err := l.forgetDiscards(id, discards); err != nil {
			return err
		}
	}
}

// handBackFirst comes before a question to an owner, so that an operator is not shown what was discarded at this very depot.
// If it fails, the question is still put: it is better to list a value again than to refuse them all.
func (l *List) handBackFirst(ctx context.Context, owner string) {
	held, _ := l.copiesHeld()
	for id, p := range held {
		if p.Owner == owner {
			_ = l.handBackTo(ctx, owner, id)
		}
	}
}

// takeHandedBack keeps the records even if their values are not here, since a new disk may yet fetch those.
// Unlike [List.Add] it does not count them as listed, so no copy is taken to lack values for want of them.
func (l *List) takeHandedBack(discards []Value) error {
	var keys []string
	defer func() { l.conflictsChanged(keys...) }()
	defer l.wake()
	return l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
		for _, v := range discards {
			old, found, err := find(db, ownPrefix+v.place())
			if err != nil {
				return err
			}
			news := true
			if found {
				v, news = join(old.Value, v)
			}
			if news && v.gone() {
				l.putOwn(b, v, old)
				l.discarded.Store(l.state.Serial)
				keys = append(keys, v.Key)
			}
		}
		return nil
	})
}

// untoldDiscards returns a page of the discards from a copy that its owner is not known to have.
// It forgets none, since the message that carries them may be lost.
func (l *List) untoldDiscards(id string) (discards []Value, err error) {
	size := 0
	err = l.read(func(db *localdb.DB) error {
		return eachRecord(db, localdb.WithPrefix(discardPrefix+id), func(r record) bool {
			discards = append(discards, r.Value)
			size += r.size() + len(r.Left)
			return size < pageBytes
		})
	})
	return discards, err
}

// forgetDiscards is for those that the owner has on disk. A later one at the same place stays.
func (l *List) forgetDiscards(id string, told []Value) error {
	return l.change(lazily, func(db *localdb.DB, b *leveldb.Batch) error {
		for _, v := range told {
			key := discardPrefix + id + v.place()
			r, found, err := find(db, key)
			if err != nil {
				return err
			}
			if found && r.Change == v.Change {
				b.Delete([]byte(key))
			}
		}
		return nil
	})
}
