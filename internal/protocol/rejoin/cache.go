package rejoin

import (
	"time"

	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/protocol/transfer"
)

// entryCostBytes is charged on top of each piece, so that tiny ones count.
const entryCostBytes = 256

type cacheKey struct {
	id    epoch.ID
	piece transfer.Piece
}

// cache holds differences that this node has made or verified. The oldest go first,
// but one that has been read since it was queued gets a second chance: a large piece
// is read again for each of its blocks.
type cache struct {
	entries map[cacheKey]*cacheEntry
	order   []*cacheEntry
	bytes   int
}

type cacheEntry struct {
	key      cacheKey
	blob     transfer.Blob
	queuedAt time.Time
	read     bool
}

func (c *cache) get(key cacheKey) (transfer.Blob, bool) {
	e := c.entries[key]
	if e == nil {
		return transfer.Blob{}, false
	}
	e.read = true
	return e.blob, true
}

// put keeps the newest piece whatever its size: it is about to be asked for.
func (c *cache) put(key cacheKey, blob transfer.Blob, now time.Time) {
	if c.entries[key] != nil {
		return
	}
	if c.entries == nil {
		c.entries = map[cacheKey]*cacheEntry{}
	}
	c.bytes += len(blob.Body) + entryCostBytes
	for c.bytes > maxCacheBytes && len(c.order) > 0 {
		c.evict(now)
	}
	c.entries[key] = &cacheEntry{key: key, blob: blob, queuedAt: now}
	c.order = append(c.order, c.entries[key])
}

func (c *cache) expire(now time.Time) {
	for len(c.order) > 0 && now.Sub(c.order[0].queuedAt) > cacheLife {
		c.evict(now)
	}
}

func (c *cache) evict(now time.Time) {
	e := c.order[0]
	c.order[0] = nil
	c.order = c.order[1:]
	if e.read {
		e.read = false
		e.queuedAt = now
		c.order = append(c.order, e)
		return
	}
	c.bytes -= len(e.blob.Body) + entryCostBytes
	delete(c.entries, e.key)
}
