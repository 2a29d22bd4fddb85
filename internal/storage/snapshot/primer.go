package snapshot

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/epoch"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/storage/snapshot/column"
)

// primer is what the compressors take from one epoch's manifest, worked out once
// instead of for each of a thousand ranges.
type primer struct {
	*Manifest
	phrases *column.Phrases // nil if the manifest has none
	// These are put off until there is a difference to make or apply. They differ only in their ranks.
	writers, rankedWriters func() *primedWriters
}

// writersFor is for a difference since an epoch.
func (p *primer) writersFor(since uint64) *primedWriters {
	if p.differenceVersion(since) == firstVersion {
		return p.writers()
	}
	return p.rankedWriters()
}

type primedWriters struct {
	positions map[clock.WriterID]uint32
	cuts      []clock.Seq // by position
	eras      []uint64    // likewise. Format 8 goes by none
	recent    column.Recent
	ranked    []uint32
	// tailAfter has, by position, the change after which a writer's are all in the [Manifest.Tail].
	tailAfter []clock.Seq
}

// guessTag is the likely tag of an entry with this head. A running total that a fold has left open began at its
// writer's last Close, and a transaction shortly before its change. Format 8 has its own guess.
func (w *primedWriters) guessTag(head byte, c column.Change, inFormat8 uint64) uint64 {
	switch {
	case w.eras == nil:
		return inFormat8
	case head&entryGuarded == 0 && crdt.Kind(head&kindMask) == crdt.Shard:
		return w.eras[c.Writer]
	}
	return uint64(c.Seq)
}

// sendsAsTotal reports whether a record's entry with this head may go in the columns for running totals.
func (w *primedWriters) sendsAsTotal(head byte) bool {
	return w.eras != nil && head&(kindMask|entryMarked) == byte(crdt.Shard)
}

func newPrimer(m *Manifest) *primer {
	p := &primer{Manifest: m, phrases: column.NewPhrases(m.Phrases), writers: sync.OnceValue(func() *primedWriters { return primeWriters(m) })}
	p.rankedWriters = sync.OnceValue(func() *primedWriters { return p.writers().rank(m) })
	return p
}

func primeWriters(m *Manifest) *primedWriters {
	w := &primedWriters{positions: newWriterList(m.Writers).positions, cuts: []clock.Seq{0}, eras: []uint64{0}, ranked: []uint32{0}}
	for i, id := range m.Writers {
		w.cuts, w.eras, w.ranked = append(w.cuts, m.Cut[id]), append(w.eras, m.Eras[id]), append(w.ranked, uint32(i+1))
	}
	if m.Format == epoch.Format8 {
		w.eras = nil
	}
	w.recent.Number = m.Number
	for age := range min(m.Cuts.Len(), column.RecentCuts) {
		cut := slices.Clone(w.cuts) // for a frozen writer it may be more than it was
		for id, by := range m.Cuts.AdvanceSince(m.Cuts.Len() - age) {
			if at := w.positions[id]; at > 0 {
				cut[at] -= by
			}
		}
		w.recent.Cuts = append(w.recent.Cuts, cut)
	}
	return w
}

// rank returns a copy that has the writers in order of the last epoch that they wrote in, and those of the tail apart.
// In the manifest's list, those at work lie among all that the swarm has ever had.
func (w primedWriters) rank(m *Manifest) *primedWriters {
	tail, order := m.Tail(), make([]int, len(w.cuts))
	w.tailAfter = slices.Clone(w.cuts)
	for i, id := range m.Writers {
		at, age := i+1, 1
		for age < len(w.recent.Cuts) && w.recent.Cuts[age][at] == w.cuts[at] {
			age++
		}
		if order[at] = 2 * age; tail[id] > 0 && age < len(w.recent.Cuts) {
			order[at], w.tailAfter[at] = order[at]+1, w.recent.Cuts[1][at]
		}
	}
	w.ranked = slices.SortedStableFunc(slices.Values(w.ranked), func(a, b uint32) int { return cmp.Compare(order[a], order[b]) })
	return &w
}

// primedDots is a coder of changes that is kept from one range to the next.
type primedDots struct {
	*column.Dots
	writers *primedWriters
}

// start forgets the last range, which may have been another epoch's.
func (d *primedDots) start(p *primer, since uint64) {
	if w := p.writersFor(since); w != d.writers {
		d.Dots, d.writers = column.NewDots(w.cuts, w.ranked, w.recent), w
	}
	d.Reset()
}
