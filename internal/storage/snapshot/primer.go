package snapshot

import (
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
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
}

func newPrimer(m *Manifest) *primer {
	return &primer{Manifest: m, phrases: column.NewPhrases(m.Phrases), writers: sync.OnceValue(func() *primedWriters {
		w := &primedWriters{positions: newWriterList(m.Writers).positions, cuts: []clock.Seq{0}}
		for _, id := range m.Writers {
			w.cuts = append(w.cuts, m.Cut[id])
		}
		return w
	})}
}

// primedDots is a coder of changes that is kept from one range to the next.
type primedDots struct {
	*column.Dots
	writers *primedWriters
}

// start forgets the last range, which may have been another epoch's.
func (d *primedDots) start(p *primer) {
	if w := p.writers(); w != d.writers {
		d.Dots, d.writers = column.NewDots(w.cuts), w
	}
	d.Reset()
}
