package store

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

var errNothingToPostpone = errors.New("the deadline has been replaced, or has truly passed")

// Postpone corrects a document's deadline, if this depot set it while its clock was slow: see [crdt.Change.Postpone].
// Slow says by how much it was at each change. It may be repeated.
func (s *Store) Postpone(key string, slow func(clock.Dot) crdt.Slowness) error {
	v, err := s.View()
	if err != nil {
		return err
	}
	defer v.Close()
	named := v.WritersOf(s.cfg.Name)
	postpone := func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		own := func(w clock.WriterID) bool { return w == by.Writer || named(w) }
		if made := c.Postpone(key, state, own, slow, by); len(made) > 0 {
			return made, nil
		}
		return nil, errNothingToPostpone
	}
	if _, err := s.submit(&write{steps: []step{{key: key, make: postpone, replaces: true}}}); !errors.Is(err, errNothingToPostpone) {
		return err
	}
	return nil
}

// LastWritten waits for the writes that have read the clock already, and returns the writer's last change.
func (s *Store) LastWritten() clock.Dot {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	return clock.Dot{Writer: s.cfg.Writer, Seq: s.seq}
}
