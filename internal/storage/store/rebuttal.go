package store

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// NeedsRebuttal reports whether some claim may have taken over a document whose deadline is still ahead, by a fast clock.
func (s *Store) NeedsRebuttal(now time.Time) bool { return s.judge.HasPremature(now.UnixMilli()) }

// Rebut makes those claims fall, on every depot. Now reads a clock that the caller knows not to be slow.
func (s *Store) Rebut(now func() time.Time) error {
	_, err := s.submit(&write{system: true, rebuts: now})
	return err
}

// rebut reads the clock only now, when the stage has its view, so that it does hold those claims at that time.
func (st *stage) rebut(now func() time.Time) error {
	at := now().UnixMilli()
	for _, held := range st.replay.Premature(at) {
		by := st.author()
		by.Seq, by.Time = by.Seq+1, at
		doc := crdt.Rebut(held, by)
		rows := crdt.AppendRow(nil, doc.Key, &doc.Entries[0])
		if err := st.rehearse(crdt.NewChange(false), string(rows)); err != nil {
			return err
		}
		st.addRows(by, rows)
	}
	return nil
}
