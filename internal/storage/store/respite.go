package store

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A flush costs a third of all that a run does, and nobody is waiting for it. So while
// a backlog pours in, the store takes a respite: it freezes full memtables, and leaves
// them unflushed. That costs memory, and a longer log for a restart to replay.
const (
	// maxSetAside is how many memtables may wait so.
	maxSetAside = 3
	// A memtable's worth of runs earns this much respite, so a trickle earns next to none.
	respitePerMemtable = 30 * time.Second
	// maxRespite is the longest lull in the runs that it outlasts.
	maxRespite = 2 * time.Second
)

// respite is guarded by the store's mu.
type respite struct {
	until time.Time
	// taken says that the frozen memtables wait by choice, and not for the disk.
	taken bool
}

func (s *Store) earnRespite(spans []crdt.Span) {
	var memtables float64
	for _, span := range spans {
		if span.Outline != nil {
			memtables += s.overlay.Memtables(len(span.Rows), len(span.Outline.Ends))
		}
	}
	if memtables == 0 {
		return
	}
	now := s.cfg.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	left := max(0, s.respite.until.Sub(now)) + time.Duration(memtables*float64(respitePerMemtable))
	s.respite.until = now.Add(min(left, maxRespite))
}

// ExtendRespite is for a caller that knows that there is more to come. On a slow
// core the lulls between runs are long, and live changes fill the memtable too.
func (s *Store) ExtendRespite() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.respite.until = s.cfg.Now().Add(maxRespite)
}

// flushCanWait needs mu.
func (s *Store) flushCanWait() bool {
	waiting := s.overlay.Stats().Frozen
	if waiting > 0 && !s.respite.taken || s.failure != nil || !s.cfg.Now().Before(s.respite.until) {
		return false
	}
	return waiting < maxSetAside || !s.overlay.Full()
}

// SetAsideDue reports that the memtable is full, but that its flush can wait.
func (s *Store) SetAsideDue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overlay.Full() && s.flushCanWait()
}

// SetAside starts a new segment and memtable, and leaves the rest to a later checkpoint.
func (s *Store) SetAside() error {
	s.checkpointMu.Lock()
	defer s.checkpointMu.Unlock()
	s.takeRespite(true)
	err := s.freeze()
	if err != nil {
		s.takeRespite(false)
	}
	return err
}

func (s *Store) takeRespite(take bool) (wasTaken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	wasTaken, s.respite.taken = s.respite.taken, take
	return wasTaken
}
