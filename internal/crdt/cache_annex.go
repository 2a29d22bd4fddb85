package crdt

import (
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/spill"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Abridging leaves out only what later transactions have made needless. Two more things pile up in a
// busy document, and some write may yet need any one of them: fields that have come and gone, and claims
// that have lost. No read needs more than their number. So a cache moves them to an annex, which may spill to disk:
//
//   - A field goes there with its claims, once nothing at or beneath it shows: see cache_annex_fields.go.
//     It comes back when an entry arrives for it, or an edit reaches it.
//   - A lost claim goes there unless a read would name it: see cache_annex_lost.go.
//     They all come back if a sample of them makes any difference to an edit.

// Annex is the part of a cached document that is seldom needed. Nil is an empty one. It is not safe
// for concurrent use, but each copy may have its own goroutine. It is good for as long as the document's [Abridgement] is.
type Annex struct {
	items *spill.Map
	// shares has what it holds of each incarnation's fields. The maps here are copied before they are changed.
	shares map[clock.Dot]share
	// unlisted counts the quarantine entries that the rest of the document gives no sign of.
	unlisted int
	lost     lostClaims
	// latest is no earlier than any transaction's entry in its fields: see [editor.followFastClocks].
	latest int64
}

// share is some fields of an incarnation, and what they add to [Size].
type share struct {
	fields, counters, leftovers int
	// emptiedBy has each writer's last change that a put rests on, for leaving those fields absent: see
	// [State.RestsOn]. Its field may have come back since, and the receipt then names a little more than it must.
	emptiedBy []clock.Dot
}

// The lists of an annex's map, and what the rest of their keys are.
const (
	fieldList = "f" // a path, whose value is its shares and its entries
	// These have the paths that an edit must see even if it names only a path above them.
	openToClaimsList = "c"
	openToPlainList  = "p"
	// These are for deadlines: see cache_annex_deadlines.go.
	openToDeadlinesList = "d" // a path
	lingeringList       = "v" // an incarnation, a change and a path
	lostList            = "l" // a number, whose value is some entries
	hiddenList          = "h" // a field and a change: see [hiddenKey]
)

// Copy takes constant time. The caller must close the result.
func (a *Annex) Copy() *Annex {
	if a == nil {
		return nil
	}
	other := *a
	other.items = a.items.Copy()
	return &other
}

// Close gives back the annex's part of its pool, and leaves the disk to others. What it adds to a read stays good.
func (a *Annex) Close() {
	if a != nil {
		a.items.Hurry()
		a.items.Close()
	}
}

// Err is why it has lost its entries, if it has. The document must then be read afresh.
func (a *Annex) Err() error {
	if a == nil {
		return nil
	}
	return a.items.Err()
}

type annexedOutlook struct {
	Outlook
	annex *Annex
}

// Beside is the outlook with which to resolve the rest of the document.
func (a *Annex) Beside(outlook Outlook) Outlook {
	if a == nil {
		return outlook
	}
	return annexedOutlook{outlook, a}
}

// annex is never nil, and must not be changed.
func (s *State) annex() *Annex {
	if o, ok := s.outlook.(annexedOutlook); ok {
		return o.annex
	}
	return &noAnnex
}

var noAnnex Annex

// hasAnnexed reports whether some of an incarnation's fields are in the annex.
func (s *State) hasAnnexed(l *incarnation) bool { return s.annex().shares[l.id].fields > 0 }

// MoveToAnnex is like [State.Abridge], but moves the entries that it leaves out to the abridgement's
// annex, beside which the state must have been resolved. If there is none it starts one in the pool.
// It moves nothing unless so many fields can go, or as many entries of lost claims.
func (s *State) MoveToAnnex(was Abridgement, verdicts Verdicts, pool *spill.Pool, fewest int) ([]Entry, Abridgement) {
	a, m := was.Annex, s.newMover(was, fewest)
	if m == nil {
		return nil, was
	}
	units := m.lostIncarnations()
	fields := m.quietFields()
	units = append(units, m.lostEntries()...)
	if len(fields) < fewest && m.moved-m.movedWithFields < fewest {
		return nil, was
	}
	if a == nil {
		a = &Annex{items: pool.NewMap()}
	}
	a.shares = maps.Clone(a.shares)
	for _, f := range fields {
		a.storeField(m, f)
	}
	a.storeLost(m, units)
	kept := m.rest()
	a.unlisted += s.countListed() - Resolve(kept, s.outlook).countListed()
	return kept, Abridgement{true, was.thinned, m.relies, verdicts.falls.mark(), a, nil}
}

func (s *State) countListed() int { return len(s.gather(false).order) }

// mover chooses what goes to the annex.
type mover struct {
	abridger
	// lost says, of each of the document's transactions, whether its entries may go as those of a lost claim.
	lost []bool
	// recent has each writer's last few transactions. A rival may be on its way, so nothing is made to rely on their verdicts.
	recent []bool
	// newest has the entries of those, and of the others the latest of each sort, which a write or a read may want. They all stay.
	newest                 []bool
	moved, movedWithFields int
	latestClaims           map[Path]int // see [mover.latestClaimOn]
}

// newMover returns nil if a glance shows that too little could go.
func (s *State) newMover(was Abridgement, fewest int) *mover {
	candidates := 0
	for i := range s.entries {
		if e := &s.entries[i]; e.Guarded || e.Kind == Claim || e.Kind == Reset {
			candidates++
		}
	}
	if candidates < fewest || s.copies.ended {
		return nil
	}
	m := &mover{abridger: abridger{State: s, gone: make([]bool, len(s.entries)), relies: slices.Clone(was.relies)}, latestClaims: map[Path]int{}}
	m.findRecent(fewest / 4)
	m.chooseLost()
	m.findNewest()
	return m
}

func (m *mover) findRecent(each int) {
	m.recent = make([]bool, len(m.guards.list))
	const mostEntries = 32 // a chain of claims may have any number
	latest, entries := map[clock.WriterID][]int{}, make([]int, len(m.guards.list))
	for i := range m.entries {
		if m.entries[i].Guarded {
			entries[m.status[i].guard]++
		}
	}
	for at, g := range m.guards.list {
		if m.outlook.Committed(g.id) || entries[at] > mostEntries {
			continue
		}
		own := latest[g.id.Writer]
		i, _ := slices.BinarySearchFunc(own, g.id, func(k int, id clock.Dot) int { return m.guards.list[k].id.Compare(id) })
		own = slices.Insert(own, i, at)
		latest[g.id.Writer] = own[max(len(own)-each, 0):]
	}
	for _, own := range latest {
		for _, at := range own {
			m.recent[at] = true
		}
	}
}

func (m *mover) isRecent(i int) bool { return m.entries[i].Guarded && m.recent[m.status[i].guard] }

func (m *mover) findNewest() {
	type sort struct {
		incarnation      clock.Dot // zero for those whose creations do not stand
		writer           clock.WriterID
		class            Kind
		verdict          Verdict
		guarded, mayFall bool
	}
	last, latestClaim := map[sort]int{}, m.newestClaim()
	m.newest = make([]bool, len(m.entries))
	for i := range m.entries {
		e, st := &m.entries[i], m.status[i]
		its := sort{writer: e.Writer, class: e.Kind.class(), verdict: st.verdict, guarded: e.Guarded, mayFall: st.mayFall}
		if l := m.home(e); l != nil && l.created != nil && m.inForce(l.createdAt) {
			its.incarnation = l.id
		}
		if k, found := last[its]; !m.isRecent(i) && (!found || m.entries[k].Seq < e.Seq) {
			last[its] = i
		}
		m.newest[i] = e == latestClaim || m.isRecent(i)
	}
	for _, i := range last {
		m.newest[i] = true
	}
}

// home is the incarnation that an entry lies in, or claims. It may be nil.
func (s *State) home(e *Entry) *incarnation {
	if e.Kind == Claim {
		return s.incarnation(holderOf(e).incarnation)
	}
	return s.incarnation(e.Incarnation)
}

// move chooses some entries.
func (m *mover) move(positions ...int) {
	for _, i := range positions {
		m.gone[i] = true
		m.moved++
		m.relyOn(i)
	}
}

// rest returns the entries that stay. A fold's word that a transaction fell goes with the last of its entries.
func (m *mover) rest() (kept []Entry) {
	stays, went := make([]bool, len(m.guards.list)), make([]bool, len(m.guards.list))
	for i := range m.entries {
		e, guard := &m.entries[i], m.status[i].guard
		if e.Guarded && m.gone[i] {
			went[guard] = true
		} else if e.Guarded {
			stays[guard] = true
		}
		if m.newest[i] && m.inForce(i) && !m.isRecent(i) || e.Kind == Settle || isFarewell(e) && m.inForce(i) {
			m.relyOn(i)
		}
	}
	for at, g := range m.guards.list {
		if g.lost != 0 && went[at] && !stays[at] {
			m.gone[g.lost-1] = true
		}
	}
	for i := range m.entries {
		if !m.gone[i] {
			kept = append(kept, m.entries[i])
		}
	}
	return slices.Clip(kept)
}

// appendAnnexed adds entry i to a value of the annex, with the fold's word on its transaction.
func (m *mover) appendAnnexed(b []byte, i int) []byte {
	e := &m.entries[i]
	b = wire.AppendBool(AppendEntry(b, e), e.StandsIn)
	if e.Guarded && m.guards.list[m.status[i].guard].lost != 0 {
		return m.appendAnnexed(b, int(m.guards.list[m.status[i].guard].lost-1))
	}
	return b
}

func readAnnexed(dst []Entry, r *wire.Reader) []Entry {
	for r.Len() > 0 && r.Err() == nil {
		var e Entry
		ReadEntry(r, &e)
		e.StandsIn = r.Bool()
		dst = append(dst, e)
	}
	return dst
}

// recall is the entries that are coming back from an annex.
type recall struct {
	*Annex
	own []Entry
	// copies are of the claims above those, and of their lifetimes, and may be out of date as to what they stand in for.
	copies     []Entry
	ownsShares bool
}

// into joins them to the rest of the document.
func (r *recall) into(entries []Entry, outlook Outlook) []Entry {
	if len(r.own) == 0 {
		return entries
	}
	all := Join(nil, Join(nil, Squash(r.copies), Squash(r.own)), entries)
	if r.unlisted != 0 {
		r.unlisted -= Resolve(all, outlook).countListed() - Resolve(entries, outlook).countListed()
	}
	r.own, r.copies = nil, nil
	return all
}

// Meet returns the rest of the document, which reflects the known changes, with all
// that some new entries bear on taken out of the annex. It does not add the new ones.
func (a *Annex) Meet(entries, news []Entry, known Known, outlook Outlook) []Entry {
	if a == nil {
		return entries
	}
	r := recall{Annex: a}
	for i := range news {
		e := &news[i]
		r.field(e.Path)
		if e.Kind == Claim && e.Path != "" && outlook.Verdict(e.txn()) == Stands { // it displaces those beneath it
			r.beneath(subtreeOf(e.Path), openToClaimsList)
		}
	}
	entries = r.into(entries, outlook)
	if slices.ContainsFunc(news, func(e Entry) bool { return a.lost.areMetBy(entries, &e) || disturbs(entries, &e, known) }) {
		r.everything()
	}
	return r.into(entries, outlook)
}

func (r *recall) everything() {
	r.beneath("", fieldList)
	r.lostClaims()
}

// Consult makes s the state of the document with all that an edit needs taken out of the
// annex, and returns its entries. The state must have been resolved beside that annex, at the author's time.
func (c *Change) Consult(key string, s *State, edit Edit, by Author) []Entry {
	r := recall{Annex: s.annex()}
	if r.Annex == &noAnnex {
		return s.entries
	}
	settle := func() {
		if len(r.own) > 0 {
			grace := s.grace
			s.Resolve(r.into(s.entries, s.outlook), s.outlook).AtWith(by.Time, grace)
		}
	}
	if r.reachedBy(s, edit, by); c.parts[key] != nil { // what the batch has done to it would be missing from a trial
		r.lostClaims()
	}
	if settle(); r.lost.matterTo(s, key, edit, c.claims, by) {
		r.lostClaims()
	}
	settle()
	return s.entries
}
