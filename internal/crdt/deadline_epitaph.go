package crdt

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A depot that is cut off may edit a document in time, and return after an epoch has expired it. If the snapshot
// had no trace of it, that edit could not be told from one that raced a delete or a claim, and would have to be listed.
//
// So a fold that ends a document by its deadline, and lists nothing of it, leaves an epitaph. A late write is then
// judged as if that epoch had held it: it goes with the document if it was due, and a claim stands if it had seen the last claims.
//
// An epitaph only ever spares a write from the quarantine. So it is dropped whenever there is doubt, or no room.
// Those that an absent site may need have far more room than the rest.

// Epitaph is the kind of that entry. It shares its number with Close, but lies among the claims, and only a fold writes it. A key has at most one.
const Epitaph = Close

// epitaph is its detail.
type epitaph struct {
	incarnation clock.Dot
	setBy       clock.Dot // the change whose deadline ended it
	deadline    int64
	// created is when the document was. It is stored, as the entry's time, only while an absent site may need the epitaph.
	created int64
	// takesClaims says that holders has all the claims on the key, newest first. Nothing has been claimed or created there since.
	takesClaims bool
	sealed      bool // a conditional delete might tear a final batch: see txn_seal.go
	holders     []holder
}

const (
	// maxEpitaphBytes bounds the value. One that would be longer takes no claims.
	maxEpitaphBytes = 256
	// Epitaphs are classed by their age: under an hour, under two, under four, and so on to 1,024 hours.
	// A snapshot keeps the first few of each class, in key order, so that old ones leave room for new ones.
	epitaphAges    = 11
	epitaphsPerAge = 4096
	// Those that have claims decide whether a late batch stands. So they are classed apart, and have more room for their first 128 hours.
	recentAges, holdsPerAge = 8, 100_000
	hourMs                  = 3_600_000
	// Those that an absent site may need are of two more classes, whatever their age: the second for those in a partial leaf's share.
	awaitedClass, awaitedPerClass = epitaphAges + recentAges, 1_000_000
	// fieldNamesStayMs is how long an epitaph may spell the fields that were claimed: no longer than their values stay listed as lapsed.
	fieldNamesStayMs = 7 * 24 * hourMs
)

func (t *epitaph) entry() Entry {
	b := wire.AppendVarint(t.setBy.Append(t.incarnation.Append(nil)), t.deadline)
	b = wire.AppendBool(wire.AppendBool(b, t.takesClaims), t.sealed)
	for _, h := range t.holders {
		b = wire.AppendString(h.dot.Append(b), string(h.path))
	}
	return Entry{Kind: Epitaph, Time: t.created, Value: string(b)}
}

func isEpitaph(e *Entry) bool { return e.Kind == Epitaph && e.Incarnation == (clock.Dot{}) }

// epitaph returns the key's, or nil. It shares no memory with the entries.
func (s *State) epitaph() *epitaph {
	if len(s.entries) == 0 || !isEpitaph(&s.entries[0]) {
		return nil
	}
	r := wire.NewReader(strings.Clone(s.entries[0].Value))
	t := &epitaph{created: s.entries[0].Time, incarnation: clock.ReadDot(r), setBy: clock.ReadDot(r), deadline: r.Varint(), takesClaims: r.Bool(), sealed: r.Bool()}
	for r.Len() > 0 && r.Err() == nil {
		t.holders = append(t.holders, holder{dot: clock.ReadDot(r), path: Path(r.Text()), incarnation: t.incarnation})
	}
	if r.Err() != nil {
		return nil
	}
	return t
}

// applyEpitaph gives the late writes to an expired incarnation the term that ended it.
// It does not if one of them deleted the document or changed its deadline, since the rest may have raced that.
func (s *State) applyEpitaph() {
	t := s.epitaph()
	if t == nil {
		return
	}
	l := s.incarnation(t.incarnation)
	if l == nil || l.fate != deleted || l.over != nil {
		return
	}
	for range s.expiriesIn([]*incarnation{l}) {
		return
	}
	for end := range s.ends(l) {
		if detail := endingOf(end); !detail.expired || detail.clears && detail.setBy != t.setBy {
			return
		}
	}
	setBy := &Entry{Incarnation: l.id, Kind: Expiry, Writer: t.setBy.Writer, Seq: t.setBy.Seq}
	l.over, l.hasEpitaph = &term{setBy: setBy, lifetime: lifetime{deadline: t.deadline}}, true
}

// takeLateWrites takes the epitaph out of a fold's entries, and ends the writes that it makes due. It returns the epitaph, if that still holds.
func (s *State) takeLateWrites(at *Folding) *epitaph {
	if !s.isBeforeFormat10() { // older builds would list a retraction as a value
		s.retract(&at.Lapses, at.Parent)
	}
	if len(s.entries) == 0 || !isEpitaph(&s.entries[0]) {
		return nil
	}
	t, rest := s.epitaph(), s.entries[1:]
	if t == nil {
		s.weigh(rest, at, at.present())
		return nil
	}
	for i := 1; i < len(s.entries) && t.takesClaims; i++ {
		e := &s.entries[i]
		startsOrEnds := e.Kind <= Settle && !at.Committed(e.Dot())
		if e.Guarded || s.inForce(i) && startsOrEnds {
			t.takesClaims, t.holders = false, nil
		}
	}
	if l := s.incarnation(t.incarnation); l != nil && !l.hasEpitaph {
		t = nil
	} else if l != nil {
		ed := editor{State: s, found: s, change: new(Change), draft: new(draft), by: Author{Time: t.deadline}}
		ed.endByDeadline(l, &at.Lapses)
		rest = Join(nil, rest, Squash(ed.out))
	}
	s.weigh(rest, at, at.present())
	return t
}

// epitaphOf returns that of an incarnation which a fold is about to end, or nil if it did not simply run out.
func (s *State) epitaphOf(l *incarnation, at *Folding) *epitaph {
	if l.over.takesUpTo() == 0 || l.over.setBy == nil {
		return nil
	}
	t := &epitaph{incarnation: l.id, setBy: l.over.setBy.Dot(), deadline: l.over.deadline}
	if l.created != nil {
		t.created = l.created.Time
	}
	if len(s.roots) != 1 || s.roots[0] != l {
		return t
	}
	taken := map[Path]bool{}
	for h := range s.holders(s.claims(s.inForce)) {
		if h.incarnation != l.id || h.path.claimedByAny(taken) {
			continue
		}
		if h.released || len(t.holders) == maxEpitaphBytes {
			t.holders = nil
			return t
		}
		taken[h.path], t.holders = true, append(t.holders, h)
	}
	for i := l.lo; i < l.hi; i++ {
		e := &s.entries[i]
		if s.status[i].verdict == Falls { // a late claim may rest on it, and its trace is about to go: see [folder.mayBeBuiltOn]
			t.holders = nil
			return t
		}
		seals := s.status[i].mayFall && s.inForce(i) && !l.isByItsCreator(e) && at.isWhole(e.txn()) && !s.claimedByItsTxn(e)
		t.sealed = t.sealed || seals || e.Kind == Seal
	}
	if t.takesClaims = true; len(t.entry().Value) > maxEpitaphBytes {
		t.takesClaims, t.holders = false, nil
	}
	return t
}

// keepEpitaph adds an epitaph to what the fold keeps, if there is room. There is none for an incarnation that
// has something listed, or a late write could make that due, and a final entry would go by itself.
func (f *folder) keepEpitaph(t *epitaph) {
	if t == nil {
		return
	}
	if l := f.incarnation(t.incarnation); l != nil && (l.fate != deleted || len(f.leftIn(nil, l)) > 0) {
		return
	}
	age := bits.Len64(uint64(max(f.at.Time-t.deadline, 0) / hourMs))
	class := age
	if len(t.holders) > 0 && age < recentAges && !f.at.NewFormat.Before(epoch.Format10) {
		class += epitaphAges
	}
	isAwaited, inShare := f.at.Absent.MayEdit(f.at.Key, t.created, t.deadline)
	if spare := awaitedClass + int(trait(inShare)); isAwaited && f.at.epitaphs[spare] < awaitedPerClass {
		class = spare
	} else {
		t.created = 0
	}
	if age >= epitaphAges || f.at.epitaphs[class] == roomIn(class) {
		return
	}
	namesAField := func(h holder) bool { return h.path != "" && h.path != everyField && h.path != noField }
	if f.at.NewFormat != epoch.Format8 && class < awaitedClass && f.at.Time-t.deadline >= fieldNamesStayMs && slices.ContainsFunc(t.holders, namesAField) {
		t.takesClaims, t.holders = false, nil
	}
	f.at.epitaphs[class]++
	f.out = append(f.out, t.entry())
}

// noteDeadline says in a part which deadline its edits went by, so long as they all leave that and the document's creation as they are.
func (ed *editor) noteDeadline(edit Edit) {
	d := ed.draft
	setBy := ed.latestExpiry()
	keepsIt := ed.Exists() && len(ed.roots) == 1 && setBy != nil && setBy.Deadline() != 0 && edit.op != Put && edit.TTL == 0
	if d.edits++; keepsIt && (d.edits == 1 || d.is(keepsDeadline) && d.deadlineSetBy == setBy.Dot()) {
		d.flags, d.deadlineSetBy = d.flags|keepsDeadline, setBy.Dot()
	} else {
		d.flags &^= keepsDeadline
	}
}

// cameInTime reports whether a part was made on an incarnation that an epoch has since expired, by the very deadline that the part kept to.
func (p *part) cameInTime(incarnation clock.Dot) bool {
	if p.base == nil || !p.is(keepsDeadline) || p.is(settles) {
		return false
	}
	t := p.base.expired
	return t != nil && t.incarnation == incarnation && t.setBy == p.deadlineSetBy && !(t.sealed && p.is(cutsShort))
}

// outlives reports whether a claim was on a document that an epoch has expired, and the part is about another.
func (p *part) outlives(h holder) bool {
	if p.base == nil || p.base.expired == nil || p.base.expired.incarnation != h.incarnation {
		return false
	}
	return p.is(foundEmpty|createsPlain) || !slices.Contains(p.incarnations, h.incarnation)
}
