package store

import (
	"context"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// restatementsAtOnce is how many share a sync.
const restatementsAtOnce = 64

// Without has drop take away other nodes' changes: those that follow some dots. It first writes again what this disk's puts
// had left to them: see [crdt.Change.Restate]. Meanwhile, a put that would rest on them gets [ErrRepairing].
func (s *Store) Without(ctx context.Context, after []clock.Dot, drop func() error) error {
	if _, behind := s.Behind(); len(after) == 0 || behind != nil { // it could make no write until the drop was over
		return drop()
	}
	s.going.Store(&after)
	defer s.going.Store(nil)
	s.LastWritten()
	_, reliedOn := s.writesBeyondEpoch()
	isNeeded := func(d clock.Dot) bool { return s.isGoing(d) && reliedOn.Covers(d) }
	keys, err := s.ownKeysWith(ctx, isNeeded)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(keys, restatementsAtOnce) {
		if err := s.restate(some, isNeeded); err != nil {
			return err
		}
	}
	return drop()
}

func (s *Store) isGoing(d clock.Dot) bool {
	after := s.going.Load()
	return after != nil && slices.ContainsFunc(*after, func(last clock.Dot) bool { return last.Writer == d.Writer && last.Seq < d.Seq })
}

// ownKeysWith lists the documents that have both a write of this disk's and one of some changes.
func (s *Store) ownKeysWith(ctx context.Context, isOne func(clock.Dot) bool) (keys []string, err error) {
	v, err := s.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	own := s.OwnChanges()
	for doc, err := range v.Overlay.Docs(ctx, "") {
		if err != nil {
			return nil, err
		}
		has := func(is func(clock.Dot) bool) bool {
			return slices.ContainsFunc(doc.Entries, func(e crdt.Entry) bool { return is(e.Dot()) })
		}
		if doc.Key < crdt.SystemPrefix && api.ZoneOf(doc.Key) == "" && has(own.Covers) && has(isOne) {
			keys = append(keys, strings.Clone(doc.Key))
		}
	}
	return keys, nil
}

func (s *Store) restate(keys []string, isGoing func(clock.Dot) bool) error {
	return s.mendEach(keys, func(key string, c *crdt.Change, state *crdt.State, by crdt.Author) []crdt.Entry {
		return c.Restate(key, state, isGoing, by)
	})
}
