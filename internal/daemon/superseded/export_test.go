package superseded

import (
	"context"
	"errors"
	"time"
)

// Age makes the list older, as if the node had run for that long.
func (l *List) Age(d time.Duration) error { return l.grow(int64(d / ageStep)) }

// Copied returns the keeper once it has all of the list, and the swarm has been told where.
func (l *List) Copied() (keeper string, ok bool) {
	s := l.current()
	sv, _ := l.surveyLists()
	editions := sv.editionsOf(l.cfg.Name)
	if len(editions) != 1 || editions[0].id != s.ID || len(editions[0].keepers) != 1 || editions[0].serial < s.listed() {
		return "", false
	}
	a, err := l.ask(context.Background(), s.Keeper, request{Op: opCheck, Owner: l.cfg.Name, Copy: s.ID})
	return s.Keeper, err == nil && a.Kept == s.Serial
}

// Keeper returns the depot that has been chosen to keep a copy.
func (l *List) Keeper() string { return l.current().Keeper }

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
