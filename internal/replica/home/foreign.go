package home

import (
	"bytes"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A foreign write is one to a zone's key that did not come from its home: an older release's, or a late one of an
// earlier term. It can reach only a grant's copy, so no read shows it. The home finds that the two differ, and
// deletes the copy as a writer would that had not seen the foreign values. The merge then lists those, as it does any that race a delete.

// isCopy reports whether a key holds its grant and nothing else. Extras are a deadline or conflicts.
func isCopy(doc []byte, hasExtras bool, of zone.Grant) bool {
	return !hasExtras && (bytes.Equal(doc, of.Doc) || doc != nil && of.Doc != nil && jsonvalue.Same(string(doc), string(of.Doc))) || doc == nil && of.Doc == nil
}

// restoring makes a key the copy of its grant again, and quarantines what was in the way. That includes, whatever their values, some writers' changes from a late one onward.
func (h *Homes) restoring(z *zone.Record, key string, late ...clock.Dot) store.Script {
	return h.remaking(z, key, len(late) > 0, late...)
}

// remaking is [Homes.restoring], which it can do even to a copy that reads as its grant does.
func (h *Homes) remaking(z *zone.Record, key string, always bool, late ...clock.Dot) store.Script {
	var g zone.Grant
	counted := false
	return h.script(z, []store.Act{
		{Key: z.GrantKey(key), Unlimited: true, Make: func(_ *crdt.Change, s *crdt.State, _ crdt.Author) ([]crdt.Entry, error) {
			g = grantIn(s)
			return nil, checkWhole(key, s)
		}},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if isCopy(docIn(s), s.Expires() != 0 || s.HasConflicts() || always, g) {
				return nil, errNeedless
			}
			foreign := foreignIn(s, g)
			for _, d := range late {
				foreign.note(d, "")
			}
			if !counted && (len(foreign.first) > 0 || !isCopy(docIn(s), false, g)) {
				counted = true
				h.stats.foreign.Add(1)
			}
			entries, err := c.Edit(key, s, deletion, by)
			return foreign.from(entries), err
		}},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if g.Doc == nil {
				return nil, nil
			}
			return setTo(key, g.Doc)(c, s, by)
		}},
	}...)
}

// spared is what a delete must not take: some writers' changes from a first one onward, and the increments in some fields.
type spared struct {
	first  map[clock.WriterID]clock.Seq
	fields map[crdt.Path]bool
}

func newSpared() spared { return spared{map[clock.WriterID]clock.Seq{}, map[crdt.Path]bool{}} }

func (sp spared) note(d clock.Dot, p crdt.Path) {
	if known, found := sp.first[d.Writer]; !found || d.Seq < known {
		sp.first[d.Writer] = d.Seq
	}
	sp.fields[p] = true
}

// foreignIn returns the changes of which a copy has something that its grant has not.
func foreignIn(s *crdt.State, g zone.Grant) spared {
	foreign := newSpared()
	if !s.Exists() {
		return foreign
	}
	shown, granted := jsontree.New(s.JSON()), jsontree.New(g.Doc)
	isGranted := func(p crdt.Path, value string) bool {
		at := granted.At(p.Pointer())
		return at.Exists() && jsonvalue.Same(at.Raw, value)
	}
	for _, e := range s.Authors() {
		switch {
		case e.Kind == crdt.Removal || e.Kind == crdt.Reset:
		case e.Kind == crdt.Value && isGranted(e.Path, e.Value): // though increments may have been added to it
		case g.Doc == nil,
			e.Kind == crdt.Expiry && e.Deadline() != g.Until,
			e.Path != "" && !isGranted(e.Path, shown.At(e.Path.Pointer()).Raw):
			foreign.note(e.Dot(), e.Path)
		}
	}
	for _, c := range s.Conflicts() {
		if !isGranted(c.Path, c.Value) {
			foreign.note(c.Dot, c.Path)
		}
	}
	return foreign
}

// from rewrites the entries of a delete.
func (sp spared) from(deleting []crdt.Entry) []crdt.Entry {
	for i := range deleting {
		if e := &deleting[i]; e.Kind == crdt.End {
			var seen []clock.Dot
			for _, d := range e.CausalContext {
				if from, found := sp.first[d.Writer]; found {
					d.Seq = min(d.Seq, max(from, 1)-1)
				}
				if d.Seq > 0 {
					seen = append(seen, d)
				}
			}
			e.CausalContext = seen
		}
	}
	return slices.DeleteFunc(deleting, func(e crdt.Entry) bool { return e.Kind == crdt.Reset && sp.fields[e.Path] })
}

// listingRemovals lists what a foreign write leaves no value of: a delete of the copy, or the fields that it took from it.
func (h *Homes) listingRemovals(z *zone.Record, key string) store.Script {
	var g zone.Grant
	return store.Script{Claims: true, Acts: []store.Act{
		h.holding(z),
		{Key: z.GrantKey(key), See: func(doc []byte) error { g = zone.ReadGrant(doc); return nil }},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if g.Doc != nil && !s.Exists() {
				return c.Recover(key, s, []crdt.Entry{{Kind: crdt.End, Time: by.Time}}, by), nil
			} else if removals := removedFrom(s, g, by.Time); len(removals) > 0 {
				return c.Recover(key, s, removals, by), nil
			}
			return nil, errNeedless
		}},
	}}
}

// removedFrom returns a removal for each field of a grant that its copy lacks, and in whose place that has no value. A counter that has begun afresh has none.
func removedFrom(s *crdt.State, g zone.Grant, at int64) (removals []crdt.Entry) {
	if g.Doc == nil || !s.Exists() || isOusted(s, g) {
		return nil
	}
	isSet := map[crdt.Path]bool{}
	for _, e := range s.Authors() {
		isSet[e.Path] = isSet[e.Path] || e.Kind == crdt.Value
	}
	var compare func(p crdt.Path, granted, shown gjson.Result)
	compare = func(p crdt.Path, granted, shown gjson.Result) {
		members := shown.Map()
		for name, value := range granted.ForEach {
			if left, found := members[name.Str]; !found || left.Type == gjson.Number && !isSet[p.Member(name.Str)] && !jsonvalue.Same(left.Raw, value.Raw) {
				removals = append(removals, crdt.Entry{Path: p.Member(name.Str), Kind: crdt.Removal, Time: at})
			} else if value.IsObject() && left.IsObject() {
				compare(p.Member(name.Str), value, left)
			}
		}
	}
	compare("", gjson.ParseBytes(g.Doc), gjson.ParseBytes(s.JSON()))
	return removals
}

// isOusted reports whether a foreign claim has taken the place of a copy. Its writer saw none of that, and so removed nothing.
func isOusted(s *crdt.State, g zone.Grant) bool {
	foreign := foreignIn(s, g).first
	isForeignCreation := func(e *crdt.Entry) bool { return e.Kind == crdt.Create && foreign[e.Writer] == e.Seq }
	hasLost := func(h crdt.Held) bool { return h.Reason == crdt.LostClaim }
	return slices.ContainsFunc(s.Authors(), isForeignCreation) && slices.ContainsFunc(s.Quarantine(), hasLost)
}

// felling has a foreign batch that claims a key lose whole, unless it is final. Only its part in the zone would be quarantined otherwise.
func (h *Homes) felling(z *zone.Record, key string) []store.Script {
	var g zone.Grant
	var rival clock.Dot
	look := store.Act{Key: z.GrantKey(key), See: func(doc []byte) error { g = zone.ReadGrant(doc); return nil }}
	claim := store.Act{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if !s.IsHeldByABatch() {
			return nil, errNeedless
		}
		rival = by.Dot
		return c.Forestall(key, s, by)
	}}
	restore := store.Act{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if !slices.ContainsFunc(s.Authors(), func(e *crdt.Entry) bool { return e.Kind == crdt.Create && e.Writer == by.Writer && e.Dot() == rival }) {
			return nil, errNeedless
		}
		return setTo(key, g.Doc)(c, s, by)
	}}
	return []store.Script{{Claims: true, Acts: []store.Act{h.holding(z), claim}}, h.script(z, look, restore)}
}
