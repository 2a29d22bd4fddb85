package handin

import (
	"context"
	"slices"
	"time"

	"github.com/tidewater-freight/tideline/internal/base/clock"
	"github.com/tidewater-freight/tideline/internal/base/host"
	"github.com/tidewater-freight/tideline/internal/codec"
	"github.com/tidewater-freight/tideline/internal/crdt"
	"github.com/tidewater-freight/tideline/internal/protocol/resume"
)

// parcel is some changes that are applied together.
type parcel struct {
	form    form
	rest    string      // what has yet to be sent of it
	ends    []clock.Dot // of its spans
	from    clock.Seq   // where a run begins
	resumes bool        // see [piece]
}

// pack makes the next parcels, if the taker lacks anything that should go now.
func (g *Giver) pack(r *round) {
	var after []clock.Dot
	own, changes := g.source.Own(), clock.Seq(0)
	for _, last := range own {
		if !slices.ContainsFunc(r.writers, func(d clock.Dot) bool { return d.Writer == last.Writer }) {
			g.end() // the next round will name it
			return
		}
		if at := r.cursor[last.Writer]; at < last.Seq {
			after, changes = append(after, clock.Dot{Writer: last.Writer, Seq: at}), changes+last.Seq-at
		}
	}
	if changes == 0 {
		g.large, g.takes = false, 0
		g.Hurry()
		return
	}
	g.large = g.large || changes > smallChanges
	if !g.large && g.packRecent(r, after, own) {
		return
	}
	if r.isSettled() && g.isDue() {
		g.packRuns(r, after, changes)
	}
}

// isDue reports that the backlog should leave now.
func (g *Giver) isDue() bool {
	hasBegun := g.round.partial.Bytes() > 0 && g.takes != host.Forever
	return !g.large || g.isLeaf || hasBegun || g.takes != host.Forever && g.source.IsDue(g.waited, g.takes)
}

// packRecent needs no scan, and lets the taker stream the changes on one by one. It fails unless memory has them all, and they are small.
func (g *Giver) packRecent(r *round, after, own []clock.Dot) bool {
	var spans []crdt.Span
	var ends []clock.Dot
	room := smallRowBytes
	for _, end := range after {
		for _, span := range g.source.Recent(end, room) {
			spans, room, end.Seq = append(spans, span), room-len(span.Rows), span.To
		}
		if g.large = room < 0; g.large || !slices.Contains(own, end) {
			return false
		}
		ends = append(ends, end)
	}
	body, err := new(codec.Encoder).Append(nil, spans)
	if err == nil {
		g.post(r, parcel{form: formBatch, rest: string(body), ends: ends})
	}
	return err == nil
}

// packRuns has a job read so many changes from the store. Only then is their size known, so they may yet stay.
func (g *Giver) packRuns(r *round, after []clock.Dot, changes clock.Seq) {
	g.packing = true
	began := g.epoch
	var parcels []parcel
	var packed clock.Seq
	var rowBytes, bytes int
	var err error
	g.host.Go(func(ctx context.Context) {
		var runs []crdt.Span
		runs, err = g.source.Runs(ctx, after)
		for i := 0; i < len(runs) && err == nil && bytes < maxHeldBytes/2; i++ {
			var body []byte
			body, err = codec.Pack(runs[i])
			parcels = append(parcels, parcel{form: formRun, rest: string(body), from: runs[i].From, ends: []clock.Dot{{Writer: runs[i].Writer, Seq: runs[i].To}}})
			packed, rowBytes, bytes = packed+runs[i].To-runs[i].From, rowBytes+len(runs[i].Rows), bytes+len(body)
		}
	}, func() {
		g.packing = false
		// After a swap the node may sift, which must know of all that has left or is about to.
		if g.round != r || g.epoch != began {
			return
		}
		if err != nil || packed == 0 {
			g.log.Debug("cannot read changes to hand in; will try again", "error", err)
			g.rest(g.host.Now())
			return
		}
		g.large = g.large || rowBytes > smallRowBytes
		g.takes = time.Duration(float64(bytes) * float64(changes) / float64(packed) / g.uplink.BytesPerSec() * float64(time.Second))
		if bytes > maxHeldBytes {
			g.takes = host.Forever
		}
		if g.isDue() {
			r.putBegunFirst(parcels)
			g.unlanded = parcels
			g.post(r, parcels...)
			g.push(r)
		}
	})
}

func (g *Giver) post(r *round, parcels ...parcel) {
	if g.isLeaf {
		r.nextParcelAt = g.host.Now().Add(leafGathersFor)
	} else if r.isUnused() {
		g.log.Info("handing in this depot's changes while it is behind", "epoch", g.epoch, "to", r.to.epoch)
	}
	first := len(r.parcels)
	for _, p := range parcels {
		for _, end := range p.ends {
			g.source.Leaving(end)
			r.cursor.Raise(end)
		}
	}
	r.parcels, g.large, g.takes = append(r.parcels, parcels...), false, 0
	p := &r.parcels[first] // after a restart, the same changes pack to the same bytes
	p.rest, p.resumes = r.partial.Rest(p.rest)
	r.partial = resume.Point{}
}
