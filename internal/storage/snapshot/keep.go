package snapshot

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
)

// maxUnfinished bounds the epochs whose unfinished builds stay on disk.
const maxUnfinished = 3

// Keep deletes the snapshots that keep refuses, the unfinished builds that a
// kept snapshot has overtaken, and all packs that nothing uses any more.
//
// It leaves alone whatever is open or held, whatever keep says: a later call gets it.
// So a snapshot that has just been made cannot be lost to a stale predicate.
// With nothing to delete it does no I/O, and may be called often.
func (s *Shelf) Keep(keep func(epoch.ID) bool) error { return s.keep(keep, 0, maxUnfinished) }

// MakeRoom is [Shelf.Keep] for a disk that is full. Of the unfinished builds it spares only any that is running, and the
// newest epoch's unless that is older than the one being fetched. A running one holds on to the others' packs until it is
// closed, so MakeRoom reports whether it has dropped anything.
func (s *Shelf) MakeRoom(keep func(epoch.ID) bool, fetched uint64) (dropped bool, err error) {
	before := len(s.sortedListings())
	err = s.keep(keep, fetched, 1)
	return len(s.sortedListings()) < before, err
}

func (s *Shelf) keep(keep func(epoch.ID) bool, oldestUnfinished uint64, mostUnfinished int) error {
	s.replays.Tidy() // the scratch files of the epoch before may still be open
	refused := map[epoch.ID]bool{}
	for _, id := range s.Held() {
		refused[id] = !keep(id)
	}
	s.disk.Lock()
	defer s.disk.Unlock()
	if err := s.deleteListings(s.unlist(refused, oldestUnfinished, mostUnfinished)); err != nil {
		return fmt.Errorf("delete old snapshots: %w", err)
	}
	if err := s.deletePacks(); err != nil {
		return fmt.Errorf("delete unused packs: %w", err)
	}
	return nil
}

// unlist moves the files that should go to s.doubtful, and returns all of those.
func (s *Shelf) unlist(refused map[epoch.ID]bool, oldestUnfinished uint64, mostUnfinished int) []*listing {
	listings := s.sortedListings()
	s.mu.Lock()
	defer s.mu.Unlock()
	var newestKept uint64
	for _, l := range listings {
		if l.progress == 0 && !refused[l.id] {
			newestKept = l.id.Number
		}
	}
	unfinished := map[epoch.ID]bool{}
	for _, l := range slices.Backward(listings) {
		var stays bool
		if l.progress == 0 {
			stays = !refused[l.id] || l.snapshot.isOpen() || slices.Contains(s.holds, l.id) ||
				slices.ContainsFunc(s.replaced, func(old *Snapshot) bool { return old.id == l.id && old.isOpen() })
		} else {
			if l.id.Number > newestKept && l.id.Number >= oldestUnfinished && len(unfinished) < mostUnfinished {
				unfinished[l.id] = true
			}
			stays = unfinished[l.id] || slices.ContainsFunc(s.jobs, func(j *job) bool { return j.progress == l })
		}
		if !stays {
			delete(s.listings, l.name())
			s.doubtful = append(s.doubtful, l)
		}
	}
	return s.doubtful
}

// deleteListings makes sure that no file on disk can come back from a crash to
// name packs that are about to be deleted.
func (s *Shelf) deleteListings(doubtful []*listing) error {
	if len(doubtful) == 0 {
		return nil
	}
	for _, l := range doubtful {
		if s.listing(l.name()) == nil { // or else it has been made again since
			if err := errors.Join(s.dropIndexMirror(l), s.remove(s.path(l.name()))); err != nil {
				return err
			}
		}
	}
	if err := s.syncDir(); err != nil {
		return err
	}
	s.doubtful = nil
	return nil
}

func (s *Shelf) deletePacks() error {
	used := map[serial]bool{}
	for _, l := range s.sortedListings() {
		if err := s.readPacks(l); err != nil {
			return err
		}
		maps.Copy(used, l.packs)
	}
	for _, n := range s.unusedPacks(used) {
		p := s.pack(n)
		if err := p.dropMirror(); err != nil {
			return err
		}
		if err := s.remove(p.path); err != nil {
			return err
		}
		p.close()
		s.mu.Lock()
		delete(s.packs, n)
		s.mu.Unlock()
	}
	return nil
}

// unusedPacks lists the packs that neither files, as given, nor memory refer to.
func (s *Shelf) unusedPacks(used map[serial]bool) []serial {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.replaced = slices.DeleteFunc(s.replaced, func(old *Snapshot) bool { return !old.isOpen() })
	for _, old := range s.replaced {
		maps.Copy(used, old.packs)
	}
	for _, j := range s.jobs {
		for _, n := range slices.Concat(j.own, j.borrowed) {
			used[n] = true
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.packs)), func(n serial) bool { return used[n] })
}

func (s *Shelf) remove(path string) error { return vfs.Discard(s.fs, path) }
