package history

import "time"

// checkWatches requires that whenever two reads at a node differ, that node's
// watch named the key, or said reset, after the first of them was sent. Each
// watch is opened before any write, and is resumed whenever it breaks.
func (h *index) checkWatches() {
	type place struct {
		node int
		key  string
	}
	named, reset := map[place]time.Duration{}, map[int]time.Duration{}
	for _, n := range h.Notices {
		h.count("watch events: " + n.Type)
		if n.Type == "reset" {
			reset[n.Node] = max(reset[n.Node], n.At)
		}
		for _, key := range n.Keys {
			named[place{n.Node, key}] = max(named[place{n.Node, key}], n.At)
		}
	}
	for _, key := range h.keys {
		if h.writesOf[key][0].Phase != Load {
			continue // written only to see the watches out
		}
		last := map[int]*read{}
		for _, r := range h.readsOf[key] {
			// At first the key is absent, and so it stays until it is written.
			was, since := Doc{}, h.writesOf[key][0].Start
			if earlier := last[r.Node]; earlier != nil {
				if earlier.End > r.Start {
					continue // either of the two may have been served first
				}
				was, since = earlier.doc, max(since, earlier.Start)
			}
			last[r.Node] = r
			if reset[r.Node] >= since || Canonical(was.Value) == Canonical(r.doc.Value) && len(was.Conflicts) == len(r.doc.Conflicts) &&
				(was.Value == nil || len(was.Quarantined) == len(r.doc.Quarantined)) {
				continue
			}
			h.count("changes that a watch had to name")
			if named[place{r.Node, key}] < since {
				h.violate(NoSilentGap, "node %d's watch was silent on %s from %v on, though it went from %s to %s", r.Node, key, since, was.content(), r.doc.content())
			}
		}
	}
}
