package store

import (
	"context"
	"errors"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

// Errand is a request that is carried out partly beyond the store, such as the settling of a superseded
// value. Its idempotency key is kept with those of all writes, and stands for its verb and id.
type Errand struct {
	IdempotencyKey, Verb, ID string
}

// errandKey never has a document. To delete it takes a change's number, which a receipt needs, and does nothing else.
const errandKey = crdt.SystemPrefix + "errand"

func (e Errand) write(client context.Context) *write {
	w := clientWrite(client, e.IdempotencyKey)
	w.note(e.Verb, e.ID)
	return w
}

func (e Errand) emptyWrite(client context.Context) *write {
	var empty write
	_ = empty.edit(&api.Edit{Op: api.Delete, Key: errandKey}) // a delete has nothing to parse
	w := e.write(client)
	w.steps = empty.steps
	return w
}

// KeptRetry is the retry of a value that has been kept aside.
type KeptRetry struct {
	Errand
	Key   string
	Value crdt.Kept
	// InBulk says that no operator has singled the value out.
	InBulk bool
	// Marks are those that take it off its list, as in [Listed].
	Marks []string
	// MarksAmong gives those of a value that is still a conflict, which its depot may have listed already.
	MarksAmong func([]crdt.Conflict) []string
}

// RetryKept checks the document, writes the value and takes it off its list, all in one change.
// It fails with [api.CodeNotFound] if a write that came first has settled the value.
func (s *Store) RetryKept(client context.Context, r KeptRetry) (Receipt, error) {
	if err := CheckKey(r.Key); err != nil {
		return Receipt{}, err
	}
	w := r.write(client)
	w.claims, w.marks, w.size = true, r.Marks, w.size+len(r.Value.Doc)
	w.marksAmong = r.MarksAmong
	w.steps = []step{{key: r.Key, op: api.Restored, make: func(c *crdt.Change, state *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		entries, err := c.RetryKept(r.Key, state, r.Value, r.InBulk, by)
		return entries, refusal(r.Key, err)
	}}}
	w.obey()
	return s.submit(w)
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

// RecallErrand answers as [Store.RetryKept] would a repeat, or else fails with [ErrNewErrand]. It changes nothing.
func (s *Store) RecallErrand(client context.Context, e Errand) (Receipt, error) {
	w := e.emptyWrite(client)
	w.steps[0].see = func([]byte) (bool, error) { return false, ErrNewErrand }
	return s.submit(w)
}

// ForgetErrand durably frees the key of one that has been noted, and has come to nothing.
func (s *Store) ForgetErrand(ctx context.Context, e Errand) error {
	_, err := s.Perform(ctx, Script{Acts: []Act{Noting(0)}, Receipts: []receipt.Receipt{{Key: receipt.KeyOf(e.IdempotencyKey), Outcome: receipt.Forgotten}}})
	return err
}
