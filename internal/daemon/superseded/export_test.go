package superseded

import (
	"context"
	"time"
)

// Age makes the list older, as if the node had run for that long.
func (l *List) Age(d time.Duration) error { return l.grow(int64(d / ageStep)) }

// Copied returns the keeper once it has all of the list, and the swarm has been told where.
func (l *List) Copied() (keeper string, ok bool) {
	s := l.current()
	copies, _ := l.copiesOf(l.cfg.Name)
	if len(copies) != 1 || copies[0].id != s.ID {
		return "", false
	}
	a, err := l.ask(context.Background(), s.Keeper, request{Op: opKeep, Copy: s.ID})
	return s.Keeper, err == nil && a.Kept == s.Serial
}

// Keeper returns the depot that has been chosen to keep a copy.
func (l *List) Keeper() string { return l.current().Keeper }

// Verify runs the hourly check of the list's files.
func (l *List) Verify(ctx context.Context) error { return l.verify(ctx) }
