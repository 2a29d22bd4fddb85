package handin

import (
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/wire"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// A run may need longer than its link ever lasts, so it outlasts the link. The giver keeps it as it was packed, and the taker keeps what it has of it.

// resend posts the runs of an earlier round that are still of use, less what the taker has of them.
func (g *Giver) resend(r *round, partial resume.Point) {
	r.partial = partial
	r.putBegunFirst(g.unlanded)
	for _, p := range g.unlanded {
		end := p.ends[0]
		isStillOwn := slices.ContainsFunc(r.writers, func(d clock.Dot) bool { return d.Writer == end.Writer && d.Seq >= end.Seq })
		if isStillOwn && p.from <= r.held[end.Writer] {
			g.post(r, p)
			r.isRepeat = true
		}
	}
}

// putBegunFirst orders some runs, which are of different writers. Any other would take the place of what the taker has kept.
func (r *round) putBegunFirst(runs []parcel) {
	for i, p := range runs {
		if _, resumes := r.partial.Rest(p.rest); resumes {
			runs[0], runs[i] = p, runs[0]
		}
	}
}

// isFurtherOn reports that another neighbour has kept more of the first run than the round's own taker has.
func (g *Giver) isFurtherOn(r *round, partial resume.Point) bool {
	if r.isUnused() && len(r.parcels) == 0 {
		return partial.Bytes() > r.partial.Bytes()
	}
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

// Outlast has the starts of parcels kept through a restart, and takes over those of the last process.
func (t *Taker) Outlast(disk *resume.Disk) {
	owner := resume.Parcels
	if t.ofLeaves {
		owner = resume.LeafParcels
	}
	for _, found := range disk.Register(owner, t.unfinished) {
		label, partial := found.Start()
		t.remnants = append(t.remnants, remnant{clock.ReadDots(wire.NewReader(label)), partial, t.host.Now()})
	}
}

func (t *Taker) unfinished() (all []resume.Unfinished) {
	add := func(writers []clock.Dot, partial []byte) {
		if len(partial) > 0 {
			all = append(all, resume.Start(string(clock.AppendDots(nil, writers)), partial)...)
		}
	}
	for _, in := range t.intakes {
		add(in.ask.own, in.partial)
	}
	for _, r := range t.remnants {
		if slices.ContainsFunc(r.writers, t.lacks) { // what has come some other way may since have been erased
			add(r.writers, r.partial)
		}
	}
	return all
}

func (t *Taker) lacks(d clock.Dot) bool { return t.sink.Seq(d.Writer) < d.Seq }

// Tick drops the remnants whose changes have come some other way, and those that are old or too many.
func (t *Taker) Tick() {
	if !t.ofLeaves { // a leaf's have no other way
		t.remnants = slices.DeleteFunc(t.remnants, func(r remnant) bool { return !slices.ContainsFunc(r.writers, t.lacks) })
	}
	bytes := 0
	for i, r := range slices.Backward(t.remnants) {
		if bytes += len(r.partial); bytes > maxHeldBytes || t.host.Now().Sub(r.since) > remnantLife {
			t.remnants = slices.Delete(t.remnants, 0, i+1)
			return
		}
	}
}
