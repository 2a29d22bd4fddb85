package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A put that has raced a delete is completed by its own node: see [crdt.Restatement]. The values must be read before they go.
// So the node looks at each key whose delete has just arrived, and after a swap it compares the new view with the old.
// A node that has never put over a document does neither.

const (
	// maxDeletedKeys bounds those that wait to be looked at. Beyond it, a survey finds them.
	maxDeletedKeys = 1 << 16
	// maxHeldViews bounds the old snapshots that stay open for a survey.
	maxHeldViews = 2
	// maxRestatedBytes are gathered before they are written.
	maxRestatedBytes = 8 << 20
)

type restating struct {
	// hasPut says that a put of this node's may have left a Touch.
	hasPut atomic.Bool
	// sawPut says that one has been made or found since the node started, and hasLooked that a search has ended since then.
	sawPut, hasLooked atomic.Bool

	mu      sync.Mutex
	deleted map[string]bool
	// surveyed says that the last survey was after the last start, swap or overflow.
	surveyed bool
	held     []*view.View // from before those swaps
	adopting func()       // see [Store.HoldView]
	// awaitsSwap says that some have been saved for an epoch that does not show yet.
	awaitsSwap bool

	saved savedRestatements

	// unwritten belongs to the one call of [Store.Restate] that runs.
	unwritten []restatement
}

type restatement struct {
	key string
	crdt.Restatement
}

func (r *restating) noteMade(made []crdt.Entry) {
	if slices.ContainsFunc(made, func(e crdt.Entry) bool { return e.IsOfAPut() }) {
		r.hasPut.Store(true)
		r.sawPut.Store(true)
	}
}

// noteDeletes is told of spans that have become visible.
func (r *restating) noteDeletes(spans []crdt.Span) {
	if !r.hasPut.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range spans {
		for rows := wire.NewReader(spans[i].Rows); !spans[i].Ordinary && rows.Len() > 0 && rows.Err() == nil; {
			if key, kind := crdt.SkipRow(rows); kind == crdt.End && key < crdt.SystemPrefix {
				r.noteDeleted(key)
			}
		}
	}
}

func (r *restating) noteDeleted(key string) {
	switch {
	case len(r.deleted) >= maxDeletedKeys:
		r.surveyed = false
	case r.deleted == nil:
		r.deleted = map[string]bool{strings.Clone(key): true}
	default:
		r.deleted[strings.Clone(key)] = true
	}
}

// HoldView keeps the present view for a survey. Its caller is about to replace that, and must call the result once it has.
func (s *Store) HoldView() (replaced func()) {
	r := &s.restating
	var v *view.View
	if r.hasPut.Load() {
		v, _ = s.RawView() // with no sound snapshot, there is nothing to keep
	}
	return sync.OnceFunc(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.surveyed, r.awaitsSwap = false, false; v != nil && len(r.held) < maxHeldViews {
			r.held = append(r.held, v)
		} else if v != nil {
			v.Close()
		}
	})
}

// holdUntilSwap is for [Store.Adopt]. A partial leaf holds its view for itself.
func (s *Store) holdUntilSwap() {
	if !s.IsPartial() {
		s.restating.swapped(s.HoldView())
	}
}

// swapped ends the adoption that was under way, and begins the next, if there is one.
func (r *restating) swapped(next func()) {
	r.mu.Lock()
	replaced := r.adopting
	r.adopting = next
	r.mu.Unlock()
	if replaced != nil {
		replaced()
	}
}

func (r *restating) close() {
	r.swapped(nil)
	for r.oldest() != nil {
		r.releaseOldest()
	}
}

func (r *restating) oldest() *view.View {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.held) == 0 {
		return nil
	}
	return r.held[0]
}

func (r *restating) releaseOldest() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held[0].Close()
	r.held = slices.Delete(r.held, 0, 1)
}

// HoldsOldViews reports whether [Store.Restate] has yet to let go of an earlier snapshot.
func (s *Store) HoldsOldViews() bool { return s.restating.oldest() != nil }

// RestateDue reports whether [Store.Restate] has anything to do. It must not be called while that runs.
func (s *Store) RestateDue() bool {
	r := &s.restating
	r.mu.Lock()
	isDue := !r.surveyed || len(r.deleted)+len(r.held)+len(r.unwritten) > 0
	r.mu.Unlock()
	if !isDue {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.snapshot != nil && errBehind(s.shown.Behind) == nil
}

// RestateMayWait reports that [Store.Restate] is only a precaution: the node may have put before it last started,
// but an epoch holds any such put.
func (s *Store) RestateMayWait() bool {
	return s.restating.hasLooked.Load() && !s.restating.sawPut.Load()
}

// Restate completes the quarantine entries of this node's puts that have raced deletes. Only one call may run at a time.
func (s *Store) Restate(ctx context.Context) error {
	r := &s.restating
	r.mu.Lock()
	keys, surveyed, held := slices.Sorted(maps.Keys(r.deleted)), r.surveyed, len(r.held)
	r.deleted, r.surveyed = nil, true
	r.mu.Unlock()

	s.LastWritten() // a put that was on its way to the disk now shows
	if err := s.findRestatements(ctx, keys, surveyed, held); err != nil {
		r.mu.Lock()
		r.surveyed = false
		r.mu.Unlock()
		return err
	}
	r.hasLooked.Store(true)
	if err := s.writeRestatements(); err != nil {
		return err
	}
	return s.forgetRestatements()
}

// findRestatements looks at some keys, or else at all. It lets go of so many of the held views.
func (s *Store) findRestatements(ctx context.Context, keys []string, surveyed bool, held int) error {
	r := &s.restating
	v, err := s.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	own := v.WritersOf(s.cfg.Name)
	if !r.hasPut.Load() && !s.hasEarlierWriters(v, own) {
		return nil
	}
	r.hasPut.Store(true)
	if !surveyed || held > 0 {
		keys = nil
		for key, err := range v.RacedPuts(ctx, own, func() { r.sawPut.Store(true) }) {
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
	}
	for range held {
		if err := s.gatherRestatements(v, r.oldest(), keys, own); unlessDamage(err) != nil {
			return err
		}
		r.releaseOldest()
	}
	return s.gatherRestatements(v, v, keys, own)
}

// hasEarlierWriters reports whether this node wrote anything before it last started.
func (s *Store) hasEarlierWriters(v *view.View, own func(clock.WriterID) bool) bool {
	present := s.Writer()
	return slices.ContainsFunc(v.Overlay.Clock().Dots(), func(d clock.Dot) bool { return d.Writer != present && own(d.Writer) })
}

func (s *Store) gatherRestatements(v, held *view.View, keys []string, own func(clock.WriterID) bool) error {
	r, bytes := &s.restating, 0
	for _, key := range keys {
		found, err := v.Restatements(key, held, own)
		if err != nil {
			return err
		}
		for _, one := range found {
			r.unwritten, bytes = append(r.unwritten, restatement{key, one}), bytes+one.Size()
		}
		if bytes >= maxRestatedBytes {
			if err := s.writeRestatements(); err != nil {
				return err
			}
			bytes = 0
		}
	}
	return nil
}

var errNothingToRestate = errors.New("the put has been completed, or discarded")

// writeRestatements keeps those that fail for the next call.
func (s *Store) writeRestatements() error {
	r := &s.restating
	if len(r.unwritten) == 0 {
		return nil
	}
	v, err := s.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	named := v.WritersOf(s.cfg.Name)
	writes := make([]*write, len(r.unwritten))
	for i, one := range r.unwritten {
		restate := func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			own := func(w clock.WriterID) bool { return w == by.Writer || named(w) }
			if made := c.Restate(one.key, state, one.Restatement, own, by); len(made) > 0 {
				return made, nil
			}
			return nil, errNothingToRestate
		}
		writes[i] = &write{steps: []step{{key: one.key, make: restate, replaces: true}}, size: one.Size()}
	}
	s.submitAll(writes)
	var failed []restatement
	for i, w := range writes {
		if w.err != nil && !errors.Is(w.err, errNothingToRestate) && api.CodeOf(w.err) != api.CodeOutsideShare {
			failed, err = append(failed, r.unwritten[i]), cmp.Or(err, w.err)
		}
	}
	r.unwritten = failed
	return err
}
