package superseded

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
)

// keepersGroup is the swarm's settings that say where the copies are. A setting is
// named by a list's owner and the copy's id, and its value is the keeper's name. So a
// depot with a new disk finds its old list, and so does an operator while it is away.
const keepersGroup = "keepers"

// listCopy is one copy of a depot's list.
type listCopy struct{ id, keeper string }

func settingName(owner, id string) string { return owner + " " + id }

func (l *List) copiesOf(owner string) (copies []listCopy, err error) {
	settings, err := l.node.Front.Settings(keepersGroup)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if id, ok := strings.CutPrefix(name, settingName(owner, "")); ok {
			copies = append(copies, listCopy{id: id, keeper: settings[name]})
		}
	}
	return copies, err
}

// keeperVisits is what is remembered from one visit to the next.
type keeperVisits struct {
	failures int  // in a row
	checked  bool // a keeper has confirmed, since the node started, that it has nothing more
}

// visit fetches back whatever an earlier disk had listed, and brings the keeper's copy up to date.
func (k *keeperVisits) visit(ctx context.Context, l *List) error {
	if l.node.Rejoining(ctx) {
		return nil // its link has more urgent work
	}
	copies, err := l.copiesOf(l.cfg.Name)
	if err != nil || len(copies) == 0 && l.current().Serial == 0 {
		return err
	}
	members, err := l.node.Members(ctx)
	if err != nil {
		return err
	}
	unfetched := l.fetchBackAll(ctx)
	if err := k.choose(l, members); err != nil || l.current().Keeper == "" {
		return errors.Join(unfetched, err)
	}
	level, err := l.sendToKeeper(ctx)
	k.failures++
	if level {
		k.failures = 0
		k.checked = true
		err = l.announce()
	}
	return errors.Join(unfetched, err)
}

func inTouch(members []api.Member, name string) bool {
	return slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == name && m.InTouch && !m.Removed })
}

// choose finds a keeper if there is none, or if the present one has failed for too long.
// It ranks depots by a hash of their name with ours, which spreads the lists evenly.
func (k *keeperVisits) choose(l *List, members []api.Member) error {
	present := l.current().Keeper
	if present != "" && k.failures < keeperPatience {
		return nil
	}
	candidates := slices.DeleteFunc(slices.Clone(members), func(m api.Member) bool {
		return m.Name == l.cfg.Name || m.Name == present || !m.InTouch || m.Removed
	})
	if len(candidates) == 0 {
		return nil
	}
	// The present keeper's name is part of the hash, so that two that both fail do not take turns for ever.
	rank := func(m api.Member) uint64 { return xxh3.HashString(l.cfg.Name + " " + present + " " + m.Name) }
	chosen := slices.MinFunc(candidates, func(a, b api.Member) int { return cmp.Compare(rank(a), rank(b)) })
	k.failures = 0
	return l.alter(func(s *state) {
		if k.checked || s.Keeper == "" {
			s.Absorbed = append(slices.Clip(s.Absorbed), s.ID)
		} else {
			unchecked := map[string]uint64{s.ID: s.Sent}
			maps.Copy(unchecked, s.Unchecked)
			s.Unchecked = unchecked
		}
		s.renew()
		s.Keeper = chosen.Name
	})
}

// fetchBackAll completes this depot's list from the copies that an earlier disk left.
func (l *List) fetchBackAll(ctx context.Context) error {
	l.fetching.Lock()
	defer l.fetching.Unlock()
	copies, err := l.copiesOf(l.cfg.Name)
	s := l.current()
	copies = slices.DeleteFunc(copies, func(c listCopy) bool { return c.id == s.ID || slices.Contains(s.Absorbed, c.id) })
	if err != nil || len(copies) == 0 {
		return err
	}
	members, err := l.node.Members(ctx)
	for _, c := range copies {
		sent, unchecked := s.Unchecked[c.id]
		switch {
		case unchecked && inTouch(members, c.keeper):
			err = errors.Join(err, l.check(ctx, c, sent))
		case unchecked: // after most restarts nothing is missing, so the list is served meanwhile
		case inTouch(members, c.keeper):
			err = errors.Join(err, l.fetchBack(ctx, c))
		case slices.ContainsFunc(members, func(m api.Member) bool { return m.Name == c.keeper && !m.Removed }):
			err = errors.Join(err, api.Errorf(api.CodeUnavailable, "%s has yet to fetch its superseded values back from %s, which is offline", l.cfg.Name, c.keeper))
		}
	}
	return err
}

// check fetches a copy back only if it goes further than this list knows of.
func (l *List) check(ctx context.Context, c listCopy, sent uint64) error {
	a, err := l.ask(ctx, c.keeper, request{Op: opKeep, Copy: c.id})
	if err != nil {
		return err
	}
	l.Forget(a.Values)
	if a.Kept > sent {
		return l.fetchBack(ctx, c)
	}
	return l.absorb(c)
}

func (l *List) absorb(c listCopy) error {
	return l.alter(func(s *state) {
		s.Absorbed = append(slices.Clip(s.Absorbed), c.id)
		s.Unchecked = maps.Clone(s.Unchecked)
		delete(s.Unchecked, c.id)
	})
}

// fetchBack adds a copy's values to this depot's list.
func (l *List) fetchBack(ctx context.Context, c listCopy) error {
	for q := (request{Op: opPage, Copy: c.id, Limit: maxExamined}); ; {
		a, err := l.ask(ctx, c.keeper, q)
		if err == nil {
			err = l.Add(a.Values)
		}
		if err != nil {
			return err
		}
		var keys []string
		for _, v := range a.Values {
			keys = append(keys, v.Key)
		}
		l.conflictsChanged(keys...)
		if a.Next == nil {
			return l.absorb(c)
		}
		q.After = a.Next
	}
}

// sendToKeeper sends what the keeper lacks, and reports whether it then has everything.
func (l *List) sendToKeeper(ctx context.Context) (level bool, err error) {
	s := l.current()
	// The first request carries nothing, and learns how far the copy goes. The keeper may have lost its disk.
	for q := (request{Op: opKeep, Copy: s.ID}); ; {
		a, err := l.ask(ctx, s.Keeper, q)
		l.Forget(a.Values) // an operator discarded these from the copy, while this depot was away
		switch {
		case err != nil:
			return false, err
		case a.Kept > l.current().Sent:
			// This disk was put back from an older copy, so the keeper has values that it lacks.
			// Under a new id, the next visit fetches them back.
			return false, l.alter((*state).renew)
		case a.Kept >= s.Serial:
			return true, nil
		}
		q, err = l.changesAfter(a.Kept)
		if err != nil {
			return false, err
		}
		q.Copy = s.ID
		if err := l.alter(func(s *state) { s.Sent = max(s.Sent, q.To) }); err != nil {
			return false, err
		}
	}
}

// changesAfter returns a request with the first page of the changes beyond a serial number.
func (l *List) changesAfter(serial uint64) (request, error) {
	q := request{Op: opKeep, From: serial, To: l.current().Serial}
	size := 0
	err := l.read(func(db *localdb.DB) error {
		var failure error
		last := serial
		err := db.Each(db, localdb.Between(serialKey(serial+1), serialKey(q.To+1)), func(key, place []byte) bool {
			var r record
			var found bool
			r, found, failure = find(db, ownPrefix+string(place))
			if size+r.size() > pageBytes && len(q.Values) > 0 {
				q.To = last
				return false
			}
			if found {
				q.Values = append(q.Values, r.Value)
				size += r.size()
			}
			last = serialOf(key)
			return failure == nil
		})
		return errors.Join(err, failure)
	})
	return q, err
}

// announce records where the copy is, now that it is complete, and drops the word of those that it replaces.
func (l *List) announce() error {
	s := l.current()
	return l.node.Front.ChangeSettings(keepersGroup, func(settings map[string]string) (map[string]*string, error) {
		changes := map[string]*string{}
		if name := settingName(l.cfg.Name, s.ID); settings[name] != s.Keeper {
			changes[name] = &s.Keeper
		}
		for _, id := range s.Absorbed {
			if name := settingName(l.cfg.Name, id); settings[name] != "" {
				changes[name] = nil
			}
		}
		return changes, nil
	})
}
