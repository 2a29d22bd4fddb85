package standin

import (
	"context"

	"github.com/tidewater-freight/tideline/internal/crdt"
)

// CutOff skims each depot's next n writes into one run. It holds back those of
// the first few depots, and whatever they write later, until each has returned.
func (f *Fleet) CutOff(ctx context.Context, depots int, n int64) error {
	f.away = make([][]crdt.Span, 1+depots)
	return f.play(ctx, n, n, true)
}

// Return hands over all that one depot has written since it was cut off, and
// reports whether any is still away. It may run beside [Fleet.Write].
func (f *Fleet) Return(ctx context.Context) (more bool, err error) {
	f.spreading.Lock()
	defer f.spreading.Unlock()
	last := len(f.away) - 1
	if last < 1 {
		return false, nil
	}
	backlog := f.away[last:]
	f.away = f.away[:last]
	return last > 1, f.feed(ctx, last, backlog)
}

// holdBack takes the spans of the depots that are away. It needs spreading.
func (f *Fleet) holdBack(byDepot [][]crdt.Span) {
	for depot := range f.away {
		f.away[depot], byDepot[depot] = append(f.away[depot], byDepot[depot]...), nil
	}
}
