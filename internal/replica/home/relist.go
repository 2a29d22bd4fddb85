package home

import (
	"cmp"
	"encoding/json"
	"maps"
	"math"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/jsontree"
	"github.com/tidewater-freight/tideline/internal/base/jsonvalue"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// A copy has only the values that a grant left. So its quarantine entry will do for late grants that only set
// values, with a note of their ttl. The home lists any others by itself, whole, and discards the copy's entry.

// lateGrants is what one writer has granted too late under one key, and the home has yet to list.
type lateGrants struct {
	writer clock.WriterID
	last   clock.Seq
	left   []crdt.Entry // as [crdt.Change.Recover] takes them, but for the deadline
	ttl    int64
	at     int64
	// sums has the amount that was added to each field that they did not also set, by its JSON pointer.
	sums  map[string]string
	shows bool // some are not orphaned, and so neither is their copy
}

var deadlinePath = crdt.Path("").Member(zone.DeadlineMember)

func (g *lateGrants) add(last clock.Seq, at int64, left ...crdt.Entry) {
	g.last, g.at = max(g.last, last), max(g.at, at)
	g.left = append(g.left, slices.DeleteFunc(left, func(e crdt.Entry) bool { return e.Path == deadlinePath })...)
}

func (g *lateGrants) onlySet() bool {
	return !slices.ContainsFunc(g.left, func(e crdt.Entry) bool { return e.Kind == crdt.Shard || e.Kind == crdt.Removal })
}

// unlisted returns them in the order of their writers. Marked has the removals that a fold may have forgotten.
func (o outdatedKey) unlisted(notes map[string]zone.Late, marked []crdt.Entry) []*lateGrants {
	all := map[clock.WriterID]*lateGrants{}
	of := func(w clock.WriterID) *lateGrants {
		all[w] = cmp.Or(all[w], &lateGrants{writer: w, sums: map[string]string{}})
		return all[w]
	}
	for _, held := range o.found.Quarantine() {
		if by := o.authorOf(&held); o.isLate(by) {
			g := of(by.Writer)
			g.add(by.Seq, held.Time, held.Relisted()...)
			values := jsontree.New(held.JSON())
			for _, pointer := range held.Increments() {
				g.sums[pointer] = values.At(pointer).Raw
			}
			g.ttl, g.shows = cmp.Or(zone.ReadGrant(held.JSON()).TTL, g.ttl), g.shows || held.Reason != crdt.Orphaned
		}
	}
	isUnlisted := func(e crdt.Entry) bool { return o.isLate(e.Dot()) && e.Seq > notes[e.Writer.String()].Upto }
	for _, e := range o.found.Removals() {
		if isUnlisted(e) {
			g := of(e.Writer)
			g.add(e.Seq, e.Time, e)
			if g.shows = true; e.Path == deadlinePath { // as an older release takes it away
				g.ttl = -1
			}
		}
	}
	for _, e := range marked {
		if isUnlisted(e) {
			of(e.Writer).addMarked(e)
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b *lateGrants) int { return cmp.Compare(a.writer, b.writer) })
}

// authorOf is an entry's last change. For increments that an epoch has summed, it is any of theirs that is late.
func (o outdatedKey) authorOf(held *crdt.Held) clock.Dot {
	for _, e := range o.found.Entries() {
		if held.Writer == 0 && e.Writer == 0 && e.Kind == crdt.Shard && e.Incarnation == held.Incarnation {
			if i := slices.IndexFunc(e.CausalContext, o.isLate); i >= 0 {
				return e.CausalContext[i]
			}
			return held.Incarnation
		}
	}
	return clock.Dot{Writer: held.Writer, Seq: held.Seq}
}

// startAfresh is for late grants that deleted a document and made another. That has none of the first one's counts, nor its deadline.
func (g *lateGrants) startAfresh(itsCopy *crdt.State, present zone.Grant, first clock.Dot) {
	isEarlier := func(e *crdt.Entry) bool {
		return e.Kind == crdt.Create && (e.Writer != first.Writer || e.Seq < first.Seq)
	}
	if present.Doc == nil || !itsCopy.Exists() || slices.ContainsFunc(itsCopy.Authors(), isEarlier) {
		return
	}
	if g.ttl == 0 && present.Until != 0 {
		g.ttl = -1
	}
	for _, e := range g.left {
		if e.Kind == crdt.Shard { // any value that it was set to is later than this
			g.left = append(g.left, crdt.Entry{Path: e.Path, Kind: crdt.Value, Value: "0", Time: g.at})
		}
	}
}

// countAfresh is for counters whose late removal an epoch has folded away, and of which an older release left no mark.
// The term began with a total there, and yet the total that the late grants left in the copy is only what they added.
func (g *lateGrants) countAfresh(o outdatedKey, itsCopy *crdt.State, present []crdt.Entry, in zone.Intake) {
	if slices.ContainsFunc(g.left, func(e crdt.Entry) bool { return e.Kind == crdt.Shard && o.isLate(e.Incarnation) }) {
		return // the document itself is late, so the present one is another
	}
	beganWith, first := map[crdt.Path]bool{}, len(g.left)
	for _, e := range present {
		beganWith[e.Path] = beganWith[e.Path] || e.Kind == crdt.Value && in.Last.Covers(e.Dot()) && !jsonvalue.Same(e.Value, "0")
	}
	last := map[crdt.Path]clock.Seq{} // the copy may still have the writer's earlier totals
	for _, e := range itsCopy.Entries() {
		if e.Kind == crdt.Value && e.Writer == g.writer {
			last[e.Path] = max(last[e.Path], e.Seq)
		}
	}
	for _, e := range itsCopy.Entries() {
		isSet := func(left crdt.Entry) bool { return left.Kind == crdt.Value && left.Path == e.Path }
		if !beganWith[e.Path] || e.Kind != crdt.Value || e.Writer != g.writer || e.Seq < last[e.Path] || !o.isLate(e.Dot()) {
			continue
		}
		if sum, added := g.sums[e.Path.Pointer()]; added && jsonvalue.Same(e.Value, sum) && !slices.ContainsFunc(g.left[:first], isSet) {
			g.left = append(g.left, crdt.Entry{Path: e.Path, Kind: crdt.Value, Value: "0", Time: g.at})
		}
	}
}

// first is the earliest of a writer's late changes that the key has, up to some last one.
func (o outdatedKey) first(g *lateGrants) clock.Dot {
	first := clock.Dot{Writer: g.writer, Seq: g.last}
	for _, e := range o.found.Entries() {
		if e.Writer == g.writer && o.isLate(e.Dot()) {
			first.Seq = min(first.Seq, e.Seq)
		}
	}
	return first
}

// addForgotten gives one of some writers the removals that only the copy tells of, since an epoch has folded them away.
func addForgotten(all []*lateGrants, removals []crdt.Entry) {
	known := map[crdt.Path]bool{}
	for _, g := range all {
		for _, e := range g.left {
			known[e.Path] = true
		}
	}
	if i := slices.IndexFunc(all, func(g *lateGrants) bool { return g.shows }); i >= 0 {
		all[i].add(0, 0, slices.DeleteFunc(removals, func(e crdt.Entry) bool { return known[e.Path] })...)
	}
}

// addEarlier adds the values of the writer's earlier late grants, for which the copy's entry has stood so far.
func (g *lateGrants) addEarlier(o outdatedKey, itsCopy *crdt.State, note zone.Late) {
	isEarlier := func(e crdt.Entry) bool { return e.Writer == g.writer && note.Relisted < e.Seq && e.Seq <= note.Upto }
	counted := map[crdt.Path]bool{}
	for _, e := range g.left {
		counted[e.Path] = counted[e.Path] || e.Kind == crdt.Shard
	}
	for _, e := range o.found.Entries() { // in the copy, the total has taken the place of these
		if e.Kind == crdt.Value && counted[e.Path] && isEarlier(e) && o.isLate(e.Dot()) {
			g.left = append(g.left, e)
		}
	}
	first := o.first(g)
	for _, e := range itsCopy.Authors() { // nothing of the copy's is discarded unless the grant speaks of its field
		if _, isKnown := counted[e.Path]; !isKnown && e.Kind == crdt.Value && e.Writer == g.writer && e.Seq > first.Seq {
			g.left = append(g.left, *e)
		}
	}
	for _, held := range itsCopy.Quarantine() {
		g.left = append(g.left, slices.DeleteFunc(held.Relisted(), func(e crdt.Entry) bool { return !isEarlier(e) })...)
	}
}

func (h *Homes) listingLate(v *view.View, z *zone.Record, o outdatedKey) (scripts []store.Script, _ error) {
	key, _ := zone.ClientKey(o.stored)
	notes, notesErr := v.LateGrants(key)
	granted, grantErr := v.Stored(z.GrantKey(key))
	copied, err := v.Entries(key)
	present, presentErr := v.Entries(z.GrantKey(key))
	marks, unmarking, marksErr := h.takeMarks(v, z, o.stored)
	in, intakeErr := intakeOf(v, z.Name, z.Term)
	if err := cmp.Or(notesErr, grantErr, presentErr, marksErr, intakeErr, err); err != nil {
		return nil, err
	}
	all, itsCopy := o.unlisted(notes, markedRemovals(marks, granted.Doc)), crdt.Resolve(copied, v)
	addForgotten(all, removedFrom(itsCopy, zone.ReadGrant(granted.Doc), v.Now))
	var ends []store.Script
	var firsts []clock.Dot
	for _, g := range all {
		earlier := notes[g.writer.String()]
		g.startAfresh(itsCopy, zone.ReadGrant(granted.Doc), o.first(g))
		if earlier.Upto == 0 { // or else grants that are listed already may have left it at zero
			g.countAfresh(o, itsCopy, present, in)
		}
		g.ttl = cmp.Or(g.ttl, earlier.TTL)
		note := zone.Late{Upto: max(g.last+1, earlier.Upto), TTL: g.ttl, Relisted: earlier.Relisted}
		switch first := o.first(g); {
		case !g.shows:
		case g.onlySet():
			firsts, ends = append(firsts, first), append(ends, h.relisting(z, key, g, first.Seq))
		default:
			g.addEarlier(o, itsCopy, earlier)
			note.TTL, note.Relisted = 0, note.Upto
			scripts = append(scripts, h.relisting(z, key, g, anyChange))
			firsts, ends = append(firsts, first), append(ends, h.discardingCopies(z, key, g.writer, copied)...)
		}
		noteKey := zone.Notes(z.Name).GrantKey(key)
		patch, _ := json.Marshal(map[string]zone.Late{g.writer.String(): note}) // numbers always encode
		scripts = append(scripts, h.script(z, store.Act{Key: noteKey, Unlimited: true, Make: editing(noteKey, crdt.Patch, patch)}))
	}
	if len(firsts) > 0 {
		if !itsCopy.Exists() {
			scripts = append(scripts, h.listingRemovals(z, key))
		}
		scripts = append(scripts, h.restoring(z, key, firsts...))
	}
	return slices.Concat(scripts, ends, h.discardingAll(z, o.stored, o.found), unmarking), nil
}

// discardingAll discards the entries that were found under one of the home's own keys.
func (h *Homes) discardingAll(z *zone.Record, key string, found *crdt.State) (scripts []store.Script) {
	for _, held := range found.Quarantine() {
		scripts = append(scripts, h.discarding(z, view.QuarantineID{Key: key, Incarnation: held.Incarnation, Writer: held.Writer, Apart: held.Apart}, held.Seq))
	}
	return scripts
}

const anyChange = clock.Seq(math.MaxInt64)

// relisting lists some late grants, unless the copy's quarantine has an entry of their writer's from after some change.
func (h *Homes) relisting(z *zone.Record, key string, g *lateGrants, after clock.Seq) store.Script {
	left := g.left
	if g.ttl != 0 {
		left = append(left, crdt.Renewal(g.at, g.ttl))
	}
	left = append(left, crdt.Entry{Kind: crdt.Create, Time: g.at})
	return store.Script{Claims: true, Acts: []store.Act{h.holding(z), {Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		for listed := range s.Quarantined() {
			if listed.Writer == g.writer && listed.Seq > after {
				return nil, errNeedless
			}
		}
		return c.Recover(key, s, left, by), nil
	}}}}
}

// discardingCopies discards whatever a writer's entries in a copy will have left in its quarantine.
func (h *Homes) discardingCopies(z *zone.Record, key string, w clock.WriterID, copied []crdt.Entry) (scripts []store.Script) {
	var last clock.Dot
	for _, e := range copied {
		if e.Writer == w && e.Incarnation.Writer != 0 && e.Incarnation != last {
			last = e.Incarnation
			scripts = append(scripts, h.discarding(z, view.QuarantineID{Key: key, Incarnation: last, Writer: w}, anyChange))
		}
	}
	return scripts
}

// discarding leaves an entry that has grown past some change, since the rest has yet to be listed.
func (h *Homes) discarding(z *zone.Record, id view.QuarantineID, upto clock.Seq) store.Script {
	return store.Script{Claims: true, Acts: []store.Act{h.holding(z), {Key: id.Key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
		if held := id.In(s); held != nil && held.Seq <= upto {
			return c.Discard(id.Key, s, held, by), nil
		}
		return nil, errNeedless
	}}}}
}
