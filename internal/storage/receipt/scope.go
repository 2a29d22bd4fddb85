package receipt

import (
	"bytes"
	"slices"
)

// Scope is a set of idempotency keys that can be handed to another node. It ends each of their hashes.
// A few other keys end the same way by chance, and to hand those over too does no harm.
type Scope [3]byte

// ScopeOf returns the scope of a name, which must not be empty.
func ScopeOf(name string) Scope {
	key := KeyOf(name)
	return Scope(key[:])
}

// KeyOf hashes an idempotency key within the scope.
func (s Scope) KeyOf(key string) Key {
	hash := KeyOf(key)
	if key != "" {
		copy(hash[len(hash)-len(s):], s[:])
	}
	return hash
}

func (s Scope) has(key Key) bool { return Scope(key[len(key)-len(s):]) == s }

// Within returns the unexpired receipts of a scope, in order of key. It reads the whole book.
func (b *Book) Within(s Scope) []Receipt { return b.where(s.has) }

// All is [Book.Within], for every key.
func (b *Book) All() []Receipt { return b.where(func(Key) bool { return true }) }

func (b *Book) where(wanted func(Key) bool) (found []Receipt) {
	b.mu.Lock()
	defer b.mu.Unlock()
	addAll := func(receipts map[Key]Outcome) {
		for key, out := range receipts {
			if wanted(key) {
				found = append(found, Receipt{key, out})
			}
		}
	}
	addAll(b.open)
	for _, p := range slices.Backward(b.pages) {
		addAll(p.unsaved)
		if p.saved == nil || b.expired(p) {
			continue
		}
		for i := range p.saved.rows {
			if row := &p.saved.rows[i]; wanted(row.key) {
				found = append(found, Receipt{row.key, p.saved.outcome(row)})
			}
		}
	}
	slices.SortStableFunc(found, func(a, b Receipt) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return slices.CompactFunc(found, func(a, b Receipt) bool { return a.Key == b.Key }) // which keeps the newest
}
