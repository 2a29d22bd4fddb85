package history

import (
	"fmt"
	"slices"
)

// A patchID names one patch of a Hot key.
type patchID struct {
	client string
	n      int64
}

func (p patchID) value() any { return fmt.Sprint(p.client, "/", p.n) }

// latest returns the last of the client's patches that d holds.
func (d Doc) latest(client string) patchID {
	return patchID{client, integer(object(d.Value[client])["n"])}
}

// values returns what the field "v" shows, and then its conflicts.
func (d Doc) values() []any {
	all := []any{d.Value["v"]}
	for _, c := range d.Conflicts["/v"] {
		all = append(all, c.Value)
	}
	return all
}

// checkHot holds each read of a Hot key to the patches that the same read says it holds.
// A writer's reads before and after a patch bound what that had seen.
func (h *index) checkHot(key string) {
	var clients []string
	patches := map[any]patchID{} // by value
	before, after := map[patchID]Doc{}, map[patchID]Doc{}
	readsBy := map[string][]*read{}
	for _, r := range h.readsOf[key] {
		readsBy[r.Client] = append(readsBy[r.Client], r)
	}
	for _, w := range h.writesOf[key] {
		if len(w.edits) == 0 || w.edits[0].Op != "patch" {
			continue
		}
		id, reads := Doc{Value: w.edits[0].Doc}.latest(w.Client), readsBy[w.Client]
		patches[id.value()] = id
		if !slices.Contains(clients, w.Client) {
			clients = append(clients, w.Client)
		}
		if i := slices.IndexFunc(reads, func(r *read) bool { return r.follows(w) }); i >= 0 {
			after[id] = reads[i].doc
			if i > 0 && reads[i-1].End <= w.Start {
				before[id] = reads[i-1].doc
			}
		}
	}
	for _, r := range h.readsOf[key] {
		if len(r.doc.Quarantined) > 0 || len(r.doc.Conflicts) > min(1, len(r.doc.Conflicts["/v"])) {
			h.violate(NoNeedlessHoldback, "only v was contested in %s, yet a read shows %s: %v", key, r.doc.content(), r)
		}
		// sawBy reports whether r holds another patch whose bound includes p.
		sawBy := func(bounds map[patchID]Doc, p patchID, ifUnknown bool) bool {
			return slices.ContainsFunc(clients, func(client string) bool {
				other := r.doc.latest(client)
				if other.n == 0 || client == p.client {
					return other.n > p.n
				}
				bound, known := bounds[other]
				return known && bound.latest(p.client).n >= p.n || !known && ifUnknown
			})
		}
		values := r.doc.values()
		for _, client := range clients {
			p := r.doc.latest(client)
			if p.n > 0 && (values[0] == nil || !slices.Contains(values, p.value()) && !sawBy(after, p, true)) {
				h.violate(NothingLost, "%v is gone from %s, though no write saw it: %v", p.value(), r.doc.content(), r)
			}
		}
		for i, v := range values {
			text, _ := v.(string)
			switch p, sent := patches[text]; {
			case v == nil:
			case !sent || p.n > r.doc.latest(p.client).n || slices.Index(values, any(text)) != i:
				h.violate(NothingInvented, "%v shows twice, or without the rest of its write, in %s: %v", v, r.doc.content(), r)
			case !sawBy(before, p, false):
				if i > 0 {
					h.count("conflicts read on a crowded field")
				}
			case i > 0:
				h.count("replaced values that lingered as conflicts")
			case r.Phase != Load:
				h.violate(NothingLost, "%s ends on a value that had been replaced: %v", r.doc.content(), r)
			}
		}
	}
}
