package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/record"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Depot is the end that makes the writes. It is safe for concurrent use.
type Depot struct {
	Name  string
	Front *front.Front
	Store *store.Store
}

var errNotUnderstood = api.Errorf(api.CodeBadRequest, "the depot does not understand the request")

// Answer makes the write that a screened request asks for, as one of this depot's own.
func (d Depot) Answer(ctx context.Context, encoded []byte) []byte {
	var a answer
	q, err := decode(encoded)
	switch {
	case err != nil:
		err = errNotUnderstood
	case q.Verb == lacks:
		a.Lacks, err = d.lacks(ctx, q.ID)
	default:
		var receipt api.Receipt
		receipt, err = d.write(ctx, q)
		a.Change, a.Version = receipt.Change, receipt.Version
	}
	if err != nil && !errors.As(err, &a.Problem) {
		a.Problem = api.Errorf(api.CodeInternal, "the depot could not make the write; see its status")
	}
	text, _ := json.Marshal(a) // strings and numbers always encode
	return text
}

func (d Depot) lacks(ctx context.Context, change string) (bool, error) {
	changes, err := front.ParseChange(change)
	if err != nil {
		return false, err
	}
	shown, err := d.Front.Shows(ctx, clock.Vector{changes[0].Writer: changes[0].Seq}, front.Scope{})
	return !shown && err == nil, err
}

func (d Depot) write(ctx context.Context, q Request) (api.Receipt, error) {
	key := "\xff" + q.leaf + "/" + q.IdempotencyKey // so that no other node's client can have used it
	if q.firstTo != 0 && !d.hasKeysOf(q.firstTo) && !d.Store.KnowsKey(key) {
		return api.Receipt{}, api.Errorf(api.CodeOutcomeUnknown, "it has restarted since the write was first sent, and cannot be sure that it is on the same disk. Read the document to see")
	}
	if err := d.noteKeys(q); err != nil {
		return api.Receipt{}, front.Problem(err)
	}
	by := cmp.Or(q.Author, new(record.Author))
	by.Site, by.IsForwarded = q.leaf, true
	ctx = record.By(ctx, by)
	switch q.Verb {
	case Write:
		return d.Front.Write(ctx, q.Edits, key)
	case Retry:
		return d.Front.Retry(ctx, q.ID, key)
	case RetryInBulk:
		return d.Front.RetryInBulk(ctx, q.ID, key)
	case Discard:
		return d.Front.Discard(ctx, q.ID, key)
	}
	return api.Receipt{}, errNotUnderstood
}

// hasKeysOf reports whether this disk has made every change of a writer's, and so has their idempotency keys.
// An old copy has made only some, which shows once it has caught up.
func (d Depot) hasKeysOf(writer mark) bool {
	id, _ := d.Store.Epoch()
	isCurrent := !d.Front.Describe(id).Stale
	for w, made := range d.Store.OwnChanges() {
		if markOf(w) == writer && (w == d.Store.Writer() || isCurrent && d.Store.Seq(w) <= made) {
			return true
		}
	}
	return false
}

// noteKeys goes before the write, which will pass for one of this depot's own clients': see [view.ProxyKey].
func (d Depot) noteKeys(q Request) error {
	v, err := d.Store.RawView()
	if err != nil {
		return err
	}
	defer v.Close()
	var notes, missing []string
	for _, key := range q.Keys() {
		notes = append(notes, view.ProxyKey(d.Name, key), view.NarrowProxyKey(d.Name, key))
	}
	slices.Sort(notes)
	for _, key := range slices.Compact(notes) {
		if note, err := v.Get(key); err != nil {
			return err
		} else if note.Doc == nil {
			missing = append(missing, key)
		}
	}
	return d.Store.CreateSystem(missing)
}
