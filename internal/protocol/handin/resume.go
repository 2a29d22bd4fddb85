package handin

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// A run may need longer than its link ever lasts, so it outlasts the link. The giver keeps it as it was packed, and the taker keeps what it has of it.

// resend posts the runs of an earlier round that are still of use, less what the taker has of them.
func (g *Giver) resend(r *round, partial resume.Point) {
	for _, p := range g.unlanded {
		end := p.ends[0]
		isStillOwn := slices.ContainsFunc(r.writers, func(d clock.Dot) bool { return d.Writer == end.Writer && d.Seq >= end.Seq })
		if isStillOwn && p.from <= r.held[end.Writer] {
			p.rest, p.resumes = partial.Rest(p.rest)
			partial = resume.Point{}
			g.post(r, p)
			r.isRepeat = true
		}
	}
}

// isFurtherOn reports that another neighbour has kept more of the first run than the round's own taker has.
func (g *Giver) isFurtherOn(r *round, partial resume.Point) bool {
	if !r.isRepeat || len(g.unlanded) == 0 || len(r.parcels) != len(g.unlanded) {
		return false
	}
	rest, resumes := partial.Rest(g.unlanded[0].rest)
	return resumes && len(rest) < len(r.parcels[0].rest)
}

// IsMidway reports that the node has packed runs which no taker holds yet.
func (g *Giver) IsMidway() bool { return len(g.unlanded) > 0 }

func (g *Giver) dropLanded(r *round) {
	g.unlanded = slices.DeleteFunc(g.unlanded, func(p parcel) bool { return r.held.Covers(p.ends[0]) })
}

// remnant is the start of a parcel whose round has ended.
type remnant struct {
	writers []clock.Dot
	partial []byte
	since   time.Time
}

func (t *Taker) keepRemnant(in *intake) {
	if len(in.partial) > 0 {
		t.remnants = append(t.remnants, remnant{in.ask.own, in.partial, t.host.Now()})
	}
}

// remnantFor returns the index of the one that an earlier round of the same giver has left, or -1.
func (t *Taker) remnantFor(in *intake) int {
	return slices.IndexFunc(t.remnants, func(r remnant) bool {
		return slices.ContainsFunc(r.writers, func(d clock.Dot) bool { return in.names(d.Writer) })
	})
}

// takeRemnant returns its bytes, if there is one, and forgets it.
func (t *Taker) takeRemnant(in *intake) (partial []byte) {
	if i := t.remnantFor(in); i >= 0 {
		partial = t.remnants[i].partial
		t.remnants = slices.Delete(t.remnants, i, i+1)
	}
	return partial
}

// Tick drops the remnants whose changes have come some other way, and those that are old or too many.
func (t *Taker) Tick() {
	if !t.ofLeaves { // a leaf's have no other way
		lacks := func(d clock.Dot) bool { return t.sink.Seq(d.Writer) < d.Seq }
		t.remnants = slices.DeleteFunc(t.remnants, func(r remnant) bool { return !slices.ContainsFunc(r.writers, lacks) })
	}
	bytes := 0
	for i, r := range slices.Backward(t.remnants) {
		if bytes += len(r.partial); bytes > maxHeldBytes || t.host.Now().Sub(r.since) > remnantLife {
			t.remnants = slices.Delete(t.remnants, 0, i+1)
			return
		}
	}
}
