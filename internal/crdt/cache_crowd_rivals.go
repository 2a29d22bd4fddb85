package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// A new value names only a few of a crowded field's, so its editor need not see the rest: see [editor.nameRivals]. It is given
//
//   - the writer's own value and Removal, and the values and Removals of the writers which that value names;
//   - every value and Removal that is not older than the edit, and the latest few values that are live;
//   - for each value given, its writer's Removal, the Removals that name it, and one value that does, if there is any.
//
// These are the field's own entries. The last point gives each value the wear that it has in the whole field.

// givesAValue reports whether an edit sets the field at p to a scalar or an array.
func givesAValue(fields []field, parent, p Path) bool {
	member := parent.toward(p)
	i := slices.IndexFunc(fields, func(f field) bool { return f.name == member.name() })
	switch {
	case i < 0:
		return false
	case member != p:
		return fields[i].form == formObject && givesAValue(fields[i].members, member, p)
	}
	return fields[i].form == formValue && fields[i].added.count == 0
}

// hasOnlyValues reports whether a table is no counter and no object, given its document's other entries.
func (t *table) hasOnlyValues(entries []Entry) bool {
	isObject := func(row valueRow) bool { return row.kind == Object }
	return len(t.totals) == 0 && len(fieldIn(entries, t.field.Incarnation, t.field.Path)) == 0 && !slices.ContainsFunc(t.values, isObject)
}

// choice says which of a writer's entries in a table are wanted.
type choice struct{ value, removal bool }

// rivalry chooses among a table's rows.
type rivalry struct {
	*table
	chosen []choice
	// namer has, for each value that another names, one more than the number of such a writer. It is never the edit's own writer.
	namer []int32
}

func (c *crowd) appendRivals(dst []Entry, t *table, by Author) []Entry {
	r, own := rivalry{table: t, chosen: make([]choice, len(c.writers))}, slices.Index(c.writers, by.Writer)
	r.findNamers(own, c.withdrawn(t))
	if own >= 0 && own < len(t.values) {
		r.choose(uint16(own))
		for k := 0; k < maxRivalsNamed && t.values[own].names[k] != 0; k++ {
			r.choose(t.values[own].namesOf[k])
		}
	}
	for n := range t.values {
		row := &t.values[n]
		if row.seq != 0 && row.time >= by.Time {
			r.choose(uint16(n))
		}
		r.chosen[n].removal = r.chosen[n].removal || row.removalTime >= by.Time
	}
	for _, n := range c.latestLive(t, by) {
		r.choose(n)
	}
	for _, n := range t.names {
		r.chosen[n.by].removal = r.chosen[n.by].removal || r.chosen[n.of].value
	}
	return c.appendChosen(dst, t, r.chosen)
}

// findNamers prefers a value whose names count, and then the latest, which is the likeliest to need no namer itself.
func (r *rivalry) findNamers(own int, isWithdrawn []bool) {
	r.namer = make([]int32, len(r.chosen))
	for n := range r.values {
		row := &r.values[n]
		for k := 0; k < maxRivalsNamed && row.names[k] != 0 && n != own; k++ {
			of := row.namesOf[k]
			if int(of) >= len(r.values) || row.names[k] < r.values[of].seq {
				continue
			}
			if known := r.namer[of] - 1; known < 0 || !isWithdrawn[n] && (isWithdrawn[known] || row.time > r.values[known].time) {
				r.namer[of] = int32(n) + 1
			}
		}
	}
}

// choose takes a writer's entries, and then those of its namer, and so on.
func (r *rivalry) choose(writer uint16) {
	for n := int32(writer); n >= 0 && !r.chosen[n].value; n = r.namer[n] - 1 {
		r.chosen[n] = choice{value: true, removal: true}
	}
}

// latestLive returns the other writers of as many live values as an edit could name, of those that are older than it.
func (c *crowd) latestLive(t *table, by Author) []uint16 {
	latest := make([]uint16, 0, maxRivalsNamed+1)
	for n := range c.live(t) { // in the order of the writers, so the later of two wins a tie
		time := t.values[n].time
		if time >= by.Time || c.writers[n] == by.Writer {
			continue
		}
		at := len(latest)
		for at > 0 && t.values[latest[at-1]].time <= time {
			at--
		}
		if at < maxRivalsNamed {
			latest = slices.Insert(latest, at, n)
			latest = latest[:min(len(latest), maxRivalsNamed)]
		}
	}
	return latest
}

// appendChosen adds some of a table's values, and then some of its Removals. It adds them all if the choice is nil.
func (c *crowd) appendChosen(dst []Entry, t *table, chosen []choice) []Entry {
	var dots []clock.Dot
	if chosen == nil {
		dots = make([]clock.Dot, 0, maxRivalsNamed*len(t.values)+len(t.names))
	}
	since := func(start int) []clock.Dot {
		if start == len(dots) {
			return nil
		}
		return dots[start:len(dots):len(dots)]
	}
	for n, row := range c.rows(t) {
		if row.seq == 0 || chosen != nil && !chosen[n].value {
			continue
		}
		start := len(dots)
		for k := 0; k < maxRivalsNamed && row.names[k] != 0; k++ {
			dots = append(dots, c.dot(row.namesOf[k], row.names[k]))
		}
		dst = append(dst, c.value(t, n))
		dst[len(dst)-1].CausalContext = since(start)
	}
	names := t.names
	for n, row := range c.rows(t) {
		start, isChosen := len(dots), row.removes && (chosen == nil || chosen[n].removal)
		for ; len(names) > 0 && names[0].by == n; names = names[1:] {
			if isChosen {
				dots = append(dots, c.dot(names[0].of, names[0].seq))
			}
		}
		if isChosen {
			e := t.field
			e.Kind, e.Writer, e.Seq, e.Time, e.CausalContext = Removal, c.writers[n], clock.Seq(row.removalSeq), row.removalTime, since(start)
			dst = append(dst, e)
		}
	}
	return dst
}
