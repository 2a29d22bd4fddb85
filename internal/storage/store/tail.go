package store

import (
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Tail returns the changes that spare a fetch the tail's values, or nil unless the store is on the epoch's parent and
// has all of them. It is one view for the whole fetch, since later writes may be joined over those values.
func (s *Store) Tail(m *snapshot.Manifest) (tail snapshot.Tail, release func()) {
	if shown, _ := s.Epoch(); shown == (epoch.ID{}) || !m.HasTailPart(shown.Number) || !m.Descends(shown) {
		return nil, nil
	}
	v := s.overlay.View()
	for w, seq := range m.Tail() {
		if v.Seq(w) < seq {
			v.Close()
			return nil, nil
		}
	}
	s.overlay.Expect(m.Cut)
	return v.Roughly(m.Cut), v.Close
}
