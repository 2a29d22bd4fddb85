package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/commitlog"
)

// show adds spans to the overlay.
func (s *Store) show(spans []crdt.Span) error {
	s.files.Skips.Note(spans)
	return s.judge.Show(spans, s.overlay)
}

// announce tells the store's owner of spans that have become visible.
func (s *Store) announce(spans []crdt.Span) {
	s.rules.noteSpans(spans)
	s.Rejudge()
	s.restating.noteDeletes(spans)
	s.cfg.Applied(spans)
}

var (
	errLateSift    = errors.New("a sift has withdrawn values that this node held")
	errManyChanged = errors.New("verdicts may have changed on too many keys to list")
)

// Rejudge brings the verdicts up to date, so that no reader has to, and reports the keys on
// which any changed. The owner must call it after a swap.
func (s *Store) Rejudge() {
	// Callers take turns, so that none returns while another has yet to report its keys.
	s.rejudgeMu.Lock()
	defer s.rejudgeMu.Unlock()
	if late, own := s.overlay.LateSifts(), s.spending.sifts.Load(); late > s.lateSifts+own && s.cfg.Rejudged != nil {
		s.lateSifts = late - own
		s.cfg.Rejudged(nil, errLateSift)
	}
	if s.judge.Idle() {
		return
	}
	// Taking a view is what makes the judge catch up.
	v, err := s.RawView()
	if err == nil {
		v.Close()
	}
	for _, changed := range s.judge.TakeChanged() {
		if keys, every := changed.List(); every {
			err = errManyChanged
		} else if s.cfg.Rejudged != nil {
			s.cfg.Rejudged(keys, nil)
		}
	}
	if err != nil && s.cfg.Rejudged != nil {
		s.cfg.Rejudged(nil, err)
	}
}

// verdictsDir has the judge's scratch files, and what it has saved.
const verdictsDir = "claims"

// loadVerdicts uses none that were saved if damage may have taken a change since: the clock can pass over one that is given up.
func (s *Store) loadVerdicts() {
	pool := s.shelf.Scratch()
	saved := pool.NameFiles(verdictsDir, fmt.Sprintf("%016x", uint64(s.cfg.Writer)))
	s.judge.Load(pool, saved, func(had clock.Vector) bool { return s.isWhole() && s.Includes(had) })
}

func (s *Store) isWhole() bool {
	b := s.superblock()
	return b.Behind == commitlog.NotBehind && !b.Waived && len(b.Losses) == 0
}

// saveVerdicts is for whenever the overlay has a new table. The caller holds checkpointMu.
func (s *Store) saveVerdicts() {
	if err := s.judge.Save(s.layers, s.Sync); err != nil {
		s.cfg.Log.Warn("could not save the verdicts on undecided writes; a restart would judge them again", "error", err)
	}
}

// Undecided is the number of transactions that no epoch has made final.
func (s *Store) Undecided() int {
	txns, _ := s.judge.Undecided()
	return txns
}

// UndecidedKeys counts the keys that those write, up to some hundreds of thousands.
func (s *Store) UndecidedKeys() int {
	_, keys := s.judge.Undecided()
	return keys
}

// errFallsAtOnce is a backstop. A write's record should let it pass all that its writer holds.
var errFallsAtOnce = api.Errorf(api.CodeConflict, "the condition holds, but this write would lose at once to an earlier one, so it was not made. Try again after the next epoch")

var errUnjudged = fmt.Errorf("this write cannot be judged without a document that was %w", vfs.ErrDamaged)

// rehearse judges a write that is about to be staged. The group's later writes then
// see the verdicts that they would have seen if it had been committed alone.
func (st *stage) rehearse(change *crdt.Change, rows string) error {
	notices := slices.Collect(crdt.Notices(crdt.Span{Rows: rows}))
	if len(notices) == 0 {
		return nil
	}
	changed := func(key string) ([]crdt.Entry, error) {
		stored, err := st.view.Overlay.Get(key)
		return joined(stored, st.made[key]), err
	}
	trial := st.replay.Fork()
	if _, err := trial.Advance(notices, st, st.view.Snapshot.Get, changed); err != nil {
		trial.Close()
		if errors.Is(err, spill.ErrLost) {
			st.store.judge.Redo()
		}
		return err
	}
	verdicts := trial.Verdicts()
	if len(verdicts.Spoilt) > len(st.verdicts.Spoilt) {
		trial.Close()
		st.store.judge.Redo() // so that it withholds them
		return errUnjudged
	}
	if change.Falls(verdicts) {
		trial.Close()
		return errFallsAtOnce
	}
	st.replay.Close()
	st.replay, st.verdicts, st.doesMore = trial, verdicts, true
	st.store.spending.note(notices)
	return nil
}
