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

// hotPatches is what is known of the patches of one Hot key.
type hotPatches struct {
	clients []string
	byValue map[any]patchID
	writes  map[patchID]*write
	// A writer's reads before and after a patch bound what that had seen.
	before, after map[patchID]Doc
}

func (h *index) hotPatches(key string) *hotPatches {
	hot := &hotPatches{byValue: map[any]patchID{}, writes: map[patchID]*write{}, before: map[patchID]Doc{}, after: map[patchID]Doc{}}
	readsBy := map[string][]*read{}
	for _, r := range h.readsOf[key] {
		readsBy[r.Client] = append(readsBy[r.Client], r)
	}
	for _, w := range h.writesOf[key] {
		if len(w.edits) == 0 || w.edits[0].Op != "patch" {
			continue
		}
		id, reads := Doc{Value: w.edits[0].Doc}.latest(w.Client), readsBy[w.Client]
		hot.byValue[id.value()] = id
		hot.writes[id] = w
		if !slices.Contains(hot.clients, w.Client) {
			hot.clients = append(hot.clients, w.Client)
		}
		if i := slices.IndexFunc(reads, func(r *read) bool { return r.follows(w) }); i >= 0 {
			hot.after[id] = reads[i].doc
			if i > 0 && reads[i-1].End <= w.Start {
				hot.before[id] = reads[i-1].doc
			}
		}
	}
	return hot
}

// seen reports whether d holds another patch whose bound includes p.
func (hot *hotPatches) seen(d Doc, bounds map[patchID]Doc, p patchID, ifUnknown bool) bool {
	return slices.ContainsFunc(hot.clients, func(client string) bool {
		other := d.latest(client)
		if other.n == 0 || client == p.client {
			return other.n > p.n
		}
		bound, known := bounds[other]
		return known && bound.latest(p.client).n >= p.n || !known && ifUnknown
	})
}

// missing returns each client's last patch that d holds, but has neither as a
// value nor as a conflict, although no other patch can have seen it.
func (hot *hotPatches) missing(d Doc) (patches []patchID) {
	for _, client := range hot.clients {
		p := d.latest(client)
		if hot.writes[p] != nil && !slices.Contains(d.values(), p.value()) && !hot.seen(d, hot.after, p, true) {
			patches = append(patches, p)
		}
	}
	return patches
}

// namesSuperseded reports whether a read gives the id under which that value of "v" was listed as superseded.
func (h *index) namesSuperseded(d Doc, v any) bool {
	isIt := func(e Entry) bool { return e.Value["v"] == v && slices.Contains(d.Quarantined, e.ID) }
	return len(d.Quarantined) > 0 && slices.ContainsFunc(h.exchanges, func(x *exchange) bool {
		return x.superseded && slices.ContainsFunc(x.answer.Entries, isIt)
	})
}

// checkHotIsKept requires that some node lists each value that a Hot key has ended without.
func (r race) checkHotIsKept() {
	hot := r.hotPatches(r.key)
	for _, p := range hot.missing(r.doc) {
		if !slices.Contains(r.beaten("v"), p.value()) && !r.listMayBeLost(hot.writes[p]) {
			r.fail(SupersededKept, "a value is gone, though no write saw it", p.value())
		}
	}
}

// checkHot holds each read of a Hot key to the patches that the same read says it holds.
func (h *index) checkHot(key string) {
	hot := h.hotPatches(key)
	for _, r := range h.readsOf[key] {
		if len(r.doc.Conflicts) > min(1, len(r.doc.Conflicts["/v"])) {
			h.violate(NoNeedlessHoldback, "only v was contested in %s, yet a read shows %s: %v", key, r.doc.content(), r)
		}
		values := r.doc.values()
		text, _ := values[0].(string)
		winner := hot.writes[hot.byValue[text]]
		for _, client := range hot.clients {
			switch w := hot.writes[r.doc.latest(client)]; {
			case w == nil:
			case values[0] == nil:
				h.violate(NothingLost, "%s has no v, though it holds %v: %v", key, w, r)
			case winner != nil && h.surelyEarlier(winner, w):
				h.violate(LaterShows, "%s shows %v, though it holds the later %v: %v", key, values[0], w, r)
			}
		}
		for _, p := range hot.missing(r.doc) {
			if r.follows(hot.writes[p]) && !h.namesSuperseded(r.doc, p.value()) {
				h.violate(ReadYourWrites, "%v is gone from %s at its own node, though no write saw it: %v", p.value(), r.doc.content(), r)
			}
		}
		for i, v := range values {
			text, _ := v.(string)
			switch p, sent := hot.byValue[text]; {
			case v == nil:
			case !sent || p.n > r.doc.latest(p.client).n || slices.Index(values, any(text)) != i:
				h.violate(NothingInvented, "%v shows twice, or without the rest of its write, in %s: %v", v, r.doc.content(), r)
			case !hot.seen(r.doc, hot.before, p, false):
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
