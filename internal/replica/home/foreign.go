package home

import (
	"bytes"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A foreign write is one to a zone's key that did not come from its home: an older release's, or a late one of an
// earlier term. It can reach only a grant's copy, so no read shows it. The home finds that the two differ, and
// deletes the copy as a writer would that had not seen the foreign values. The merge then lists those, as it does any that race a delete.

// isCopy reports whether a key holds its grant and nothing else. Extras are a deadline or conflicts.
func isCopy(doc []byte, hasExtras bool, of zone.Grant) bool {
	return !hasExtras && (bytes.Equal(doc, of.Doc) || doc != nil && of.Doc != nil && jsonvalue.Same(string(doc), string(of.Doc))) || doc == nil && of.Doc == nil
}

// restoring makes a key the copy of its grant again, and quarantines what was in the way.
func (h *Homes) restoring(z *zone.Record, key string) store.Script {
	var g zone.Grant
	counted := false
	return h.script(z, []store.Act{
		{Key: z.GrantKey(key), Unlimited: true, Make: func(_ *crdt.Change, s *crdt.State, _ crdt.Author) ([]crdt.Entry, error) {
			g = grantIn(s)
			return nil, checkWhole(key, s)
		}},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if isCopy(docIn(s), s.Expires() != 0 || s.HasConflicts(), g) {
				return nil, errNeedless
			}
			first, fields := foreignIn(s, g)
			if !counted && (len(first) > 0 || !isCopy(docIn(s), false, g)) {
				counted = true
				h.stats.foreign.Add(1)
			}
			entries, err := c.Edit(key, s, deletion, by)
			return spare(entries, first, fields), err
		}},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if g.Doc == nil {
				return nil, nil
			}
			return setTo(key, g.Doc)(c, s, by)
		}},
	}...)
}

// foreignIn returns each writer's first change of which a copy has something that its grant has not, and the fields of those.
func foreignIn(s *crdt.State, g zone.Grant) (first map[clock.WriterID]clock.Seq, fields map[crdt.Path]bool) {
	first, fields = map[clock.WriterID]clock.Seq{}, map[crdt.Path]bool{}
	if !s.Exists() {
		return first, fields
	}
	note := func(d clock.Dot, p crdt.Path) {
		if known, found := first[d.Writer]; !found || d.Seq < known {
			first[d.Writer] = d.Seq
		}
		fields[p] = true
	}
	shown, granted := jsontree.New(s.JSON()), jsontree.New(g.Doc)
	isGranted := func(p crdt.Path, value string) bool {
		at := granted.At(p.Pointer())
		return at.Exists() && jsonvalue.Same(at.Raw, value)
	}
	for _, e := range s.Authors() {
		switch {
		case e.Kind == crdt.Removal || e.Kind == crdt.Reset:
		case g.Doc == nil,
			e.Kind == crdt.Expiry && e.Deadline() != g.Until,
			e.Path != "" && !isGranted(e.Path, shown.At(e.Path.Pointer()).Raw):
			note(e.Dot(), e.Path)
		}
	}
	for _, c := range s.Conflicts() {
		if !isGranted(c.Path, c.Value) {
			note(c.Dot, c.Path)
		}
	}
	return first, fields
}

// spare has a delete take nothing of some writers' from a change of each onward, and no increment in some fields.
func spare(deleting []crdt.Entry, first map[clock.WriterID]clock.Seq, fields map[crdt.Path]bool) []crdt.Entry {
	for i := range deleting {
		if e := &deleting[i]; e.Kind == crdt.End {
			var seen []clock.Dot
			for _, d := range e.CausalContext {
				if from, found := first[d.Writer]; found {
					d.Seq = min(d.Seq, max(from, 1)-1)
				}
				if d.Seq > 0 {
					seen = append(seen, d)
				}
			}
			e.CausalContext = seen
		}
	}
	return slices.DeleteFunc(deleting, func(e crdt.Entry) bool { return e.Kind == crdt.Reset && fields[e.Path] })
}

// listingRemovals lists a foreign write that left no value to quarantine, since it only deleted the copy or took fields from it.
func (h *Homes) listingRemovals(z *zone.Record, key string) store.Script {
	var g zone.Grant
	return store.Script{Claims: true, Acts: []store.Act{
		h.holding(z),
		{Key: z.GrantKey(key), See: func(doc []byte) error { g = zone.ReadGrant(doc); return nil }},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			var removals []crdt.Entry
			if first, _ := foreignIn(s, g); g.Doc == nil || len(first) > 0 {
				return nil, errNeedless
			} else if !s.Exists() {
				return c.Recover(key, s, []crdt.Entry{{Kind: crdt.End, Time: by.Time}}, by), nil
			}
			fields, err := crdt.ImportOversized(g.Doc, 0, by.Dot, by.Time)
			shown := jsontree.New(s.JSON())
			for _, f := range fields {
				if f.Kind == crdt.Value && !shown.At(f.Path.Pointer()).Exists() {
					removals = append(removals, crdt.Entry{Path: f.Path, Kind: crdt.Removal, Time: by.Time})
				}
			}
			if err != nil || len(removals) == 0 {
				return nil, errNeedless
			}
			return c.Recover(key, s, removals, by), nil
		}},
	}}
}

// ownHeld finds the quarantine entries of a key that are only copies of this term's grants, which a foreign delete or claim has pushed aside.
func (h *Homes) ownHeld(v *view.View, z *zone.Record, key string, ids []string) (own []string, err error) {
	entries, err := v.Entries(z.GrantKey(key))
	if err != nil {
		return nil, err
	}
	for _, text := range ids {
		id, _ := view.ParseQuarantineID(text) // a view has made it
		if !slices.ContainsFunc(entries, func(e crdt.Entry) bool { return e.Writer == id.Writer && e.Writer != 0 }) {
			continue
		}
		stored, err := v.Entries(key)
		if err != nil {
			return nil, err
		}
		if held := id.In(crdt.Resolve(stored, v).At(v.Now)); held != nil && held.Reason != crdt.Recovered && held.Reason != crdt.Orphaned {
			own = append(own, text)
		}
	}
	return own, nil
}
