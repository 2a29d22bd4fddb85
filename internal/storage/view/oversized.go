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
	keys keySet
	// littered is those with many leftovers: see [crdt.ManyLeftovers]. No epoch lists them.
	littered keySet
	// reading lets only one of them be read at a time, as each may need much of the node's memory.
	reading sync.Mutex
}

// Include adds an epoch's list. A key that is not on it stays until it is read, as later changes may be the cause.
func (o *Oversized) Include(keys []string) {
	for _, key := range keys {
		o.keys.set(key, true)
	}
}

// Note takes the size that a document has been found to have.
func (o *Oversized) Note(key string, size crdt.Size) {
	if o != nil {
		o.keys.set(key, size.Exceeds())
		o.littered.set(key, size.Leftovers > crdt.ManyLeftovers)
	}
}

func (o *Oversized) has(key string) bool { return o != nil && (o.keys.has(key) || o.littered.has(key)) }

// Keys lists them in order.
func (o *Oversized) Keys() []string { return o.keys.sorted() }

// Littered lists, in order, the documents that have many leftovers.
func (o *Oversized) Littered() []string { return o.littered.sorted() }

// keySet is nearly always empty, and then takes no lock.
type keySet struct {
	mu   sync.Mutex
	keys map[string]bool
	any  atomic.Bool
}

func (s *keySet) set(key string, in bool) {
	if !in && !s.any.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keys == nil {
		s.keys = map[string]bool{}
	}
	if in {
		s.keys[strings.Clone(key)] = true
	} else {
		delete(s.keys, key)
	}
	s.any.Store(len(s.keys) > 0)
}

func (s *keySet) has(key string) bool {
	if !s.any.Load() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys[key]
}

func (s *keySet) sorted() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Sorted(maps.Keys(s.keys))
}
