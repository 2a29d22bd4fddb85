package superseded

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-freight/tideline/internal/storage/backup"
)

// saved is one part of a backup: some values of an edition, or else the word that they are all there.
type saved struct {
	ID       string    `json:"id"`
	Values   []Value   `json:"values,omitempty"`
	Progress *progress `json:"progress,omitempty"` // its Until counts from the time of the backup
}

// Backup writes every depot's list, as far as a depot in touch has it, and names the
// owners of the rest. The documents must have been read first: a value is
// listed and copied before it is withdrawn, so in this order it cannot be missed in both places.
func (l *List) Backup(ctx context.Context, write func(backup.ListPart) error) error {
	sv, err := l.survey(ctx)
	if err != nil {
		return err
	}
	// The swarm may not have heard of all of this depot's own values, nor of the copies that it has found.
	s := l.current()
	held, unreadable := l.copiesHeld()
	if unreadable != nil { // a disk that is failing needs its backup most
		if err := write(backup.ListPart{Owner: l.cfg.Name}); err != nil {
			return err
		}
	}
	editions := sv.editions
	addLocal := func(e edition) {
		if !slices.ContainsFunc(editions, func(named edition) bool { return named.id == e.id }) {
			editions = append(editions, e)
		}
	}
	if s.Sent > 0 {
		addLocal(s.edition(l.cfg.Name))
	}
	if err := l.backUpUnsent(s, write); err != nil {
		return err
	}
	for id, p := range held {
		if p.Found {
			addLocal(edition{owner: p.Owner, id: id, keepers: []string{l.cfg.Name}})
		}
	}
	var writing sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askAtOnce)
	for _, e := range editions {
		group.Go(func() error {
			return l.backUp(ctx, sv, e, func(part backup.ListPart) error {
				writing.Lock()
				defer writing.Unlock()
				return write(part)
			})
		})
	}
	return group.Wait()
}

// backUpUnsent saves the values that no keeper has been sent.
func (l *List) backUpUnsent(s state, write func(backup.ListPart) error) error {
	var unwritten error
	save := func(part saved) error {
		unwritten = write(backup.ListPart{Owner: l.cfg.Name, Body: pack(part)})
		return unwritten
	}
	id, err := l.splitUnsent(s, func(id string, values []Value) error { return save(saved{ID: id, Values: values}) })
	switch {
	case unwritten != nil || id == "":
		return unwritten
	case err != nil: // the backup goes on, and says that it lacks some of this list
		return write(backup.ListPart{Owner: l.cfg.Name})
	}
	return save(saved{ID: id, Progress: &progress{Owner: l.cfg.Name, Kept: s.Serial, Until: l.keepSteps(), Found: true, WasOwn: true}})
}

// backUp tries an edition's holders until one has it all. It keeps what the others had, since there may be no better.
func (l *List) backUp(ctx context.Context, sv survey, e edition, write func(backup.ListPart) error) (unwritten error) {
	save := func(s saved) error {
		s.ID = e.id
		unwritten = cmp.Or(unwritten, write(backup.ListPart{Owner: e.owner, Body: pack(s)}))
		return unwritten
	}
	for _, holder := range l.nearestFirst(sv, e.holders()) {
		whole, err := l.readAll(ctx, holder, e, func(values []Value) error { return save(saved{Values: values}) })
		if err != nil && (unwritten != nil || ctx.Err() != nil) {
			return err
		}
		if err == nil {
			done := progress{Owner: e.owner, Kept: whole.Kept, Until: whole.Stays, Found: true, WasOwn: e.owner == l.cfg.Name}
			if err := save(saved{Progress: &done}); err != nil || whole.Kept >= e.serial {
				return err
			}
		}
	}
	return write(backup.ListPart{Owner: e.owner})
}

// Restoration puts a backup's lists in a data folder on which no node has run.
type Restoration struct {
	dir  string
	list *List // nil until there is something to keep
}

// NewRestoration takes what will be the node's [Config.Dir]. The caller must close it.
func NewRestoration(dir string) *Restoration { return &Restoration{dir: dir} }

// Add returns once a part is durable.
func (r *Restoration) Add(part backup.ListPart) error {
	var s saved
	if err := unpack(part.Body, &s); err != nil {
		return fmt.Errorf("%w: %w", backup.ErrDamaged, err)
	}
	if r.list == nil {
		r.list = &List{cfg: Config{Dir: r.dir, HasRoom: func() error { return nil }, Log: slog.Default()}}
	}
	if s.Progress == nil {
		return r.list.addCopies(s.ID, s.Values)
	}
	held, err := r.list.copiesHeld()
	s.Progress.Kept = max(s.Progress.Kept, held[s.ID].Kept)
	s.Progress.Until = max(s.Progress.Until, held[s.ID].Until, 1)
	return errors.Join(err, r.list.putProgress(s.ID, *s.Progress))
}

// Close lets go of the files.
func (r *Restoration) Close() error {
	if r.list == nil {
		return nil
	}
	return r.list.Close()
}
