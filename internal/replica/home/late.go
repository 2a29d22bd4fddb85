package home

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A late grant is one of another term that this term did not begin with. Its copy may read just as the present grant's does,
// so it is known by the change that made it, under the other term's key: see [zone.Intake]. The home clears each such key away:
//
//  1. It deletes what its term began with. The merge holds back all else that is there, or that comes.
//  2. It makes sure that the copy's quarantine lists that, and any late removals: see relist.go.
//  3. It discards what was held back.

// intakeOf has a nil Last if an older release began the term.
func intakeOf(v *view.View, name string, t zone.Term) (in zone.Intake, err error) {
	doc, err := v.Stored(zone.IntakeKey(name, t))
	if err == nil && doc.Doc != nil {
		err = json.Unmarshal(doc.Doc, &in)
	}
	return in, err
}

// mayBeLate reports whether a grant's key has anything that would be listed, if it were late.
func mayBeLate(s *crdt.State) bool { return s.Exists() || s.HasQuarantine() || len(s.Removals()) > 0 }

// takingIn writes the intake of a term that begins with what a view shows.
func takingIn(ctx context.Context, v *view.View, last, next *zone.Record) (store.Script, error) {
	earlier, err := intakeOf(v, last.Name, last.Term)
	in := zone.Intake{Follows: last.Term, Took: clock.Vector{}}
	in.Took.Merge(earlier.Took) // a key that has nothing to list now may have once a fold has left only its resets
	take := func(first, ours string) {
		if earlier.Last != nil { // whatever else earlier terms have is late
			first = ours
		}
		for stored, walkErr := range v.KeysWhere(ctx, first, ours+"\xff", mayBeLate) {
			entries, readErr := v.Entries(stored)
			if err = cmp.Or(err, walkErr, readErr); err != nil {
				break
			}
			for _, e := range entries {
				if e.Writer != 0 && !e.Waits(v) {
					in.Took.Raise(e.Dot())
				}
			}
		}
	}
	take(zone.FirstGrant(last.Name), last.Grants())
	take(zone.FirstRemoved(last.Name), zone.Removed(last.Name, last.Term).Grants())
	key := zone.IntakeKey(next.Name, next.Term)
	return store.Script{Acts: []store.Act{{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		in.Last = clock.Vector{by.Writer: by.Seq}
		return setTo(key, in.Encode())(c, s, by)
	}}}}, err
}

// lateness returns the test for the changes under another term's key. With no intake to go by, it finds none, and only the copies' values tell.
func lateness(v *view.View, z *zone.Record, other zone.Term) (isLate func(clock.Dot) bool, _ error) {
	ours, err := intakeOf(v, z.Name, z.Term)
	theirs, otherErr := intakeOf(v, z.Name, other)
	canTell := ours.Last != nil && (other == ours.Follows || theirs.Last != nil)
	return func(d clock.Dot) bool {
		return canTell && d.Writer != 0 && !ours.Took.Covers(d) && !theirs.Last.Covers(d)
	}, cmp.Or(err, otherErr)
}

// inEarlierTerms returns the keys under which earlier terms would have the grants of some keys.
func inEarlierTerms(ctx context.Context, v *view.View, z *zone.Record, keys []string) (outdated []string, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	var terms []zone.Term
	first := zone.IntakeKey(z.Name, "")
	for stored, walkErr := range v.StoredKeys(ctx, first, first+"\xff") {
		t := zone.Term(stored[len(first):])
		in, err := intakeOf(v, z.Name, t)
		if err := cmp.Or(walkErr, err); err != nil {
			return nil, err
		}
		terms = append(terms, t, in.Follows)
	}
	slices.Sort(terms)
	for _, t := range slices.Compact(terms) {
		for i := 0; t != "" && t < z.Term && i < len(keys); i++ {
			outdated = append(outdated, (&zone.Record{Name: z.Name, Term: t}).GrantKey(keys[i]))
		}
	}
	return outdated, nil
}

// clearOutdated takes those steps for some keys of other terms' grants.
func (h *Homes) clearOutdated(ctx context.Context, z *zone.Record, outdated []string) error {
	if len(outdated) == 0 {
		return nil
	}
	h.clearing.Lock()
	defer h.clearing.Unlock()
	for _, step := range []func(*view.View, *zone.Record, outdatedKey) ([]store.Script, error){h.ending, h.listingLate} {
		var scripts []store.Script
		err := h.read(func(v *view.View) error {
			for _, stored := range outdated {
				isLate, err := lateness(v, z, zone.TermOf(stored))
				entries, readErr := v.Entries(stored)
				if err := cmp.Or(err, readErr); err != nil {
					return err
				}
				more, err := step(v, z, outdatedKey{stored, crdt.Resolve(entries, v), isLate})
				if scripts = append(scripts, more...); err != nil {
					return err
				}
			}
			return nil
		})
		if err := cmp.Or(err, h.performAll(ctx, scripts)); err != nil {
			return err
		}
	}
	return nil
}

// outdatedKey is that of another term's grant.
type outdatedKey struct {
	stored string
	found  *crdt.State
	isLate func(clock.Dot) bool
}

func (h *Homes) ending(_ *view.View, z *zone.Record, o outdatedKey) ([]store.Script, error) {
	if !o.found.Exists() {
		return nil, nil
	}
	return []store.Script{h.script(z, store.Act{Key: o.stored, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		late := newSpared()
		for _, e := range s.Entries() {
			if o.isLate(e.Dot()) || o.isLate(e.Incarnation) { // an epoch's sum names no change
				late.note(e.Dot(), e.Path)
			}
		}
		entries, err := c.Edit(o.stored, s, deletion, by)
		return late.from(entries), err
	}})}, nil
}

// clearNotes deletes those whose entries have all been settled. One stays while its key is outdated, or a removal would be listed again.
func (h *Homes) clearNotes(ctx context.Context, z *zone.Record, outdated []string) error {
	var spent []string
	needed := map[string]bool{}
	for _, stored := range outdated {
		key, _ := zone.ClientKey(stored)
		needed[key] = true
	}
	err := h.read(func(v *view.View) error {
		prefix := zone.Notes(z.Name).Grants()
		for stored, walkErr := range v.StoredKeys(ctx, prefix, prefix+"\xff") {
			key, _ := zone.ClientKey(stored)
			itsCopy, err := v.Stored(key)
			if err := cmp.Or(walkErr, err); err != nil {
				return err
			} else if len(itsCopy.Quarantined) == 0 && !needed[key] {
				spent = append(spent, stored)
			}
		}
		return nil
	})
	return cmp.Or(err, h.Store.DeleteSystem(spent))
}
