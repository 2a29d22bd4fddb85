package sim

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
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
		return slices.ContainsFunc(s.model.disputed, differs) ||
			slices.ContainsFunc(d.disk.Files(), func(name string) bool { return strings.HasSuffix(name, ".given-up") })
	})
}

// accountDisputes requires that each value which was given up has been listed, if a disk that is still here had it.
func (s *swarm) accountDisputes() {
	for _, w := range s.model.disputed {
		survives := slices.ContainsFunc(s.depots, func(d *depot) bool { return slices.Contains(w.heldOn, d.disk) })
		for i := 0; w.skipped && survives && w.request != nil && w.request.entry == "" && i < len(w.changes); i++ {
			c := w.changes[i]
			setsAValue := slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind == crdt.Value }) &&
				!slices.ContainsFunc(c.entries, func(e crdt.Entry) bool { return e.Kind == crdt.End })
			writtenOver := slices.ContainsFunc(s.model.changes[c.key], func(later *change) bool { return later.writer == w.writer && later.to > w.to })
			if setsAValue && !writtenOver && !slices.ContainsFunc(s.model.changes[c.key], (*change).isRecovery) {
				s.failf("promise 1: %s was given up, and its write to %s is not listed, though a depot held it", w.last(), c.key)
			}
		}
	}
}
