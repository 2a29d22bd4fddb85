package snapshot

import (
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
	// writers is put off until there is a difference to make or apply.
	writers func() *primedWriters
}

type primedWriters struct {
	positions map[clock.WriterID]uint32
	cuts      []clock.Seq // by position
	eras      []uint64    // likewise. Format 8 goes by none
	recent    column.Recent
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
	return &primer{Manifest: m, phrases: column.NewPhrases(m.Phrases), writers: sync.OnceValue(func() *primedWriters {
		w := &primedWriters{positions: newWriterList(m.Writers).positions, cuts: []clock.Seq{0}, eras: []uint64{0}}
		for _, id := range m.Writers {
			w.cuts, w.eras = append(w.cuts, m.Cut[id]), append(w.eras, m.Eras[id])
		}
		if m.Format == epoch.Format8 {
			w.eras = nil
		}
		w.recent.Number = m.Number
		for age := range min(m.Cuts.Len(), column.RecentCuts) {
			w.recent.Cuts = append(w.recent.Cuts, cutBefore(m, age))
		}
		return w
	})}
}

// cutBefore is the cut of some epochs before m's, by position. For a frozen writer it may be more.
func cutBefore(m *Manifest, epochs int) []clock.Seq {
	cut, since := []clock.Seq{0}, m.Cuts.AdvanceSince(m.Cuts.Len()-epochs)
	for _, id := range m.Writers {
		cut = append(cut, m.Cut[id]-since[id])
	}
	return cut
}

// primedDots is a coder of changes that is kept from one range to the next.
type primedDots struct {
	*column.Dots
	writers *primedWriters
}

// start forgets the last range, which may have been another epoch's.
func (d *primedDots) start(p *primer) {
	if w := p.writers(); w != d.writers {
		d.Dots, d.writers = column.NewDots(w.cuts, w.recent), w
	}
	d.Reset()
}
