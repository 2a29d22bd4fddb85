package aside

import (
	"cmp"
	"slices"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// Pending returns the values of a view that no read shows, and that are bound for a list, under a prefix of keys and from a key on.
// It stops with the key that takes it past so many, or so many bytes, if not before. Last is that key, or empty at the end.
//
// A page has them beside those of the segments. They are settled in the same way, and so stay settled once they have been added.
type Pending func(v *view.View, l List, prefix, from string, limit, bytes int) (values []segment.Value, last string, err error)

// pageWithPending is [source.page], for the list's segments and its pending values.
func (a *Aside) pageWithPending(v *view.View, src source, q Query) (Page, error) {
	if a.node.Pending == nil {
		return src.page(v, q)
	}
	prefix, from, limit := q.Prefix, q.After.Key(), cmp.Or(q.Limit, api.MaxPageLimit)
	if q.Only != "" {
		prefix, from, limit = q.Only.Key(), "", 0
	} else if q.After == segment.After(from) {
		from += "\x00"
	}
	values, last, err := a.node.Pending(v, src.List, prefix, from, limit, pageBytes)
	if err != nil {
		return Page{}, err
	}
	for some := range segment.Split(values, segment.FullBytes) {
		s, err := segment.Parse(segment.Content{Values: some}.Encode())
		if err != nil {
			return Page{}, err
		}
		src.segments, src.elapsed = append(src.segments, s), append(src.elapsed, 0)
	}
	page, err := src.page(v, q)
	if end := segment.After(last); last != "" && q.Only == "" && (page.Next == "" || page.Next > end) {
		page.Values, page.Next = slices.DeleteFunc(page.Values, func(l Listed) bool { return l.Place > end }), end
	}
	return page, err
}
