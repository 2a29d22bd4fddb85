package crdt

import (
	"slices"
	"strings"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
)

// provenance is as much of a retry's notes as tells whether another retry has twins of its copies.
type provenance struct {
	origins []clock.Dot   // of its values, in order
	counts  []copiedCount // in path order
}

// copiedCount is the increments that were copied in one field.
type copiedCount struct {
	path       Path
	increments []parcel
}

func provenanceOf(notes []note) (p provenance) {
	for i := range notes {
		switch n := &notes[i]; n.form {
		case formAbsent:
		case formCount:
			p.counts = append(p.counts, copiedCount{Path(strings.Clone(string(n.path))), n.increments}) // it would keep a whole block in memory
		default:
			p.origins = append(p.origins, n.origin)
		}
	}
	slices.SortFunc(p.origins, clock.Dot.Compare)
	slices.SortFunc(p.counts, compareCounts)
	p.origins = slices.Compact(p.origins)
	return p
}

func compareCounts(a, b copiedCount) int { return strings.Compare(string(a.path), string(b.path)) }

func (p provenance) isEmpty() bool { return len(p.origins)+len(p.counts) == 0 }

// meets reports whether two retries have copied some of the same.
func (p provenance) meets(other provenance, cuts *Cuts) bool {
	if p.hasHashes() || other.hasHashes() {
		p, other = p.hashed(), other.hashed()
	}
	sharesValue := func(origin clock.Dot) bool {
		_, found := slices.BinarySearchFunc(p.origins, origin, clock.Dot.Compare)
		return found
	}
	sharesIncrements := func(c copiedCount) bool {
		for i, _ := slices.BinarySearchFunc(p.counts, c, compareCounts); i < len(p.counts) && p.counts[i].path == c.path; i++ {
			if overlap(p.counts[i].increments, c.increments, cuts) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(other.origins, sharesValue) || slices.ContainsFunc(other.counts, sharesIncrements)
}

func appendCounts(b []byte, counts []copiedCount) []byte {
	b = wire.AppendUvarint(b, uint64(len(counts)))
	for _, c := range counts {
		b = appendParcels(wire.AppendString(b, string(c.path)), c.increments)
	}
	return b
}

func readCounts(r *wire.Reader) (counts []copiedCount) {
	for range r.Count(2) {
		counts = append(counts, copiedCount{Path(r.Text()), readParcels(r)})
	}
	return counts
}
