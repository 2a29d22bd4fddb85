package lists

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/protocol/aside"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Of returns this depot's superseded values of one key.
func (l *Lists) Of(key string) ([]aside.Listed, error) {
	values, err := l.Aside.Of(key)
	return aside.Latest(values), unreadable(err)
}

func unreadable(err error) error {
	if err == nil {
		return nil
	}
	return api.Errorf(api.CodeRepairing, "this node cannot read its list of superseded values just now: %v", err)
}

// AddConflicts puts this depot's superseded values among a document's conflicts, so that
// a client always finds its own write in a read. The document must have been read first:
// a value is listed before it is withdrawn, so in this order it cannot be missed in both places.
func (l *Lists) AddConflicts(doc *api.Doc) error {
	if err := l.addReleased(doc); err != nil {
		return err
	}
	values, err := l.Of(doc.Key)
	if len(values) == 0 {
		return err
	}
	shown := jsontree.New(doc.Doc)
	for _, v := range values {
		alreadyShown := slices.ContainsFunc(doc.Conflicts[v.Field], func(c api.Conflict) bool {
			return c.Node == l.Name && string(c.Value) == v.Value.Value
		})
		if alreadyShown || jsonvalue.Same(shown.At(v.Field).Raw, v.Value.Value) {
			continue
		}
		if doc.Conflicts == nil {
			doc.Conflicts = map[string][]api.Conflict{}
		}
		doc.Conflicts[v.Field] = append(doc.Conflicts[v.Field], api.Conflict{Value: []byte(v.Value.Value), Node: l.Name, Time: time.UnixMilli(v.Time).UTC()})
	}
	return err
}

// AddConflictsToPage is [Lists.AddConflicts] for each document. It ends the page early if that makes it too large.
func (l *Lists) AddConflictsToPage(page *api.Page) error {
	bytes := 0
	for i := range page.Docs {
		if bytes >= view.MaxPageBytes {
			page.Docs, page.Next = page.Docs[:i], new(page.Docs[i-1].Key)
			break
		}
		if err := l.AddConflicts(&page.Docs[i]); err != nil {
			return err
		}
		bytes += view.SizeOf(&page.Docs[i])
	}
	return nil
}

// AddQuarantined names this depot's superseded values of a document that is gone. With no
// conflicts to show them among, that is how a client finds its own write.
func (l *Lists) AddQuarantined(doc *api.Doc) error {
	values, err := l.Of(doc.Key)
	name(doc, l.Aside.Superseded(), values)
	return cmp.Or(err, l.addReleased(doc))
}

// addReleased names this depot's lost claims that a fold has taken out of the quarantine.
func (l *Lists) addReleased(doc *api.Doc) error {
	values, err := l.Aside.ReleasedOf(doc.Key)
	name(doc, l.Aside.Own(api.ReasonReleased), aside.Latest(values))
	return unreadable(err)
}

func name(doc *api.Doc, list aside.List, values []aside.Listed) {
	for _, v := range values {
		if len(doc.Quarantined) < api.MaxListedQuarantine {
			doc.Quarantined = append(doc.Quarantined, ID{list, v.Place}.String())
		} else {
			doc.MoreQuarantined++
		}
	}
}

// Conflicts returns a page of the documents that a read at this depot shows with conflicts.
func (l *Lists) Conflicts(ctx context.Context, q api.Query) (api.Page, error) {
	page, err := l.Front.ConflictsAnd(ctx, q, func() ([]string, *string, error) { return l.keys(q) })
	if err == nil {
		err = l.AddConflictsToPage(&page)
	}
	page.Docs = slices.DeleteFunc(page.Docs, func(doc api.Doc) bool { return len(doc.Conflicts) == 0 })
	return page, err
}

// keys returns a page of the keys that have superseded values, and where the next page starts, if there is one.
func (l *Lists) keys(q api.Query) (keys []string, next *string, err error) {
	asked := aside.Query{Prefix: q.Prefix, Limit: q.Limit}
	if q.After != "" {
		asked.After = segment.After(q.After)
	}
	const mostPages = 64 // of which one may have a single large value
	for range mostPages {
		page, err := l.Aside.Read(l.Aside.Superseded(), asked)
		for _, v := range page.Values {
			keys = append(keys, v.Key)
		}
		if keys = slices.Compact(keys); err != nil || page.Next == "" {
			return keys, nil, unreadable(err)
		}
		next = new(page.Next.Key())
		if asked.After, asked.Limit = segment.After(*next), q.Limit-len(keys); asked.Limit <= 0 {
			break
		}
	}
	return keys, next, nil
}
