package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/lab/model"
)

// A tale is a short history of the merge alone, with no disks, network or protocols.
// It is a list of steps, any of which can be left out. So a tale that breaks a rule
// can be shrunk to a few lines, which a whole history cannot.

type tale []step

type verb uint8

const (
	verbWrite    verb = iota
	verbSettle        // retries or discards the key's nth quarantine entry
	verbSync          // takes all that the other depot holds, and its epoch
	verbHear          // takes only the next write of the other depot's own
	verbCompact       // takes the newest epoch, and makes the next from all that it holds
	verbClose         // closes its running totals
	verbWithdraw      // lists and withdraws its beaten values
	verbRestart       // takes a new writer
	verbLook          // only has what it shows judged
	verbSkew          // sets its clock off by so much, or right
	verbDoubt         // has nobody to check its clock from now on, so the deadlines that it sets are unsure
	verbRebut         // rebuts claims from a fast clock. In a tale that was not recorded, a depot with a right clock does so after every step
)

type step struct {
	verb      verb
	at, other int
	edits     []api.Edit
	nth       int
	entry     string // if not empty, the values of the quarantine entry to settle
	skew      time.Duration
	recorded  *recorded // nil unless the step comes from a whole history
}

// teller plays a tale.
type teller struct {
	*swarm    // for its reference, its rules and its workload
	actors    []*actor
	nowMs     int64
	hasSkewed bool // some clock has been wrong
	// The names that a whole history gave to the writes and epochs.
	originals      map[*write]clock.Dot
	originalEpochs map[*modelEpoch]uint64
	current        *recorded
	madeOn         map[*write]*modelEpoch
	story          *strings.Builder // nil if nobody is reading
}

// actor is all that a tale needs of a depot.
type actor struct {
	name       string
	writers    []clock.WriterID // the last is in use
	closed     clock.Seq
	clock      clock.Vector
	epoch      *modelEpoch
	skew       time.Duration
	unsure     bool
	superseded supersededList
	// lastOutlook saves judging every transaction again.
	lastOutlook outlook
}

func (a *actor) writer() clock.WriterID { return a.writers[len(a.writers)-1] }

func (a *actor) adopt(e *modelEpoch) {
	if e.Number > a.epoch.Number {
		a.epoch = e
		a.clock.Merge(e.Cut)
	}
}

func newTeller(seed uint64) *teller {
	t := &teller{swarm: newSwarm(seed, nil), nowMs: 1_000_000, madeOn: map[*write]*modelEpoch{}}
	t.originals, t.originalEpochs = map[*write]clock.Dot{}, map[*modelEpoch]uint64{}
	first := &modelEpoch{Manifest: &snapshot.Manifest{Format: snapshot.NewestFormat, Number: 1, Cut: clock.Vector{}}, docs: map[string][]crdt.Entry{}, eras: crdt.Closes{}}
	t.model.epochs = append(t.model.epochs, first)
	t.rules.AddEpoch(model.Epoch{Cut: first.Cut})
	for i, name := range []string{"a", "b", "c", "d"} {
		writers := []clock.WriterID{clock.WriterID(0xa0 + 0x10*i)}
		t.actors = append(t.actors, &actor{name: name, writers: writers, clock: clock.Vector{}, epoch: first, superseded: supersededList{}})
	}
	return t
}

// drawTale makes up steps and plays them, until one breaks a rule.
// With deadlines, any kind of edit may have a time to live. Without, only leases do.
// With retries, depots often delete, and settle the same entries of one key.
func drawTale(seed uint64, deadlines, retries bool) (steps tale, err error) {
	t := newTeller(seed)
	t.workload = workload{
		contestedKeys: pick(t.swarm, 1, 1, 2, 3), plainKeys: 1, contestedInTen: pick(t.swarm, 0, 7, 10, 10),
		claimsInTen: pick(t.swarm, 0, 3, 6, 10), leases: t.oneIn(2), increments: map[string]int{},
	}
	if deadlines {
		t.workload.deadlinesInTen = pick(t.swarm, 1, 3, 7)
	}
	if retries {
		t.workload.contestedKeys, t.workload.contestedInTen, t.workload.claimsInTen = pick(t.swarm, 1, 1, 2), 10, pick(t.swarm, 0, 0, 2, 5)
	}
	actors, skews := 2+t.rng.IntN(3), t.oneIn(4)
	for range pick(t.swarm, 10, 25, 60, 100) {
		s := step{at: t.rng.IntN(actors), other: t.rng.IntN(actors), nth: t.rng.IntN(6)}
		s.verb = pick(t.swarm, verbWrite, verbWrite, verbWrite, verbWrite, verbWrite, verbWrite, verbWrite, verbSettle, verbSettle,
			verbSync, verbSync, verbSync, verbHear, verbHear, verbHear, verbCompact, verbClose, verbWithdraw, verbRestart, verbSkew)
		switch {
		case retries && t.oneIn(3) && t.isQuarantining(s.at):
			s.verb, s.edits = verbSettle, []api.Edit{{Op: pick(t.swarm, opRetry, opRetry, opRetry, opDiscard), Key: t.anyKey()}}
		case retries && s.verb == verbWrite && t.oneIn(6):
			s.edits = []api.Edit{{Op: api.Delete, Key: t.anyKey()}}
		case s.verb == verbWrite:
			s.edits = t.anyEdits(t.outlookOf(t.actors[s.at]))
		case s.verb == verbSettle:
			s.edits = []api.Edit{{Op: pick(t.swarm, opRetry, opDiscard), Key: t.anyKey()}}
		case s.verb == verbSkew && skews:
			s.skew = pick(t.swarm, 0, 0, time.Hour, -time.Hour)
		case s.verb == verbSkew && deadlines && seed%3 == 0:
			s.verb = verbDoubt
		}
		steps = append(steps, s)
		if err := t.play(s); err != nil {
			return steps, err
		}
	}
	return steps, t.conclude()
}

func (t *teller) isQuarantining(actor int) bool {
	o := t.outlookOf(t.actors[actor])
	return slices.ContainsFunc(t.model.keys, func(key string) bool { return len(o.quarantine(key)) > 0 })
}

func (steps tale) tell(story *strings.Builder) error {
	t := newTeller(0)
	t.story = story
	for _, s := range steps {
		if err := t.play(s); err != nil {
			return err
		}
	}
	if len(t.originals) > 0 {
		return nil
	}
	return t.conclude()
}

func (t *teller) say(format string, args ...any) {
	if t.story != nil {
		t.story.WriteString(strings.ReplaceAll(fmt.Sprintf("\t"+format+"\n", args...), "~", ""))
	}
}

// lacks says where an actor stands, if the story's steps do not.
func (t *teller) lacks(a *actor) string {
	if t.current == nil || t.story == nil {
		return ""
	}
	all := clock.Vector{}
	for w := range t.originals {
		all.Raise(w.last())
	}
	var lacking []string
	for _, last := range all.Beyond(a.clock).Dots() {
		lacking = append(lacking, clock.Dot{Writer: last.Writer, Seq: a.clock[last.Writer] + 1}.String())
	}
	return fmt.Sprintf(" (at %d ms on epoch %d, lacking %v)", t.nowMs%1e6, a.epoch.Number, lacking)
}

func (t *teller) outlookOf(a *actor) outlook {
	if !a.lastOutlook.isOf(a.epoch, a.clock) {
		a.lastOutlook = t.model.outlook(a.epoch, a.clock.Clone())
	}
	o := a.lastOutlook
	o.now = t.nowMs + a.skew.Milliseconds()
	return o
}

func (t *teller) viewOf(a *actor, keys ...string) model.View {
	return a.superseded.showIn(t.outlookOf(a).view(a.name, keys...))
}

// play takes one step, and judges all that its depot then shows.
func (t *teller) play(s step) (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("panic: %v", p)
		}
	}()
	t.nowMs += 500
	a, other := t.actors[s.at], t.actors[s.other]
	if s.recorded != nil {
		a = t.restage(s.recorded)
	}
	t.current = s.recorded
	if t.story != nil && s.recorded == nil {
		defer func(told int) {
			if t.story.Len() == told { // the step still takes time, which a deadline may need
				t.say("%s does nothing", a.name)
			}
		}(t.story.Len())
	}
	switch s.verb {
	case verbWrite, verbSettle:
		err = t.write(a, s)
	case verbSync:
		if !a.clock.Includes(other.clock) || other.epoch.Number > a.epoch.Number {
			t.say("%s takes all that %s holds", a.name, other.name)
		}
		a.clock.Merge(other.clock)
		a.adopt(other.epoch)
	case verbHear:
		writer := other.writers[len(other.writers)-1-s.nth%len(other.writers)]
		if i := slices.IndexFunc(t.model.writes[writer], func(w *write) bool { return !a.clock.Covers(w.last()) }); i >= 0 {
			w := t.model.writes[writer][i]
			a.adopt(t.madeOn[w]) // no change reaches a depot on an earlier epoch
			a.clock.Raise(w.last())
			t.say("%s takes %s alone, on epoch %d", a.name, w.last(), a.epoch.Number)
		}
	case verbCompact:
		err = t.compact(a)
	case verbClose:
		t.say("%s closes its totals", a.name)
		by := t.nextChange(a)
		a.closed = by.Seq
		t.store(a, by.Seq, crdt.CloseTotals(by))
	case verbWithdraw:
		t.withdraw(a)
	case verbRestart:
		t.say("%s restarts", a.name)
		a.writers = append(a.writers, a.writer()+1)
		a.closed = 0
	case verbSkew:
		t.say("%s has its clock off by %v", a.name, s.skew)
		a.skew, t.hasSkewed = s.skew, t.hasSkewed || s.skew != 0
	case verbDoubt:
		t.say("%s cannot check its clock", a.name)
		a.unsure = true
	}
	knowsTheTime := s.recorded == nil && a.skew == 0
	if knowsTheTime || s.verb == verbRebut {
		t.rebut(a)
	}
	if err != nil || s.recorded != nil && s.verb != verbLook {
		return err
	}
	v := t.viewOf(a, t.model.keys...)
	v.HasCheckedClocks = knowsTheTime
	err = t.rules.Check(v)
	if err != nil && len(v.Keys) > 1 {
		t.say("%s answers %+v", a.name, v.Keys)
	}
	return err
}

func (t *teller) nextChange(a *actor) crdt.Author {
	return crdt.Author{
		Dot: clock.Dot{Writer: a.writer(), Seq: a.clock[a.writer()] + 1}, Closed: a.closed, Time: t.nowMs + a.skew.Milliseconds(), Unsure: a.unsure,
		Holds: func(w clock.WriterID) clock.Seq { return a.clock[w] }, SeriesAtOnce: (a.writer()>>4^a.writer())&1 == 0,
	}
}

func rowsOf(docs []crdt.Doc) string {
	var rows []byte
	for _, doc := range docs {
		for i := range doc.Entries {
			rows = crdt.AppendRow(rows, doc.Key, &doc.Entries[i])
		}
	}
	return string(rows)
}

// store records the depot's changes up to last.
func (t *teller) store(a *actor, last clock.Seq, docs ...crdt.Doc) *write {
	w := &write{writer: a.writer(), from: a.clock[a.writer()], to: last}
	t.model.add(w, rowsOf(docs))
	t.madeOn[w] = a.epoch
	if t.current != nil {
		t.originals[w] = t.current.id
	}
	a.clock.Raise(w.last())
	return w
}

func (t *teller) write(a *actor, s step) error {
	o := t.outlookOf(a)
	r := &request{edits: slices.DeleteFunc(slices.Clone(s.edits), func(e api.Edit) bool { return !traceable(e.Key) })}
	var keys []string
	for i, e := range r.edits {
		r.edits[i] = o.withoutUntraceableCounts(e, slices.Contains(keys, e.Key))
		if e.Op == api.Delete && isConditional(e) && !existsAfter(r.edits[:i], e.Key, o.doc(e.Key).Doc != nil) {
			return nil // no client would ask for that
		}
		keys = append(keys, e.Key)
	}
	if len(keys) == 0 {
		return nil
	}
	if s.verb == verbSettle {
		entries := slices.DeleteFunc(o.quarantine(keys[0]), func(e api.QuarantineEntry) bool {
			return s.entry != "" && !sharesAField(strings.ReplaceAll(string(e.Doc), "~", ""), strings.ReplaceAll(s.entry, "~", ""))
		})
		if i := slices.IndexFunc(entries, func(e api.QuarantineEntry) bool { return string(e.Doc) == s.entry }); i >= 0 && s.recorded == nil {
			entries = entries[i : i+1]
		}
		if len(entries) == 0 {
			return nil
		}
		r.entry = entries[s.nth%len(entries)].ID
	}
	described := describe(r, t.viewOf(a, keys...), a.skew != 0)
	described.UnsureClock = a.unsure
	docs, last, err := t.stage(a, o, r)
	if err != nil {
		return err
	}
	w := t.store(a, last, docs...)
	t.addToRules(w, described, rowsOf(docs))
	after := t.viewOf(a, keys...)
	for _, e := range described.Edits {
		t.say("%s%s: %s %s%s %s%s %s => %s", a.name, t.lacks(a), w.last(), e.Op, map[bool]string{true: "!"}[e.Conditional]+map[bool]string{true: "*"}[e.Conditional && !e.OnVersion], e.Key,
			spellTTL(e.TTL), e.Doc+e.Entry.Doc, after.Keys[e.Key].Doc)
	}
	if id := (clock.Dot{Writer: w.writer, Seq: w.from + 1}); t.outlookOf(a).Verdict(id) == crdt.Falls {
		return fmt.Errorf("stillborn: %s fell at once, at its own depot", id)
	}
	return model.CheckResult(described, after)
}

func spellTTL(ms int64) string {
	switch {
	case ms > 0:
		return fmt.Sprintf(" for %d ms", ms)
	case ms < 0:
		return " for ever"
	}
	return ""
}

// sharesAField reports whether an entry may be what shrinking has left of a recorded one.
func sharesAField(entry, recorded string) bool {
	was := parseBody(recorded)
	for name, value := range parseBody(entry) {
		if string(was[name]) == string(value) {
			return true
		}
	}
	return entry == "{}" || entry == recorded
}

// writing is a depot's outlook while it makes a write.
type writing struct {
	outlook
	self clock.WriterID
}

func (w writing) Covers(d clock.Dot) bool { return d.Writer == w.self || w.outlook.Covers(d) }

// stage turns a request into entries, by the steps that [crdt.Change] asks for.
func (t *teller) stage(a *actor, o outlook, r *request) (docs []crdt.Doc, last clock.Seq, err error) {
	ops := map[api.Op]crdt.Op{api.Put: crdt.Put, api.Patch: crdt.Patch, api.Increment: crdt.Increment, api.Delete: crdt.Delete}
	ctx := writing{o, a.writer()}
	change := crdt.NewChange(r.entry != "" || slices.ContainsFunc(r.edits, isConditional))
	for again := true; again && err == nil; {
		docs = nil
		by, staged := t.nextChange(a), map[string][]crdt.Entry{}
		for _, e := range r.edits {
			stored := o.entries(e.Key)
			// A depot may write to the compacted copy in its cache.
			if compacted := o.stored(e.Key).Compact(); compacted != nil && by.Seq%2 == 0 {
				stored = compacted
			}
			state := crdt.Resolve(crdt.Join(nil, stored, staged[e.Key]), ctx).At(o.now)
			id, _ := view.ParseQuarantineID(r.entry) // an edit names none
			var made []crdt.Entry
			switch e.Op {
			case opRetry:
				made = change.Retry(e.Key, state, id.In(state), by)
			case opDiscard:
				made = change.Discard(e.Key, state, id.In(state), by)
			default:
				edit, _ := crdt.ParseEdit(ops[e.Op], e.Doc) // the workload's edits are valid
				edit.Claim, edit.AnyVersion = isConditional(e), e.IfMatch == "*"
				edit.TTL, _ = e.TTL.Millis(e.Op)
				if made, err = change.Edit(e.Key, state, edit, by); err != nil {
					return nil, 0, err
				}
			}
			staged[e.Key] = crdt.Join(nil, staged[e.Key], made)
			docs = append(docs, crdt.Doc{Key: e.Key, Entries: made})
			last = by.Seq
			by.Seq++
		}
		again, err = change.Revise(ctx, func(key string) ([]crdt.Entry, error) { return o.entries(key), nil })
	}
	return append(docs, change.Finish()...), last, err
}

func (t *teller) rebut(a *actor) {
	if !t.hasSkewed && t.current == nil {
		return
	}
	o := t.outlookOf(a)
	replay := o.replay(0, o.epoch, o.clock)
	defer replay.Close()
	for _, held := range replay.Premature(o.now) {
		by := t.nextChange(a)
		t.store(a, by.Seq, crdt.Rebut(held, by))
	}
}

func (t *teller) withdraw(a *actor) {
	own := func(w clock.WriterID) bool { return slices.Contains(a.writers, w) }
	for _, key := range t.model.keys {
		by := t.nextChange(a)
		entries, listed := t.outlookOf(a).stored(key).Withdraw(own, by)
		for _, c := range listed {
			t.say("%s lists and withdraws %s=%s of %s", a.name, c.Path.Pointer(), c.Value, key)
			a.superseded.add(key, c.Path.Pointer(), c.Value)
		}
		if len(entries) > 0 {
			t.store(a, by.Seq, crdt.Doc{Key: key, Entries: entries})
		}
	}
}

func (t *teller) compact(a *actor) error {
	parent := t.model.newest()
	a.clock.Merge(parent.Cut)
	next := &modelEpoch{Manifest: &snapshot.Manifest{Format: parent.Format, Number: parent.Number + 1, Cut: a.clock.Clone(), Time: t.nowMs}}
	next.id = epoch.ID{Number: next.Number}
	t.say("%s takes epoch %d, and folds all that it holds into epoch %d", a.name+t.lacks(a), parent.Number, next.Number)
	if err := t.model.fold(parent, next); err != nil {
		return err
	}
	t.model.epochs = append(t.model.epochs, next)
	t.rules.AddEpoch(model.Epoch{Cut: next.Cut, Time: next.Time})
	a.epoch = next
	if t.current != nil {
		t.originalEpochs[next] = t.current.epoch
	}
	return nil
}

// conclude brings all changes together, and requires that every beaten value is listed.
func (t *teller) conclude() error {
	var ending tale
	for i := range t.actors[1:] {
		ending = append(ending, step{verb: verbSync, other: i + 1})
	}
	for _, s := range append(ending, step{verb: verbCompact}, step{verb: verbCompact}) {
		if err := t.play(s); err != nil {
			return err
		}
	}
	all := t.actors[0]
	for _, a := range t.actors[1:] {
		for key, entries := range a.superseded {
			all.superseded[key] = append(all.superseded[key], entries...)
		}
	}
	if err := t.rules.CheckKept(t.viewOf(all, t.model.keys...), func(model.Write) bool { return false }); err != nil {
		return err
	}
	return t.outliveDeadlines(all.clock, all.superseded)
}
