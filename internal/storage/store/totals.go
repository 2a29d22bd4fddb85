package store

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// totals is the state of this writer's running totals of increments.
type totals struct {
	writer clock.WriterID // the rest is void if the store has taken a new one
	closed clock.Seq      // its last change that closed them
	open   bool           // it has incremented since
	opened crdt.Opened    // likewise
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
	st.setOpened(crdt.Opened{})
}

func (st *stage) noteTotals(c *crdt.Change) {
	if c.Increments() {
		st.totals.open = true
		st.setOpened(st.totals.opened.Plus(c.Opened()))
	}
}

func (st *stage) setOpened(o crdt.Opened) {
	st.totals.opened = o
	st.store.manyTotals.Store(o.WorthClosing(crdt.ManyTotals))
}

// TakeManyTotals reports that a write since the last call has left so many totals open that they are worth closing.
func (s *Store) TakeManyTotals() bool { return s.manyTotals.Swap(false) }
