package store

import (
	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/record"
)

// Step is one part of a [Transaction]: a look at a document, then perhaps an edit.
type Step struct {
	Key string
	// See is given the document as the earlier steps left it, or nil if there is
	// none, and says whether to make the edit. An error refuses the transaction.
	// It may run on another goroutine while all writers wait, so it must be quick. A slow transaction
	// starts again from its first step, and only what See was given last counts, if that succeeds.
	See func(doc []byte) (edit bool, err error)
	// Expires, if set, is given the document's deadline before See is called: in Unix
	// milliseconds, or zero if it has none.
	Expires *int64
	// Now, if set, is likewise given the time from which the edit's TTL counts.
	Now *int64
	// Op, Doc and TTL are the edit. With no Op the step only looks.
	Op  api.Op
	Doc []byte
	TTL api.TTL
	// Until, if set, is a deadline in Unix milliseconds, in place of a TTL. If it has passed when the step is made, the step deletes.
	Until int64
	// Refills says that the edit takes away the deadline of a document that it finds empty. To Redis that is a new key.
	Refills bool
}

// Transaction is a batch whose steps see what they change, for protocols in
// which a write answers with what it found.
type Transaction struct {
	Steps  []Step
	Guard  Guard
	Author record.Author
	// Epoch and Err are the outcome, as in [Store.Write].
	Epoch epoch.ID
	Err   error
}

// Transact runs the transactions in order, and returns once they are durable.
// Each succeeds or fails alone, but they share an fsync.
func (s *Store) Transact(transactions []*Transaction) {
	var writes []*write
	var owners []*Transaction
	for _, t := range transactions {
		w := &write{guard: t.Guard, author: &t.Author}
		if t.Err = w.transact(t.Steps); t.Err == nil {
			w.obey()
			s.findListed(w)
			writes, owners = append(writes, w), append(owners, t)
		}
	}
	s.submitAll(writes)
	for i, w := range writes {
		owners[i].Epoch, owners[i].Err = w.receipt.Epoch, w.err
	}
}

func (w *write) transact(steps []Step) error {
	if len(steps) > api.MaxBatchEdits {
		return api.Errorf(api.CodeTooLarge, "a batch has at most %d edits", api.MaxBatchEdits)
	}
	for i, s := range steps {
		if err := CheckKey(s.Key); err != nil {
			return err
		}
		if s.Op == "" {
			w.steps = append(w.steps, step{key: s.Key})
		} else if err := w.edit(&api.Edit{Op: s.Op, Key: s.Key, Doc: s.Doc, TTL: s.TTL}); err != nil {
			return err
		}
		if edit := w.steps[i].edit; edit != nil {
			edit.watched = s.See != nil || s.Until != 0
			edit.refills = s.Refills
			if s.Until != 0 {
				edit.until, edit.inTime = s.Until, new(edit.Edit)
			}
		}
		w.steps[i].see = s.See
		w.steps[i].expires = s.Expires
		w.steps[i].now = s.Now
	}
	return nil
}

// setTime readies a step to be made at a time. A slow write's drafts each have their own.
// A deadline that has surely passed is a delete. Any other must let the values lapse, since the clock may be fast.
func (s *step) setTime(now, surelyPassed int64) {
	if s.now != nil {
		*s.now = now
	}
	e := s.edit
	if e == nil || e.until == 0 {
		return
	}
	if s.replaces = e.until <= surelyPassed; s.replaces {
		e.Edit, _ = crdt.ParseEdit(crdt.Delete, nil) // a delete has nothing to parse
	} else {
		e.Edit = *e.inTime
		e.TTL, e.Absolute = max(e.until-now, 1), true
		e.Overdue = now + e.TTL - e.until
	}
}

// surelyPassed is the present, or the epoch's time if nothing bears the clock out.
func (st *stage) surelyPassed() int64 {
	if st.unsure {
		return min(st.now, st.view.Snapshot.Manifest().Time)
	}
	return st.now
}

// refill readies a step for the document that it has found.
func (s *step) refill(found *crdt.State) {
	if e := s.edit; e != nil && e.refills {
		if e.TTL = 0; found.Exists() && found.Expires() != 0 && string(found.JSON()) == "{}" {
			e.TTL = -1
		}
	}
}

// look shows a step its document, and reports whether it goes on to change it.
func (s *step) look(state *crdt.State, grace crdt.Grace) (bool, error) {
	if s.see == nil {
		return s.make != nil, nil
	}
	var doc []byte
	if state.Exists() {
		doc = state.JSON()
	}
	if s.expires != nil {
		*s.expires = state.ExpiresWith(grace)
	}
	proceed, err := s.see(doc)
	return proceed && s.make != nil, err
}
