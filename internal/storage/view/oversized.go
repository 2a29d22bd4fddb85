package view

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// maxOversized bounds the keys that [Oversized] remembers. An alarm needs only a few.
const maxOversized = 16

// Oversized remembers documents that a merge has taken past the limits. No single write can
// do that, and finding them as changes arrive would mean reading every document that a peer
// edits. So a document is noticed when it is next read or written here.
//
// Its zero value is ready for concurrent use.
type Oversized struct {
	mu   sync.Mutex
	keys map[string]bool
	any  atomic.Bool
}

// Note looks at a document, whose long values must be loaded.
func (o *Oversized) Note(key string, s *crdt.State) {
	over := s.Exceeds(crdt.MaxDocBytes)
	if o == nil || !over && !o.any.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if !over {
		delete(o.keys, key)
	} else if len(o.keys) < maxOversized {
		if o.keys == nil {
			o.keys = map[string]bool{}
		}
		o.keys[strings.Clone(key)] = true
	}
	o.any.Store(len(o.keys) > 0)
}

// Keys lists them in order.
func (o *Oversized) Keys() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Sorted(maps.Keys(o.keys))
}
