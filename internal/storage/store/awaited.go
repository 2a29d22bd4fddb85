package store

import (
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Awaited is a write that a depot has made for a partial leaf, and that the leaf has acknowledged.
// Until it has come, a write to one of its keys at the leaf would race it, where its client means it to follow.
type Awaited struct {
	Change clock.Dot
	Keys   map[string]bool
}

type awaiting struct {
	list       atomic.Pointer[[]Awaited]
	hasRefused atomic.Bool
}

// ErrAwaited refuses such a write.
var ErrAwaited = api.Errorf(api.CodeUnavailable, "an earlier conditional write to this key has yet to show at this leaf, and this one must follow it. Nothing was written")

// Await replaces the list of those writes, which must not be changed afterwards.
func (s *Store) Await(list []Awaited) { s.awaited.list.Store(&list) }

// HasAwaited reports, once, that a write has got [ErrAwaited].
func (s *Store) HasAwaited() bool { return s.awaited.hasRefused.Swap(false) }

func (st *stage) checkAwaited(w *write) error {
	list := st.store.awaited.list.Load()
	if list == nil {
		return nil
	}
	for _, a := range *list {
		for i := range w.steps {
			if step := &w.steps[i]; step.edit != nil && a.Keys[step.key] && !st.Covers(a.Change) {
				st.store.awaited.hasRefused.Store(true)
				return ErrAwaited
			}
		}
	}
	return nil
}
