package replica

import (
	"tideline/api"
	"tideline/internal/store"
	"tideline/internal/view"
)

// Transact runs transactions as [store.Store.Transact] does, and returns the
// view that each was checked against.
func (f *Front) Transact(transactions []*store.Transaction) []api.View {
	f.store.Transact(transactions)
	views := make([]api.View, len(transactions))
	for i, t := range transactions {
		views[i], t.Err = f.describe(t.Epoch), Problem(t.Err)
	}
	return views
}

// Look shows each step its document, all from one view. It makes no edits.
func (f *Front) Look(steps []store.Step) (api.View, error) {
	return f.read(func(v *view.View) error {
		for _, step := range steps {
			if err := store.CheckKey(step.Key); err != nil {
				return err
			}
			doc, err := v.Get(step.Key)
			if err == nil {
				_, err = step.See(doc.Doc)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
