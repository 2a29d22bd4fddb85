package store

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
)

// applyBytes is about the most in one record of the log, which local writes share.
const applyBytes = 128 << 10

// Apply logs and shows spans from a peer on the same epoch. It does not wait for
// the disk: a local write's fsync covers them, or else the next [Store.Sync].
// After an error, some of the leading spans may have been applied.
func (s *Store) Apply(spans []crdt.Span) error { return s.applyBy(applyBytes, spans) }

// Seq is a writer's last change that the store holds.
func (s *Store) Seq(w clock.WriterID) clock.Seq {
	v := s.overlay.View()
	defer v.Close()
	return v.Seq(w)
}

func (s *Store) applyBy(stepBytes int, spans []crdt.Span) error {
	if err := overlay.Check(spans); err != nil {
		return err
	}
	if s.busyForPeers(spans) {
		return ErrBusy
	}
	for len(spans) > 0 {
		n, size := 0, 0
		for ; n < len(spans) && size < stepBytes; n++ {
			size += len(spans[n].Rows)
		}
		if err := s.applySome(spans[:n]); err != nil {
			return err
		}
		spans = spans[n:]
	}
	return nil
}

func (s *Store) applySome(spans []crdt.Span) error {
	encoded := (&record{spans: spans}).encode()
	s.applyMu.Lock()
	if err := s.appendLocked(encoded); err != nil {
		s.applyMu.Unlock()
		return err
	}
	err := s.judge.Admit(spans, s.layers, s.overlay)
	s.applyMu.Unlock()
	s.announce(spans)
	return err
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
