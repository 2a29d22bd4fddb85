package front

import (
	"cmp"
	"context"
	"io"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/backup"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Read runs a query on one view.
func (f *Front) Read(query func(*view.View) error) (api.View, error) {
	v, err := f.View()
	if err != nil {
		return api.View{}, Problem(err)
	}
	defer v.Close()
	about := f.Describe(v.Epoch())
	err = query(v)
	return about, Problem(cmp.Or(v.Err(), err))
}

// View returns what clients may read now. The caller must close it.
//
// The view refuses a document in which one of this depot's own writes waits for a change that
// damage took. That change may never come, so the replica then asks for an epoch, which lists the write.
func (f *Front) View() (*view.View, error) {
	v, err := f.store.View()
	if err == nil {
		v.Owed, v.OwedRefused = f.store.OwnChanges(), &f.store.OwedRefused
		v.OwnName = f.self.Name
	}
	return v, err
}

// OwedRefused reports, once, that a read or a write has been refused a document for that reason.
func (f *Front) OwedRefused() bool { return f.store.OwedRefused.Swap(false) }

// OwesAny reports whether there is such a document. It reads all of the overlay.
func (f *Front) OwesAny(ctx context.Context) (bool, error) {
	v, err := f.View()
	if err != nil {
		return false, err
	}
	defer v.Close()
	return v.OwesAny(ctx)
}

// readIn is Read, for a query that must wait its turn. It takes the view only
// then, so that queries which wait keep no old memtable or snapshot alive.
func (f *Front) readIn(ctx context.Context, l lane, query func(*view.View) error) (api.View, error) {
	leave, err := l.enter(ctx)
	if err != nil {
		return api.View{}, err
	}
	defer leave()
	return f.Read(query)
}

// AwaitPageTurn is for a read of one page that does not go through the front. It
// waits in the same queue as scans do. The caller must call leave afterwards.
func (f *Front) AwaitPageTurn(ctx context.Context) (leave func(), err error) {
	return f.pages.enter(ctx)
}

// AwaitDocumentTurn is the same, for a read by key.
func (f *Front) AwaitDocumentTurn(ctx context.Context) (leave func(), err error) {
	return f.documents.enter(ctx)
}

// CheckKey refuses a key that no client may use, or that a partial leaf does not hold.
func (f *Front) CheckKey(key string) error {
	return cmp.Or(store.CheckKey(key), f.store.CheckRead(key, false))
}

// Get returns a document. With not_found, the result still lists the key's quarantine.
func (f *Front) Get(ctx context.Context, key string) (doc api.Doc, about api.View, err error) {
	if err := store.CheckKey(key); err != nil {
		return doc, about, err
	}
	about, err = f.readIn(ctx, f.documents, func(v *view.View) (err error) {
		if err := f.store.CheckRead(key, false); err != nil {
			return err
		}
		doc, err = v.Get(key)
		if err == nil && doc.Doc == nil {
			return api.Errorf(api.CodeNotFound, "no document has the key %q", key)
		}
		return err
	})
	return doc, about, err
}

// Look shows each step its document, all from one view. It makes no edits.
func (f *Front) Look(steps []store.Step) (api.View, error) {
	return f.readIn(context.Background(), f.documents, func(v *view.View) error {
		for _, step := range steps {
			if err := f.CheckKey(step.Key); err != nil {
				return err
			}
			doc, err := v.Get(step.Key)
			if step.Expires != nil && doc.Expires != nil {
				*step.Expires = doc.Expires.UnixMilli()
			}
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

// Scan returns a page of documents.
func (f *Front) Scan(ctx context.Context, q api.Query) (api.Page, error) {
	if q.Authors {
		return f.page(ctx, q, withAllConflicts((*view.View).Scan))
	}
	return f.page(ctx, q, (*view.View).Scan)
}

// Conflicts returns a page of the documents that have conflicts, and lists all of those.
func (f *Front) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	return f.page(ctx, q, withAllConflicts((*view.View).Conflicts))
}

// lister makes a page of a view's documents.
type lister func(*view.View, context.Context, api.Query) (api.Page, error)

func withAllConflicts(list lister) lister {
	return func(v *view.View, ctx context.Context, q api.Query) (api.Page, error) {
		v.OwnName = ""
		return list(v, ctx, q)
	}
}

// ConflictsAnd is Conflicts, with the documents of some other keys too, from the same view.
// It calls others once that view is open, for a page of sorted keys and where that page ends.
func (f *Front) ConflictsAnd(ctx context.Context, q api.Query, others func() (keys []string, next *string, err error)) (api.Page, error) {
	return f.page(ctx, q, withAllConflicts(func(v *view.View, ctx context.Context, q api.Query) (api.Page, error) {
		conflicted, err := v.Conflicts(ctx, q)
		if err != nil {
			return conflicted, err
		}
		keys, next, err := others()
		if err != nil {
			return conflicted, err
		}
		for _, doc := range conflicted.Docs {
			keys = append(keys, doc.Key)
		}
		slices.Sort(keys)
		page := api.Page{Next: next} // the earlier of the two ends
		if next == nil || conflicted.Next != nil && *conflicted.Next < *next {
			page.Next = conflicted.Next
		}
		size := 0
		for _, key := range slices.Compact(keys) {
			if page.Next != nil && key > *page.Next {
				break
			}
			if n := len(page.Docs); n == q.Limit || size >= view.MaxPageBytes {
				page.Next = new(page.Docs[n-1].Key)
				break
			}
			doc, err := v.Get(key)
			if err != nil {
				return page, err
			}
			if doc.Doc != nil {
				page.Docs = append(page.Docs, doc)
				size += view.SizeOf(&doc)
			}
		}
		return page, nil
	}))
}

func (f *Front) page(ctx context.Context, q api.Query, list lister) (page api.Page, err error) {
	if err := f.store.CheckRead(q.Prefix, true); err != nil {
		return page, err
	}
	about, err := f.readIn(ctx, f.pages, func(v *view.View) (err error) {
		page, err = list(v, ctx, q)
		return err
	})
	page.View = about
	return page, err
}

// Outcome returns a page of those of a depot's values, or its rivals', that are still in their documents.
func (f *Front) Outcome(ctx context.Context, q api.OutcomeQuery) (page api.OutcomePage, err error) {
	about, err := f.readIn(ctx, f.surveys, func(v *view.View) (err error) {
		page, err = v.Outcome(ctx, q)
		return err
	})
	page.View = about
	return page, err
}

// Digest sums the node's content.
func (f *Front) Digest(ctx context.Context) (api.Digest, error) { return f.digest(ctx, false) }

// DigestWithExpired counts a document until an epoch takes it, so it does not change with the time.
func (f *Front) DigestWithExpired(ctx context.Context) (api.Digest, error) {
	return f.digest(ctx, true)
}

func (f *Front) digest(ctx context.Context, withExpired bool) (api.Digest, error) {
	var sum crdt.Digest
	about, err := f.readIn(ctx, f.surveys, func(v *view.View) (err error) {
		if withExpired {
			v.Now = 0
		}
		sum, err = v.Digest(ctx)
		return err
	})
	return api.Digest{Digest: sum.String(), View: about}, err
}

// Census counts what waits for an operator. It costs as much as a digest.
func (f *Front) Census(ctx context.Context) (census view.Census, err error) {
	_, err = f.readIn(ctx, f.surveys, func(v *view.View) (err error) {
		census, err = v.Census(ctx)
		return err
	})
	return census, err
}

// Backup streams all that the store holds now.
func (f *Front) Backup(ctx context.Context, w io.Writer) error {
	b, err := f.BeginBackup(ctx, w, func(*view.View) error { return nil })
	if err != nil {
		return err
	}
	return b.End()
}

// BeginBackup leaves the backup open, for the lists of superseded values. It first shows look the view.
func (f *Front) BeginBackup(ctx context.Context, w io.Writer, look func(*view.View) error) (b backup.Writer, err error) {
	if f.store.IsPartial() {
		return b, api.Errorf(api.CodeOutsideShare, "a partial leaf has only some keys, so it makes no backup. Back up a depot, or use: tideline export")
	}
	_, err = f.Read(func(v *view.View) (err error) {
		f.store.ClockToSend() // a backup that is restored may pass on any of its changes
		if err = look(v); err == nil {
			b, err = backup.Begin(ctx, w, v, f.store.OwnWriters())
		}
		return err
	})
	return b, err
}

// Epochs lists the chain as far back as the manifest remembers, oldest first.
func (f *Front) Epochs(context.Context) ([]api.Epoch, error) {
	id, m := f.store.Epoch()
	if m == nil {
		return nil, Problem(store.ErrJoining)
	}
	chain := []api.Epoch{view.APIEpoch(id)}
	for i, parent := range m.Ancestors {
		chain[i].Parent = parent.String()
		id.Number--
		if id.Number == 1 || i+1 < len(m.Ancestors) { // else its own parent is forgotten
			chain = append(chain, api.Epoch{Number: id.Number, Hash: parent.String()})
		}
	}
	slices.Reverse(chain)
	return chain, nil
}
