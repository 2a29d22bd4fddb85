package derived

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
)

// order is how a query is sorted. A document's place in it is the sort keys of the fields, and then its own key.
// So a place belongs to no index, epoch or node, and a cursor is just a place.
type order struct {
	names      []string
	fields     []selector.Path
	descending bool
}

func newOrder(names []string, descending bool) (order, error) {
	if len(names) == 0 || len(names) > api.MaxIndexFields {
		return order{}, api.Errorf(api.CodeBadRequest, "sort: it takes 1 to %d fields, and descending needs it", api.MaxIndexFields)
	}
	fields, err := selector.ParsePaths(names)
	if err != nil {
		return order{}, api.Errorf(api.CodeBadRequest, "sort: %v", err)
	}
	return order{names: names, fields: fields, descending: descending}, nil
}

// compare is below zero if the place a is listed before b.
func (o order) compare(a, b string) int {
	if o.descending {
		a, b = b, a
	}
	return strings.Compare(a, b)
}

// ranked is a document's key, and its place.
type ranked struct{ key, place string }

func rankedAt(sortKeys []byte, key string) ranked {
	place := string(sortKeys) + key
	return ranked{key: place[len(sortKeys):], place: place}
}

func (r ranked) sortKeys() string { return r.place[:len(r.place)-len(r.key)] }

func (o order) rank(key string, doc []byte) ranked {
	var sortKeys []byte
	for _, field := range o.fields {
		sortKeys = selector.AppendSortKey(sortKeys, doc, field)
	}
	return rankedAt(sortKeys, key)
}

// cursorStart tells this order's cursors from those of others.
func (o order) cursorStart() string {
	return fmt.Sprintf("s1-%08x-", uint32(xxh3.HashString(fmt.Sprintf("%q %t", o.fields, o.descending))))
}

func (o order) cursor(last ranked) *string {
	spell := base64.RawURLEncoding.EncodeToString
	return new(o.cursorStart() + spell([]byte(last.sortKeys())) + "." + spell([]byte(last.key)))
}

// parseCursor gives an empty place for an empty cursor.
func (o order) parseCursor(cursor string) (ranked, error) {
	first, second, _ := strings.Cut(strings.TrimPrefix(cursor, o.cursorStart()), ".")
	sortKeys, _ := base64.RawURLEncoding.DecodeString(first) // what it cannot read, cursor does not give back
	key, _ := base64.RawURLEncoding.DecodeString(second)
	last := rankedAt(sortKeys, string(key))
	if cursor != "" && *o.cursor(last) != cursor {
		return last, api.Errorf(api.CodeBadRequest, `after must be the "next" of a page with the same sort and descending`)
	}
	return last, nil
}

// shortlist keeps the first so many of the documents that it is offered, beyond a place.
type shortlist struct {
	order
	after string // empty at the start
	most  int

	docs []ranked
	// horizon is the last place that it may yet keep. It is empty until it has had to drop one.
	horizon string
}

func (l *shortlist) isPastHorizon(place string) bool {
	return l.horizon != "" && l.compare(place, l.horizon) > 0
}

func (l *shortlist) offer(r ranked) {
	if l.after != "" && l.compare(r.place, l.after) <= 0 || l.isPastHorizon(r.place) {
		return
	}
	if l.docs = append(l.docs, r); len(l.docs) > 2*l.most {
		l.trim()
	}
}

func (l *shortlist) offerDocument(key string, doc []byte) error {
	l.offer(l.rank(key, doc))
	return nil
}

// trim puts the documents in order, and drops those that are too many.
func (l *shortlist) trim() {
	slices.SortFunc(l.docs, func(a, b ranked) int { return l.compare(a.place, b.place) })
	if len(l.docs) > l.most {
		l.docs = l.docs[:l.most]
		l.horizon = l.docs[l.most-1].place
	}
}
