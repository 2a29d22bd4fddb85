package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/replica/walltime"
	"github.com/tidewater-freight/tideline/internal/storage/importer"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/lab/model"
)

// The reference shows that a depot answers as package crdt says it should. Package
// model shares no code with either, and shows that this is what the documents promise.

// traceable reports whether package model can judge a key.
func traceable(key string) bool { return !strings.HasPrefix(key, counter) }

// noteUntraceableCounts is told of a request that is about to be sent. Sent again, it may give a
// counter a total that package model cannot take apart: a put that was refused at first may set a total
// that is out of date, and an increment whose receipt was damaged in every copy may count again.
// So may a retry, of a put that its depot has completed with such a total.
func (d *depot) noteUntraceableCounts(r *request) {
	mayRepeat := slices.ContainsFunc(r.attempts, func(w *write) bool { return w.mayRepeat })
	takesEffect := mayRepeat || !slices.ContainsFunc(r.attempts, func(w *write) bool { return w.landedIn(d.clock) })
	for _, e := range r.edits {
		setsAnOldTotal := takesEffect && string(d.outlook().withoutUntraceableCounts(e, false).Doc) != string(e.Doc)
		setsAnOldTotal = setsAnOldTotal || e.Op == opRetry && slices.Contains(d.s.clients.restatedTotals, e.Key)
		if setsAnOldTotal || mayRepeat && e.Op == api.Increment {
			d.s.clients.untraceable[e.Key] = true
		}
	}
}

// view is what the depot should now answer about the keys.
func (d *depot) view(keys ...string) model.View {
	v, dropped := d.outlook().view(d.identity(), keys...), supersededList{}
	for _, one := range d.disk.dropped {
		if one.Epoch <= v.Epoch {
			dropped.add(one.Key, one.Path.Pointer(), one.Value)
		}
	}
	return dropped.showIn(d.disk.listed.showIn(v))
}

func (o outlook) view(depot string, keys ...string) model.View {
	v := model.View{Depot: depot, Epoch: o.epoch.Number, Now: o.now, Clock: o.clock, Keys: map[string]model.Answer{}}
	v.BeforeFormat11 = o.Format().Before(epoch.Format11)
	v.BeforeFormat10, v.InFormat8 = o.Format().Before(epoch.Format10), o.Format() == epoch.Format8
	for _, key := range keys {
		v.Keys[key] = o.answer(key)
	}
	return v
}

// judge holds a view to the rules for concurrent writes.
func (s *swarm) judge(v model.View) {
	s.noteLeaks(v)
	for key := range v.Keys {
		if !traceable(key) || s.clients.untraceable[key] || s.clients.postponed[key] {
			delete(v.Keys, key)
		}
	}
	if err := s.rules.Check(v); err != nil {
		s.tale = append(s.tale, step{verb: verbLook, recorded: &recorded{depot: v.Depot, holds: v.Clock, epoch: v.Epoch, now: v.Now}})
		s.failRule(err)
	}
}

// asWrite describes a request to package model, just before the depot takes it.
func (d *depot) asWrite(r *request) model.Write {
	var keys []string
	for _, e := range r.edits {
		keys = append(keys, e.Key)
	}
	w := describe(r, d.view(keys...), d.misreadsTime())
	t := d.replica.Clock().Read()
	w.UnsureClock = t.Trust < walltime.Sure || t.Outvoted()
	return w
}

func describe(r *request, before model.View, wrongClock bool) model.Write {
	w := model.Write{Before: before, WrongClock: wrongClock}
	for _, e := range r.edits {
		edit := model.Edit{Op: model.Op(e.Op), Key: e.Key, Doc: string(e.Doc), Conditional: isConditional(e)}
		edit.OnVersion = edit.Conditional && e.IfMatch != "*"
		edit.TTL, _ = e.TTL.Millis(e.Op) // the workload's are valid
		if !traceable(e.Key) {
			edit.Doc = "{}"
		}
		w.Edits = append(w.Edits, edit)
	}
	for _, entry := range before.Keys[r.edits[0].Key].Entries {
		if entry.ID == r.entry {
			w.Edits[0].Entry = entry
		}
	}
	return w
}

// identity names a depot together with its disk, since only that disk owes its clients their writes.
func (d *depot) identity() string { return fmt.Sprint(d.Name, " on disk ", d.disk.serial) }

// sending is the request that a depot is in the middle of.
type sending struct {
	*write    // nil if there is none, or if it should be refused
	described model.Write
}

func (s *swarm) addToRules(w *write, described model.Write, rows string) {
	described.ID, described.Edits = w.last(), slices.Clone(described.Edits)
	for r := wire.NewReader(rows); r.Len() > 0; {
		var e crdt.Entry
		if crdt.ReadRow(r, &e); e.Kind == crdt.Expiry {
			described.Edits[e.Seq-w.from-1].Granted = e.Deadline()
		}
	}
	s.rules.Add(described)
}

func (s *swarm) recordFirstDocuments(docs []importer.Document, birth clock.Dot, timeMs int64) {
	for _, doc := range docs {
		imported := &recorded{depot: "the import", id: birth, holds: clock.Vector{birth.Writer: birth.Seq}, now: timeMs}
		s.tale = append(s.tale, step{verb: verbWrite, edits: []api.Edit{{Op: api.Put, Key: doc.Key, Doc: doc.Doc}}, recorded: imported})
		s.rules.Add(model.Write{
			ID:     birth,
			Edits:  []model.Edit{{Op: model.Put, Key: doc.Key, Doc: string(doc.Doc)}},
			Before: model.View{Depot: "the import", Now: timeMs, Keys: map[string]model.Answer{doc.Key: {}}},
		})
	}
}

func (s *swarm) recordEpoch(m *snapshot.Manifest) {
	s.rules.AddEpoch(model.Epoch{Cut: m.Cut, Time: m.Time, Doubt: m.Doubt, WrongClock: m.Number <= s.wrongClockIn})
	s.tale = append(s.tale, step{verb: verbCompact, recorded: &recorded{depot: "the swarm", holds: m.Cut, epoch: m.Number, now: m.Time}})
}

// judgeResult requires that a write has done just what was asked, and nothing against the rules.
func (d *depot) judgeResult(w model.Write, got api.Receipt) {
	after := d.view(slices.Collect(maps.Keys(w.Before.Keys))...)
	d.s.judge(after)
	if err := model.CheckResult(w, after); err != nil {
		d.s.failRule(err)
	}
	if last := after.Keys[w.Edits[len(w.Edits)-1].Key]; last.Doc != "" && last.Version != got.Version {
		d.s.failf("%s acknowledges %+v with version %s, and shows %s", d.Name, w.Edits, got.Version, last.Version)
	}
}

// failRule ends the history, and tells the part of it that bears on the broken rule.
func (s *swarm) failRule(err error) {
	var v *model.Violation
	if errors.As(err, &v) {
		s.traceEntries(v.Key)
		s.failf("%v\n%s", err, s.rules.Story(v.Key))
	}
	s.failf("%v", err)
}

// answer is what a depot should say about a key, in the terms of package model.
func (o outlook) answer(key string) model.Answer {
	doc := o.doc(key)
	a := model.Answer{Doc: string(doc.Doc), Version: doc.Version, Final: doc.Final, Conflicts: map[string][]string{}}
	if doc.Expires != nil {
		a.Expires = doc.Expires.UnixMilli()
	}
	for at, conflicts := range doc.Conflicts {
		for _, c := range conflicts {
			a.Conflicts[at] = append(a.Conflicts[at], string(c.Value))
		}
	}
	for _, e := range append(o.quarantine(key), o.released(key)...) {
		a.Entries = append(a.Entries, asEntry(e))
	}
	return a
}

func asEntry(e api.QuarantineEntry) model.Entry {
	entry := model.Entry{ID: e.ID, Reason: model.Reason(e.Reason), Doc: string(e.Doc), Change: e.Change, Final: e.Final}
	entry.TTL, _ = e.TTL.Millis(api.Patch) // the node spelt it
	if e.Deletes {
		entry.Op = model.Delete
	}
	return entry
}

// traceEntries tells what the merge made of a key's writes, and what each epoch kept.
func (s *swarm) traceEntries(key string) {
	list := func(entries []crdt.Entry) {
		for _, e := range entries {
			s.tracef("\tkind %d at %q in %s by %s, tag %d, guarded %t, time %d, marks %v: %q",
				e.Kind, e.Path.Pointer(), e.Incarnation, e.Dot(), e.Tag, e.Guarded, e.Time%1e6, e.CausalContext, e.Value)
		}
	}
	for _, c := range s.model.changes[key] {
		s.tracef("%s wrote to %s:", c.last(), key)
		list(c.entries)
	}
	for _, e := range s.model.epochs {
		s.tracef("epoch %d holds of %s:", e.Number, key)
		list(e.docs[key])
	}
}
