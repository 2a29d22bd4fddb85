package rejoin

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
)

const (
	maxCacheBytes = 128 << 20
	// entryCostBytes is charged on top of each body, so that tiny ones count.
	entryCostBytes = 256
	// cacheLife frees the memory once a storm is over.
	cacheLife = 2 * time.Minute
)

type cacheKey struct {
	id epoch.ID
	piece
}

// cache holds differences that this node has made or verified. The oldest go
// first: fetchers move through the ranges once, so an old one is seldom asked for.
type cache struct {
	bodies map[cacheKey][]byte
	order  []cacheEntry
	bytes  int
}

type cacheEntry struct {
	key   cacheKey
	added time.Time
}

func (c *cache) put(key cacheKey, body []byte, now time.Time) {
	if _, ok := c.bodies[key]; ok {
		return
	}
	if c.bodies == nil {
		c.bodies = make(map[cacheKey][]byte)
	}
	c.bodies[key] = body
	c.order = append(c.order, cacheEntry{key, now})
	for c.bytes += cap(body) + entryCostBytes; c.bytes > maxCacheBytes; {
		c.evict()
	}
}

func (c *cache) expire(now time.Time) {
	for len(c.order) > 0 && now.Sub(c.order[0].added) > cacheLife {
		c.evict()
	}
}

func (c *cache) evict() {
	key := c.order[0].key
	c.order = c.order[1:]
	c.bytes -= cap(c.bodies[key]) + entryCostBytes
	delete(c.bodies, key)
}
