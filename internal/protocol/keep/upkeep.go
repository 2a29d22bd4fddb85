package keep

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/storage/blob"
)

// DefaultCacheBytes has room for a few of the largest blobs. The cache also never takes over a quarter of the room that the disk has for blobs.
const DefaultCacheBytes = 4 * blob.MaxBytes

const (
	// The cache is measured every trimEvery, and sooner once it has grown. A blob counts for at least leastBytes, there and in a check.
	trimEvery, leastBytes = 10 * time.Second, 32 << 10
	// Copies are checked at checkBytes a second. After each pass there is a rest of ten times as long, within these bounds.
	checkBytes, leastRest, longestRest = 8 << 20, time.Minute, 24 * time.Hour
)

// upkeep is the state of the work on the disk, beside fetches.
type upkeep struct {
	// loose is the entries that do not keep.
	loose                  map[blob.ID]*entry
	cacheGrew              bool
	trimmedAt              time.Time
	cacheBytes             int64
	changes                []change
	isChanging, isChecking bool
	unchecked              []blob.ID
	checkedBytes           int64 // of the first of those
	checkAt, passBegan     time.Time
	hasKept                bool
}

type change struct {
	*entry
	do func() error
}

func (k *Keep) setKeeps(e *entry, keeps bool) {
	if keeps {
		delete(k.loose, e.id)
	} else {
		k.loose[e.id], k.cacheGrew = e, true
		e.isLost, e.shortSince = false, time.Time{}
	}
	e.keeps = keeps
}

// change queues some work on an entry's files, which must have no fetch.
func (k *Keep) change(e *entry, do func() error) {
	k.closePart(e)
	e.changing++
	k.changes = append(k.changes, change{e, do})
}

func (k *Keep) tendDisk() {
	now := k.host.Now()
	if since := now.Sub(k.trimmedAt); !k.isChanging && (since > trimEvery || k.cacheGrew && since > time.Second) {
		k.trimmedAt, k.cacheGrew = now, false
		maps.DeleteFunc(k.offers, func(_ string, o offer) bool { return now.Sub(o.at) > offerLasts })
		k.measure()
	}
	if !k.isChanging && len(k.changes) > 0 {
		k.makeChanges()
	}
	if copies, _ := k.cfg.Folder.Count(); copies > 0 && !k.isChecking && !now.Before(k.checkAt) && !k.cfg.IsBusy() {
		k.check()
	}
}

func (k *Keep) makeChanges() {
	changes, errs := k.changes, make([]error, len(k.changes))
	k.changes, k.isChanging = nil, true
	k.host.GoUrgently(func(context.Context) {
		for i, c := range changes {
			errs[i] = c.do()
		}
	}, func() {
		k.isChanging = false
		for _, c := range changes {
			if c.changing--; !c.isGone && !c.keeps {
				k.review(c.entry)
			}
		}
		if err := errors.Join(errs...); err != nil {
			k.cfg.Log.Warn("could not delete a file; will try again", "error", cmp.Or(errs...))
			k.startAfresh(changes, errs)
		}
	})
}

// startAfresh has the entries whose changes have failed made again from what the disk has.
func (k *Keep) startAfresh(changes []change, errs []error) {
	for i, c := range changes {
		if errs[i] != nil && !c.isGone && c.fetch == nil && c.changing == 0 {
			k.tell(c.entry, errs[i])
			k.forget(c.entry)
		}
	}
	k.lookAt = k.host.Now().Add(retryAfter)
	k.TouchAll()
}

// measure asks the disk how much room it has, and then trims the cache.
func (k *Keep) measure() {
	if len(k.loose) == 0 {
		k.cacheBytes = 0
		return
	}
	var room int64
	k.isChanging = true
	k.host.GoUrgently(func(context.Context) { room = k.cfg.Folder.Room() }, func() {
		k.isChanging = false
		k.trim(room)
	})
}

// trim drops the copies that were used longest ago. It spares one that a client has just asked for, however large.
func (k *Keep) trim(room int64) {
	type candidate struct {
		*entry
		blob.Copy
	}
	var idle []candidate
	k.cacheBytes = 0
	for _, e := range k.loose { // nothing here depends on the order
		c := k.copyOf(e)
		isIdle := e.fetch == nil && e.changing == 0 && e.want == nil
		if c.Forms == 0 && isIdle && !k.host.Now().Before(e.failingUntil) {
			k.forget(e)
		} else if c.Forms != 0 && (e.changing == 0 || c.Has(blob.Kept)) {
			k.cacheBytes += max(e.Size, leastBytes)
			if isIdle {
				idle = append(idle, candidate{e, c})
			}
		}
	}
	limit := min(cmp.Or(k.cfg.CacheBytes, DefaultCacheBytes), (room+k.cacheBytes)/4)
	if k.cacheBytes <= limit {
		idle = slices.DeleteFunc(idle, func(c candidate) bool { return !c.Damaged })
	}
	slices.SortFunc(idle, func(a, b candidate) int {
		return cmp.Or(count(b.Damaged)-count(a.Damaged), cmp.Compare(a.Used, b.Used), a.id.Compare(b.id))
	})
	for _, c := range idle {
		if c.Damaged || k.cacheBytes > limit {
			k.cacheBytes -= max(c.Size, leastBytes)
			k.change(c.entry, func() error { return k.cfg.Folder.Remove(c.id, blob.All) })
		}
	}
}

// check reads the next few copies.
func (k *Keep) check() {
	ids, from, folder := k.unchecked, k.checkedBytes, k.cfg.Folder
	if k.isChecking = true; len(ids) == 0 {
		k.passBegan = k.host.Now()
	}
	k.host.Go(func(context.Context) {
		if len(ids) == 0 {
			ids = folder.Named()
		}
		for left := int64(checkBytes); left > 0 && len(ids) > 0; {
			upTo, isEnd, _ := folder.Check(ids[0], from, left) // the folder notes damage, and any other failure may pass
			if left, from = left-max(upTo-from, leastBytes), upTo; isEnd {
				ids, from = ids[1:], 0
			}
		}
	}, func() {
		now := k.host.Now()
		k.isChecking, k.unchecked, k.checkedBytes, k.checkAt = false, ids, from, now.Add(time.Second)
		if len(ids) == 0 {
			k.checkAt = now.Add(min(max(10*now.Sub(k.passBegan), leastRest), longestRest))
		}
	})
}

func (k *Keep) takeDamage() {
	for _, d := range k.cfg.Folder.TakeDamage() {
		k.stats.Damaged++
		k.cfg.Damaged(d.Err)
		if e := k.entries[d.ID]; e != nil {
			k.review(e)
		}
	}
}
