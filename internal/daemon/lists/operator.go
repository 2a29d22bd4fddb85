package lists

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"golang.org/x/sync/semaphore"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// ID names a value as a quarantine entry. It spells out which list the value is in, and where.
type ID struct {
	list  aside.List
	place segment.Place
}

// idPrefix tells these from the ids of other quarantine entries.
const idPrefix = "s"

func (id ID) String() string {
	list := id.list.Owner
	if id.list.Reason != api.ReasonSuperseded {
		list += "/" + id.list.Reason
	}
	return idPrefix + base64.RawURLEncoding.EncodeToString([]byte(list+" "+string(id.place)))
}

// Key is that of the value's document.
func (id ID) Key() string { return id.place.Key() }

// ParseID is the inverse of [ID.String].
func ParseID(text string) (id ID, ok bool) {
	encoded, hasPrefix := strings.CutPrefix(text, idPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	list, place, ok := strings.Cut(string(decoded), " ")
	owner, reason, _ := strings.Cut(list, "/")
	return ID{aside.List{Reason: cmp.Or(reason, api.ReasonSuperseded), Owner: owner}, segment.Place(place)}, hasPrefix && err == nil && ok
}

func superseded(owner string) aside.List {
	return aside.List{Reason: api.ReasonSuperseded, Owner: owner}
}

func marshal(v any) []byte {
	var text bytes.Buffer
	enc := json.NewEncoder(&text)
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		panic(err) // a value's text was valid JSON when it was written
	}
	return text.Bytes()
}

// entryOf shows the value in a document of its own.
func entryOf(list aside.List, v *aside.Listed) api.QuarantineEntry {
	entry := api.QuarantineEntry{
		ID: ID{list, v.Place}.String(), Key: v.Key, Reason: list.Reason, Doc: docOf(&v.Value),
		Node: cmp.Or(v.Node, list.Owner), Time: time.UnixMilli(v.Time).UTC(), Final: true, Change: v.Change.String(), By: v.By,
	}
	if list.Reason == api.ReasonLapsed {
		describeLapsed(&entry, &v.Value)
	}
	return entry
}

// docOf puts a value at its field. One that is a whole document has no pointer there.
func docOf(v *segment.Value) []byte {
	doc := []byte(v.Value)
	for _, name := range slices.Backward(names(v.Field)) {
		doc = slices.Concat([]byte("{"), bytes.TrimSpace(marshal(name)), []byte(":"), doc, []byte("}"))
	}
	return doc
}

// pageTurns bounds the memory of the pages that the process builds at once. There are more than for scans, since one may wait for another depot.
var pageTurns = semaphore.NewWeighted(32)

// Page lists the values that the depot q.Node, or else this one, has for q.Reason.
func (l *Lists) Page(ctx context.Context, q api.Query) (page api.QuarantinePage, err error) {
	list := aside.List{Reason: q.Reason, Owner: cmp.Or(q.Node, l.Name)}
	after, ok := ParseID(q.After)
	if !ok && q.After != "" {
		return page, api.Errorf(api.CodeBadRequest, "after must be the id of a %s value", q.Reason)
	}
	if err := pageTurns.Acquire(ctx, 1); err != nil {
		return page, err
	}
	defer pageTurns.Release(1)
	var found aside.Page
	found, page.View, err = l.wholePage(ctx, list, aside.Query{Prefix: q.Prefix, After: after.place, Limit: q.Limit})
	for i := range found.Values {
		page.Entries = append(page.Entries, entryOf(list, &found.Values[i]))
	}
	if found.Next != "" {
		page.Next = new(ID{list, found.Next}.String())
	}
	return page, err
}

// findConflict looks for a value in its document, where it is until its depot has withdrawn it.
func (l *Lists) findConflict(ctx context.Context, id ID) (v segment.Value, found bool) {
	doc, _, _ := l.Front.Get(ctx, id.Key()) // after an error it has no conflicts
	if doc.MoreConflicts > 0 {
		if page, _ := l.Front.Conflicts(ctx, api.Query{Prefix: doc.Key, Limit: 1}); len(page.Docs) > 0 {
			doc = page.Docs[0]
		}
	}
	for field, conflicts := range doc.Conflicts {
		for _, c := range conflicts {
			v = segment.Value{Key: doc.Key, Field: field, Value: string(c.Value)}
			if (ID{superseded(c.Node), v.Place()}) == id {
				return v, true
			}
		}
	}
	return segment.Value{}, false
}

// lookUp returns each change that wrote a value, the latest first.
func (l *Lists) lookUp(ctx context.Context, id ID) ([]aside.Listed, error) {
	page, err := l.page(ctx, id.list, aside.Query{Only: cmp.Or(id.place, "none")})
	if err == nil && len(page.Values) == 0 {
		err = api.Errorf(api.CodeNotFound, "%s has no such %s value; it may have been settled already", id.list.Owner, id.list.Reason)
	}
	return page.Values, err
}

// Discard takes a value off its list. That changes no document, so the receipt names none.
//
// The key is noted first, so a value that has gone by this request always has its key remembered.
func (l *Lists) Discard(ctx context.Context, id ID, idempotencyKey string) (receipt api.Receipt, err error) {
	if receipt.View, err = l.Front.Look(nil); err != nil {
		return receipt, err
	}
	errand := store.Errand{IdempotencyKey: idempotencyKey, Verb: "discard", ID: id.String()}
	listed, err := l.lookUp(ctx, id)
	if api.CodeOf(err) == api.CodeNotFound {
		if _, settled, err := l.Front.RecallErrand(ctx, errand); settled {
			return receipt, err
		}
		if _, isConflict := l.findConflict(ctx, id); isConflict {
			err = api.Errorf(api.CodeConflict, "that value is still a conflict in its document; to settle it, write the field")
		}
	}
	if err := cmp.Or(err, store.GuardOf(ctx).Check()); err != nil {
		return receipt, err
	}
	if idempotencyKey != "" {
		// A repeat finishes what the first attempt began. An equal value that has lost since has the same id, and stays.
		write := xxh3.HashString(listed[0].Change.String()) | 1
		if first, err := l.Front.NoteErrand(ctx, errand, write); err != nil || first != write {
			return receipt, err
		}
	}
	return receipt, front.Problem(l.Aside.Settle(listed))
}

// names splits a JSON pointer.
func names(pointer string) []string { return crdt.PathAt(pointer).Names() }
