package aside

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Listed is a value, and the list that it is in.
type Listed struct {
	segment.Value
	List  List
	Place segment.Place
}

// isAheadOf reports whether a superseded value may still show in a view, since only a later epoch has what beat it.
func (l *Listed) isAheadOf(v *view.View) bool {
	return l.List.Reason == api.ReasonSuperseded && l.Beaten().Epoch > v.Epoch().Number && v.Covers(l.Change)
}

// Query selects from a list. The zero value asks for the first page.
type Query struct {
	Prefix string
	After  segment.Place
	Limit  int
	By     string
	Since  int64 // in Unix milliseconds
	// Only, if set, asks for one place. The answer then has every change that wrote there, where a page has only the last.
	Only segment.Place
	// IfNamed asks no other depot about a list of which the catalog names no segment.
	IfNamed bool
}

// Page is values in the order of their places. At one place, the latest is first.
type Page struct {
	Values []Listed
	// Next is where the next page starts, unless this is the last.
	Next segment.Place
}

// source is what this disk has of a list.
type source struct {
	List
	segments  []*segment.Segment
	elapsed   []time.Duration
	short     bool                                            // it lacks some that are owed
	retracted func([]segment.Value) func(*segment.Value) bool // see [Node]
}

// sourceOf takes the segments that a record names, and some more.
func (a *Aside) sourceOf(r *record, more ...segment.ID) source {
	src := source{List: r.List}
	take := func(e entry, needed bool) {
		if s := a.folder.Get(e.id); s == nil {
			src.short = src.short || needed
		} else if !slices.Contains(src.segments, s) {
			src.segments, src.elapsed = append(src.segments, s), append(src.elapsed, r.elapsed(e))
		}
	}
	for _, e := range r.segments {
		take(e, e.isOwed())
	}
	for _, id := range more {
		e, _ := r.find(id)
		take(e, true)
	}
	src.short = src.short || len(a.catalog.uncarried(r)) > 0 || r.Owner == a.name && a.incomplete.Load() != nil
	return src
}

func (src *source) settles(serial segment.Serial) bool {
	return slices.ContainsFunc(src.segments, func(s *segment.Segment) bool { return s.Settles(serial) })
}

// appendLive adds a value of the i'th segment, unless it has expired or has a tombstone.
// Nor is a superseded one with no field or JSON a value: f4a07a2b stored those for some that had left a list of 450e2491.
func (src *source) appendLive(live []Listed, i int, v *segment.Value) []Listed {
	if v.Keep < src.elapsed[i] || src.Reason == api.ReasonSuperseded && v.Field == "" && v.Value == "" {
		return live
	}
	place := v.Place()
	if src.settles(segment.SerialOf(place, v.Change)) {
		return live
	}
	return append(live, Listed{*v, src.List, place})
}

// sortOut orders values, and leaves out those that are marked, or are there twice.
func sortOut(v *view.View, values []Listed) (_ []Listed, err error) {
	slices.SortFunc(values, func(a, b Listed) int {
		return cmp.Or(cmp.Compare(a.Place, b.Place), cmp.Compare(b.Time, a.Time), cmp.Compare(b.Change.Writer, a.Change.Writer),
			cmp.Compare(b.Change.Seq, a.Change.Seq), a.List.compare(b.List))
	})
	values = slices.CompactFunc(values, func(a, b Listed) bool { return a.Place == b.Place && a.Change == b.Change && a.List == b.List })
	return slices.DeleteFunc(values, func(l Listed) bool {
		entries, failure := v.Entries(l.Mark()) // one that has been deleted was folded first
		err = cmp.Or(err, failure)
		return len(entries) > 0
	}), err
}

// Latest leaves one value at each place, of some that are in order.
func Latest(values []Listed) []Listed {
	return slices.CompactFunc(values, func(a, b Listed) bool { return a.Place == b.Place })
}

// parts returns a list, and those that its owner had under earlier names.
func (a *Aside) parts(l List) []List {
	parts := []List{l}
	for _, r := range a.catalog.all() {
		if r.Reason == l.Reason && r.List != l && slices.Contains(r.heirs, l.Owner) {
			parts = append(parts, r.List)
		}
	}
	return parts
}

// ownList is one of this depot's lists, as of some [Aside.version]. Every read of a document looks there.
type ownList struct {
	version uint64
	sources []source
}

func (a *Aside) ownSources() ([]source, error) { return a.sourcesOf(a.Superseded(), &a.own) }

func (a *Aside) sourcesOf(list List, cache *atomic.Pointer[ownList]) ([]source, error) {
	own := &ownList{version: a.version()}
	if old := cache.Load(); old != nil && old.version == own.version {
		return old.sources, nil
	}
	for _, l := range a.parts(list) {
		r, err := a.catalog.get(l)
		if err != nil {
			return nil, err
		}
		own.sources = append(own.sources, a.sourceOf(r))
	}
	cache.Store(own)
	return own.sources, nil
}

// Whole reports whether this disk has all of this depot's superseded values. If not, a read may leave some out.
// It may be called on any goroutine.
func (a *Aside) Whole() bool {
	sources, err := a.ownSources()
	return err == nil && !slices.ContainsFunc(sources, func(src source) bool { return src.short })
}

// IsUnused reports that this depot has no superseded values or spent claims. It may be called on any goroutine.
func (a *Aside) IsUnused() bool {
	superseded, err := a.catalog.get(a.Superseded())
	spent, failure := a.catalog.get(a.Own(api.ReasonSpent))
	return err == nil && failure == nil && !a.hasAny(superseded) && !a.hasAny(spent)
}

// Of returns this depot's superseded values of one key, in the order of a page. It may be called on any goroutine.
func (a *Aside) Of(key string) (values []Listed, err error) {
	sources, err := a.ownSources()
	return a.ofKey(key, sources, err)
}

// ReleasedOf is [Aside.Of] for this depot's released claims.
func (a *Aside) ReleasedOf(key string) ([]Listed, error) {
	sources, err := a.sourcesOf(a.Own(api.ReasonReleased), &a.released)
	return a.ofKey(key, sources, err)
}

func (a *Aside) ofKey(key string, sources []source, err error) (values []Listed, _ error) {
	for _, src := range sources {
		for i, s := range src.segments {
			found, failure := s.Of(key)
			for j := range found {
				values = src.appendLive(values, i, &found[j])
			}
			err = cmp.Or(err, failure)
		}
	}
	if err != nil || len(values) == 0 {
		return nil, err
	}
	return a.Unsettled(values)
}

// Unsettled orders values, and leaves out those that have a mark or are there twice. It may be called on any goroutine.
func (a *Aside) Unsettled(values []Listed) ([]Listed, error) {
	v, err := a.node.Store.RawView()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return sortOut(v, values)
}

// Read returns a page of what this disk has of a list, whether or not that is all. It may be called on any goroutine.
func (a *Aside) Read(l List, q Query) (Page, error) { return a.readParts(l, q, false) }

// ReadWhole is [Aside.Read], but fails unless the disk has all of the list.
func (a *Aside) ReadWhole(l List, q Query) (Page, error) { return a.readParts(l, q, true) }

func (a *Aside) readParts(l List, q Query, whole bool) (Page, error) {
	var pages []Page
	for _, part := range a.parts(l) {
		page, err := a.read(part, nil, q)
		if err != nil && (whole || !errors.Is(err, errShort)) {
			return Page{}, err
		}
		pages = append(pages, page)
	}
	return a.join(pages, q)
}

var errShort = errors.New("it lacks some of them")

// read returns errShort beside the page, unless the disk has all that is owed, and the other segments too.
func (a *Aside) read(l List, needed []segment.ID, q Query) (page Page, err error) {
	v, err := a.node.Store.RawView() // first, since a mark goes only after its tombstone has been named
	if err != nil {
		return page, err
	}
	defer v.Close()
	r, err := a.catalog.get(l)
	if err != nil {
		return page, err
	}
	src := a.sourceOf(r, needed...)
	if l.Reason == api.ReasonLapsed {
		src.retracted = a.node.Retracted
	}
	if page, err = a.pageWithPending(v, src, q); err == nil && src.short {
		err = errShort
	}
	return page, err
}

func (src *source) page(v *view.View, q Query) (page Page, err error) {
	if q.Only != "" {
		q.Prefix = q.Only.Key()
	}
	var cursors []*segment.Cursor
	for _, s := range src.segments {
		cursors = append(cursors, s.From(max(q.Prefix, q.After.Key())))
	}
	limit, bytes := cmp.Or(q.Limit, api.MaxPageLimit), 0
	var last segment.Place
	for examined := 0; ; {
		key, values, count, err := src.nextKey(cursors)
		if err != nil || count == 0 || !strings.HasPrefix(key, q.Prefix) {
			return page, err
		}
		values = slices.DeleteFunc(src.unretracted(values), func(l Listed) bool { return l.Place <= q.After || q.Only != "" && l.Place != q.Only || l.isAheadOf(v) })
		if values, err = sortOut(v, values); err != nil || q.Only != "" {
			return Page{Values: values}, err
		}
		for _, l := range Latest(values) {
			if q.By != "" && l.By != q.By || l.Time < q.Since {
				continue
			}
			if len(page.Values) == limit || bytes > 0 && bytes+l.Size() > pageBytes {
				page.Next = last
				return page, nil
			}
			page.Values, bytes, last = append(page.Values, l), bytes+l.Size(), l.Place
		}
		if examined += count; examined >= maxExamined && segment.After(key) > q.After {
			page.Next = segment.After(key)
			return page, nil
		}
	}
}

func (src *source) unretracted(ofKey []Listed) []Listed {
	if src.retracted == nil {
		return ofKey
	}
	values := make([]segment.Value, len(ofKey))
	for i := range ofKey {
		values[i] = ofKey[i].Value
	}
	isRetracted := src.retracted(values)
	return slices.DeleteFunc(ofKey, func(l Listed) bool { return isRetracted(&l.Value) })
}

// nextKey moves the cursors past their first key. It returns the live values of that, and how many there were in all.
func (src *source) nextKey(cursors []*segment.Cursor) (key string, live []Listed, count int, err error) {
	found := false
	for _, c := range cursors {
		if v, err := c.Peek(); err != nil {
			return "", nil, 0, err
		} else if v != nil && (!found || v.Key < key) {
			key, found = v.Key, true
		}
	}
	for i, c := range cursors {
		var v *segment.Value
		for v, err = c.Peek(); v != nil && v.Key == key; v, err = c.Peek() {
			live, count = src.appendLive(live, i, v), count+1
			c.Skip()
		}
		if err != nil {
			break
		}
	}
	return key, live, count, err
}

// join makes one page of the pages of a list's parts, and leaves out what this node knows to be settled. It goes only as far as the shortest does.
func (a *Aside) join(pages []Page, q Query) (all Page, err error) {
	for _, p := range pages {
		all.Values = append(all.Values, p.Values...)
		if p.Next != "" && (all.Next == "" || p.Next < all.Next) {
			all.Next = p.Next
		}
	}
	all.Values = slices.DeleteFunc(all.Values, func(l Listed) bool { return all.Next != "" && l.Place > all.Next })
	if all.Values, err = a.Unsettled(all.Values); q.Only != "" {
		return all, err
	}
	if all.Values = Latest(all.Values); q.Limit > 0 && len(all.Values) > q.Limit {
		all.Values, all.Next = all.Values[:q.Limit], all.Values[q.Limit-1].Place
	}
	return all, err
}
