package store

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/overlay"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Partial is the rest of a partial leaf's data: see package extract. Its store's snapshot is an
// extract, and its log and overlay have only its own changes.
type Partial interface {
	// Complete adds the other writers' changes to a view, and their verdicts. It is called under the store's locks.
	Complete(*view.View) error
	// CheckWrite refuses a key that no upstream would take, so that it cannot hold up the changes after it.
	CheckWrite(key string) error
	// CheckRead refuses a client's key that the leaf does not hold, or a prefix for which it cannot speak.
	CheckRead(key string, isPrefix bool) error
	// Expect hears of a change for which somebody has looked in vain.
	Expect(clock.Dot)
	// Verify is its part in [Repairs.Verify].
	Verify(context.Context) error
}

// These refuse a data folder that a node of the other kind has made.
var (
	ErrExtract = errors.New("this data folder is a partial leaf's, and has only some keys. Start it with a partial leaf's credential. " +
		"To have every key, wait until its status shows no unshared writes, and then start on an empty folder")
	ErrNoExtract = errors.New("this data folder has every key, and the credential is a partial leaf's. Start it with the old credential " +
		"until its status shows no unshared writes, and then start the leaf on an empty folder")
)

func (s *Store) checkKind() error {
	switch m := s.shown.Manifest; {
	case m == nil:
	case m.Extract != nil && s.cfg.Partial == nil:
		return ErrExtract
	case m.Extract == nil && s.cfg.Partial != nil:
		return ErrNoExtract
	}
	return nil
}

func (s *Store) complete(v *view.View) (*view.View, error) {
	if s.cfg.Partial == nil {
		return v, nil
	}
	if err := s.cfg.Partial.Complete(v); err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

// AnnounceTold tells the store's owner of a change to what [Partial.Complete] adds. The arguments are those of [Config.Applied] and [Config.Rejudged].
func (s *Store) AnnounceTold(spans []crdt.Span, rejudged []string, anyOther error) {
	if s.cfg.Rejudged != nil && (len(rejudged) > 0 || anyOther != nil) {
		s.cfg.Rejudged(rejudged, anyOther)
	}
	s.announce(spans)
}

// ErrCannotJudge is a partial leaf's answer to a write that is otherwise in order, and has a condition or settles a quarantine entry.
var ErrCannotJudge = api.Errorf(api.CodeUnavailable, "this is a partial leaf, and only a depot can judge this write. "+
	"Without one, it makes conditional writes only in a zone whose home it is. Nothing was written")

// ErrSwarmWide is its answer to a change of the roster or the settings.
var ErrSwarmWide = api.Errorf(api.CodeOutsideShare, "a partial leaf cannot change what holds for the whole swarm; do this at a depot")

// IsPartial reports whether the store is a partial leaf's.
func (s *Store) IsPartial() bool { return s.cfg.Partial != nil }

func (s *Store) checkShare(w *write) error {
	if !s.IsPartial() {
		return nil
	}
	for i := range w.steps {
		var err error
		switch step := &w.steps[i]; {
		case step.make != nil && step.key != errandKey:
			err = s.CheckWrite(step.key)
		case step.key < crdt.SystemPrefix:
			err = s.CheckRead(step.key, false)
		}
		if err != nil {
			return err
		}
	}
	if isClients := w.client != nil && w.script == nil; w.claims && isClients && !w.isDryRun() {
		return ErrCannotJudge
	}
	return nil
}

// SnapshotID is the name of the adopted snapshot on the shelf. Only an extract's differs from [Store.Epoch].
func (s *Store) SnapshotID() epoch.ID { return s.superblock().ID }

// CheckRead is [Partial.CheckRead], and allows everything on any other node.
func (s *Store) CheckRead(key string, isPrefix bool) error {
	if s.cfg.Partial == nil {
		return nil
	}
	return s.cfg.Partial.CheckRead(key, isPrefix)
}

// CheckWrite is [Partial.CheckWrite], and allows everything on any other node.
func (s *Store) CheckWrite(key string) error {
	if s.cfg.Partial == nil {
		return nil
	}
	return s.cfg.Partial.CheckWrite(key)
}

// ShownClock is the clock of a view. It differs from [Store.Clock] only on a partial leaf, where it has other writers too.
func (s *Store) ShownClock() clock.Vector {
	if s.IsPartial() {
		if v, err := s.layers(); err == nil {
			defer v.Close()
			return v.Overlay.Clock()
		}
	}
	return s.Clock()
}

// Shows reports whether that clock covers a change. If not, a partial leaf comes to expect it.
func (s *Store) Shows(change clock.Dot) bool {
	shows := change.Seq <= s.Seq(change.Writer)
	if !shows && s.IsPartial() {
		if v, err := s.layers(); err == nil {
			shows = v.Covers(change)
			v.Close()
		}
		if !shows {
			s.cfg.Partial.Expect(change)
		}
	}
	return shows
}

// ShowsAll is [Store.Shows] for each of some changes.
func (s *Store) ShowsAll(changes clock.Vector) bool {
	all := true
	for w, seq := range changes {
		all = s.Shows(clock.Dot{Writer: w, Seq: seq}) && all
	}
	return all
}

// IsAt reports that nothing has changed since a view.
func (s *Store) IsAt(m overlay.Moment) bool {
	v := s.overlay.View()
	defer v.Close()
	return v.IsAt(m)
}
