package store

import (
	"maps"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

// A write that the log refused may still reach the swarm, from a copy of the disk that was made
// during the fault. Once it is back here, a repeat of it must not take effect as well.
type refusedWrites map[receipt.Key]refusedWrite

type refusedWrite struct {
	receipt.Outcome
	at time.Time
}

// noteRefused is for a record that may be whole in the log. The caller holds commitMu.
func (s *Store) noteRefused(rec *record) {
	s.numberSpent.Store(true)
	if s.refused == nil {
		s.refused = refusedWrites{}
	}
	now := s.cfg.Now()
	maps.DeleteFunc(s.refused, func(_ receipt.Key, w refusedWrite) bool { return w.forgotten(now) })
	for _, r := range rec.receipts {
		s.refused[r.Key] = refusedWrite{r.Outcome, now}
	}
}

func (w refusedWrite) forgotten(now time.Time) bool { return now.Sub(w.at) > receipt.Lifetime }

// findRefused returns the outcome of such a write, if it has taken effect after all.
func (st *stage) findRefused(key receipt.Key) (receipt.Outcome, bool) {
	w, found := st.store.refused[key]
	return w.Outcome, found && !w.forgotten(st.store.cfg.Now()) && st.view.Overlay.Covers(w.Change)
}
