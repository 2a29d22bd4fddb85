package superseded

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/store"
)

// ID names a superseded value as a quarantine entry. It spells out whose list the value is in, and where.
type ID struct {
	owner, place string
}

// idPrefix tells these from the ids of other quarantine entries.
const idPrefix = "s"

func (id ID) String() string {
	return idPrefix + base64.RawURLEncoding.EncodeToString([]byte(id.owner+" "+id.place))
}

// Key is that of the value's document.
func (id ID) Key() string { return keyAt(id.place) }

// ParseID is the inverse of [ID.String].
func ParseID(text string) (id ID, ok bool) {
	encoded, hasPrefix := strings.CutPrefix(text, idPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	id.owner, id.place, ok = strings.Cut(string(decoded), " ")
	return id, hasPrefix && err == nil && ok
}

// patch is the value in a document of its own.
func (v *Value) patch() []byte {
	doc := []byte(v.Value)
	for _, name := range slices.Backward(names(v.Field)) {
		doc = slices.Concat([]byte("{"), bytes.TrimSpace(marshal(name)), []byte(":"), doc, []byte("}"))
	}
	return doc
}

func (v *Value) entry(owner string) api.QuarantineEntry {
	return api.QuarantineEntry{
		ID: ID{owner, v.place()}.String(), Key: v.Key, Reason: api.ReasonSuperseded, Doc: v.patch(),
		Node: owner, Time: time.UnixMilli(v.Time).UTC(), Final: true, Change: v.Change, By: v.By,
	}
}

// Page lists the superseded values of the depot q.Node, or else of this one.
func (l *List) Page(ctx context.Context, q api.Query) (page api.QuarantinePage, err error) {
	owner := cmp.Or(q.Node, l.cfg.Name)
	after, ok := ParseID(q.After)
	if !ok && q.After != "" {
		return page, api.Errorf(api.CodeBadRequest, "after must be the id of a superseded value")
	}
	page.View, err = l.node.Front.Look(nil)
	if err != nil {
		return page, err
	}
	a, err := l.askAbout(ctx, owner, request{Op: opPage, Prefix: q.Prefix, After: []byte(after.place), Limit: q.Limit})
	for _, v := range a.Values {
		page.Entries = append(page.Entries, v.entry(owner))
	}
	if a.Next != nil {
		page.Next = new(ID{owner, string(a.Next)}.String())
	}
	return page, err
}

// findConflict looks for a value in its document, where it is until its depot has listed it.
func (l *List) findConflict(ctx context.Context, id ID) (v Value, found bool) {
	doc, _, _ := l.node.Front.Get(ctx, id.Key()) // after an error it has no conflicts
	for field, conflicts := range doc.Conflicts {
		for _, c := range conflicts {
			v = Value{Key: doc.Key, Field: field, Value: c.Value}
			if (ID{c.Node, v.place()}) == id {
				return v, true
			}
		}
	}
	return Value{}, false
}

func (l *List) lookUp(ctx context.Context, id ID) (Value, error) {
	a, err := l.askAbout(ctx, id.owner, request{Op: opFind, Place: []byte(id.place)})
	if err != nil {
		return Value{}, err
	}
	if len(a.Values) == 0 {
		return Value{}, api.Errorf(api.CodeNotFound, "%s has no such superseded value; it may have been settled already", id.owner)
	}
	return a.Values[0], nil
}

// Restore writes a value afresh, at this node, and then takes it off its list.
// In bulk it creates no document: that may have expired, and a value does not remember its write's time to live.
func (l *List) Restore(ctx context.Context, id ID, idempotencyKey string, inBulk bool) (api.Receipt, error) {
	// If this request has taken effect, the value is no longer listed, so its write cannot be made again.
	errand := store.Errand{IdempotencyKey: idempotencyKey, Verb: "retry", ID: id.String(), InBulk: inBulk}
	if receipt, settled, err := l.node.Front.RecallErrand(ctx, errand); settled {
		return receipt, err
	}
	v, isConflict := l.findConflict(ctx, id)
	if !isConflict {
		var err error
		v, err = l.lookUp(ctx, id)
		if err != nil {
			if receipt, settled, err := l.node.Front.RecallErrand(ctx, errand); settled {
				return receipt, err // an earlier attempt has got there meanwhile
			}
			return api.Receipt{}, err
		}
	}
	edits, err := l.restoring(ctx, v, inBulk)
	if err != nil {
		return api.Receipt{}, err
	}
	receipt, err := l.node.Front.WriteErrand(ctx, errand, edits)
	if err != nil || isConflict {
		return receipt, err
	}
	// The write stands whatever comes of this. If it fails, the value merely stays listed too.
	_ = l.takeOff(ctx, id.owner, v)
	return receipt, nil
}

// Discard takes a value off its list. That is no change to the swarm's data, so the receipt names none.
//
// The key is noted first, so a value that has gone by this request always has its key remembered.
func (l *List) Discard(ctx context.Context, id ID, idempotencyKey string) (receipt api.Receipt, err error) {
	if receipt.View, err = l.node.Front.Look(nil); err != nil {
		return receipt, err
	}
	errand := store.Errand{IdempotencyKey: idempotencyKey, Verb: "discard", ID: id.String()}
	v, err := l.lookUp(ctx, id)
	if api.CodeOf(err) == api.CodeNotFound {
		if _, settled, err := l.node.Front.RecallErrand(ctx, errand); settled {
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
		write := xxh3.HashString(v.Change) | 1
		if first, err := l.node.Front.NoteErrand(ctx, errand, write); err != nil || first != write {
			return receipt, err
		}
	}
	return receipt, l.takeOff(ctx, id.owner, v)
}

var unescapePointer = strings.NewReplacer("~1", "/", "~0", "~")

// names splits a JSON pointer.
func names(pointer string) []string {
	parts := strings.Split(pointer, "/")[1:]
	for i, part := range parts {
		parts[i] = unescapePointer.Replace(part)
	}
	return parts
}
