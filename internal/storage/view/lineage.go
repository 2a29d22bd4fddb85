package view

import (
	"context"
	"iter"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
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
	if doc.Doc, err = v.present(r, s); err == nil && doc.Doc.Doc != nil && api.ZoneOf(doc.Key) != "" {
		err = v.addGrantedDeadline(&doc)
	}
	return doc, err
}

// addGrantedDeadline is for the copy of a grant, which has none of its own.
func (v *View) addGrantedDeadline(doc *Traced) error {
	z, err := v.Zone(api.ZoneOf(doc.Key))
	if err != nil || !z.Opened() {
		return err
	}
	grant, err := v.Trace(z.GrantKey(doc.Key))
	for _, f := range grant.Fields {
		if f.Path == crdt.Path("").Member(zone.DeadlineMember) {
			doc.Deadline, doc.DeadlineBy = zone.ReadGrant(grant.Doc.Doc).Until, f.Value
		}
	}
	return err
}
