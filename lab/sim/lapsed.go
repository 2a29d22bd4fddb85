package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/model"
)

// The reference says what each epoch's deadlines took. From the moment that any depot shows that epoch, some disk must
// have each of those values, until a fault takes the last. A healed swarm has them on four disks, and lists no others.

func everyWriter(clock.WriterID) bool { return true }

// noteLapsed is told of an epoch when the first depot shows it. One in format 8 may be the work of depots that keep nothing.
func (s *swarm) noteLapsed(e *modelEpoch) {
	s.noteDropped(e)
	s.noteReleased(e)
	for _, key := range slices.Sorted(maps.Keys(e.lapsed)) {
		for _, l := range e.lapsed[key] {
			v := &keptValue{Value: lapsed.ValueOf(key, l, true), list: lapsedOf(s.aside.depots[l.Change.Writer]), spool: spoolsOf(e)}
			v.shards, v.incarnation = lapsed.ShardFiles(e.Manifest), l.Incarnation
			s.aside.lapsed, v.withdrawn = append(s.aside.lapsed, v), e.Format != epoch.Format8
			s.checkWasSpooled(e, v)
		}
	}
}

func spoolsOf(e *modelEpoch) string { return fmt.Sprintf("%s/%d-%s.", lapsed.Dir, e.Number, e.id.Hash) }

func (s *swarm) checkWasSpooled(e *modelEpoch, v *keptValue) {
	if v.forfeited = s.liveCopies(v) == 0; v.withdrawn && !slices.ContainsFunc(s.aside.disks, func(k *disk) bool { return s.holds(k, v) || k.asideWounded }) {
		s.failf("promise 1: epoch %s is shown, and no disk has had %s of %s, which its fold took", e.id, v.Value.Value, v.Key)
	}
}

func (s *swarm) isSpooled(v *keptValue) bool {
	return slices.ContainsFunc(s.depots, func(d *depot) bool { return d.disk.hasSpoolOf(v) })
}

// hasSpoolOf reports whether a disk has a sound spool with a lapsed value.
func (k *disk) hasSpoolOf(v *keptValue) bool {
	owner := v.list.Owner
	if v.list.Reason == api.ReasonSuperseded {
		owner = lapsed.BeatenOf(owner)
	} else if v.list.Reason == api.ReasonReleased {
		owner = lapsed.ReleasedOf(owner)
	}
	return v.spool != "" && slices.ContainsFunc(k.filesIn(v.spool), func(name string) bool {
		return (name == v.spool+"whole" || name == v.spool+"own" && k.owner == owner) && len(k.wounds[name]) == 0
	}) || v.shards != "" && slices.ContainsFunc(k.filesIn(v.shards), func(name string) bool {
		values, _ := lapsed.Read(k.FS, name, owner) // which leaves out what is damaged
		return slices.ContainsFunc(values, func(other segment.Value) bool { return other.Serial() == v.Serial() })
	})
}

// checkLapsedAreListed is for a converged swarm.
func (s *swarm) checkLapsedAreListed() {
	if len(s.aside.lapsed) == 0 {
		return
	}
	values := s.aside.lapsed // a timer may make more epochs meanwhile
	s.awaitFor(4*settleWithin, "a lapsed value is not in a list on four disks, or on all", func() bool {
		return !slices.ContainsFunc(values, func(v *keptValue) bool {
			return s.isSpooled(v) || v.withdrawn && !v.forfeited && s.liveCopies(v) < min(4, len(s.depots))
		})
	})
	listed, reader := map[segment.Place]bool{}, pick(s, s.depots...)
	for _, owner := range slices.Compact(slices.Sorted(maps.Values(s.aside.depots))) {
		for _, l := range s.awaitList(reader, lapsedOf(owner)) {
			listed[l.Place] = true
			if lapsed.DetailsOf(&l.Value).Final && !slices.ContainsFunc(s.aside.lapsed, func(v *keptValue) bool {
				return v.Serial() == l.Serial() && (v.list.Owner == owner || s.harm.hasTakenAny())
			}) {
				s.failf("%s of %s is in the lapsed list of %s, and no epoch took it from that depot", l.Value.Value, l.Key, owner)
			}
		}
	}
	for _, v := range values {
		if v.withdrawn && !v.forfeited && !listed[v.Place()] && !s.model.wasDeleted(v, reader.clock) {
			s.failf("promise 1: %s of %s has lapsed, and %s does not list it", v.Value.Value, v.Key, reader.Name)
		}
	}
	s.await("promise 5: the swarm did not stay converged", s.converged)
}

// lapsedOf is all that folds have handed out of one key.
func (m *reference) lapsedOf(key string) (values []segment.Value) {
	for _, e := range m.epochs {
		for _, l := range e.lapsed[key] {
			values = append(values, lapsed.ValueOf(key, l, true))
		}
	}
	return values
}

// wasDeleted reports whether a client deleted a lapsed value's document, at a depot that had the value and still showed that.
// It goes by the history, and not by what the depots make of it.
func (m *reference) wasDeleted(v *keptValue, held clock.Vector) bool {
	return slices.ContainsFunc(m.changes[v.Key], func(c *change) bool {
		if c.request == nil || !c.landedIn(held) || !c.saw.Covers(v.Change) && (c.writer != v.Change.Writer || c.to < v.Change.Seq) {
			return false
		}
		deletes := func(e api.Edit) bool { return e.Op == api.Delete && e.Key == v.Key }
		takesValues := func(e crdt.Entry) bool {
			return e.Kind == crdt.End && e.Incarnation == v.incarnation && len(e.CausalContext) > 0
		}
		return (c.request.entry != "" || slices.ContainsFunc(c.request.edits, deletes)) && slices.ContainsFunc(c.entries, takesValues)
	})
}

// outliveDeadlines ends a history. It folds all that is held, twice, at times that no wrong clock has reached, and
// requires that no deadline has lost a value. The first fold bounds the unsure deadlines, and the second passes those.
func (s *swarm) outliveDeadlines(held clock.Vector, superseded supersededList) error {
	const century = 100 * 365 * 24 * time.Hour
	m := s.model // a copy, since no depot will get these epochs
	for range 2 {
		parent := m.newest()
		manifest := snapshot.Manifest{Format: parent.Format, Number: parent.Number + 1, Cut: held, Time: parent.Time + century.Milliseconds()}
		next := &modelEpoch{Manifest: &manifest}
		if err := m.fold(parent, next); err != nil {
			return err
		}
		m.epochs = append(m.epochs, next)
		s.rules.AddEpoch(model.Epoch{Cut: next.Cut, Time: next.Time})
	}
	o := m.outlook(m.newest(), held)
	o.now = m.newest().Time
	v := superseded.showIn(o.view("the swarm", m.keys...))
	maps.DeleteFunc(v.Keys, func(key string, _ model.Answer) bool { return !traceable(key) || s.clients.untraceable[key] })
	for key, answer := range v.Keys {
		isRetracted := lapsed.Retracted(m.lapsedOf(key))
		for _, l := range slices.DeleteFunc(m.lapsedOf(key), func(v segment.Value) bool { return isRetracted(&v) }) {
			answer.Lapsed = append(answer.Lapsed, l.Value) // so the rules find any retraction that takes too much
		}
		v.Keys[key] = answer
	}
	return s.rules.CheckLapsed(v)
}

func lapsedOf(owner string) aside.List { return aside.List{Reason: api.ReasonLapsed, Owner: owner} }

// lapsedOptions keeps values for as long as superseded ones, since a history makes the lists grow old by days.
func (s *swarm) lapsedOptions() lapsed.Options {
	return lapsed.Options{KeepFor: aside.DefaultKeepFor, Custodians: pick(s, 1, 2, 8), StandInAfter: 20 * time.Second}
}
