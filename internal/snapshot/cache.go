package snapshot

import (
	"sync"

	"tideline/internal/epoch"
)

// cache keeps recently read parts, by hash, so that those which a fold leaves
// alone stay cached across the swap. It has two generations: when the young
// one has half of the budget, the old one is dropped. A nil cache is empty.
type cache struct {
	budget int

	mu         sync.Mutex
	young, old map[epoch.Hash]string
	youngBytes int
}

func (c *cache) get(h epoch.Hash) (string, bool) {
	if c == nil {
		return "", false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	text, ok := c.young[h]
	if !ok {
		if text, ok = c.old[h]; ok {
			c.add(h, text)
		}
	}
	return text, ok
}

func (c *cache) put(h epoch.Hash, text string) {
	if c == nil || len(text) > c.budget/2 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(h, text)
}

func (c *cache) add(h epoch.Hash, text string) {
	if c.young == nil || c.youngBytes+len(text) > c.budget/2 {
		c.young, c.old, c.youngBytes = map[epoch.Hash]string{}, c.young, 0
	}
	c.young[h] = text
	c.youngBytes += len(text)
}
