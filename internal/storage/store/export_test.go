package store

import (
	"context"
	"testing"

	"github.com/tidewater-freight/tideline/api"
)

// QueuedWrites counts the writes that wait for a group to take them.
func (s *Store) QueuedWrites() int {
	s.queue.mu.Lock()
	defer s.queue.mu.Unlock()
	return len(s.queue.waiting)
}

// LowerLimits sets the limits on a row and on leftovers, for a test that does not run in parallel.
func LowerLimits(t *testing.T, bytes int) {
	row, leftovers := maxRowBytes, maxLeftovers
	t.Cleanup(func() { maxRowBytes, maxLeftovers = row, leftovers })
	maxRowBytes, maxLeftovers = bytes, bytes
}

// CombineFrom sets how many entries make a document wide, for a test that does not run in parallel.
func CombineFrom(t *testing.T, entries int) {
	was := wideEntries
	t.Cleanup(func() { wideEntries = was })
	wideEntries = entries
}

// DraftAsideFrom sets how much work makes a write slow, for a test that does not run in parallel.
func DraftAsideFrom(t *testing.T, bytes int) {
	was := maxWorkInTurn
	t.Cleanup(func() { maxWorkInTurn = was })
	maxWorkInTurn = bytes
}

// WriteWhile is [Store.Write], and calls meanwhile each time that it has drafted all the edits aside.
func (s *Store) WriteWhile(edits []api.Edit, meanwhile func()) (Receipt, error) {
	w := new(write)
	for i := range edits {
		if err := w.edit(&edits[i]); err != nil {
			return Receipt{}, err
		}
	}
	w.steps = append(w.steps, step{key: edits[len(edits)-1].Key, see: func([]byte) (bool, error) {
		if w.slow {
			meanwhile()
		}
		return false, nil
	}})
	return s.submit(w)
}

// WithdrawBeaten lists and withdraws in one step, as a depot that is alone may.
func (s *Store) WithdrawBeaten(ctx context.Context, from string, most int) (next string, err error) {
	b, err := s.ListBeaten(ctx, from, most)
	if err == nil {
		_, err = s.Withdraw(ctx, b, most)
	}
	return b.Next, err
}

// Plays counts the verdicts that the present replay has worked out.
func (s *Store) Plays() int {
	v, replay, err := s.judge.ViewToWrite(s.layers)
	if err != nil {
		panic(err)
	}
	defer v.Close()
	defer replay.Close()
	return replay.Plays()
}
