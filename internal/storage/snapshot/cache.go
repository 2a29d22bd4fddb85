package snapshot

import "sync"

// cache keeps recently read records and cells, by place, so that those which a fold leaves
// alone stay cached across the swap. It has two generations: when the young
// one has half of the budget, the old one is dropped.
type cache struct {
	budget int

	mu         sync.Mutex
	young, old map[place]string
	youngBytes int
}

func (c *cache) get(at place) (string, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	text, ok := c.young[at]
	if !ok {
		text, ok = c.old[at]
		if ok {
			c.add(at, text)
		}
	}
	return text, ok
}

func (c *cache) put(at place, text string) {
	if len(text) > c.budget/2 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.add(at, text)
}

func (c *cache) add(at place, text string) {
	if c.young == nil || c.youngBytes+len(text) > c.budget/2 {
		c.old = c.young
		c.young, c.youngBytes = map[place]string{}, 0
	}
	c.young[at] = text
	c.youngBytes += len(text)
}
