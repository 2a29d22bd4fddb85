package derived

import (
	"maps"
	"slices"
	"strings"

	"github.com/syndtr/goleveldb/leveldb"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/base/selector"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// plan is the parts of one index that a query must read.
type plan struct {
	name     string
	spec     api.IndexSpec
	fields   []selector.Path
	spans    []span
	narrowed int // how many of the fields the selector narrows
}

// span is the entries whose first fields have certain sort keys, and whose next field lies in a range.
type span struct {
	pinned []string
	next   *selector.Range // nil if it may be anything
}

// bounds are those of the span's entries, without the index's own prefix. The end is not included.
func (s span) bounds() (start, end string) {
	pinned := strings.Join(s.pinned, "")
	if s.next == nil {
		return pinned, pinned + "\xff"
	}
	return pinned + s.next.Low, pinned + s.next.High + "\xff"
}

// maxPlanSpans stops several long $in lists from multiplying.
const maxPlanSpans = 1000

// planFor narrows by the index's fields in turn, for as long as each is held to single values.
func planFor(where *selector.Selector, name string, spec api.IndexSpec) plan {
	p := plan{name: name, spec: spec, spans: []span{{}}}
	p.fields, _ = selector.ParsePaths(spec.Fields) // checkSpec has passed them
	for _, field := range p.fields {
		allowed, ok := where.Ranges(field)
		if !ok || len(p.spans)*len(allowed) > maxPlanSpans {
			break
		}
		p.spans = narrow(p.spans, allowed)
		p.narrowed++
		if !where.Pins(field) {
			break
		}
	}
	return p
}

// narrow divides each span that has no range yet by the ranges of its next field.
func narrow(spans []span, allowed []selector.Range) (narrower []span) {
	for _, s := range spans {
		if s.next != nil {
			narrower = append(narrower, s)
			continue
		}
		for _, r := range allowed {
			if r.IsOneValue() {
				narrower = append(narrower, span{pinned: append(slices.Clip(s.pinned), r.Low)})
			} else {
				narrower = append(narrower, span{pinned: s.pinned, next: &r})
			}
		}
	}
	return narrower
}

// plans has one for each declared index that covers a filter's prefix. Those that narrow it most come first.
func (t *Tables) plans(f *filter) ([]plan, error) {
	specs, err := t.declared()
	var plans []plan
	for _, name := range slices.Sorted(maps.Keys(specs)) {
		if strings.HasPrefix(f.prefix, specs[name].Prefix) {
			plans = append(plans, planFor(f.where, name, specs[name]))
		}
	}
	slices.SortStableFunc(plans, func(a, b plan) int { return b.narrowed - a.narrowed })
	return plans, err
}

// frozen is an index's entries and a view, with every key for which the two may disagree.
type frozen struct {
	*index
	entries *leveldb.Snapshot
	view    *view.View
	pending []string // in no order
}

// freeze returns nil if this node cannot use the index just now. Otherwise the caller must release the entries, and close the view.
//
// The order matters. While x.mu is held no key stops being pending. The entries are
// fixed before the view is opened, so none comes from a later view than this one. And
// once the hub has published all that the view shows, every key that has changed
// since its entry was made is pending. So is one that cannot be read, unless it is withheld.
func (ts *tables) freeze(spec api.IndexSpec) *frozen {
	x := ts.index(spec)
	if x == nil {
		return nil
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.audit.state != auditNone {
		return nil
	}
	entries, err := x.db.GetSnapshot()
	if err != nil {
		return nil
	}
	v, err := x.openViewLocked()
	if err != nil {
		entries.Release()
		return nil
	}
	published := x.awaitPublished(v)
	x.collect()
	if !published || x.audit.state != auditNone {
		entries.Release()
		v.Close()
		return nil
	}
	return &frozen{index: x, entries: entries, view: v, pending: append(x.pending(), v.Withheld...)}
}
