package model

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// writeSet is a set of writes, by index.
type writeSet struct{ bits big.Int }

func (s *writeSet) has(w *write) bool { return s.bits.Bit(w.index) == 1 }
func (s *writeSet) add(w *write)      { s.bits.SetBit(&s.bits, w.index, 1) }

// addCommon adds the writes that are in both a and b.
func (s *writeSet) addCommon(a, b *writeSet) { s.bits.Or(&s.bits, new(big.Int).And(&a.bits, &b.bits)) }

func (s *writeSet) meets(o *writeSet) bool {
	a, b := s.bits.Bits(), o.bits.Bits()
	for i := range min(len(a), len(b)) {
		if a[i]&b[i] != 0 {
			return true
		}
	}
	return false
}

func (s *writeSet) within(o *writeSet) bool {
	a, b := s.bits.Bits(), o.bits.Bits() // neither ends with a zero
	for i := range a {
		if i == len(b) || a[i]&^b[i] != 0 {
			return false
		}
	}
	return true
}

// write is a [Write], with what follows from the history before it.
type write struct {
	Write
	index     int
	changes   []string // as entries spell them
	edits     []*edit
	retracted bool
	spentBy   []clock.Dot // the changes that take it back
	held      *writeSet   // by its depot, when it was made
	// needs are the writes that it may have to wait for: those to its keys that its
	// depot held, and those that they need in turn.
	needs writeSet
	// finalIn is the earliest epoch in which a view showed its outcome to be final,
	// or zero. That outcome was to stand, unless fellForGood.
	finalIn     uint64
	fellForGood bool
}

func (w *write) isClaim() bool {
	return slices.ContainsFunc(w.Edits, func(e Edit) bool { return e.Conditional })
}

// isWholeOrNothing reports whether the write has a condition, and edits several keys.
func (w *write) isWholeOrNothing() bool {
	return w.isClaim() && slices.ContainsFunc(w.Edits, func(e Edit) bool { return e.Key != w.Edits[0].Key })
}

// edit is an [Edit], with what its writer knew of the key.
type edit struct {
	Edit
	write *write
	index int // among the key's edits

	existed bool // the key had a document
	// before says what had become of each earlier edit of the key, at the writer's depot.
	before []outcome
	// shown and quarantined are the atoms that the writer could read. Conflicts count as shown.
	shown, quarantined map[atom]bool
	// reliedOn is the atoms of the version that its condition named, if it did.
	reliedOn []atom
	// surelyShown is those of the earlier values that it was shown, as no other write had their atoms.
	surelyShown []*value
	// found is the creations that may have made the document that it found, and
	// version is that document's, if known.
	found   []*edit
	version string

	// foundDeadline is that of the document that it found, or zero.
	foundDeadline int64
	outranksAt    int64 // just after the latest timestamp among the edits of its key that its depot held

	values []*value
	named  []path // in its body
	// atoms are those of its body, and entryAtoms those of the entry that it settles.
	atoms, entryAtoms []atom
	// changes are the paths that it writes or removes, and removals the latter alone.
	// It may also write the paths in mayChange.
	changes, removals, mayChange []path
	// mayRestart has the counters that a retry may set to zero before it adds to them.
	mayRestart []path
	// claimed are the paths that its condition protects.
	claimed []path
	// mayClear says that it found no document, where one may have expired.
	mayClear bool
	// unreliableTime says that a wrong clock may have set its timestamp.
	unreliableTime bool
	// backers are the later edits that would have created its document by themselves.
	backers []*edit
	// endedBy are the later edits that deleted its document, or found it gone.
	endedBy []*edit
	// settledBy are the retries and discards of entries that held some of it.
	settledBy []*edit
	// settled are the values that it retries or discards.
	settled []*value
	// retriedSets are the values, other than increments, that a retry may be a copy of. A removal has no text.
	retriedSets []*value
	// broughtForward is the most by which its depot has made its deadline earlier.
	broughtForward int64
}

// value is one atom, as written by one edit.
type value struct {
	atom
	edit *edit
	// mayReplace are the later edits that wrote over it and may have known of it.
	// Those in replace were shown it, and so must replace it.
	mayReplace, replace []*edit
	// settledBy are the retries and discards of entries that listed it.
	settledBy []*edit
	// copies are later values that carry it on: those of a retry.
	copies []*value
	// twins are the other retries' copies of what it is a copy of. They are all the same write.
	twins []*value
	// listedForGoodIn is the earliest epoch in which a view had it in a final entry, or zero.
	listedForGoodIn uint64
}

// isPartOfASet reports whether an increment's atom is in a number that was set, as when a client puts back a counter that it read.
func (v *value) isPartOfASet() bool {
	return v.edit.Op == Put || v.edit.Op == Patch || v.edit.Op == Restate
}

func (e *edit) String() string {
	condition := ""
	if e.Conditional {
		condition = "conditional "
	}
	return fmt.Sprintf("#%d (%s%s %s at %s)", e.index, condition, e.Op, e.Doc+e.Entry.Doc, e.write.Before.Depot)
}

func (e *edit) time() int64   { return e.write.Before.Now }
func (e *edit) settles() bool { return e.Op == Retry || e.Op == Discard }
func (e *edit) deletes() bool { return e.Op == Delete || e.Op == Retry && e.Entry.Op == Delete }

func (e *edit) sameDepot(other *edit) bool { return e.write.Before.Depot == other.write.Before.Depot }

// sameList reports whether two edits were made under one name, on whichever disks. A list of superseded values goes by that alone.
func (e *edit) sameList(other *edit) bool { return e.depotName() == other.depotName() }

func (e *edit) depotName() string {
	name, _, _ := strings.Cut(e.write.Before.Depot, " ")
	return name
}

// ends reports whether the edit does away with the document that it found.
func (e *edit) ends() bool { return e.existed && e.deletes() }

// deletesAgain reports whether the edit is a plain delete that found another's document deleted already. It holds even if that delete loses.
func (e *edit) deletesAgain(other *edit) bool {
	return e.Op == Delete && !e.Conditional && !e.write.Before.BeforeFormat10 &&
		slices.ContainsFunc(other.endedBy, func(d *edit) bool { return d.ends() && !e.missed(d) })
}

// mayEnd reports whether the edit may do away with some document: by deleting it, by clearing
// it away once it has expired, or by settling the entry of a creation that lost.
func (e *edit) mayEnd() bool { return e.deletes() || e.settles() || e.mayClear }

// creates reports whether the edit starts a new document.
func (e *edit) creates() bool {
	return !e.deletes() && e.Op != Discard && e.Op != Restate && !e.existed
}

// needsNoCreation reports whether the edit would have created its document by itself.
func (e *edit) needsNoCreation() bool {
	hasACondition := func(part Edit) bool { return part.Key == e.Key && part.Conditional }
	return (e.Op == Patch || e.Op == Increment) && !e.write.Before.BeforeFormat10 && !slices.ContainsFunc(e.write.Edits, hasACondition)
}

// standsAlone reports whether, besides, it found no value or deadline to rely on. It then never falls with another's unconditional creation.
func (e *edit) standsAlone() bool {
	reliesOn := func(a atom) bool {
		return !a.increment && (e.Op == Patch || len(e.named) == 0 || overlapsAny(e.named, a.path))
	}
	setsItsOwn := e.Op == Increment && len(e.named) > 0 && e.TTL != 0
	return e.needsNoCreation() && (e.foundDeadline == 0 && e.TTL == 0 || setsItsOwn) && !slices.ContainsFunc(slices.Collect(maps.Keys(e.shown)), reliesOn)
}

// mayHaveFound reports whether a creation's document may have stood at e's depot.
func (e *edit) mayHaveFound(c *edit) bool {
	return !e.missed(c) || e.holds(c) && slices.ContainsFunc(c.backers, func(b *edit) bool { return !e.missed(b) })
}

// outcomeThen is what had become of another edit of the key, for all that e's writer knew.
func (e *edit) outcomeThen(other *edit) outcome {
	if other.index >= e.index {
		return outcome{}
	}
	return e.before[other.index]
}

// holds reports whether e's depot had received the other edit. It need not have been showing it.
func (e *edit) holds(other *edit) bool { return e.outcomeThen(other).held }

// saw reports whether the other edit had surely taken effect at e's depot.
func (e *edit) saw(other *edit) bool {
	then := e.outcomeThen(other)
	return then.stands() && !then.quarantined
}

// missed reports whether the other edit had surely not taken effect at e's depot.
func (e *edit) missed(other *edit) bool { return !e.outcomeThen(other).mayStand() }

func overlapsAny(paths []path, p path) bool { return slices.ContainsFunc(paths, p.overlaps) }

// overlapsClaimOf reports whether the two edits quarrel over the same key or field.
func (e *edit) overlapsClaimOf(other *edit) bool {
	return slices.ContainsFunc(e.claimed, func(p path) bool { return overlapsAny(other.claimed, p) })
}

// removes reports whether the edit leaves no value at a path. A put does so for
// every path that it leaves out, whether or not its writer knew of that path.
func (e *edit) removes(p path) bool {
	leftOut := e.Op == Put && !overlapsAny(e.named, p)
	return e.deletes() || leftOut || overlapsAny(e.removals, p)
}

// onlyRemoves reports whether the edit removes a path, and puts nothing at it, above it or beneath it.
func (e *edit) onlyRemoves(p path) bool {
	return e.removes(p) && !slices.ContainsFunc(e.named, func(n path) bool { return n.overlaps(p) && !slices.Contains(e.removals, n) })
}

// newEdit relates an edit to the key's earlier ones. Doc is the document that it found.
func (h *History) newEdit(w *write, asked Edit, before *outcomes, doc string) *edit {
	earlier, answer := h.edits[asked.Key], before.keys[asked.Key]
	e := &edit{Edit: asked, write: w, index: len(earlier), existed: doc != "", shown: map[atom]bool{}, quarantined: answer.quarantined}
	found := fields(doc)
	if e.OnVersion && !w.Before.BeforeFormat10 {
		e.reliedOn = atomsOf(found)
	}
	conflicts := answer.conflicts
	if slices.ContainsFunc(w.edits, func(d *edit) bool { return d.Key == e.Key && d.deletes() }) {
		conflicts = nil // they went with the document that its own batch deleted
	}
	for _, a := range append(atomsOf(found), conflicts...) {
		e.shown[a] = true
	}
	for _, other := range earlier {
		then := outcome{held: true} // an earlier edit of the same batch
		if other.write != w {
			then = before.of(other)
		}
		e.before = append(e.before, then)
		if then.held && other.write != w {
			w.needs.add(other.write)
			w.needs.addCommon(&other.write.needs, w.held)
		}
	}
	e.describe(found)
	e.mayClear = !e.existed && e.Op != Restate && slices.ContainsFunc(earlier, func(other *edit) bool { return e.holds(other) && other.TTL > 0 })
	if len(earlier) == 0 || earlier[len(earlier)-1].write != w {
		e.version, e.foundDeadline = answer.Version, answer.Expires
	} else if e.existed {
		e.foundDeadline = earlier[len(earlier)-1].leftDeadline()
	}
	for _, c := range earlier {
		ended := func(d *edit) bool { return e.saw(d) && !before.mayHaveClearedTooSoon(d) }
		if e.existed && c.creates() && e.mayHaveFound(c) && !slices.ContainsFunc(c.endedBy, ended) {
			e.found = append(e.found, c)
		}
	}
	for _, c := range e.found {
		if e.needsNoCreation() && !c.Conditional {
			c.backers = append(c.backers, e)
		}
	}
	if e.Op == Retry { // it gives a time to live only where that shortens no document's life
		if ttl := e.retriedTTL(earlier); ttl < 0 || !e.existed || e.foundDeadline != 0 && e.foundDeadline < e.time()+ttl {
			e.TTL = ttl
		}
	}
	e.unreliableTime = h.timeIsUnreliable(e, earlier)
	e.noteRetriedRemovals(earlier)
	e.noteRestartedCounters(earlier)
	sources := map[atom]int{}
	for _, other := range earlier {
		for _, v := range other.values {
			if e.holds(other) {
				sources[v.atom]++
				e.noteRetriedSet(v)
			}
		}
	}
	for _, other := range earlier {
		if e.holds(other) {
			e.relateTo(other, sources)
		}
	}
	e.findTwins(earlier)
	return e
}

// findTwins pairs a retry's values with those of the earlier retries of the same atoms.
func (e *edit) findTwins(earlier []*edit) {
	for _, other := range earlier {
		for i := 0; i < len(other.values) && e.Op == Retry && other.Op == Retry; i++ {
			twin := other.values[i]
			if at := slices.IndexFunc(e.values, func(v *value) bool { return v.atom == twin.atom }); at >= 0 {
				twin.twins, e.values[at].twins = append(twin.twins, e.values[at]), append(e.values[at].twins, twin)
			}
		}
	}
}

// retriedTTL is the time to live that a retry's entry must have. The entry's own word
// counts only if the write that it names neither set a deadline nor took one away.
func (e *edit) retriedTTL(earlier []*edit) int64 {
	ttl := e.Entry.TTL
	for _, other := range earlier {
		if !e.holds(other) || !e.Entry.names(other) {
			continue
		}
		switch {
		case other.TTL != 0:
			ttl = max(other.TTL, -1)
		case other.Op == Put && other.foundDeadline != 0:
			ttl = -1
		case other.Op == Delete:
			ttl = 0
		}
		// The batch's later edits lie in another entry. Its changes are listed last first.
		if w := other.write; w.changes[len(w.edits)-1-slices.Index(w.edits, other)] == e.Entry.Change {
			break
		}
	}
	return ttl
}

// describe works out the values and paths that the edit writes.
func (e *edit) describe(found map[path]string) {
	body := fields(e.Doc)
	if e.Op == Retry {
		body = fields(e.Entry.Doc)
	}
	for p := range body {
		e.named = append(e.named, p)
	}
	slices.Sort(e.named)
	e.atoms, e.entryAtoms = atomsOf(body), atomsOf(fields(e.Entry.Doc))
	switch {
	case e.deletes():
		e.changes = []path{"/"}
	case e.Op == Put:
		e.describePut(body, found)
	case e.Op == Increment || e.Op == Restate:
		e.addValues(atomsOf(body))
	case e.Op != Discard:
		e.describePatch(body, found)
	}
	if e.Conditional {
		e.claimed = e.named
	}
	if e.ends() || e.creates() || e.Conditional && (e.deletes() || e.Op == Put || e.TTL > 0) {
		e.claimed = []path{"/"}
	}
}

// describePut follows the rule that a put writes only the fields that it changes, with a condition or without.
// So what it merely repeats is no excuse for a value that a removal or a delete has taken.
func (e *edit) describePut(body, found map[path]string) {
	for _, p := range e.named {
		if found[p] != body[p] {
			e.changes = append(e.changes, p)
			e.addValues(atomsOf(map[path]string{p: body[p]}))
		}
	}
	for p := range found {
		if !overlapsAny(e.named, p) {
			e.changes = append(e.changes, p)
		}
	}
}

// describePatch follows the rule that a patch writes all that it names.
// A retry is a patch, except that it adds the increments that its entry held.
func (e *edit) describePatch(body, found map[path]string) {
	for _, p := range e.named {
		atoms := atomsOf(map[path]string{p: body[p]})
		e.addValues(atoms)
		onlyAdds := len(atoms) > 0 && atoms[0].increment
		if onlyAdds || body[p] == "{}" {
			e.mayChange = append(e.mayChange, p)
			continue
		}
		e.changes = append(e.changes, p)
		if body[p] == "null" {
			e.removals = append(e.removals, p)
		}
	}
	// A patch that makes an object of a scalar starts that object afresh.
	for p, text := range found {
		if text != "{}" && overlapsAny(e.named, p) {
			e.mayChange = append(e.mayChange, p)
		}
	}
}

func (e *edit) addValues(atoms []atom) {
	for _, a := range atoms {
		e.values = append(e.values, &value{atom: a, edit: e})
	}
}

// basis is the creations that may have made the document that the edit writes to.
func (e *edit) basis() []*edit {
	if e.creates() {
		return []*edit{e}
	}
	return e.found
}

// timeIsUnreliable allows for a write's timestamp having to pass all that it saw.
// So a wrong clock taints later writes, until an epoch agreed with right clocks holds them.
func (h *History) timeIsUnreliable(e *edit, earlier []*edit) bool {
	epochs := h.epochs[:e.write.Before.Epoch]
	if e.write.WrongClock || len(epochs) > 0 && epochs[len(epochs)-1].WrongClock {
		return true
	}
	return slices.ContainsFunc(earlier, func(other *edit) bool {
		mended := len(epochs) > 0 && epochs[len(epochs)-1].Cut.Covers(other.write.ID)
		return e.holds(other) && other.unreliableTime && !mended
	})
}

// relateTo notes what e does to an earlier edit that its depot held.
// Sources counts, for each atom, the values with it that the depot held.
func (e *edit) relateTo(other *edit, sources map[atom]int) {
	then := e.outcomeThen(other)
	endedAlready := e.deletes() && slices.ContainsFunc(other.endedBy, func(d *edit) bool { return !e.missed(d) })
	foundItGone := !e.existed && (e.creates() || e.deletes() && e.mayClear)
	if (e.ends() || foundItGone) && then.mayStand() && !then.mayWait && !then.quarantined && !endedAlready {
		other.endedBy = append(other.endedBy, e)
	}
	e.outranksAt = max(e.outranksAt, max(other.time(), other.outranksAt)+1)
	clearedIt := func(d *edit) bool { return !d.existed && e.holds(d) }
	listed := e.entryAtoms
	isListed := func(v *value) bool { return slices.Contains(listed, v.atom) }
	if e.Entry.names(other) || slices.ContainsFunc(other.values, isListed) {
		other.settledBy = append(other.settledBy, e)
	}
	for _, v := range other.values {
		if isListed(v) {
			v.settledBy = append(v.settledBy, e)
			e.settled = append(e.settled, v)
		}
		own := slices.IndexFunc(e.values, func(c *value) bool { return c.atom == v.atom })
		if own >= 0 && e.Op == Retry {
			v.copies = append(v.copies, e.values[own])
			continue
		}
		// If several writes had the atom, the writer may have been shown another's.
		mayBeAnothers := sources[v.atom] > 1 && (!e.saw(other) || e.quarantined[v.atom] || slices.ContainsFunc(v.mayReplace, e.holds) || !other.allFoundBy(e) || slices.ContainsFunc(other.endedBy, clearedIt))
		inThisBatch := func(earlier *edit) bool {
			return earlier.Key == e.Key && earlier != other && slices.Contains(earlier.atoms, v.atom)
		}
		wasOnShow := e.shown[v.atom] && !mayBeAnothers && (other.write == e.write || !slices.ContainsFunc(e.write.edits, inThisBatch))
		// If several writes had the atom, it may be another's that is in quarantine.
		replacedAlready := sources[v.atom] > 1 && !then.fell && !then.quarantined && slices.ContainsFunc(v.mayReplace, e.holds)
		mayKeep, keeps := e.keepsIncrement(v)
		if e.writesOver(v) && !keeps && !e.leavesInConflict(v) && (e.knowsOf(v) || replacedAlready) {
			v.mayReplace = append(v.mayReplace, e)
		}
		if wasOnShow && sources[v.atom] == 1 {
			e.surelyShown = append(e.surelyShown, v)
		}
		if wasOnShow && !mayKeep && overlapsAny(e.changes, v.path) {
			v.replace = append(v.replace, e)
		}
	}
}

// writesOver reports whether the edit may replace a value, if it knows of it. A put
// that leaves a field as it was may still settle the conflicts in that field.
func (e *edit) writesOver(v *value) bool {
	if e.Op == Put {
		return !slices.Contains(e.atoms, v.atom) || overlapsAny(e.changes, v.path)
	}
	return overlapsAny(e.changes, v.path) || overlapsAny(e.mayRestart, v.path) || !v.increment && overlapsAny(e.mayChange, v.path)
}

// leavesInConflict is [edit.onlyBeats], for another depot's value.
func (e *edit) leavesInConflict(v *value) bool { return !e.sameDepot(v.edit) && e.onlyBeats(v) }

// onlyBeats reports whether the edit found a value beaten, and changed nothing there, or only the members of the object that beat it.
func (e *edit) onlyBeats(v *value) bool {
	_, isBeaten := e.write.Before.Keys[e.Key].Conflicts[strings.TrimSuffix(string(v.path), "/")]
	found := fields(e.write.Before.Keys[e.Key].Doc)
	isAtOrAbove := func(p path) bool { return len(p) <= len(v.path) && p.overlaps(v.path) }
	isBeneath := func(p path) bool { return len(p) > len(v.path) && p.overlaps(v.path) }
	changed := slices.Concat(e.changes, e.mayChange)
	keepsItsForm := slices.ContainsFunc(slices.Collect(maps.Keys(found)), isBeneath) && slices.ContainsFunc(e.named, isBeneath) ||
		!overlapsAny(changed, v.path[:strings.IndexByte(string(v.path[1:]), '/')+2])
	isAlone := len(e.write.Edits) == 1 && !e.write.Before.BeforeFormat10
	return isAlone && isBeaten && e.shown[v.atom] && keepsItsForm && !slices.ContainsFunc(changed, isAtOrAbove)
}

func (e *edit) wasShown(v *value) bool { return e.shown[v.atom] }

// knowsOf reports whether the writer was shown a value, or wrote it, or held a write that replaced it.
func (e *edit) knowsOf(v *value) bool {
	if e.shown[v.atom] {
		return true
	}
	return !e.quarantined[v.atom] && (e.sameDepot(v.edit) || slices.ContainsFunc(v.mayReplace, e.holds))
}

// allFoundBy reports whether the document that e wrote to was part of the one that a later edit found.
func (e *edit) allFoundBy(later *edit) bool {
	return !slices.ContainsFunc(e.basis(), func(c *edit) bool { return !slices.Contains(later.found, c) })
}

// sameDocument reports whether e found nothing but the document that the other edit found.
func (e *edit) sameDocument(other *edit) bool {
	if !e.existed || !other.existed {
		return false
	}
	if e.version != "" && e.version == other.version {
		return true
	}
	mayNotHaveFound := func(c *edit) bool {
		mayHaveEnded := slices.ContainsFunc(c.endedBy, func(d *edit) bool { return !other.missed(d) })
		return !slices.Contains(other.found, c) || !other.saw(c) || mayHaveEnded
	}
	return len(e.found) > 0 && !slices.ContainsFunc(e.found, mayNotHaveFound)
}
