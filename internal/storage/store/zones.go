package store

import (
	"context"
	"fmt"

	"github.com/tidewater-freight/tideline/internal/storage/receipt"
)

// KeysOfZone is [view.View.KeysOfZone], as a set. It waits for no judgement, so [Config.Applied] may call it.
func (s *Store) KeysOfZone(name string, limit int) (map[string]bool, error) {
	v, err := s.layers()
	if err != nil {
		return nil, err
	}
	defer v.Close()
	keys := map[string]bool{}
	for key, err := range v.KeysOfZone(context.Background(), name) {
		if err != nil {
			return nil, err
		}
		if keys[key] = true; len(keys) > limit {
			return nil, fmt.Errorf("the zone %s has over %d keys", name, limit)
		}
	}
	return keys, nil
}

// HasMade reports whether the store remembers a write with that idempotency key and that [Script.Request].
func (s *Store) HasMade(key receipt.Key, request []string) bool {
	if key == (receipt.Key{}) {
		return false
	}
	earlier, found := s.receipts.Find(key)
	w := write{key: key}
	if found {
		w.note(request...)
	}
	return found && earlier.Request == uint32(w.request)
}
