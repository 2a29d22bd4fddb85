package view

import (
	"context"
	"iter"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Traced is a document, and the changes behind it. Its Doc is nil if there is none.
type Traced struct {
	api.Doc
	crdt.Lineage
}

// Trace reads one key, which may be one of the swarm's own.
func (v *View) Trace(key string) (Traced, error) {
	r, err := v.record(key)
	if err != nil {
		return Traced{}, err
	}
	return v.trace(&r, new(crdt.State))
}

// TraceAll visits the clients' documents in key order. Each is valid until the next.
func (v *View) TraceAll(ctx context.Context) iter.Seq2[Traced, error] {
	return func(yield func(Traced, error) bool) {
		state := new(crdt.State)
		for r, err := range v.walkUntil(ctx, "", crdt.SystemPrefix, everything) {
			var doc Traced
			if err == nil {
				doc, err = v.trace(r, state)
			}
			if (err != nil || doc.Doc.Doc != nil) && !yield(doc, err) || err != nil {
				return
			}
		}
	}
}

func (v *View) trace(r *record, s *crdt.State) (doc Traced, err error) {
	if err := r.loadFar(); err != nil {
		return doc, err
	}
	if s.Resolve(r.entries(), v).AtWith(v.Now, v.Grace).Exists() {
		doc.Lineage = s.Lineage()
	}
	doc.Doc, err = v.present(r, s)
	return doc, err
}
