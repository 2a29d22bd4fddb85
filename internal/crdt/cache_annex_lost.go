package crdt

import (
	"encoding/binary"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// Many rules make a write name lost claims: those that its names would seem to cover, or that might
// have their turns after it. Each goes by sort, and within a sort takes the oldest, the newest or all.
// So the annex keeps samples from the ends of each sort at hand, and an edit is tried with and without them.

// NamedQuarantine is the most quarantine entries that may be asked of [State.FirstQuarantined] beside an annex.
const NamedQuarantine = 20

// keptLost is how many lost claims stay for that. Only tests change it.
var keptLost = NamedQuarantine

// lostClaims is what an annex knows of those that it holds.
type lostClaims struct {
	upto []clock.Dot // for each writer, the last of their changes
	// hasTotals says that some have increments that an epoch holds.
	hasTotals bool
	// longestLife is the latest deadline that any has accepted. An earlier one must name them: see [editor.witnessOfDeadline].
	longestLife int64
	items       uint64
	samples     map[lostSort]samples
}

// lostSort is what rules may tell lost claims apart by, besides their order. A rule that goes by anything else must add it here.
type lostSort struct {
	incarnation        clock.Dot
	path               Path
	detail             string
	writer             clock.WriterID
	kind               Kind
	committed, delayed bool
	mortal             bool // its transaction accepted a deadline
}

// lostUnit is one entry of a lost claim, or all of an incarnation that such a claim created.
type lostUnit struct {
	sort      lostSort
	positions []int // the first gives its place in the sort
}

type sample struct {
	seq     clock.Seq
	time    int64
	entries string
}

type samples struct{ first, last, latest sample }

// chooseLost finds the transactions that have fallen, and that come after those which a read names.
func (m *mover) chooseLost() {
	m.lost = make([]bool, len(m.guards.list))
	var named []*Held
	m.FirstQuarantined(keptLost, func(h *Held) { named = append(named, h) })
	if len(named) < keptLost || named[keptLost-1].Incarnation.Writer != 0 {
		return
	}
	var last []clock.Dot // its writer may yet extend it
	for i := range m.entries {
		e := &m.entries[i]
		if e.Kind == Settle && m.status[i].verdict == Waits || e.Guarded && m.status[i].verdict == Waits && m.outlook.Committed(e.Dot()) {
			return // what a read names may change, with no word of a fall
		}
		if e.Guarded {
			last = raise(last, e.txn())
		}
	}
	for at, g := range m.guards.list {
		isNamed := compareHeld(&Held{Incarnation: txnGroup(g.id), Writer: g.id.Writer}, named[keptLost-1]) <= 0
		if g.verdict == Falls && isNamed {
			m.relies = raise(m.relies, g.id)
		}
		mayBeNamed := g.settling || m.outlook.Shortened(g.id) // see [lifetime.felled]
		m.lost[at] = g.verdict == Falls && !mayBeNamed && !m.recent[at] && !isNamed && !slices.Contains(last, g.id) && (g.lost != 0) == m.outlook.Committed(g.id)
	}
}

func (m *mover) isLost(i int) bool { return m.entries[i].Guarded && m.lost[m.status[i].guard] }

func (m *mover) sortOf(i int) lostSort {
	e := &m.entries[i]
	sort := lostSort{
		incarnation: e.Incarnation, path: e.Path, writer: e.Writer, kind: e.Kind,
		committed: m.outlook.Committed(e.Dot()), delayed: m.outlook.Delayed(e.txn()),
	}
	if l := m.home(e); l != nil {
		sort.mortal = m.acceptedBy(e, l.id) != 0
	}
	if e.Kind == Claim {
		sort.detail = holdOf(e)
	} else if e.Kind == Create {
		sort.detail = e.Value
	} else if inSeries(e) {
		sort.detail = string(wire.AppendUvarint(nil, uint64(seriesOf(e).number)))
	}
	return sort
}

// lostIncarnations chooses those that lost claims created, with all that was written to them.
func (m *mover) lostIncarnations() (units []lostUnit) {
	claims := map[clock.Dot][]int{}
	for i := 0; i < len(m.entries) && m.entries[i].Incarnation == (clock.Dot{}); i++ {
		if e := &m.entries[i]; e.Kind == Claim {
			claims[holderOf(e).incarnation] = append(claims[holderOf(e).incarnation], i)
		}
	}
	mustStay := func(i int) bool {
		e := &m.entries[i]
		bindsBatches := e.Deadline() != 0 && m.inForce(i) && !lifetimeOf(e).exclusive // see [lifespan.gone]
		return bindsBatches || m.newest[i] && e.Writer != 0 || e.Kind == Settle || !m.isLost(i) && (m.status[i].mayFall || e.Kind == Claim)
	}
	for k := range m.incarnations {
		l := &m.incarnations[k]
		if l.created == nil || !m.isLost(l.createdAt) || m.hasAnnexed(l) {
			continue
		}
		unit, inForce := lostUnit{sort: m.sortOf(l.lo)}, uint16(0)
		for i := l.lo; i < l.hi; i++ {
			if unit.positions = append(unit.positions, i); m.inForce(i) {
				inForce |= 1 << m.entries[i].Kind
			}
		}
		if unit.positions = append(unit.positions, claims[l.id]...); !slices.ContainsFunc(unit.positions, mustStay) {
			unit.sort.incarnation, unit.sort.detail = clock.Dot{}, string(binary.BigEndian.AppendUint16([]byte(unit.sort.detail), inForce))
			units = append(units, unit)
			m.move(unit.positions...)
		}
	}
	return units
}

// lostEntries chooses, of the lost claims' entries in what stays, all but the last of each sort, and the first of its values.
func (m *mover) lostEntries() []lostUnit {
	units := m.thinLost(func(i int) bool { return !m.entries[i].hasLifetime() })
	// A lifetime speaks for its transaction's other entries: see [State.acceptedBy].
	stays := make([]bool, len(m.guards.list))
	for i := range m.entries {
		if m.isLost(i) && !m.gone[i] && !m.entries[i].hasLifetime() {
			stays[m.status[i].guard] = true
		}
	}
	return append(units, m.thinLost(func(i int) bool { return m.entries[i].hasLifetime() && !stays[m.status[i].guard] })...)
}

func (m *mover) thinLost(mayGo func(i int) bool) (units []lostUnit) {
	for lo := 0; lo < len(m.entries); {
		hi := fieldEnd(m.entries, lo)
		needed, last := m.namedIn(lo, hi), map[lostSort]int{}
		for i := lo; i < hi; i++ {
			e := &m.entries[i]
			if !m.isLost(i) || m.gone[i] || m.newest[i] || needed[i] || e.Kind == Create || !mayGo(i) {
				continue
			}
			sort := m.sortOf(i)
			earlier, found := last[sort]
			if found && earlier >= 0 {
				units = append(units, lostUnit{sort, []int{earlier}})
				m.move(earlier)
			}
			if last[sort] = i; !found && e.Kind.class() == Value { // see [State.firstHidden]
				last[sort] = -1
			}
		}
		lo = hi
	}
	return units
}

// namedIn has the entries of lost claims, in the field from lo to hi, that others there single out.
func (m *mover) namedIn(lo, hi int) map[int]bool {
	if !slices.ContainsFunc(m.status[lo:hi], func(st status) bool { return st.verdict == Falls }) {
		return nil
	}
	named := map[int]bool{}
	for i := lo; i < hi; i++ {
		e := &m.entries[i]
		if m.isLost(i) {
			continue
		}
		for k := 0; k < len(e.CausalContext) && e.Kind.class() == Value; k++ { // its writer's next value will name it too
			d := e.CausalContext[k]
			next, _ := m.slot(&Entry{Incarnation: e.Incarnation, Path: e.Path, Kind: Value, Writer: d.Writer, Tag: uint64(d.Seq) + 1})
			named[next-1], named[next-2] = true, true
		}
	}
	for i := lo; i < hi; i++ {
		for _, r := range readingsOf(&m.entries[i]) {
			at, found := m.slot(totalOf(&m.entries[i], r))
			named[at] = named[at] || found && m.outlook.Committed(r.Dot)
		}
	}
	if slices.ContainsFunc(m.entries[lo:hi], func(e Entry) bool { return hasPrefixes(&e) }) {
		for i := lo; i < hi; i++ {
			named[i] = named[i] || inSeries(&m.entries[i]) && m.outlook.Committed(m.entries[i].Dot())
		}
	}
	return named
}

// readingsOf lists what an entry has seen of open totals. One that an epoch holds, and the document lacks, passes for part of the sum.
func readingsOf(e *Entry) []reading {
	if e.Kind < Reset {
		return nil
	}
	return slices.DeleteFunc(sightingOf(e).open, func(r reading) bool { return r.count == 0 })
}

// hasPrefixes reports whether an entry has seen some series. Its totals that an epoch found to fall must then be at hand: see [State.placed].
func hasPrefixes(e *Entry) bool { return e.Kind >= Reset && len(sightingOf(e).prefixes) > 0 }

func totalOf(seer *Entry, r reading) *Entry {
	return &Entry{Incarnation: seer.Incarnation, Path: seer.Path, Kind: Shard, Writer: r.Writer, Tag: r.tag}
}

// note is for an entry of a lost claim that goes to the annex.
func (c *lostClaims) note(m *mover, i int) {
	if e := &m.entries[i]; !covers(c.upto, e.Dot()) {
		c.upto = raise(slices.Clone(c.upto), e.Dot())
	}
}

func (a *Annex) storeLost(m *mover, units []lostUnit) {
	c := &a.lost
	if len(units) > 0 {
		c.samples = maps.Collect(maps.All(c.samples))
	}
	for _, unit := range units {
		var b []byte
		for _, i := range unit.positions {
			if b = m.appendAnnexed(b, i); m.isLost(i) {
				c.note(m, i)
			}
			if e := &m.entries[i]; e.Kind.class() == Value && m.mayYetStand(i) {
				a.items.Set(hiddenKey(e)+dotKey(e.Dot()), "")
			}
			c.longestLife = max(c.longestLife, lifetimeOf(&m.entries[i]).deadline)
			c.hasTotals = c.hasTotals || m.entries[i].Kind == Shard && unit.sort.committed
		}
		e := &m.entries[unit.positions[0]]
		one, ownBytes := sample{e.Seq, e.Time, string(m.appendLifetimeOf(b, e))}, len(b)
		for _, i := range unit.positions {
			one.time = max(one.time, m.entries[i].Time)
		}
		all, found := c.samples[unit.sort]
		if !found || one.seq < all.first.seq {
			all.first = one
		}
		if one.seq > all.last.seq {
			all.last = one
		}
		if !found || one.time > all.latest.time {
			all.latest = one
		}
		// They would keep whole blocks in memory.
		unit.sort.path, unit.sort.detail = Path(strings.Clone(string(unit.sort.path))), strings.Clone(unit.sort.detail)
		c.samples[unit.sort], c.items = all, c.items+1
		a.items.Set(string(binary.BigEndian.AppendUint64([]byte(lostList), c.items)), one.entries[:ownBytes])
	}
}

// hiddenKey starts the keys that say which of a field's values have lost, and may yet stand. Those stay true if the values come back.
func hiddenKey(field *Entry) string {
	return string(wire.AppendString(appendDotKey([]byte(hiddenList), field.Incarnation), string(field.Path)))
}

// appendHidden adds those of one writer that come after a change, up to another. So no Removal has to take them back to spare them.
func (a *Annex) appendHidden(dots []clock.Dot, field *Entry, after clock.Dot, upto clock.Seq) []clock.Dot {
	for a.items != nil {
		rest, _, found := a.items.After(hiddenKey(field), dotKey(after))
		if !found || dotOfKey(rest).Writer != after.Writer || dotOfKey(rest).Seq > upto {
			break
		}
		after = dotOfKey(rest)
		dots = append(dots, after)
	}
	return dots
}

// areMetBy reports whether a new entry extends one of them, or may have read its increments.
func (c *lostClaims) areMetBy(entries []Entry, e *Entry) bool {
	isMissing := func(r reading) bool {
		_, found := findSlot(entries, totalOf(e, r))
		return !found && covers(c.upto, r.Dot)
	}
	return e.Guarded && covers(c.upto, e.txn()) || c.hasTotals && (hasPrefixes(e) || slices.ContainsFunc(readingsOf(e), isMissing))
}

// lostClaims takes them all back, but for those that went with their fields.
func (r *recall) lostClaims() {
	for rest, value, found := r.items.After(lostList, ""); found; rest, value, found = r.items.After(lostList, rest) {
		for _, e := range readAnnexed(nil, wire.NewReader(value)) {
			r.field(e.Path) // a field is never in both places
			r.own = append(r.own, e)
		}
		r.items.Delete(lostList + rest)
	}
	r.lost.samples, r.lost.hasTotals, r.lost.longestLife = nil, false, 0
}

// matterTo reports whether their samples change what an edit makes of the rest of the document.
func (c *lostClaims) matterTo(s *State, key string, edit Edit, claims bool, by Author) bool {
	if len(c.samples) == 0 {
		return false
	}
	if edit.TTL > 0 && by.Time+edit.TTL < c.longestLife {
		return true
	}
	try := func(entries []Entry) []Doc {
		change := NewChange(claims)
		made, _ := change.Edit(key, Resolve(entries, s.outlook).AtWith(by.Time, s.grace), edit, by) // no lost claim decides whether it is refused
		change.txn = true                                                                           // so that it says what it would wait for
		return append(change.Finish(), Doc{Key: key, Entries: made})
	}
	var sampled []Entry
	for _, all := range c.samples {
		for _, one := range slices.CompactFunc([]sample{all.first, all.last, all.latest}, func(a, b sample) bool { return a.seq == b.seq }) {
			sampled = readAnnexed(sampled, wire.NewReader(one.entries))
		}
	}
	// A sample's transaction may be named for another of its entries, where those that it stands for have no other.
	isSampled := map[clock.Dot]bool{}
	for i := range sampled {
		if e := &sampled[i]; e.Guarded {
			isSampled[e.txn()] = true
		}
	}
	rest := slices.DeleteFunc(slices.Clone(s.entries), func(e Entry) bool { return e.Guarded && isSampled[e.txn()] })
	sampled = Squash(sampled)
	differs := func(rest []Entry) bool { return !reflect.DeepEqual(try(rest), try(Join(nil, sampled, rest))) }
	// But without those entries it may be another document, in which the samples play no part.
	return differs(rest) || len(rest) < len(s.entries) && differs(s.entries)
}
