package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/lab/model"
)

// anyBooking claims some contested keys, or renews or releases them.
func (s *swarm) anyBooking(o outlook) (edits []api.Edit) {
	for _, i := range s.rng.Perm(s.workload.contestedKeys + 1)[:pick(s, 1, 1, 2, 3)] {
		e := api.Edit{Op: api.Put, Key: fmt.Sprintf("%s%02d", contested, i), Doc: body{"a": []byte(s.token())}.json()}
		if current := o.answer(e.Key); current.Doc == "" {
			e.IfAbsent = true
		} else if e.IfMatch = api.Condition(current.Version); s.oneIn(4) {
			e.Op = pick(s, api.Put, api.Patch)
		} else {
			e.Op, e.Doc = api.Delete, nil
		}
		edits = append(edits, s.withAnyDeadline(e))
	}
	return edits
}

// noteSpent is told of the documents that the depot has listed as spent.
func (d *depot) noteSpent(docs []store.Spent) {
	for _, doc := range docs {
		d.s.tracef("%s lists %s=%s as spent", d.Name, doc.Key, doc.Doc)
		value := segment.Value{Key: doc.Key, Value: doc.Doc, Change: doc.Created}
		d.s.aside.values = append(d.s.aside.values, &keptValue{Value: value, list: aside.List{Reason: api.ReasonSpent, Owner: d.Name}, disk: d.disk, sifted: true})
	}
}

// noteTakenBack marks the writes that a sift takes back, if the write is one. No other depot may have had them, and their documents must be listed.
func (d *depot) noteTakenBack(by *write, rows string) {
	var row crdt.Entry
	if !strings.HasPrefix(crdt.ReadRow(wire.NewReader(rows), &row), crdt.SiftPrefix) {
		return
	}
	s, sift := d.s, crdt.ReadSift(&row)
	var ids []clock.Dot
	for _, w := range s.model.writes[by.writer] {
		if len(w.changes) == 0 || !w.changes[0].entries[0].Guarded || !sift.Spent(clock.Dot{Writer: w.writer, Seq: clock.Seq(w.changes[0].entries[0].Tag)}) {
			continue
		}
		s.tracef("%s takes back %s by %s", d.Name, w.last(), by.last())
		s.marks[markSpent]++
		w.spentBy, ids = append(w.spentBy, by), append(ids, w.last())
		for _, c := range w.changes {
			for _, e := range c.entries {
				isIt := func(v *keptValue) bool {
					return v.list.Reason == api.ReasonSpent && v.Key == c.key && v.Change == e.Incarnation
				}
				if e.Kind == crdt.Create && !slices.ContainsFunc(s.aside.values, isIt) {
					s.failf("promise 1: %s takes back its claim %s of %s, and has not listed it", d.Name, e.Dot(), c.key)
				}
			}
		}
		isCopied := w.copied || s.copied.Covers(w.last())
		if isCopied {
			s.model.leaked = append(s.model.leaked, leakedSift{by, sift, w, d.identity()})
		}
		for _, other := range s.others(d) {
			if !isCopied && other.run != nil && w.landedIn(other.clock) {
				s.failf("%s takes back %s, which %s has", d.Name, w.last(), other.Name)
			}
		}
	}
	if err := s.rules.Spend(by.last(), ids); err != nil {
		s.failRule(err)
	}
}

// isTakenBack reports whether a depot with this clock has a sift of the write.
func (m *reference) isTakenBack(w *write, held clock.Vector) bool {
	return slices.ContainsFunc(w.spentBy, func(by *write) bool { return by.landedIn(held) && slices.Contains(m.writes[by.writer], by) })
}

// leakedSift takes back a write that a copy of its disk has.
type leakedSift struct {
	*write
	sift  *crdt.Sift
	spent *write
	at    string // the original disk
}

// noteLeaks is for a view that is about to be judged. A depot cannot know what a copy of its disk has done with a spent claim. Once a
// copy has shown it, an epoch has taken it, or another writer has written beside it, only the reference says what must show: package model has no rule for that.
func (s *swarm) noteLeaks(v model.View) {
	for _, l := range s.model.leaked {
		lacksTheSift := func(held clock.Vector) bool { return l.spent.landedIn(held) && !l.landedIn(held) }
		isOut := v.Depot != l.at && lacksTheSift(v.Clock) || slices.ContainsFunc(s.model.epochs, func(e *modelEpoch) bool { return lacksTheSift(e.Cut) })
		for _, c := range l.spent.changes {
			if isOut || slices.ContainsFunc(s.model.changes[c.key], func(o *change) bool { return o.writer != l.writer && lacksTheSift(o.saw) }) {
				s.clients.untraceable[c.key] = true
			}
		}
	}
}

// withReleases adds to a key's changes the deletes of any documents that an epoch holds by such a write.
func (m *reference) withReleases(key string, after, upto clock.Vector, changes []crdt.Entry) []crdt.Entry {
	for _, l := range m.leaked {
		if !l.landedIn(upto) || after.Covers(l.last()) || !slices.Contains(m.writes[l.writer], l.write) {
			continue
		}
		if i := slices.IndexFunc(m.epochs, func(e *modelEpoch) bool { return maps.Equal(e.Cut, after) }); i >= 0 {
			changes = crdt.Sifts{}.With(l.sift).Remove(key, m.epochs[i].docs[key], changes)
		}
	}
	return changes
}
