package home

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/lapsed"
	"github.com/tidewater-freight/tideline/internal/storage/segment"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// The home expires a document by deleting it, so no other node's clock matters. The same change moves the value to one
// of the swarm's own keys. It stays there until the home's list of lapsed values has it, on enough disks.

const (
	// listEvery spaces the additions to that list, each of which makes a file on four disks.
	listEvery = time.Second
	// maxExpiring and maxListing bound one job's documents, and maxListingBytes their size.
	maxExpiring, maxListing, maxListingBytes = 1024, 1 << 16, 16 << 20
)

func lapsingPrefix(name string) string { return crdt.SystemPrefix + "home-lapsed/" + name + "/" }

// expiring deletes a grant, if it still has some version.
func (h *Homes) expiring(z *zone.Record, key, version string) store.Script {
	var stored []byte
	aside := lapsingPrefix(z.Name) + version + key
	counted := false
	return store.Script{Acts: []store.Act{
		h.holding(z),
		{Key: z.GrantKey(key), Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if err := checkWhole(key, s); err != nil || view.FormatVersion(s.Version()) != version {
				return nil, cmp.Or(err, errNeedless)
			}
			if stored = s.JSON(); !counted {
				counted = true
				h.stats.expired.Add(1)
			}
			return c.Edit(z.GrantKey(key), s, deletion, by)
		}},
		{Key: key, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			first, fields := foreignIn(s, zone.ReadGrant(stored))
			entries, err := c.Edit(key, s, deletion, by)
			return spare(entries, first, fields), err
		}},
		{Key: aside, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			return setTo(aside, stored)(c, s, by)
		}},
	}}
}

// deadlines says when to look at each key that may expire. A renewal changes nothing here: the look finds it.
type deadlines struct {
	mu    sync.Mutex
	at    map[string]int64
	queue deadlineHeap
}

type deadline struct {
	key string
	at  int64
}

type deadlineHeap []deadline

func (q *deadlineHeap) Len() int           { return len(*q) }
func (q *deadlineHeap) Less(i, j int) bool { return (*q)[i].at < (*q)[j].at }
func (q *deadlineHeap) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *deadlineHeap) Push(d any)         { *q = append(*q, d.(deadline)) }
func (q *deadlineHeap) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// note takes a deadline of zero for none.
func (d *deadlines) note(key string, at int64) {
	if at == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if earlier, known := d.at[key]; !known || at < earlier {
		if d.at == nil {
			d.at = map[string]int64{}
		}
		key = strings.Clone(key)
		d.at[key] = at
		heap.Push(&d.queue, deadline{key, at})
	}
}

// take removes some of the keys that are due, and returns them by zone.
func (d *deadlines) take(now int64) (due map[string][]string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for n := 0; n < maxExpiring && len(d.queue) > 0 && d.queue[0].at <= now; n++ {
		if next := heap.Pop(&d.queue).(deadline); d.at[next.key] == next.at {
			if delete(d.at, next.key); due == nil {
				due = map[string][]string{}
			}
			name := api.ZoneOf(next.key)
			due[name] = append(due[name], next.key)
		}
	}
	return due
}

func (h *Homes) tendDeadlines() {
	if len(h.survey.held) == 0 || !h.ready(&h.expiry) {
		return
	}
	due := h.deadlines.take(h.Wall().UnixMilli())
	if due == nil {
		return
	}
	h.start(&h.expiry, "expire the documents of a zone", func(ctx context.Context) (failure error) {
		for _, name := range slices.Sorted(maps.Keys(due)) {
			z, err := h.record(name)
			if err == nil {
				err = h.tidy(ctx, &z, due[name])
			}
			failure = cmp.Or(failure, err)
		}
		return failure
	}, func(err error) {
		if err != nil {
			h.wrote.Store(true) // a survey finds the deadlines again, if the zone is still here
		}
	})
}

func (h *Homes) tendLapsed() {
	if !h.ready(&h.listing) {
		return
	}
	var safe []string
	if len(h.listed) > 0 {
		if kept, lost := h.LapsedKept(); lost {
			h.listed = nil
			h.lapsing.Store(true)
		} else if kept {
			safe = slices.Sorted(maps.Keys(h.listed))
		}
	}
	if len(safe) > 0 {
		h.start(&h.listing, "let go of lapsed values", func(context.Context) error { return h.Store.DeleteSystem(safe) }, func(err error) {
			if err == nil {
				h.listed = nil
			}
		})
		return
	}
	if !h.lapsing.Swap(false) {
		return
	}
	var keys []string
	held, listed := h.survey.held, h.listed // which only this job's end changes
	h.start(&h.listing, "list lapsed values", func(ctx context.Context) (err error) {
		var values []segment.Value
		err = h.read(func(v *view.View) (err error) {
			keys, values, err = lapsedIn(ctx, v, held, listed)
			return err
		})
		if err != nil || len(values) == 0 {
			return err
		}
		return h.ListLapsed(values)
	}, func(err error) {
		if err != nil || len(keys) > 0 { // there may be more
			h.lapsing.Store(true)
			h.listing.next = h.host.Now().Add(listEvery)
		}
		for i := 0; i < len(keys) && err == nil; i++ {
			if h.listed == nil {
				h.listed = map[string]bool{}
			}
			h.listed[keys[i]] = true
		}
	})
}

// lapsedIn returns some of the values that have expired in some zones, with the keys at which they wait.
func lapsedIn(ctx context.Context, v *view.View, zones []string, except map[string]bool) (keys []string, values []segment.Value, err error) {
	size := 0
	for _, name := range zones {
		prefix := lapsingPrefix(name)
		for key, err := range v.StoredKeys(ctx, prefix, prefix+"\xff") {
			if err != nil || len(keys) == maxListing || size > maxListingBytes {
				return keys, values, err
			} else if except[key] {
				continue
			}
			entries, err := v.Entries(key)
			if err != nil {
				return nil, nil, fmt.Errorf("read a lapsed value: %w", err)
			}
			if s := crdt.Resolve(entries, v); s.Exists() {
				g := grantIn(s)
				l := crdt.Lapsed{Doc: g.Doc, Change: s.Authors()[0].Dot(), Time: g.Until - g.TTL, TTL: g.TTL, Deadline: g.Until}
				keys, size = append(keys, key), size+len(g.Doc)
				values = append(values, lapsed.ValueOf(key[strings.Index(key, api.HomePrefix):], l, true))
			}
		}
	}
	return keys, values, nil
}
