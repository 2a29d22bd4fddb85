package crdt

import (
	"maps"
	"slices"
)

// Combination makes several patches and increments of one document into one edit. Each edit
// resolves the whole document, so a batch of small edits to a wide one would cost their product.
type Combination struct {
	claim, onVersion bool
	parts            []Edit
	fields           combined
}

// combined is an object's members, by name.
type combined map[string]*combinedField

type combinedField struct {
	field
	within combined
}

// Add takes the next edit, if the combination then does just what the edits would do in turn.
// The caller must know that its condition, if it has one, holds after the earlier edits.
func (c *Combination) Add(e Edit) bool {
	// An empty object is claimed whole, and would not be once another edit had given it members.
	suits := (e.op == Patch || e.op == Increment) && e.TTL == 0 && (!e.Claim || !hasEmptyObject(e.fields))
	if !suits || c.fields != nil && (e.Claim != c.claim || !c.fields.admits(e.fields)) {
		return false
	}
	if c.fields == nil {
		c.claim, c.fields = e.Claim, combined{}
	}
	c.onVersion = c.onVersion || !e.AnyVersion
	c.fields.add(e.fields)
	c.parts = append(c.parts, e)
	return true
}

// Edit returns the one edit that stands for all that were added.
func (c *Combination) Edit() Edit {
	return Edit{op: Patch, Claim: c.claim, AnyVersion: !c.onVersion, fields: c.fields.sorted(), parts: c.parts}
}

// Combined notes the number of an edit that an earlier one has made. The write's record must span it, or a batch would pass for a single edit.
func (c *Change) Combined(by Author) { c.rec.last = by.Seq }

func hasEmptyObject(fields []field) bool {
	return len(fields) == 0 || slices.ContainsFunc(fields, func(f field) bool { return f.form == formObject && hasEmptyObject(f.members) })
}

func (c combined) admits(fields []field) bool {
	return !slices.ContainsFunc(fields, func(f field) bool {
		earlier := c[f.name]
		if earlier == nil {
			return false
		}
		// No one edit can clear a field and then fill it, and an increment may have to be refused.
		overflows := !earlier.added.plus(f.added).fitsInt64()
		// A value that is set and then removed still beats its rivals, and still races a delete. A removal alone may write nothing.
		undoes := earlier.form == formValue && f.form == formAbsent
		differs := (earlier.form == formObject) != (f.form == formObject) || (earlier.form == formCount) != (f.form == formCount)
		return differs || overflows || undoes || !earlier.within.admits(f.members)
	})
}

func (c combined) add(fields []field) {
	for _, f := range fields {
		earlier := c[f.name]
		switch {
		case earlier == nil || f.form != formObject && f.form != formCount:
			earlier = &combinedField{field: f}
			c[f.name] = earlier
		case f.form == formCount:
			earlier.added = earlier.added.plus(f.added)
		}
		if len(f.members) > 0 && earlier.within == nil {
			earlier.within = combined{}
		}
		earlier.within.add(f.members)
	}
}

func (c combined) sorted() []field {
	fields := make([]field, 0, len(c))
	for _, name := range slices.Sorted(maps.Keys(c)) {
		f := c[name].field
		f.members = c[name].within.sorted()
		fields = append(fields, f)
	}
	return fields
}
