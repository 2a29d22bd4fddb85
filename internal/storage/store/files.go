package store

import (
	"context"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Describe is a client's change to one file: it deletes the descriptions of some uploads, and adds that of another unless doc is nil.
// If the errand has an idempotency key, the receipt's Version is the subject that it was first made with.
func (s *Store) Describe(client context.Context, e Errand, subject uint64, gone []string, name string, doc []byte) (Receipt, error) {
	var edits write
	for _, name := range gone {
		_ = edits.edit(&api.Edit{Op: api.Delete, Key: view.FilePrefix + name}) // a delete has nothing to parse
	}
	if doc != nil {
		if err := edits.edit(&api.Edit{Op: api.Put, Key: view.FilePrefix + name, Doc: doc}); err != nil {
			return Receipt{}, err
		}
	}
	w := e.emptyWrite(client)
	if w.subject, w.size = subject, w.size+edits.size; edits.steps != nil {
		w.steps = edits.steps
	}
	return s.submit(w)
}
