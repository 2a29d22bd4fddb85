package codectest

import (
	"math/rand/v2"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// Link makes the batches of one link that carries 75 of 600 depots, each writing 50 times a second.
type Link struct {
	depots []*Depot
	next   []float64 // when each depot writes next, in milliseconds
	now    float64
	rand   *rand.Rand
}

// NewLink returns one whose depots are numbered from first.
func NewLink(first int, habits Habits) *Link {
	l := &Link{next: make([]float64, 75), rand: rand.New(rand.NewPCG(uint64(first), 2))}
	for i := range l.next {
		l.depots = append(l.depots, NewDepot(first+i, 600))
		l.depots[i].Habits = habits
	}
	return l
}

// Batch returns the changes of the next so many milliseconds.
func (l *Link) Batch(ms int) (spans []crdt.Span) {
	l.now += float64(ms)
	for i, d := range l.depots {
		for ; l.next[i] < l.now; l.next[i] += 20 * l.rand.ExpFloat64() {
			spans = append(spans, d.Edit(int64(l.next[i])))
		}
	}
	return spans
}
