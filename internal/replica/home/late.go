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
//  2. It makes sure that the copy's quarantine lists that, and notes beside it what the copy does not say.
//  3. It discards what was held back.

// intakeOf has a nil Last if an older release began the term.
func intakeOf(v *view.View, name string, t zone.Term) (in zone.Intake, err error) {
	doc, err := v.Stored(zone.IntakeKey(name, t))
	if err == nil && doc.Doc != nil {
		err = json.Unmarshal(doc.Doc, &in)
	}
	return in, err
}

// takingIn writes the intake of a term that begins with what a view shows.
func takingIn(ctx context.Context, v *view.View, last, next *zone.Record) (store.Script, error) {
	earlier, err := intakeOf(v, last.Name, last.Term)
	in := zone.Intake{Follows: last.Term, Took: clock.Vector{}}
	for stored, walkErr := range v.StoredKeys(ctx, zone.FirstGrant(last.Name), last.Grants()+"\xff") {
		entries, readErr := v.Entries(stored)
		if err = cmp.Or(err, walkErr, readErr); err != nil {
			break
		}
		for _, e := range entries {
			if stored < last.Grants() && earlier.Last != nil && !earlier.Took.Covers(e.Dot()) || e.Writer == 0 || e.Waits(v) {
				continue
			}
			in.Took.Raise(e.Dot())
		}
	}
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

// clearOutdated takes those steps for some keys of other terms' grants.
func (h *Homes) clearOutdated(ctx context.Context, z *zone.Record, outdated []string) error {
	for _, step := range []func(*zone.Record, string, *crdt.State, func(clock.Dot) bool) []store.Script{h.ending, h.listingLate} {
		var scripts []store.Script
		err := h.read(func(v *view.View) error {
			for _, stored := range outdated {
				isLate, err := lateness(v, z, zone.TermOf(stored))
				entries, readErr := v.Entries(stored)
				if err := cmp.Or(err, readErr); err != nil {
					return err
				}
				scripts = append(scripts, step(z, stored, crdt.Resolve(entries, v), isLate)...)
			}
			return nil
		})
		if err := cmp.Or(err, h.performAll(ctx, scripts)); err != nil {
			return err
		}
	}
	return nil
}

func (h *Homes) ending(z *zone.Record, stored string, found *crdt.State, isLate func(clock.Dot) bool) []store.Script {
	if !found.Exists() {
		return nil
	}
	return []store.Script{h.script(z, store.Act{Key: stored, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		late := newSpared()
		for _, e := range s.Entries() {
			if isLate(e.Dot()) {
				late.note(e.Dot(), e.Path)
			}
		}
		entries, err := c.Edit(stored, s, deletion, by)
		return late.from(entries), err
	}})}
}

func (h *Homes) listingLate(z *zone.Record, stored string, found *crdt.State, isLate func(clock.Dot) bool) (scripts []store.Script) {
	key, _ := zone.ClientKey(stored)
	var ends []store.Script
	var firsts []clock.Dot
	for _, held := range found.Quarantine() {
		if first := (clock.Dot{Writer: held.Writer, Seq: held.Seq}); isLate(first) {
			for _, e := range found.Entries() {
				if e.Writer == first.Writer && isLate(e.Dot()) {
					first.Seq = min(first.Seq, e.Seq)
				}
			}
			noteKey := zone.Notes(z.Name).GrantKey(key)
			note, _ := json.Marshal(map[string]zone.Late{held.Writer.String(): {Upto: held.Seq + 1, TTL: zone.ReadGrant(held.JSON()).TTL}}) // numbers always encode
			scripts = append(scripts, h.script(z, store.Act{Key: noteKey, Unlimited: true, Make: editing(noteKey, crdt.Patch, note)}))
			if held.Reason != crdt.Orphaned { // or else so is its copy
				firsts, ends = append(firsts, first), append(ends, h.relisting(z, key, first, &held))
			}
		}
		ends = append(ends, h.discarding(z, view.QuarantineID{Key: stored, Incarnation: held.Incarnation, Writer: held.Writer, Apart: held.Apart}))
	}
	if len(firsts) > 0 {
		scripts = append(scripts, h.restoring(z, key, firsts...))
	}
	return append(scripts, ends...)
}

// relisting lists a late grant whose copy has left nothing to quarantine, as when the home has since written over it.
func (h *Homes) relisting(z *zone.Record, key string, first clock.Dot, held *crdt.Held) store.Script {
	left := slices.DeleteFunc(held.Relisted(), func(e crdt.Entry) bool { return e.Path == crdt.Path("").Member(zone.DeadlineMember) })
	lifetime, _ := crdt.ImportExpiring([]byte("{}"), zone.ReadGrant(held.JSON()).TTL, first, held.Time) // that is a valid document
	left = append(left, lifetime...)
	return store.Script{Claims: true, Acts: []store.Act{h.holding(z), {Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		for listed := range s.Quarantined() {
			if listed.Writer == first.Writer && listed.Seq > first.Seq {
				return nil, errNeedless
			}
		}
		return c.Recover(key, s, left, by), nil
	}}}}
}

func (h *Homes) discarding(z *zone.Record, id view.QuarantineID) store.Script {
	return store.Script{Claims: true, Acts: []store.Act{h.holding(z), {Key: id.Key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if held := id.In(s); held != nil {
			return c.Discard(id.Key, s, held, by), nil
		}
		return nil, errNeedless
	}}}}
}

// clearNotes deletes those whose entries have all been settled.
func (h *Homes) clearNotes(ctx context.Context, z *zone.Record) error {
	var spent []string
	err := h.read(func(v *view.View) error {
		prefix := zone.Notes(z.Name).Grants()
		for stored, walkErr := range v.StoredKeys(ctx, prefix, prefix+"\xff") {
			key, _ := zone.ClientKey(stored)
			itsCopy, err := v.Stored(key)
			if err := cmp.Or(walkErr, err); err != nil {
				return err
			} else if len(itsCopy.Quarantined) == 0 {
				spent = append(spent, stored)
			}
		}
		return nil
	})
	return cmp.Or(err, h.Store.DeleteSystem(spent))
}
