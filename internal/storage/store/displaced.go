package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// A write may take the slot of one of this node's beaten values: see [crdt.Displaced]. It then leaves the queue, lists
// the value, and is drafted again. If it fails after that, the value is both listed and in its document, as after a crash in a withdrawal.

var errDisplaces = errors.New("the write must wait until a value that it would displace has been listed")

// displacement is the values that a write has been found to displace.
type displacement struct{ listed, unlisted []crdt.Displaced }

// checkDisplaced puts a write off if its draft displaces a value that it has yet to list.
func (w *write) checkDisplaced(change *crdt.Change) error {
	d := &w.displaces
	d.unlisted = nil
	for _, value := range change.Displaced() {
		isSame := func(other crdt.Displaced) bool {
			return other.Key == value.Key && other.Path == value.Path && other.Dot == value.Dot
		}
		if value.Key < crdt.SystemPrefix && !slices.ContainsFunc(d.listed, isSame) {
			d.unlisted = append(d.unlisted, value)
		}
	}
	if len(d.unlisted) == 0 || w.isDryRun() {
		return nil
	}
	return errDisplaces
}

// resumeDisplacing is [Store.resume] if the first of the writes was put off for that.
func (s *Store) resumeDisplacing(writes []*write) []*write {
	first := writes[0]
	d := &first.displaces
	if err := s.listDisplaced(d.unlisted); err != nil {
		first.err = err
		return writes[1:]
	}
	d.listed = append(d.listed, d.unlisted...)
	return s.queueAll(writes)
}

func (s *Store) listDisplaced(values []crdt.Displaced) error {
	if s.cfg.Superseded == nil {
		return s.quarantineDisplaced(values)
	}
	v, err := s.View()
	if err != nil {
		return err
	}
	defer v.Close()
	list := make([]Superseded, len(values))
	for i, value := range values {
		list[i] = supersededOf(v, value.Key, value.Conflict)
	}
	if err := s.cfg.Superseded(list); err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	return nil
}

// quarantineDisplaced is for a leaf, which keeps no list.
func (s *Store) quarantineDisplaced(values []crdt.Displaced) error {
	for _, value := range values {
		if _, err := s.submit(listingOf(value.Key, value.Listing())); err != nil {
			return err
		}
	}
	return nil
}
