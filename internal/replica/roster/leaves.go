package roster

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A leaf is no member. The swarm keeps only its name, so that any node can tell it from a misspelt one, and the keys that it may write. Its upstreams write both.
const leafPrefix = crdt.SystemPrefix + "leaf/"

// Leaf is what the swarm keeps of one.
type Leaf struct {
	Name string `json:"-"`
	// Writes has prefixes, of which the empty one stands for all keys. It is nil if only release 0.4.0 has met the leaf.
	Writes []string `json:"writes"`
}

// Introduction is the patch that makes a leaf known.
func (l Leaf) Introduction() (key string, doc []byte) {
	doc, _ = json.Marshal(l) // strings cannot fail
	return leafPrefix + l.Name, doc
}

// TouchesLeaves reports whether a span may introduce a leaf, without decoding it.
func TouchesLeaves(span crdt.Span) bool { return span.MayName(leafPrefix) }

// ReadLeaves returns all that have ever linked, in order of name.
func ReadLeaves(ctx context.Context, v *view.View) (all []Leaf, err error) {
	docs := v.Reader(nil)
	for key, err := range v.StoredKeys(ctx, leafPrefix, leafPrefix+"\xff") {
		var doc []byte
		if err == nil {
			doc, err = docs.JSON(key)
		}
		if err != nil {
			return nil, fmt.Errorf("read the names of the leaves: %w", err)
		}
		l := Leaf{Name: strings.Clone(key[len(leafPrefix):])}
		_ = json.Unmarshal(doc, &l) // if it has no document yet, its prefixes are unknown
		all = append(all, l)
	}
	return all, nil
}

// HasLeaf reports whether a view is known to have one of them.
func HasLeaf(v *view.View, name string) bool {
	entries, _ := v.Entries(leafPrefix + name)
	return len(entries) > 0
}
