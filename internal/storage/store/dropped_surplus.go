package store

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Surplus says that this depot may have listed more than folds dropped. It takes a value for beaten if it lacks the write that replaced it.
type Surplus struct {
	// Epoch is the one before whose adoption it listed them.
	Epoch    uint64
	Backlogs []crdt.Backlog
	// Searches are those that listed them.
	Searches []uint64
	until    time.Time
}

// surplusWait outlasts the longest wait of a custodian. It begins again at each start, since the node hears from none while it is down.
const surplusWait = time.Hour

const surplusFile, surplusVersion = "surplus", 1

// surplusKey is the swarm's own document in which a depot's disks leave their surpluses for the next, each under the name of its last search.
func surplusKey(depot string) string { return crdt.SystemPrefix + "surplus/" + depot }

func searchName(search uint64) string { return strconv.FormatUint(search, 16) }

// noteSurplus precedes the adoption, after which it could not be found again. What a search has listed may outlast this disk, so the swarm is told of it.
func (s *Store) noteSurplus(number uint64, backlogs []crdt.Backlog, search uint64, hasListed bool) error {
	surplus := &Surplus{Epoch: number, Backlogs: backlogs, Searches: []uint64{search}, until: s.cfg.Now().Add(surplusWait)}
	if last := s.surplus.Load(); last != nil && last.Epoch == number { // that adoption was cut short
		surplus.Searches = append(surplus.Searches, last.Searches...)
	}
	body, _ := json.Marshal(surplus) // numbers always encode
	if s.surplus.Store(surplus); hasListed {
		s.tellOfSurpluses(map[string]*string{searchName(search): new(string(body))})
	}
	return vfs.Save(s.cfg.FS, surplusFile, surplusVersion, body)
}

func (s *Store) tellOfSurpluses(patch map[string]*string) {
	if len(patch) > 0 {
		doc, _ := json.Marshal(patch)                     // strings always encode
		_, _ = s.WriteSystem(surplusKey(s.cfg.Name), doc) // without it, a later disk keeps too much, or looks once more
	}
}

// toldSurpluses returns those that the swarm has been told of. It leaves out any that cannot be read.
func (s *Store) toldSurpluses() (all []*Surplus) {
	v, err := s.layers()
	if err != nil {
		return nil
	}
	defer v.Close()
	told, _ := membersOf[string, string](v, surplusKey(s.cfg.Name))
	for _, name := range slices.Sorted(maps.Keys(told)) {
		if surplus := s.parseSurplus([]byte(told[name])); surplus != nil {
			all = append(all, surplus)
		}
	}
	return all
}

func (s *Store) parseSurplus(body []byte) *Surplus {
	surplus := &Surplus{until: s.cfg.Now().Add(surplusWait)}
	if json.Unmarshal(body, surplus) != nil {
		return nil
	}
	return surplus
}

// InheritSurplus takes on one that an earlier disk has left, if this one has none. It is called off the loop, once the node is current.
func (s *Store) InheritSurplus() {
	if told := s.toldSurpluses(); len(told) > 0 {
		s.surplus.CompareAndSwap(nil, told[0])
	}
}

// NeedlessSearches returns those that the swarm has been told of, and without which this depot's list is whole.
func (s *Store) NeedlessSearches() (searches []uint64) {
	for _, surplus := range s.toldSurpluses() {
		if s.IsWholeWithout(surplus) {
			searches = append(searches, surplus.Searches...)
		}
	}
	return searches
}

// loadSurplus takes a file that cannot be read for none. The list then merely keeps too much.
func (s *Store) loadSurplus() {
	if body, err := vfs.Load(s.cfg.FS, surplusFile, surplusVersion); err == nil {
		s.surplus.Store(s.parseSurplus(body))
	}
}

// Surplus returns the last, or nil once that has been dealt with. It reports whether custodians may still add to the list.
func (s *Store) Surplus() (last *Surplus, isAwaited bool) {
	last = s.surplus.Load()
	return last, last != nil && s.cfg.Now().Before(last.until)
}

// HasRewritten reports that a change's writer has set a field again with no condition, since the epoch's cut.
func (s *Store) HasRewritten(key string, field crdt.Path, change clock.Dot) (bool, error) {
	v, err := s.layers()
	if err != nil {
		return false, err
	}
	defer v.Close()
	entries, err := v.Overlay.Get(key)
	return slices.ContainsFunc(entries, func(e crdt.Entry) bool {
		return e.Kind == crdt.Value && !e.Guarded && e.Path == field && e.Writer == change.Writer && e.Seq > change.Seq
	}), err
}

// ForgetSurplus says that it has been. It is called off the loop.
func (s *Store) ForgetSurplus(done *Surplus) {
	if s.surplus.CompareAndSwap(done, nil) {
		_ = s.cfg.FS.Remove(surplusFile) // if it stays, the next start looks once more
	}
	patch := map[string]*string{}
	for _, told := range s.toldSurpluses() {
		if len(told.Searches) > 0 && slices.Contains(done.Searches, told.Searches[0]) {
			patch[searchName(told.Searches[0])] = nil
		}
	}
	s.tellOfSurpluses(patch)
}
