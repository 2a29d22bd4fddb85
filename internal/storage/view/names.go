package view

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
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
	entries, err := v.Entries(IntroductionKey(w))
	if err != nil {
		return "", err
	}
	return v.learnName(w, entries, v)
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

// maxNames bounds [Names], which starts again from nothing when it is full.
const maxNames = 1 << 14

// Names remembers which node each writer is, which never changes. One read of a
// hot field may name hundreds. Its zero value is ready for concurrent use.
type Names struct {
	mu    sync.Mutex
	nodes map[clock.WriterID]string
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
	if n.nodes == nil || len(n.nodes) == maxNames {
		n.nodes = map[clock.WriterID]string{}
	}
	n.nodes[w] = node
}
