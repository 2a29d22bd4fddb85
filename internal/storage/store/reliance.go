package store

import (
	"context"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// reliance is some changes that a write's outcome rests on: see [crdt.State.RestsOn]. Most writes have none.
type reliance struct{ clock.Vector }

func (r *reliance) add(d clock.Dot) {
	if r.Vector == nil {
		r.Vector = clock.Vector{}
	}
	r.Raise(d)
}

// settling stands in for the edit of a retry or a discard, which rests on what an empty patch would.
var settling, _ = crdt.ParseEdit(crdt.Patch, []byte("{}"))

// goesByDocument reports whether all that a step finds may decide what it does: it matches a version, or retries an entry.
// A home's scripts wait for all of their zone's earlier writes in any case.
func (w *write) goesByDocument(s *step) bool {
	if s.edit != nil {
		return s.edit.watched
	}
	return s.make != nil && w.script == nil
}

// nameReliance completes what a write rests on, and returns that as its receipt has it.
func (st *stage) nameReliance(change *crdt.Change, restsOn reliance) string {
	s := st.store
	change.Follows(func(d clock.Dot) {
		if d.Writer != s.cfg.Writer && !st.Committed(d) {
			restsOn.add(d)
		}
	})
	if len(restsOn.Vector) == 0 {
		return ""
	}
	var names []string
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range restsOn.Dots() {
		names = append(names, d.String())
		s.reliedOn.add(d)
	}
	return strings.Join(names, ",")
}

// noteEarlierReliance is for a start. What earlier writes rested on is not kept, but the store holds it all.
func (s *Store) noteEarlierReliance() {
	if len(s.ownChanges) > 1 { // the present writer is always there
		s.reliedOn.Vector = s.ShownClock()
	}
}

// AllWrites returns what another depot must hold, beside an epoch, to have
// every write that was made on this disk and all that those rest on.
func (s *Store) AllWrites() (epochNumber uint64, beyond clock.Vector) {
	epochNumber, beyond = s.writesBeyondEpoch()
	v, err := s.RawView()
	if err != nil {
		return s.AllChanges()
	}
	defer v.Close()
	// What a transaction of the epoch's waits for may be any change beyond it.
	if v.Carries() || v.Epoch().Number != epochNumber {
		return s.AllChanges()
	}
	return epochNumber, beyond
}

func (s *Store) writesBeyondEpoch() (epochNumber uint64, beyond clock.Vector) {
	held, own := s.ShownClock(), s.OwnWriters()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reliedOn.Vector = s.reliedOn.Beyond(s.shown.Cut())
	beyond = clock.Vector{}
	for w, seq := range s.reliedOn.Vector {
		beyond[w] = min(seq, held[w])
	}
	for _, w := range own {
		beyond[w] = held[w]
	}
	return s.shown.ID.Number, beyond.Beyond(s.shown.Cut())
}

// AllChanges is like [Store.AllWrites], for everything that the store holds.
func (s *Store) AllChanges() (epochNumber uint64, beyond clock.Vector) {
	held := s.ShownClock()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown.ID.Number, held.Beyond(s.shown.Cut())
}

// HasWhole is [view.View.HasWhole]. A store that cannot be read has nothing.
func (s *Store) HasWhole(changes []clock.Dot) bool {
	v, err := s.RawView()
	if err != nil {
		return false
	}
	defer v.Close()
	return v.HasWhole(changes)
}

type writingSinceKey struct{}

// WithWritesSince returns the context of a client that made no write before some time.
func WithWritesSince(client context.Context, t time.Time) context.Context {
	return context.WithValue(client, writingSinceKey{}, t)
}

// WritingSince returns that time, or zero.
func WritingSince(client context.Context) time.Time {
	t, _ := client.Value(writingSinceKey{}).(time.Time)
	return t
}
