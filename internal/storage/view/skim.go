package view

import (
	"context"
	"iter"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// Skimmed is a key that [View.Skim] has come to. It is valid only until the next.
type Skimmed struct {
	Key string
	// JSON has at least the picked fields of the key's document. It is nil if there is none.
	JSON []byte
	// Entries is how many had to be read for it.
	Entries int

	view *View
	at   resolved
}

// Skim is a [View.Scan] of only some fields, which has no pages. It leaves the other fields unresolved, and their long values on disk.
// It also yields keys that have lost their documents, so that a caller can bound its work.
func (v *View) Skim(ctx context.Context, q api.Query, pick *crdt.Pick) iter.Seq2[*Skimmed, error] {
	return func(yield func(*Skimmed, error) bool) {
		s := Skimmed{view: v}
		var text []byte
		from, end := bounds(q, crdt.SystemPrefix)
		for r, err := range v.picking(pick).walkShown(ctx, from, end, toShow) {
			if err == nil {
				err = s.read(r, pick, &text)
			}
			if err == nil {
				err = v.Withheld.checkPage(q, api.Page{Next: &s.Key})
			}
			if !yield(&s, err) || err != nil {
				return
			}
		}
		if err := v.Withheld.checkPage(q, api.Page{}); err != nil {
			yield(&s, err)
		}
	}
}

func (s *Skimmed) read(r resolved, pick *crdt.Pick, text *[]byte) error {
	key, isGrant := zone.ClientKey(r.key)
	s.Key, s.JSON, s.Entries, s.at = key, nil, len(r.folded)+len(r.changes), r
	if err := s.view.checkOwed(r.key, r.state); err != nil || !r.state.Exists() {
		return err
	}
	if isGrant { // which has the client's document as one value
		doc, err := s.view.Get(key)
		s.JSON = doc.Doc
		return err
	}
	*text = r.state.AppendJSON((*text)[:0], pick)
	s.JSON = *text
	return nil
}

// Whole returns the document as a scan would list it.
func (s *Skimmed) Whole() (api.Doc, error) {
	v, r := s.view, s.at
	if r.load == nil { // it came from the cache, whole
		return v.Get(s.Key)
	}
	if err := r.loadFar(); err != nil {
		return api.Doc{}, err
	}
	doc, err := v.present(r.record, r.state.Resolve(r.entries(), v).AtWith(v.Now, v.Grace))
	if err != nil {
		return doc, err
	}
	return v.forClient(doc)
}

// picker chooses the entries that a reader of some fields has to resolve.
type picker struct {
	pick *crdt.Pick
	kept []crdt.Entry
}

// picking returns a copy of the view whose walks have a picker. They must reach everything,
// and their long values last only until the next record.
func (v *View) picking(pick *crdt.Pick) *View {
	walker := *v
	walker.picker = &picker{pick: pick}
	return &walker
}

// entries is [record.joinInto] for a nil picker. Any other loads the long values if its fields have one.
func (p *picker) entries(r *record, joined *[]crdt.Entry) (_ []crdt.Entry, err error) {
	if p == nil {
		return r.joinInto(joined), nil
	}
	for i := range r.folded {
		if e := &r.folded[i]; e.ValuePointer != 0 && p.pick.Has(e.Path) {
			err = r.loadFar()
			break
		}
	}
	return p.pick.Narrow(&p.kept, r.joinInto(joined)), err
}
