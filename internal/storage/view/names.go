package view

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Introduction is the document with which a writer's first change says which
// node it belongs to. Whoever holds any of its values therefore holds this too.
func Introduction(w clock.WriterID, node string) (key string, doc []byte) {
	doc, _ = json.Marshal(introduction{node}) // a struct of strings cannot fail
	return IntroductionKey(w), doc
}

type introduction struct {
	Node string `json:"node"`
}

// IntroductionPrefix starts the key of each [Introduction].
const IntroductionPrefix = crdt.SystemPrefix + "writer/"

// IntroductionKey is that of one writer.
func IntroductionKey(w clock.WriterID) string { return IntroductionPrefix + w.String() }

// IsIntroduction reports whether a key is that of some writer's [Introduction].
func IsIntroduction(key string) bool { return strings.HasPrefix(key, IntroductionPrefix) }

// NodeOf names a writer. Increments that a fold has added into a counter's sum have no name.
func (v *View) NodeOf(w clock.WriterID) (string, error) {
	if name, ok := v.Names.get(w); ok || w == 0 {
		return name, nil
	}
	if known := v.Told.writers(); known != nil && known.Names[w] != "" {
		v.Names.put(w, known.Names[w])
		return known.Names[w], nil
	}
	entries, err := v.Entries(IntroductionKey(w))
	if err != nil {
		return "", err
	}
	return v.learnName(w, entries, v)
}

// NameIfAny is [View.NodeOf], but is empty for a writer that has no introduction.
func (v *View) NameIfAny(w clock.WriterID) (string, error) {
	name, err := v.NodeOf(w)
	if errors.As(err, new(*json.SyntaxError)) {
		return "", nil
	}
	return name, err
}

// WritersNamed lists, in order, the writers that are known to have had a name. Once in each epoch it looks at every writer, and otherwise at those beyond the cut.
func (v *View) WritersNamed(node string) []clock.WriterID {
	n, id, isWhole := v.Names, v.Snapshot.ID(), true
	var unread []clock.WriterID
	look := func(w clock.WriterID) bool {
		if _, known := n.nodes[w]; !known && !n.nameless[w] {
			unread = append(unread, w)
		}
		return true
	}
	n.mu.Lock()
	if n.readUpto != id {
		n.nameless = map[clock.WriterID]bool{} // damage may have taken an introduction, which may have come back
		maps.Keys(v.cut())(look)
	}
	v.Overlay.Advanced(look)
	n.mu.Unlock()
	slices.Sort(unread)
	nameless := slices.DeleteFunc(unread, func(w clock.WriterID) bool {
		name, err := v.NameIfAny(w)
		isWhole = isWhole && err == nil
		return name != "" || err != nil
	})
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, w := range nameless {
		n.nameless[w] = true
	}
	if isWhole {
		n.readUpto = id
	}
	return slices.Sorted(slices.Values(n.writers[node]))
}

func (v *View) learnName(w clock.WriterID, entries []crdt.Entry, outlook crdt.Outlook) (string, error) {
	var intro introduction
	if err := json.Unmarshal(crdt.Resolve(entries, outlook).JSON(), &intro); err != nil {
		return "", fmt.Errorf("name writer %s: %w", w, err)
	}
	if intro.Node != "" {
		v.Names.put(w, intro.Node)
	}
	return intro.Node, nil
}

// Names remembers which node each writer is, which never changes. One read of a hot field may name hundreds.
// Like a cut, it grows with the number of writers. Its zero value is ready for concurrent use.
type Names struct {
	mu      sync.Mutex
	nodes   map[clock.WriterID]string
	writers map[string][]clock.WriterID
	// It has every writer of the cut of readUpto, but for the nameless.
	readUpto epoch.ID
	nameless map[clock.WriterID]bool
}

func (n *Names) get(w clock.WriterID) (node string, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	node, ok = n.nodes[w]
	return node, ok
}

func (n *Names) put(w clock.WriterID, node string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.nodes == nil {
		n.nodes, n.writers = map[clock.WriterID]string{}, map[string][]clock.WriterID{}
	}
	if _, known := n.nodes[w]; !known {
		n.nodes[w], n.writers[node] = node, append(n.writers[node], w)
	}
}
