package sim

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/vfs"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A depot may give up a write that an absent one holds. That write is disputed: until an epoch decides,
// each depot must show exactly the version that it holds. Then all must agree, and it must show or be listed.

// answerWithin is how long a member has to bring back lost writes.
const answerWithin = 20 * time.Second

// holeFilled hears that the depot has given up a writer's changes from+1 through to. That is
// within its rights only if damage took them, and any other depot that has them has had its time.
func (d *depot) holeFilled(writer clock.WriterID, from, to clock.Seq) {
	s, k := d.s, d.disk
	unanswered := slices.ContainsFunc(d.replica.Status(false).Losses, func(l api.Loss) bool { return len(l.WaitingFor) > 0 })
	for _, w := range s.model.writes[writer] {
		if w.to <= from || w.to > to || w.skipped {
			continue
		}
		for _, o := range s.others(d) {
			if !o.disk.durable.Covers(w.last()) && (o.run == nil || !o.replica.Store().Clock().Covers(w.last())) {
				continue
			}
			if s.now()-d.startedAt < answerWithin || s.settling && s.now()-s.healedAt >= answerWithin && o != s.harm.absent && o.answers(d) {
				s.failf("promise 1: %s has given up %s, which %s holds", d.Name, w.last(), o.Name)
			}
			w.heldOn = append(w.heldOn, o.disk)
		}
		if i := slices.IndexFunc(k.writes, func(stored *storedWrite) bool { return stored.write == w }); i >= 0 {
			if !k.mayBeLost(k.writes[i]) {
				s.failf("promise 1: %s has given up %s, which damage has not reached in every copy", d.Name, w.last())
			}
			s.rules.Lose(w.last())
		}
		if w.skipped = true; unanswered || len(w.heldOn) > 0 {
			s.dispute(w)
		}
	}
	s.model.revision++
}

// answers reports that the depot is on another's epoch, and so could have sent it changes.
func (d *depot) answers(other *depot) bool { return d.disk.epoch == other.disk.epoch }

func (s *swarm) dispute(w *write) {
	if !slices.Contains(s.model.disputed, w) {
		s.model.disputed = append(s.model.disputed, w)
	}
}

// noteMarks reads which changes the depot holds as given up.
func (d *depot) noteMarks() {
	if len(d.s.model.disputed) == 0 {
		return
	}
	readFails := d.disk.readFails
	d.disk.readFails = nil
	defer func() { d.disk.readFails = readFails }()
	v, err := d.replica.Store().RawView()
	if err != nil {
		return
	}
	defer v.Close()
	final, finalErr := view.FinalMarks(v.Snapshot)
	open, openErr := view.OpenMarks(context.Background(), v.Overlay)
	for _, w := range d.s.model.disputed {
		if finalErr == nil && openErr == nil && v.Covers(w.last()) {
			d.disk.gaveUp[w] = final.Covers(w.last()) || open.Covers(w.last())
		}
	}
	d.imposeVersion()
}

// imposeVersion has the reference take the depot's side in each dispute.
func (d *depot) imposeVersion() {
	for _, w := range d.s.model.disputed {
		if gaveUp, holds := d.disk.gaveUp[w]; holds && gaveUp != w.skipped {
			w.skipped = gaveUp
			d.s.model.revision++
		}
		// Package model knows only one version of a write, and nothing of the entry that lists it.
		for i := 0; !w.skipped && i < len(w.changes); i++ {
			d.s.clients.untraceable[w.changes[i].key] = true
		}
	}
}

// isRecovery reports whether a change lists writes that had been given up.
func (c *change) isRecovery() bool {
	return slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind == crdt.Create && e.Value == "r" })
}

// noteRecovery hears of each change that a depot makes by itself.
func (s *swarm) noteRecovery(w *write) {
	for _, c := range w.changes {
		if c.isRecovery() {
			s.marks[markRecovered]++
			s.clients.untraceable[c.key] = true
			if !slices.ContainsFunc(s.model.changes[c.key], func(lost *change) bool { return slices.Contains(s.model.disputed, lost.write) }) {
				s.failf("%s lists a write to %s as recovered, though nobody can have had one", w.last(), c.key)
			}
		}
	}
}

// disputesAreOver reports that all depots hold one version of each write, and have nothing left to list.
func (s *swarm) disputesAreOver() bool {
	return len(s.model.disputed) == 0 || !slices.ContainsFunc(s.depots, func(d *depot) bool {
		d.noteMarks()
		differs := func(w *write) bool { return d.disk.gaveUp[w] != s.depots[0].disk.gaveUp[w] }
		return slices.ContainsFunc(s.model.disputed, differs) || len(d.disk.givenUpFiles()) > 0
	})
}

func (k *disk) givenUpFiles() []string {
	return slices.DeleteFunc(k.Files(), func(name string) bool { return !strings.HasSuffix(name, ".given-up") })
}

// mendGivenUpFiles plays the operator. A depot must keep such a file for as long as the disk refuses to read it, since it may have the
// last copy of a write. Once an alarm has named it, the bad sector reads at last. The depot must then list all of it, and let it go.
func (s *swarm) mendGivenUpFiles() {
	for _, d := range s.depots {
		if !d.disk.rotten || d.run == nil {
			continue
		}
		for _, name := range d.disk.givenUpFiles() {
			if _, refused, _ := vfs.ReadSome(d.disk.FS, name); refused && d.asksFor(name) {
				contents, _ := vfs.ReadAll(d.disk.Clone(), name) // a copy has no bad sectors
				s.tracef("%s can read %s at last", d.Name, name)
				d.disk.Replace(name, contents)
			}
		}
	}
}

// isOwed reports that a client's write was given up, though a disk that is still here had it. A retry is not owed, since its entry stays.
func (s *swarm) isOwed(w *write) bool {
	survives := slices.ContainsFunc(s.depots, func(d *depot) bool { return slices.Contains(w.heldOn, d.disk) })
	return w.skipped && survives && w.request != nil && w.request.entry == ""
}

// accountDisputes requires that each value, removal and delete which is owed has been listed, unless another change had
// replaced it, and that no value is listed as recovered unless it was given up. For increments, see [swarm.accountCounter].
func (s *swarm) accountDisputes() {
	for _, w := range s.model.disputed {
		for _, c := range w.changes {
			for _, e := range c.entries {
				isListed := s.model.hasEntry(c.key, func(by *change, listed *crdt.Entry) bool { return by.isRecovery() && lists(listed, &e) })
				if s.isOwed(w) && !isListed && s.model.needsListing(c, &e) {
					s.failf("promise 1: %s was given up, and its write to %s%q is not listed, though a depot held it: %+v", w.last(), c.key, e.Path, e)
				}
			}
		}
	}
	for _, key := range s.model.keys {
		s.model.hasEntry(key, func(by *change, listed *crdt.Entry) bool {
			wasGivenUp := func(lost *change, e *crdt.Entry) bool {
				return lost.skipped && e.Kind == crdt.Value && lists(listed, e)
			}
			if by.isRecovery() && listed.Kind == crdt.Value && listed.Value != "0" && !s.model.hasEntry(key, wasGivenUp) {
				s.failf("%s lists %s in %s as recovered, which nobody gave up", by.last(), listed.Value, key)
			}
			return false
		})
	}
}

// lists reports whether an entry of a recovery stands for one that was lost. A delete may be listed as the removal of its fields.
func lists(listed, lost *crdt.Entry) bool {
	switch lost.Kind {
	case crdt.Value:
		return listed.Kind == crdt.Value && listed.Path == lost.Path && listed.Value == lost.Value
	case crdt.Removal:
		return listed.Kind == crdt.End || listed.Kind != crdt.Create && listed.Path == lost.Path
	}
	return true
}

// needsListing reports whether a lost entry is a value that nothing else has replaced, or else the only tombstone of a value that landed.
func (m *reference) needsListing(c *change, e *crdt.Entry) bool {
	replacedByAnother := func(value *crdt.Entry, butFor *crdt.Entry) bool {
		return m.hasEntry(c.key, func(_ *change, other *crdt.Entry) bool {
			return (other.Dot() != butFor.Dot() || other.Kind != butFor.Kind) && replaces(other, value)
		})
	}
	switch e.Kind {
	case crdt.Value:
		return !replacedByAnother(e, e) && !m.hasRetriedCopy(c.key, e)
	case crdt.Removal, crdt.End:
		shown := m.newest().committed(c.key)
		return shown.Exists() && slices.ContainsFunc(m.newest().docs[c.key], func(value crdt.Entry) bool {
			isShown := strings.Contains(string(shown.JSON()), value.Value)
			return value.Kind == crdt.Value && !value.Guarded && isShown && replaces(e, &value) && !replacedByAnother(&value, e)
		})
	}
	return false
}

// hasRetriedCopy reports whether the newest epoch has a value as the copy that a retry of its incarnation's entry made.
func (m *reference) hasRetriedCopy(key string, value *crdt.Entry) bool {
	return slices.ContainsFunc(m.newest().docs[key], func(e crdt.Entry) bool {
		return e.Kind == crdt.Value && e.Path == value.Path && e.Value == value.Value && m.hasEntry(key, func(_ *change, settle *crdt.Entry) bool {
			return settle.Kind == crdt.Settle && settle.Dot() == e.Dot() && settle.Incarnation == value.Incarnation
		})
	})
}

// replaces reports whether an entry's writer had seen a value, and wrote over it, removed it or deleted its document.
func replaces(e, value *crdt.Entry) bool {
	inField := e.Path == value.Path && (e.Kind == crdt.Value || e.Kind == crdt.Object || e.Kind == crdt.Removal)
	named := slices.ContainsFunc(e.CausalContext, func(d clock.Dot) bool { return d.Writer == value.Writer && d.Seq >= value.Seq })
	return e.Incarnation == value.Incarnation && (inField || e.Kind == crdt.End) && (named || e.Writer == value.Writer && e.Seq > value.Seq)
}

// hasEntry reports whether any change to a key, lost or not, has such an entry.
func (m *reference) hasEntry(key string, is func(*change, *crdt.Entry) bool) bool {
	return slices.ContainsFunc(m.changes[key], func(c *change) bool {
		return slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return is(c, &e) })
	})
}
