package snapshot

import (
	"slices"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// succeed makes d the version of old that has these entries, with the stamp now
// on whatever differs.
func (d *document) succeed(old *document, entries []crdt.Entry, unsettled bool, now uint64) {
	ages := slices.Grow(d.ages[:0], len(entries))
	*d = *old
	d.entries, d.ages = entries, ages
	d.unsettled = unsettled
	from := 0 // the first old entry that has not been matched or passed
	for start, end := 0, 0; start < len(entries); start = end {
		end = fieldEnd(entries, start)
		at, to := old.findField(from, &entries[start])
		if at != from || at == to {
			d.shaped = now
		}
		from = to

		same := to-at == end-start
		for i := start; i < end; i++ {
			a := age{now, now}
			if j, ok := old.findSlot(at, to, &entries[i]); ok && sameValue(&old.entries[j], &entries[i]) {
				a, same = old.ages[j], same && slices.Equal(old.entries[j].CausalContext, entries[i].CausalContext)
			} else {
				same = false
			}
			d.ages = append(d.ages, a)
		}
		for i := start; i < end && !same; i++ {
			d.ages[i].field = now
		}
	}
	if from < len(old.entries) {
		d.shaped = now
	}
}

// findField returns the entries, at or after from, that are in e's field.
func (d *document) findField(from int, e *crdt.Entry) (start, end int) {
	for ; from < len(d.entries); from++ {
		if c := crdt.CompareField(&d.entries[from], e); c == 0 {
			return from, fieldEnd(d.entries, from)
		} else if c > 0 {
			break
		}
	}
	return from, from
}

// findSlot looks for e's slot among the entries from start to end.
func (d *document) findSlot(start, end int, e *crdt.Entry) (int, bool) {
	for start < end {
		switch mid := (start + end) / 2; crdt.CompareSlot(&d.entries[mid], e) {
		case 0:
			return mid, true
		case -1:
			start = mid + 1
		default:
			end = mid
		}
	}
	return 0, false
}

// samePrefix counts the leading entries that two versions of one field share.
func samePrefix(a, b []crdt.Entry) int {
	for i := range min(len(a), len(b)) {
		if !sameInField(&a[i], &b[i]) {
			return i
		}
	}
	return min(len(a), len(b))
}

func sameInField(a, b *crdt.Entry) bool {
	return a.Writer == b.Writer && a.Tag == b.Tag && sameValue(a, b) && slices.Equal(a.CausalContext, b.CausalContext)
}

// sameValue reports whether two entries of one slot differ at most in their causal contexts.
func sameValue(a, b *crdt.Entry) bool {
	return a.Seq == b.Seq && a.Time == b.Time && a.Kind == b.Kind && a.Guarded == b.Guarded && a.ValuePointer == b.ValuePointer && a.Value == b.Value
}
