package store

import (
	"errors"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// show adds spans to the overlay.
func (s *Store) show(spans []crdt.Span) error { return s.judge.Show(spans, s.overlay) }

// announce tells the store's owner of spans that have become visible.
func (s *Store) announce(spans []crdt.Span) {
	s.Rejudge()
	s.cfg.Applied(spans)
}

var errLateSift = errors.New("a sift has withdrawn values that this node held")

// Rejudge brings the verdicts up to date, so that no reader has to, and reports the keys on
// which any changed. The owner must call it after a swap.
func (s *Store) Rejudge() {
	// Callers take turns, so that none returns while another has yet to report its keys.
	s.rejudgeMu.Lock()
	defer s.rejudgeMu.Unlock()
	if late := s.overlay.LateSifts(); late != s.lateSifts && s.cfg.Rejudged != nil {
		s.lateSifts = late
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
	if keys := s.judge.TakeChanged(); (len(keys) > 0 || err != nil) && s.cfg.Rejudged != nil {
		s.cfg.Rejudged(keys, err)
	}
}

// Undecided is the number of transactions that no epoch has made final.
func (s *Store) Undecided() int { return s.judge.Undecided() }

// totals is the state of this writer's running totals of increments.
type totals struct {
	writer clock.WriterID // the rest is void if the store has taken a new one
	closed clock.Seq      // its last change that closed them
	open   bool           // it has incremented since
}

// CloseTotals ends this writer's running totals, so that a fold whose cut holds the change
// can add them into their counters' sums. It does nothing if there are none.
func (s *Store) CloseTotals() error {
	_, err := s.submit(&write{system: true, closes: true})
	return err
}

func (st *stage) closeTotals() {
	if !st.totals.open {
		return
	}
	by := st.author()
	by.Seq++
	doc := crdt.CloseTotals(by)
	st.addRows(by, crdt.AppendRow(nil, doc.Key, &doc.Entries[0]))
	st.totals.closed, st.totals.open = by.Seq, false
}
