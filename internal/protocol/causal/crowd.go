package causal

import (
	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/crdt"
)

// The gate is crowded at one part in crowdedShare of its bound. The rest is room
// for what the waiting spans need, which may have to wait too.
const crowdedShare = 5

func (g *Gate) crowded() bool { return g.bytes > g.maxBytes()/crowdedShare }

// Awaited returns nil unless the gate is crowded. It then returns the only writers
// worth taking more of: those that the first span of some line is waiting for,
// directly or through other spans. Later spans have no say. In a busy swarm each
// brings new needs, so to chase theirs would be to take everything.
func (g *Gate) Awaited(held crdt.Known) map[clock.WriterID]bool {
	if !g.crowded() {
		return nil
	}
	awaited := map[clock.WriterID]bool{}
	visited := map[*line]int{} // how many of its leading spans
	var needs []clock.Dot
	for _, l := range g.lines {
		needs, visited[l] = append(needs, l.spans[0].needs...), 1
	}
	for len(needs) > 0 {
		d := needs[len(needs)-1]
		if needs = needs[:len(needs)-1]; held.Covers(d) {
			continue
		}
		l := g.byWriter[d.Writer]
		if l == nil || !reaches(l.spans, d) {
			awaited[d.Writer] = true
		}
		for l != nil && visited[l] < len(l.spans) && !reaches(l.spans[:visited[l]], d) {
			needs = append(needs, l.spans[visited[l]].needs...)
			visited[l]++
		}
	}
	return awaited
}
