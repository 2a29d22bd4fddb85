package superseded

import (
	"context"
	"errors"
	"slices"
	"time"
)

// Age makes the list older, as if the node had run for that long.
func (l *List) Age(d time.Duration) error { return l.grow(int64(d / ageStep)) }

// Copied returns the first keeper once they all have all of the list, and the swarm has been told where.
func (l *List) Copied() (keeper string, ok bool) {
	s := l.current()
	sv, _ := l.survey(context.Background())
	editions := sv.editionsOf(l.cfg.Name)
	if len(editions) != 1 || editions[0].id != s.ID || !slices.Equal(editions[0].keepers, s.Keepers) || editions[0].serial < s.listed() {
		return "", false
	}
	for _, keeper := range s.Keepers {
		if a, err := l.ask(context.Background(), keeper, request{Op: opCheck, Owner: l.cfg.Name, Copy: s.ID}); err != nil || a.Kept != s.Serial {
			return "", false
		}
	}
	return l.Keeper(), len(s.Keepers) == l.attainable(sv)
}

// Keeper returns the first depot that has been chosen to keep a copy.
func (l *List) Keeper() string { return append(slices.Clone(l.current().Keepers), "")[0] }

// Verify runs the hourly check of the list's files.
func (l *List) Verify(ctx context.Context) error { return l.verify(ctx) }

// Copies counts the copies of other depots' lists.
func (l *List) Copies() int {
	held, _ := l.copiesHeld()
	return len(held)
}

// LoseCopies drops the copies of other depots' lists, and tells nobody, as a disk that has just gone would not.
func (l *List) LoseCopies() error {
	held, err := l.copiesHeld()
	for id := range held {
		err = errors.Join(err, l.dropCopy(id))
	}
	return err
}

// DiscardFromCopies is what a discard does at a keeper that has no word of the owner.
func (l *List) DiscardFromCopies(id ID) error {
	held, err := l.copiesHeld()
	for copyID := range held {
		err = errors.Join(err, l.discard(copyPrefix+copyID, id.place))
	}
	return err
}
