package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/rule"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// The store holds its clients' writes to the swarm's rules, as it drafts them. It checks no peer's change, and none of its own upkeep.

// rulebook keeps the rules parsed, so that a write need not read them.
type rulebook struct {
	touches atomic.Uint64 // zero while there has been no sign of any rule
	last    atomic.Pointer[readRules]
	reading sync.Mutex // comes before Store.mu
}

type readRules struct {
	version uint64 // see [Store.RulesVersion]
	group   string
	set     *rule.Set
}

// touch follows whatever may have changed the rules. It does nothing while there has been no sign of any.
func (b *rulebook) touch(isSign bool) {
	if isSign || b.touches.Load() > 0 {
		b.touches.Add(1)
	}
}

func (b *rulebook) noteSpans(spans []crdt.Span) {
	if slices.ContainsFunc(spans, func(span crdt.Span) bool { return span.MayName(view.RulesKey) }) {
		b.touch(true)
	}
}

// lookIn goes before a swap, which can do no I/O.
func (b *rulebook) lookIn(snap *snapshot.Snapshot) {
	entries, err := snap.Get(view.RulesKey)
	b.touch(len(entries) > 0 || err != nil)
}

// NoteRules is given those that a partial leaf has been told, once they show or only wait for a swap.
func (s *Store) NoteRules(group string) { s.rules.touch(group != "" && group != "{}") }

// lookForRules is for a start.
func (s *Store) lookForRules() {
	group, err := s.readRules()
	s.NoteRules(group)
	s.rules.touch(err != nil && !errors.Is(err, ErrJoining))
}

// RulesVersion rises whenever the rules may have changed, and is zero if there have been none. It does no I/O.
func (s *Store) RulesVersion() uint64 {
	if touches := s.rules.touches.Load(); touches > 0 {
		return touches + s.Falls()
	}
	return 0
}

var noRules = new(rule.Set)

// Rules returns those that a write would be held to now. While damage hides them, the last that were read hold.
func (s *Store) Rules() (*rule.Set, error) {
	if s.RulesVersion() == 0 {
		return noRules, nil
	}
	if last := s.rules.last.Load(); last != nil && last.version == s.RulesVersion() {
		return last.set, nil
	}
	s.rules.reading.Lock()
	defer s.rules.reading.Unlock()
	last, version := s.rules.last.Load(), s.RulesVersion()
	group, err := s.readRules()
	switch {
	case err != nil && last == nil:
		return nil, fmt.Errorf("read the swarm's rules: %w", err)
	case err != nil:
		return last.set, nil
	}
	next := &readRules{version: version, group: group}
	if last != nil && last.group == group {
		next.set = last.set
	} else {
		next.set = rule.ParseSet(group)
		s.records.Follow(next.set.HistoryIDs())
	}
	s.rules.last.Store(next)
	return next.set, nil
}

func (s *Store) readRules() (string, error) {
	v, err := s.layers()
	if err != nil {
		return "", err
	}
	defer v.Close()
	group, _, err := v.Rules()
	return group, err
}

// obey holds all of a write's steps to the rules.
func (w *write) obey() {
	for i := range w.steps {
		w.steps[i].isRuled = always
	}
}

func always() bool { return true }

// ruling is the rules' word on one attempt at a write. Only what all its edits leave of a document counts.
type ruling struct {
	rules *rule.Set
	docs  map[string]ruledDoc
}

type ruledDoc struct {
	existed bool // before the write
	broken  error
}

// newRuling marks the steps that some rule or history covers.
func (s *Store) newRuling(steps []step) (r ruling, err error) {
	for i := range steps {
		if steps[i].isRuled == nil || steps[i].make == nil {
			continue
		}
		if r.rules == nil {
			if r.rules, err = s.Rules(); err != nil {
				return r, err
			}
		}
		steps[i].isCovered = r.rules.Covers(steps[i].key)
		if steps[i].op != "" {
			steps[i].keepMillis, steps[i].isRecorded = r.rules.Records(steps[i].key)
		}
	}
	return r, nil
}

// note judges what a step has left, and returns the work that took.
func (r *ruling) note(s *step, existed bool, after *crdt.State) int {
	if !s.isCovered || !s.isRuled() {
		return 0
	}
	if r.docs == nil {
		r.docs = map[string]ruledDoc{}
	} else if earlier, ok := r.docs[s.key]; ok {
		existed = earlier.existed
	}
	work, broken := r.rules.Check(rule.Write{Key: s.key, Existed: existed, Exists: after.Exists(), Doc: after.JSON})
	r.docs[s.key] = ruledDoc{existed, broken}
	return int(work)
}

// verdict names the first document that the write would leave broken.
func (r *ruling) verdict(steps []step) (broken error) {
	for i := 0; i < len(steps) && r.docs != nil && broken == nil; i++ {
		broken = r.docs[steps[i].key].broken
	}
	return broken
}

// Watershed divides a disk's writes. All that follow it are held to the rules with those IDs, for as long as those stand.
// A node holds all the others if it has that epoch or a later one, and the changes in Last.
type Watershed struct {
	IDs   []string
	Epoch uint64
	Last  []clock.Dot
	// Histories has the ids of those that record all writes after Time. Every write from before Time has been made.
	Histories []string
	Time      int64
}

// Watershed waits its turn as a write does, and so follows any that was drafted under earlier rules. A restart will still find those rules.
func (s *Store) Watershed() (Watershed, error) {
	var found Watershed
	if _, err := s.submit(&write{watershed: &found}); err != nil {
		return found, err
	}
	return found, cmp.Or(s.Sync(), s.failed()) // a write that a failing disk has refused may be in its log all the same
}

func (st *stage) findWatershed(into *Watershed) error {
	rules, err := st.store.Rules()
	if err != nil {
		return err
	}
	made := clock.Vector{st.writer: st.seq}
	for w, last := range st.owed {
		if w != st.writer {
			made[w] = min(last, st.view.Overlay.Seq(w)) // damage may have taken the rest
		}
	}
	*into = Watershed{slices.Clone(rules.IDs), st.view.Epoch().Number, made.Beyond(st.view.Snapshot.Manifest().Cut).Dots(), rules.HistoryIDs(), st.now}
	return nil
}
