package store

import (
	"encoding/json"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Surplus says that this depot may have listed more than folds dropped. It takes a value for beaten if it lacks the write that replaced it.
type Surplus struct {
	// Epoch is the one before whose adoption it listed them.
	Epoch    uint64
	Backlogs []crdt.Backlog
	until    time.Time
}

// surplusWait outlasts the longest wait of a custodian. It begins again at each start, since the node hears from none while it is down.
const surplusWait = time.Hour

const surplusFile, surplusVersion = "surplus", 1

// noteSurplus precedes the adoption, after which it could not be found again.
func (s *Store) noteSurplus(number uint64, backlogs []crdt.Backlog) error {
	surplus := &Surplus{number, backlogs, s.cfg.Now().Add(surplusWait)}
	body, _ := json.Marshal(surplus) // numbers always encode
	s.surplus.Store(surplus)
	return vfs.Save(s.cfg.FS, surplusFile, surplusVersion, body)
}

// loadSurplus takes a file that cannot be read for none. The list then merely keeps too much.
func (s *Store) loadSurplus() {
	surplus := &Surplus{until: s.cfg.Now().Add(surplusWait)}
	if body, err := vfs.Load(s.cfg.FS, surplusFile, surplusVersion); err == nil && json.Unmarshal(body, surplus) == nil {
		s.surplus.Store(surplus)
	}
}

// Surplus returns the last, or nil once that has been dealt with. It reports whether custodians may still add to the list.
func (s *Store) Surplus() (last *Surplus, isAwaited bool) {
	last = s.surplus.Load()
	return last, last != nil && s.cfg.Now().Before(last.until)
}

// ForgetSurplus says that it has been. It is called off the loop.
func (s *Store) ForgetSurplus(done *Surplus) {
	if s.surplus.CompareAndSwap(done, nil) {
		_ = s.cfg.FS.Remove(surplusFile) // if it stays, the next start looks once more
	}
}
