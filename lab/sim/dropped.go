package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
)

// The reference says which beaten values each epoch's fold dropped. They are held to the same as those that their depot withdrew.

const (
	markDropped       = "homecoming: a fold dropped a beaten value"
	markDroppedShared = "homecoming: a fold dropped a stayer's beaten value"
)

// drop ends a fold. It requires that this changes nothing but documents' conflicts.
func (m *reference) drop(parent, next *modelEpoch, at *crdt.Folding) error {
	if len(at.Backlogs) == 0 {
		return nil
	}
	if err := m.dropReleased(next, at); err != nil {
		return err
	}
	next.dropped = map[string][]crdt.Conflict{}
	shown := func(key string) string {
		state := crdt.Resolve(next.docs[key], next.Outlook())
		doc := docOf(key, state)
		doc.Conflicts = nil
		return spell(doc) + " " + spellEntries(entriesOf(key, state))
	}
	for _, key := range m.keys {
		was := shown(key)
		next.docs[key] = new(crdt.State).Drop(key, slices.Clone(next.docs[key]), m.between(key, parent.Cut, next.Cut), at)
		if next.dropped[key] = slices.Clone(at.Lapses.TakeBeaten()); shown(key) != was {
			return fmt.Errorf("dropping beaten values in %s changed %s from\n\t%s\nto\n\t%s", next.id, key, was, shown(key))
		}
	}
	return nil
}

// noteDropped is told of an epoch when the first depot shows it.
func (s *swarm) noteDropped(e *modelEpoch) {
	for _, key := range slices.Sorted(maps.Keys(e.dropped)) {
		for _, c := range e.dropped[key] {
			v := &keptValue{
				Value: segment.Value{Key: key, Field: c.Path.Pointer(), Value: c.Value, Change: c.Dot},
				list:  aside.List{Reason: api.ReasonSuperseded, Owner: s.aside.depots[c.Writer]},
				spool: spoolsOf(e), shards: lapsed.ShardFiles(e.Manifest), withdrawn: true,
			}
			s.tracef("epoch %s drops %s=%s of %s", e.id, v.Field, c.Value, key)
			if s.marks[markDropped]++; e.OwnBacklogs()[c.Writer][0].Shared {
				s.marks[markDroppedShared]++
			}
			s.aside.values = append(s.aside.values, v)
			s.checkWasSpooled(e, v)
		}
	}
}

// releaseReplaced lets go of the dropped values that a plain write has since replaced, having seen them, for as long as that write survives. Their depot lists no such value.
func (s *swarm) releaseReplaced() {
	for _, v := range s.aside.values {
		replaces := func(e crdt.Entry) bool {
			named := slices.ContainsFunc(e.CausalContext, func(d clock.Dot) bool { return d.Writer == v.Change.Writer && d.Seq >= v.Change.Seq })
			inItsSlot := (e.Kind == crdt.Value || e.Kind == crdt.Object) && e.Writer == v.Change.Writer && e.Seq > v.Change.Seq
			return !e.Guarded && (named || inItsSlot) && (e.Kind == crdt.End || e.Path.Pointer() == v.Field)
		}
		if v.shards != "" && v.list.Reason == api.ReasonSuperseded {
			v.withdrawn = !slices.ContainsFunc(s.model.changes[v.Key], func(c *change) bool { return slices.ContainsFunc(c.entries, replaces) && s.isStillHeld(c.write) })
		}
	}
}

// isStillHeld reports whether an epoch has a write, or a depot that is still here.
func (s *swarm) isStillHeld(w *write) bool {
	return w.landedIn(s.model.newest().Cut) || slices.ContainsFunc(s.depots, func(d *depot) bool { return d.run != nil && w.landedIn(d.clock) || w.landedIn(d.disk.durable) })
}

func (s *swarm) awaitDroppedAreListed() {
	s.awaitFor(4*settleWithin, "a dropped value is still in a spool", func() bool {
		return !slices.ContainsFunc(s.aside.values, s.isSpooled)
	})
}

// vie has every depot patch one document, at some time within a spell. Those that are apart then beat one another's values.
func (s *swarm) vie(spell time.Duration) {
	key := fmt.Sprintf("%s%02d", plain, s.rng.IntN(s.workload.plainKeys))
	for _, d := range s.depots {
		s.after(s.between(0, spell), func() {
			if d.disk.epoch > 0 {
				d.serve(func() {
					d.submit(&request{edits: []api.Edit{{Op: api.Patch, Key: key, Doc: s.body(key, false).json()}}})
				})
			}
		})
	}
}
