package view

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// Under a zone that has been opened, clients read its grants and not what their own keys hold: see package zone.

// Get returns a key's document. If there is none, the result has a nil Doc, and
// still lists the key's quarantine entries.
func (v *View) Get(key string) (api.Doc, error) {
	stored, err := v.Stored(key)
	if err != nil {
		return stored, err
	}
	shown, err := v.shownFrom(key)
	if err != nil || shown == key {
		return stored, err
	}
	doc, err := v.Stored(shown)
	if err != nil {
		return doc, err
	}
	return v.asGranted(doc, &stored)
}

// shownFrom is the key of the grant, in a zone that is open. Any other key stands for itself.
func (v *View) shownFrom(key string) (string, error) {
	name := api.ZoneOf(key)
	if name == "" {
		return key, nil
	}
	z, err := v.Zone(name)
	if err != nil || !z.Opened() {
		return key, err
	}
	return z.GrantKey(key), nil
}

// asGranted shows a grant under the key of its copy, and with the quarantine of that.
func (v *View) asGranted(doc api.Doc, itsCopy *api.Doc) (api.Doc, error) {
	g := zone.ReadGrant(doc.Doc)
	doc.Key, doc.Quarantined, doc.MoreQuarantined = itsCopy.Key, itsCopy.Quarantined, itsCopy.MoreQuarantined
	if doc.Doc, doc.Final = g.Doc, g.Doc != nil; g.Until != 0 {
		doc.Expires = new(timeOf(g.Until))
	}
	if len(doc.Quarantined) == 0 {
		return doc, nil
	}
	displaced, err := v.DisplacedCopies(doc.Key)
	doc.Quarantined = slices.DeleteFunc(doc.Quarantined, func(id string) bool { return slices.Contains(displaced, id) })
	return doc, err
}

// forClient is for a document that a walk has met, which may be a grant.
func (v *View) forClient(doc api.Doc) (api.Doc, error) {
	key, isGrant := zone.ClientKey(doc.Key)
	if !isGrant {
		return doc, nil
	}
	stored, err := v.Stored(key)
	if err != nil {
		return doc, err
	}
	return v.asGranted(doc, &stored)
}

// DisplacedCopies names the quarantine entries of a key that are only copies of this term's grants, which a foreign delete or claim
// has pushed aside. The grants stand, so no client is shown these. The home discards them.
func (v *View) DisplacedCopies(key string) (ids []string, _ error) {
	name := api.ZoneOf(key)
	if name == "" {
		return nil, nil
	}
	z, err := v.Zone(name)
	if err != nil || !z.Opened() {
		return nil, err
	}
	granted, grantErr := v.Entries(z.GrantKey(key))
	late, lateErr := v.LateGrants(key) // a home that lost a take-over may have been handed the zone since
	copied, err := v.Entries(key)
	if err := cmp.Or(grantErr, lateErr, err); err != nil {
		return nil, err
	}
	for held := range crdt.Resolve(copied, v).AtWith(v.Now, v.Grace).Quarantined() {
		hasGranted := slices.ContainsFunc(granted, func(e crdt.Entry) bool { return e.Writer == held.Writer && e.Writer != 0 })
		if hasGranted && held.Reason != crdt.Recovered && held.Reason != crdt.Orphaned && held.Seq > late[held.Writer.String()].Upto {
			ids = append(ids, idOf(key, held).String())
		}
	}
	return ids, nil
}

// Zone returns a zone's record.
func (v *View) Zone(name string) (zone.Record, error) {
	doc, err := v.Stored(zone.RecordKey(name))
	if err != nil {
		return zone.Record{}, err
	}
	return zone.ReadRecord(name, doc.Doc)
}

// LateGrants returns the notes on a key's quarantine entries, by the names of their writers.
func (v *View) LateGrants(key string) (notes map[string]zone.Late, err error) {
	name := api.ZoneOf(key)
	if name == "" {
		return nil, nil
	}
	doc, err := v.Stored(zone.Notes(name).GrantKey(key))
	if err == nil && doc.Doc != nil {
		err = json.Unmarshal(doc.Doc, &notes)
	}
	return notes, err
}

// Zones yields the records of the zones that have been opened, in the order of their keys.
func (v *View) Zones(ctx context.Context) iter.Seq2[zone.Record, error] { return v.zonesFrom(ctx, "") }

// zonesFrom leaves out most of those that lie before a key.
func (v *View) zonesFrom(ctx context.Context, key string) iter.Seq2[zone.Record, error] {
	var first string
	if rest, homed := strings.CutPrefix(key, api.HomePrefix); homed {
		first, _, _ = strings.Cut(rest, "/")
	}
	return func(yield func(zone.Record, error) bool) {
		for r, err := range v.walkResolved(ctx, zone.RecordPrefix+first, zone.RecordPrefix+"\xff", everything) {
			if err != nil {
				yield(zone.Record{}, err)
				return
			}
			if r.state.Exists() && !yield(v.Zone(strings.Clone(zone.NameOf(r.key)))) {
				return
			}
		}
	}
}

// walkShown is [View.walkLiving], with each zone's grants in the place of its keys.
func (v *View) walkShown(ctx context.Context, from, end string, to purpose) iter.Seq2[resolved, error] {
	if end <= api.HomePrefix || from >= api.HomePrefix+"\xff" {
		return v.walkLiving(ctx, from, end, to)
	}
	return func(yield func(resolved, error) bool) {
		walk := func(from, end string) bool {
			for r, err := range v.walkLiving(ctx, from, end, to) {
				if !yield(r, err) {
					return false
				}
			}
			return true
		}
		for z, err := range v.zonesFrom(ctx, from) {
			if err != nil {
				yield(resolved{}, err)
				return
			}
			prefix := api.ZonePrefix(z.Name)
			if prefix >= end {
				break
			}
			if lo, hi := max(from, prefix), min(end, prefix+"\xff"); lo < hi {
				if !walk(from, lo) || !walk(z.GrantKey(lo), z.GrantKey(hi)) {
					return
				}
				from = hi
			}
		}
		walk(from, end)
	}
}

// StoredKeys yields the keys in [from, end) that have a document or a quarantine entry, and pays no heed to zones.
func (v *View) StoredKeys(ctx context.Context, from, end string) iter.Seq2[string, error] {
	return v.KeysWhere(ctx, from, end, func(s *crdt.State) bool { return s.Exists() || s.HasQuarantine() })
}

// KeysWhere is [View.StoredKeys] with any test. That is not shown long values.
func (v *View) KeysWhere(ctx context.Context, from, end string, holds func(*crdt.State) bool) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for r, err := range v.walkResolved(ctx, from, end, everything) {
			if err != nil {
				yield("", err)
				return
			}
			if holds(r.state) && !yield(strings.Clone(r.key), nil) {
				return
			}
		}
	}
}

// Undecided visits, under some prefixes, at least the entries that lie beyond the epoch or that it left waiting.
func (v *View) Undecided(ctx context.Context, prefixes []string, visit func(*crdt.Entry)) error {
	reach := onlyChanged
	if v.Carries() {
		reach = alsoUnsettled
	}
	for _, prefix := range prefixes {
		for r, err := range v.walkUntil(ctx, prefix, prefix+"\xff", reach) {
			if err != nil {
				return err
			}
			for _, e := range r.entries() {
				visit(&e)
			}
		}
	}
	return nil
}

// KeysOfZone yields every key of a zone that has an entry in any term, some more than once. It needs no verdicts.
func (v *View) KeysOfZone(ctx context.Context, name string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, prefix := range []string{api.ZonePrefix(name), zone.AllGrants(name)} {
			for r, err := range v.walkUntil(ctx, prefix, prefix+"\xff", everything) {
				if key, _ := zone.ClientKey(r.key); !yield(strings.Clone(key), err) || err != nil {
					return
				}
			}
		}
	}
}

// Inspect shows a key's state as a write would find it, which may be abridged.
func (v *View) Inspect(key string, look func(*crdt.State) error) error {
	doc, err := v.Recent.read(v, key, crowdedEntries)
	if err != nil {
		return err
	}
	doc.abridgement.Annex.Close() // a read needs only its numbers
	state := resolve(doc.abridgement.All(doc.all), doc.abridgement.Annex.Beside(v))
	defer release(state)
	return look(state)
}

// GrantedKeys yields the keys in [from, end) that have a grant. Their copies may have gone, until the home restores them.
func (v *View) GrantedKeys(ctx context.Context, from, end string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		from, end := max(from, api.HomePrefix), min(end, api.HomePrefix+"\xff")
		if from >= end {
			return
		}
		for r, err := range v.walkShown(ctx, from, end, toExamine) {
			if err != nil {
				yield("", err)
				return
			}
			if key, isGrant := zone.ClientKey(r.key); isGrant && !yield(key, nil) {
				return
			}
		}
	}
}
