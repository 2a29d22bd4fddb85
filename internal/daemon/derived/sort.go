package derived

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/daemon/localdb"
	"github.com/tidewater-freight/tideline/internal/replica/front"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// sorting is one page of a sorted query in the making.
//
// It draws up a shortlist of the next documents, from an index's entries and its pending keys, and examines those in order.
// If too few of them match, it draws up a longer one. While the index cannot be used, the shortlist comes from all the documents.
type sorting struct {
	*search
	order order
	last  ranked // that the page has come to
}

// sortPlan is a plan whose index has the order's fields, after so many others that the selector pins.
type sortPlan struct {
	plan
	leading, trailing int
}

func (t *Tables) listSorted(s *search, names []string, descending bool) error {
	o, err := newOrder(names, descending)
	if err != nil {
		return err
	}
	last, err := o.parseCursor(s.after)
	if err != nil {
		return err
	}
	plans, err := t.sortPlans(s.filter, o)
	if err != nil {
		return err
	}
	err = errIndexUnusable
	t.ifOpen(func(open *tables) {
		for i := 0; i < len(plans) && errors.Is(err, errIndexUnusable); i++ {
			err = (&sorting{search: s, order: o, last: last}).byIndex(open, plans[i])
		}
	})
	if errors.Is(err, errIndexUnusable) {
		return (&sorting{search: s, order: o, last: last}).byScanning(t.cfg.Front)
	}
	return err
}

var errIndexUnusable = errors.New("the index is being built, or its files have failed")

// sortPlans has the best first. It refuses an order for which no index is declared.
func (t *Tables) sortPlans(f *filter, o order) (fitting []sortPlan, _ error) {
	plans, err := t.plans(f)
	if err != nil {
		return nil, err
	}
	for _, p := range plans {
		for leading := 0; leading+len(o.fields) <= len(p.fields); leading++ {
			if slices.EqualFunc(p.fields[leading:][:len(o.fields)], o.fields, selector.Path.Equal) {
				fitting = append(fitting, sortPlan{plan: p, leading: leading, trailing: len(p.fields) - leading - len(o.fields)})
			}
			if !f.where.Pins(p.fields[leading]) {
				break
			}
		}
	}
	if len(fitting) == 0 {
		return nil, errNoIndex(f, o)
	}
	slices.SortStableFunc(fitting, func(a, b sortPlan) int {
		return cmp.Or(b.narrowed-a.narrowed, a.trailing-b.trailing, len(b.spec.Prefix)-len(a.spec.Prefix))
	})
	return fitting, nil
}

// errNoIndex names the best index for a query: the fields that it holds to single values, and then those of its order.
func errNoIndex(f *filter, o order) error {
	var fields []string
	for _, field := range f.where.Equated() {
		if !slices.ContainsFunc(o.fields, field.Equal) && len(fields)+len(o.names) < api.MaxIndexFields {
			fields = append(fields, field.String())
		}
	}
	spec := api.IndexSpec{Prefix: f.prefix, Fields: append(fields, o.names...)}
	name := notInAName.ReplaceAllString(f.prefix+"-by-"+strings.Join(spec.Fields, "-"), "-")
	name = strings.Trim(name[:min(len(name), maxIndexName)], "-")
	order, _ := json.Marshal(o.names) // strings always encode
	return api.Errorf(api.CodeBadRequest, "sort: no index under this prefix has the order %s. Have an admin make one: PUT /v1/indexes/%s %s",
		order, cmp.Or(name, "sorted"), specText(spec))
}

// begin empties the page, since an earlier attempt may have failed part of the way.
func (s *sorting) begin(about api.View, index string) {
	s.page, s.pageBytes = api.Page{View: about, Index: index}, 0
}

func (s *sorting) shortlist(most int) *shortlist {
	return &shortlist{order: s.order, after: s.last.place, most: most}
}

func (s *sorting) byScanning(f *front.Front) error {
	v, err := f.View()
	if err != nil {
		return err
	}
	defer v.Close()
	s.begin(f.Describe(v.Epoch()), "")
	list := s.shortlist(s.limit)
	if err := s.eachUnder(v, s.pick(s.order.fields...), list.offerDocument); err != nil {
		return err
	}
	s.turn.renew()
	return s.examineAll(v, list)
}

func (s *sorting) byIndex(open *tables, p sortPlan) error {
	x := open.freeze(p.spec)
	if x == nil {
		return errIndexUnusable
	}
	defer x.view.Close()
	defer x.entries.Release()
	s.begin(open.cfg.Front.Describe(x.view.Epoch()), p.name)

	x.pending = slices.DeleteFunc(x.pending, func(key string) bool { return !strings.HasPrefix(key, s.prefix) })
	slices.Sort(x.pending)
	x.pending = slices.Compact(x.pending)
	changed := s.shortlist(s.limit + 1) // these all match, so the page cannot come to the last of them
	if err := s.eachOf(x.pending, x.view, s.pick(s.order.fields...), changed.offerDocument); err != nil {
		return err
	}
	s.turn.renew()
	for most := s.limit; ; most = min(8*most, maxExamined) {
		list := s.shortlist(most)
		for _, r := range changed.docs {
			list.offer(r)
		}
		if err := s.offerEntries(x, p, list); err != nil {
			return err
		}
		if err := s.examineAll(x.view, list); err != nil || s.page.Next == nil || s.isFinished() {
			return err
		}
	}
}

// offerEntries passes over those of pending keys, and of keys outside the query's prefix, which no cursor may give away.
func (s *sorting) offerEntries(x *frozen, p sortPlan, list *shortlist) error {
	walk := x.db.Each
	if s.order.descending {
		walk = x.db.EachBackwards
	}
	for _, span := range p.spans {
		start, end := span.bounds()
		inOrder := len(span.pinned) >= p.leading
		if inOrder && list.after != "" {
			start, end = s.beyond(start, end, strings.Join(span.pinned[:p.leading], ""), p)
		}
		err := walk(x.entries, localdb.Between(x.entryKey(start), x.entryKey(end)), func(stored, ends []byte) bool {
			e := x.entryOf(stored, ends)
			r := rankedAt(e.sortKeys(p.leading, len(s.order.fields)), e.key())
			// Ties lie in the order of any further fields, so the walk must then go on to the last of them.
			if inOrder && list.isPastHorizon(r.place) && (p.trailing == 0 || !strings.HasPrefix(list.horizon, r.sortKeys())) {
				return false
			}
			if _, isPending := slices.BinarySearch(x.pending, r.key); !isPending && strings.HasPrefix(r.key, s.prefix) {
				list.offer(r)
			}
			return s.ctx.Err() == nil
		})
		if err != nil {
			return errIndexUnusable // the database has noted why
		}
	}
	return s.ctx.Err()
}

// beyond narrows the bounds of entries that start with the same leading sort keys, to those that the page has yet to come to.
func (s *sorting) beyond(start, end, leading string, p sortPlan) (string, string) {
	first, last := leading+s.last.place, leading+s.last.place
	if p.trailing > 0 {
		first = leading + s.last.sortKeys()
		last = first + "\xff"
	}
	if s.order.descending {
		return start, min(end, last)
	}
	return max(start, first), end
}

// examineAll adds a shortlist's documents to the page, as far as that goes, and says where the next page starts.
func (s *sorting) examineAll(v *view.View, list *shortlist) error {
	list.trim()
	examined := 0
	for ; examined < len(list.docs) && !s.isFinished(); examined++ {
		r := list.docs[examined]
		if err := s.examine(v, r.key); err != nil {
			return err
		}
		s.last = r
	}
	if s.page.Next = nil; examined < len(list.docs) || list.horizon != "" {
		s.page.Next = s.order.cursor(s.last)
	}
	return nil
}
