package store

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

var errNothingToPostpone = errors.New("the deadline has been replaced, or has truly passed")

// Postpone corrects some documents' deadlines, where this depot set them while its clock was wrong: see [crdt.Change.Postpone].
// Slow says by how much it was at each change. Each is a write of its own, and they share a sync. It may be repeated.
func (s *Store) Postpone(keys []string, slow func(clock.Dot) crdt.Slowness) error {
	v, err := s.View()
	if err != nil {
		return err
	}
	defer v.Close()
	named := v.WritersOf(s.cfg.Name)
	writes := make([]*write, len(keys))
	for i, key := range keys {
		postpone := func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			own := func(w clock.WriterID) bool { return w == by.Writer || named(w) }
			if made := c.Postpone(key, state, own, slow, by); len(made) > 0 {
				return made, nil
			}
			return nil, errNothingToPostpone
		}
		writes[i] = &write{steps: []step{{key: key, make: postpone, replaces: true}}}
	}
	s.submitAll(writes)
	for _, w := range writes {
		if w.err != nil && !errors.Is(w.err, errNothingToPostpone) {
			return w.err
		}
	}
	return nil
}

// LastWritten waits for the writes that have read the clock already, and returns the writer's last change.
func (s *Store) LastWritten() clock.Dot {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	return s.lastDot()
}

// LastBeforeLeap is for a caller that has just seen the time of day leap. It returns the last change that went by the time before.
func (s *Store) LastBeforeLeap() clock.Dot {
	s.commitMu.Lock()
	defer s.commitMu.Unlock()
	s.leaps.note(s.cfg.Wall().UnixMilli(), s.cfg.Now(), s.lastDot())
	return s.leaps.after
}

// leapWatch follows the times that writes go by.
type leapWatch struct {
	now    int64
	steady time.Time
	after  clock.Dot // the last change before the last leap
}

func (w *leapWatch) note(now int64, steady time.Time, last clock.Dot) {
	if hasLeapt(now-w.now, steady.Sub(w.steady)) {
		w.after = last
	}
	w.now, w.steady = now, steady
}

// hasLeapt reports whether the time of day has moved by other than the time that has passed.
func hasLeapt(movedMs int64, passed time.Duration) bool {
	off := movedMs - passed.Milliseconds()
	return max(off, -off) > maxClockLeap.Milliseconds()
}

func (s *Store) grace() crdt.Grace {
	if s.cfg.Grace == nil {
		return nil
	}
	return s.cfg.Grace()
}

func (s *Store) withLags(grace crdt.Grace, now int64) crdt.Grace {
	if s.cfg.Lags == nil {
		return grace
	}
	return append(slices.Clip(grace), s.cfg.Lags(now)...)
}

// noteExpired is for a document as it was before a claim. No reading tells two clocks apart by less than half a round trip.
// So a claim that takes the place of another depot's hold is answered only once that much more has passed.
func (w *write) noteExpired(found *crdt.State, self clock.WriterID) {
	if e := found.ExpiredBy(); e != nil && w.claims && e.Writer != self {
		w.followsDeadline = max(w.followsDeadline, e.Deadline())
	}
}

func (s *Store) awaitDeadlines(writes []*write) {
	for _, w := range writes {
		if w.followsDeadline != 0 && w.err == nil && s.cfg.AwaitPassed != nil {
			s.cfg.AwaitPassed(time.UnixMilli(w.followsDeadline))
		}
	}
}
