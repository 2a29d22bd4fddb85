package store

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// draft is one try at turning a write's steps into rows. See [crdt.Change.Revise].
type draft struct {
	change  *crdt.Change
	after   clock.Seq   // the number before its first change
	by      crdt.Author // at its last
	skipped uint64      // how many numbers before its first were unused when it was staged
	rows    []byte
	touched map[string][]crdt.Entry // what the group and this write have made of each key
	version uint64                  // of the last document that it was asked to change
	restsOn reliance
	marks   []string // see [Listed]
	epoch   epoch.ID
	// deadline is the earliest of those that it found yet to come, or zero.
	deadline int64
	recording
}

// noteDeadline is for a document as it was before the write.
func (a *draft) noteDeadline(found *crdt.State) {
	if at := found.Expires(); found.Exists() && at != 0 {
		a.deadline = min(at, cmp.Or(a.deadline, at))
	}
}

func (a *draft) add(key string, earlier, made []crdt.Entry) {
	a.touched[key] = joined(earlier, made)
	for i := range made {
		a.rows = crdt.AppendRow(a.rows, key, &made[i])
	}
}

func (st *stage) addSpan(w *write) error {
	if w.slow {
		return st.addSlow(w)
	}
	a, err := st.draft(w)
	if err != nil {
		return err
	}
	return st.addDraft(w, a)
}

func (st *stage) addDraft(w *write, a *draft) error {
	if a.by.Seq == a.after { // every step only looked
		return nil
	}
	if w.isDryRun() {
		return ErrDryRun
	}
	if err := st.rehearse(a.change, string(a.rows)); err != nil { // nothing may refuse the write after this
		return err
	}
	maps.Copy(st.made, a.touched)
	if a.skipped = uint64(a.after - st.seq); a.skipped > 0 {
		a.rows = append(a.rows, crdt.Skip{Last: clock.Dot{Writer: st.writer, Seq: a.after}, Count: a.skipped}.Rows()...)
	}
	st.addRows(a.by, a.rows)
	st.addRecords(a.records, a.by.Dot)
	st.noteTotals(a.change)
	w.receipt.Change, w.receipt.Version = a.by.Dot, a.version
	w.receipt.RestsOn = st.nameReliance(a.change, a.restsOn)
	return nil
}

// draft makes all of a write's rows, and adds nothing to the stage.
func (st *stage) draft(w *write) (*draft, error) {
	var change *crdt.Change
	steps := slices.Clone(w.steps)
	for {
		if change == nil {
			var err error
			if change, err = st.newChange(w); err != nil {
				return nil, err
			}
		}
		a, err := st.attempt(w, change, steps)
		if errors.Is(err, errNeedsWhole) {
			change = nil
			continue
		}
		if err = cmp.Or(st.view.Err(), err); err != nil || a.by.Seq == a.after {
			return a, err
		}
		again, err := change.Revise(st, st.entries)
		if err != nil {
			return nil, err
		}
		if !again {
			if err := w.checkDisplaced(change); err != nil {
				return nil, err
			}
			w.order().follow(change)
			return a, st.finish(a)
		}
	}
}

// finish adds what a transaction needs beside its edits.
func (st *stage) finish(a *draft) error {
	for _, doc := range a.change.Finish() {
		if len(doc.Entries[0].Value) > maxRowBytes {
			return errTooManyRows
		}
		earlier, ok := a.touched[doc.Key]
		if !ok {
			earlier = st.made[doc.Key]
		}
		a.add(doc.Key, earlier, doc.Entries)
	}
	if len(a.rows) > crdt.MaxWriteBytes {
		return errTooManyRows
	}
	return st.addMarks(a)
}

func (st *stage) attempt(w *write, change *crdt.Change, steps []step) (*draft, error) {
	a := &draft{change: change, epoch: st.view.Epoch(), after: st.seq, by: st.author(), touched: make(map[string][]crdt.Entry, len(steps))}
	a.by.Partial = st.store.IsPartial() && w.script == nil
	a.by.Leaf = st.store.cfg.IsLeaf && w.script == nil
	if err := st.takeMarks(w, a); err != nil {
		return nil, err
	}
	ruling, err := st.store.newRuling(steps)
	if err != nil {
		return nil, err
	}
	room := scratches.Get().(*scratch)
	defer func() {
		if !room.before.WasBulky() && !room.after.WasBulky() {
			scratches.Put(room)
		}
	}()
	work := 0
	defer func() { w.submission.work += work }()
	var annex *crdt.Annex // of the step in hand
	defer func() { annex.Close() }()
	for i := range steps {
		step := &steps[i]
		if step.isCombined() {
			a.by.Seq++ // lost writes are counted by their numbers, and each edit is one
			change.Combined(a.by)
			a.noteOverwrites(w, step, nil)
			continue
		}
		if !st.mayGoOn(w, work) {
			return nil, errSlow
		}
		if len(a.rows) > maxBatchRowBytes {
			return nil, errTooManyRows
		}
		step.setTime(st.now, st.surelyPassed())
		staged, ok := a.touched[step.key]
		if !ok {
			staged = st.made[step.key]
		}
		stored, abridgement, err := st.stored(w, step, staged, room)
		if err != nil {
			return nil, err
		}
		annex.Close()
		annex = abridgement.Annex
		entries, outlook := joined(stored, staged), annex.Beside(st)
		if work += crdt.Footprint(entries); len(entries) >= wideEntries && len(steps) > i+1 && !step.isRecorded {
			combine(steps[i:])
		}
		before := room.before.Resolve(entries, outlook).AtWith(st.now, st.grace)
		step.refill(before)
		if annex != nil && step.make != nil && !step.consults {
			by := a.by
			by.Seq++
			entries = change.Consult(step.key, before, step.edit.Edit, by)
			work, stored = work+crdt.Footprint(entries), entries
		}
		putsInFull := step.edit != nil && before.TakesInFull(&step.edit.Edit, st.now)
		if !abridgement.IsWhole() && (before.NeedsWhole() || putsInFull) || annex.Err() != nil {
			return nil, needWhole(steps, i)
		}
		if step.isNeeded != nil && !step.isNeeded(before) {
			continue
		}
		if !st.store.IsPartial() { // there a write also waits for a creation that the leaf has dropped, with no damage
			if err := view.CheckOwed(step.key, before, st.owed, &st.store.OwedRefused); err != nil {
				return nil, err
			}
		}
		proceed, err := step.look(before, st.grace)
		if err != nil {
			return nil, err
		}
		if w.goesByDocument(step) {
			before.ShowsBy(a.by, a.restsOn.add)
		}
		step.see = nil // a second attempt would show it the same
		if !proceed {
			step.make = nil
			continue
		}
		if !ok {
			a.noteDeadline(before)
			w.noteExpired(before, a.by.Writer)
		}
		a.noteOverwrites(w, step, before)
		var shown []byte
		if step.isRecorded {
			shown = jsonOf(before)
		}
		a.by.Seq++
		made, err := step.make(change, before, a.by)
		if err != nil {
			return nil, err
		}
		if annex != nil && step.consults {
			entries = before.Entries()
			stored = entries
		}
		if change.NeedsWhole() || abridgement.LacksNamesFor(change) || annex.Err() != nil || abridgement.Disturbs(stored, made, st.view) {
			return nil, needWhole(steps, i)
		}
		after, sizeBefore, existed := &room.after, before.Size, step.isCovered && before.Exists()
		if len(entries) > crdt.BulkyEntries { // there may be room for only one state
			size := before.Size()
			after, sizeBefore = before, func() crdt.Size { return size }
		}
		room.written = crdt.Join(room.written[:0], entries, made)
		after.Resolve(room.written, outlook).AtWith(st.now, st.grace)
		// Concurrent writes can make a document too large. It then takes only those that shrink it.
		size := after.Size()
		if !step.replaces && size.Exceeds() && !size.ShrinksFrom(sizeBefore()) {
			st.store.oversized.Note(step.key, sizeBefore())
			return nil, refusal(step.key, size.Check())
		}
		if size.Leftovers > maxLeftovers && step.edit != nil && step.edit.MayLitter(sizeBefore(), size) {
			return nil, api.Errorf(api.CodeTooLarge, "%q: too many of its removed fields were counters or had conditions, so it takes no new "+
				"counter and no conditional patch. Delete it and put it again, in one batch", step.key)
		}
		st.store.oversized.Note(step.key, size)
		a.add(step.key, staged, made)
		work += crdt.Footprint(made) + ruling.note(step, existed, after)
		if step.isRecorded && step.isRuled() {
			if err := st.addRecord(w, a, step, shown, jsonOf(after)); err != nil {
				return nil, err
			}
		}
		if step.key < crdt.SystemPrefix {
			st.store.written.add(made)
			st.store.restating.noteMade(made)
		}
		if step.then != nil {
			a.version = step.then(after)
		} else if last := &steps[len(steps)-1]; w.script == nil && (!last.isCombined() || step.key == last.key) {
			a.version = after.Version()
		}
		asked := &settling
		if step.edit != nil {
			asked = &step.edit.Edit
		}
		after.RestsOn(asked, a.by, a.restsOn.add)
		if step.edit != nil && st.store.going.Load() != nil && slices.ContainsFunc(a.restsOn.Dots(), st.store.isGoing) {
			if w.system { // the drop itself may be making it, and the node tries again
				return nil, ErrRepairing
			}
			return nil, errGoing
		}
	}
	return a, ruling.verdict(steps)
}
