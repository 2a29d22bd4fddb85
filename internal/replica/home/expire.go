package home

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidewater-freight/tideline/api"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/store"
	"github.com/tidewater-freight/tideline/internal/storage/view"
	"github.com/tidewater-freight/tideline/internal/storage/zone"
)

// The home expires a document by deleting it, so no other node's clock matters. For what becomes of the value, see lapsed.go.

// maxExpiring bounds one job's documents.
const maxExpiring = 1024

type dueGrant struct{ key, version string }

// expire returns the keys that it has left because it was impatient, as in [store.Script].
func (h *Homes) expire(ctx context.Context, z *zone.Record, due []dueGrant, impatient bool) (busy []string, failure error) {
	for some := range slices.Chunk(due, scriptsAtOnce) {
		scripts := make([]store.Script, len(some))
		for i, g := range some {
			scripts[i] = h.expiring(z, g.key, g.version)
			scripts[i].Impatient = impatient
		}
		_, errs := h.Store.PerformAll(ctx, scripts)
		h.lapsing.Store(true)
		for i, err := range errs {
			if errors.Is(err, store.ErrOccupied) {
				busy = append(busy, some[i].key)
			} else if !errors.Is(err, errNeedless) {
				failure = cmp.Or(failure, err)
			}
		}
		if failure = cmp.Or(failure, ctx.Err()); failure != nil {
			break
		}
	}
	return busy, failure
}

// expiring deletes a grant, if it still has some version.
func (h *Homes) expiring(z *zone.Record, key, version string) store.Script {
	var stored []byte
	aside := lapsingKey(key, version)
	counted := false
	return h.script(z, []store.Act{
		{Key: z.GrantKey(key), Unlimited: true, Consults: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			if err := checkWhole(key, s); err != nil || view.FormatVersion(s.Version()) != version {
				return nil, cmp.Or(err, errNeedless)
			}
			if stored = s.JSON(); !counted {
				counted = true
				h.stats.expired.Add(1)
			}
			return apply(c, z.GrantKey(key), s, deletion, by)
		}},
		{Key: key, Unlimited: true, Consults: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			foreign := foreignIn(s, zone.ReadGrant(stored))
			entries, err := apply(c, key, s, deletion, by)
			return foreign.from(entries), err
		}},
		{Key: aside, Unlimited: true, Make: func(c *crdt.Change, s *crdt.State, by crdt.Author) ([]crdt.Entry, error) {
			return setTo(aside, stored)(c, s, by)
		}},
	}...)
}

// deadlines says when to look at each key that may expire. A renewal changes nothing here: the look finds it.
type deadlines struct {
	mu    sync.Mutex
	at    map[string]int64
	queue deadlineHeap
	// inHand is the earliest of those that a job has taken, or zero.
	inHand int64
	// busy has the keys that are due, and that a long write has kept the last job from.
	busy map[string]bool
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
				due, d.inHand = map[string][]string{}, next.at
			}
			name := api.ZoneOf(next.key)
			due[name] = append(due[name], next.key)
		}
	}
	return due
}

// putOff says which of some keys are busy, and when to look at those again.
func (d *deadlines) putOff(keys, busy []string, until int64) {
	d.mu.Lock()
	for _, key := range keys {
		delete(d.busy, key)
	}
	for _, key := range busy {
		if d.busy == nil {
			d.busy = map[string]bool{}
		}
		d.busy[key] = true
	}
	d.mu.Unlock()
	for _, key := range busy {
		d.note(key, until)
	}
}

// Overdue lists the keys whose expiry a long write has put off. A [Homes.Read] of one waits for that.
func (h *Homes) Overdue() []string {
	d := &h.deadlines
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.busy))
}

func (d *deadlines) finish() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.inHand = 0
}

// HasDue reports whether this home has yet to look at some document that was due to expire by a time.
func (h *Homes) HasDue(by time.Time) bool {
	d := &h.deadlines
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inHand != 0 && d.inHand <= by.UnixMilli() || len(d.queue) > 0 && d.queue[0].at <= by.UnixMilli()
}

// ExpireDue starts on those now, and reports whether any are in hand. It belongs to the loop.
func (h *Homes) ExpireDue() bool {
	h.tendDeadlines()
	return h.expiry.running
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
				err = h.sweep(ctx, &z, due[name])
			}
			failure = cmp.Or(failure, err)
		}
		return failure
	}, func(err error) {
		if h.deadlines.finish(); err != nil {
			h.wrote.Store(true) // a survey finds the deadlines again, if the zone is still here
		}
	})
}
