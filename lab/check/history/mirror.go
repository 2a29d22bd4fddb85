package history

import (
	"encoding/json"
	"maps"
	"slices"
)

// IndexedField is the field that a round indexes, and Selector is the query that it asks of that index.
const (
	IndexedField = "n"
	Selector     = `{"n": {"$type": "number", "$gte": 2, "$lt": 80}}`
)

// IsSelected says, without the node's help, whether a document matches [Selector].
func IsSelected(doc []byte) bool {
	var fields map[string]any
	_ = json.Unmarshal(doc, &fields) // what is not an object matches nothing
	n, isNumber := fields[IndexedField].(float64)
	return isNumber && n >= 2 && n < 80
}

// A Mirror is one node's documents, read in three ways while nothing was being written.
type Mirror struct {
	Node int `json:"node"`
	// Copy is what a client has built up from the change feed since the round began, and Scan
	// is what a scan shows. Each has a fingerprint of every document, by key.
	Copy map[string]string `json:"copy"`
	Scan map[string]string `json:"scan"`
	// CursorsRefused counts the times that the client had to start again.
	CursorsRefused int `json:"cursors_refused"`
	// Selected is what the indexed query returned, and Wanted the keys of the scan that match it.
	Selected []string `json:"selected"`
	Wanted   []string `json:"wanted"`
	Error    string   `json:"error,omitempty"`
}

func (h *index) checkMirrors() {
	for _, m := range h.Mirrors {
		if m.Error != "" {
			h.violate(FeedMirrors, "node %d could not be read: %s", m.Node, m.Error)
			continue
		}
		for _, key := range slices.Concat(slices.Collect(maps.Keys(m.Copy)), slices.Collect(maps.Keys(m.Scan))) {
			if m.Copy[key] != m.Scan[key] {
				h.violate(FeedMirrors, "node %d's feed leaves %s as %q, and its scan shows %q", m.Node, key, m.Copy[key], m.Scan[key])
			}
		}
		if m.CursorsRefused > 0 && h.disk == nil {
			h.violate(FeedMirrors, "no disk was tampered with, yet node %d refused its own cursor %d times", m.Node, m.CursorsRefused)
		}
		if !slices.Equal(m.Selected, m.Wanted) {
			h.violate(IndexAgrees, "node %d's query returns %v, and its scan has %v", m.Node, m.Selected, m.Wanted)
		}
		for range m.Selected {
			h.count("documents found by an index")
		}
	}
}
