package crdt

import (
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-freight/tideline/internal/crdt/docket"
)

// readAheadKeys is how many baselines are read at once. In key order, each of the snapshot's
// blocks is read once for them all. Otherwise it is once for each key. Only tests change it.
var readAheadKeys = 50_000

// Each of the cache's two generations has room for rather more ordinary documents
// than that. A document counts once more for every so many entries.
// A key that the snapshot lacks, as most free slots are, counts for a fraction of one.
const entriesPerWeight, absentPerDocument = 64, 4

// To read ahead costs a look at every record, so it is done only while more than one baseline in five is missing.
const hitsPerMiss, manyMisses = 4, 128

// baselines is a cache, which a replay shares with its forks.
type baselines struct {
	mu       sync.Mutex
	new, old map[baselineName]weighedBaseline
	weight   int // of the new
}

type baselineName struct {
	key            string
	withQuarantine bool
}

type weighedBaseline struct {
	*baseline
	weight int
}

func (c *baselines) find(name baselineName) *baseline {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, found := c.new[name]
	if !found {
		if b, found = c.old[name]; found {
			c.keepLocked(name, b)
		}
	}
	return b.baseline
}

func (c *baselines) keep(name baselineName, b weighedBaseline) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keepLocked(name, b)
}

func (c *baselines) keepLocked(name baselineName, b weighedBaseline) {
	if c.new == nil || c.weight >= absentPerDocument*readAheadKeys*5/4 {
		c.new, c.old, c.weight = map[baselineName]weighedBaseline{}, c.new, 0
	}
	name.key = strings.Clone(name.key) // it would keep a whole record in memory
	c.new[name], c.weight = b, c.weight+b.weight
}

// noBaseline is that of every key that the snapshot lacks.
var noBaseline baseline

// readBaselines gives each part of a record its baseline.
func (r *Replay) readBaselines(at turn, rec *record, folded func(key string) ([]Entry, error)) (err error) {
	for i := 0; i < len(rec.parts) && err == nil; i++ {
		p := &rec.parts[i]
		name := baselineName{p.key, p.is(settles)}
		if p.base = r.knownBaseline(p.seat.key, name); p.base != nil {
			r.misses = max(r.misses-1, 0)
			continue
		}
		if r.misses = min(r.misses+hitsPerMiss, manyMisses); r.misses == manyMisses && r.readTo.Before(at) {
			r.readAhead(at, rec, folded)
		}
		p.base, err = r.readBaseline(name, folded)
	}
	return err
}

// knownBaseline returns nil if it must be read.
func (r *Replay) knownBaseline(key docket.Ref, name baselineName) *baseline {
	if r.docket.Traits(key)&isNotFolded != 0 {
		return &noBaseline
	}
	b := r.bases.find(name)
	if b == &noBaseline {
		r.docket.AddTraits(key, isNotFolded)
	}
	return b
}

// readAhead reads the baselines of a record, and of those that are queued after it.
func (r *Replay) readAhead(at turn, rec *record, folded func(key string) ([]Entry, error)) {
	var keys []string
	note := func(at turn, rec *record) {
		if r.readTo.Before(at) {
			r.readTo = at
		}
		for i, conditional := 0, rec.conditional(); conditional && i < len(rec.parts); i++ {
			keys = append(keys, rec.parts[i].key)
		}
	}
	note(at, rec)
	var later recordDecoder
	for _, queue := range [...]*docket.Queue{r.docket.Due, r.docket.Ready} {
		most := max(readAheadKeys, len(keys)+readAheadKeys/8) // each must get on, or this would be done again at once
		for next := range queue.Soonest(readAheadKeys) {
			if len(keys) >= most {
				break
			}
			r.docket.Pause()
			t := r.docket.Txn(next)
			note(t.Turn(), r.record(t, &later))
		}
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		_, _ = r.readBaseline(baselineName{key: key}, folded) // an error counts only if the key turns out to be needed
	}
}

func (r *Replay) readBaseline(name baselineName, folded func(key string) ([]Entry, error)) (*baseline, error) {
	if b := r.bases.find(name); b != nil {
		return b, nil
	}
	entries, err := folded(strings.Clone(name.key)) // the docket may write over its memory
	if err != nil {
		return nil, err
	}
	return r.keepBaseline(name, r.state.Resolve(entries, r.committed())), nil
}

func (r *Replay) keepBaseline(name baselineName, folded *State) *baseline {
	b, weight := &noBaseline, 1
	if len(folded.entries) > 0 {
		b, weight = folded.baseline(name.withQuarantine), absentPerDocument*(1+len(folded.entries)/entriesPerWeight)
	}
	r.bases.keep(name, weighedBaseline{b, weight})
	return b
}
