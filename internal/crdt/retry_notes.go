package crdt

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// A retry's Settle has a note of each thing that it wrote, which says what that is a copy of.
// A snapshot keeps the notes for good. See retry_copies.go for what follows from them.

// note describes one copy.
type note struct {
	// path is empty if the entry had no fields, or only removed some. The copy is then the document that the retry creates, if any.
	path Path
	form form
	// time is that of the original, for a retry in bulk to go by: see retry_order.go. It is zero if it outdates nothing.
	time int64
	// origin is the change that first wrote a value, and lay the incarnation that it wrote to. A copy of a copy has the same.
	origin, lay clock.Dot
	// lost says that the original was listed as part of a transaction.
	lost bool
	// stranded is set by a fold, in a retry that has fallen: see retry_stranded.go.
	stranded bool
	// replaced is set by the fold that expires the retry's document, if the copy had gone already.
	replaced bool
	// wentWithTwin is set by the fold that drops the copy, if only a twin had been replaced or has lapsed: see retry_rings.go.
	wentWithTwin bool
	// lapsed is set by the fold that hands the copy out: see retry_copies_lapsed.go.
	lapsed bool
	// seen is the increments that the original had replaced, if it set a counter.
	seen sighting
	// spared is those of them that count all the same, if they are retried: see [State.sparedBy].
	spared []parcel
	// increments is what a note of [formCount] has in the place of those.
	increments []parcel
}

func (n *note) append(b []byte) []byte {
	b = wire.AppendVarint(append(wire.AppendString(b, string(n.path)), byte(n.form)), n.time)
	if n.form == formCount {
		return appendParcels(b, n.increments)
	}
	b = wire.AppendBool(wire.AppendBool(n.lay.Append(n.origin.Append(b)), n.lost), n.stranded)
	if b = appendSighting(append(b, n.howGone()), n.seen); !n.seen.isEmpty() {
		b = appendParcels(b, n.spared)
	}
	return b
}

// These say why a note has no copy, where its absence would not.
const goneReplaced, goneWithTwin, goneLapsed = 1, 2, 3

func (n *note) howGone() byte {
	switch {
	case n.replaced:
		return goneReplaced
	case n.wentWithTwin:
		return goneWithTwin
	case n.lapsed:
		return goneLapsed
	}
	return 0
}

func readNote(r *wire.Reader) note {
	n := note{path: Path(r.Text()), form: form(r.Byte()), time: r.Varint()}
	if n.form == formCount {
		n.increments = readParcels(r)
	} else {
		n.origin, n.lay, n.lost, n.stranded = clock.ReadDot(r), clock.ReadDot(r), r.Bool(), r.Bool()
		gone := r.Byte()
		n.replaced, n.wentWithTwin, n.lapsed, n.seen = gone == goneReplaced, gone == goneWithTwin, gone == goneLapsed, readSighting(r)
	}
	if !n.seen.isEmpty() {
		n.spared = readParcels(r)
	}
	return n
}

// handover says that a retry or discard has taken an earlier retry's copy out of quarantine.
// That copy is then gone without having been replaced, and says nothing of its twins.
type handover struct {
	retry clock.Dot
	path  Path
	// ifFallen says that it holds only for as long as that retry does not stand.
	ifFallen bool
	// increments is empty if the copy is a value.
	increments []parcel
}

func (h *handover) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendString(h.retry.Append(b), string(h.path)), h.ifFallen)
	return appendParcels(b, h.increments)
}

func readHandover(r *wire.Reader) handover {
	return handover{retry: clock.ReadDot(r), path: Path(r.Text()), ifFallen: r.Bool(), increments: readParcels(r)}
}

// notesOn returns the notes for a retry of some of an entry's leaves, which are in path order.
func (ed *editor) notesOn(h *Held, leaves []leaf) (notes []note) {
	if len(h.cells) == 0 {
		n := ed.noteOnDocument(h)
		if h.Deletes || ed.Exists() {
			n.form = formAbsent
		}
		return []note{n}
	}
	timeOf, listed, noted := ed.noteTimes(h), ed.listedIncrements(h), map[Path]bool{}
	for i := range leaves {
		l := &leaves[i]
		for above := range l.path.parents() {
			if above != "" && !noted[above] {
				noted[above] = true
				notes = append(notes, ed.noteOnObject(h, above))
			}
		}
		if l.form != formCount {
			n := ed.noteOnValue(h, l.from)
			n.form, n.time, n.spared = l.form, timeOf(l), ed.sparedBy(l.from, &n)
			notes = append(append(notes, n), ed.notesWithin(h, l, &n)...)
		}
		if l.added.count > 0 {
			n := note{path: l.path, form: formCount, increments: listed[l.path]}
			if l.form == formCount {
				n.time = timeOf(l)
			}
			notes = append(notes, n)
		}
	}
	// With only removals, nothing else would make the document that it creates a twin.
	if len(notes) > 0 && !ed.Exists() && !slices.ContainsFunc(notes, func(n note) bool { return n.form != formAbsent }) {
		notes = slices.Insert(notes, 0, ed.noteOnDocument(h))
	}
	return notes
}

// noteOnDocument names the document that a retry creates after its entry's first change.
func (s *State) noteOnDocument(h *Held) note {
	n := note{form: formObject, origin: clock.Dot{Writer: h.Writer, Seq: h.oldest}}
	if c := s.copies.byPlace[copyPlace{retry: n.origin}]; c != nil {
		n.origin = c.origin
	}
	return n
}

// noteOnValue says where one of an entry's values or removals came from.
func (s *State) noteOnValue(h *Held, e *Entry) note {
	if c := s.copies.of(e); c != nil && c.form != formCount {
		n := c.note
		n.stranded, n.replaced, n.wentWithTwin, n.lapsed = false, false, false, false
		return n
	}
	n := note{path: e.Path, origin: e.Dot(), lay: e.Incarnation}
	_, n.lost = h.txn()
	if e.Kind == Removal && s.follows(lostSetsTakeWhatTheySaw) {
		n.lay = s.placeOfRemoval(e)
	}
	if e.Kind != Shard {
		n.seen = s.seenBy(e.Dot(), n.lay, e.Path)
	}
	return n
}

// noteOnObject names an object after the entry's first change within it, which a longer entry has too.
func (s *State) noteOnObject(h *Held, p Path) note {
	lo, _ := slices.BinarySearchFunc(h.cells, p, func(c cell, p Path) int { return cmp.Compare(c.Path, p) })
	if lo == len(h.cells) || !h.cells[lo].Path.within(p) { // it lies within a leaf: see [earlierRetries.removalsWithin]
		lo--
	}
	first := h.cells[lo].Entry
	for _, c := range h.cells[lo:] {
		if !c.Path.within(p) {
			break
		}
		if c.Seq < first.Seq {
			first = c.Entry
		}
	}
	n := s.noteOnValue(h, first)
	if first.Kind == Shard { // a running total's change moves on, and its tag does not
		n.origin.Seq = clock.Seq(first.Tag)
	}
	object := note{path: p, form: formObject, origin: n.origin, lay: n.lay, lost: n.lost}
	if n.lost && first.Path == p && s.follows(lostClaimsOrderRetries) { // it may have taken the place of a counter
		object.seen = n.seen
	}
	return object
}

// seenBy is the increments that a change replaced in one field.
func (s *State) seenBy(change, incarnation clock.Dot, p Path) sighting {
	lo, hi := s.field(incarnation, p)
	return s.unite(lo, hi, func(i int) bool { return s.entries[i].Dot() == change && s.entries[i].Kind != Due })
}

// sparedBy is the increments that a set's original had seen, and that would be added to it where it lies. Those have
// lost since, or a retry has written them afresh. A copy of the set must not take them either.
// From format 11 on, a set that has itself lost spares none: it is retried with them, and they would have gone if neither had lost.
// And the copy of a copy spares just those that counted beside the first.
func (s *State) sparedBy(set *Entry, n *note) []parcel {
	first := s.copies.of(set)
	isACopy := first != nil && first.by.stands
	if n.seen.isEmpty() || n.lost && !isACopy && s.follows(lostSetsTakeWhatTheySaw) {
		return nil
	}
	spared, seen := slices.Clone(n.spared), s.seenBy(set.Dot(), set.Incarnation, set.Path)
	for i, hi := s.field(set.Incarnation, set.Path); i < hi; i++ {
		e := &s.entries[i]
		if e.Kind != Shard {
			continue
		}
		if c := s.copies.of(e); c != nil && c.by.stands && seen.leaves(e).count > 0 {
			spared = append(spared, c.increments...)
		} else if c == nil && s.status[i].verdict == Falls && seen.of(e).count > 0 {
			spared = append(spared, parcelOfTotal(e.Incarnation, readingOf(e), amount{}))
		}
	}
	atFirst := n.seenAtFirst()
	if isACopy && s.follows(lostSetsTakeWhatTheySaw) {
		cc := s.newCopiedCounter(s.copies.counters[set.Path], atFirst, spared)
		return cc.within(spared, cc.set(atFirst).without(s.takenAsAtFirst(cc, first)))
	}
	sc := scaleOf(s.outlook.Cuts(), atFirst, spared)
	return sc.within(spared, sc.set(atFirst))
}

// field returns the bounds of a field's entries, of which there may be none.
func (s *State) field(incarnation clock.Dot, p Path) (lo, hi int) {
	at := &Entry{Incarnation: incarnation, Path: p}
	if lo, _ = s.slot(at); lo == len(s.entries) || CompareField(&s.entries[lo], at) != 0 {
		return lo, lo
	}
	return lo, fieldEnd(s.entries, lo)
}

// handovers lists the copies that go when an entry is settled: its own, the twins that these hide, and those of fallen retries.
func (s *State) handovers(h *Held, notes []note) (all []handover) {
	if len(s.copies.list) == 0 {
		return nil
	}
	handed := map[*copied]bool{}
	hand := func(c *copied) {
		if !handed[c] && !c.handedOver {
			handed[c] = true
			all = append(all, handover{retry: c.by.dot, path: c.path, ifFallen: s.hasFallen(c) && !h.reaches(c)})
		}
	}
	handTwins := func(n note) {
		for _, c := range s.copies.twins[originOf(&n)] {
			if s.status[c.by.at].verdict != Waits {
				hand(c)
			}
		}
	}
	for _, n := range notes {
		if n.form != formCount {
			handTwins(n)
		}
	}
	for _, c := range h.cells {
		if c.Kind != Shard {
			handTwins(s.noteOnValue(h, c.Entry))
		}
	}
	listed := s.listedIncrements(h)
	if h.Reason == Recovered { // another depot may have listed the same, and their copies stay unless this sets the counter afresh
		maps.DeleteFunc(listed, func(p Path, _ []parcel) bool {
			return !slices.ContainsFunc(notes, func(n note) bool { return n.path == p && n.form == formValue })
		})
	}
	for _, c := range s.copies.list {
		switch parcels := listed[c.path]; {
		case c.form != formCount:
			if h.Apart == 0 && h.reaches(c) && c.at >= 0 && s.status[c.at].wear == live {
				hand(c)
				if len(h.cells) == 0 && c.path == "" {
					handTwins(c.note)
				}
			}
		case len(parcels) == 0:
		case h.reaches(c) && c.at >= 0 && s.isHeldBack(c):
			all = append(all, handover{retry: c.by.dot, path: c.path, increments: c.increments})
		case s.status[c.by.at].verdict != Waits && overlap(parcels, c.increments, s.outlook.Cuts()):
			all = append(all, handover{retry: c.by.dot, path: c.path, ifFallen: s.hasFallen(c), increments: parcels})
		}
	}
	return all
}

// reaches reports whether a Settle of the entry takes a copy away, even one that is not listed because a twin is.
func (h *Held) reaches(c *copied) bool {
	if txn, isTxn := h.txn(); isTxn {
		return c.by.dot == txn
	}
	return c.by.stands && c.by.into == h.Incarnation && c.by.dot.Writer == h.Writer && c.by.dot.Seq <= h.Seq
}
