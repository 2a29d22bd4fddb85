package superseded

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
)

// A disk that is new, restored or old does not know all that has become of this depot's list. The
// keepers of its earlier editions do: they have the values that were added, and a record of each that has
// left. So every one of them is asked once, even if the disk lacks no value, and however late it comes back.

// fetchBackAll brings this depot's list up to date from the copies that an earlier disk left.
func (l *List) fetchBackAll(ctx context.Context, sv survey) (err error) {
	for _, e := range sv.editionsOf(l.cfg.Name) {
		for _, keeper := range e.keepers {
			if s := l.current(); !s.has(e) && l.worthAsking(sv, e, keeper) {
				err = errors.Join(err, l.fetchBack(ctx, e, keeper))
			}
		}
	}
	for _, h := range l.unasked(sv) {
		if sv.inTouch(h.depot) {
			err = errors.Join(err, l.fetchBack(ctx, edition{owner: l.cfg.Name, id: h.id}, h.depot))
		}
	}
	l.noteWhole(sv)
	return errors.Join(err, l.rememberUnasked(sv))
}

// fetchBack takes even a copy that is short, since there may be no better.
func (l *List) fetchBack(ctx context.Context, e edition, keeper string) (err error) {
	if e.id == l.current().ID {
		// This disk was put back from an older copy, and would give the same serial numbers to other values.
		if err := l.alter((*state).renew); err != nil {
			return err
		}
	}
	defer func() { l.asked.Store(holding{e.id, keeper}, err == nil) }()
	a, err := l.askHolder(ctx, keeper, e, request{Op: opCheck})
	if err != nil {
		return err
	}
	if a.Kept > 0 {
		if err := l.swapDiscards(ctx, e, keeper, nil); err != nil {
			return err
		}
	}
	s := l.current()
	if had, known := s.extent(e.id); known && a.Kept <= had {
		return nil
	}
	whole, err := l.readAll(ctx, keeper, e, l.takeBack)
	if err != nil {
		return err
	}
	if err := l.alter(func(s *state) { s.absorb(e.id, whole.Kept) }); err != nil {
		return err
	}
	_, err = l.askHolder(ctx, keeper, e, request{Op: opCheck}) // so that it knows that its copy is no longer the only one
	return err
}

// swapDiscards has a keeper discard some values from its copy, and takes off this depot's list all that were discarded there.
// Each request repeats the last answer, once that is on disk, and only then does the keeper forget those.
func (l *List) swapDiscards(ctx context.Context, e edition, keeper string, settled []Value) error {
	for q := (request{Op: opSettle, Values: settled}); ; {
		a, err := l.askHolder(ctx, keeper, e, q)
		if err != nil || len(a.Values) == 0 {
			return err
		}
		if err := l.takeBack(a.Values); err != nil {
			return err
		}
		q.Values = a.Values
	}
}

func (l *List) takeBack(values []Value) error {
	if err := l.Add(values); err != nil {
		return err
	}
	var keys []string
	for _, v := range values {
		keys = append(keys, v.Key)
	}
	l.conflictsChanged(keys...)
	return nil
}

// unasked returns the copies of earlier editions that the list has yet to be compared with.
func (l *List) unasked(sv survey) (copies []holding) {
	s := l.current()
	note := func(id string, keepers []string) {
		for _, keeper := range keepers {
			h := holding{id, keeper}
			if answered, _ := l.asked.Load(h); answered != true && id != s.ID && keeper != l.cfg.Name && !sv.removed(keeper) && !slices.Contains(copies, h) {
				copies = append(copies, h)
			}
		}
	}
	for _, e := range sv.editionsOf(l.cfg.Name) {
		note(e.id, e.keepers)
	}
	for _, id := range slices.Sorted(maps.Keys(s.Unasked)) {
		note(id, s.Unasked[id])
	}
	return copies
}

// rememberUnasked must come before the swarm's word of those copies is dropped.
func (l *List) rememberUnasked(sv survey) error {
	keepers := map[string][]string{}
	for _, h := range l.unasked(sv) {
		keepers[h.id] = append(keepers[h.id], h.depot)
	}
	if maps.EqualFunc(keepers, l.current().Unasked, slices.Equal) {
		return nil
	}
	return l.alter(func(s *state) { s.Unasked = keepers })
}

// isAboutToAsk reports that one of those keepers is in touch, and has not even been tried.
// One that fails holds up nothing: it is better to list a value again than to refuse them all.
func (l *List) isAboutToAsk(sv survey) bool {
	return slices.ContainsFunc(l.unasked(sv), func(h holding) bool {
		_, tried := l.asked.Load(h)
		return !tried && sv.inTouch(h.depot)
	})
}

// awaitAsked keeps an operator from being shown, or from retrying, a value that a keeper in touch knows to be settled.
func (l *List) awaitAsked(lists survey) error {
	if len(l.unasked(lists)) == 0 {
		return nil
	}
	for start := time.Now(); time.Since(start) < assessWithin; time.Sleep(lookEvery) {
		if sv, err := l.survey(context.Background()); err != nil || !l.isAboutToAsk(sv) {
			return err
		}
		l.wake()
	}
	return api.Errorf(api.CodeUnavailable, "%s has yet to ask other depots which of its superseded values have been settled", l.cfg.Name)
}
