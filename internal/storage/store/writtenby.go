package store

import "github.com/tidewater-freight/tideline/internal/base/clock"

// WrittenBy is the part of a clock whose writers belong to depots that match. A name that cannot be read is "".
func (s *Store) WrittenBy(c clock.Vector, matches func(depot string) bool) clock.Vector {
	nameOf := func(clock.WriterID) (string, error) { return "", nil }
	if v, err := s.RawView(); err == nil {
		defer v.Close()
		nameOf = v.NodeOf
	}
	part := clock.Vector{}
	for _, d := range c.Dots() {
		if name, _ := nameOf(d.Writer); matches(name) {
			part.Raise(d)
		}
	}
	return part
}

// WritersNamed is [view.View.WritersNamed], and is empty if there is no view.
func (s *Store) WritersNamed(node string) []clock.WriterID {
	v, err := s.RawView()
	if err != nil {
		return nil
	}
	defer v.Close()
	return v.WritersNamed(node)
}
