package crdt

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// What an edit does to a field depends on that field, those above it and those beneath. So a field that shows
// nothing is needed only by the edits that reach it. Even an edit of a path above it has no use for it, once:
//
//   - for an edit with a condition, a later claim on such a path has displaced the field's own;
//   - for any other, its values have been removed for good.

// quietField is the entries and claims of one path, in all incarnations.
type quietField struct {
	path      Path
	positions []int
}

// quietFields chooses the fields at and beneath which nothing shows, or is listed.
func (m *mover) quietFields() (fields []quietField) {
	byPath, busy := map[Path][]int{}, map[Path]bool{everyField: true, noField: true}
	for i := range m.entries {
		if p := m.entries[i].Path; p != "" && !m.gone[i] {
			byPath[p] = append(byPath[p], i)
		}
	}
	for _, p := range slices.Backward(slices.Sorted(maps.Keys(byPath))) { // members before their objects
		if !busy[p] && m.isQuiet(byPath[p]) {
			fields = append(fields, quietField{p, byPath[p]})
			m.move(byPath[p]...)
			m.movedWithFields += len(byPath[p])
			continue
		}
		for above := range p.parents() {
			busy[above] = true
		}
	}
	return fields
}

func (m *mover) isQuiet(positions []int) bool {
	var written, claimed *incarnation
	counts, inSeveral := false, false
	for _, i := range positions {
		e, l := &m.entries[i], m.home(&m.entries[i])
		if m.newest[i] || l == nil || l.created == nil || !m.inForce(l.createdAt) || m.copies.paths[e.Path] || l.fate != standing && l.fate != deleted {
			return false
		}
		if e.Kind != Claim {
			inSeveral, written = inSeveral || written != nil && written != l, l
		}
		if e.Kind == Claim && m.inForce(i) && l.fate == standing {
			if claimed != nil && claimed != l { // merged creations, whose shares would count one mark twice
				return false
			}
			claimed = l
		}
		switch {
		case !m.inForce(i):
			if !m.isLost(i) {
				return false
			}
		case e.Kind > Reset || !allKnown(e.CausalContext, m.outlook) || e.Kind.class() == Value && m.isLive(i):
			return false
		case e.Kind >= Shard && !counts:
			lo, _ := m.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path})
			if counts = true; !m.isRemovedCounter(lo, fieldEnd(m.entries, lo)) {
				return false
			}
		}
	}
	return !counts || !inSeveral
}

// isRemovedCounter reports whether the latest Reset in the field from lo to hi saw all of its increments.
func (s *State) isRemovedCounter(lo, hi int) bool {
	var latest *Entry
	for i := lo; i < hi; i++ {
		if e := &s.entries[i]; e.Kind == Reset && s.isLive(i) && later(e, latest) {
			latest = e
		}
	}
	left, _ := s.unseen(lo, hi, latest, nil)
	return latest != nil && left.count == 0
}

func (a *Annex) storeField(m *mover, f quietField) {
	shares := m.sharesOf(f)
	b := wire.AppendUvarint(nil, uint64(len(shares)))
	openToClaims, openToPlain, openToDeadlines := false, false, false
	for _, id := range slices.SortedFunc(maps.Keys(shares), clock.Dot.Compare) {
		b = wire.AppendUvarint(wire.AppendUvarint(id.Append(b), uint64(shares[id].counters)), uint64(shares[id].leftovers))
		a.addShare(id, shares[id], 1)
		m.relyOnEnds(m.incarnation(id))
		if lo, hi := m.field(id, f.path); lo < hi && m.incarnation(id).isDeletedForNow() { // see [editor.replaceDeleted]
			openToPlain = openToPlain || m.mayReturn(lo, hi)
		}
	}
	for _, i := range f.positions {
		e := &m.entries[i]
		openToDeadlines = openToDeadlines || m.isOpenToDeadlines(i)
		if b = m.appendAnnexed(b, i); !m.inForce(i) {
			a.lost.note(m, i)
			b = m.appendLifetimeOf(b, e)
			openToClaims = openToClaims || e.Kind == Shard && m.mayYetStand(i) // see [editor.restOnTotal]
			continue
		}
		if e.Kind.class() == Value && m.status[i].wear != removed {
			a.items.Set(lingeringKey(e), "")
		}
		if e.Guarded && e.Kind != Claim {
			a.latest = max(a.latest, e.Time)
		}
		openToClaims = openToClaims || m.isOpenToClaims(i)
		openToPlain = openToPlain || m.isOpenToPlain(i)
		for above := Path(""); e.Guarded && m.isLive(i) && above != f.path; above = above.toward(f.path) {
			b = m.appendClaimOf(b, e, above)
		}
		if e.Guarded && m.isLive(i) {
			b = m.appendClaimOf(b, e, everyField)
		}
	}
	a.items.Set(fieldList+string(f.path), string(b))
	if openToClaims {
		a.items.Set(openToClaimsList+string(f.path), "")
	}
	if openToPlain {
		a.items.Set(openToPlainList+string(f.path), "")
	}
	if openToDeadlines {
		a.items.Set(openToDeadlinesList+string(f.path), "")
	}
}

// appendClaimOf adds the claim on a path by an entry's transaction, if there is one. With the entry
// gone it may be abridged away, and it would be missed when that came back: see [State.claimedByItsTxn].
func (m *mover) appendClaimOf(b []byte, e *Entry, p Path) []byte {
	if i, found := m.slot(&Entry{Kind: Claim, Path: p, Writer: e.Writer, Tag: e.Tag}); found && e.Kind != Claim {
		return m.appendAnnexed(b, i)
	}
	return b
}

// appendLifetimeOf adds the lifetime of a lost entry's transaction, which may go to the annex by another way: see [State.acceptedBy].
func (m *mover) appendLifetimeOf(b []byte, e *Entry) []byte {
	if l := m.home(e); l != nil {
		if i, found := m.lifetimeBeside(e, l.id); found {
			return m.appendAnnexed(b, i)
		}
	}
	return b
}

// sharesOf counts a field as [State.marks] would.
func (m *mover) sharesOf(f quietField) map[clock.Dot]share {
	shares, claimed := map[clock.Dot]share{}, map[clock.Dot]bool{}
	for _, i := range f.positions {
		e, id := &m.entries[i], m.home(&m.entries[i]).id
		its := shares[id]
		if e.Kind == Claim && m.inForce(i) && !claimed[id] {
			claimed[id], its.leftovers = true, its.leftovers+markBytes+len(f.path)
		} else if e.Kind >= Shard && its.counters == 0 {
			its.counters, its.leftovers = 1, its.leftovers+markBytes+len(f.path)
		}
		if e.Kind >= Removal && m.inForce(i) && (e.Guarded || !m.outlook.Committed(e.Dot())) {
			its.emptiedBy = raise(its.emptiedBy, e.Dot())
		}
		shares[id] = its
	}
	return shares
}

// addShare counts one field in, or with a sign of -1 out.
func (a *Annex) addShare(id clock.Dot, field share, sign int) {
	if a.shares == nil {
		a.shares = map[clock.Dot]share{}
	}
	all := a.shares[id]
	all.fields, all.counters, all.leftovers = all.fields+sign, all.counters+sign*field.counters, all.leftovers+sign*field.leftovers
	all.emptiedBy = joinContexts(all.emptiedBy, field.emptiedBy)
	if a.shares[id] = all; all.fields == 0 {
		delete(a.shares, id)
	}
}

// isOpenToPlain reports whether an edit without a condition would remove entry i again, which is in force.
func (m *mover) isOpenToPlain(i int) bool {
	e, st, l := &m.entries[i], m.status[i], m.home(&m.entries[i])
	if e.Kind == Claim || l.fate != standing && !l.cleared {
		return false
	}
	if m.isCounter(fieldEnd(m.entries, i)) {
		return st.mayFall
	}
	return e.Kind.class() == Value && st.wear != removed
}

// isOpenToClaims reports whether a claim on a path above would follow entry i, or rest on it, or a put with one remove it again.
func (m *mover) isOpenToClaims(i int) bool {
	e, l := &m.entries[i], m.home(&m.entries[i])
	if e.Kind == Claim {
		return !m.isDisplaced(e)
	}
	if l.fate != standing && !l.cleared {
		return false
	}
	lo, _ := m.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path})
	return e.Guarded && m.isLive(i) && !m.claimedByItsTxn(e) || m.isOpenToPlain(i) && !m.isRemovedForNow(lo, fieldEnd(m.entries, lo))
}

// isDisplaced reports whether a claim on a path above has taken the place of one, whichever way [editor.follow] orders them.
func (m *mover) isDisplaced(claim *Entry) bool {
	l := m.home(claim)
	for _, above := range append(slices.Collect(claim.Path.parents()), everyField) {
		k, found := m.latestClaimOn(above)
		if found && later(&m.entries[k], claim) && (m.home(&m.entries[k]) == l || l.fate == deleted && !l.cleared) {
			m.relyOn(k)
			return true
		}
	}
	return false
}

func (m *mover) latestClaimOn(p Path) (at int, found bool) {
	at, known := m.latestClaims[p]
	if !known {
		at = -1
		lo, _ := m.slot(&Entry{Path: p})
		for i := lo; i < len(m.entries) && m.entries[i].Kind == Claim && m.entries[i].Path == p; i++ {
			if m.inForce(i) && !m.isRecent(i) && (at < 0 || later(&m.entries[i], &m.entries[at])) {
				at = i
			}
		}
		m.latestClaims[p] = at
	}
	return at, at >= 0
}

// subtreeOf is the path beneath which a claim holds everything.
func subtreeOf(claimed Path) Path {
	if claimed == everyField {
		return ""
	}
	return claimed
}

// field takes a path back, with those above it.
func (r *recall) field(p Path) {
	if p == "" || len(r.shares) == 0 {
		return
	}
	for _, p := range append(slices.Collect(p.parents()), p) {
		value, found := r.items.Get(fieldList + string(p))
		if !found {
			continue
		}
		if !r.ownsShares {
			r.shares, r.ownsShares = maps.Clone(r.shares), true
		}
		for _, list := range [...]string{fieldList, openToClaimsList, openToPlainList, openToDeadlinesList} {
			r.items.Delete(list + string(p))
		}
		text := wire.NewReader(value)
		for range text.Count(3) {
			r.addShare(clock.ReadDot(text), share{counters: int(text.Uvarint()), leftovers: int(text.Uvarint())}, -1)
		}
		for _, e := range readAnnexed(nil, text) {
			if e.Path == p && e.Kind.class() == Value {
				r.items.Delete(lingeringKey(&e))
			}
			if e.Path == p {
				r.own = append(r.own, e)
			} else {
				r.copies = append(r.copies, e)
			}
		}
	}
}

// beneath takes back the paths of a list that lie beneath one.
func (r *recall) beneath(p Path, list string) {
	prefix := list + string(p)
	for rest, _, found := r.items.After(prefix, ""); found && rest[0] == 0; rest, _, found = r.items.After(prefix, rest) {
		r.field(p + Path(rest))
	}
}

// reachedBy takes back the fields that an edit of the rest of the document may go through.
func (r *recall) reachedBy(s *State, edit Edit, by Author) {
	// Creations and deletes speak of the whole document.
	isLocal, hasCounters := edit.op != Delete && s.Exists() && !s.clears, false
	for id, share := range r.shares {
		l := s.incarnation(id)
		isLocal, hasCounters = isLocal && l != nil && l.fate != lost, hasCounters || share.counters > 0
	}
	if !isLocal {
		r.beneath("", fieldList)
		return
	}
	if edit.TTL > 0 || hasCounters && s.earliestDeadline() != 0 {
		r.beneath("", openToDeadlinesList)
	}
	for k := 0; k < len(s.roots) && edit.TTL > 0; k++ {
		r.lingering(s, s.roots[k])
	}
	if edit.Claim && (edit.op == Put || edit.TTL > 0) {
		r.beneath("", openToClaimsList)
	} else if edit.op == Put {
		r.beneath("", openToPlainList)
	}
	if edit.Claim && edit.op == Put && r.latest >= by.Time {
		r.beneathChanges(s, edit.fields)
	}
	r.named(s, edit, "", edit.fields)
}

// beneathChanges takes back all that lies beneath the fields that a put may write or remove, but for the objects that it keeps.
func (r *recall) beneathChanges(s *State, fields []field) {
	var put askedFields
	put.add("", fields)
	put.sort()
	paths := slices.Concat(put.objects, put.replaced)
	for i := range s.leaves {
		paths = append(paths, s.leaves[i].path)
	}
	for _, p := range paths {
		_, isAnObject := slices.BinarySearch(put.objects, p)
		if shown := s.shown(p); !isAnObject || shown == nil || shown.form != formObject {
			r.beneath(p, fieldList)
		}
	}
}

func (r *recall) named(s *State, edit Edit, parent Path, fields []field) {
	for i := range fields {
		f := &fields[i]
		p := parent.Member(f.name)
		r.field(p)
		if shown := s.shown(p); edit.op != Put && (len(f.members) == 0 || shown != nil && shown.form != formObject) {
			r.beneath(p, openToPlainList)
		}
		if edit.op != Put && edit.Claim && len(f.members) == 0 {
			r.beneath(p, openToClaimsList)
		}
		r.named(s, edit, p, f.members)
	}
}
