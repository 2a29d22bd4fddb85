package crdt

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// These give a request the entries that it needs of a document with tables. Each takes the entries that are in
// no table, and returns those themselves if there are no tables. Otherwise it works in a buffer, which it may grow.

// All returns every entry.
func (a Abridgement) All(entries []Entry) []Entry {
	if a.crowd == nil {
		return entries
	}
	return a.crowd.among(new([]Entry), entries, a.crowd.appendAll)
}

// ForRead returns entries that give a reader at some time the same document, version, conflicts and quarantine as all would.
// The values that have been replaced are left out, and each counter's totals are added up. So a conflict has no Adders.
func (a Abridgement) ForRead(buffer *[]Entry, entries []Entry, outlook Outlook, now int64) []Entry {
	c := a.crowd
	if c == nil {
		return entries
	}
	if !c.standsIn(Resolve(entries, outlook).At(now)) {
		return c.among(buffer, entries, c.appendAll)
	}
	return c.among(buffer, entries, func(dst []Entry, t *table) []Entry {
		return c.appendTotals(c.appendLive(dst, t), t, 0)
	})
}

// ForEdit returns entries of which a writer's edit makes what it would of all, and which then show the same.
// The edit must be its write's only one of the document, and no edit of that write may have a condition.
//
// A patch or an increment gets the fields that it names in full, but for the others' totals of a counter that it only adds to,
// and the values that a new one could not name. Of the other fields it gets only what shows.
func (a Abridgement) ForEdit(buffer *[]Entry, entries []Entry, outlook Outlook, edit *Edit, by Author) []Entry {
	c := a.crowd
	if c == nil {
		return entries
	}
	if edit.op != Patch && edit.op != Increment || edit.Claim || edit.TTL != 0 {
		return c.among(buffer, entries, c.appendAll)
	}
	s := Resolve(entries, outlook).At(by.Time)
	if !c.standsIn(s) || s.earliestDeadline() != 0 {
		return c.among(buffer, entries, c.appendAll)
	}
	var asked askedFields
	asked.add("", edit.fields)
	asked.sort()
	mayBeValues := c.mayBeValues(entries, asked.objects)
	return c.among(buffer, entries, func(dst []Entry, t *table) []Entry {
		switch p := t.field.Path; {
		case len(s.roots) == 1 && givesAValue(edit.fields, "", p) && t.hasOnlyValues(entries) && !slices.ContainsFunc(mayBeValues, p.within):
			return c.appendRivals(dst, t, by)
		case asked.decides(p) || slices.ContainsFunc(mayBeValues, p.within):
			return c.appendAll(dst, t)
		case withinAny(p, asked.counters):
			return c.appendTotals(c.appendChosen(dst, t, nil), t, by.Writer)
		}
		return c.appendTotals(c.appendLatest(dst, t), t, 0)
	})
}

// standsIn reports whether the tables' fields are simply part of the document, given the state of its other entries.
// A delete, a deadline that has passed or a retry may make any value or total matter.
func (c *crowd) standsIn(s *State) bool {
	if !s.Exists() || s.clears || len(s.copies.settles)+len(s.removedOriginals) > 0 {
		return false
	}
	return !slices.ContainsFunc(c.fields, func(t *table) bool {
		l := s.incarnation(t.field.Incarnation)
		return l == nil || l.fate != standing || len(entriesLike(s.entries[l.lo:l.hi], &Entry{Incarnation: l.id, Kind: End})) > 0
	})
}

// mayBeValues returns those of some paths, given in order, that may show as no object. A patch then replaces all that lies beneath.
func (c *crowd) mayBeValues(entries []Entry, objects []Path) (found []Path) {
	note := func(e *Entry) {
		if _, isAsked := slices.BinarySearch(objects, e.Path); isAsked && e.Kind != Object && !slices.Contains(found, e.Path) {
			found = append(found, e.Path)
		}
	}
	for i := 0; i < len(entries) && len(objects) > 0; i++ {
		note(&entries[i])
	}
	for _, t := range c.fields {
		note(&t.field)
	}
	return found
}

// among puts what choose takes from each table in its place among the other entries.
func (c *crowd) among(buffer *[]Entry, entries []Entry, choose func([]Entry, *table) []Entry) []Entry {
	out := (*buffer)[:0]
	for _, t := range c.fields {
		before, _ := findSlot(entries, &t.field)
		out, entries = append(out, entries[:before]...), entries[before:]
		start := len(out)
		out = choose(out, t)
		for ; len(entries) > 0 && CompareField(&entries[0], &t.field) == 0; entries = entries[1:] { // its sum
			at, _ := findSlot(out[start:], &entries[0])
			out = slices.Insert(out, start+at, entries[0])
		}
	}
	*buffer = append(out, entries...)
	return *buffer
}

func (c *crowd) appendAll(dst []Entry, t *table) []Entry {
	dst = slices.Grow(c.appendChosen(dst, t, nil), len(t.totals))
	text := make([]byte, 0, 4*len(t.totals))
	ends := make([]int32, len(t.totals))
	for i := range t.totals {
		text = t.totals[i].amount().append(text)
		ends[i] = int32(len(text))
	}
	all, start := string(text), int32(0)
	for i, end := range ends {
		dst, start = append(dst, c.total(t, &t.totals[i], all[start:end])), end
	}
	return dst
}

// rows yields a table's rows in the order of their writers.
func (c *crowd) rows(t *table) func(yield func(uint16, *valueRow) bool) {
	return func(yield func(uint16, *valueRow) bool) {
		for i := 0; i < len(c.order) && len(t.values) > 0; i++ {
			if n := c.order[i]; int(n) < len(t.values) && !yield(n, &t.values[n]) {
				return
			}
		}
	}
}

func (c *crowd) dot(writer uint16, seq uint32) clock.Dot {
	return clock.Dot{Writer: c.writers[writer], Seq: clock.Seq(seq)}
}

// value has no causal context.
func (c *crowd) value(t *table, n uint16) Entry {
	e, row := t.field, &t.values[n]
	e.Kind, e.Writer, e.Seq, e.Time, e.Value = row.kind, c.writers[n], clock.Seq(row.seq), row.time, t.text[row.at:][:row.length]
	return e
}

// live yields the numbers of the writers whose values nothing has replaced, in their order. It is [State.applyContexts] for plain entries.
func (c *crowd) live(t *table) func(yield func(uint16) bool) {
	return func(yield func(uint16) bool) {
		if len(t.values) == 0 {
			return
		}
		named, isWithdrawn := make([]uint32, len(c.writers)), c.withdrawn(t)
		for _, n := range t.names {
			named[n.of] = max(named[n.of], n.seq)
		}
		for n := range t.values {
			row := &t.values[n]
			for k := 0; k < maxRivalsNamed && row.names[k] != 0 && !isWithdrawn[n]; k++ {
				named[row.namesOf[k]] = max(named[row.namesOf[k]], row.names[k])
			}
		}
		for n, row := range c.rows(t) {
			if row.seq > named[n] && !yield(n) {
				return
			}
		}
	}
}

// withdrawn says of each writer whether its own Removal has taken its value.
func (c *crowd) withdrawn(t *table) []bool {
	is := make([]bool, len(c.writers))
	for _, n := range t.names { // none is idle
		is[n.of] = is[n.of] || n.by == n.of
	}
	return is
}

func (c *crowd) appendLive(dst []Entry, t *table) []Entry {
	for n := range c.live(t) {
		dst = append(dst, c.value(t, n))
	}
	return dst
}

// appendLatest adds the latest live value and the latest live Object, which are all that a layout could show.
func (c *crowd) appendLatest(dst []Entry, t *table) []Entry {
	start := len(dst)
	for n := range c.live(t) {
		row := &t.values[n]
		switch rival := start + slices.IndexFunc(dst[start:], func(kept Entry) bool { return kept.Kind == row.kind }); {
		case rival < start:
			dst = append(dst, c.value(t, n))
		case row.time >= dst[rival].Time: // of two writers, the later wins a tie
			dst = append(slices.Delete(dst, rival, rival+1), c.value(t, n))
		}
	}
	return dst
}

func (row *totalRow) amount() amount {
	added := oneIncrement(row.sum)
	added.count = uint64(row.count)
	return added
}

func (c *crowd) total(t *table, row *totalRow, detail string) Entry {
	e := t.field
	e.Kind, e.Writer, e.Tag, e.Seq, e.Time, e.Value = Shard, c.writers[row.writer], uint64(row.tag), clock.Seq(row.seq), row.time, detail
	return e
}

// appendTotals adds one writer's totals as they are. The latest of the rest stands for them all.
func (c *crowd) appendTotals(dst []Entry, t *table, apart clock.WriterID) []Entry {
	start := len(dst)
	var others amount
	var latest Entry
	for i := range t.totals {
		row := &t.totals[i]
		if c.writers[row.writer] == apart {
			dst = append(dst, c.total(t, row, string(row.amount().append(nil))))
			continue
		}
		if others.count == 0 || row.time >= latest.Time {
			if e := c.total(t, row, ""); others.count == 0 || later(&e, &latest) {
				latest = e
			}
		}
		others = others.plus(row.amount())
	}
	if others.count == 0 {
		return dst
	}
	latest.Value = string(others.append(nil))
	at, _ := findSlot(dst[start:], &latest)
	return slices.Insert(dst, start+at, latest)
}
