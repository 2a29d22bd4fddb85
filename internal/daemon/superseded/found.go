package superseded

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// A node may find lists on its disk that nobody sent it: those of a backup, or of a folder
// that another depot used, or this one under another name. They all start as copies. One that
// proves to be this depot's own joins its list, and the swarm is told of the rest.

// inherit is for a node that starts on such a disk.
func (l *List) inherit(ctx context.Context) error {
	if s := l.current(); s.Owner != "" && s.Owner != l.cfg.Name {
		l.cfg.Log.Warn("this folder has another depot's list of superseded values, which becomes a copy", "owner", s.Owner)
		if err := l.disown(s); err != nil {
			return err
		}
	}
	held, err := l.copiesHeld()
	for _, id := range slices.Sorted(maps.Keys(held)) {
		if held[id].Owner == l.cfg.Name {
			err = errors.Join(err, l.adopt(ctx, id, held[id]))
		}
	}
	return err
}

// disown turns the folder's own list into a copy. After a crash it starts again, since the owner's name goes last.
func (l *List) disown(s state) error {
	for q := (request{Limit: maxExamined, Left: true}); s.Sent > 0; {
		a, err := l.page(ownPrefix, q)
		if err == nil {
			err = l.addCopies(s.ID, a.Values)
		}
		if err != nil {
			return err
		}
		if q.After = a.Next; a.Next == nil {
			break
		}
	}
	unsent, err := l.splitUnsent(s, l.addCopies)
	if err != nil {
		return err
	}
	held, err := l.copiesHeld()
	if s.Sent > 0 {
		held[s.ID] = progress{Owner: s.Owner, Kept: s.Sent, Until: s.Age + l.keepSteps(), WasOwn: true}
	}
	if unsent != "" {
		held[unsent] = progress{Owner: s.Owner, Kept: s.Serial, Until: s.Age + l.keepSteps(), WasOwn: true}
	}
	for id, p := range held {
		p.Found = true // the swarm knows of them under the other name, if at all
		err = errors.Join(err, l.putProgress(id, p))
	}
	if err != nil {
		return err
	}
	if err := errors.Join(l.deleteAll(serialPrefix), l.deleteAll(ownPrefix)); err != nil {
		return err
	}
	return l.change(durably, func(db *localdb.DB, _ *leveldb.Batch) error {
		l.state = state{Owner: l.cfg.Name, Age: s.Age, ID: newListID()}
		return db.Fail(l.rewriteSpool(db))
	})
}

// splitUnsent passes on the changes that no keeper has been sent, as an edition of their own, if there are values among them.
// As part of the present one they would never be fetched: its owner may have all that the keepers do, or have given those numbers to other values.
func (l *List) splitUnsent(s state, take func(id string, values []Value) error) (id string, err error) {
	if s.listed() <= s.Sent {
		return "", nil
	}
	id = newListID()
	for q := (request{To: s.Sent}); q.To < s.Serial && err == nil; {
		if q, err = l.changesAfter(q.To); err == nil && len(q.Values) > 0 {
			err = take(id, q.Values)
		}
	}
	return id, err
}

// adopt moves a copy's values to this depot's own list.
func (l *List) adopt(ctx context.Context, id string, p progress) error {
	// With no owner named, the request is about the copy even if the owner is this depot.
	if _, err := l.readAll(ctx, l.cfg.Name, edition{id: id}, l.takeBack); err != nil {
		return err
	}
	if p.Owner == l.cfg.Name {
		if err := l.alter(func(s *state) { s.absorb(id, p.Kept) }); err != nil {
			return err
		}
		return l.dropCopy(id)
	}
	return nil
}

// placeFound tells the swarm of the copies that were found. If one was the folder's own,
// and its owner has been removed, then this is that depot under a new name, and its reads go on showing those values.
func (l *List) placeFound(ctx context.Context, sv survey, held map[string]progress) (changed bool, err error) {
	news := map[string]*string{}
	placed := map[string]progress{}
	for id, p := range held {
		name := edition{owner: p.Owner, id: id}.setting(l.cfg.Name)
		if p.Found && (sv.settings[name] == "" || sv.serialOf(name) < p.Kept) {
			news[name] = serialText(p.Kept)
		}
		settled := p.WasOwn && sv.removed(p.Owner)
		if settled {
			err = errors.Join(err, l.adopt(ctx, id, p))
		} else if p.WasOwn && sv.inTouch(p.Owner) { // only its answer shows that it lives on, since the roster may be behind
			_, silence := l.askHolder(ctx, p.Owner, edition{owner: p.Owner, id: id}, request{Op: opCheck})
			settled = silence == nil
		}
		if p.Found || settled {
			p.Found, p.WasOwn = false, p.WasOwn && !settled
			placed[id] = p
		}
	}
	if err != nil || len(placed) == 0 {
		return false, err
	}
	if err := l.tell(news); err != nil {
		return false, err
	}
	return true, l.change(durably, func(db *localdb.DB, b *leveldb.Batch) error {
		for id, flags := range placed {
			p, err := readProgress(db, id) // its owner may have added to it meanwhile
			if err != nil {
				return err
			}
			p.Found, p.WasOwn = flags.Found, flags.WasOwn
			p.put(b, id)
		}
		return nil
	})
}
