package superseded

import (
	"slices"
	"strconv"
	"strings"
)

// A list has one record for each place, but a depot may write the same value, and lose, many times. So a record stands for
// its own change and for those whose records it has replaced. The word that they have left is true of every list, edition
// and backup that has them, and takes them away wherever it meets them. Nothing else does: what is in doubt stays listed.

// maxEarlier bounds the writers that a record remembers. A copy that is older than all of them lists the value again.
const maxEarlier = 16

// follows reports whether one change is the other, or a later one of the same writer.
func follows(change, other string) bool {
	writer, seq, _ := strings.Cut(change, "-")
	otherWriter, otherSeq, _ := strings.Cut(other, "-")
	if writer != otherWriter {
		return false
	}
	n, err := strconv.ParseUint(seq, 10, 64)
	m, otherErr := strconv.ParseUint(otherSeq, 10, 64)
	return seq == otherSeq || err == nil && otherErr == nil && n > m
}

// covers reports whether this record stands for the change of another at its place. A writer's
// change has written over its earlier ones. The times must agree with that, in case a copied machine used a number twice.
func (v *Value) covers(there Value) bool {
	stands := func(change string) bool {
		return change == there.Change || follows(change, there.Change) && v.Time >= there.Time
	}
	return stands(v.Change) || slices.ContainsFunc(v.Earlier, stands)
}

// settles reports whether this says that the very value which lies at its place has left.
func (v *Value) settles(there Value) bool { return v.gone() && !there.gone() && v.covers(there) }

// join makes one record of two at the same place, and reports whether the second was news.
func join(old, v Value) (joined Value, news bool) {
	if old.covers(v) && !v.settles(old) {
		return old, false
	}
	joined, other := v, old
	if v.gone() == old.gone() && v.Time < old.Time && !v.covers(old) || v.gone() && !old.gone() && !v.settles(old) {
		joined, other = old, v
	}
	changes := slices.Concat([]string{joined.Change, other.Change}, joined.Earlier, other.Earlier)
	joined.Earlier = nil
	for i, change := range changes {
		implied := slices.Contains(changes[:i], change) ||
			slices.ContainsFunc(changes, func(later string) bool { return later != change && follows(later, change) })
		if i > 0 && !implied && len(joined.Earlier) < maxEarlier {
			joined.Earlier = append(joined.Earlier, change)
		}
	}
	return joined, true
}
