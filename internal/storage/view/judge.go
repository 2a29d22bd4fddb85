package view

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Judge gives each of a store's views the verdicts on its transactions.
//
// The verdicts are derived, and live only in memory. They must match a view exactly, or a
// batch could show on one document and not on another. So the judge does not follow the
// overlay as it changes. It is told of records before the overlay is, and catches up
// whenever a view is taken, with just those that the view holds.
//
// Its zero value is ready for concurrent use.
type Judge struct {
	mu      sync.Mutex
	current *session
	next    *session // for an epoch that is about to be swapped in
	changed []string
}

// session is the replay on top of one snapshot.
type session struct {
	epoch    epoch.ID
	replay   *crdt.Replay // nil while it is being loaded
	verdicts crdt.Verdicts
	at       overlay.Moment // the last view that it was brought up to
	expected []crdt.Entry   // records that no view has shown yet
}

// Expect must be given spans before the overlay is.
func (j *Judge) Expect(spans []crdt.Span) {
	var records []crdt.Entry
	for _, span := range spans {
		for e := range crdt.Records(span) {
			e.Value = strings.Clone(e.Value) // or it would keep the whole span in memory
			records = append(records, e)
		}
	}
	if len(records) == 0 {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current == nil {
		j.current = new(session)
	}
	for _, s := range [...]*session{j.current, j.next} {
		if s != nil {
			s.expected = append(s.expected, records...)
		}
	}
}

// View calls take for the store's present layers, and adds the verdicts to them.
func (j *Judge) View(take func() (*View, error)) (*View, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	v, err := take()
	if err != nil {
		return nil, err
	}
	if err := j.catchUp(v); err != nil {
		v.Close()
		return nil, err
	}
	v.verdicts = j.current.verdicts
	return v, nil
}

func (j *Judge) catchUp(v *View) error {
	if j.current == nil {
		j.current = new(session)
	}
	s := j.current
	switch {
	case s.replay != nil && s.epoch == v.Epoch() && v.Overlay.Follows(s.at):
		if v.Overlay.IsAt(s.at) {
			return nil
		}
	case j.next != nil && j.next.replay != nil && j.next.epoch == v.Epoch():
		j.retire()
		s, j.current, j.next = j.next, j.next, nil
	default: // the store has just opened, or has cut its overlay back after damage
		replay, _, err := v.Snapshot.Replay(v.Overlay.Docs(context.Background(), crdt.TxnPrefix), v.Overlay)
		if err != nil {
			return err
		}
		j.retire()
		s.epoch, s.replay = v.Epoch(), replay
	}
	s.at = overlay.Moment{} // until this has succeeded

	var shown, later []crdt.Entry
	for _, e := range s.expected {
		if !v.Overlay.Covers(e.Dot()) {
			later = append(later, e)
		} else if !v.Committed(e.Dot()) {
			shown = append(shown, e)
		}
	}
	changed, err := s.replay.Add(shown, v.Overlay, v.Snapshot.Get)
	if err != nil {
		s.replay = nil
		return err
	}
	s.expected, s.at, s.verdicts = later, v.Overlay.Moment(), s.replay.Verdicts()
	j.changed = append(j.changed, changed...)
	return nil
}

// retire notes that every verdict of the present replay may change.
func (j *Judge) retire() {
	if replay := j.current.replay; replay != nil {
		j.changed = append(j.changed, replay.Keys()...)
	}
}

// Prepare judges the overlay's transactions against the snapshot that is about to be
// swapped in, so that readers need not wait for that after the swap.
func (j *Judge) Prepare(ctx context.Context, snap *snapshot.Snapshot, o *overlay.Overlay) error {
	s := &session{epoch: snap.ID()}
	j.mu.Lock()
	if j.current != nil {
		s.expected = slices.Clone(j.current.expected)
	}
	j.next = s
	changes := o.View()
	j.mu.Unlock()
	defer changes.Close()

	cut := snap.Manifest().Cut
	beyond := func(yield func(crdt.Doc, error) bool) {
		for doc, err := range changes.Docs(ctx, crdt.TxnPrefix) {
			doc.Entries = slices.DeleteFunc(slices.Clone(doc.Entries), func(e crdt.Entry) bool { return cut.Covers(e.Dot()) })
			if !yield(doc, err) {
				return
			}
		}
	}
	replay, _, err := snap.Replay(beyond, either{cut, changes})
	j.mu.Lock()
	defer j.mu.Unlock()
	if err != nil {
		j.next = nil
		return err
	}
	s.replay = replay
	return nil
}

type either [2]crdt.Known

func (e either) Covers(d clock.Dot) bool { return e[0].Covers(d) || e[1].Covers(d) }

// Idle reports that no verdict can have changed since the last view was taken.
func (j *Judge) Idle() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	s := j.current
	return len(j.changed) == 0 && (s == nil || len(s.expected) == 0 && (s.replay == nil || s.replay.Len() == 0))
}

// TakeChanged returns the keys on which a verdict has changed since the last call.
func (j *Judge) TakeChanged() []string {
	j.mu.Lock()
	defer j.mu.Unlock()
	changed := j.changed
	j.changed = nil
	return changed
}

// Undecided is the number of transactions that no epoch has made final.
func (j *Judge) Undecided() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.current == nil || j.current.replay == nil {
		return 0
	}
	return j.current.replay.Len()
}
