package model

import "slices"

// foundNothingNewTo reports whether e edited the document that a delete ended, though it may have been merged from other creations
// at the two depots. Both were shown one value, and the delete's depot had each of those creations, even if it was listed as lost.
func (e *edit) foundNothingNewTo(d *edit) bool {
	mayBeNew := func(c *edit) bool { return !d.holds(c) || d.outcomeThen(c).mayWait }
	return slices.ContainsFunc(e.surelyShown, func(v *value) bool { return slices.Contains(d.surelyShown, v) }) &&
		!slices.ContainsFunc(e.found, mayBeNew)
}
