package fork

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
)

// carry makes one key's writes. What the kept side refuses is listed instead.
func (c *Carry) carry(ctx context.Context, t *task) error {
	if api.ZoneOf(t.mark.Key) != "" && (t.overwrites() || len(t.increments) > 0) {
		t.increments, t.settles = nil, nil
		t.dispute(t.whole, "its key is in a zone, where only the kept side's home may grant")
	}
	for attempt := 0; ; attempt++ {
		err := c.try(ctx, t)
		switch api.CodeOf(err) {
		case api.CodePreconditionFailed, api.CodeConflict, api.CodeTooLarge, api.CodeBadDocument, api.CodeNotACounter, api.CodeOverflow, api.CodeRuleBroken:
		default:
			return cmp.Or(err, c.report(t, err))
		}
		if now, _, failure := c.To.Get(ctx, markKey(t.mark.Key)); failure == nil && now.Version != t.older.version {
			return nil // another run has been here
		}
		const tries = 5
		switch raced := api.CodeOf(err) == api.CodePreconditionFailed; {
		case raced && attempt < tries:
		case t.overwrites():
			t.dispute(t.whole, "the kept side refused it: "+err.Error())
		case len(t.increments) > 0:
			t.increments, t.settles = nil, nil
			t.dispute(t.whole, "the kept side refused its increments: "+err.Error())
		default:
			return err
		}
	}
}

func markKey(key string) string { return MarkPrefix + digest(key) }

func listedKey(l Listed) string {
	name := digest(l)
	if l.Change == "" { // a key has few of these, and any number that were set aside
		name = name[:8]
	}
	return ListedPrefix + digest(l.Key) + "-" + name
}

func (c *Carry) try(ctx context.Context, t *task) error {
	edits, err := c.edits(ctx, t)
	if err != nil || c.DryRun {
		return err
	}
	for _, l := range t.listed {
		if err = c.list(ctx, l); err == nil && (l.Change != "" || l.Why == wasBeaten) { // so that once it is settled, no other copy of the forked side lists it again
			_, err = c.To.Put(ctx, markKey(listedKey(l)), struct{}{})
		}
		if err != nil {
			return err
		}
	}
	body, _ := json.Marshal(t.mark)
	marking := api.Edit{Op: api.Put, Key: markKey(t.mark.Key), Doc: body, IfAbsent: t.older.version == ""}
	if !marking.IfAbsent {
		marking.IfMatch = api.Matching(t.older.version)
	}
	_, err = c.To.Batch(ctx, append(edits, marking))
	return err
}

// lookAgain lists what can no longer be done, since the kept side's clients go on writing.
func (c *Carry) lookAgain(ctx context.Context, t *task) (live api.Doc, err error) {
	if !t.overwrites() && len(t.increments) == 0 {
		return live, nil
	}
	if live, err = withAuthors(ctx, c.To.ScanPage, t.mark.Key); err != nil || live.Version == t.kept.Version {
		return live, err
	}
	copied, err := withAuthors(ctx, c.Kept.Scan, t.mark.Key)
	if !slices.ContainsFunc(live.Authors, func(a api.Author) bool {
		return a.Act == api.Created && slices.ContainsFunc(copied.Authors, func(b api.Author) bool { return b.Act == a.Act && b.Node == a.Node && b.Time.Equal(a.Time) })
	}) && !t.create {
		t.increments, t.settles = nil, nil
		t.dispute(t.whole, keptDeleted)
	} else if t.overwrites() && !t.leavesAlone(live) {
		t.dispute(t.whole, bothChanged)
	}
	return live, err
}

// withAuthors returns an empty document for one that is absent.
func withAuthors(ctx context.Context, scan func(context.Context, api.Query) (api.Page, error), key string) (api.Doc, error) {
	page, err := scan(ctx, api.Query{Prefix: key, Limit: 1, Authors: true})
	if len(page.Docs) == 0 || page.Docs[0].Key != key {
		return api.Doc{}, err
	}
	return page.Docs[0], err
}

func (c *Carry) edits(ctx context.Context, t *task) (edits []api.Edit, err error) {
	key := t.mark.Key
	live, err := c.lookAgain(ctx, t)
	if err != nil {
		return nil, err
	}
	edit := api.Edit{Op: api.Patch, Key: key, Doc: nest(t.sets), IfMatch: api.Matching(live.Version)}
	switch {
	case t.create:
		edit = api.Edit{Op: api.Put, Key: key, Doc: t.whole.Value, IfAbsent: true}
	case t.remove:
		edit.Op, edit.Doc = api.Delete, nil
	}
	if edit.TTL = api.TTLOf(min(t.deadline, 0)); t.deadline > 0 {
		now, err := c.Now()
		if err != nil {
			return nil, err
		}
		edit.TTL = api.TTLOf(max(1, t.deadline-now.UnixMilli()))
	}
	if t.overwrites() {
		edits = append(edits, edit)
	}
	if len(t.increments) > 0 && !t.overwrites() { // an increment would create a document that has gone. This claims none of its fields
		edits = append(edits, api.Edit{Op: api.Patch, Key: key, Doc: []byte("{}"), IfMatch: "*"})
	}
	if len(t.increments) > 0 {
		edits = append(edits, api.Edit{Op: api.Increment, Key: key, Doc: nest(t.increments)})
	}
	for _, doc := range t.settles {
		edits = append(edits, api.Edit{Op: api.Delete, Key: doc.Key, IfMatch: api.Matching(doc.Version)})
	}
	return edits, nil
}

// leavesAlone reports that the plan writes over nothing that has changed since the kept side was copied.
func (t *task) leavesAlone(live api.Doc) bool {
	if t.create || t.remove || t.deadline > 0 || t.deadline < 0 && digest(live.Expires) != digest(t.kept.Expires) {
		return false
	}
	return !slices.ContainsFunc(t.sets, func(s setting) bool { return valueAt(live.Doc, s.names) != valueAt(t.kept.Doc, s.names) })
}

// valueAt is a field's JSON, or that of the value which is in the place of one of its objects.
func valueAt(doc json.RawMessage, names []string) string {
	for _, name := range names {
		var members map[string]json.RawMessage
		if json.Unmarshal(doc, &members) != nil {
			break
		}
		doc = members[name]
	}
	return string(doc)
}

func (c *Carry) list(ctx context.Context, l Listed) error {
	key := listedKey(l)
	if len(l.Value) <= plainBytes {
		if _, err := c.To.Put(ctx, key, l); api.CodeOf(err) != api.CodeBadDocument && api.CodeOf(err) != api.CodeTooLarge {
			return err
		}
	}
	parts := slices.Collect(slices.Chunk([]rune(string(l.Value)), textBytes))
	for i, text := range parts {
		l.Value, l.Text, l.Part, l.Parts = nil, string(text), i+1, len(parts)
		if _, err := c.To.Put(ctx, fmt.Sprintf("%s-%04d", key, l.Part), l); err != nil {
			return err
		}
	}
	return nil
}

func (c *Carry) report(t *task, failure error) (err error) {
	say := func(happened bool, action Action, why string) {
		if happened && failure == nil && err == nil {
			err = c.say(Step{action, t.mark.Key, why})
		}
	}
	say(t.create, Created, "")
	say(t.remove, Deleted, "")
	say(t.overwrites() && !t.create && !t.remove, Patched, "")
	say(len(t.increments) > 0, Incremented, string(nest(t.increments)))
	for _, l := range t.listed {
		say(true, Held, strings.TrimSpace(l.Field+" "+l.Why))
	}
	return err
}

func (c *Carry) say(s Step) error {
	c.reporting.Lock()
	defer c.reporting.Unlock()
	return c.Report(s)
}
