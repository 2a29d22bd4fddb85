package derived

import (
	"cmp"
	"context"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// filter is the documents that a request is about, and the work that it has done on them.
type filter struct {
	prefix string
	where  *selector.Selector
	turn   *turn
	matcher
}

// newFilter must wait for the turn, since a selector may take far more memory than its text.
func newFilter(ctx context.Context, turn *turn, prefix string, text []byte) (*filter, error) {
	where, err := selector.Parse(text)
	if err != nil {
		return nil, api.Errorf(api.CodeBadRequest, "where: %v", err)
	}
	return &filter{prefix: prefix, where: where, turn: turn, matcher: matcher{ctx: ctx}}, checkPrefix(prefix)
}

// pick has the fields that the selector tests, and some others.
func (f *filter) pick(others ...selector.Path) *crdt.Pick {
	tested, ok := f.where.Reads()
	if !ok {
		return nil
	}
	return pickOf(append(tested, others...))
}

func pickOf(fields []selector.Path) *crdt.Pick {
	var names []string
	for _, field := range fields {
		names = append(names, field[0])
	}
	return crdt.PickFields(names)
}

// matches tests a document, of which so many entries were read, and counts that against the turn.
func (f *filter) matches(key string, doc []byte, entries int) (bool, error) {
	matches, err := f.match(f.where, key, doc)
	f.turn.count(doc, entries, f.meter.Work())
	return matches, err
}

// eachUnder visits all the documents that match, with at least the picked fields. It lets others have turns meanwhile.
// The arguments of visit last only until it returns.
func (f *filter) eachUnder(v *view.View, pick *crdt.Pick, visit func(key string, doc []byte) error) error {
	for doc, err := range v.Skim(f.ctx, api.Query{Prefix: f.prefix}, pick) {
		if err == nil {
			err = f.visitIfMatches(doc.Key, doc.JSON, doc.Entries, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// eachOf is eachUnder for some keys, which should be sorted.
func (f *filter) eachOf(keys []string, v *view.View, pick *crdt.Pick, visit func(key string, doc []byte) error) error {
	docs := v.Reader(pick)
	for _, key := range keys {
		doc, err := docs.JSON(key)
		if err == nil {
			err = f.visitIfMatches(key, doc, 0, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *filter) visitIfMatches(key string, doc []byte, entries int, visit func(key string, doc []byte) error) error {
	matches, err := f.matches(key, doc, entries)
	if matches && err == nil {
		err = visit(key, doc)
	}
	if err == nil && f.turn.isSpent() {
		err = f.turn.take(f.ctx)
	}
	return err
}

// matcher tests one document after another.
type matcher struct {
	ctx   context.Context
	meter selector.Meter
	key   string
	began time.Time // zero until the meter's first check of this document, which few come to
}

func (m *matcher) match(where *selector.Selector, key string, doc []byte) (bool, error) {
	if doc == nil {
		return false, m.ctx.Err()
	}
	check := m.meter.Check
	if check == nil {
		check = m.check
	}
	m.meter, m.key, m.began = selector.Meter{Check: check}, key, time.Time{}
	matches, err := where.Matches(&m.meter, doc)
	return matches, cmp.Or(err, m.ctx.Err())
}

func (m *matcher) check() error {
	if m.began.IsZero() {
		m.began = time.Now()
	} else if time.Since(m.began) > maxMatchTime {
		return api.Errorf(api.CodeBadRequest, "where: the selector takes over %v to test the document %q; simplify it", maxMatchTime, m.key)
	}
	return m.ctx.Err()
}

// Match reports whether a document is selected. It stops when the
// client has gone, and refuses a selector that takes too long over this one document.
func Match(ctx context.Context, where *selector.Selector, doc api.Doc) (bool, error) {
	return (&matcher{ctx: ctx}).match(where, doc.Key, doc.Doc)
}
