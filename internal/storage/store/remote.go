package store

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// applyBytes is about the most in one record of the log, which local writes share.
const applyBytes = 128 << 10

// The loop judges for about half a second at the most, and waits as long for another judgement.
const maxPromptTurns, maxPromptWait = 8_000, 500 * time.Millisecond

// Apply logs and shows spans from a peer on the same epoch. It does not wait for
// the disk: a local write's fsync covers them, or else the next [Store.Sync].
// After an error, some of the leading spans may have been applied.
func (s *Store) Apply(spans []crdt.Span) error { return s.apply(spans, application{}) }

// ApplyPromptly is [Store.Apply] for the loop, which no judgement may stop. It fails with [ErrJudging] if
// another is taking long. It fails with [crdt.ErrTooLong] if these spans need one that would: they
// may wake a whole backlog. The caller must then have [Store.ApplyOn] called where it can wait.
func (s *Store) ApplyPromptly(spans []crdt.Span) error {
	return s.apply(spans, application{limit: cmp.Or(s.cfg.MaxPromptTurns, maxPromptTurns)})
}

// ApplyOn is [Store.Apply], unless the store has left the spans' epoch.
func (s *Store) ApplyOn(id epoch.ID, spans []crdt.Span) error {
	return s.apply(spans, application{epoch: id})
}

// application is the terms on which spans are applied. Zero means none.
type application struct {
	limit int // see [crdt.Replay.Limit]
	epoch epoch.ID
}

// Includes reports whether the store holds all of some changes. Unlike [Store.Clock], it copies nothing.
func (s *Store) Includes(changes clock.Vector) bool {
	v := s.overlay.View()
	defer v.Close()
	for w, seq := range changes {
		if v.Seq(w) < seq {
			return false
		}
	}
	return true
}

// Seq is a writer's last change that the store holds.
func (s *Store) Seq(w clock.WriterID) clock.Seq {
	v := s.overlay.View()
	defer v.Close()
	return v.Seq(w)
}

func (s *Store) apply(spans []crdt.Span, terms application) error {
	if err := overlay.Check(spans); err != nil {
		return err
	}
	if s.busyForPeers(spans) {
		return ErrBusy
	}
	for len(spans) > 0 {
		n, size := 0, 0
		for ; n < len(spans) && size < applyBytes; n++ {
			size += len(spans[n].Rows)
		}
		if err := s.applySome(spans[:n], terms); err != nil {
			return err
		}
		spans = spans[n:]
	}
	return nil
}

// recordRooms has buffers for the records of live changes.
var recordRooms = sync.Pool{New: func() any { return new([2 * applyBytes]byte) }}

func (s *Store) applySome(spans []crdt.Span, terms application) error {
	room := recordRooms.Get().(*[2 * applyBytes]byte)
	defer recordRooms.Put(room)
	encoded := (&commitlog.Record{Spans: spans}).Append(room[:0])
	if err := s.lockToApply(terms); err != nil {
		return err
	}
	if err := s.appendLocked(encoded); err != nil {
		s.applyMu.Unlock()
		return err
	}
	s.files.Skips.Note(spans)
	err := s.judge.Admit(spans, terms.limit, s.layers, s.overlay)
	s.applyMu.Unlock()
	if !errors.Is(err, crdt.ErrTooLong) {
		s.announce(spans)
	}
	return err
}

// lockToApply takes applyMu, unless it fails.
func (s *Store) lockToApply(terms application) error {
	if terms.limit == 0 || s.cfg.Sleep == nil {
		s.applyMu.Lock()
	} else {
		for began := s.cfg.Now(); !s.applyMu.TryLock(); s.cfg.Sleep(time.Millisecond) {
			if s.keptLoopWaiting.Load() || s.cfg.Now().Sub(began) > maxPromptWait {
				s.keptLoopWaiting.Store(true)
				return ErrJudging
			}
		}
		s.keptLoopWaiting.Store(false)
	}
	if shown, _ := s.Epoch(); terms.epoch != (epoch.ID{}) && terms.epoch != shown {
		s.applyMu.Unlock()
		return context.Canceled
	}
	return nil
}

// Runs returns, for each dot in turn, the net effect of that writer's later changes,
// or of the first of them if they are large.
func (s *Store) Runs(ctx context.Context, after []clock.Dot) ([]crdt.Span, error) {
	v := s.overlay.View()
	defer v.Close()
	return v.Runs(ctx, after)
}

// TakeOwn returns the local writes made since the last call, in order.
func (s *Store) TakeOwn() []crdt.Span {
	s.mu.Lock()
	defer s.mu.Unlock()
	spans := s.unpublished
	s.unpublished = nil
	return spans
}
