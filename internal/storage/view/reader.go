package view

import (
	"cmp"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot"
)

// Reader reads the JSON of many documents, and is cheapest when their keys rise. Neighbouring
// documents' long values are compressed together, and [View.Get] would unpack those for each.
type Reader struct {
	view   *View
	cursor *snapshot.Cursor
	picker picker

	folded, joined []crdt.Entry
	state          crdt.State
}

// Reader returns a reader that lasts as long as the view. It may leave out the fields that are not picked.
func (v *View) Reader(pick *crdt.Pick) *Reader {
	return &Reader{view: v, cursor: v.Snapshot.Cursor(), picker: picker{pick: pick}}
}

// JSON is the Doc of [View.Get], and fails when that would.
func (r *Reader) JSON(key string) ([]byte, error) {
	if r.view.Recent.shortens(key) { // the overlay may have millions of entries for it
		doc, err := r.view.Get(key)
		return doc.Doc, err
	}
	changes, err := r.view.Overlay.Get(key)
	if err != nil {
		return nil, err
	}
	return r.JSONWith(key, changes)
}

// JSONWith is JSON for a caller that has the overlay's entries for the key already.
func (r *Reader) JSONWith(key string, changes []crdt.Entry) ([]byte, error) {
	if r.isApart(key) {
		doc, err := r.view.Get(key)
		return doc.Doc, err
	}
	state, err := r.resolve(key, changes)
	if err != nil || !state.Exists() {
		return nil, err
	}
	return state.AppendJSON(nil, r.picker.pick), nil
}

// Created is [View.Created].
func (r *Reader) Created(key string) (time.Time, error) {
	if r.view.Recent.shortens(key) || r.isApart(key) {
		return r.view.Created(key)
	}
	changes, err := r.view.Overlay.Get(key)
	if err != nil {
		return time.Time{}, err
	}
	state, err := r.resolve(key, changes)
	if err != nil {
		return time.Time{}, err
	}
	return latestCreation(state), nil
}

// isApart is true of an oversized document, only one of which is read at a time, and of a zone's, which lies elsewhere.
func (r *Reader) isApart(key string) bool { return r.view.Oversized.has(key) || api.ZoneOf(key) != "" }

// resolve gives a state that lasts until the next.
func (r *Reader) resolve(key string, changes []crdt.Entry) (*crdt.State, error) {
	v, c := r.view, r.cursor
	if err := v.Withheld.Check(key); err != nil {
		return nil, err
	}
	rec := record{key: key, changes: changes}
	if c.Seek(key) && c.Key() == key {
		r.folded = c.EntriesInto(r.folded)
		rec = v.recordOf(key, r.folded, changes)
	}
	rec.load = c.Borrow
	entries, err := r.picker.entries(&rec, &r.joined)
	if err = cmp.Or(c.Err(), err); err != nil {
		return nil, err
	}
	state := r.state.Resolve(entries, v)
	err = v.checkOwed(key, state)
	return state.AtWith(v.Now, v.Grace), cmp.Or(v.Err(), err)
}

// MayReturn reports that a key's document may be absent only by a deadline, by a claim that can still fall,
// or because a partial leaf has dropped the changes that a new upstream lacks.
func (v *View) MayReturn(key string) bool {
	shown, err := v.shownFrom(key)
	may, failure := withState(v, shown, toShow, func(r *record, state *crdt.State) (bool, error) {
		mayBeDropped := v.Told != nil && len(r.folded)+len(r.changes) == 0
		return mayBeDropped || shown == key && state.MayReturn(), nil
	})
	return may || err != nil || failure != nil
}

// Created is the time of the latest creation that a key's document has, or zero.
func (v *View) Created(key string) (time.Time, error) {
	shown, err := v.shownFrom(key)
	if err != nil {
		return time.Time{}, err
	}
	return withState(v, shown, toExamine, func(_ *record, state *crdt.State) (time.Time, error) { return latestCreation(state), nil })
}

func latestCreation(state *crdt.State) (created time.Time) {
	for _, e := range state.Authors() {
		if e.Kind == crdt.Create && timeOf(e.Time).After(created) {
			created = timeOf(e.Time)
		}
	}
	return created
}
