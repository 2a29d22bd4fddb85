package crdt

import (
	"cmp"
	"slices"
)

// leaf is one thing to show: a value, or the start of an object.
type leaf struct {
	path Path
	// from is the entry behind it; for a counter or an object, the latest.
	from *Entry
	text string // JSON; empty if the value is far
	far  uint32
	form form
	// beaten leaves are conflicts, and no part of the document.
	beaten bool
	// added is the increments among the text, if any.
	added amount
}

type form uint8

const (
	formValue form = iota
	formObject
	formCount  // increments alone, with no value set beneath them
	formAbsent // a claim's removal; shown only in quarantine
)

// later reports whether a beats b. Anything beats nil.
func later(a, b *Entry) bool {
	return b == nil || a != nil && cmp.Or(cmp.Compare(a.Time, b.Time), a.Dot().Compare(b.Dot())) > 0
}

// layout decides, field by field, which of some cells show and which are
// conflicts. The leaves come in path order, each object before its members.
func (s *State) layout(dst []leaf, cells []int, showAbsent bool) []leaf {
	l := layouter{s, slices.Grow(dst, len(cells)), showAbsent}
	l.members("", cells, false)
	return l.leaves
}

type layouter struct {
	*State
	leaves     []leaf
	showAbsent bool
}

// members lays out cells that all lie beneath p.
func (l *layouter) members(p Path, cells []int, beaten bool) {
	for len(cells) > 0 {
		member, n := p.toward(l.entries[cells[0]].Path), 1
		for n < len(cells) && l.entries[cells[n]].Path.within(member) {
			n++
		}
		if e := &l.entries[cells[0]]; n == 1 && e.Kind == Value && len(e.Path) == len(member) {
			l.leaves = append(l.leaves, leaf{path: member, from: e, text: e.Value, far: e.Far, beaten: beaten}) // most fields: nothing to decide
		} else {
			l.member(member, cells[:n], beaten)
		}
		cells = cells[n:]
	}
}

// member lays out the field p. It may have been given values, increments and
// members concurrently; the latest of the three shows, and increments join the
// latest value that is an integer.
func (l *layouter) member(p Path, cells []int, beaten bool) {
	var value, tally, object *Entry
	hollow := true // the object has no members
	for _, i := range cells {
		e, latest := &l.entries[i], &value
		switch {
		case e.Kind == Absent && !l.showAbsent:
			continue
		case len(e.Path) > len(p):
			latest, hollow = &object, false
		case e.Kind == Object:
			latest = &object
		case e.Kind == Tally:
			latest = &tally
		}
		if later(e, *latest) {
			*latest = e
		}
	}
	at, beneath := l.split(cells, p)
	var count leaf
	var base *Entry
	if tally != nil {
		count, base = l.count(at, tally)
	}
	winner := value
	for _, rival := range [...]*Entry{count.from, object} {
		if later(rival, winner) {
			winner = rival
		}
	}
	if tally != nil {
		count.beaten = beaten || count.from != winner
		l.leaves = append(l.leaves, count)
	}
	for _, i := range at {
		e := &l.entries[i]
		switch {
		case e == base: // shown with the increments
		case e.Kind == Value:
			l.leaves = append(l.leaves, leaf{path: p, from: e, text: e.Value, far: e.Far, beaten: beaten || e != winner})
		case e.Kind == Absent && l.showAbsent:
			l.leaves = append(l.leaves, leaf{path: p, from: e, text: "null", form: formAbsent, beaten: beaten || e != winner})
		}
	}
	if object != nil {
		beaten = beaten || object != winner
		if !beaten || hollow { // a beaten object is listed through its members
			l.leaves = append(l.leaves, leaf{path: p, from: object, text: "{}", form: formObject, beaten: beaten})
		}
		l.members(p, beneath, beaten)
	}
}

// count is the leaf for the tallies among a field's own cells, and the value
// that they are added to, if there is one.
func (l *layouter) count(cells []int, latest *Entry) (count leaf, base *Entry) {
	count = leaf{path: latest.Path, from: latest, form: formCount, added: l.remainder(cells)}
	sum := count.added
	for _, i := range cells {
		if e := &l.entries[i]; e.Kind == Value && later(e, base) {
			if n, ok := integer(e.Value); ok {
				base, sum, count.form = e, count.added.plus(oneIncrement(n)), formValue
			}
		}
	}
	if later(base, latest) {
		count.from = base
	}
	count.text = sum.String()
	return count, base
}
