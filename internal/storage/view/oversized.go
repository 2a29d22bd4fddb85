package view

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Oversized knows the documents that a merge has taken past the limits. Each epoch lists
// them. Finding them as changes arrive would mean reading every document that a peer
// edits, so between two epochs the list is corrected only by what is read or written here.
//
// Its zero value is ready for concurrent use.
type Oversized struct {
	mu   sync.Mutex
	keys map[string]bool
	any  atomic.Bool
	// reading lets only one of them be read at a time, as each may need much of the node's memory.
	reading sync.Mutex
}

// Reset starts again from an epoch's list.
func (o *Oversized) Reset(keys []string) {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.keys)
	o.any.Store(false)
	for _, key := range keys {
		o.add(key)
	}
}

func (o *Oversized) add(key string) {
	if o.keys == nil {
		o.keys = map[string]bool{}
	}
	o.keys[strings.Clone(key)] = true
	o.any.Store(true)
}

// Note takes the size that a document has been found to have.
func (o *Oversized) Note(key string, size crdt.Size) {
	if o == nil || !size.Exceeds() && !o.any.Load() {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if size.Exceeds() {
		o.add(key)
		return
	}
	delete(o.keys, key)
	o.any.Store(len(o.keys) > 0)
}

func (o *Oversized) has(key string) bool {
	if o == nil || !o.any.Load() {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.keys[key]
}

// Keys lists them in order.
func (o *Oversized) Keys() []string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Sorted(maps.Keys(o.keys))
}
