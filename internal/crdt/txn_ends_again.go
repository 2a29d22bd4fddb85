package crdt

import "github.com/tidewater-freight/tideline/internal/base/clock"

// A delete ends again each of its key's documents that only undecided transactions have ended: see [editor.endAgain].
// If it is in a batch with a condition, that is for the next delete to do once more, and so n of them write n²/2 Ends.
// So once there are many, a batch rests on the earlier ones that ended most, and ends again only the rest. If one of those
// falls and its documents come back, the batch falls with it, as a claim on the key or a batch that created it would.

// manyBatches is how many undecided ones may have deleted a key before that is so. Only tests change it.
var manyBatches = 32

// endsToRestOn has the Ends that a delete may rest on, by their incarnations.
func (ed *editor) endsToRestOn() map[clock.Dot]*Entry {
	if !ed.change.claims || ed.draft.is(settles) || len(ed.incarnations) <= manyBatches/2 { // a retry that fell would not be listed
		return nil
	}
	var ends []*Entry
	ended := map[clock.Dot]int{} // by each batch
	for k := range ed.incarnations {
		l := &ed.incarnations[k]
		for end := range ed.ends(l) {
			if l.provisional && !l.cleared && end.Guarded && endingOf(end).isPlain() && !keepsOut(end) && !ed.isSettling(end.txn()) {
				ends = append(ends, end)
				ended[end.txn()]++
			}
		}
	}
	if len(ended) <= manyBatches {
		return nil
	}
	best := map[clock.Dot]*Entry{}
	for _, end := range ends {
		if other, n := best[end.Incarnation], ended[end.txn()]; n >= manyBatches/2 && (other == nil || n > ended[other.txn()]) {
			best[end.Incarnation] = end
		}
	}
	return best
}
