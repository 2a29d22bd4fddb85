package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// Spend records that a change has taken some writes back as spent. A view that holds it must be as if they had never been made.
// It returns a [*Violation] unless they created and deleted every document that they touch, and no other write found one of those.
func (h *History) Spend(by clock.Dot, ids []clock.Dot) error {
	isSpent := func(e *edit) bool { return slices.Contains(ids, e.write.ID) }
	for _, w := range h.writes {
		if w.retracted || !slices.Contains(ids, w.ID) {
			continue
		}
		w.spentBy = append(w.spentBy, by)
		for _, e := range w.edits {
			// The depot's next word on a document that it leaves must be spent, and so must its last on one that it finds.
			own := slices.DeleteFunc(slices.Clone(h.edits[e.Key]), func(o *edit) bool {
				return o.write.retracted || o.write.ID.Writer != by.Writer || !isSpent(o) && o.saysNothing(h.edits[e.Key][:o.index])
			})
			at := slices.Index(own, e)
			created := !e.existed || at > 0 && isSpent(own[at-1]) && !own[at-1].deletes()
			deleted := e.deletes() || at+1 < len(own) && isSpent(own[at+1]) && own[at+1].existed
			if !w.isClaim() || !created || !deleted {
				return &Violation{Rule: SpentIsOver, Key: e.Key, Detail: fmt.Sprintf("%v is taken back by %s", e, by)}
			}
		}
	}
	return nil
}

// saysNothing reports whether an edit has no condition of its own, and at most removes fields that its document never had.
func (e *edit) saysNothing(earlier []*edit) bool {
	wroteThere := func(o *edit) bool {
		return e.holds(o) && !slices.ContainsFunc(o.endedBy, e.saw) && slices.ContainsFunc(o.values, func(v *value) bool { return overlapsAny(e.named, v.path) })
	}
	onlyRemoves := e.Op == Patch && !slices.ContainsFunc(e.named, func(p path) bool { return !slices.Contains(e.removals, p) || strings.Count(string(p), "/") > 2 })
	return onlyRemoves && e.TTL == 0 && e.existed && e.foundDeadline == 0 && !e.Conditional && !slices.ContainsFunc(earlier, wroteThere)
}
