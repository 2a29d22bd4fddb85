package roster

import (
	"context"
	"fmt"
	"strings"

	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/view"
)

// A leaf is no member. The swarm keeps only its name, which its first upstream writes, so that any node can tell it from a misspelt one.
const leafPrefix = crdt.SystemPrefix + "leaf/"

// LeafIntroduction is the patch that makes a leaf known.
func LeafIntroduction(name string) (key string, doc []byte) { return leafPrefix + name, []byte("{}") }

// TouchesLeaves reports whether a span may introduce a leaf, without decoding it.
func TouchesLeaves(span crdt.Span) bool { return span.MayName(leafPrefix) }

// ReadLeaves returns the names of all that have ever linked, in order.
func ReadLeaves(ctx context.Context, v *view.View) (names []string, err error) {
	for key, err := range v.StoredKeys(ctx, leafPrefix, leafPrefix+"\xff") {
		if err != nil {
			return nil, fmt.Errorf("read the names of the leaves: %w", err)
		}
		names = append(names, strings.Clone(key[len(leafPrefix):]))
	}
	return names, nil
}

// HasLeaf reports whether a view is known to have one of them.
func HasLeaf(v *view.View, name string) bool {
	entries, _ := v.Entries(leafPrefix + name)
	return len(entries) > 0
}
