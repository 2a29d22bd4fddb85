package store

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Errand is a request that is carried out partly beyond the store, such as the settling of a superseded
// value. Its idempotency key is kept with those of all writes, and stands for its verb and id.
type Errand struct {
	IdempotencyKey, Verb, ID string
	// InBulk says that no operator has singled the value out, so its edits must pass [crdt.State.CheckRestore].
	InBulk bool
}

// errandKey never has a document. To delete it takes a change's number, which a receipt needs, and does nothing else.
const errandKey = crdt.SystemPrefix + "errand"

func (e Errand) write(client context.Context, edits ...api.Edit) (*write, error) {
	w := clientWrite(client, e.IdempotencyKey)
	for i := range edits {
		if err := w.edit(&edits[i]); err != nil {
			return nil, err
		}
	}
	w.request = 0 // the edits may differ when it is sent again
	w.note(e.Verb, e.ID)
	return w, nil
}

func (e Errand) emptyWrite(client context.Context) *write {
	w, _ := e.write(client, api.Edit{Op: api.Delete, Key: errandKey}) // a delete has nothing to parse
	return w
}

// WriteErrand is [Store.WriteFor], for the edits that an errand has led to.
func (s *Store) WriteErrand(client context.Context, e Errand, edits []api.Edit) (Receipt, error) {
	for i := range edits {
		if err := CheckKey(edits[i].Key); err != nil {
			return Receipt{}, err
		}
	}
	w, err := e.write(client, edits...)
	if err != nil {
		return Receipt{}, err
	}
	for i := 0; i < len(w.steps) && e.InBulk; i++ {
		w.steps[i].spareHolds()
	}
	return s.submit(w)
}

// spareHolds has a step refused if it would write over a claim.
func (s *step) spareHolds() {
	key, edit, makeEntries := s.key, s.edit, s.make
	s.needsWhole = true // an abridged document lacks some claims
	s.make = func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if err := state.CheckRestore(edit.Edit); err != nil {
			return nil, refusal(key, err)
		}
		return makeEntries(c, state, by)
	}
}

// NoteErrand durably uses up the key of an errand that writes nothing here. The receipt's
// Version is the subject that it was first noted with, which must not be zero.
func (s *Store) NoteErrand(client context.Context, e Errand, subject uint64) (Receipt, error) {
	w := e.emptyWrite(client)
	w.subject = subject
	return s.submit(w)
}

// ErrNewErrand means that an errand has not been written or noted.
var ErrNewErrand = errors.New("the errand is new")

// RecallErrand answers as [Store.WriteErrand] would a repeat, or else fails with [ErrNewErrand]. It changes nothing.
func (s *Store) RecallErrand(client context.Context, e Errand) (Receipt, error) {
	w := e.emptyWrite(client)
	w.steps[0].see = func([]byte) (bool, error) { return false, ErrNewErrand }
	return s.submit(w)
}
