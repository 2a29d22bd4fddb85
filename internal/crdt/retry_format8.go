package crdt

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

// ErrRetryUndecided refuses a write that format 8 could undo. It would not name a retry's copy that does not count for now, so that could bring the value back.
var ErrRetryUndecided = errors.New("another depot has retried one of this document's values, and this node has yet to hear why. " +
	"Until the upgrade from format 8 is over, it cannot write over that safely. Try again shortly, after the next epoch, or once every depot is upgraded")

// CheckOverwrite returns [ErrRetryUndecided] for any edit but an increment of a document that has such a copy.
func (s *State) CheckOverwrite() error {
	if len(s.copies.list) == 0 || s.outlook.Format() != epoch.Format8 || !s.Exists() {
		return nil
	}
	for _, c := range s.copies.list {
		if c.carries() || c.at < 0 || s.outlook.Committed(c.by.dot) && s.status[c.at].verdict != Waits {
			continue
		}
		if _, shows := s.showsInPlaceOf(c); shows || c.form == formCount && !c.by.stands && s.countsOriginalsOf(c) {
			return ErrRetryUndecided
		}
	}
	return nil
}
