package snapshot

import (
	"sync"

	"github.com/tidewater-freight/tideline/internal/base/clock"
)

// primer is what all the deltas to one epoch take from its manifest, worked out
// once instead of for each of a thousand ranges.
type primer struct {
	*Manifest
	writers   []clock.Dot // the zero writer, and then the cut in order
	positions map[clock.WriterID]int
	phrases   *phraseTable
	book      func() *phrasebook // only a source needs it
}

// primerOf puts the work off until there is a delta.
func primerOf(m *Manifest) func() *primer {
	return sync.OnceValue(func() *primer {
		p := &primer{Manifest: m, writers: []clock.Dot{{}}, positions: map[clock.WriterID]int{0: 0}, phrases: newPhraseTable(m.Phrases)}
		for _, dot := range m.Cut.Dots() {
			if dot.Writer != 0 {
				p.positions[dot.Writer], p.writers = len(p.writers), append(p.writers, dot)
			}
		}
		p.book = sync.OnceValue(func() *phrasebook { return newPhrasebook(m.Phrases) })
		return p
	})
}
